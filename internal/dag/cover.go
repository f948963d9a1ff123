package dag

import (
	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
)

// coverSearch marks the ancestors of the heads of a new Traversal, newest first, through the log and its fills.
// Like the walk of a Plan, it ends at a log prefix whose heads are all marked.
type coverSearch struct {
	*Traversal
	view *store.View
	// The parents of these marked blocks are not yet marked.
	unvisitedLog, unvisitedFilled *roaring64.Bitmap
	// uncheckedHoles is the number of holes whose prefix has not been checked.
	uncheckedHoles int
	// isExhaustive makes the search continue through a covered prefix.
	isExhaustive bool
}

// markCovered marks heads and their ancestors, in position and passed.
func (t *Traversal) markCovered(heads []block.Ref) error {
	search := newCoverSearch(t)
	if err := search.run(heads); err != nil || !search.mayMissFilledAncestors() {
		return err
	}
	coveredEnd := t.position
	search = newCoverSearch(t)
	search.isExhaustive = true
	err := search.run(heads)
	t.position = coveredEnd
	return err
}

// mayMissFilledAncestors reports whether a fill after the covered prefix may have blocks of a hole in that prefix, whose complete
// fill is then shorter than the hole. The dot of a forked or format 1 block cannot tell which hole has it.
func (c *coverSearch) mayMissFilledAncestors() bool {
	hasShortFill := false
	for _, hole := range c.view.Holes {
		fill := c.view.Fills.FindFill(hole)
		if hole.End <= c.position {
			hasShortFill = hasShortFill || len(fill.Missing) == 0 && fill.Positions.Len() < hole.Len()
		} else if hasShortFill && fill.Positions.Len() > 0 {
			return true
		}
	}
	return false
}

func newCoverSearch(t *Traversal) *coverSearch {
	view := t.log.View()
	t.position, t.passed = 0, roaring64.New()
	return &coverSearch{t, view, roaring64.New(), roaring64.New(), len(view.Holes), false}
}

func (c *coverSearch) mark(id block.ID, position uint64, isStored bool) {
	switch {
	case !isStored:
		c.coveredUnstored[id] = true
	case c.passed.CheckedAdd(position):
		c.getUnvisited(position).Add(position)
	}
}

func (c *coverSearch) getUnvisited(position uint64) *roaring64.Bitmap {
	if store.IsFilledPosition(position) {
		return c.unvisitedFilled
	}
	return c.unvisitedLog
}

// findNewest returns the next block to visit, and the log position at which it is ordered.
func (c *coverSearch) findNewest() (position, logPosition uint64, found bool) {
	if found = !c.unvisitedLog.IsEmpty(); found {
		position = c.unvisitedLog.Maximum()
	}
	if !c.unvisitedFilled.IsEmpty() && (!found || store.ComparePositions(c.unvisitedFilled.Maximum(), position) > 0) {
		position = c.unvisitedFilled.Maximum()
		return position, store.GetFilledHoleEnd(position) - 1, true
	}
	return position, position, found
}

func (c *coverSearch) run(heads []block.Ref) error {
	for _, head := range heads {
		position, isStored, err := c.log.FindStoredPosition(head.ID)
		if err != nil {
			return err
		}
		c.mark(head.ID, position, isStored)
	}
	if err := c.skipPrefix(c.view.End, listPositions(c.view.Heads)); err != nil {
		return err
	}
	for {
		position, logPosition, found := c.findNewest()
		if err := c.checkHolePrefixes(logPosition); err != nil || !found || logPosition < c.position {
			return err
		}
		if err := c.visitPack(position); err != nil {
			return err
		}
	}
}

// skipPrefix ends the search at the prefix that ends at end, if its heads are all marked.
func (c *coverSearch) skipPrefix(end uint64, heads []uint64) error {
	isCovered, err := c.areCovered(heads)
	if isCovered && len(heads) > 0 && !c.isExhaustive {
		c.position = max(c.position, end)
	}
	return err
}

// checkHolePrefixes tries the prefix of each hole that ends after logPosition. All later blocks have been visited.
func (c *coverSearch) checkHolePrefixes(logPosition uint64) error {
	for ; c.uncheckedHoles > 0 && c.view.Holes[c.uncheckedHoles-1].End > max(logPosition, c.position); c.uncheckedHoles-- {
		hole := c.view.Holes[c.uncheckedHoles-1]
		heads, err := c.log.ReadHolePrefixHeads(hole)
		if hole.End == c.view.Horizon.End {
			heads = listPositions(c.view.Horizon.Heads)
		}
		if err == nil {
			err = c.skipPrefix(hole.End, heads)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (c *coverSearch) visitPack(position uint64) error {
	source, err := c.log.ReadPack(position, store.DecodeLinks)
	if err != nil {
		return err
	}
	unvisited, isParent := c.getUnvisited(position), make([]bool, len(source.Table))
	for index := source.Len() - 1; index >= 0; index-- {
		position := source.First + uint64(index)
		isNew := isParent[source.ExternalCount+index] && c.passed.CheckedAdd(position)
		if isNew || unvisited.Contains(position) {
			for _, parent := range source.Parents(index) {
				isParent[parent] = true
			}
		}
	}
	unvisited.RemoveRange(source.First, source.Range().End)
	// A parent in the same pack may be in a hole, and then has a second position in a later fill.
	for i, hash := range source.Table {
		if !isParent[i] {
			continue
		}
		position, isStored, err := c.log.FindParentPosition(source, uint16(i))
		if err != nil {
			return err
		}
		c.mark(hash.ID(), position, isStored)
	}
	if store.IsFilledPosition(source.First) {
		return nil
	}
	end, heads, err := c.log.ReadPrefixHeads(source.First)
	if err != nil {
		return err
	}
	return c.skipPrefix(end, heads)
}
