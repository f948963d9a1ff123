package store

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/defect"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/pack"
)

// maxCachedCommitBytes is the largest pack that a commit puts in the cache.
// Subscribers and watchers read live packs at once; catch-up packs would only evict them, and may be borrowed.
const maxCachedCommitBytes = pack.SmallBytes

// withCommitLock runs change against the latest state.
func (s *Store) withCommitLock(change func() error) error {
	s.commitMutex.Lock()
	defer s.commitMutex.Unlock()
	if err := s.reloadAfterFailedSync(); err != nil {
		return s.reportFailure(err)
	}
	return change()
}

func (s *Store) reportFailure(cause error) error {
	err := cause
	if !errors.Is(err, ErrStorage) {
		err = fmt.Errorf("%w: %w", ErrStorage, cause)
	}
	if s.writeError.Swap(&err) == nil {
		s.options.Logger.Error("writes fail until the disk recovers", "error", cause)
	}
	return err
}

// commit writes c to the log and then applies it, so a failed write changes nothing.
// source goes to the merge hook. The caller holds commitMutex.
func (s *Store) commit(c *commit, source any) error {
	if err := s.prepareLog(); err != nil {
		return s.reportFailure(err)
	}
	at, err := s.log.write(c, s.syncedOffset.Load())
	if err != nil {
		return s.reportFailure(err)
	}
	if c.merged != nil {
		if !c.local {
			if s.remoteEnd = at.positions.End; s.mergeHook != nil {
				s.mergeHook(c.merged, source)
			}
		}
		if at.rawSize <= maxCachedCommitBytes && c.merged.HasValues() {
			s.cache.add(at, c.merged, s.options.LiveCacheBytes)
		}
		if c.merged.Len() >= minCatchUpPackBlocks {
			s.active.reserveSlots(&s.mutex)
		}
		s.mergedCount.Add(at.positions.Len())
		s.values.pendingBytes.Add(int64(at.rawSize))
	}
	s.mutex.Lock()
	applyCommit(s.frontier, s.active, c, at)
	s.log.offset += int64(at.size)
	s.latest = s.makeView(s.latest.Generation)
	s.mutex.Unlock()
	if !s.isSyncImminent {
		s.background.requestSync()
	}
	if s.frontier.staging.cursor != noStagedPack {
		s.background.requestMaintenance()
	}
	return nil
}

// applyCommit is the only code that changes a frontier or a memtable, for new commits and for replay.
func applyCommit(f *frontier, table *memtable, c *commit, at location) {
	if c.merged != nil {
		f.applyMerge(c.merged, c.local)
		table.applyMerge(c.merged, at)
		if interval := f.end / prefixHeadsInterval; interval > c.merged.First/prefixHeadsInterval {
			value := codec.AppendUints(nil, f.end, uint64(len(f.heads)))
			for _, head := range f.heads {
				value = codec.AppendUints(value, f.end-head.Position)
			}
			table.applyMutation(mutation{makeNumberKey(prefixPrefixHeads, interval), value})
		}
	}
	for _, change := range c.mutations {
		f.applyMutation(change)
		table.applyMutation(mutation{change.key, bytes.Clone(change.value)})
	}
	table.recordCount++
	table.logBytes += at.size
}

func (s *Store) makeView(generation uint64) *View {
	view := &View{
		End:           s.frontier.end,
		Heads:         s.frontier.heads,
		Genesis:       s.frontier.genesis,
		StagedCount:   s.frontier.staging.blockCount,
		MissingCount:  len(s.frontier.missing),
		IsSweeping:    s.frontier.staging.cursor != noStagedPack,
		Replication:   s.frontier.replication,
		Horizon:       s.frontier.horizon,
		SnapshotCount: s.snapshotCount,
		Generation:    generation,
		logOffset:     s.log.offset,
		superseded:    make(chan struct{}),
	}
	if s.latest != nil {
		view.sequence = s.latest.sequence + 1
	}
	return view
}

// prepareLog freezes a full memtable and opens a segment if none is open.
func (s *Store) prepareLog() error {
	isDue := s.active.isFull(s.options.MemtableEntries) || s.active.isDueEarly(s.options.MemtableEntries, s.background.jitter)
	if isDue && !s.mayOverfill() {
		// Waiting for the previous checkpoint is the back pressure that bounds memory.
		if err := s.checkpointFrozen(); err != nil {
			return err
		}
		if err := s.freezeActive(); err != nil {
			return err
		}
	}
	if s.log.file != nil {
		return nil
	}
	// A replay finds this segment from the checkpoint in memory, and maybe not from an earlier one.
	if err := s.syncIndex(); err != nil {
		return err
	}
	writer, err := s.createLogFile(s.log.id, s.log.offset)
	if err != nil {
		return err
	}
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.log = writer
	s.syncedOffset.Store(writer.offset)
	return nil
}

// freezeActive hands the active memtable to the next checkpoint. No memtable may be frozen.
func (s *Store) freezeActive() error {
	if err := s.Sync(); err != nil {
		return err
	}
	next := newMemtable(s.frontier.end, 0)
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	closed := s.log
	_ = closed.close() // Its records are durable. Readers do not wait for this system call either.
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.log, next.firstSegment = closed, closed.id.number
	s.active.freeze(s.frontier, next.firstSegment)
	s.frozen, s.active = s.active, next
	s.background.requestMaintenance()
	return nil
}

// Sync makes all commits so far durable and visible.
func (s *Store) Sync() error {
	s.mutex.RLock()
	target := s.latest
	s.mutex.RUnlock()
	return s.syncThrough(target)
}

// syncThrough returns once target is durable. Concurrent callers share one fsync.
func (s *Store) syncThrough(target *View) error {
	s.syncMutex.Lock()
	defer s.syncMutex.Unlock()
	durable := s.View()
	if durable.Generation != target.Generation {
		return fmt.Errorf("%w: an fsync failed while this write was in progress", ErrStorage)
	}
	if durable.sequence >= target.sequence {
		return nil
	}
	s.mutex.RLock()
	latest, file, err := s.latest, s.log.file, s.syncError
	s.mutex.RUnlock()
	if err != nil {
		return err
	}
	// A failed fsync may have dropped its pages, so it is never retried.
	if !defect.IsEnabled(defect.NoFsync) {
		err = file.SyncData()
	}
	if err == nil && fileutil.IsDeleted(file) {
		err = errors.New("its file has been deleted")
	}
	if err != nil {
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
	s.publish(latest)
	return nil
}

func (s *Store) publish(view *View) {
	if previous := s.view.Swap(view); previous != nil {
		close(previous.superseded)
	}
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
	isDamaged := err == nil && loaded.damage != nil
	if isDamaged {
		err = loaded.damage
	}
	if shown := s.View().End; err == nil && loaded.frontier.end < shown {
		err = fmt.Errorf("the log has only %d of its %d blocks, since files have been deleted: restart the node", loaded.frontier.end, shown)
	}
	if err == nil {
		s.mutex.Lock()
		_ = s.log.close() // Its unsynced records are being discarded.
		s.install(loaded, s.latest.Generation+1)
		s.mutex.Unlock()
	}
	s.syncMutex.Unlock()
	s.checkpointMutex.Unlock()
	if isDamaged {
		_, _ = s.readUncached(loaded.frontier.end, DepthPayload) // It adds the pack at the cut to the damaged set.
		s.reportIndexDamage(err)
	}
	if err != nil {
		return err
	}
	// The new segment's header excludes the discarded records from any later replay.
	return s.prepareLog()
}
