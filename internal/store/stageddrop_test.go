package store

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/store/keyspace"
)

func (s *testStore) listExported() blockSet {
	s.t.Helper()
	exported := make(blockSet)
	for cursor := uint64(0); ; {
		p, err := s.ReadStagedOrUnplaced(&cursor)
		if requireNoError(s.t, err); p == nil {
			return exported
		}
		for _, hash := range p.Hashes() {
			exported[hash] = true
		}
	}
}

// The drop rewrites packs on an ample disk, and only marks their dropped blocks on a full one.
func TestDropKeepsOwnBlocksUntilTheirParentsMerge(t *testing.T) {
	runSeeds(t, 24, func(t *testing.T, random *rand.Rand) {
		h, disk := generateHistory(t, random, 200), vfs.NewMem()
		options := makeTestOptions(disk, 500)
		options.Author = "writer0"
		s := openTestStore(t, options)
		s.deliver(h.blocks[:1], 1)
		chunks := slices.Collect(slices.Chunk(h.blocks[10:], 1+random.IntN(30)))
		random.Shuffle(len(chunks), func(i, j int) { chunks[i], chunks[j] = chunks[j], chunks[i] })
		for _, chunk := range chunks {
			s.deliver(chunk, len(chunk))
		}
		s.settle()
		staged, kept := s.listExported(), make(blockSet)
		var others []*testBlock
		for _, b := range h.blocks {
			if staged[b.hash] && string(b.Author) == options.Author && len(b.Operations) > 0 {
				kept[b.hash] = true
			} else {
				others = append(others, b)
			}
		}
		if random.IntN(2) == 0 {
			disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1, TotalBytes: 1 << 30})
			s.MeasureSpace()
		}
		if droppedCount, err := s.DropStaged(); int(droppedCount) != len(staged)-len(kept) || err != nil {
			t.Fatalf("DropStaged = %d, %v, expected %d of %d blocks", droppedCount, err, len(staged)-len(kept), len(staged))
		}
		disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1 << 40, TotalBytes: 1 << 40})
		if s.MeasureSpace(); random.IntN(2) == 0 {
			s.reopen()
		}
		s.settle()
		requireSet(t, "exported", slices.Collect(maps.Keys(s.listExported())), kept)
		if s.eraseLog(); s.countIndexedBlocks(keyspace.StagedPack) != len(kept) {
			t.Fatalf("the staged packs have %d blocks after an erasure, expected %d", s.countIndexedBlocks(keyspace.StagedPack), len(kept))
		}
		for chunk := range slices.Chunk(others, 1+random.IntN(30)) {
			s.deliver(chunk, len(chunk))
			s.settle()
		}
		s.requireState(h.mergeBlocks(makeSet(h.blocks)))
		if requireNoError(t, s.Checkpoint()); s.countIndexedBlocks(keyspace.StagedPack) != 0 {
			t.Fatalf("the staged packs have %d blocks after the merge, expected 0", s.countIndexedBlocks(keyspace.StagedPack))
		}
	})
}
