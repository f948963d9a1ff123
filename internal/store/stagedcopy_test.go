package store

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/index"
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

func TestKnownFaultRebuildOnAFullDiskDiscardsKeptBlocks(t *testing.T) {
	disk := vfs.NewMem()
	s, _, own := stageAboveGap(t, rand.New(rand.NewPCG(1, 1)), disk)
	s.dropStaged()
	disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1, TotalBytes: 1 << 30})
	requireNoError(t, s.rebuildIndex())
	exportedCount := len(s.listExported())
	if lostCount := int(s.GetLoss().LostCount); lostCount != len(own)-exportedCount {
		t.Fatalf("LostCount = %d, expected %d", lostCount, len(own)-exportedCount)
	}
	knownfault.ExpectFailure(t, exportedCount == len(own), "the rebuild discards kept blocks")
}

func TestKnownFaultIndexThatDoesNotOpenLosesKeptBlocks(t *testing.T) {
	disk := vfs.NewMem()
	s, _, own := stageAboveGap(t, rand.New(rand.NewPCG(1, 1)), disk)
	s.dropStaged()
	tables := s.indexDirectory
	requireNoError(t, s.Checkpoint())
	s.close()
	names, err := tables.List()
	requireNoError(t, err)
	for _, name := range names {
		if strings.HasSuffix(name, ".sst") {
			flipByte(t, disk, tables.Join(name), 0)
		}
	}
	if s.open(); !s.IsRebuilt() {
		t.Fatal("IsRebuilt = false, expected true")
	}
	knownfault.ExpectFailure(t, len(s.listExported()) == len(own), fmt.Sprintf("the rebuild discards %d kept blocks", len(own)))
}
