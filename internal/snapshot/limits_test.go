package snapshot

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
)

const (
	shortConnectionBytes = 50_000
	// shortChunkBytes is the size of a connection's first chunks.
	shortChunkBytes = 16 << 10
)

// shortLink ends each connection after shortConnectionBytes in both directions together.
// Like the syncer, it resumes the first chunk of a reply, and sends no target that the receiver has.
type shortLink struct {
	remainingBytes, totalBytes, connectionCount int
	isFirstChunk                                bool
	partialDigest                               [sha256.Size]byte
	partialBytes                                int
}

func (l *shortLink) send(size int) error {
	l.totalBytes += min(size, l.remainingBytes)
	if l.remainingBytes -= size; l.remainingBytes < 0 {
		return errDisconnected
	}
	l.isFirstChunk = true
	return nil
}

func (l *shortLink) receive(chunk *Chunk) error {
	digest, isFirst, size := sha256.Sum256(chunk.encoded), l.isFirstChunk, len(chunk.encoded)
	if isFirst && digest == l.partialDigest {
		size -= l.partialBytes
	}
	err := l.send(size)
	if l.isFirstChunk = false; err != nil && isFirst {
		l.partialDigest, l.partialBytes = digest, len(chunk.encoded)+l.remainingBytes
	}
	return err
}

// run reports whether d is complete within maxConnections.
func (l *shortLink) run(t *testing.T, d *Download, s *sender, maxConnections int) bool {
	t.Helper()
	digest := NewTarget(s.pin.View).Digest
	s.chunkBytes = 1 << 20
	for range maxConnections {
		c := s.connect(d)
		c.chunkBytes, c.isExclusive, c.onMessage, c.onChunk = shortChunkBytes, true, l.send, l.receive
		l.remainingBytes, l.isFirstChunk = shortConnectionBytes, true
		l.connectionCount++
		run := c.run
		if d.GetTarget().Digest == digest {
			run = c.runSteps
		}
		if err := run(); !errors.Is(err, errDisconnected) {
			requireNoError(t, err)
			return true
		}
	}
	return false
}

// addConcurrentBlocks merges count blocks of new writers, which all link the first head of r.
func (r *replica) addConcurrentBlocks(random *rand.Rand, count int, makeOperation func(index int) block.Operation) {
	r.t.Helper()
	parent := &oracleBlock{link: r.View().Heads[0].Link, history: &blockSet{}}
	o := oracle{t: r.t, byHash: make(map[block.Hash]*oracleBlock)}
	for first := 0; first < count; first += 16 {
		var blocks []*oracleBlock
		for index := first; index < min(count, first+16); index++ {
			dot := block.Dot{Writer: block.NewWriter(time.Time{}, random.Uint64()), Sequence: 1}
			blocks = append(blocks, o.add(block.Block{Dot: dot, Time: 1, Author: []byte("writer"), Operations: []block.Operation{makeOperation(index)}}, []*oracleBlock{parent}))
		}
		_, err := r.Ingest(buildPack(r.t, blocks), nil, time.Time{})
		requireNoError(r.t, err)
	}
	requireNoError(r.t, r.Sync())
}

func openLargeReplica(t *testing.T, name string) *replica {
	t.Helper()
	fs := vfs.NewMem()
	opened, err := store.Open(store.Options{FS: fs, Directory: "data", Manual: true})
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, opened.Close()) })
	return &replica{Store: opened, t: t, name: name, fs: fs}
}

func TestThousandsOfHeadsPassShortConnections(t *testing.T) {
	t.Parallel()
	random, source, receiver := rand.New(rand.NewPCG(1, 0)), openLargeReplica(t, "source"), openLargeReplica(t, "receiver")
	requireNoError(t, source.Write(&store.Write{Author: "founder"}))
	addHeads := func(prefix string, count int) {
		source.addConcurrentBlocks(random, count, func(index int) block.Operation {
			return block.Operation{Key: fmt.Appendf(nil, "%08x/%s%d", random.Uint32(), prefix, index), Value: fmt.Appendf(nil, "%x", random.Uint64())}
		})
	}
	addHeads("shared", 2000)
	receiver.pull(source)
	addHeads("first", 4000)
	link, d, first := &shortLink{}, receiver.startDownload(), source.openSender()
	for len(d.progress.Cursor) == 0 || d.progress.Cursor[0] < '8' {
		if link.run(t, d, first, 1) || link.connectionCount > 30 {
			t.Fatalf("the download is not at half of the keys after %d connections", link.connectionCount)
		}
	}
	// The first target has too many heads to be a base, so a filter refreshes its keys.
	addHeads("second", 100)
	if !link.run(t, d, source.openSender(), 40) {
		t.Fatal("the download does not finish with the second target")
	}
	receiver.install(d)
	requireEqualLines(t, "receiver", receiver.describe(), source.describe())
	t.Logf("%d connections, %d bytes", link.connectionCount, link.totalBytes)
}

func TestKeyOfAThousandLargeVersionsPassesShortConnections(t *testing.T) {
	t.Parallel()
	const versionCount, valueBytes = 1000, 64 << 10
	values, source, receiver := rand.NewChaCha8([32]byte{}), openLargeReplica(t, "source"), openLargeReplica(t, "receiver")
	requireNoError(t, source.Write(&store.Write{Author: "founder"}))
	source.addConcurrentBlocks(rand.New(values), versionCount, func(int) block.Operation {
		value := make([]byte, valueBytes)
		_, _ = values.Read(value)
		return block.Operation{Key: []byte("key"), Value: value}
	})
	link, d, s := &shortLink{}, receiver.startDownload(), source.openSender()
	if link.run(t, d, s, versionCount) {
		t.Fatal("the download has finished before the restart")
	}
	requireNoError(t, d.Close())
	d, err := Resume(receiver.fs, downloadDirectory, receiver.Store)
	if requireNoError(t, err); !link.run(t, d, s, 2*versionCount) {
		t.Fatal("the download does not finish")
	}
	t.Logf("%d connections, %d bytes", link.connectionCount, link.totalBytes)
	if stored := d.Size(); stored > versionCount*valueBytes*101/100 {
		t.Errorf("%d bytes were stored for %d bytes of values", stored, versionCount*valueBytes)
	}
	receiver.install(d)
	live, err := receiver.FindVersions([]byte("key"))
	if requireNoError(t, err); len(live) != versionCount {
		t.Fatalf("the key has %d versions, expected %d", len(live), versionCount)
	}
	expected, err := source.FindVersions([]byte("key"))
	requireNoError(t, err)
	for index := range live {
		actualContent, actualError := receiver.ReadContent([]byte("key"), live[index])
		expectedContent, err := source.ReadContent([]byte("key"), expected[index])
		if requireNoError(t, errors.Join(err, actualError)); !bytes.Equal(actualContent.Value, expectedContent.Value) {
			t.Fatalf("version %s has another value", live[index].Version)
		}
	}
}

func TestChangeOfSenderKeepsAPartialContext(t *testing.T) {
	t.Parallel()
	const writerCount = 3000
	random, source, receiver := rand.New(rand.NewPCG(1, 0)), openLargeReplica(t, "source"), openLargeReplica(t, "receiver")
	requireNoError(t, source.Write(&store.Write{Author: "founder"}))
	source.addConcurrentBlocks(random, writerCount, func(index int) block.Operation { return block.Operation{Key: fmt.Append(nil, index)} })
	d, entryCount := receiver.startDownload(), 0
	for err := errDisconnected; err != nil; {
		source.writeRandom(random, 10, 1)
		c := source.openSender().connect(d)
		c.remainingChunks, c.onChunk = 30, func(chunk *Chunk) error {
			if chunk.context != nil {
				entryCount += len(chunk.context.entries)
			}
			return nil
		}
		if err = c.run(); err != nil && !errors.Is(err, errDisconnected) || entryCount > writerCount+100 {
			t.Fatalf("%d context entries have arrived for %d writers, and the error is %v", entryCount, writerCount, err)
		}
	}
	receiver.install(d)
	requireEqualLines(t, "receiver", receiver.describe(), source.describe())
}
