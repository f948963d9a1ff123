package store

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/norvane/dagkv/internal/store/mergelog"
)

// Checkpoint moves every commit so far into the index, so that the next Open replays nothing.
func (s *Store) Checkpoint() error {
	if err := s.withCommitLock(s.freezeLatest); err != nil {
		return err
	}
	return s.checkpointFrozen()
}

// checkpointActive is Checkpoint for a caller that holds commitMutex. It leaves no segment open.
func (s *Store) checkpointActive() error {
	if err := s.freezeLatest(); err != nil {
		return err
	}
	return s.checkpointFrozen()
}

func (s *Store) freezeLatest() error {
	if err := s.checkpointFrozen(); err != nil {
		return err
	}
	active := s.state.GetActive()
	if firstSegment, _ := active.GetSegments(); active.IsEmpty() && firstSegment == s.writer.ID().Number && !s.writer.IsOpen() {
		return nil
	}
	return s.freezeActive()
}

// maxMemtableUsage is how far small commits may overfill the active memtable while a checkpoint runs.
const maxMemtableUsage = 1.25

// mayOverfill reports whether a commit may go on without waiting for the running checkpoint.
func (s *Store) mayOverfill() bool {
	usage, hasFrozen := s.state.GetUsage(s.options.MemtableEntries)
	return hasFrozen && usage < maxMemtableUsage
}

// waitForMemtable is the back pressure on a catch-up. It waits outside commitMutex, so that local writes go on.
func (s *Store) waitForMemtable() {
	if usage, hasFrozen := s.state.GetUsage(s.options.MemtableEntries); hasFrozen && usage >= 1 {
		_ = s.checkpointFrozen() // A commit reports the failure once the memtable is overfull.
	}
}

// checkpointFrozen moves the frozen memtable, if any, into the index.
func (s *Store) checkpointFrozen() error {
	s.checkpointMutex.Lock()
	defer s.checkpointMutex.Unlock()
	table := s.state.GetFrozen()
	if table == nil {
		s.removeSegments(0, 0)
		return nil
	}
	firstSegment, endSegment := table.GetSegments()
	locations, firstObsolete := table.ListLocations(), endSegment
	if mergelog.ShouldRepack(locations, table.GetLogBytes()) && s.hasRoomToRepack(locations) {
		// Segments with a damaged record are kept as they are, and the record is repaired later.
		// The journal can repair a pack of unreplicated writes without a peer, if it has no other block.
		repacked, err := s.log.Repack(firstSegment, locations, s.View().Replication.Unreplicated)
		if err == nil {
			locations, firstObsolete = repacked, firstSegment
		} else if !errors.Is(err, ErrDamaged) {
			return fmt.Errorf("repack the merge log: %w", err)
		}
	}
	if err := s.state.WriteCheckpoint(locations, firstObsolete); err != nil {
		return err
	}
	s.removeSegments(firstObsolete, endSegment)
	return nil
}

// removeSegments removes checkpointed segments, now or in a later call. The caller holds checkpointMutex.
func (s *Store) removeSegments(first, end uint64) {
	for number := first; number < end; number++ {
		s.obsoleteSegments = append(s.obsoleteSegments, number)
	}
	if len(s.obsoleteSegments) == 0 || s.syncIndex() != nil {
		return
	}
	// Windows does not remove a file that a reader has open.
	s.obsoleteSegments = slices.DeleteFunc(s.obsoleteSegments, func(number uint64) bool {
		err := s.options.FS.Remove(s.files.GetPath(mergelog.FileID{Number: number}))
		return err == nil || errors.Is(err, fs.ErrNotExist)
	})
}

// syncIndex precedes whatever relies on the durability of an index run. Maintenance retries a failure.
func (s *Store) syncIndex() error {
	err := s.index.Sync()
	if err != nil {
		s.background.requestMaintenance()
	}
	return err
}
