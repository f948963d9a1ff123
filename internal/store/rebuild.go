package store

import (
	"context"
	"errors"
	"fmt"

	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/index"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
	"github.com/norvane/dagkv/internal/store/recovery"
)

// SalvagedSetting is set when Open or Rebuild has salvaged the log. Log positions have then
// changed, and blocks that were visible may be gone. Whoever acts on it deletes it.
const SalvagedSetting = "salvaged"

// reportIndexDamage asks the store's owner for a Rebuild.
func (s *Store) reportIndexDamage(cause error) {
	err := fmt.Errorf("%w: a part of the index is unreadable, and the node will rebuild it: %w", ErrDamaged, cause)
	if s.indexDamage.CompareAndSwap(nil, &err) {
		s.options.Logger.Error("the index is corrupt and will be rebuilt", "error", cause)
		// The next Open may be offline, and must not discard the state behind a horizon then.
		if view := s.View(); view != nil && view.Horizon.End == 0 {
			_ = recovery.NewSalvage(s.directory).MarkIndexCorrupt() // Otherwise the next run finds the damage again.
		}
		close(s.indexDamaged)
	}
}

// IndexDamaged returns a channel that is closed once the store needs a Rebuild.
func (s *Store) IndexDamaged() <-chan struct{} { return s.indexDamaged }

// HasDamagedIndex reports whether the store needs a Rebuild.
func (s *Store) HasDamagedIndex() bool { return s.indexDamage.Load() != nil }

// ClassifyError returns the ErrDamaged that names the remedy if a damaged index caused err, and otherwise err.
func (s *Store) ClassifyError(err error) error {
	if damage := s.indexDamage.Load(); damage != nil && (index.IsCorruption(err) || fileutil.IsUnreadable(err)) {
		return *damage
	}
	return err
}

// Rebuild closes the files of s, rebuilds the index from the log, and passes the new store to accept. Like Close, it
// must be the only user of s. After a success, the new store holds the directory's lock, and s must not be closed.
// After a failure, s keeps the lock until Close, WriteError has the cause, and another Rebuild resumes.
func (s *Store) Rebuild(ctx context.Context, accept func(*Store) error) (err error) {
	defer func() {
		if err != nil {
			failure := fmt.Errorf("rebuild the damaged index: %w", err)
			s.indexDamage.Store(&failure)
		}
	}()
	if !s.hasClosedFiles {
		if err := recovery.NewSalvage(s.directory).MarkIndexCorrupt(); err != nil {
			return err
		}
		_ = s.closeFiles() // It reports the damage again. Acknowledged commits are durable.
	}
	next := newStore(s.options)
	next.lock = s.lock
	if err = next.start(ctx); err == nil {
		next.mergedCount.Store(0) // s has counted those blocks.
		if err = accept(next); err != nil {
			err = errors.Join(err, next.closeFiles())
		}
	}
	return next.ClassifyError(err)
}

// openFiles opens the index, replays the log, and recovers from damage to either.
func (s *Store) openFiles(ctx context.Context) error {
	salvage := recovery.NewSalvage(s.directory)
	isCorrupt, err := salvage.IsIndexCorrupt()
	if err == nil && !isCorrupt {
		err = s.openIndexAndLog(ctx)
		isCorrupt = errors.Is(err, index.ErrCorrupt) || err != nil && s.HasDamagedIndex()
	}
	if !isCorrupt {
		return err
	}
	if err != nil {
		s.reportIndexDamage(err)
	}
	s.options.Logger.Warn("rebuilding the index from the log")
	if err := salvage.DiscardIndex(); err != nil {
		return fmt.Errorf("discard the corrupt index: %w", err)
	}
	s.indexDamage.Store(nil)
	s.indexDamaged, s.obsoleteSegments = make(chan struct{}), nil
	return s.openIndexAndLog(ctx)
}

// recoverLog cuts the log at its damage, if any, and ingests the salvage directory, if any.
func (s *Store) recoverLog(ctx context.Context, damage error) error {
	salvage := recovery.NewSalvage(s.directory)
	if damage == nil && s.state.GetCopiedEnd() > s.frontier.End {
		damage = fmt.Errorf("%w: the log ends at position %d, and had reached %d", ErrDamaged, s.frontier.End, s.state.GetCopiedEnd())
	}
	// The blocks past the cut have removed the values that they superseded, and a pruned log cannot supply those again.
	if damage != nil && s.state.GetCopiedEnd() > s.frontier.End && s.frontier.Horizon.End > 0 {
		return fmt.Errorf("%w: it is ahead of a pruned log: %w", index.ErrCorrupt, damage)
	}
	if damage != nil {
		s.options.Logger.Error("the end of the log is damaged; salvaging its valid records", "error", damage)
		err := salvage.CutLog(&s.writer)
		if err == nil {
			err = s.state.TruncateValues(s.frontier.End)
		}
		if err != nil {
			return fmt.Errorf("cut the damaged log: %w", err)
		}
	}
	if isPending, err := salvage.IsPending(); isPending {
		if err := s.ingestSalvage(ctx, salvage); err != nil {
			return fmt.Errorf("salvage the log: %w", err)
		}
	} else if err != nil {
		return err
	}
	orphanNames, err := s.getOrphanFiles().List()
	s.hasOrphans.Store(len(orphanNames) > 0)
	return err
}

func (s *Store) ingestSalvage(ctx context.Context, salvage recovery.Salvage) error {
	// This commit starts a segment, whose header excludes the damage from later replays.
	if err := errors.Join(s.PutSettings(Setting{SalvagedSetting, keyspace.Present}), s.Sync()); err != nil {
		return err
	}
	return salvage.Drain(func(records *mergelog.RecordScanner, remainingBytes int64) error {
		return errors.Join(s.ingestFile(ctx, records, remainingBytes-recentLogBytes), s.Sync())
	})
}

// ingestFile ingests the valid packs of a file. Those after recentOffset are within recentLogBytes of the log's end.
func (s *Store) ingestFile(ctx context.Context, records *mergelog.RecordScanner, recentOffset int64) (err error) {
	orphans := orphanWriter{store: s}
	defer func() { err = errors.Join(err, orphans.close()) }()
	for {
		record, err := records.Next()
		if record == nil || ctx.Err() != nil {
			return errors.Join(err, ctx.Err())
		}
		if record.Merged == nil {
			continue
		}
		if err := s.withCommitLock(func() error {
			result, err := s.ingest(record.Merged.Pack, ingestOrigin{local: record.IsLocal}, s.options.Now())
			for isDue := true; isDue && err == nil; {
				isDue, err = s.sweepStaging()
			}
			if err != nil || result.Merged == record.Merged.Len() || records.IsCopyFile && result.Duplicates == record.Merged.Len() {
				return err
			}
			return orphans.add(record, records.Offset > recentOffset)
		}); err != nil {
			return err
		}
	}
}
