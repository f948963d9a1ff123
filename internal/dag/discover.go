package dag

import (
	"errors"
	"fmt"
	"slices"

	"github.com/RoaringBitmap/roaring/v2/roaring64"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
)

// The first rounds ask little, since they usually suffice.
const (
	smallRoundCount = 3
	smallSampleSize = 192
	// MaxSampleSize limits Step.Ask.
	MaxSampleSize = 1024
)

// classify marks the descendants of absent blocks in window as absent, and returns the blocks that remain undecided.
func (p *Plan) classify(window store.Range) (undecided []uint64, err error) {
	for position := window.First; position < window.End; {
		if p.stored.Contains(position) || p.isLacking(position) {
			position++
			continue
		}
		source, err := p.log.ReadPack(position, store.DecodeLinks)
		if damage, ok := errors.AsType[*store.DamageError](err); ok {
			position = damage.Positions.End // They cannot be sent either.
			continue
		}
		if err != nil {
			return nil, err
		}
		isAbsent := make([]bool, len(source.Table))
		for index := range isAbsent {
			isAbsent[index] = p.absent.Contains(source.GetPosition(uint16(index)))
		}
		impliesAbsence := func(parent uint16) bool { return isAbsent[parent] }
		for ; position < min(window.End, source.Range().End); position++ {
			index := int(position - source.First)
			switch {
			case p.stored.Contains(position) || p.isLacking(position):
			case slices.ContainsFunc(source.Parents(index), impliesAbsence):
				isAbsent[source.ExternalCount+index] = true
				p.absent.Add(position)
			default:
				undecided = append(undecided, position)
			}
		}
	}
	return undecided, nil
}

// ask samples the oldest undecided blocks, whose absence settles their
// descendants, and blocks further on, whose presence settles their ancestors.
func (p *Plan) ask(undecided []uint64, windowEnd uint64) (Step, error) {
	size := smallSampleSize
	if p.roundCount++; p.roundCount > smallRoundCount {
		size = MaxSampleSize
	}
	size = min(size, p.MaxAskCount)
	sample := undecided
	if p.roundCount > smallRoundCount && p.roundCount%2 == 0 {
		// A long discovery means concurrent blocks, which settle nothing else. Only the oldest can be sent next.
		sample = undecided[:min(len(undecided), size)]
	} else if len(undecided) > size {
		sample = slices.Clone(undecided[:size/3])
		for i := range size / 6 {
			sample = append(sample, undecided[len(undecided)-1-i*len(undecided)/(size/6)])
		}
		sample = append(sample, p.sampleAhead(windowEnd, size/4)...)
		for _, head := range p.view.Heads[max(0, len(p.view.Heads)-size/4):] {
			sample = append(sample, head.Position)
		}
		slices.Sort(sample)
		sample = slices.Compact(sample)
	}
	return p.askExactly(sample)
}

// askExactly asks about the undecided blocks of sample, which ascends.
func (p *Plan) askExactly(sample []uint64) (Step, error) {
	var refs []block.Ref
	p.asked = p.asked[:0]
	links := linkReader{log: p.log}
	for i, position := range sample {
		if position < p.cursor || p.stored.Contains(position) || p.isLacking(position) {
			continue
		}
		link, err := links.read(sample[i:])
		if errors.Is(err, store.ErrDamaged) || errors.Is(err, store.ErrPruned) {
			continue
		}
		if err != nil {
			return Step{}, err
		}
		ref := link.Ref()
		// No descendant settles a block before a hole, so each plan would send it again.
		if position >= p.log.View().Horizon.End && p.log.MayShareDot(ref.Dot) {
			ref.Dot.Sequence = block.MaxSequence // No count covers it.
			p.askedByHash.Add(position)
		}
		refs, p.asked = append(refs, ref), append(p.asked, position)
	}
	return Step{Ask: refs}, nil
}

// SuggestFork names the block at which the peer probably stopped having this log, such as the
// first write made offline. If that is right, one round settles a log of any length.
func (p *Plan) SuggestFork(position uint64) { p.fork = position }

// takeFork returns the undecided ones of the suggested block and its parents, once.
func (p *Plan) takeFork() []uint64 {
	fork := p.fork
	if p.fork = 0; fork == 0 || p.isSettled(fork) {
		return nil
	}
	source, err := p.log.ReadPack(fork, store.DecodeLinks)
	if err != nil {
		return nil // classify handles it.
	}
	sample := []uint64{fork}
	for _, parent := range source.Parents(int(fork - source.First)) {
		sample = append(sample, source.GetPosition(parent))
	}
	slices.Sort(sample)
	return slices.DeleteFunc(sample, func(position uint64) bool { return p.isSettled(position) || p.isLacking(position) })
}

// linkReader reads the links of ascending positions. Log.ReadLink alone would decode a joined pack for each of them.
type linkReader struct {
	log     Log
	current *store.LogPack
}

// read returns the link of sample[0].
func (r *linkReader) read(sample []uint64) (block.Link, error) {
	// The hashes of recent packs are in memory, so only a dense sample is worth reading the pack.
	const minSamplesPerPack = 8
	position := sample[0]
	if r.current == nil || !r.current.Range().Contains(position) {
		positions, err := r.log.FindPackRange(position)
		if err != nil || len(sample) < minSamplesPerPack || !positions.Contains(sample[minSamplesPerPack-1]) {
			return r.log.ReadLink(position)
		}
		if r.current, err = r.log.ReadPack(position, store.DecodeLinks); err != nil {
			return r.log.ReadLink(position)
		}
	}
	return r.current.GetBlockLink(int(position - r.current.First)), nil
}

// sampleAhead spreads count positions between first and the next block known to be absent.
func (p *Plan) sampleAhead(first uint64, count int) []uint64 {
	end := p.view.End
	if next, err := p.absent.Select(p.absent.Rank(first)); err == nil {
		end = min(end, next)
	}
	var sample []uint64
	for i := 0; i < count && first < end; i++ {
		sample = append(sample, end-1-uint64(i)*(end-first)/uint64(count))
	}
	return sample
}

// Answer records, for each block of the last Step.Ask, whether the peer has stored it.
func (p *Plan) Answer(stored []bool) error {
	if p.fillPlan != nil {
		return p.fillPlan.Answer(stored)
	}
	if len(stored) != len(p.asked) {
		return fmt.Errorf("peer answered for %d blocks, expected %d", len(stored), len(p.asked))
	}
	for i, position := range p.asked {
		switch {
		case stored[i]:
			p.markStored(position)
			p.confirmed.Add(position)
		case p.askedByHash.Contains(position):
			p.unproven.Add(position)
		default:
			p.absent.Add(position)
		}
	}
	p.asked = p.asked[:0]
	return nil
}

// Progress is what the discovery of an interrupted plan has learned.
type Progress struct{ confirmed *roaring64.Bitmap }

// SaveProgress returns the progress of a discovery that took many rounds, or nil. The plan must not be used after Resume.
func (p *Plan) SaveProgress() *Progress {
	// The questions about the heads of a hole do not count as rounds.
	if p.roundCount < smallRoundCount && p.confirmed.GetCardinality() < uint64(smallRoundCount*min(smallSampleSize, p.MaxAskCount)/2) {
		return nil
	}
	return &Progress{p.confirmed}
}

// Resume starts a new plan for the same peer and log with the progress of an earlier one.
func (p *Plan) Resume(progress *Progress) {
	p.confirmed, p.roundCount = progress.confirmed, smallRoundCount
	for positions := p.confirmed.Iterator(); positions.HasNext(); {
		p.markStored(positions.Next())
	}
}
