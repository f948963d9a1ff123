package snapshot

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
)

const (
	testChunkBytes    = 400
	testRangeKeys     = 8
	downloadDirectory = "download"
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

type replica struct {
	*store.Store
	t    testing.TB
	name string
	fs   *vfs.MemFS
	// omitsDots applies to listVersions. A carrier and its original bring one version under different dots.
	omitsDots bool
}

func openReplica(t testing.TB, name string, fs *vfs.MemFS) *replica {
	t.Helper()
	return openReplicaThrough(t, name, fs, fs)
}

func openReplicaThrough(t testing.TB, name string, fs *vfs.MemFS, wrapper vfs.FS) *replica {
	t.Helper()
	opened, err := store.Open(store.Options{FS: wrapper, Directory: "data", Manual: true, MemtableEntries: 400, ValueRunBytes: 8 << 10, DigestRangeKeys: testRangeKeys})
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, opened.Close()) })
	return &replica{Store: opened, t: t, name: name, fs: fs}
}

// openFounder returns a replica that has written the genesis block.
func openFounder(t testing.TB, name string) *replica {
	t.Helper()
	founder := openReplica(t, name, vfs.NewMem())
	requireNoError(t, founder.Write(&store.Write{Author: name}))
	return founder
}

func (r *replica) writeRandom(random *rand.Rand, keyCount, count int) {
	for range count {
		operation := store.Operation{Key: fmt.Appendf(nil, "key/%03d", random.IntN(keyCount)), Deleted: random.IntN(6) == 0}
		if !operation.Deleted {
			operation.Value = fmt.Appendf(nil, "%s %d", r.name, random.Uint64())
		}
		requireNoError(r.t, r.Write(&store.Write{Author: r.name, Now: time.UnixMilli(random.Int64N(1000)), Operations: []store.Operation{operation}}))
		_, err := r.Maintain()
		requireNoError(r.t, err)
	}
}

// pull merges the blocks that the log of source stores.
func (r *replica) pull(source *replica) { r.pullRange(source, store.Range{End: source.View().End}) }

// pullRange ingests the stored blocks at positions of the log of source.
func (r *replica) pullRange(source *replica, positions store.Range) {
	r.t.Helper()
	for position := positions.First; position < positions.End; {
		p, err := source.ReadPack(position, store.DecodeValues)
		if hole, isSkipped := store.FindUnreadable(err); isSkipped {
			position = hole.End
			continue
		}
		requireNoError(r.t, err)
		selected, err := p.Select(func(index int) bool { return positions.Contains(p.First + uint64(index)) })
		requireNoError(r.t, err)
		_, err = r.Ingest(selected, nil, time.Time{})
		requireNoError(r.t, err)
		position = p.Range().End
	}
	requireNoError(r.t, r.Sync())
}

// finishMaintenance runs all deferred work.
func (r *replica) finishMaintenance() {
	r.t.Helper()
	for more := true; more; {
		var err error
		more, err = r.Maintain()
		requireNoError(r.t, errors.Join(err, r.Sync()))
	}
}

func (r *replica) prune(prefix store.Prefix) {
	r.t.Helper()
	for more := true; more; {
		var err error
		more, err = r.Prune(prefix)
		requireNoError(r.t, err)
	}
}

// pruneBelow prunes a prefix of the log that ends at or below position.
func (r *replica) pruneBelow(position uint64) {
	r.t.Helper()
	prefix, err := r.ReadPrefix(position)
	requireNoError(r.t, errors.Join(err, r.Checkpoint()))
	r.prune(prefix)
}

func formatVersion(key []byte, version block.Version, dot block.Dot, isDeleted bool, content store.Content) string {
	return fmt.Sprintf("%s %s %s %v %s %s", key, version, dot, isDeleted, content.Author, content.Value)
}

// listVersions describes each live version with its content, in ascending order.
func (r *replica) listVersions() (lines []string) {
	r.t.Helper()
	scanner, err := r.NewScanner(nil, nil)
	requireNoError(r.t, err)
	defer scanner.Close()
	for {
		key, live, err := scanner.Next()
		if requireNoError(r.t, err); key == nil {
			slices.Sort(lines)
			return lines
		}
		for _, entry := range slices.Backward(live) {
			content, err := scanner.ReadContent(entry)
			if requireNoError(r.t, err); r.omitsDots {
				entry.Dot = block.Dot{}
			}
			lines = append(lines, formatVersion(key, entry.Version, entry.Dot, entry.Deleted, content))
		}
	}
}

// describe lists everything observable: heads, block count, and each live version.
func (r *replica) describe() []string {
	r.t.Helper()
	return append(r.listVersions(), fmt.Sprint("digest ", r.View().Digest(), " blocks ", r.View().BlockCount))
}

// subtract returns the lines of a that b lacks.
func subtract(a, b []string) []string {
	isInB := make(map[string]bool, len(b))
	for _, line := range b {
		isInB[line] = true
	}
	return slices.DeleteFunc(slices.Clone(a), func(line string) bool { return isInB[line] })
}

func requireEqualLines(t testing.TB, subject string, actual, expected []string) {
	t.Helper()
	if !slices.Equal(actual, expected) {
		t.Fatalf("%s has in excess:\n%.4000s\nand lacks:\n%.4000s", subject, strings.Join(subtract(actual, expected), "\n"), strings.Join(subtract(expected, actual), "\n"))
	}
}

// sender serves one pinned view of a replica.
type sender struct {
	source     *store.Store
	pin        *store.Pin
	chunkBytes int
}

func (r *replica) openSender() *sender {
	r.t.Helper()
	pin, err := r.NewPin()
	requireNoError(r.t, err)
	s := &sender{r.Store, pin, testChunkBytes}
	r.t.Cleanup(func() { requireNoError(r.t, s.close()) })
	return s
}

func (s *sender) close() error { return s.pin.Close() }

var (
	errDisconnected = errors.New("the connection has ended")
	errUnchanged    = errors.New("the verification has found no difference")
	errReopen       = errors.New("the download needs a new target")
)

// connection drives a Download as the syncer does, through the encodings of its messages.
type connection struct {
	*sender
	download    *Download
	isExclusive bool
	chunkBytes  int
	// remainingChunks is how many more chunks, besides the target, arrive before the connection ends.
	remainingChunks int
	// onMessage and onChunk, if set, see the size of each question or request, and each chunk. An error ends the connection.
	onMessage func(size int) error
	onChunk   func(*Chunk) error
	// isPlain sets Request.NeedsPlain.
	isPlain bool
}

func (s *sender) connect(d *Download) *connection {
	return &connection{sender: s, download: d, chunkBytes: s.chunkBytes, remainingChunks: math.MaxInt}
}

// run sends the target, and returns nil once the download is complete.
func (c *connection) run() error {
	target := NewTarget(c.pin.View)
	if _, err := c.deliver(target.EncodeChunk()); err != nil {
		return err
	}
	return c.runSteps()
}

func (c *connection) runSteps() error {
	for {
		step, err := c.download.Next(context.Background(), c.isExclusive)
		switch {
		case err != nil || step.IsComplete:
			return err
		case step.NeedsReopening:
			return errReopen
		case step.Unchanged != nil:
			return errUnchanged
		case step.Request != nil:
			err = c.serveRequest(step.Request.Encode())
		default:
			err = c.answer(step.Ask)
		}
		if err != nil {
			return err
		}
	}
}

func (c *connection) sendMessage(size int) error {
	if c.onMessage == nil {
		return nil
	}
	return c.onMessage(size)
}

func (c *connection) answer(refs []block.Ref) error {
	err := c.sendMessage(len(appendRefs(nil, refs)))
	isContained := make([]bool, len(refs))
	for i := 0; i < len(refs) && err == nil; i++ {
		isContained[i], err = c.pin.Contains(refs[i])
	}
	if err != nil {
		return err
	}
	return c.download.Answer(isContained)
}

func (c *connection) serveRequest(encoded []byte) error {
	request, err := DecodeRequest(encoded)
	if err = errors.Join(err, c.sendMessage(len(encoded))); err != nil {
		return err
	}
	request.NeedsPlain = request.NeedsPlain || c.isPlain
	producer, err := NewProducer(c.source, c.pin, request)
	if err != nil {
		return err
	}
	defer producer.Close()
	for ; c.remainingChunks > 0; c.remainingChunks-- {
		encoded, isLastSent, err := producer.Next(c.chunkBytes, c.remainingChunks%3)
		if err != nil {
			return err
		}
		isLast, err := c.deliver(encoded)
		if err == nil && isLast != isLastSent {
			err = fmt.Errorf("isLast is %v at the sender and %v at the receiver", isLastSent, isLast)
		}
		if isLast || err != nil {
			c.remainingChunks--
			return err
		}
	}
	return errDisconnected
}

func (c *connection) deliver(encoded []byte) (isLast bool, err error) {
	chunk, err := DecodeChunk(encoded)
	if err == nil && c.onChunk != nil {
		err = c.onChunk(chunk)
	}
	if err != nil {
		return false, err
	}
	return c.download.Add(chunk)
}

func (r *replica) startDownload() *Download {
	r.t.Helper()
	d, err := Start(r.fs, downloadDirectory, r.Store)
	requireNoError(r.t, err)
	r.t.Cleanup(d.discardInstallation)
	return d
}

// installWithVerdicts is Install for a replica whose only peer is judge.
func installWithVerdicts(d *Download, judge *store.Store) (store.InstallResult, error) {
	for {
		result, err := d.Install(context.Background())
		if !errors.Is(err, store.ErrUndecided) {
			return result, err
		}
		verdicts, err := judge.JudgeVersions(d.destination.ListUndecided())
		if err == nil {
			err = d.destination.Decide(verdicts)
		}
		if err != nil {
			return result, err
		}
	}
}

func (r *replica) install(d *Download) store.InstallResult {
	r.t.Helper()
	result, err := installWithVerdicts(d, r.Store)
	requireNoError(r.t, errors.Join(err, d.Discard()))
	return result
}

// mergeState takes the state of source in one connection, and returns the number of versions that arrived outside listings.
func (r *replica) mergeState(source *replica, isExclusive bool) (versionCount int) {
	r.t.Helper()
	c := source.openSender().connect(r.startDownload())
	c.isExclusive, c.onChunk = isExclusive, func(chunk *Chunk) error {
		if len(chunk.Versions) > 0 && !c.download.request.IsListing {
			versionCount += len(chunk.Versions)
		}
		return nil
	}
	requireNoError(r.t, c.run())
	r.install(c.download)
	return versionCount
}

// verifyState runs a verification with source, whose heads r has merged. It returns the result and the bytes in both directions.
func (r *replica) verifyState(source *replica) (result store.InstallResult, size int) {
	r.t.Helper()
	d, err := StartVerification(r.fs, downloadDirectory, r.Store)
	requireNoError(r.t, err)
	c := source.openSender().connect(d)
	c.onMessage = func(messageSize int) error {
		size += messageSize
		return nil
	}
	c.isExclusive, c.onChunk = true, func(chunk *Chunk) error { return c.onMessage(len(chunk.encoded)) }
	if err = c.run(); errors.Is(err, errUnchanged) {
		requireNoError(r.t, d.Discard())
		return result, size
	}
	requireNoError(r.t, err)
	return r.install(d), size
}

// forgetSuperseded drops the void markers and the oldest names of every key.
func (r *replica) forgetSuperseded() {
	r.t.Helper()
	lastKey, err := r.ForgetSuperseded(nil)
	for err == nil && lastKey != nil {
		lastKey, err = r.ForgetSuperseded(lastKey)
	}
	requireNoError(r.t, err)
}

// scanState returns the state digest, and removes the versions that have merged after their names.
func (r *replica) scanState() uint64 {
	r.t.Helper()
	pin, err := r.NewPin()
	requireNoError(r.t, err)
	defer pin.Close()
	for {
		digest, isComplete, err := pin.ComputeStateDigest()
		if requireNoError(r.t, err); !isComplete {
			continue
		}
		if len(digest.Named) > 0 {
			requireNoError(r.t, r.RemoveNamedVersions(digest.Named))
		}
		return digest.Sum
	}
}
