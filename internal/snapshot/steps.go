package snapshot

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/store"
)

const (
	// MaxAskedBlocks keeps one question within a short connection.
	MaxAskedBlocks = 512
	// maxLegacyTail limits the format 1 blocks after the base that the sender is asked about, and likewise the staged ones.
	maxLegacyTail = 128 << 10
	// maxUnfilteredBytes is how much of the log after the base a request may leave undescribed, and so may be
	// sent again. A request without a filter shares the sender's cache.
	maxUnfilteredBytes = 1 << 20
)

var errUnrequested = fmt.Errorf("%w: a snapshot chunk was not requested", codec.ErrMalformed)

// Step is what the driver of a Download does next. One field is set.
type Step struct {
	// Ask lists blocks. The driver asks whether the sender's pinned view contains each, and calls Answer.
	Ask []block.Ref
	// Request goes to the sender, and its chunks to Add.
	Request *Request
	// NeedsReopening says that this replica knows forks that the target lacks. The driver sends them, and opens a snapshot again.
	NeedsReopening bool
	// IsComplete says that Install is next.
	IsComplete bool
}

// inquiry is the questions about the current target. They are cheap, so a restart repeats those that progress does not record.
type inquiry struct {
	askedCount int
	onAnswer   func(isContained []bool)
	// The first confirmedCount of confirming, the refs of the last askAll, are contained.
	confirming     []block.Ref
	confirmedCount int
	// rejectedBaseCount is the number of log prefixes that the target does not include.
	rejectedBaseCount int
	hasAskedWitnesses map[int]bool
	// The local context has been compared up to log position comparedEnd, if isCompared. unverified are the questions that remain.
	isCompared  bool
	comparedEnd uint64
	unverified  []block.Ref
	forks       store.Forks

	askedWitness, coveredWitness []block.Ref
	legacyEnd                    uint64
	coveredLegacy                []uint64
	uncoveredLegacyCount         uint64

	// stagedCursor follows the staged packs that have been read, and unaskedStaged has the rest of their format 1 blocks.
	stagedCursor   uint64
	unaskedStaged  []block.Ref
	containsStaged map[block.ID]bool
}

// Next returns the next step for the current target. isExclusive says that the caller lets no peer's block merge until the
// installation. It lets a new download merge its chunks as they arrive, and it must hold for the Next that precedes Install.
func (d *Download) Next(ctx context.Context, isExclusive bool) (Step, error) {
	if len(d.progress.Passes) == 0 {
		return Step{NeedsReopening: true}, nil
	}
	d.abandonStep()
	generation := d.destination.View().Generation
	for _, findStep := range []func() (*Step, error){
		d.checkForks, d.askAboutEarlierTargets, d.findBase, d.fetchContext,
		func() (*Step, error) { return d.compareContexts(isExclusive) }, d.checkForks, d.askAboutLegacy,
		func() (*Step, error) { return d.askAboutStaged(isExclusive) },
		func() (*Step, error) { return d.fetchRanges(isExclusive) }, func() (*Step, error) { return d.fetchListedKeys(ctx) },
	} {
		step, err := findStep()
		if err != nil {
			return Step{}, err
		}
		if step == nil {
			continue
		}
		if step.Request == nil {
			return *step, nil
		}
		// A filter counts blocks that may not be durable yet, and the chunks will omit their versions.
		if err := d.destination.Sync(); err != nil || d.destination.View().Generation != generation {
			return Step{}, cmp.Or(err, fmt.Errorf("%w: an fsync failed while a snapshot was requested", store.ErrStorage))
		}
		request := *step.Request
		d.request = &request
		return *step, nil
	}
	return Step{IsComplete: true}, nil
}

// Answer records, for each block of the last Step.Ask, whether the target contains it.
func (d *Download) Answer(isContained []bool) error {
	if d.onAnswer == nil || len(isContained) != d.askedCount {
		return fmt.Errorf("%w: peer answered for %d blocks of a snapshot, which were not asked about", codec.ErrMalformed, len(isContained))
	}
	d.onAnswer(isContained)
	d.onAnswer, d.isSaved = nil, false
	return nil
}

func (d *Download) ask(refs []block.Ref, onAnswer func(isContained []bool)) *Step {
	d.askedCount, d.onAnswer = len(refs), onAnswer
	return &Step{Ask: refs}
}

// askAll asks about the next of refs, which is not empty, and calls onResult once it is known whether the target contains them all.
func (d *Download) askAll(refs []block.Ref, onResult func(containsAll bool)) *Step {
	if !slices.Equal(refs, d.confirming) {
		d.confirming, d.confirmedCount = refs, 0
	}
	first := d.confirmedCount
	return d.ask(refs[first:min(first+MaxAskedBlocks, len(refs))], func(isContained []bool) {
		d.confirmedCount = first + len(isContained)
		if containsAll := !slices.Contains(isContained, false); !containsAll || d.confirmedCount == len(refs) {
			d.confirmedCount = 0
			onResult(containsAll)
		}
	})
}

func (d *Download) checkForks() (*Step, error) {
	if err := errors.Join(d.destination.MarkForks(d.forks), d.destination.Sync()); err != nil {
		return nil, err
	}
	if !d.getPass().Target.Forks.Includes(d.destination.View().Forks) {
		return &Step{NeedsReopening: true}, nil
	}
	return nil, nil
}

// askAboutEarlierTargets finds out which finished ranges may hold versions that the target lacks.
func (d *Download) askAboutEarlierTargets() (*Step, error) {
	current, p := d.getPass(), &d.progress
	for _, earlier := range p.Passes[:len(p.Passes)-1] {
		isContained, isKnown := current.Contains[earlier.Number]
		if !isKnown {
			return d.askAll(block.ListRefs(earlier.Target.Heads), func(containsAll bool) {
				current.Contains[earlier.Number], p.NeedsCheck = containsAll, p.NeedsCheck || !containsAll && len(p.Layers) > 0
			}), nil
		}
		if witness := earlier.Target.Legacy.Witness; !isContained && len(witness) > 0 && !d.hasAskedWitnesses[earlier.Number] {
			return d.askAll(witness, func(containsAll bool) {
				if d.hasAskedWitnesses == nil {
					d.hasAskedWitnesses = make(map[int]bool)
				}
				d.hasAskedWitnesses[earlier.Number], p.NeedsLegacyCheck = true, p.NeedsLegacyCheck || !containsAll
			}), nil
		}
	}
	return nil, nil
}

// findBase proposes shorter and shorter prefixes of the local log, down to the empty one.
func (d *Download) findBase() (*Step, error) {
	p := d.getPass()
	for !p.HasBase {
		// The base of an earlier pass stays usable after the log is pruned past it.
		if len(p.Base) == 0 {
			prefix, err := d.destination.ReadPrefix(p.BaseEnd)
			if err != nil {
				return nil, err
			}
			p.BaseEnd, p.Base, p.HasBase = prefix.End, store.ListRefs(prefix.Heads), prefix.End == 0
			continue
		}
		if len(p.Base) <= maxBaseHeads {
			return d.askAll(p.Base, func(containsAll bool) {
				if p.HasBase = containsAll; !containsAll {
					d.shortenBase()
				}
			}), nil
		}
		d.shortenBase()
	}
	return nil, nil
}

// shortenBase steps back exponentially. It stops at the end of the last hole, and at the first write that no peer has confirmed.
func (d *Download) shortenBase() {
	p, view := d.getPass(), d.destination.View()
	end := p.BaseEnd - min(p.BaseEnd, 1<<min(8+2*d.rejectedBaseCount, 62))
	if unreplicated := view.Replication.Unreplicated; len(unreplicated) > 0 && unreplicated[0].First < p.BaseEnd {
		end = unreplicated[0].First
	} else {
		d.rejectedBaseCount++
	}
	if view.Horizon.End < p.BaseEnd {
		end = max(end, view.Horizon.End)
	}
	p.BaseEnd, p.Base = end, nil
}

// isUsableAsBase reports whether a request may name the heads of an earlier pass.
func (d *Download) isUsableAsBase(earlier *pass) bool {
	return d.getPass().Contains[earlier.Number] && len(earlier.Target.Heads) <= maxBaseHeads
}

// fetchContext first brings the entries that an earlier pass has received up to date, and then requests the rest.
func (d *Download) fetchContext() (*Step, error) {
	p := d.getPass()
	if p.ContextThrough == 0 {
		var end block.Writer
		for _, earlier := range d.progress.Passes {
			if earlier.getContextEnd() >= max(end, 1) && earlier.BaseEnd == p.BaseEnd && d.isUsableAsBase(earlier) {
				p.ContextBase, end = earlier.Number, earlier.getContextEnd()
			}
		}
	}
	request := &Request{Base: p.Base, IsContext: true, AfterWriter: p.ContextThrough, ThroughWriter: lastWriter}
	if p.ContextBase != 0 {
		earlier := d.findPass(p.ContextBase)
		if p.ContextThrough < earlier.ContextThrough {
			request.Base, request.ThroughWriter = block.ListRefs(earlier.Target.Heads), earlier.ContextThrough
		} else if err := d.combineContexts(); err != nil {
			return nil, err
		}
	}
	if p.ContextThrough == lastWriter {
		return nil, nil
	}
	return &Step{Request: request}, nil
}

func (d *Download) combineContexts() error {
	p := d.getPass()
	combined := *p
	combined.ContextFile, combined.ContextBase, combined.ContextCount = d.allocateNumber(), 0, 0
	older, olderError := d.openContext(d.findPass(p.ContextBase))
	newer, newerError := d.openContext(p)
	file, err := d.openContext(&combined)
	if err = errors.Join(err, olderError, newerError); err == nil {
		err = file.appendOverlay(older, newer)
	}
	if err == nil {
		combined.ContextCount = file.count
		*p, d.isSaved = combined, false
	}
	return err
}

// compareContexts looks for forks, under which a dot would not mean the same block on both sides.
func (d *Download) compareContexts(isExclusive bool) (*Step, error) {
	if p := d.getPass(); !d.isCompared || isExclusive && d.destination.HasMergedRemoteFrom(d.comparedEnd) {
		d.discardInstallation()
		end, comparison := d.destination.View().End, store.ContextComparison{Forks: d.forks, Unverified: d.unverified, First: max(p.BaseEnd, d.comparedEnd)}
		file, err := d.openContext(p)
		if err == nil && end > 0 {
			err = file.Visit(func(entry store.ContextEntry) error {
				return d.destination.Compare(&comparison, entry, maxFilterWriters)
			})
		}
		if err != nil {
			return nil, err
		}
		d.isCompared, d.comparedEnd, d.unverified, d.forks = true, end, comparison.Unverified, comparison.Forks
	}
	if len(d.unverified) == 0 {
		return nil, nil
	}
	return d.ask(d.unverified[:min(len(d.unverified), MaxAskedBlocks)], func(isContained []bool) {
		for i, ref := range d.unverified[:len(isContained)] {
			if !isContained[i] {
				d.forks = d.forks.Add(block.Dot{Writer: ref.Dot.Writer})
			}
		}
		d.unverified = d.unverified[len(isContained):]
	}), nil
}

// askAboutLegacy finds out which local format 1 blocks the target has: usually all.
func (d *Download) askAboutLegacy() (*Step, error) {
	view, baseEnd := d.destination.View(), d.getPass().BaseEnd
	witness := view.Legacy.Witness
	// An installation that has begun keeps its answers. If it turns out to be outdated, they are brought up to date.
	if slices.Equal(witness, d.coveredWitness) || d.installation != nil {
		return nil, nil
	}
	if d.askedWitness == nil || d.coveredWitness != nil {
		return d.askAll(witness, func(containsAll bool) {
			d.askedWitness, d.coveredWitness = witness, nil
			if containsAll {
				d.coveredWitness = witness
			}
		}), nil
	}
	var refs []block.Ref
	var positions []uint64
	position, end := max(d.legacyEnd, baseEnd), min(view.End, max(baseEnd, view.GetPrunedEnd())+maxLegacyTail)
	for position < end && len(refs) < MaxAskedBlocks {
		source, err := d.destination.ReadPack(position, store.DecodeLinks)
		if unreadable, isSkipped := store.FindUnreadable(err); isSkipped {
			position = unreadable.End
			continue
		}
		if err != nil {
			return nil, err
		}
		for ; position < min(end, source.Range().End) && len(refs) < MaxAskedBlocks; position++ {
			if link := source.GetBlockLink(int(position - source.First)); link.Dot.IsLegacy() {
				refs, positions = append(refs, link.Ref()), append(positions, position)
			}
		}
	}
	if len(refs) == 0 {
		d.legacyEnd = position
		return nil, nil
	}
	return d.ask(refs, func(isContained []bool) {
		for i := range positions {
			if isContained[i] {
				d.coveredLegacy = append(d.coveredLegacy, positions[i])
			} else {
				d.uncoveredLegacyCount++
			}
		}
		d.legacyEnd = position
	}), nil
}

// askAboutStaged finds out which staged format 1 blocks the target has. The installation would otherwise drop them all.
func (d *Download) askAboutStaged(isExclusive bool) (*Step, error) {
	view := d.destination.View()
	target := &d.getPass().Target
	for isExclusive && target.Legacy.BlockCount+view.Legacy.BlockCount > 0 && view.StagedCount > 0 && len(d.unaskedStaged) < MaxAskedBlocks && len(d.containsStaged) < maxLegacyTail {
		cursor := d.stagedCursor
		staged, err := d.destination.ReadStaged(&cursor)
		if err != nil {
			return nil, err
		}
		if d.stagedCursor = cursor; staged == nil {
			break
		}
		for i := range staged.Table {
			if link := staged.GetLink(i); link.Dot.IsLegacy() {
				d.unaskedStaged = append(d.unaskedStaged, link.Ref())
			}
		}
	}
	if len(d.unaskedStaged) == 0 {
		return nil, nil
	}
	d.discardInstallation()
	return d.ask(d.unaskedStaged[:min(len(d.unaskedStaged), MaxAskedBlocks)], func(isContained []bool) {
		if d.containsStaged == nil {
			d.containsStaged = make(map[block.ID]bool)
		}
		for i, ref := range d.unaskedStaged[:len(isContained)] {
			if isContained[i] || !target.HasLegacyHorizon {
				d.containsStaged[ref.ID] = isContained[i]
			}
		}
		d.unaskedStaged = d.unaskedStaged[len(isContained):]
	}), nil
}

// findUnfinishedRange returns the next range after the last chunk that is not at the current pass, wrapping around.
func (d *Download) findUnfinishedRange() (keyRange, bool) {
	unfinished := slices.DeleteFunc(slices.Clone(d.progress.Ranges), func(r keyRange) bool { return r.Pass == d.getPass().Number })
	if len(unfinished) == 0 {
		return keyRange{}, false
	}
	return unfinished[max(0, slices.IndexFunc(unfinished, func(r keyRange) bool { return bytes.Compare(r.After, d.progress.Cursor) >= 0 }))], true
}

func (d *Download) fetchRanges(isExclusive bool) (*Step, error) {
	next, found := d.findUnfinishedRange()
	if !found {
		return nil, nil
	}
	p, view := d.getPass(), d.destination.View()
	isEmpty := len(d.progress.Layers) == 0 && d.progress.Partial.Size == 0
	if isEmpty {
		// An inexact replica also takes a target that it has merged. It then needs only its suspect keys.
		if isMerged, err := d.destination.AreMerged(block.ListRefs(p.Target.Heads)); err != nil {
			return nil, err
		} else if isMerged {
			d.progress.Ranges, d.isSaved = []keyRange{{Pass: p.Number}}, false
			return nil, nil
		}
	}
	request := &Request{Base: p.Base, Interval: next.Interval, AcceptsEdits: next.Pass == 0 && p.BaseEnd > 0}
	var tailBytes int
	if err := d.destination.VisitPackSizes(store.Range{First: p.BaseEnd, End: view.End}, func(_ store.Range, size int) { tailBytes += size }); err != nil {
		return nil, err
	}
	needsFilter := tailBytes > maxUnfilteredBytes || view.Horizon.End > p.BaseEnd
	findEntry, covers := d.destination.FindContextEntry, d.destination.AreMerged
	if next.Pass != 0 {
		// The range must be refreshed against exactly its old target. A key that it lists would otherwise lack a version that only this replica had.
		earlier := d.findPass(next.Pass)
		findEntry = func(writer block.Writer) (store.ContextEntry, error) { return d.findTargetEntry(earlier, writer) }
		covers = func(refs []block.Ref) (bool, error) { return d.isInTarget(earlier, refs) }
		if needsFilter = !d.isUsableAsBase(earlier); !needsFilter {
			request.Base = block.ListRefs(earlier.Target.Heads)
		}
	}
	var err error
	if (needsFilter || p.NeedsFilter) && (view.End > 0 || next.Pass != 0) {
		request.Filter, err = d.makeFilter(findEntry, covers)
	}
	if err == nil && isExclusive && d.installation == nil && isEmpty && !view.IsInexact {
		d.installation, err = d.startInstallation()
	}
	d.continuePartialKey(request)
	return &Step{Request: request}, err
}

// findTargetEntry returns the entry of writer in the context of a pass's target. Its Count is 0 if that is unknown.
func (d *Download) findTargetEntry(p *pass, writer block.Writer) (store.ContextEntry, error) {
	file, err := d.openContext(p)
	if err != nil {
		return store.ContextEntry{}, err
	}
	entry, err := file.Find(writer)
	if entry.Count > 0 || err != nil {
		return entry, err
	}
	// The target has no block of writer outside the base.
	if mine, err := d.destination.FindContextEntry(writer); mine.Position < p.BaseEnd || err != nil {
		return mine, err
	}
	return entry, nil
}

// isInTarget reports whether the target of an earlier pass is known to contain refs.
func (d *Download) isInTarget(earlier *pass, refs []block.Ref) (bool, error) {
	for _, ref := range refs {
		dot := earlier.Target.Forks.Resolve(ref.Dot, ref.ID.HashPrefix())
		entry, err := d.findTargetEntry(earlier, dot.Writer)
		if err != nil {
			return false, err
		}
		if !entry.Covers(dot, ref.ID.HashPrefix()) && !slices.Contains(earlier.Target.Legacy.Witness, ref) {
			if position, found, err := d.destination.FindPosition(ref.ID); !found || position >= earlier.BaseEnd {
				return false, err
			}
		}
	}
	return true, nil
}

// makeFilter describes the history whose context and coverage the two functions give.
func (d *Download) makeFilter(findEntry func(block.Writer) (store.ContextEntry, error), covers func([]block.Ref) (bool, error)) (*Filter, error) {
	p, errFull := d.getPass(), errors.New("the filter is full")
	hasLegacy, coverError := covers(p.Target.Legacy.Witness)
	file, err := d.openContext(p)
	if err = errors.Join(err, coverError); err != nil {
		return nil, err
	}
	filter := &Filter{End: lastWriter, HasLegacy: hasLegacy}
	err = file.Visit(func(theirs store.ContextEntry) error {
		mine, err := findEntry(theirs.Writer)
		if err != nil || mine.Count >= theirs.Count {
			return err
		}
		if len(filter.Behind) >= d.filterLimit {
			filter.End = theirs.Writer
			return errFull
		}
		filter.Behind = append(filter.Behind, block.Dot{Writer: theirs.Writer, Sequence: mine.Count})
		return nil
	})
	if errors.Is(err, errFull) {
		err = nil
	}
	return filter, err
}

func (d *Download) continuePartialKey(request *Request) {
	if partial := &d.progress.Partial; partial.Size > 0 {
		request.After, request.SkipThrough = partial.Previous, partial.Version
	}
}
