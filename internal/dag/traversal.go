package dag

import (
	"math"
	"slices"

	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
)

// Traversal lists the stored blocks of the log and of its fills that some heads do not cover, each once and after its stored parents.
// Its memory is a bitmap of positions. It is not safe for concurrent use.
type Traversal struct {
	log *store.Store
	// position is in the log. Every block below it has been passed or is covered, and so have those in passed.
	position uint64
	passed   *roaring64.Bitmap
	// coveredAtStart is the first value of passed. It is never modified.
	coveredAtStart *roaring64.Bitmap
	// coveredUnstored are the covered blocks at which the search for the covered ones has ended, since they are not stored.
	coveredUnstored map[block.ID]bool

	// pending are the blocks that precede the rest of the log: filled ones, and their ancestors from position on. A pass over them,
	// which has reached pendingCursor, leaves a block whose parent has a higher position for the next pass.
	pending       *roaring64.Bitmap
	pendingCursor uint64
	// enteredEnd is the end of the last hole that was entered.
	enteredEnd uint64
	// reportedEnd is the end of the last hole that the reader has entered in an earlier traversal.
	reportedEnd uint64
	// hasPassedUnstored says that an incomplete hole has been passed, so not all covered blocks are known by hash.
	hasPassedUnstored bool
}

// Visit is the next part of a traversal. Both fields are nil at its end.
type Visit struct {
	// Source has its links decoded. Indexes are its next blocks.
	Source  *store.LogPack
	Indexes []int
	// Hole has blocks that are not covered. EnterHole must precede the next call of Next.
	Hole *store.Hole
}

// NewTraversal starts a traversal after heads and their ancestors. The heads must be merged.
func NewTraversal(log *store.Store, heads []block.Ref) (*Traversal, error) {
	return ResumeTraversal(log, heads, 0)
}

// ResumeTraversal is NewTraversal for a reader that has entered the holes up to the one that ends at reportedEnd.
// It ignores a reportedEnd at which no hole ends, since that is from another log.
func ResumeTraversal(log *store.Store, heads []block.Ref, reportedEnd uint64) (*Traversal, error) {
	t := &Traversal{log: log, pending: roaring64.New(), coveredUnstored: make(map[block.ID]bool), reportedEnd: math.MaxUint64}
	view := log.View()
	if err := t.markCovered(heads); err != nil {
		return nil, err
	}
	t.coveredAtStart = t.passed.Clone()
	if _, _, err := t.skipCovered(view.End); err != nil {
		return nil, err
	}
	if t.reportedEnd = 0; slices.ContainsFunc(view.Holes, func(hole store.Hole) bool { return hole.End == reportedEnd }) {
		t.reportedEnd = reportedEnd
	}
	// Only a later block proves that the reader has passed a hole that ends without a head.
	coveredEnd := t.position
	for _, hole := range slices.Backward(view.Holes) {
		if hole.End == coveredEnd && hole.EndsWithoutHead() {
			if coveredEnd = hole.First; t.mayOmitLateAncestors(view, hole) {
				t.position = hole.First
			}
		}
		t.hasPassedUnstored = t.hasPassedUnstored || hole.End <= t.position && view.Fills.CountUnstored(hole) > 0
	}
	return t, nil
}

// Clone returns a traversal that continues independently of t.
func (t *Traversal) Clone() *Traversal {
	clone := *t
	clone.passed, clone.pending = t.passed.Clone(), t.pending.Clone()
	return &clone
}

// ListCoveredAhead returns the positions of the stored blocks that the heads cover, and that may follow an uncovered one.
func (t *Traversal) ListCoveredAhead() *roaring64.Bitmap {
	positions := t.coveredAtStart.Clone()
	positions.RemoveRange(0, t.position)
	view := t.log.View()
	for _, hole := range view.Holes {
		positions.RemoveRange(hole.First, hole.End) // A hole may end within a pack, whose earlier blocks the search marks too.
		if filled := view.Fills.FindFill(hole).Positions; hole.End <= t.position {
			positions.RemoveRange(filled.First, filled.End)
		}
	}
	return positions
}

// HasIncompleteHole reports whether blocks that the traversal has yet to reach may be unstored.
func (t *Traversal) HasIncompleteHole() bool {
	view := t.log.View()
	return slices.ContainsFunc(view.Holes, func(hole store.Hole) bool {
		return hole.End > t.position && (view.Fills.CountUnstored(hole) > 0 || t.mayRepeatBlocks(view, hole)) ||
			hole.Contains(t.position) && t.mayOmitLateAncestors(view, hole)
	})
}

// MayListCoveredBlocks reports whether the blocks of the last Visit may be ancestors of an unstored block that is covered or has been passed.
func (t *Traversal) MayListCoveredBlocks() bool {
	view := t.log.View()
	return slices.ContainsFunc(view.Holes, func(hole store.Hole) bool {
		isReported := len(t.coveredUnstored) > 0 || hole.End == t.enteredEnd
		return hole.End > t.position && (isReported && view.Fills.CountUnstored(hole) > 0 || t.hasHiddenOverlap(view, hole))
	})
}

// mayOmitLateAncestors reports whether hole may have ancestors of earlier blocks that the reader has not had, although they count as covered.
// They are all listed only if the history up to hole is complete, and none of them was covered at the start.
func (t *Traversal) mayOmitLateAncestors(view *store.View, hole store.Hole) bool {
	if hole.End <= t.reportedEnd || !hole.HasLateAncestors && !hole.EndsWithoutHead() {
		return false
	}
	isIncomplete := func(other store.Hole) bool { return other.End <= hole.End && view.Fills.CountUnstored(other) > 0 }
	positions := view.Fills.FindFill(hole).Positions
	filled := roaring64.New()
	filled.AddRange(positions.First, positions.End)
	return slices.ContainsFunc(view.Holes, isIncomplete) || filled.Intersects(t.coveredAtStart) ||
		len(hole.Heads) == 0 && filled.AndCardinality(t.passed) < positions.Len()
}

// hasHiddenOverlap reports whether the complete fill of hole has blocks of an earlier hole, and an unstored
// block hides whether the reader has had them.
func (t *Traversal) hasHiddenOverlap(view *store.View, hole store.Hole) bool {
	return t.hasPassedUnstored && view.Fills.FindFill(hole).Positions.Len() > hole.Len()
}

// mayRepeatBlocks is hasHiddenOverlap for a hole that the reader has not entered before.
func (t *Traversal) mayRepeatBlocks(view *store.View, hole store.Hole) bool {
	return hole.End > t.reportedEnd && t.hasHiddenOverlap(view, hole)
}

// isCovered reports whether the block at a log position, which may be a head of a hole, is covered or has been passed.
func (t *Traversal) isCovered(position uint64) (bool, error) {
	if position < t.position || t.passed.Contains(position) {
		return true, nil
	}
	hole, _ := t.log.View().FindNextHole(position)
	index := slices.IndexFunc(hole.Heads, func(head store.Head) bool { return head.Position == position })
	if index < 0 {
		return false, nil
	}
	id := hole.Heads[index].Hash.ID()
	filledPosition, isFilled, err := t.log.FindStoredPosition(id)
	return t.coveredUnstored[id] || isFilled && t.passed.Contains(filledPosition), err
}

func (t *Traversal) areCovered(positions []uint64) (bool, error) {
	for _, position := range positions {
		if isCovered, err := t.isCovered(position); !isCovered {
			return false, err
		}
	}
	return true, nil
}

func listPositions(heads []store.Head) []uint64 {
	positions := make([]uint64, len(heads))
	for i, head := range heads {
		positions[i] = head.Position
	}
	return positions
}

// skipCovered advances position, up to end, and returns the hole that it is then in.
func (t *Traversal) skipCovered(end uint64) (hole store.Hole, isInHole bool, err error) {
	for view := t.log.View(); t.position < end; {
		if hole, _ = view.FindNextHole(t.position); hole.Contains(t.position) {
			isCovered, err := t.areCovered(listPositions(hole.Heads))
			if !isCovered || hole.EndsWithoutHead() && t.mayOmitLateAncestors(view, hole) {
				return hole, true, err
			}
			t.position, t.hasPassedUnstored = hole.End, t.hasPassedUnstored || view.Fills.CountUnstored(hole) > 0
		} else if t.passed.Contains(t.position) {
			t.position++
		} else {
			break
		}
	}
	return hole, false, nil
}

// Next returns the next blocks below log position end, and counts them as passed.
func (t *Traversal) Next(end uint64) (visit Visit, err error) {
	for visit.Source == nil && err == nil {
		if !t.pending.IsEmpty() {
			visit, err = t.visitPending()
			continue
		}
		t.position = max(t.position, t.enteredEnd)
		hole, isInHole, err := t.skipCovered(end)
		switch {
		case err != nil || t.position >= end:
			return Visit{}, err
		case isInHole:
			return Visit{Hole: &hole}, nil
		}
		if visit, err = t.visitLog(end); err != nil {
			return Visit{}, err
		}
	}
	return visit, err
}

// EnterHole continues with the blocks that the fill of hole has now. hasGap says that the reader may not get each
// uncovered block of the hole exactly once. The result has no Positions if the traversal may omit a filled block.
func (t *Traversal) EnterHole(hole store.Hole) (fill store.Fill, hasGap bool) {
	view := t.log.View()
	fill, t.enteredEnd, hasGap = view.Fills.FindFill(hole), hole.End, t.mayRepeatBlocks(view, hole)
	mayOmit := t.mayOmitLateAncestors(view, hole)
	t.hasPassedUnstored = t.hasPassedUnstored || len(fill.Missing) > 0
	t.pendingCursor = 0
	t.pending.AddRange(fill.Positions.First, fill.Positions.End)
	t.pending.AndNot(t.passed)
	if mayOmit {
		fill.Positions.First = fill.Positions.End
	}
	return fill, hasGap || mayOmit || slices.ContainsFunc(fill.Missing, func(link block.Link) bool { return !t.coveredUnstored[link.Hash.ID()] })
}

// visitLog passes the pack at position. It returns an empty Visit if filled blocks must precede that.
func (t *Traversal) visitLog(end uint64) (Visit, error) {
	source, err := t.log.ReadPack(t.position, store.DecodePayload)
	if err != nil {
		return Visit{}, err
	}
	if next, found := t.log.View().FindNextHole(t.position); found && next.First > t.position {
		end = min(end, next.First) // A hole for damage may start within a pack.
	}
	if len(t.log.View().Fills) > 0 {
		// A hole may end within the pack, and a later fill may have the pack's blocks from before that end.
		for i := range source.ExternalCount + int(t.position-source.First) {
			if _, err := t.awaitParent(source, i); err != nil {
				return Visit{}, err
			}
		}
		if !t.pending.IsEmpty() {
			return Visit{}, nil
		}
	}
	visit := Visit{Source: source}
	for ; t.position < min(end, source.Range().End); t.position++ {
		if !t.passed.Contains(t.position) {
			visit.Indexes = append(visit.Indexes, int(t.position-source.First))
		}
	}
	return visit, nil
}

// awaitParent reports whether an entry of the table of source is a stored block that has yet to be passed, and makes it pending.
// It may be in the fill of a later hole than its own, if its dot cannot tell which hole has it. Its parents may then be later in the log.
func (t *Traversal) awaitParent(source *store.LogPack, tableIndex int) (isAwaited bool, err error) {
	position, found, err := t.log.FindParentPosition(source, uint16(tableIndex))
	isBehind := position < t.position || store.IsFilledPosition(position) && store.GetFilledHoleEnd(position) <= t.position
	if !found || isBehind || t.passed.Contains(position) {
		return false, err
	}
	if t.pending.CheckedAdd(position) {
		t.pendingCursor = min(t.pendingCursor, position)
	}
	return true, err
}

// visitPending passes the pending blocks of one pack whose parents have been passed. It returns an empty Visit if there are none.
func (t *Traversal) visitPending() (Visit, error) {
	if t.pendingCursor > t.pending.Maximum() {
		t.pendingCursor = 0
	}
	positions := t.pending.Iterator()
	positions.AdvanceIfNeeded(t.pendingCursor)
	source, err := t.log.ReadPack(positions.Next(), store.DecodePayload)
	if err != nil {
		// If the fill has been pruned, the next call finds its hole again.
		t.pending, t.enteredEnd = roaring64.New(), 0
		return Visit{}, err
	}
	t.pendingCursor = source.Range().End
	isAwaited, err := t.findAwaited(source)
	if err != nil {
		return Visit{}, err
	}
	var visit Visit
	isParentAwaited := func(parent uint16) bool { return isAwaited[parent] }
	for index := range source.Len() {
		position, tableIndex := source.First+uint64(index), source.ExternalCount+index
		if t.pending.Contains(position) && !slices.ContainsFunc(source.Parents(index), isParentAwaited) {
			isAwaited[tableIndex], visit.Source, visit.Indexes = false, source, append(visit.Indexes, index)
			t.pending.Remove(position)
			t.passed.Add(position)
		}
	}
	return visit, nil
}

// findAwaited makes the parents of the pending blocks of a pack pending too. The result marks those parents by table index.
// A filled block that is also in the log is passed here, so that it is listed only at its log position.
func (t *Traversal) findAwaited(source *store.LogPack) (isAwaited []bool, err error) {
	isAwaited = make([]bool, len(source.Table))
	for i := len(source.Table) - 1; i >= 0; i-- {
		if isAwaited[i] {
			if isAwaited[i], err = t.awaitParent(source, i); err != nil {
				return nil, err
			}
		}
		index := i - source.ExternalCount
		if index < 0 || !t.pending.Contains(source.First+uint64(index)) {
			continue
		}
		position := source.First + uint64(index)
		listedPosition, found, err := t.log.FindParentPosition(source, uint16(i))
		if err != nil {
			return nil, err
		}
		if found && listedPosition != position {
			t.pending.Remove(position)
			t.passed.Add(position)
			continue
		}
		for _, parent := range source.Parents(index) {
			isAwaited[parent] = true
		}
	}
	return isAwaited, nil
}
