package store

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// maxCachedCommitBytes is the largest pack that a commit puts in the cache.
// Subscribers and watchers read live packs at once; catch-up packs would only evict them.
const maxCachedCommitBytes = pack.SmallBytes

var errCommitsDiscarded = fmt.Errorf("%w: an fsync failed while this write was in progress", ErrStorage)

// withCommitLock runs change against the latest state.
func (s *Store) withCommitLock(change func() error) error {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	if err := s.reloadAfterFailedSync(); err != nil {
		return s.reportFailure(err)
	}
	return change()
}

// withGeneration is withCommitLock for a change that relies on earlier commits, which were made in generation.
func (s *Store) withGeneration(generation uint64, change func() error) error {
	return s.withCommitLock(func() error {
		if s.latest.Generation != generation {
			return errCommitsDiscarded
		}
		return change()
	})
}

// syncGeneration is Sync for commits that were made in generation. Sync alone succeeds once a failed fsync has discarded them.
func (s *Store) syncGeneration(generation uint64) error {
	target := s.GetLatestView()
	if target.Generation != generation {
		return errCommitsDiscarded
	}
	return s.syncThrough(target)
}

// makeUnknownOutcome does not wrap cause, which may be one that ErrDiskFull matches.
func makeUnknownOutcome(cause error) error {
	if errors.Is(cause, ErrOutcomeUnknown) {
		return cause
	}
	return fmt.Errorf("%w: %s", ErrOutcomeUnknown, strings.TrimPrefix(cause.Error(), ErrStorage.Error()+": "))
}

func (s *Store) reportFailure(cause error) error {
	s.MeasureSpace() // Another program may have filled the disk.
	err := cause
	if errors.Is(cause, syscall.ENOSPC) && !errors.Is(cause, ErrDiskFull) {
		err = fmt.Errorf("%w: %w", ErrDiskFull, cause)
	} else if !errors.Is(cause, ErrStorage) {
		err = fmt.Errorf("%w: %w", ErrStorage, cause)
	}
	if s.writeError.Swap(&err) == nil {
		s.options.Logger.Error("writes fail until the disk recovers", "error", cause)
	}
	return err
}

// commit writes record to the log and then applies it, so a failed write changes nothing.
// source goes to the merge hook. The caller holds commitMutex.
func (s *Store) commit(record *mergelog.Record, source any) error {
	if err := s.prepareLog(); err != nil {
		return s.reportFailure(err)
	}
	isJournaled := record.IsLocal && record.Merged != nil
	if isJournaled {
		if err := s.journal.Reserve(record.Merged.Pack, s.GetSpace().ReserveBytes/preallocationsPerReserve); err != nil {
			return s.reportFailure(err)
		}
	}
	at, err := s.writer.Write(record, s.syncedOffset.Load())
	if err != nil {
		// A write of part of a page reads that page, so a bad sector fails every write at this offset.
		// A segment without records stays open, so a dead disk causes only one new file.
		if fileutil.IsUnreadable(err) && s.writer.HasRecords() && s.Sync() == nil {
			s.closeFailedSegment()
			_ = s.prepareLog() // The new header excludes the failed record from a replay. The next commit retries a failure.
		}
		if failure := s.reportFailure(err); !isJournaled || errors.Is(err, mergelog.ErrNotWritten) {
			return failure
		}
		return makeUnknownOutcome(err)
	}
	if record.Merged != nil {
		if !record.IsLocal {
			s.remoteEnd = at.Positions.End
			if s.mergeHook != nil {
				s.mergeHook(record.Merged, source)
			}
		}
		if at.RawSize <= maxCachedCommitBytes && record.Merged.HasValues() {
			s.log.AddToCache(at, record.Merged, s.options.LiveCacheBytes)
		}
		s.cacheValues(record.Merged)
		s.state.Reserve(record.Merged)
		s.mergedCount.Add(at.Positions.Len())
		if s.background.merges.addBytes(time.Now(), at.RawSize) {
			s.index.ExtendBurst()
		}
	}
	s.mutex.Lock()
	if isJournaled {
		s.dropConfirmedSpans()
		s.own.unsynced = append(s.own.unsynced, record.Merged.Pack)
	}
	s.state.Apply(record, at, s.frontier.Apply(record))
	s.writer.Advance(at)
	s.latest = s.makeView(s.latest.Generation)
	if record.Merged != nil {
		s.latest.MergedBytes += uint64(at.RawSize)
		if record.IsLocal {
			s.latest.LocalBytes += uint64(at.RawSize)
		}
	}
	s.mutex.Unlock()
	s.recordCommitSpace(record, at.Size)
	if !s.isSyncImminent {
		s.background.requestSync()
	}
	if s.frontier.Staging.IsSweepDue() {
		s.background.requestMaintenance()
	}
	return nil
}

func (s *Store) makeView(generation uint64) *View {
	view := &View{
		End:             s.frontier.End,
		BlockCount:      max(s.frontier.End+uint64(s.frontier.CountOffset), min(s.frontier.End, 1)),
		IrregularCount:  s.irregularCount,
		Heads:           s.frontier.Heads,
		Genesis:         s.frontier.Genesis,
		StagedCount:     s.frontier.Staging.CountBlocks(),
		MissingCount:    s.frontier.Staging.CountMissing(),
		IsSweeping:      s.frontier.Staging.IsSweepDue(),
		IsRestaging:     s.frontier.Staging.IsRestaging(),
		earlierWrites:   s.frontier.Earlier.Ranges,
		localSpans:      s.frontier.Local.Spans,
		digestCache:     new(digestCache),
		History:         s.frontier.History,
		Fills:           s.frontier.Fills,
		DotlessEnd:      s.frontier.DotlessEnd,
		Purges:          s.frontier.Purges,
		SnapshotCount:   s.snapshotCount,
		CorrectionCount: s.frontier.CorrectionCount,
		Generation:      generation,
		logOffset:       s.writer.Offset(),
		superseded:      make(chan struct{}),
	}
	if s.latest != nil {
		view.sequence = s.latest.sequence + 1
		view.MergedBytes, view.LocalBytes = s.latest.MergedBytes, s.latest.LocalBytes
	}
	return view
}

// prepareLog freezes a full memtable and opens a segment if none is open.
func (s *Store) prepareLog() error {
	active := s.state.GetActive()
	isDue := active.IsFull(s.options.MemtableEntries) || active.IsDueEarly(s.options.MemtableEntries, s.background.jitter)
	if (isDue || s.GetSpace().isSegmentTooLarge(active.GetLogBytes())) && !s.mayOverfill() {
		// Waiting for the previous checkpoint is the back pressure that bounds memory.
		if err := s.checkpointFrozen(); err != nil {
			return err
		}
		if err := s.freezeActive(); err != nil {
			return err
		}
	}
	if s.writer.IsOpen() {
		return nil
	}
	// A replay from an older checkpoint might not reach the new segment, so the latest one must be durable first.
	if err := s.syncIndex(); err != nil {
		return err
	}
	writer, err := s.files.CreateFile(s.writer.ID(), s.writer.Offset())
	if err != nil {
		return err
	}
	writer.LimitPreallocation(s.GetSpace().ReserveBytes / preallocationsPerReserve)
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.writer = writer
	s.syncedOffset.Store(writer.Offset())
	return nil
}

// freezeActive hands the active memtable to the next checkpoint. No memtable may be frozen.
func (s *Store) freezeActive() error {
	if err := s.Sync(); err != nil {
		return err
	}
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	closed := s.writer
	_ = closed.Close() // Its records are durable. Readers do not wait for this system call either.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.writer = closed
	s.state.Freeze(s.frontier.AppendCheckpoint(nil), closed.ID().Number)
	s.background.requestMaintenance()
	return nil
}

// Sync makes all commits so far durable and visible.
func (s *Store) Sync() error {
	s.mutex.RLock()
	target := s.latest
	s.mutex.RUnlock()
	err := s.syncThrough(target)
	if err == nil && s.journal.Sync() != nil {
		s.background.requestMaintenance() // It retries, and the log has the blocks meanwhile.
	}
	return err
}

// syncThrough returns once target is durable. Concurrent callers share one fsync.
func (s *Store) syncThrough(target *View) error {
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	durable := s.View()
	if durable.Generation != target.Generation {
		return errCommitsDiscarded
	}
	if durable.sequence >= target.sequence {
		return nil
	}
	s.mutex.RLock()
	latest, local, syncer, err := s.latest, s.own.unsynced, s.writer.GetSyncer(), s.syncError
	s.mutex.RUnlock()
	if err != nil {
		return err
	}
	if err := syncer.Sync(); err != nil {
		err = s.reportFailure(fmt.Errorf("fsync the merge log: %w", err))
		s.mutex.Lock()
		s.syncError = err
		s.mutex.Unlock()
		return err
	}
	s.syncedOffset.Store(latest.logOffset)
	if s.writeError.Swap(nil) != nil {
		s.options.Logger.Info("writes succeed again")
	}
	if len(local) > 0 {
		s.mutex.Lock()
		s.own.unsynced = slices.Clone(s.own.unsynced[len(local):])
		s.mutex.Unlock()
	}
	s.publish(latest, local...)
	return nil
}

// publish shows view, whose new local packs are local. The journal numbers those first, since a peer may confirm them at once.
// The caller holds syncMutex.
func (s *Store) publish(view *View, local ...*pack.Pack) {
	if s.publishHook != nil {
		s.publishHook(view.End)
	}
	s.publishMutex.Lock()
	defer s.publishMutex.Unlock()
	for _, p := range local {
		s.journal.Add(p)
	}
	s.publishLocked(view)
}

func (s *Store) publishLocked(view *View) {
	view.Replication = s.makeReplication(view)
	if previous := s.view.Swap(view); previous != nil {
		close(previous.superseded)
	}
}

// closeFailedSegment ends the open segment before a record whose write has failed. The caller holds commitMutex, and has synced the earlier records.
func (s *Store) closeFailedSegment() {
	s.checkpointMutex.Lock()
	defer s.checkpointMutex.Unlock()
	s.discardTail(s.writer.Offset())
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	closed := s.writer
	_ = closed.Close() // Its records are durable.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.writer = closed
}

// discardTail erases the records of the open segment from validLength on, now or in maintenance. The caller holds checkpointMutex.
func (s *Store) discardTail(validLength int64) {
	s.discardedTails = append(s.discardedTails, &mergelog.DiscardedTail{File: s.writer.ID(), ValidLength: validLength})
	if s.eraseDiscardedTails() != nil {
		s.background.requestMaintenance() // A bad sector in this segment must not block writes to the next.
	}
}

// eraseDiscardedTails keeps the tails whose erasure fails for its next call. The caller holds checkpointMutex.
func (s *Store) eraseDiscardedTails() (err error) {
	s.discardedTails = slices.DeleteFunc(s.discardedTails, func(tail *mergelog.DiscardedTail) bool {
		eraseError := s.files.EraseTail(tail)
		if eraseError != nil {
			err = fmt.Errorf("erase the failed writes in %s: %w", tail.File.GetName(), eraseError)
		}
		return eraseError == nil
	})
	return err
}

// reloadAfterFailedSync discards the commits that a failed fsync covered, by
// replaying the log up to the last successful one. The caller holds commitMutex.
func (s *Store) reloadAfterFailedSync() error {
	s.mutex.RLock()
	failed := s.syncError != nil
	s.mutex.RUnlock()
	if !failed {
		return nil
	}
	s.checkpointMutex.Lock()
	s.syncMutex.Lock()
	loaded, err := s.load(s.syncedOffset.Load())
	isDamaged := err == nil && loaded.Damage != nil
	if isDamaged {
		err = loaded.Damage
	}
	if shown := s.View().End; err == nil && loaded.frontier.End < shown {
		err = fmt.Errorf("the log has only %d of its %d blocks, since files have been deleted: restart the node", loaded.frontier.End, shown)
	}
	if err == nil {
		s.discardTail(s.syncedOffset.Load())
		s.mutex.Lock()
		_ = s.writer.Close() // Its unsynced records are being discarded.
		s.install(loaded, s.latest.Generation+1)
		s.mutex.Unlock()
	}
	s.syncMutex.Unlock()
	s.checkpointMutex.Unlock()
	if isDamaged {
		_, _, _ = s.log.ReadUncached(loaded.frontier.End, mergelog.DecodePayload) // It adds the pack at the cut to the damaged set.
		s.reportIndexDamage(err)
	}
	if err != nil {
		return err
	}
	// The new segment's header excludes the discarded records from any later replay.
	return s.prepareLog()
}
