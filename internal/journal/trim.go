package journal

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/pack"
)

// keptRunCount is how many removed runs the record keeps. A peer that is restored to an earlier one counts as having no block.
const keptRunCount = 64

// Trim removes the closed segments that have no block above the number end, and are not held. A peer has confirmed those blocks.
func (j *Journal) Trim(end uint64) error { return j.trim(end, false) }

// Erase is Trim, and also removes the blocks up to end from the open segment, and from one that has later blocks too.
func (j *Journal) Erase(end uint64) error {
	if err := j.trim(end, true); err != nil {
		return err
	}
	j.fileMutex.Lock()
	defer j.fileMutex.Unlock()
	isErased := func(writer block.Writer, sequence uint64) bool {
		return j.FindNumber(block.Dot{Writer: writer, Sequence: sequence}) <= end
	}
	for _, stored := range j.segments {
		if j.isHeld(stored) || !stored.isUnreadable && !slices.ContainsFunc(stored.spans, func(span Span) bool { return isErased(span.Writer, span.First) }) {
			continue
		}
		if stored.isOpen {
			j.closeWriters()
		}
		packs, err := j.readSegment(stored)
		if err != nil || stored.isUnreadable {
			return errors.Join(err, fmt.Errorf("%w: %s stays until every block is confirmed", ErrDamaged, stored.getName()))
		}
		j.mutex.Lock()
		j.removedEnd = max(j.removedEnd, end)
		j.mutex.Unlock()
		packs = slices.DeleteFunc(packs, func(p *pack.Pack) bool { return isErased(getSpan(p).Writer, getSpan(p).Last) })
		if err := errors.Join(j.saveRecord(), j.writeSegment(stored, packs)); err != nil {
			return fmt.Errorf("erase the confirmed blocks of journal segment %s: %w", stored.getName(), err)
		}
		j.mutex.Lock()
		stored.spans = listSpans(packs)
		j.mutex.Unlock()
	}
	return j.saveRecord()
}

// dropPending forgets the blocks up to the number end that Sync has failed to store, so that it needs no room for them.
func (j *Journal) dropPending(end uint64) {
	if len(j.listPending()) == 0 {
		return
	}
	j.fileMutex.Lock()
	defer j.fileMutex.Unlock()
	j.mutex.Lock()
	defer j.mutex.Unlock()
	for len(j.pending) > 0 && len(j.writers) == 0 && j.findNumber(getLastRef(j.pending[0]).Dot) <= end {
		j.removedEnd, j.pending = max(j.removedEnd, j.findNumber(getLastRef(j.pending[0]).Dot)), j.pending[1:]
	}
}

func (j *Journal) trim(end uint64, includesOpen bool) error {
	j.dropPending(end)
	if removable, _ := j.listRemovable(end, includesOpen); len(removable) == 0 {
		return nil
	}
	// A full disk must not prevent the removal. A start then takes the last block from the log, and the next count confirms it again.
	_ = j.saveConfirmations()
	j.fileMutex.Lock()
	defer j.fileMutex.Unlock()
	removable, removedEnd := j.listRemovable(end, includesOpen)
	if slices.ContainsFunc(removable, func(removed *segment) bool { return removed.isOpen }) {
		j.closeWriters()
	}
	j.mutex.Lock()
	j.removedEnd = max(j.removedEnd, removedEnd)
	j.mutex.Unlock()
	_ = j.saveRecord()
	var err error
	removable = slices.DeleteFunc(removable, func(removed *segment) bool {
		removeError := j.fileSystem.Remove(j.getPath(removed.getName()))
		if errors.Is(removeError, fs.ErrNotExist) {
			return false
		}
		err = errors.Join(err, removeError)
		return removeError != nil
	})
	if syncError := fileutil.SyncDirectory(j.fileSystem, j.directory); syncError != nil && !errors.Is(syncError, fs.ErrNotExist) {
		removable, err = nil, errors.Join(err, syncError)
	}
	j.mutex.Lock()
	j.segments = slices.DeleteFunc(j.segments, func(stored *segment) bool { return slices.Contains(removable, stored) })
	// A start would take the blocks of a held segment without a run for new ones.
	if err == nil && len(j.heldIDs) == 0 {
		j.runs = slices.Delete(j.runs, 0, max(0, j.findRunOfNumber(min(end, j.removedEnd))-keptRunCount))
	}
	j.mutex.Unlock()
	j.recordFile.Update(j.encodeRecord())
	if err != nil {
		return fmt.Errorf("remove confirmed journal segments: %w", err)
	}
	return nil
}

// listRemovable also returns the highest number in the result.
func (j *Journal) listRemovable(end uint64, includesOpen bool) (removable []*segment, removedEnd uint64) {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	for _, stored := range j.segments {
		var last uint64
		for _, span := range stored.spans {
			last = max(last, j.findNumber(block.Dot{Writer: span.Writer, Sequence: span.Last}))
		}
		if stored.isUnreadable {
			last = j.getLastNumber() // Its unreadable part may have any block.
		}
		if last <= end && !j.isHeld(stored) && (!stored.isOpen || includesOpen && len(stored.spans) > 0 && len(j.pending) == 0) {
			removable, removedEnd = append(removable, stored), max(removedEnd, last)
		}
	}
	return removable, removedEnd
}
