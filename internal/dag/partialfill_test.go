package dag_test

import (
	"math/rand/v2"
	"testing"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/dag"
)

// The reader has passed the unstored blocks as a gap, and cannot tell whether a filled block is an ancestor of one.
func TestBlocksOfAPartlyFilledHoleMayBeCovered(t *testing.T) {
	const genesis, first, second, third = 0, 1, 2, 3
	for isPartial, filled := range map[bool][]int{true: {third}, false: {first, second, third}} {
		g := &graph{}
		g.add(t)
		for parent := range third {
			g.addWithDot(t, block.Dot{Writer: 7, Sequence: uint64(parent + 1)}, parent)
		}
		s := openServer(t, rand.New(rand.NewPCG(1, 1)), g, g.findAncestors(genesis))
		s.mergeState(t, g, g.findAncestors(third))
		s.requireFill(t, g, 0, filled...)
		traversal, err := dag.NewTraversal(s.Store, block.ListRefs(g.listLinks([]int{genesis})))
		requireNoError(t, err)
		visit, err := traversal.Next(s.View().End)
		if requireNoError(t, err); visit.Hole == nil {
			t.Fatalf("Next = %+v, expected the hole", visit)
		}
		traversal.EnterHole(*visit.Hole)
		visit, err = traversal.Next(s.View().End)
		if requireNoError(t, err); len(visit.Indexes) != len(filled) {
			t.Fatalf("Next listed %d blocks, expected the %d filled ones", len(visit.Indexes), len(filled))
		}
		if actual := traversal.MayListCoveredBlocks(); actual != isPartial {
			t.Errorf("MayListCoveredBlocks = %t with the filled blocks %v, expected %t", actual, filled, isPartial)
		}
	}
}
