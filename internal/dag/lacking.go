package dag

import "github.com/norvane/dagkv/internal/block"

// ListLackingHoleHeads follows ErrNeedsState. It returns at most limit heads of the hole at the cursor that the peer lacks.
// There may be none, if the peer has staged them above a missing block of that hole. The missing blocks of a fill count as its heads.
func (p *Plan) ListLackingHoleHeads(limit int) (refs []block.Ref) {
	if p.fillPlan != nil {
		return p.fillPlan.ListLackingHoleHeads(limit)
	}
	hole, _ := p.log.View().FindNextHole(p.cursor)
	if p.log.View().Fills.FindFill(hole).Positions.Len() > 0 {
		return nil
	}
	var undecided []block.Ref
	for _, head := range hole.Heads {
		if p.isLacking(head.Position) {
			refs = append(refs, head.Ref())
		} else if !p.isSettled(head.Position) {
			undecided = append(undecided, head.Ref())
		}
	}
	if len(refs) == 0 {
		refs = undecided
	}
	return refs[:min(len(refs), limit)]
}
