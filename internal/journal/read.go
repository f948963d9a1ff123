package journal

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/pack"
)

// ErrDamaged is a segment that Check could not restore to two copies.
var ErrDamaged = errors.New("a journal segment is damaged")

// storedSpan is a span of source, whose blocks have the numbers from first to last.
type storedSpan struct {
	Span
	source      *segment
	first, last uint64
}

// listStoredSpans returns the spans of the runs, ordered by number. Those of pending packs have no source. It needs mutex.
func (j *Journal) listStoredSpans() (stored []storedSpan) {
	bases := make(map[block.Writer]uint64, len(j.runs))
	for _, run := range j.runs {
		bases[run.GetWriter()] = run.Base
	}
	add := func(span Span, source *segment) {
		if base, found := bases[span.Writer]; found {
			stored = append(stored, storedSpan{span, source, base + span.First, base + span.Last})
		}
	}
	for _, source := range j.segments {
		for _, span := range source.spans {
			add(span, source)
		}
	}
	for _, p := range j.pending {
		add(getSpan(p), nil)
	}
	slices.SortStableFunc(stored, func(a, b storedSpan) int { return cmp.Compare(a.first, b.first) })
	return stored
}

// findStoredSpan returns the first span with a block above the number end.
func (j *Journal) findStoredSpan(end uint64) (span storedSpan, found bool) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	stored := j.listStoredSpans()
	if index := slices.IndexFunc(stored, func(span storedSpan) bool { return span.last > end }); index >= 0 {
		return stored[index], true
	}
	return storedSpan{}, false
}

// readAfter returns the next readable packs of one run with a block above the number end, and the number of their last block.
func (j *Journal) readAfter(end uint64) (packs []*pack.Pack, last uint64, err error) {
	j.fileMutex.Lock()
	defer j.fileMutex.Unlock()
	span, found := j.findStoredSpan(end)
	for found && span.source != nil {
		if packs, err = j.readSegment(span.source); err != nil {
			return nil, 0, err
		}
		// The read may have found damage.
		read := span.source
		if span, found = j.findStoredSpan(end); span.source == read {
			break
		}
	}
	if !found {
		return nil, 0, nil
	}
	if span.source == nil {
		packs = slices.Clone(j.listPending())
	}
	return slices.DeleteFunc(packs, func(p *pack.Pack) bool {
		last := getLastRef(p).Dot
		return !span.Contains(last) || span.first+last.Sequence-span.First <= end
	}), span.last, nil
}

// VisitPacks calls visit, oldest first, for each readable pack with a block above the number end. It omits the blocks that visit adds.
// A pack has consecutive blocks of one writer. visit may decode and keep it.
func (j *Journal) VisitPacks(end uint64, visit func(*pack.Pack) error) error {
	for lastNumber := j.GetProgress().LastNumber; end < lastNumber; {
		packs, last, err := j.readAfter(end)
		if len(packs) == 0 {
			return err
		}
		for _, p := range packs {
			if j.FindNumber(p.GetBlockLink(0).Dot) > lastNumber {
				return nil
			}
			if err := visit(p); err != nil {
				return err
			}
		}
		end = last
	}
	return nil
}

// FindNumber returns the number of the block with dot, or 0 unless IsOwn holds.
func (j *Journal) FindNumber(dot block.Dot) uint64 {
	if run, found := j.FindRun(dot.Writer); found && dot.Sequence <= run.Last.Dot.Sequence {
		return run.Base + dot.Sequence
	}
	return 0
}

// FindRef returns the block with number. Its ID is zero if the journal does not have it, and its dot too if it is in none of ListRuns.
func (j *Journal) FindRef(number uint64) (ref block.Ref, err error) {
	hasDot := func(other block.Ref) bool { return other.Dot == ref.Dot }
	j.mutex.Lock()
	if index := j.findRunOfNumber(number); index >= 0 && j.runs[index].Base < number && number <= j.runs[index].GetEnd() {
		run := j.runs[index]
		if ref.Dot = (block.Dot{Writer: run.GetWriter(), Sequence: number - run.Base}); hasDot(run.Last) {
			ref = run.Last
		} else if recentIndex := slices.IndexFunc(j.recent, hasDot); recentIndex >= 0 {
			ref = j.recent[recentIndex]
		}
	}
	j.mutex.Unlock()
	if ref.Dot.IsLegacy() || ref.ID != (block.ID{}) {
		return ref, nil
	}
	j.fileMutex.Lock()
	refs := j.lastRead
	j.fileMutex.Unlock()
	if span, found := j.findStoredSpan(number - 1); found && span.first <= number && !slices.ContainsFunc(refs, hasDot) {
		packs, _, err := j.readAfter(number - 1)
		if refs = nil; err != nil {
			return ref, err
		}
		for _, p := range packs {
			for i := 0; i < p.Len() && len(refs) < maxRecentBlocks; i++ {
				if next := p.GetBlockLink(i).Ref(); next.Dot.Sequence >= ref.Dot.Sequence {
					refs = append(refs, next)
				}
			}
		}
		j.fileMutex.Lock()
		j.lastRead = refs
		j.fileMutex.Unlock()
	}
	if index := slices.IndexFunc(refs, hasDot); index >= 0 {
		return refs[index], nil
	}
	return ref, nil
}

// ListMissing returns the blocks above the number end that the journal does not have, except those of carried runs.
// It knows only of the damage that a read has found.
func (j *Journal) ListMissing(end uint64) (missing []Span) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	if end >= j.getLastNumber() {
		return nil
	}
	stored := j.listStoredSpans()
	for _, run := range j.runs {
		add := func(last uint64) {
			if first := max(end, run.Base) + 1; first <= last && run.CarriedEnd == 0 {
				missing = append(missing, Span{run.GetWriter(), first - run.Base, last - run.Base})
			}
		}
		for ; len(stored) > 0 && stored[0].Writer == run.GetWriter(); stored = stored[1:] {
			add(stored[0].first - 1)
			end = max(end, stored[0].last)
		}
		add(run.GetEnd())
	}
	return missing
}

// CountStored returns how many blocks of span the journal has, as far as reads have shown.
func (j *Journal) CountStored(span Span) (count uint64) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	for _, stored := range j.listStoredSpans() {
		if first, last := max(span.First, stored.First), min(span.Last, stored.Last); stored.Writer == span.Writer && first <= last {
			count, span.First = count+last+1-first, last+1
		}
	}
	return count
}

// Check reads every segment, and restores each frame from its copy. It returns ErrDamaged if a readable block keeps one copy.
// ListMissing then has the blocks without any.
func (j *Journal) Check(ctx context.Context) (err error) {
	j.mutex.Lock()
	segments := slices.Clone(j.segments)
	j.mutex.Unlock()
	for _, checked := range segments {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		err = errors.Join(err, j.checkSegment(checked))
	}
	return err
}

func (j *Journal) checkSegment(checked *segment) error {
	j.fileMutex.Lock()
	defer j.fileMutex.Unlock()
	if !slices.Contains(j.segments, checked) {
		return nil
	}
	if _, err := j.readSegment(checked); err != nil || !checked.needsRewrite || checked.isUnreadable && len(checked.spans) == 0 {
		return err
	}
	return fmt.Errorf("%w: %s cannot be written again", ErrDamaged, checked.getName())
}
