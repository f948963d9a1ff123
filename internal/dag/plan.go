// Package dag finds the blocks of a merge log that a peer lacks.
//
// It runs on the serving side, on its own link index, so the peer needs no
// traversal of its staged blocks: it names its tips and missing blocks, and
// answers "is this stored?". Two rules settle most blocks without a question.
// A stored block's parents are stored or missing. So the ancestors of a stored
// block are stored, and the descendants of an absent one are absent, in both
// cases not passing through a missing block.
//
// The log may have holes: merged blocks that it does not store. A plan passes a hole
// whose heads the peer has. Otherwise it sends the blocks of the hole's fill, and if those do not suffice, only state can help.
package dag

import (
	"errors"

	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
)

// windowBlocks is how much of the log one step classifies. Planning is lazy, so
// the time to the first block does not depend on how far behind the peer is.
const windowBlocks = 8192

// ErrNeedsState means that the peer lacks blocks that are in a hole of the log.
var ErrNeedsState = errors.New("the peer lacks history that is not stored here")

// Log is the part of a store that a plan reads.
type Log interface {
	View() *store.View
	FindPosition(id block.ID) (position uint64, found bool, err error)
	FindStoredPosition(id block.ID) (position uint64, found bool, err error)
	IsMerged(ref block.Ref) (bool, error)
	MayShareDot(dot block.Dot) bool
	FindPackRange(position uint64) (store.Range, error)
	ReadPack(position uint64, depth store.DecodeLevel) (*store.LogPack, error)
	ReadLink(position uint64) (block.Link, error)
	ReadPrefixHeads(position uint64) (end uint64, heads []uint64, err error)
}

// Request describes what the peer has stored.
type Request struct {
	// Have are stored blocks. If Complete, every stored block is one of them or their ancestor.
	Have     []block.ID
	Complete bool
	// HeadDigests, unless empty, are the result of DigestHeads for stored blocks.
	HeadDigests []block.ID
	// Missing are the parents of stored blocks that are not stored.
	Missing []block.Ref
}

// Step is the next thing to do. If all fields are empty, call Next again.
type Step struct {
	// Ask lists blocks to ask the peer about. Answer must precede the next call of Next.
	Ask []block.Ref
	// Send lists the next blocks that the peer lacks, in log order. They are all in the log, or all in one fill.
	Send []store.Range
	Done bool
}

// Plan computes the difference between a view of the log and one peer, in bounded steps.
type Plan struct {
	// Alignment, unless it is 0, ends the steps at its multiples instead of the ends of stored packs.
	Alignment uint64
	// MaxAskCount limits the samples of the next steps. It must be at least 8.
	MaxAskCount int

	log  Log
	view *store.View
	// exact holds if the peer lacks every block that is not marked stored.
	exact bool
	// isComplete is Request.Complete.
	isComplete bool
	// Everything below cursor is stored by the peer, or was returned in a Step.
	cursor uint64

	// stored has the positions that the peer has. unvisited is the subset whose parents are not yet marked.
	stored, unvisited *roaring64.Bitmap
	absent, missing   *roaring64.Bitmap
	// askedByHash has the asked blocks that may share their dots with a clone's, so that the peer's counts prove nothing.
	// unproven are those whose hashes it does not know. It may have pruned them, so their descendants stay undecided.
	askedByHash, unproven *roaring64.Bitmap

	// unknownHave and unknownMissing are the blocks of the request that are not in the log yet.
	unknownHave    []block.ID
	unknownMissing []block.Ref
	// headDigests is Request.HeadDigests until the first step.
	headDigests []block.ID

	// confirmed has the positions that the peer has answered "stored" for.
	confirmed  *roaring64.Bitmap
	asked      []uint64
	roundCount int
	// fork is the argument of SuggestFork until it has been asked about, or 0.
	fork uint64
	// hasAskedHeads says that the question that usually settles all holes has been asked.
	hasAskedHeads bool
	// missingRefs is Request.Missing. fillPlan, unless it is nil, is the plan for the fill of the hole at the cursor.
	missingRefs []block.Ref
	fillPlan    *Plan
	// hasUnstoredMissing says that one of missingRefs is merged here and not stored.
	hasUnstoredMissing bool
}

// NewPlan starts a plan for the current view of log.
func NewPlan(log Log, request Request) (*Plan, error) {
	p := &Plan{
		log: log, view: log.View(), exact: request.Complete, isComplete: request.Complete, unknownHave: request.Have, unknownMissing: request.Missing,
		stored: roaring64.New(), unvisited: roaring64.New(), absent: roaring64.New(), missing: roaring64.New(), confirmed: roaring64.New(),
		askedByHash: roaring64.New(), unproven: roaring64.New(), missingRefs: request.Missing, headDigests: request.HeadDigests, MaxAskCount: MaxSampleSize,
	}
	return p, p.resolveRequest()
}

// resolveRequest marks the blocks of the request that have become known.
func (p *Plan) resolveRequest() (err error) {
	if p.unknownHave, err = listUnresolved(p.unknownHave, p.resolveHave); err != nil {
		return err
	}
	// Missing is resolved second, so that it covers every ancestor of Have even as the log grows.
	p.unknownMissing, err = listUnresolved(p.unknownMissing, p.resolveMissing)
	p.exact = p.exact && len(p.unknownHave) == 0
	return err
}

func listUnresolved[T any](names []T, resolve func(T) (bool, error)) (unknown []T, err error) {
	for _, name := range names {
		if found, err := resolve(name); err != nil {
			return nil, err
		} else if !found {
			unknown = append(unknown, name)
		}
	}
	return unknown, nil
}

func (p *Plan) resolveHave(id block.ID) (bool, error) {
	position, found, err := p.log.FindPosition(id)
	if found && err == nil {
		p.markStored(position)
	}
	return found, err
}

func (p *Plan) resolveMissing(ref block.Ref) (bool, error) {
	// IsMerged comes first, so that a block that merges between the two does not seem to be in a hole.
	if isMerged, err := p.log.IsMerged(ref); !isMerged || err != nil {
		return false, err
	}
	position, found, err := p.log.FindPosition(ref.ID)
	switch {
	case err != nil:
		return false, err
	case !found:
		return true, p.markMissingInHole(ref)
	case !p.isSettled(position):
		p.missing.Add(position)
	}
	return true, nil
}

// MarkStored takes a block that the peer is known to have merged. It ignores one that it cannot find below End.
func (p *Plan) MarkStored(id block.ID) {
	if position, found, err := p.log.FindPosition(id); found && err == nil && position < p.view.End {
		p.markStored(position)
	}
}

// IsPeerAhead reports whether the peer has blocks that may still enter the log
// after End. New blocks then have to be planned with Extend instead of pushed.
func (p *Plan) IsPeerAhead() bool {
	return len(p.unknownHave) > 0 || !p.stored.IsEmpty() && p.stored.Maximum() >= p.view.End
}

// Extend continues a finished plan from cursor to the current end of the log. The peer has the blocks in stored.
func (p *Plan) Extend(cursor uint64, stored []store.Range) error {
	p.view, p.cursor, p.roundCount = p.log.View(), max(p.cursor, cursor), 0
	if err := p.resolveRequest(); err != nil {
		return err
	}
	for _, positions := range stored {
		p.stored.AddRange(positions.First, positions.End)
		p.unvisited.AddRange(positions.First, positions.End)
	}
	return nil
}

// End returns the log length that the plan covers.
func (p *Plan) End() uint64 { return p.view.End }

// Cursor returns the position below which no further block will be sent.
func (p *Plan) Cursor() uint64 { return min(p.cursor, p.view.End) }

// CountStoredFrom returns how many blocks from position on the peer is known to have.
func (p *Plan) CountStoredFrom(position uint64) uint64 {
	return p.stored.GetCardinality() - p.stored.Rank(position)
}

// isSettled reports whether the block at position will not be sent.
func (p *Plan) isSettled(position uint64) bool {
	return position < p.cursor || p.stored.Contains(position)
}

// Next does a bounded amount of work.
func (p *Plan) Next() (Step, error) {
	if p.fillPlan != nil {
		p.fillPlan.MaxAskCount = p.MaxAskCount
		return p.advanceFill()
	}
	p.matchHeadDigests()
	// A reconnected writer's tips arrive while it is being served, which saves reading the links of the rest.
	if !p.exact && p.isComplete && len(p.unknownHave) > 0 {
		if err := p.resolveRequest(); err != nil {
			return Step{}, err
		}
		p.exact = len(p.unknownHave) == 0
	}
	if done, err := p.walk(); !done || err != nil {
		return Step{}, err
	}
	hole := p.skipStored()
	if p.cursor >= p.view.End {
		return Step{Done: true}, nil
	}
	if hole.Contains(p.cursor) {
		return p.askAboutHole(hole)
	}
	window := store.Range{First: p.cursor, End: min(hole.First, p.alignWindow(min(p.cursor+windowBlocks, p.view.End)))}
	// The walk cannot follow links through a hole, so the blocks before one have to be asked about.
	// That includes a hole beyond view: the tips that a state merge has made known may lie above it.
	if p.exact && hole.Len() == 0 {
		p.cursor = window.End
		return Step{Send: listRanges(window, func(position uint64) bool { return !p.stored.Contains(position) })}, nil
	}
	if fork := p.takeFork(); len(fork) > 0 {
		return p.ask(fork, window.End)
	}
	undecided, err := p.classify(window)
	if err != nil {
		return Step{}, err
	}
	if len(undecided) > 0 {
		// Each of many concurrent blocks needs its own question, so what is decided goes before the connection ends.
		decided := store.Range{First: p.cursor, End: undecided[0]}
		if p.roundCount < smallRoundCount || len(listRanges(decided, p.isLacking)) == 0 {
			return p.ask(undecided, window.End)
		}
		window = decided
	}
	p.cursor = window.End
	return Step{Send: listRanges(window, p.isLacking)}, nil
}

// alignWindow extends a window to the end of a pack, so that the pack can be sent as it is stored.
func (p *Plan) alignWindow(end uint64) uint64 {
	if p.Alignment > 0 {
		return min((end+p.Alignment-1)/p.Alignment*p.Alignment, p.view.End)
	}
	if last, err := p.log.FindPackRange(end - 1); err == nil {
		return min(last.End, p.view.End)
	}
	return end
}

func (p *Plan) isLacking(position uint64) bool {
	return (p.absent.Contains(position) || p.missing.Contains(position) || p.unproven.Contains(position)) && !p.stored.Contains(position)
}

func listRanges(window store.Range, include func(position uint64) bool) []store.Range {
	var ranges []store.Range
	for position := window.First; position < window.End; position++ {
		if !include(position) {
			continue
		}
		if last := len(ranges) - 1; last >= 0 && ranges[last].End == position {
			ranges[last].End++
		} else {
			ranges = append(ranges, store.Range{First: position, End: position + 1})
		}
	}
	return ranges
}
