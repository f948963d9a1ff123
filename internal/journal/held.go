package journal

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/norvane/dagkv/internal/pack"
)

// The carriers of a run omit the blocks that were unreadable, although their confirmation stands for the whole run.
// So a segment that has read errors at that time is held until it has been read and carried.

// holdUnreadableSegments needs mutex.
func (j *Journal) holdUnreadableSegments() {
	for _, stored := range j.segments {
		if stored.isUnreadable && !j.isHeld(stored) {
			j.heldIDs = append(j.heldIDs, stored.id)
		}
	}
}

// isHeld needs mutex or fileMutex.
func (j *Journal) isHeld(stored *segment) bool { return slices.Contains(j.heldIDs, stored.id) }

// HasHeldSegments reports whether a segment waits for ReleaseHeldSegments.
func (j *Journal) HasHeldSegments() bool {
	j.mutex.Lock()
	defer j.mutex.Unlock()
	return len(j.heldIDs) > 0
}

// ReleaseHeldSegments reads the held segments again. For each one without a read error it calls carry, which makes carriers
// for the packs of the carried runs durable, and then lets Trim remove it.
func (j *Journal) ReleaseHeldSegments(carry func([]*pack.Pack) error) error {
	j.mutex.Lock()
	ids := slices.Clone(j.heldIDs)
	j.mutex.Unlock()
	for _, id := range ids {
		packs, isUnreadable, err := j.readHeldSegment(id)
		if isUnreadable {
			continue
		}
		if err == nil {
			err = carry(slices.DeleteFunc(packs, func(p *pack.Pack) bool {
				run, _ := j.FindRun(getLastRef(p).Dot.Writer)
				return run.CarriedEnd == 0
			}))
		}
		if err == nil {
			err = j.Sync()
		}
		if err == nil {
			err = j.changeRecord(func() { j.heldIDs = slices.DeleteFunc(j.heldIDs, func(other uint64) bool { return other == id }) }, func() { j.heldIDs = append(j.heldIDs, id) })
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (j *Journal) readHeldSegment(id uint64) (packs []*pack.Pack, isUnreadable bool, err error) {
	j.fileMutex.Lock()
	defer j.fileMutex.Unlock()
	index := slices.IndexFunc(j.segments, func(stored *segment) bool { return stored.id == id })
	if index < 0 {
		// An operator has deleted it, unless the start could not list the directory.
		_, err = j.fileSystem.Stat(j.getPath((&segment{id: id}).getName()))
		return nil, !errors.Is(err, fs.ErrNotExist), nil
	}
	held := j.segments[index]
	packs, err = j.readSegment(held)
	return packs, held.isUnreadable, err
}
