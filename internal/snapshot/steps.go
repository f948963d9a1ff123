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
	"github.com/norvane/dagkv/internal/store"
)

const (
	// MaxAskedBlocks keeps one question within a short connection.
	MaxAskedBlocks = 512
	// maxUnfilteredBytes is how much of the log after the base a request may leave undescribed, and so may be
	// sent again.
	maxUnfilteredBytes = 1 << 20
)

var errUnrequested = fmt.Errorf("%w: a snapshot chunk was not requested", codec.ErrMalformed)

// Step is what the driver of a Download does next. One field is set.
type Step struct {
	// Ask lists blocks. The driver asks whether the sender's pinned view contains each, and calls Answer.
	Ask []block.Ref
	// Request goes to the sender, and its chunks to Add.
	Request *Request
	// NeedsReopening says that the download has no target. The driver opens a snapshot again.
	NeedsReopening bool
	// Unchanged ends a verification that has nothing to install.
	Unchanged *store.InstallResult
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
	// The local history has been compared with the target up to log position comparedEnd, if isCompared.
	isCompared  bool
	comparedEnd uint64
	// gainedCount is the number of blocks that only the target counts.
	gainedCount uint64
	// sharedHeads is store.Snapshot.SharedHeads, once unaskedHeads is empty.
	sharedHeads  map[block.Hash]bool
	unaskedHeads []block.Link
	// forks has the answers about the purged versions of the keys up to purgeCheckedThrough, or of all if isPurgeChecked.
	forks               store.ForkEvidence
	purgeCheckedThrough []byte
	isPurgeChecked      bool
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
		d.askAboutEarlierTargets, d.findBase, d.fetchContext,
		func() (*Step, error) { return d.compareHistories(isExclusive) },
		func() (*Step, error) { return d.fetchRanges(isExclusive) },
		func() (*Step, error) { return d.fetchListedKeys(ctx) }, d.verifyKeys, d.askAboutPurgedVersions,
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
	return d.makeLastStep()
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

// getContextBase returns the heads of the history whose context entries the sender may omit.
func (p *pass) getContextBase() []block.Ref {
	if p.HasWholeContext {
		return nil
	}
	return p.Base
}

// askAboutEarlierTargets finds out which finished ranges may hold versions that the target lacks.
func (d *Download) askAboutEarlierTargets() (*Step, error) {
	current, p := d.getPass(), &d.progress
	for _, earlier := range p.Passes[:len(p.Passes)-1] {
		if _, isKnown := current.Contains[earlier.Number]; !isKnown {
			return d.askAll(block.ListRefs(earlier.Target.Heads), func(containsAll bool) {
				current.Contains[earlier.Number], p.NeedsCheck = containsAll, p.NeedsCheck || !containsAll && len(p.Layers) > 0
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
	if d.progress.IsBaseUnsure && len(p.getContextBase()) > 0 && !defect.IsEnabled(defect.UnprovenBase) {
		d.discardInstallation()
		p.HasWholeContext, p.ContextFile, p.ContextBase, p.ContextCount, p.ContextThrough = true, d.allocateNumber(), 0, 0, 0
		d.isCompared, d.isSaved = false, false
	}
	if p.ContextThrough == 0 {
		var end block.Writer
		for _, earlier := range d.progress.Passes {
			if earlier.getContextEnd() >= max(end, 1) && earlier.BaseEnd == p.BaseEnd && earlier.HasWholeContext == p.HasWholeContext && d.isUsableAsBase(earlier) {
				p.ContextBase, end = earlier.Number, earlier.getContextEnd()
			}
		}
	}
	request := &Request{Base: p.getContextBase(), IsContext: true, AfterWriter: p.ContextThrough, ThroughWriter: lastWriter}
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

// compareHistories compares the target with the local context and heads, at first and once no more blocks can merge.
func (d *Download) compareHistories(isExclusive bool) (*Step, error) {
	if !d.isCompared || isExclusive && d.destination.HasMergedRemoteFrom(d.comparedEnd) {
		d.discardInstallation()
		view, p := d.destination.View(), &d.progress
		if err := errors.Join(d.countGainedBlocks(view), d.selectAskedHeads(view)); err != nil {
			return nil, err
		}
		// The target may have purged what those blocks have written.
		if p.OmitsMarkers && (p.VerifiedEnd < d.resumedEnd || d.destination.HasMergedRemoteFrom(p.VerifiedEnd)) {
			d.restartVerification()
		}
		d.isCompared, d.comparedEnd = true, view.End
		if !p.IsBaseUnsure && d.GetTarget().BlockCount > view.BlockCount+d.gainedCount && len(d.getPass().Base) > 0 {
			p.IsBaseUnsure, p.IsUnproven = true, true
			return d.fetchContext()
		}
	}
	if len(d.unaskedHeads) == 0 {
		return nil, nil
	}
	return d.ask(block.ListRefs(d.unaskedHeads), func(isContained []bool) {
		for i, head := range d.unaskedHeads {
			d.sharedHeads[head.Hash] = isContained[i]
		}
		d.unaskedHeads = nil
	}), nil
}

func (d *Download) countGainedBlocks(view *store.View) error {
	if d.gainedCount = 0; view.End == 0 {
		d.gainedCount = d.GetTarget().BlockCount
		return nil
	}
	file, err := d.openContext(d.getPass())
	if err != nil {
		return err
	}
	return file.Visit(func(theirs store.ContextEntry) error {
		mine, err := d.destination.FindContextEntry(theirs.Writer)
		d.gainedCount += theirs.Count - min(theirs.Count, mine.Count)
		return err
	})
}

// selectAskedHeads finds the heads of view after the base that the target counts. A sender that has its blocks by hash may
// lack such a head all the same, if a clone has repeated its dot. So the newest of them are asked about.
func (d *Download) selectAskedHeads(view *store.View) error {
	d.sharedHeads, d.unaskedHeads = make(map[block.Hash]bool), nil
	peer, err := d.describeSnapshot()
	if err != nil {
		return err
	}
	for _, link := range peer.Heads {
		d.sharedHeads[link.Hash] = true
	}
	for _, head := range slices.Backward(view.Heads) {
		if head.Position < peer.BaseEnd || d.sharedHeads[head.Hash] {
			continue
		}
		if d.sharedHeads[head.Hash], err = peer.CountsBlock(head.Dot, head.Position); err != nil {
			return err
		}
		if d.sharedHeads[head.Hash] && len(d.unaskedHeads) < MaxAskedBlocks {
			d.unaskedHeads = append(d.unaskedHeads, head.Link)
		}
	}
	return nil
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
	if !found || d.progress.IsVerification {
		return nil, nil
	}
	p, view, isEmpty := d.getPass(), d.destination.View(), !d.hasKeys()
	if isEmpty {
		if isMerged, err := d.destination.AreMerged(block.ListRefs(p.Target.Heads)); err != nil {
			return nil, err
		} else if isMerged {
			d.progress.Ranges, d.isSaved = []keyRange{{Pass: p.Number}}, false
			d.restartDotlessVerification()
			return nil, nil
		}
	}
	request := &Request{Base: p.Base, Interval: next.Interval, NeedsPlain: d.needsPlain, OmitsMarkers: d.progress.OmitsMarkers}
	var tailBytes int
	if err := d.destination.VisitPackSizes(store.Range{First: p.BaseEnd, End: view.End}, func(_ store.Range, size int) { tailBytes += size }); err != nil {
		return nil, err
	}
	needsFilter, findEntry := tailBytes > maxUnfilteredBytes || view.Horizon.End > p.BaseEnd, d.destination.FindContextEntry
	if next.Pass != 0 {
		// The range must be refreshed against exactly its old target. A key that it lists would otherwise lack a version that only this replica had.
		earlier := d.findPass(next.Pass)
		findEntry = func(writer block.Writer) (store.ContextEntry, error) { return d.findTargetEntry(earlier, writer) }
		if needsFilter = !d.isUsableAsBase(earlier); !needsFilter {
			request.Base = block.ListRefs(earlier.Target.Heads)
		}
	}
	var err error
	if (needsFilter || p.NeedsFilter) && (view.End > 0 || next.Pass != 0) {
		d.progress.IsUnproven = true
		d.restartDotlessVerification()
		request.Filter, err = d.makeFilter(findEntry)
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
	if entry.Count > 0 || err != nil || p.HasWholeContext {
		return entry, err
	}
	// The target has no block of writer outside the base.
	if mine, err := d.destination.FindContextEntry(writer); mine.Position < p.BaseEnd || err != nil {
		return mine, err
	}
	return entry, nil
}

// makeFilter describes the history whose context findEntry gives.
func (d *Download) makeFilter(findEntry func(block.Writer) (store.ContextEntry, error)) (*Filter, error) {
	p, errFull := d.getPass(), errors.New("the filter is full")
	file, err := d.openContext(p)
	if err != nil {
		return nil, err
	}
	filter := &Filter{End: lastWriter}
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
