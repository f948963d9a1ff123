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
	"github.com/norvane/dagkv/internal/defect"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store"
)

const (
	// MaxAskedBlocks keeps one question within a short connection.
	MaxAskedBlocks = 512
	// maxStagedAnswers limits the staged format 1 blocks that the sender is asked about.
	maxStagedAnswers = 128 << 10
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
	// Refusal says that the target cannot be merged. The driver leaves the sender, and later opens a new view.
	Refusal Refusal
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
	unverified  []store.UnverifiedBlock
	forks       store.Forks

	sharedHistory

	// stagedCursor follows the staged packs that have been read, and unaskedStaged has the rest of their format 1 blocks.
	stagedCursor   uint64
	unaskedStaged  []block.Ref
	containsStaged map[block.ID]bool
	// unplacedCursor and unaskedUnplaced are the same for the unplaced blocks.
	unplacedCursor  uint64
	unaskedUnplaced []block.Ref
	// deniedUnplaced is Snapshot.DeniedUnplaced.
	deniedUnplaced []block.ID
}

// Next returns the next step for the current target. isExclusive says that the caller lets no peer's block merge until the
// installation. It lets a new download merge its chunks as they arrive, and it must hold for the Next that precedes Install.
func (d *Download) Next(ctx context.Context, isExclusive bool) (Step, error) {
	if len(d.progress.Passes) == 0 {
		return Step{NeedsReopening: true}, nil
	}
	d.abandonStep()
	if isExclusive && d.destination.HasMergedRemoteFrom(d.comparedEnd) {
		d.discardInstallation()
	}
	generation := d.destination.View().Generation
	for _, findStep := range []func() (*Step, error){
		d.checkForks, d.askAboutEarlierTargets, d.findBase, d.checkBases, d.askAboutOpaquePrefix, d.askAboutLegacy, d.checkPlan, d.fetchContext,
		func() (*Step, error) { return d.compareContexts(isExclusive) }, d.checkForks, d.checkAdoption,
		func() (*Step, error) { return d.askAboutStaged(isExclusive) },
		func() (*Step, error) { return d.fetchRanges(ctx, isExclusive) }, func() (*Step, error) { return d.fetchListedKeys(ctx) },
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
	if d.IsTargetOutdated() {
		return &Step{NeedsReopening: true}, nil
	}
	return nil, nil
}

// IsTargetOutdated reports whether this replica has marked a fork or changed its lineage since the target arrived.
func (d *Download) IsTargetOutdated() bool {
	view, target := d.destination.View(), &d.getPass().Target
	return !target.Forks.Includes(view.Forks) || view.NeedsWholeState(target.Lineage) && !d.progress.IsWhole
}

// PrecedesFork reports whether this replica has marked a fork since the download began. The next target then discards all chunks.
func (d *Download) PrecedesFork() bool {
	return !d.progress.Forks.Includes(d.destination.View().Forks)
}

// getRequestBase returns the heads of the history that the sender may omit.
func (d *Download) getRequestBase() []block.Ref {
	if d.progress.IsWhole {
		return nil
	}
	return d.getPass().Base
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

// checkBases restarts a download whose base ends inside a state merge, as one that an earlier release has saved may.
// The heads of such a base do not lead to the installed versions, although their log position is below its end.
func (d *Download) checkBases() (*Step, error) {
	view := d.destination.View()
	isSplit := func(p *pass) bool { return p.HasBase && view.SplitsStateMerge(p.BaseEnd) }
	if !slices.ContainsFunc(d.progress.Passes, isSplit) || defect.IsEnabled(defect.UnprovenBase) {
		return nil, nil
	}
	d.reset()
	return &Step{NeedsReopening: true}, nil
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
	request := &Request{Base: d.getRequestBase(), IsContext: true, AfterWriter: p.ContextThrough, ThroughWriter: lastWriter}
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
		view := d.destination.View()
		end, comparison := view.End, store.ContextComparison{Forks: d.forks, Unverified: d.unverified, First: max(p.BaseEnd, d.comparedEnd)}
		file, err := d.openContext(p)
		if err == nil && (end > 0 || len(view.Replication.Outbox) > 0) {
			err = file.Visit(func(entry store.ContextEntry) error {
				return d.destination.Compare(&comparison, entry, maxFilterWriters)
			})
		}
		snapshot, isBaseConfirmed := d.describeSnapshot(view), true
		if snapshot.Context = file; err == nil {
			isBaseConfirmed, err = d.destination.CompareLog(&comparison, view, &snapshot)
		}
		if err != nil {
			return nil, err
		}
		if !isBaseConfirmed {
			return d.dropBase()
		}
		d.isCompared, d.comparedEnd, d.unverified, d.forks = true, end, comparison.Unverified, comparison.Forks
	}
	if len(d.unverified) == 0 {
		return nil, nil
	}
	refs := make([]block.Ref, min(len(d.unverified), MaxAskedBlocks))
	for i := range refs {
		refs[i] = d.unverified[i].Ref
	}
	return d.ask(refs, func(isContained []bool) {
		for i, unverified := range d.unverified[:len(isContained)] {
			if !isContained[i] {
				d.forks = d.forks.Add(block.Dot{Writer: unverified.Writer})
			}
		}
		d.unverified = d.unverified[len(isContained):]
	}), nil
}

// dropBase requests the whole context, which then decides each version with a dot.
func (d *Download) dropBase() (*Step, error) {
	p := d.getPass()
	*p = pass{Number: p.Number, Target: p.Target, Contains: p.Contains, IsListing: p.IsListing, HasBase: true, ContextFile: d.allocateNumber()}
	d.inquiry, d.isSaved = inquiry{}, false
	return d.fetchContext()
}

// askAboutStaged finds out which staged format 1 blocks the target has. The installation would otherwise drop them all.
func (d *Download) askAboutStaged(isExclusive bool) (*Step, error) {
	view := d.destination.View()
	if isExclusive && d.hasLegacyBlocks(view) && view.StagedCount > 0 {
		if err := d.readLegacyRefs(&d.unaskedStaged, &d.stagedCursor, d.destination.ReadStaged); err != nil {
			return nil, err
		}
	}
	return d.askAboutLegacyRefs(&d.unaskedStaged, func(id block.ID) { d.containsStaged[id] = false }), nil
}

// hasLegacyBlocks reports whether the target or view has merged a format 1 block.
func (d *Download) hasLegacyBlocks(view *store.View) bool {
	return d.getPass().Target.Legacy.BlockCount+view.Legacy.BlockCount > 0
}

// readLegacyRefs appends the format 1 blocks and parents of the next results of readPack to unasked, until they fill one question.
func (d *Download) readLegacyRefs(unasked *[]block.Ref, cursor *uint64, readPack func(cursor *uint64) (*pack.Pack, error)) error {
	for len(*unasked) < MaxAskedBlocks && len(d.containsStaged) < maxStagedAnswers {
		nextCursor := *cursor
		p, err := readPack(&nextCursor)
		if err != nil {
			return err
		}
		if *cursor = nextCursor; p == nil {
			break
		}
		for i := range p.Table {
			if link := p.GetLink(i); link.Dot.IsLegacy() {
				*unasked = append(*unasked, link.Ref())
			}
		}
	}
	return nil
}

// askAboutLegacyRefs returns nil if unasked is empty. The positive answers go to containsStaged,
// and the negative ones to recordDenial, unless the target's legacy horizon may hide the block.
func (d *Download) askAboutLegacyRefs(unasked *[]block.Ref, recordDenial func(block.ID)) *Step {
	if len(*unasked) == 0 {
		return nil
	}
	d.discardInstallation()
	return d.ask((*unasked)[:min(len(*unasked), MaxAskedBlocks)], func(isContained []bool) {
		if d.containsStaged == nil {
			d.containsStaged = make(map[block.ID]bool)
		}
		for i, ref := range (*unasked)[:len(isContained)] {
			if isContained[i] {
				d.containsStaged[ref.ID] = true
			} else if len(d.getPass().Target.LegacyHorizon) == 0 {
				recordDenial(ref.ID)
			}
		}
		*unasked = (*unasked)[len(isContained):]
	})
}

// findUnfinishedRange returns the next range after the last chunk that is not at the current pass, wrapping around.
func (d *Download) findUnfinishedRange() (keyRange, bool) {
	unfinished := slices.DeleteFunc(slices.Clone(d.progress.Ranges), func(r keyRange) bool { return r.Pass == d.getPass().Number })
	if len(unfinished) == 0 {
		return keyRange{}, false
	}
	return unfinished[max(0, slices.IndexFunc(unfinished, func(r keyRange) bool { return bytes.Compare(r.After, d.progress.Cursor) >= 0 }))], true
}

func (d *Download) fetchRanges(ctx context.Context, isExclusive bool) (*Step, error) {
	next, found := d.findUnfinishedRange()
	if !found {
		return nil, nil
	}
	p, view := d.getPass(), d.destination.View()
	isEmpty, isWhole := !d.hasKeys(), d.progress.IsWhole
	if isEmpty && !isWhole {
		if isMerged, err := d.destination.AreMerged(block.ListRefs(p.Target.Heads)); err != nil {
			return nil, err
		} else if isMerged {
			d.progress.Ranges, p.IsListing, d.isSaved = []keyRange{{Pass: p.Number}}, false, false
			return nil, nil
		}
	}
	request := &Request{Base: d.getRequestBase(), Interval: next.Interval, NeedsPlain: d.needsPlain}
	request.AcceptsEdits = next.Pass == 0 && p.BaseEnd > 0 && !isWhole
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
	if request.IsListing, err = d.isListingDue(next.Pass); err != nil {
		return nil, err
	}
	if (needsFilter || p.NeedsFilter) && (view.End > 0 && !isWhole || next.Pass != 0) {
		if next.Pass == 0 {
			if step, err := d.requestSamples(ctx); step != nil || err != nil {
				return step, err
			}
		}
		if request.Filter, err = d.makeFilter(findEntry, covers); err == nil && next.Pass == 0 && !d.policy.SenderAddsValues {
			err = d.addOverlap(request.Filter)
		}
	}
	// The keys that a check requests would follow greater ones.
	if err == nil && isExclusive && d.installation == nil && isEmpty && !d.progress.NeedsCheck {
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
