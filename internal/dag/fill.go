package dag

import (
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
)

// fillLog presents one fill as a log of its own, so that an ordinary Plan can find the filled blocks that a peer lacks.
// Position 0 stands for every block outside the hole. The missing blocks follow it as a hole, and then the filled ones.
type fillLog struct {
	outer Log
	fill  store.Fill
	view  *store.View
	// missing has the position of each missing block.
	missing map[block.ID]uint64
	// offset is the difference between a filled block's positions in the store and here.
	offset uint64
}

func newFillLog(outer Log, fill store.Fill) *fillLog {
	first := uint64(1 + len(fill.Missing))
	l := &fillLog{outer: outer, fill: fill, missing: make(map[block.ID]uint64), offset: fill.Positions.First - first}
	unstored := store.Hole{Range: store.Range{First: 1, End: first}}
	for i, link := range fill.Missing {
		l.missing[link.Hash.ID()], unstored.Heads = uint64(1+i), append(unstored.Heads, store.Head{Position: uint64(1 + i), Link: link})
	}
	l.view = &store.View{End: first + fill.Positions.Len()}
	if len(unstored.Heads) > 0 {
		l.view.Holes = []store.Hole{unstored}
	}
	return l
}

// newFillPlan starts the plan for the blocks of fill.
func (p *Plan) newFillPlan(fill store.Fill) (*Plan, error) {
	log := newFillLog(p.log, fill)
	request := Request{Have: p.unknownHave}
	for _, ref := range p.missingRefs {
		if _, found, err := log.FindPosition(ref.ID); err != nil {
			return nil, err
		} else if found {
			request.Missing = append(request.Missing, ref)
		}
	}
	plan, err := NewPlan(log, request)
	plan.cursor = 1
	return plan, err
}

// advanceFill is Next while the cursor is in a hole whose fill has a plan.
func (p *Plan) advanceFill() (Step, error) {
	log, _ := p.fillPlan.log.(*fillLog)
	step, err := p.fillPlan.Next()
	for i := range step.Send {
		step.Send[i].First += log.offset
		step.Send[i].End += log.offset
	}
	if step.Done {
		p.cursor, p.fillPlan = log.fill.Hole.End, nil
		return Step{}, nil
	}
	return step, err
}

func (l *fillLog) View() *store.View { return l.view }

func (l *fillLog) FindPosition(id block.ID) (position uint64, found bool, err error) {
	if position, found = l.missing[id]; found {
		return position, true, nil
	}
	if position, found, err = l.outer.FindStoredPosition(id); !found || !l.fill.Positions.Contains(position) {
		return 0, false, err
	}
	return position - l.offset, true, nil
}

func (l *fillLog) FindStoredPosition(id block.ID) (position uint64, found bool, err error) {
	position, found, err = l.FindPosition(id)
	return position, found && !l.view.IsInHole(position), err
}

func (l *fillLog) IsMerged(ref block.Ref) (bool, error) {
	_, found, err := l.FindPosition(ref.ID)
	return found, err
}

// MayShareDot is false, since the walk from a later block does not reach a fill. Each plan would send its unproven blocks again.
func (l *fillLog) MayShareDot(block.Dot) bool { return false }

func (l *fillLog) FindPackRange(position uint64) (store.Range, error) {
	positions, err := l.outer.FindPackRange(position + l.offset)
	return store.Range{First: positions.First - l.offset, End: positions.End - l.offset}, err
}

func (l *fillLog) ReadPack(position uint64, level store.DecodeLevel) (*store.LogPack, error) {
	source, err := l.outer.ReadPack(position+l.offset, level)
	if err != nil {
		return nil, err
	}
	shifted := &store.LogPack{Pack: source.Pack, First: source.First - l.offset, ExternalPositions: slices.Clone(source.ExternalPositions)}
	for i, hash := range source.Externals() {
		if shifted.ExternalPositions[i], _, err = l.FindPosition(hash.ID()); err != nil {
			return nil, err
		}
	}
	return shifted, nil
}

func (l *fillLog) ReadLink(position uint64) (block.Link, error) {
	if l.view.IsInHole(position) {
		return l.fill.Missing[position-1], nil
	}
	return l.outer.ReadLink(position + l.offset)
}

func (l *fillLog) ReadPrefixHeads(uint64) (end uint64, heads []uint64, err error) { return 0, nil, nil }
