package store

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
)

// openWithPrunedBranch returns a store that has pruned length blocks of writer 7, each of which writes "long".
func openWithPrunedBranch(t *testing.T, h *history, length uint64) *testStore {
	last := h.blocks[0]
	for sequence := uint64(1); sequence <= length; sequence++ {
		last = h.addKeyedBlock(t, block.Dot{Writer: 7, Sequence: sequence}, "long", last.hash)
	}
	s := openTestStore(t, makeTestOptions(vfs.NewMem(), 1000))
	s.deliver(h.blocks, 1)
	s.pruneAll()
	return s
}

func TestCountedBlockOfACloneMergesWhenItArrives(t *testing.T) {
	for _, packSize := range []int{1, 4} {
		h := newHistory(t)
		s, first := openWithPrunedBranch(t, h, 5), len(h.blocks)
		winning := h.addKeyedBlock(t, block.Dot{Writer: 7, Sequence: 1}, "short", h.blocks[0].hash)
		losing := h.addUnchanged(t, block.Block{Time: 1, Dot: block.Dot{Writer: 7, Sequence: 2}, Operations: []block.Operation{{Key: []byte("long")}}}, winning.hash)
		join := h.addUnchanged(t, block.Block{Time: 3, Dot: block.Dot{Writer: 7, Sequence: 3}}, losing.hash)
		h.addKeyedBlock(t, block.Dot{Writer: 8, Sequence: 1}, "child", join.hash)
		s.deliver(h.blocks[first:], packSize)
		s.requireState(h.mergeBlocks(makeSet(h.blocks)))
		if result, err := s.Ingest(buildPack(t, h.blocks), nil, testTime); result.Duplicates != len(h.blocks) || err != nil {
			t.Errorf("a second Ingest = %+v, %v, expected %d duplicates", result, err, len(h.blocks))
		}
	}
}

// The pruned branch ends with the dot of the parent, so the context has the other hash.
func TestChildWaitsForAParentThatTheContextDenies(t *testing.T) {
	h := newHistory(t)
	s := openWithPrunedBranch(t, h, 1)
	before := h.mergeBlocks(makeSet(h.blocks))
	cloned := h.addKeyedBlock(t, block.Dot{Writer: 7, Sequence: 1}, "short", h.blocks[0].hash)
	s.deliver([]*testBlock{h.addKeyedBlock(t, block.Dot{Writer: 8, Sequence: 1}, "child", cloned.hash)}, 1)
	s.settle()
	s.requireState(before)
	s.deliver([]*testBlock{cloned}, 1)
	s.settle()
	s.requireState(h.mergeBlocks(makeSet(h.blocks)))
}

// The clone's block is staged above a gap, so no child may take the count for it.
func TestChildWaitsForACountedParentThatIsStaged(t *testing.T) {
	h := newHistory(t)
	s := openWithPrunedBranch(t, h, 5)
	before := h.mergeBlocks(makeSet(h.blocks))
	gap := h.addKeyedBlock(t, block.Dot{Writer: 9, Sequence: 1}, "gap", h.blocks[0].hash)
	cloned := h.addKeyedBlock(t, block.Dot{Writer: 7, Sequence: 1}, "short", gap.hash)
	s.deliver([]*testBlock{cloned, h.addKeyedBlock(t, block.Dot{Writer: 8, Sequence: 1}, "child", cloned.hash)}, 1)
	s.settle()
	s.requireState(before)
	s.deliver([]*testBlock{gap}, 1)
	s.settle()
	s.requireState(h.mergeBlocks(makeSet(h.blocks)))
}

func TestCountIsNoProofByHash(t *testing.T) {
	h := newHistory(t)
	s := openWithPrunedBranch(t, h, 5)
	last, cloned := h.blocks[5], h.addKeyedBlock(t, block.Dot{Writer: 7, Sequence: 2}, "short", h.blocks[1].hash)
	for b, expected := range map[*testBlock]bool{last: true, cloned: false} {
		if isMerged, err := s.IsMergedByHash(b.getRef()); isMerged != expected || err != nil {
			t.Errorf("IsMergedByHash of block %s = %t, %v, expected %t", b.Dot, isMerged, err, expected)
		}
	}
}
