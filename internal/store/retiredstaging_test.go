package store

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/index"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store/layout"
	"github.com/norvane/dagkv/internal/testkit/knownfault"
)

// stageAboveGap returns a store that has staged a random history without its first blocks, and the own writes among the staged blocks.
func stageAboveGap(t *testing.T, random *rand.Rand, disk vfs.FS) (s *testStore, h *history, own blockSet) {
	h, own = generateHistory(t, random, 200), make(blockSet)
	options := makeTestOptions(disk, 500)
	options.Author = "writer0"
	s = openTestStore(t, options)
	s.deliver(h.blocks[:1], 1)
	s.deliver(h.blocks[10:], 1+random.IntN(30))
	s.settle()
	staged := s.listExported()
	for _, b := range h.blocks {
		if staged[b.hash] && string(b.Author) == options.Author && len(b.Operations) > 0 {
			own[b.hash] = true
		}
	}
	return s, h, own
}

func (s *testStore) dropStaged() {
	s.t.Helper()
	_, err := s.DropStaged()
	requireNoError(s.t, err)
}

func TestRebuildKeepsOwnStagedBlocks(t *testing.T) {
	runSeeds(t, 16, func(t *testing.T, random *rand.Rand) {
		s, h, own := stageAboveGap(t, random, vfs.NewMem())
		for range 2 {
			if s.reportIndexDamage(index.ErrCorrupt); random.IntN(2) == 0 {
				requireNoError(t, s.rebuildIndex())
			} else {
				s.reopen()
			}
			s.settle()
			requireSet(t, "exported", slices.Collect(maps.Keys(s.listExported())), own)
		}
		s.deliver(slices.DeleteFunc(slices.Clone(h.blocks), func(b *testBlock) bool { return own[b.hash] }), 20)
		s.settle()
		s.requireState(h.mergeBlocks(makeSet(h.blocks)))
	})
}

func (s *testStore) requireExported(expected blockSet) {
	s.t.Helper()
	requireSet(s.t, "exported", slices.Collect(maps.Keys(s.listExported())), expected)
	if loss := s.GetLoss(); loss != (Loss{}) {
		s.t.Fatalf("GetLoss = %+v, expected none", loss)
	}
}

func TestRebuildOnAFullDiskKeepsOwnStagedBlocks(t *testing.T) {
	disk := vfs.NewMem()
	s, h, own := stageAboveGap(t, rand.New(rand.NewPCG(1, 1)), disk)
	disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1, TotalBytes: 1 << 30})
	if s.HasRoomToRebuild() {
		t.Fatal("HasRoomToRebuild = true, expected false")
	}
	requireNoError(t, s.rebuildIndex())
	disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1 << 30, TotalBytes: 1 << 30})
	s.MeasureSpace()
	s.carry()
	s.requireCarried(h, own)
}

func TestFailedRestagingKeepsOwnStagedBlocks(t *testing.T) {
	disk := newSwitchedDisk(vfs.NewMem())
	s, _, own := stageAboveGap(t, rand.New(rand.NewPCG(1, 1)), disk)
	disk.injectError(errorfs.OpFileSyncData, "/data/store-1/log", syscall.EIO)
	if err := s.rebuildIndex(); !errors.Is(err, syscall.EIO) {
		t.Fatalf("Rebuild = %v, expected EIO", err)
	}
	disk.intercept.Store(nil)
	requireNoError(t, s.rebuildIndex())
	s.requireExported(own)
}

// reopenWithDamagedTables damages the first block of each table, which has the keys that a start reads, and the first packs.
func (s *testStore) reopenWithDamagedTables() {
	s.t.Helper()
	tables := s.indexDirectory
	requireNoError(s.t, s.Checkpoint())
	s.close()
	names, err := tables.List()
	requireNoError(s.t, err)
	for _, name := range names {
		if strings.HasSuffix(name, ".sst") {
			flipByte(s.t, tables.FS, tables.Join(name), 0)
		}
	}
	if s.open(); !s.IsRebuilt() {
		s.t.Fatal("IsRebuilt = false, expected true")
	}
}

func TestIndexThatDoesNotOpenKeepsTheWritesOfADrop(t *testing.T) {
	s, h, own := stageAboveGap(t, rand.New(rand.NewPCG(1, 1)), vfs.NewMem())
	s.dropStaged()
	for range 2 {
		s.reopenWithDamagedTables()
		s.requireCarried(h, own)
		s.settle()
	}
}

func TestDamagedPackLosesNoOwnStagedBlock(t *testing.T) {
	s, h, own := stageAboveGap(t, rand.New(rand.NewPCG(1, 1)), vfs.NewMem())
	requireNoError(t, s.trimStagedCopies())
	for range 2 {
		s.reopenWithDamagedTables()
		s.settle()
		s.requireExported(own)
	}
	s.deliver(slices.DeleteFunc(slices.Clone(h.blocks), func(b *testBlock) bool { return own[b.hash] }), 20)
	s.settle()
	s.requireState(h.mergeBlocks(makeSet(h.blocks)))
	if exists, err := s.storeDirectory.Contains(layout.OwnStagedDirectoryName); exists || err != nil {
		t.Fatalf("the copies exist without a staged block: %t, %v", exists, err)
	}
}

func TestOwnStagedBlocksGetTheirCopyOnceTheDiskHasRoom(t *testing.T) {
	const ampleBytes = 1 << 30
	disk := &limitedDisk{vfs.NewMem(), ampleBytes}
	s, h, own := stageAboveGap(t, rand.New(rand.NewPCG(1, 1)), disk)
	s.stageLargeOwnBlocks(h, own)
	lowBytes := uint64(s.MeasureSpace().ReserveBytes) + 1
	for _, step := range []struct {
		availableBytes uint64
		isReopened     bool
	}{{lowBytes, false}, {ampleBytes, false}, {lowBytes, true}, {ampleBytes, true}} {
		if disk.availableBytes = step.availableBytes; step.isReopened {
			s.reopen()
		}
		s.MeasureSpace()
		s.settle()
		copied := make(blockSet)
		requireNoError(t, s.getStagedCopies().Visit(func(p *pack.Pack) error {
			for _, hash := range p.Hashes() {
				copied[hash] = true
			}
			return nil
		}))
		byteCount, _ := s.getStagedCopies().MeasureFiles()
		if isLow := step.availableBytes == lowBytes; isLow && byteCount > minKeptCopyBytes || !isLow && len(copied) != len(own) {
			t.Fatalf("step %+v leaves copies of %d blocks in %d bytes", step, len(copied), byteCount)
		}
	}
	s.reopenWithDamagedTables()
	s.settle()
	s.requireExported(own)
}

// stageLargeOwnBlocks adds own staged blocks whose copies exceed those that a low disk keeps.
func (s *testStore) stageLargeOwnBlocks(h *history, own blockSet) {
	random, last := rand.NewChaCha8([32]byte{}), h.blocks[len(h.blocks)-1]
	for i := range 3 {
		value := make([]byte, minKeptCopyBytes/2)
		_, _ = random.Read(value)
		last = h.add(s.t, block.Block{Time: last.Time + 1, Author: []byte("writer0"), Operations: []block.Operation{{Key: fmt.Append(nil, "large", i), Value: value}}}, last.hash)
		own[last.hash] = true
		s.deliver([]*testBlock{last}, 1)
	}
	s.settle()
}

// The disk is low from before the arrival of the blocks, or only afterwards.
func TestDamageOnALowDiskLosesNoOwnStagedBlock(t *testing.T) {
	const lowBytes = 14 * reserveValueRuns * (4 << 10) / 10
	for _, initialBytes := range []uint64{lowBytes, 1 << 30} {
		disk := &limitedDisk{vfs.NewMem(), initialBytes}
		s, _, own := stageAboveGap(t, rand.New(rand.NewPCG(1, 1)), disk)
		if disk.availableBytes = lowBytes; s.MeasureSpace().GetLevel() != SpaceLow || len(own) == 0 {
			t.Fatalf("the space is %+v with %d own staged blocks, expected a low disk and some", s.MeasureSpace(), len(own))
		}
		s.settle()
		s.reopenWithDamagedTables()
		s.settle()
		s.requireExported(own)
	}
}

func TestKnownFaultDamageOnALowDiskDestroysLargeOwnStagedBlocks(t *testing.T) {
	disk := &limitedDisk{vfs.NewMem(), 1 << 30}
	s, h, own := stageAboveGap(t, rand.New(rand.NewPCG(1, 1)), disk)
	s.stageLargeOwnBlocks(h, own)
	disk.availableBytes = uint64(s.MeasureSpace().ReserveBytes) + 1
	s.MeasureSpace()
	s.settle()
	disk.availableBytes = 1 << 30
	s.reopenWithDamagedTables()
	s.settle()
	keptCount := len(s.listExported())
	knownfault.ExpectFailure(t, keptCount == len(own), fmt.Sprintf("%d of %d own staged blocks remain", keptCount, len(own)))
}

func TestErasureRemovesTheCopiesOfMergedBlocks(t *testing.T) {
	s, h, own := stageAboveGap(t, rand.New(rand.NewPCG(1, 1)), vfs.NewMem())
	unreachable := h.add(t, block.Block{Time: 2, Operations: []block.Operation{{Key: []byte("parent")}}}, h.blocks[0].hash)
	staged := h.add(t, block.Block{Time: 3, Author: []byte("writer0"), Operations: []block.Operation{{Key: []byte("staged")}}}, unreachable.hash)
	s.deliver([]*testBlock{staged}, 1)
	s.deliver(h.blocks[:10], 10)
	s.settle()
	for _, expectedCount := range []int{len(own) + 1, 1} {
		var count int
		requireNoError(t, s.getStagedCopies().Visit(func(p *pack.Pack) error { count += p.Len(); return nil }))
		if requireNoError(t, s.trimStagedCopies()); count != expectedCount {
			t.Fatalf("the copies have %d blocks, expected %d", count, expectedCount)
		}
	}
}

// The packs are in the tables, in the log or in both.
func TestIndexWithoutACatalogKeepsOwnStagedBlocks(t *testing.T) {
	runSeeds(t, 16, func(t *testing.T, random *rand.Rand) {
		s, h, own := stageAboveGap(t, random, vfs.NewMem())
		for _, step := range []func(){
			func() { requireNoError(t, s.Checkpoint()) }, func() { s.deliver(h.blocks[:8], 3) }, func() { requireNoError(t, s.Checkpoint()) },
		} {
			if random.IntN(2) == 0 {
				step()
			}
		}
		s.settle()
		staged := s.listExported()
		maps.DeleteFunc(own, func(hash block.Hash, _ bool) bool { return !staged[hash] })
		tables := s.indexDirectory
		s.close()
		names, err := tables.List()
		requireNoError(t, err)
		for _, name := range names {
			if !strings.HasSuffix(name, ".sst") {
				requireNoError(t, tables.FS.Remove(tables.Join(name)))
			}
		}
		if s.open(); !s.IsRebuilt() {
			t.Fatal("IsRebuilt = false, expected true")
		}
		s.settle()
		s.requireExported(own)
	})
}

// The records before the damage leave no block, or staged blocks.
func TestDamagedLogKeepsOwnStagedBlocks(t *testing.T) {
	runSeeds(t, 48, func(t *testing.T, random *rand.Rand) {
		h, disk := generateHistory(t, random, 200), vfs.NewCrashableMem()
		options := makeTestOptions(disk, 10_000)
		options.Author = "writer0"
		s, split := openTestStore(t, options), 10+90*random.IntN(2)
		stage := func(blocks []*testBlock) {
			s.deliver(blocks, 1+random.IntN(30))
			if s.settle(); random.IntN(2) == 0 {
				s.reopen()
			}
		}
		s.deliver(h.blocks[:1], 1)
		stage(h.blocks[10:split])
		damagedPosition := s.View().End
		s.deliver(h.blocks[1:2], 1)
		stage(h.blocks[split:])
		expected := s.listExported()
		s.damagePack(damagedPosition, false)
		s.close()

		// The recovery itself loses power at a random operation.
		faulty := &faultyDisk{memory: cloneDurably(t, disk), first: random.Int64N(120), end: 1 << 30}
		options.FS = faulty.wrap(false)
		if interrupted, err := Open(options); err == nil {
			_ = interrupted.Close()
		}
		s.options.FS = faulty.losePower()
		if s.open(); !s.IsRebuilt() {
			t.Fatal("IsRebuilt = false, expected true")
		}
		s.settle()
		exported, own := s.listExported(), make(blockSet)
		for index, b := range h.blocks {
			if own[b.hash] = expected[b.hash] && string(b.Author) == options.Author && len(b.Operations) > 0; own[b.hash] && !exported[b.hash] {
				t.Fatalf("own block %d is not exported", index)
			}
		}
		s.deliver(slices.DeleteFunc(slices.Clone(h.blocks), func(b *testBlock) bool { return own[b.hash] }), 20)
		s.settle()
		s.requireState(h.mergeBlocks(makeSet(h.blocks)))
	})
}

// stageDuringRebuildDelay is stageAboveGap for a store that saves damage to its index after half of the blocks.
func stageDuringRebuildDelay(t *testing.T, disk vfs.FS) (s *testStore, own blockSet) {
	reference, h, own := stageAboveGap(t, rand.New(rand.NewPCG(1, 1)), vfs.NewMem())
	options := reference.options
	options.FS = disk
	s = openTestStore(t, options)
	s.deliver(h.blocks[:1], 1)
	s.deliver(h.blocks[10:100], 20)
	s.reportIndexDamage(index.ErrCorrupt)
	s.saveIndexDamage()
	s.deliver(h.blocks[100:], 20)
	return s, own
}

func TestDelayedRebuildKeepsBlocksThatWereStagedMeanwhile(t *testing.T) {
	s, own := stageDuringRebuildDelay(t, vfs.NewMem())
	requireNoError(t, s.rebuildIndex())
	s.requireExported(own)

	s, own = stageDuringRebuildDelay(t, vfs.NewMem())
	s.reopen()
	s.requireExported(own)
}

func TestKillBeforeADelayedRebuildKeepsStagedBlocks(t *testing.T) {
	disk := vfs.NewCrashableMem()
	s, own := stageDuringRebuildDelay(t, disk)
	s.options.FS = disk.CrashClone(vfs.CrashCloneCfg{})
	s.reopen()
	s.requireExported(own)
}

func TestDelayedRebuildOmitsBlocksThatWereDroppedMeanwhile(t *testing.T) {
	disk := vfs.NewCrashableMem()
	s, h, own := stageAboveGap(t, rand.New(rand.NewPCG(1, 1)), disk)
	s.reportIndexDamage(index.ErrCorrupt)
	s.saveIndexDamage()
	s.dropStaged()
	s.options.FS = disk.CrashClone(vfs.CrashCloneCfg{})
	s.reopen()
	s.requireExported(blockSet{})
	s.requireCarried(h, own)
}

func TestRebuildWaitsForRoomForTheLargestLogFile(t *testing.T) {
	disk, random := vfs.NewMem(), rand.New(rand.NewPCG(1, 1))
	s := openTestStore(t, makeTestOptions(disk, 10_000))
	s.deliver(generateHistory(t, random, 200).blocks, 20)
	s.reportIndexDamage(index.ErrCorrupt)
	s.saveIndexDamage()
	disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: uint64(s.files.MeasureSegments()), TotalBytes: 1 << 30})
	if s.HasRoomToRebuild() {
		t.Fatal("HasRoomToRebuild = true, expected false")
	}
	disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: uint64(3 * s.files.MeasureSegments()), TotalBytes: 1 << 30})
	if !s.HasRoomToRebuild() {
		t.Fatal("HasRoomToRebuild = false, expected true")
	}
}
