package dag

import (
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
)

// skipStored moves the cursor past the blocks and the holes that the peer is known to have.
// It returns the first hole that ends after the cursor, or an empty one at the end of the plan.
func (p *Plan) skipStored() store.Hole {
	for {
		// The newest view includes what has been pruned since the plan began.
		hole, found := p.log.View().FindNextHole(p.cursor)
		if !found {
			hole.Range = store.Range{First: p.view.End, End: p.view.End}
		}
		for p.cursor < min(hole.First, p.view.End) && p.stored.Contains(p.cursor) {
			p.cursor++
		}
		if !hole.Contains(p.cursor) || len(p.listUnsettled(hole.Heads)) > 0 || p.hasMissing(hole) {
			return hole
		}
		p.cursor = hole.End
	}
}

// markMissingInHole records a missing block of the peer that has no position here. The last position of the hole whose fill
// has the block stands for it, or else that of the last hole with unstored blocks.
func (p *Plan) markMissingInHole(ref block.Ref) error {
	var end uint64
	position, isFilled, err := p.log.FindStoredPosition(ref.ID)
	if incomplete := p.log.View().ListIncompleteFills(); isFilled && store.IsFilledPosition(position) {
		end = store.GetFilledHoleEnd(position)
	} else if len(incomplete) > 0 && !ref.Dot.IsLegacy() {
		end, p.hasUnstoredMissing = incomplete[len(incomplete)-1].Hole.End, true
	}
	if end > p.cursor {
		p.stored.Remove(end - 1)
		p.missing.Add(end - 1)
	}
	return err
}

// enterFill continues with the fill of a hole of which the peer lacks blocks.
func (p *Plan) enterFill(hole store.Hole) (_ Step, err error) {
	fill := p.log.View().Fills.FindFill(hole)
	if fill.Positions.Len() == 0 || p.hasUnstoredMissing && len(fill.Missing) > 0 {
		return Step{}, ErrNeedsState
	}
	p.fillPlan, err = p.newFillPlan(fill)
	return Step{}, err
}

// hasMissing reports whether a missing block of the peer is in hole. The heads that the peer has are then only staged.
func (p *Plan) hasMissing(hole store.Hole) bool {
	positions := p.missing.Iterator()
	for positions.AdvanceIfNeeded(max(p.cursor, hole.First)); positions.HasNext() && positions.PeekNext() < hole.End; {
		if p.isLacking(positions.Next()) {
			return true
		}
	}
	return false
}

func (p *Plan) listUnsettled(heads []store.Head) (positions []uint64) {
	for _, head := range heads {
		if !p.isSettled(head.Position) {
			positions = append(positions, head.Position)
		}
	}
	return positions
}

// askAboutHole finds out whether the peer has the heads of the hole at the cursor.
func (p *Plan) askAboutHole(hole store.Hole) (Step, error) {
	unsettled := p.listUnsettled(hole.Heads)
	if p.hasMissing(hole) || slices.ContainsFunc(unsettled, p.isLacking) {
		return p.enterFill(hole)
	}
	// A peer that is not far behind has the newest blocks, or those before the first offline write.
	// Those settle the whole log below them, so a usual reconnect needs no question about holes.
	if !p.hasAskedHeads && !p.exact {
		p.hasAskedHeads = true
		sample := append(p.takeFork(), p.listUnsettled(p.view.Heads[max(0, len(p.view.Heads)-smallSampleSize/2):])...)
		slices.Sort(sample)
		sample = slices.Compact(sample)
		return p.askExactly(sample[max(0, len(sample)-p.MaxAskCount):])
	}
	step, err := p.askExactly(unsettled[:min(len(unsettled), smallSampleSize, p.MaxAskCount)])
	if err == nil && len(step.Ask) == 0 {
		err = ErrNeedsState
	}
	return step, err
}
