package snapshot

import (
	"bytes"
	"crypto/sha512"
	"errors"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/layer"
	"github.com/norvane/dagkv/internal/purgeproof/purgeprooftest"
	"github.com/norvane/dagkv/internal/store"
)

var (
	firstSeed = flag.Uint64("first-seed", 0, "the first seed of TestModel")
	seedCount = flag.Uint64("seeds", 48, "the number of seeds of TestModel")
)

// TestModel is the executable model of the merge. It applies random steps to real stores, and compares each with an oracle that has the whole DAG.
func TestModel(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { runModel(t, seed, false) })
	}
}

// TestModelWithCompactChunks is TestModel with JSON values.
func TestModelWithCompactChunks(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount/2; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) { runModel(t, seed, true) })
	}
}

// TestModelWithPrunesDuringDownloads is TestModel in which every fourth step writes and prunes while an installation is prepared.
func TestModelWithPrunesDuringDownloads(t *testing.T) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			m := newModel(t, seed, false)
			defer m.close()
			for range 12 {
				m.pruneDuringTransfer()
				for range 3 {
					m.runStep()
				}
			}
			m.converge()
		})
	}
}

func runModel(t *testing.T, seed uint64, hasJSON bool) {
	t.Parallel()
	m := newModel(t, seed, hasJSON)
	defer m.close()
	for range 120 {
		m.runStep()
	}
	m.converge()
}

type model struct {
	oracle
	random   *rand.Rand
	members  []*member
	keyCount int
	// Without these, every replica must equal the oracle at all times. No replica and no check is told where they take effect.
	hasLegacy, hasClones, hasInflation bool
	hasJSON                            bool
	hasPurges                          bool
	// steps is the trace that a failure prints.
	steps []string
}

// member is one device of the model. Its store changes with each restart.
type member struct {
	*replica
	disk *faultyDisk
	observation
	// installing, if set, is a target that the next check may find merged, as a whole.
	installing *blockSet
	// lastLocal is the last block that this process has written. isCloned says that it is the last one of the process that this one is a clone of.
	lastLocal *oracleBlock
	isCloned  bool
	backup    *diskImage
	// senders are the open pins of the store.
	senders  []*sender
	transfer *transfer
	// library is nil until the store first builds layers.
	library *layer.Library
}

// observation is what the checks know about the content of a disk. Its fields are replaced, never modified.
type observation struct {
	// merged is the history of the heads that the store was last seen to have. delivered has every block that it was given.
	merged, delivered *blockSet
	// logged has the blocks that it has merged one by one.
	logged *blockSet
	// winners has the greatest version of each key at the last check.
	winners map[string]block.Version
}

type diskImage struct {
	fs *vfs.MemFS
	observation
}

func makeEmptyImage() *diskImage {
	return &diskImage{vfs.NewCrashableMem(), observation{merged: &blockSet{}, delivered: &blockSet{}, logged: &blockSet{}}}
}

// faultyDisk counts down the write operations until the disk is full or loses power.
type faultyDisk struct {
	memory                     *vfs.MemFS
	untilFull, untilPowerLoss  atomic.Int64
	isFull                     atomic.Bool
	image                      atomic.Pointer[vfs.MemFS]
	unsyncedPercent, imageSeed atomic.Int64
}

func (d *faultyDisk) takeImage() *vfs.MemFS {
	return d.memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: int(d.unsyncedPercent.Load()), RNG: rand.New(rand.NewPCG(uint64(d.imageSeed.Load()), 0))})
}

func (d *faultyDisk) intercept(operation errorfs.Op) error {
	if operation.Kind.ReadOrWrite() != errorfs.OpIsWrite || operation.Kind == errorfs.OpRemove || operation.Kind == errorfs.OpRemoveAll {
		return nil
	}
	if d.untilPowerLoss.Add(-1) == 0 {
		d.image.Store(d.takeImage())
	}
	if d.untilFull.Add(-1) == 0 {
		d.isFull.Store(true)
	}
	if d.isFull.Load() {
		return syscall.ENOSPC
	}
	return nil
}

func newModel(t *testing.T, seed uint64, hasJSON bool) *model {
	random := rand.New(rand.NewPCG(seed, 0))
	m := &model{
		oracle: oracle{t: t, byHash: make(map[block.Hash]*oracleBlock)}, random: random, keyCount: 4 << random.IntN(5),
		hasLegacy: seed&9 == 1, hasClones: seed&2 != 0, hasJSON: hasJSON,
		hasInflation: seed&9 == 9, hasPurges: seed%3 != 0,
	}
	m.omitsDots = m.hasLegacy
	for index := range 3 + random.IntN(2) {
		m.members = append(m.members, &member{replica: &replica{t: t, name: fmt.Sprint("replica-", index), omitsDots: m.omitsDots}})
		m.restart(m.members[index], makeEmptyImage())
	}
	founder := m.members[0]
	if !m.hasLegacy {
		m.writeLocally(founder, &store.Write{Author: founder.name})
		return m
	}
	// The replicas have diverged before their upgrade.
	genesis := m.add(block.Block{Time: 1, Author: []byte(founder.name)}, nil)
	for _, r := range m.members[:len(m.members)-1] {
		m.deliver(r, []*oracleBlock{genesis})
	}
	for range random.IntN(40) {
		if r, peer := m.choosePair(); random.IntN(3) == 0 {
			m.sendBlocks(r, peer, 0)
		} else {
			m.writeLegacy(r)
		}
	}
	return m
}

func (m *model) close() {
	if m.t.Failed() {
		m.t.Log("steps:\n" + strings.Join(m.steps, "\n"))
		for _, r := range m.members {
			if r.Store != nil {
				view := r.View()
				m.t.Logf("%s: %d blocks at %d positions, heads %s", r.name, view.BlockCount, view.End, formatHeads(view.Heads))
				for _, hole := range view.Holes {
					m.t.Logf("  hole %v, stamp %d, heads %s", hole.Range, hole.Stamp, formatHeads(hole.Heads))
				}
			}
		}
	}
	for _, r := range m.members {
		m.stop(r)
	}
}

func formatHeads(heads []store.Head) (text string) {
	for _, head := range heads[:min(len(heads), 8)] {
		text += fmt.Sprintf("%s(%x)@%d ", head.Dot, head.Hash[:2], head.Position)
	}
	return text
}

func (m *model) logf(format string, arguments ...any) {
	m.steps = append(m.steps, fmt.Sprintf(format, arguments...))
}

func (m *model) choosePair() (r, peer *member) {
	order := m.random.Perm(len(m.members))
	return m.members[order[0]], m.members[order[1]]
}

func (m *model) runStep() {
	r, peer := m.choosePair()
	switch choice := m.random.IntN(100); {
	case choice < 10 && m.hasPurges:
		m.purge(r)
	case choice < 14 && m.hasPurges:
		m.collectMarkers(r)
	case choice < 30:
		m.write(r, 1+m.random.IntN(4))
	case choice < 31:
		m.write(r, 300) // Past frontier.PrefixHeadsInterval, so that the log has prefixes besides the whole.
	case choice < 32 && m.random.IntN(4) == 0:
		m.addManyHeads(r)
	case choice < 35:
		m.logf("%s scans its state", r.name)
		m.checkStateDigest(r)
	case choice < 52:
		m.sendBlocks(r, peer, []int{0, 0, 10, 50}[m.random.IntN(4)])
	case choice < 82:
		m.advanceTransfer(r, peer)
	case choice < 87:
		m.prune(r)
	case choice < 90:
		m.logf("%s loses power", r.name)
		m.restart(r, m.takeImage(r))
	case choice < 92:
		m.logf("%s restarts", r.name)
		m.stop(r)
		m.restart(r, m.takeImage(r))
	case choice < 94:
		m.logf("%s is backed up", r.name)
		// A backup ends the writer, and an image of a running node does not.
		if len(m.blocks)%2 == 0 {
			backup, err := r.StartBackup()
			requireNoError(m.t, err)
			requireNoError(m.t, backup.Close())
			r.lastLocal, r.isCloned = nil, false
		}
		r.backup = m.takeImage(r)
	case choice < 96 && r.backup != nil:
		m.logf("%s is restored", r.name)
		m.restart(r, &diskImage{r.backup.fs.CrashClone(vfs.CrashCloneCfg{}), r.backup.observation})
	case choice < 97:
		m.logf("%s gets an empty disk", r.name)
		m.restart(r, makeEmptyImage())
	case m.hasClones && peer.lastLocal != nil:
		m.logf("%s becomes a clone of the running %s at %s", r.name, peer.name, peer.lastLocal.Dot)
		m.restart(r, m.takeImage(peer))
		r.lastLocal, r.isCloned = peer.lastLocal, true
	}
}

func (m *model) takeImage(r *member) *diskImage {
	return &diskImage{r.disk.takeImage(), r.observation}
}

func (m *model) stop(r *member) {
	if r.Store == nil {
		return
	}
	var err error
	if r.transfer != nil {
		err = r.transfer.download.Close()
	}
	for _, s := range r.senders {
		err = errors.Join(err, s.close())
	}
	if r.library != nil {
		r.library.Close()
	}
	err, r.library = errors.Join(err, r.Close()), nil
	r.Store, r.senders, r.transfer, r.lastLocal, r.isCloned = nil, nil, nil, nil, false
	requireNoError(m.t, err)
}

func (m *model) restart(r *member, image *diskImage) {
	m.stop(r)
	r.disk, r.fs, r.observation = &faultyDisk{memory: image.fs}, image.fs, image.observation
	r.disk.unsyncedPercent.Store(50 * m.random.Int64N(3))
	r.disk.imageSeed.Store(m.random.Int64())
	var err error
	r.Store, err = store.Open(store.Options{
		FS: r.getFS(), Directory: "data", Manual: true, MemtableEntries: 100 << m.random.IntN(6), ValueRunBytes: 8 << 10, CacheBytes: 1 << 20, Random: m.random.Uint64,
		DigestRangeKeys: 1 << m.random.IntN(5),
	})
	requireNoError(m.t, err)
	m.resumeTransfer(r)
	m.check(r)
}

func (r *member) getFS() vfs.FS { return errorfs.Wrap(r.fs, errorfs.InjectorFunc(r.disk.intercept)) }

func (m *model) makeWrite(r *member) *store.Write {
	write := &store.Write{Author: r.name, Now: time.UnixMilli(1 + m.random.Int64N(1000))}
	if m.random.IntN(50) == 0 {
		write.Now = write.Now.Add(time.Hour) // Later writes of its keys have a time of their own.
	}
	for _, index := range m.random.Perm(m.keyCount)[:1+max(0, m.random.IntN(12)-8)] {
		operation := store.Operation{Key: fmt.Appendf(nil, "key/%02d", index), Deleted: m.random.IntN(5) == 0}
		if m.hasPurges && index%2 == 0 {
			operation.Deleted = m.random.IntN(3) > 0
		}
		if !operation.Deleted {
			// A large value fills a chunk, so that the versions of its key span several.
			operation.Value = fmt.Appendf(nil, "%0*x", []int{8, 8, 40, testChunkBytes}[m.random.IntN(4)], m.random.Uint32())
			if m.hasJSON {
				operation.Value = fmt.Appendf(nil, `{"constant":"%x","number":%d,"other":%d}`, sha512.Sum512(operation.Key), m.random.IntN(4), m.random.IntN(1000))
			}
		}
		write.Operations = append(write.Operations, operation)
	}
	return write
}

func (m *model) write(r *member, count int) {
	if r.View().End == 0 {
		return
	}
	m.logf("%s writes %d blocks", r.name, count)
	for ; count > 0 && m.canWriteAsClone(r); count -= 1 + count/8 {
		r.lastLocal = m.makeBlock(r, block.Dot{Writer: r.lastLocal.Dot.Writer, Sequence: r.lastLocal.Dot.Sequence + 1}, m.makeWrite(r))
		m.deliver(r, []*oracleBlock{r.lastLocal})
	}
	var writes []*store.Write
	for range count {
		writes = append(writes, m.makeWrite(r))
	}
	if count > 0 {
		m.writeLocally(r, writes...)
	}
}

// canWriteAsClone is the condition under which a store keeps its writer. The memory of a store cannot be copied, so the oracle builds a clone's blocks.
func (m *model) canWriteAsClone(r *member) bool {
	if !r.isCloned || len(r.View().Heads) > block.MaxParents {
		return false
	}
	entry, err := r.FindContextEntry(r.lastLocal.Dot.Writer)
	requireNoError(m.t, err)
	return entry.Count == r.lastLocal.Dot.Sequence
}

func (m *model) writeLocally(r *member, writes ...*store.Write) {
	end := r.View().End
	requireNoError(m.t, r.Write(writes...))
	written := m.readLog(r.Store, end)
	r.lastLocal, r.isCloned, r.delivered = written[len(written)-1], false, r.delivered.unite(makeSet(written))
	if !r.lastLocal.history.includes(r.merged) {
		m.t.Fatalf("a write of %s does not link all its heads", r.name)
	}
	m.check(r)
}

// writeLegacy adds a format 1 block, as before the upgrade.
func (m *model) writeLegacy(r *member) {
	if view := r.View(); view.End > 0 && len(view.Heads) <= block.MaxParents {
		m.logf("%s writes a format 1 block", r.name)
		m.deliver(r, []*oracleBlock{m.makeBlock(r, block.Dot{}, m.makeWrite(r))})
	}
}

// addManyHeads adds concurrent blocks of new writers: more than one block links, and at times more than a request names.
func (m *model) addManyHeads(r *member) {
	if view := r.View(); view.End == 0 || len(view.Heads) > 8 {
		return
	}
	m.logf("%s receives many heads", r.name)
	first := m.makeBlock(r, block.Dot{Writer: block.NewWriter(time.Time{}, m.random.Uint64()), Sequence: 1}, m.makeWrite(r))
	blocks := []*oracleBlock{first}
	for range block.MaxParents + m.random.IntN(2*block.MaxParents) {
		content := block.Block{Dot: block.Dot{Writer: block.NewWriter(time.Time{}, m.random.Uint64()), Sequence: 1}}
		if m.random.IntN(32) == 0 {
			content.Time, content.Author, content.Operations = first.Time, first.Author, first.Operations
		}
		blocks = append(blocks, m.add(content, first.parents))
	}
	m.deliver(r, blocks)
}

// sendBlocks delivers some of the blocks in the log of peer, among them some that r has.
func (m *model) sendBlocks(r, peer *member, lossPercent int) {
	blocks := slices.DeleteFunc(m.readLog(peer.Store, 0), func(b *oracleBlock) bool {
		return m.random.IntN(100) < lossPercent || r.merged.contains(b) && m.random.IntN(10) > 0
	})
	m.logf("%s receives %d blocks from %s", r.name, len(blocks), peer.name)
	m.deliver(r, blocks)
}

func (m *model) deliver(r *member, blocks []*oracleBlock) {
	r.delivered = r.delivered.unite(makeSet(blocks))
	for part := range slices.Chunk(blocks, 1+len(blocks)/8+m.random.IntN(8)) {
		_, err := r.Ingest(buildPack(m.t, part), nil, time.Time{})
		requireNoError(m.t, errors.Join(err, r.Sync()))
	}
	m.check(r)
}

// purge lets any replica purge, as several relays may.
func (m *model) purge(r *member) {
	operations, _, err := r.FindPurges(nil, m.random.Uint64N(4*r.View().End+1))
	if requireNoError(m.t, err); len(operations) > 0 {
		m.logf("%s purges %d keys", r.name, len(operations))
		m.writeLocally(r, &store.Write{Author: r.name, Now: time.UnixMilli(1 + m.random.Int64N(1000)), Operations: operations, PurgeSigner: purgeprooftest.Signer{IsRelay: true}})
	}
}

func (m *model) collectMarkers(r *member) {
	prefix, err := r.ReadPrefix(m.random.Uint64N(3*r.View().End + 1))
	requireNoError(m.t, err)
	m.logf("%s collects the markers below %d", r.name, prefix.End)
	if err = r.CollectMarkers(prefix); err == nil && m.random.IntN(2) == 0 {
		r.forgetSuperseded()
	}
	requireNoError(m.t, err)
	m.check(r)
}

func (m *model) prune(r *member) {
	position := m.random.Uint64N(2*r.View().End + 1)
	m.logf("%s prunes below %d", r.name, position)
	if r.pruneBelow(position); m.random.IntN(4) > 0 {
		r.forgetSuperseded()
	}
	m.check(r)
}

// converge syncs the neighbours of a chain, without any further write, until nothing changes.
func (m *model) converge() {
	m.logf("the replicas converge")
	var shown []string
	for _, r := range m.members {
		shown = append(shown, r.listVersions()...)
	}
	for roundCount := 0; roundCount < 6*len(m.members); {
		before, previousSnapshotCount := m.describeViews(), m.countSnapshots()
		for index := 1; index < len(m.members); index++ {
			m.sync(m.members[index], m.members[index-1])
			m.sync(m.members[index-1], m.members[index])
		}
		if m.describeViews() == before {
			m.checkFinalState(shown)
			return
		}
		// Staged blocks are not served, so replicas that fill each other's gaps need rounds for each gap. A block merges only once, so those end.
		if m.countSnapshots() != previousSnapshotCount {
			roundCount++
		}
	}
	m.t.Fatal("the replicas do not stop merging states")
}

func (m *model) countSnapshots() (snapshotCount uint64) {
	for _, r := range m.members {
		snapshotCount += r.View().SnapshotCount
	}
	return snapshotCount
}

func (m *model) describeViews() (text string) {
	for _, r := range m.members {
		view := r.View()
		text += fmt.Sprintln(view.Digest(), view.End, view.SnapshotCount, view.StagedCount)
	}
	return text
}

// sync follows the syncer: blocks first, state if a head of peer is still not merged, and otherwise a verification.
func (m *model) sync(r, peer *member) {
	m.sendBlocks(r, peer, 0)
	if m.checkStateDigest(r); peer.View().End > 0 {
		m.finishTransfer(r, peer)
	}
}

// makeBlock returns the block with dot that the store of r would write.
func (m *model) makeBlock(r *member, dot block.Dot, write *store.Write) *oracleBlock {
	content := block.Block{Dot: dot, Time: uint64(write.Now.UnixMilli()), Author: []byte(write.Author)}
	for _, source := range write.Operations {
		operation := block.Operation{Key: source.Key, Value: source.Value, Deleted: source.Deleted}
		live, err := r.FindVersions(source.Key)
		requireNoError(m.t, err)
		for _, entry := range slices.Backward(live) {
			operation.Supersedes, content.Time = append(operation.Supersedes, entry.Version), max(content.Time, entry.Version.Time+1)
		}
		content.Operations = append(content.Operations, operation)
	}
	slices.SortFunc(content.Operations, func(a, b block.Operation) int { return bytes.Compare(a.Key, b.Key) })
	return m.add(content, m.findBlocks(store.ListHashes(r.View().Heads)))
}
