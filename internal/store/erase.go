package store

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/norvane/dagkv/internal/store/state"
)

// Pruning removes a superseded value from the log and the value cache. An erasure removes its other copies: in fills, in staged
// packs, in the journal, in layer files and in the tables of the index. See journal/erasure.md.

// Erasure is the progress of one. Its zero value is the start.
type Erasure struct {
	stagedCursor uint64
	// collection is set once the stored copies are removed.
	collection *state.Collection
	// The compaction continues at compactionStart once isCompacting.
	isCompacting    bool
	compactionStart []byte
}

// EndLogFile checkpoints the log, and returns a position that covers all earlier commits and that no log file spans.
func (s *Store) EndLogFile() (end uint64, err error) {
	err = s.Checkpoint()
	return s.state.GetCheckpointEnd(), err
}

// ProposePruneBelow returns the longest prefix up to end, a result of EndLogFile, that has no unreplicated write.
// Its End is 0 if all of it is pruned already.
func (s *Store) ProposePruneBelow(end uint64) (Prefix, error) {
	view := s.View()
	if end = min(end, view.Replication.ReplicatedEnd); end <= view.GetPrunedEnd() {
		return Prefix{}, nil
	}
	return s.readExactPrefix(end)
}

// Erase does one step of removing from all files the values that pruned blocks have superseded, and reports whether there is more.
// A table that an open Scanner or Pin reads is removed when that closes. It runs on the goroutine of FreeDeadBytes.
func (s *Store) Erase(ctx context.Context, progress *Erasure) (more bool, err error) {
	if progress.collection == nil {
		if more, err := s.removeStoredCopies(progress); more || err != nil {
			return err == nil, err
		}
		s.isErasureIncomplete.Store(true)
		s.eraseOtherFiles()
		progress.collection = s.newCollection(true)
	}
	if !progress.isCompacting {
		more, err := s.stepCollection(progress.collection)
		if !more && err == nil && progress.collection.HasKeptFiles() {
			err = fmt.Errorf("%w: the live values of %d bytes of layer files do not fit into the index", ErrDiskFull, s.layers.MeasureFiles())
		}
		if err != nil {
			progress.collection = s.newCollection(true)
		}
		if more || err != nil {
			return more, err
		}
		progress.isCompacting = true
	}
	s.space.copyMutex.Lock()
	defer s.space.copyMutex.Unlock()
	// A deletion that has reached the bottom level has removed its value.
	usage := s.index.MeasureUsage()
	if usage.UpperBytes == 0 {
		return false, s.syncIndex()
	}
	if remaining, fits := subtractCompaction(s.MeasureSpace(), usage, s.state.GetDeletedBytes()); !fits {
		return false, fmt.Errorf("%w: a compaction of the index would leave %d bytes", ErrDiskFull, remaining.AvailableBytes)
	}
	// The pruning has just added runs, and the caller's other maintenance must not wait for the pause after them.
	next, err := s.index.CompactUrgently(ctx, progress.compactionStart)
	if err == nil {
		progress.compactionStart = next
	}
	return next != nil, err
}

// RetryErasure repeats the removals that have failed. It reports whether no file remains that Erase should have removed.
func (s *Store) RetryErasure() (isComplete bool) {
	s.eraseOtherFiles()
	return s.index.RetryRemovals() && s.removeAbandonedLinks() && !s.isErasureIncomplete.Load() && !s.HasRetiredFiles()
}

// ResumeErasure makes RetryErasure repeat the removals that have failed in an earlier run.
func (s *Store) ResumeErasure() { s.isErasureIncomplete.Store(true) }

// eraseOtherFiles erases what is outside the store, if that is due.
func (s *Store) eraseOtherFiles() {
	if s.isErasureIncomplete.Load() {
		s.isErasureIncomplete.Store(errors.Join(s.eraseRetired(), s.eraseReplacedDirectories()) != nil)
	}
}

// removeStoredCopies does one step of the part of Erase that precedes the compaction.
func (s *Store) removeStoredCopies(progress *Erasure) (more bool, err error) {
	err = s.withCommitLock(func() (err error) {
		if more, err = s.removeObsoleteFill(); more || err != nil {
			return err
		}
		// A pack stays staged as long as one of its blocks does.
		record, hasMorePacks, err := s.getStagingReader().MakeTrim(s.frontier.Staging.GetCounters(), &progress.stagedCursor)
		if more = hasMorePacks; record != nil {
			return s.commit(record, nil)
		}
		return err
	})
	if more || err != nil {
		return more, err
	}
	// The fill of a hole that starts the log does not become obsolete until a later block is pruned.
	view := s.GetLatestView()
	if slices.ContainsFunc(view.Fills, func(fill Fill) bool { return fill.Hole.End <= view.GetPrunedEnd() && fill.ByteCount > 0 }) {
		return s.DropFills()
	}
	if err := errors.Join(s.Checkpoint(), s.syncIndex(), s.valueCache.RemoveBelow(s.View().GetPrunedEnd())); err != nil {
		return false, err
	}
	if more, err := s.cleanPruned(); more || err != nil {
		return more, err
	}
	if err := s.trimStagedCopies(); err != nil {
		return false, err
	}
	end, err := s.findRemovableEnd(true)
	if err != nil {
		return false, err
	}
	return false, s.journal.Erase(end)
}

// MeasureFiles returns the size of the log's files, of the index's tables with the adopted layers, and of the value cache.
func (s *Store) MeasureFiles() (logBytes, indexBytes, cacheBytes int64, err error) {
	logBytes, err = s.measureLog()
	return logBytes, s.index.MeasureUsage().TotalBytes + s.layers.MeasureFiles(), s.valueCache.GetSize(), err
}

func (s *Store) measureLog() (size int64, err error) {
	names, err := s.files.List()
	for _, name := range names {
		if info, err := s.options.FS.Stat(s.files.Join(name)); err == nil {
			size += info.Size()
		}
	}
	return size, err
}
