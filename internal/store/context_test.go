package store

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store/causal"
)

// findAncestors includes heads.
func (h *history) findAncestors(heads ...block.Hash) blockSet {
	ancestors := make(blockSet)
	for _, head := range heads {
		ancestors[head] = true
	}
	for _, b := range slices.Backward(h.blocks) {
		for i := 0; i < len(b.parents) && ancestors[b.hash]; i++ {
			ancestors[b.parents[i]] = true
		}
	}
	return ancestors
}

// requireContext checks that the context, in the store and in a pin, names exactly the blocks of merged.
func (s *testStore) requireContext(h *history, merged blockSet) {
	s.t.Helper()
	pin, err := s.NewPin()
	requireNoError(s.t, err)
	defer func() { requireNoError(s.t, pin.Close()) }()
	expected, pinned := make(map[block.Writer]ContextEntry), make(map[block.Writer]ContextEntry)
	for _, b := range h.blocks {
		isMerged, mergedError := s.IsMerged(b.getRef())
		isPinned, err := pin.Contains(b.getRef())
		if err = errors.Join(mergedError, err); err != nil || isMerged != merged[b.hash] || isPinned != isMerged && !b.Dot.IsLegacy() {
			s.t.Fatalf("block %s: IsMerged = %t and Pin.Contains = %t, with error %v, expected %t", b.Dot, isMerged, isPinned, err, merged[b.hash])
		}
		if isMerged && !b.Dot.IsLegacy() {
			expected[b.Dot.Writer] = causal.NewEntry(b.Dot, b.hash.ID().HashPrefix(), 0)
		}
	}
	requireNoError(s.t, pin.VisitContext(0, func(entry ContextEntry) bool {
		if latest, err := s.FindContextEntry(entry.Writer); err != nil || latest != entry {
			s.t.Fatalf("FindContextEntry = %+v, %v, expected the pinned %+v", latest, err, entry)
		}
		entry.Position = 0
		pinned[entry.Writer] = entry
		return true
	}))
	if !maps.Equal(pinned, expected) {
		s.t.Fatalf("context = %v, expected %v", pinned, expected)
	}
}

// contextScenario applies random steps to one store.
type contextScenario struct {
	*testStore
	random  *rand.Rand
	history *history
	memory  *vfs.MemFS
	disk    *switchedDisk
	// durable are blocks that must be merged.
	durable blockSet
	// issued has each dot that the store has given to a block, even in a failed write.
	issued  map[block.Dot]block.Hash
	archive string
}

func (c *contextScenario) restart(image *vfs.MemFS) {
	if c.Store != nil {
		_ = c.Close() // It repeats an injected failure.
	}
	c.memory, c.disk = image, newSwitchedDisk(image)
	c.options = makeTestOptions(c.disk, 20+c.random.IntN(600))
	c.open()
}

func (c *contextScenario) write() {
	if c.View().End == 0 {
		return
	}
	writes := make([]*Write, 1+c.random.IntN(3))
	for i := range writes {
		writes[i] = makePut(testKeys[c.random.IntN(len(testKeys))], fmt.Sprint(c.random.Uint32()))
	}
	_ = c.Write(writes...) // Each write has its own result.
	for _, write := range writes {
		if previous, isReused := c.issued[write.Dot]; isReused && !write.Dot.IsLegacy() {
			c.t.Fatalf("blocks %s and %s both have the dot %s", previous, write.Hash, write.Dot)
		}
		if c.issued[write.Dot] = write.Hash; write.Err == nil {
			c.durable[write.Hash] = true
		}
	}
}

// ingest sends some blocks, which may be merged or pruned already, or else the first ones that are not merged.
func (c *contextScenario) ingest() {
	candidates := slices.DeleteFunc(slices.Clone(c.history.blocks), func(b *testBlock) bool { return c.durable[b.hash] })
	picked := candidates[:min(len(candidates), 1+c.random.IntN(30))]
	if len(picked) == 0 || c.random.IntN(3) == 0 {
		picked = pickBlocks(c.random, c.history.blocks)
	}
	if _, err := c.Ingest(buildPack(c.t, picked), nil, testTime); !errors.Is(err, ErrStorage) {
		requireNoError(c.t, err)
	}
}

func (c *contextScenario) crash() {
	c.restart(c.memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100 * c.random.IntN(2), RNG: c.random}))
}

func (c *contextScenario) prune() {
	prefix, err := c.ReadPrefix(c.random.Uint64N(1 + 2*c.View().End))
	for more := true; more && err == nil; {
		more, err = c.Prune(prefix)
	}
	requireNoError(c.t, err)
}

func (c *contextScenario) backUp() {
	// A start reports the journal's unmerged blocks as a rebuild, and a node acknowledges that before it takes a backup.
	hasUnmerged, err := c.HasUnmergedWrites()
	if requireNoError(c.t, err); c.IsRebuilt() && hasUnmerged {
		requireNoError(c.t, c.AcknowledgeRebuild())
	}
	backup, err := c.StartBackup()
	requireNoError(c.t, err)
	var archive strings.Builder
	requireNoError(c.t, errors.Join(backup.WriteArchive(&archive), backup.Close()))
	c.archive = archive.String()
}

func (c *contextScenario) restore() {
	image := vfs.NewCrashableMem()
	requireNoError(c.t, Restore(image, "/data", strings.NewReader(c.archive)))
	if c.restart(image); c.IsRebuilt() {
		c.t.Fatal("the restored store needed a rebuild")
	}
}

func (c *contextScenario) runStep() {
	switch c.random.IntN(14) {
	case 0, 1, 2:
		c.write()
	case 3:
		c.disk.failIf(isSync)
		c.ingest()
		c.write()
		_ = c.Sync() // It fails, unless all blocks were duplicates.
		if c.disk.intercept.Store(nil); c.random.IntN(2) == 0 {
			c.crash()
		}
	case 4:
		c.ingest()
		c.crash()
	case 5:
		// A store with a hole merges no block of format 1.
		if !slices.ContainsFunc(c.history.blocks[:c.history.legacyCount], func(b *testBlock) bool { return !c.durable[b.hash] }) {
			c.prune()
		}
	case 6:
		if c.history.legacyCount == 0 {
			contained := c.history.findAncestors(c.history.blocks[c.random.IntN(len(c.history.blocks))].hash)
			_, err := c.prepareSnapshot(c.history, contained).Commit()
			requireNoError(c.t, err)
			maps.Copy(c.durable, contained)
		}
	case 7:
		if len(c.View().Holes) > 0 {
			clear(c.durable)
		}
		c.close()
		requireNoError(c.t, c.memory.RemoveAll("/data/index"))
		c.restart(c.memory)
		requireNoError(c.t, c.AcknowledgeRebuild())
	case 8:
		c.backUp()
		c.restore()
	case 9:
		if c.archive != "" {
			c.restore()
			clear(c.durable)
		}
	default:
		c.ingest()
	}
}

// check takes the ancestors of the heads as the oracle.
func (c *contextScenario) check() {
	c.settle()
	c.copyLog(c.history, c.View().Horizon.End)
	merged := c.history.findAncestors(ListHashes(c.View().Heads)...)
	for hash := range c.durable {
		if !merged[hash] {
			c.t.Fatalf("the durable block %s is not merged", hash)
		}
	}
	if c.durable = merged; c.View().End != uint64(len(merged)) {
		c.t.Fatalf("the log ends at position %d, expected %d", c.View().End, len(merged))
	}
	requireSet(c.t, "heads", ListHashes(c.View().Heads), c.history.findTips(merged))
	c.requireContext(c.history, merged)
	c.requireState(c.history.mergeBlocks(merged))
}

func TestContextNamesExactlyTheMergedBlocks(t *testing.T) {
	runSeeds(t, 40, func(t *testing.T, random *rand.Rand) {
		c := &contextScenario{
			testStore: &testStore{t: t}, random: random, history: generateHistory(t, random, 100+random.IntN(400)),
			durable: make(blockSet), issued: make(map[block.Dot]block.Hash),
		}
		t.Cleanup(c.close)
		c.restart(vfs.NewCrashableMem())
		for range 50 {
			c.runStep()
			c.check()
		}
		c.requireVerified()
		c.requireWriterChains(slices.DeleteFunc(slices.Clone(c.history.blocks), func(b *testBlock) bool { return b.Dot.IsLegacy() }))
	})
}

func TestContextSurvivesAFailureAtEveryOperationOfAPrune(t *testing.T) {
	t.Parallel()
	h, source := newMixedHistory(t, 20).extend(t, rand.New(rand.NewPCG(1, 0)), 100), vfs.NewCrashableMem()
	openTestStore(t, makeTestOptions(source, 200)).deliver(h.blocks, 10)
	for _, failureCount := range []int64{1, 1 << 30} {
		for first := int64(0); ; first++ {
			disk := &faultyDisk{memory: source.CrashClone(vfs.CrashCloneCfg{}), first: first, end: first + failureCount}
			if s, err := Open(makeTestOptions(disk.wrap(false), 200)); err == nil {
				for more := true; more && err == nil; {
					more, err = s.Prune(Prefix{End: s.View().End, Heads: s.View().Heads})
				}
				_ = s.Close()
			}
			if disk.image.Load() == nil {
				break
			}
			s := openTestStore(t, makeTestOptions(disk.losePower(), 200))
			s.requireContext(h, makeSet(h.blocks))
			s.requireNoSecondMerge(h)
			s.close()
		}
	}
}

func TestFutureVersionAdvancesOnlyItsOwnKey(t *testing.T) {
	t.Parallel()
	clock := uint64(testTime.UnixMilli())
	for _, lead := range []uint64{0, 59_999, 60_000, 1 << 41} {
		h := newHistory(t)
		h.add(t, block.Block{Time: clock + lead, Operations: []block.Operation{{Key: []byte("b")}}}, h.blocks[0].hash)
		s := openTestStore(t, makeTestOptions(vfs.NewMem(), 1000))
		s.deliver(h.blocks, 2)
		batch := &Write{Now: testTime, Operations: []Operation{{Key: []byte("c")}, {Key: []byte("b")}, {Key: []byte("a")}}}
		single, later := makePut("b", "single"), makePut("c", "later")
		requireNoError(t, s.Write(batch, single, later))
		actual := []uint64{batch.Operations[0].Version.Time, batch.Operations[1].Version.Time, batch.Operations[2].Version.Time, single.Version.Time}
		if expected := []uint64{clock, clock + lead + 1, clock, clock + lead + 2}; !slices.Equal(actual, expected) {
			t.Errorf("after a version that is %d ms ahead, the times are %v, expected %v", lead, actual, expected)
		}
		s.copyLog(h, 0)
		s.requireStored(h, makeSet(h.blocks))
		s.pruneAll()
		s.reopen()
		s.requireState(h.mergeBlocks(makeSet(h.blocks)))
	}
}

// ingestWriters merges a chain in which each block has a writer of its own.
func (s *testStore) ingestWriters(writerCount int, afterPack func()) {
	var encoder block.Encoder
	var parents []block.Link
	random := rand.New(rand.NewPCG(1, 0))
	for first := 0; first < writerCount; first += 1000 {
		var builder pack.Builder
		for i := first; i < first+1000; i++ {
			content := &block.Block{Dot: block.Dot{Writer: block.NewWriter(testTime.Add(time.Duration(i/120)*time.Hour), random.Uint64()), Sequence: 1}, Time: 1}
			hash, err := encoder.HashWithParents(content, parents)
			requireNoError(s.t, err)
			builder.Add(hash, parents, content)
			parents = []block.Link{{Hash: hash, Dot: content.Dot}}
		}
		built, err := builder.Build()
		requireNoError(s.t, err)
		_, err = s.Ingest(built, nil, testTime)
		requireNoError(s.t, err)
		afterPack()
	}
}

// BenchmarkManyWriters reports the memory and the disk space that a large context takes, with the limits of a tablet.
func BenchmarkManyWriters(b *testing.B) {
	for _, writerCount := range []int{100_000, 1_000_000, 5_000_000} {
		b.Run(fmt.Sprint(writerCount), func(b *testing.B) {
			for b.Loop() {
				s := openTestStore(b, Options{Directory: b.TempDir()})
				var peakBytes uint64
				sampleHeap := func() {
					var stats runtime.MemStats
					runtime.GC()
					runtime.ReadMemStats(&stats)
					peakBytes = max(peakBytes, stats.HeapAlloc)
				}
				s.ingestWriters(writerCount, func() {
					if s.LatestEnd()%23_000 == 0 {
						sampleHeap()
					}
				})
				requireNoError(b, s.Sync())
				s.pruneAll()
				s.close()
				start := time.Now()
				s.open()
				b.ReportMetric(time.Since(start).Seconds()*1000, "open-ms")
				pin, err := s.NewPin()
				requireNoError(b, err)
				entryCount := 0
				requireNoError(b, pin.VisitContext(0, func(ContextEntry) bool { entryCount++; return true }))
				if sampleHeap(); entryCount != writerCount {
					b.Fatalf("the context has %d writers, expected %d", entryCount, writerCount)
				}
				requireNoError(b, pin.Close())
				b.ReportMetric(float64(peakBytes)/(1<<20), "live-heap-MiB")
				b.ReportMetric(float64(s.measureIndex())/float64(writerCount), "index-B/writer")
				s.close()
			}
		})
	}
}

func (s *testStore) measureIndex() (size int64) {
	indexDirectory := s.directory.GetChild("index")
	names, err := indexDirectory.List()
	requireNoError(s.t, err)
	for _, name := range names {
		if info, err := indexDirectory.FS.Stat(indexDirectory.Join(name)); err == nil {
			size += info.Size()
		}
	}
	return size
}
