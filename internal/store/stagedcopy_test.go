package store

import (
	"errors"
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
	"github.com/norvane/dagkv/internal/store/layout"
	"github.com/norvane/dagkv/internal/store/mergelog"
	"github.com/norvane/dagkv/internal/store/recovery"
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

func TestRebuildKeepsOwnStagedAndKeptBlocks(t *testing.T) {
	runSeeds(t, 16, func(t *testing.T, random *rand.Rand) {
		s, h, own := stageAboveGap(t, random, vfs.NewMem())
		if random.IntN(2) == 0 {
			s.dropStaged()
		}
		for range 2 {
			if s.reportIndexDamage(index.ErrCorrupt); random.IntN(2) == 0 {
				requireNoError(t, s.rebuildIndex())
			} else {
				s.reopen()
			}
			s.settle()
			requireSet(t, "exported", slices.Collect(maps.Keys(s.listExported())), own)
			hasCopy, err := s.directory.Contains(layout.StagedCopyDirectoryName)
			if requireNoError(t, err); hasCopy || s.HasOrphans() || s.GetKeptCount() != uint64(len(own)) {
				t.Fatalf("hasCopy = %t, HasOrphans = %t, GetKeptCount = %d, expected false, false, %d", hasCopy, s.HasOrphans(), s.GetKeptCount(), len(own))
			}
		}
		s.deliver(slices.DeleteFunc(slices.Clone(h.blocks), func(b *testBlock) bool { return own[b.hash] }), 20)
		s.settle()
		if s.requireState(h.mergeBlocks(makeSet(h.blocks))); s.GetKeptCount() != 0 {
			t.Fatalf("GetKeptCount = %d after the merge, expected 0", s.GetKeptCount())
		}
	})
}

func (s *testStore) requireExported(expected blockSet) {
	s.t.Helper()
	requireSet(s.t, "exported", slices.Collect(maps.Keys(s.listExported())), expected)
	if loss := s.GetLoss(); loss != (Loss{}) {
		s.t.Fatalf("GetLoss = %+v, expected none", loss)
	}
}

func TestRebuildOnAFullDiskKeepsKeptBlocks(t *testing.T) {
	disk := vfs.NewMem()
	s, _, own := stageAboveGap(t, rand.New(rand.NewPCG(1, 1)), disk)
	s.dropStaged()
	disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1, TotalBytes: 1 << 30})
	if err := s.CheckRoomForRebuild(); !errors.Is(err, ErrDiskFull) {
		t.Fatalf("CheckRoomForRebuild = %v, expected ErrDiskFull", err)
	}
	requireNoError(t, s.rebuildIndex())
	s.requireExported(own)
}

func TestRebuildWaitsUntilTheStagedCopyIsWritten(t *testing.T) {
	disk := newSwitchedDisk(vfs.NewMem())
	s, _, own := stageAboveGap(t, rand.New(rand.NewPCG(1, 1)), disk)
	disk.injectError(errorfs.OpFileSync, layout.StagedCopyDirectoryName, syscall.ENOSPC)
	if err := s.rebuildIndex(); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("Rebuild = %v, expected ENOSPC", err)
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

func TestIndexThatDoesNotOpenKeepsKeptBlocks(t *testing.T) {
	s, _, own := stageAboveGap(t, rand.New(rand.NewPCG(1, 1)), vfs.NewMem())
	s.dropStaged()
	for range 2 {
		s.reopenWithDamagedTables()
		s.requireExported(own)
		s.settle()
	}
}

func TestKnownFaultDamagedPackLosesOwnStagedBlocks(t *testing.T) {
	s, _, own := stageAboveGap(t, rand.New(rand.NewPCG(1, 1)), vfs.NewMem())
	s.reopenWithDamagedTables()
	knownfault.ExpectFailure(t, len(s.listExported()) == len(own), "the damage destroys staged blocks")
}

func TestKeptCopyIsRemovedOnceItsBlocksMerge(t *testing.T) {
	s, h, _ := stageAboveGap(t, rand.New(rand.NewPCG(1, 1)), vfs.NewMem())
	s.dropStaged()
	for _, expectsCopy := range []bool{true, false} {
		if hasCopy, err := s.directory.Contains(layout.KeptCopyDirectoryName); hasCopy != expectsCopy || err != nil {
			t.Fatalf("hasCopy = %t, %v, expected %t", hasCopy, err, expectsCopy)
		}
		s.deliver(h.blocks, 20)
		s.settle()
	}
}

// The packs are in the tables, in the log or in both, and there is no second copy.
func TestIndexWithoutACatalogKeepsOwnStagedBlocks(t *testing.T) {
	runSeeds(t, 16, func(t *testing.T, random *rand.Rand) {
		s, h, own := stageAboveGap(t, random, vfs.NewMem())
		for _, step := range []func(){
			func() { requireNoError(t, s.Checkpoint()) }, func() { s.deliver(h.blocks[:8], 3) }, s.dropStaged, func() { requireNoError(t, s.Checkpoint()) },
		} {
			if random.IntN(2) == 0 {
				step()
			}
		}
		s.settle()
		staged := s.listExported()
		maps.DeleteFunc(own, func(hash block.Hash, _ bool) bool { return !staged[hash] })
		tables, keptCopy := s.indexDirectory, s.getKeptCopyFiles()
		s.close()
		names, err := tables.List()
		requireNoError(t, errors.Join(err, keptCopy.RemoveAll()))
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

func TestRebuildWithOrphansKeepsOtherOwnStagedBlocks(t *testing.T) {
	s, _, own := stageAboveGap(t, rand.New(rand.NewPCG(1, 1)), vfs.NewMem())
	first, err := s.ReadStaged(new(uint64))
	requireNoError(t, err)
	orphans := packFileWriter{files: s.getOrphanFiles(), id: mergelog.FileID{Number: orphanFilesPerSalvage, Kind: mergelog.OrphanFile}}
	requireNoError(t, orphans.finish(orphans.appendPack(first)))
	if s.reopen(); !s.HasOrphans() {
		t.Fatal("HasOrphans = false, expected true")
	}
	requireNoError(t, s.rebuildIndex())
	for _, hash := range first.Hashes() {
		delete(own, hash)
	}
	s.requireExported(own)
}

// Next to a retained index, the drop after a reissue also keeps the blocks of other devices.
func TestRebuildKeepsKeptBlocksOfOtherDevices(t *testing.T) {
	s, _, own := stageAboveGap(t, rand.New(rand.NewPCG(1, 1)), vfs.NewMem())
	requireNoError(t, s.directory.GetChild("index.retained-1").Create())
	requireNoError(t, s.withCommitLock(s.dropStaging))
	kept := s.listExported()
	if len(kept) <= len(own) {
		t.Fatalf("the drop has kept %d blocks, expected more than %d", len(kept), len(own))
	}
	requireNoError(t, s.rebuildIndex())
	s.requireExported(kept)
}

// The records before the damage leave no block, staged blocks or kept blocks.
func TestCutOfTheLogKeepsOwnStagedAndKeptBlocks(t *testing.T) {
	runSeeds(t, 48, func(t *testing.T, random *rand.Rand) {
		h, disk := generateHistory(t, random, 200), vfs.NewCrashableMem()
		options := makeTestOptions(disk, 10_000)
		options.Author = "writer0"
		s, split := openTestStore(t, options), 10+90*random.IntN(2)
		stage := func(blocks []*testBlock) {
			s.deliver(blocks, 1+random.IntN(30))
			if s.settle(); random.IntN(2) == 0 {
				s.dropStaged()
			}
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
		if count := s.GetKeptCount() + s.View().StagedCount; count != uint64(len(exported)) {
			t.Fatalf("%d blocks are kept or staged, expected %d", count, len(exported))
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

func TestKnownFaultKillBeforeADelayedRebuildLosesStagedBlocks(t *testing.T) {
	disk := vfs.NewCrashableMem()
	s, own := stageDuringRebuildDelay(t, disk)
	s.options.FS = disk.CrashClone(vfs.CrashCloneCfg{})
	s.reopen()
	knownfault.ExpectFailure(t, len(s.listExported()) == len(own), "the copy lacks the blocks that were staged after it")
}

func TestDelayedRebuildOmitsBlocksThatWereDroppedMeanwhile(t *testing.T) {
	disk := vfs.NewCrashableMem()
	s, h, own := stageAboveGap(t, rand.New(rand.NewPCG(1, 1)), disk)
	s.dropStaged()
	s.reportIndexDamage(index.ErrCorrupt)
	s.saveIndexDamage()
	for _, b := range h.blocks {
		for i := 0; own[b.hash] && i < len(b.Operations); i++ {
			write := makePut(string(b.Operations[i].Key), "imported")
			write.Author = s.options.Author
			requireNoError(t, s.Write(write))
		}
	}
	s.dropStaged()
	s.requireExported(blockSet{})
	s.options.FS = disk.CrashClone(vfs.CrashCloneCfg{})
	s.reopen()
	s.requireExported(blockSet{})
}

func TestRebuildWaitsForRoomForTheLargestLogFile(t *testing.T) {
	disk, random := vfs.NewMem(), rand.New(rand.NewPCG(1, 1))
	s := openTestStore(t, makeTestOptions(disk, 10_000))
	s.deliver(generateHistory(t, random, 200).blocks, 20)
	s.reportIndexDamage(index.ErrCorrupt)
	s.saveIndexDamage()
	_ = disk.Remove(s.indexDirectory.Join(recovery.ReserveFileName))
	disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: rebuildStartBytes, TotalBytes: 1 << 30})
	if err := s.CheckRoomForRebuild(); !errors.Is(err, ErrDiskFull) {
		t.Fatalf("CheckRoomForRebuild = %v, expected ErrDiskFull", err)
	}
	disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: uint64(rebuildStartBytes + s.estimateSalvageBytes()), TotalBytes: 1 << 30})
	requireNoError(t, s.CheckRoomForRebuild())
}
