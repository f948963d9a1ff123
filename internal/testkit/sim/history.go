package sim

import (
	"fmt"
	"slices"

	"github.com/bits-and-blooms/bitset"

	"github.com/norvane/dagkv/internal/dag"
	"github.com/norvane/dagkv/internal/store"
)

// findStoredBlocks returns those of candidates that the log or a fill of n stores, and those of the fills alone.
func (n *node) findStoredBlocks(candidates *bitset.BitSet) (stored, filled *bitset.BitSet) {
	stored, filled = &bitset.BitSet{}, &bitset.BitSet{}
	for index := range candidates.EachSet() {
		if position, found, err := n.process.store.FindStoredPosition(n.world.model.blocks[index].Hash.ID()); found && err == nil {
			stored.Set(index)
			filled.SetTo(index, store.IsFilledPosition(position))
		}
	}
	return stored, filled
}

// compareHistories checks I16: a relay that keeps all history stores each block of its holes that a hash leads to,
// if a neighbour stores it.
func (s *scenario) compareHistories() error {
	for _, n := range s.nodes {
		view := n.process.store.View()
		if !n.isRelay || n.retentionBytes > 0 || len(view.Holes) == 0 {
			continue
		}
		stored, filled := n.findStoredBlocks(n.observed.visible)
		reachable := &bitset.BitSet{}
		for _, hole := range view.Holes {
			for _, head := range hole.Heads {
				reachable.Set(s.model.byHash[head.Hash].index)
			}
		}
		for index := range filled.EachSet() {
			for _, parent := range s.model.blocks[index].parents {
				reachable.Set(parent.index)
			}
		}
		if err := n.compareWithNeighbours(reachable.Difference(stored)); err != nil {
			return err
		}
		// A hole without heads has versions that a verification has brought, whose blocks no hash leads to.
		hasRepair := n.findDoubtfulBlocks().Any() && slices.ContainsFunc(view.Holes, func(hole store.Hole) bool { return len(hole.Heads) == 0 })
		if isComplete := stored.IsSuperSet(n.observed.visible); isComplete != (view.CountUnstored() == 0) && (!isComplete || !hasRepair) {
			return fmt.Errorf("I16: %s lacks %d merged blocks, and reports %d",
				n.name, n.observed.visible.DifferenceCardinality(stored), view.CountUnstored())
		}
	}
	return nil
}

func (n *node) compareWithNeighbours(lacking *bitset.BitSet) error {
	for _, l := range n.world.links {
		for side, end := range l.ends {
			if end != n || !l.isExpected() {
				continue
			}
			peer := l.ends[1-side]
			if stored, _ := peer.findStoredBlocks(lacking); stored.Any() {
				missed := n.world.model.describeDifference(stored, &bitset.BitSet{})
				return fmt.Errorf("I16: %s keeps all history, is connected to %s, and has not taken %s", n.name, peer.name, missed)
			}
		}
	}
	return nil
}

// checkTraversal checks the order of the change feed and of an export on a node with fills: each stored block once, after its parents.
func (n *node) checkTraversal() {
	view := n.process.store.View()
	if len(view.Fills) == 0 {
		return
	}
	// A hidden fork may have dropped a head whose ancestors are still stored. They must be listed too.
	stored, filled := n.findStoredBlocks(n.observed.visible.Union(n.findDoubtfulBlocks()))
	if filled.Any() {
		n.world.counts[countFilledHole]++
	}
	passed := &bitset.BitSet{}
	traversal, err := dag.NewTraversal(n.process.store, nil)
	for isDone := false; err == nil && !isDone; {
		var visit dag.Visit
		if visit, err = traversal.Next(view.End); visit.Hole != nil {
			traversal.EnterHole(*visit.Hole)
		}
		isDone = visit.Hole == nil && visit.Source == nil
		for _, index := range visit.Indexes {
			b := n.world.model.byHash[visit.Source.Hashes()[index]]
			for _, parent := range b.parents {
				if stored.Test(parent.index) && !passed.Test(parent.index) {
					n.world.failf("I16: the history of %s lists %v before its parent %v", n.name, b, parent)
				}
			}
			if passed.Test(b.index) {
				n.world.failf("I16: the history of %s lists %v twice", n.name, b)
			}
			passed.Set(b.index)
		}
	}
	if err != nil || passed.SymmetricDifference(stored).Any() {
		n.world.failf("I16: the history of %s lists %d of its %d stored blocks, with the error %v",
			n.name, passed.Count(), stored.Count(), err)
	}
}
