package store

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/index"
)

// Recovery moves the log files that replay cannot use to the salvage directory,
// and ingests their valid packs as if a peer had sent them: those above a lost
// block stay staged until it returns. Damage after the checkpoint moves the
// segments from there on; a corrupt index moves every file. Each step can be
// repeated, and the directory exists until the last one.
const (
	salvageDirectoryName = "salvage"
	// rebuildFileName marks the index as corrupt until it has been removed.
	rebuildFileName = "REBUILD"
)

// SalvagedSetting is set when Open or Rebuild has salvaged the log. Log positions have then
// changed, and blocks that were visible may be gone. Whoever acts on it deletes it.
const SalvagedSetting = "salvaged"

// openFiles opens the index, replays the log, and recovers from damage to either.
func (s *Store) openFiles(ctx context.Context) error {
	isCorrupt, err := s.hasEntry(rebuildFileName)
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
	if err := s.discardIndex(); err != nil {
		return fmt.Errorf("discard the corrupt index: %w", err)
	}
	return s.openIndexAndLog(ctx)
}

func (s *Store) hasEntry(name string) (bool, error) {
	_, err := s.fs.Stat(s.getPath(name))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

func (s *Store) openIndexAndLog(ctx context.Context) (err error) {
	logNames, err := listIfPresent(s.fs, s.getLogDirectory())
	if err = errors.Join(err, fileutil.MakeDirectory(s.fs, s.getLogDirectory()), fileutil.MakeDirectory(s.fs, s.getPath(indexDirectoryName))); err != nil {
		return err
	}
	options := s.makeIndexOptions()
	options.MustExist, options.OnCorruption = len(logNames) > 0, s.reportIndexDamage
	if s.index, err = index.Open(options); err != nil {
		return err
	}
	loaded, err := s.load(0)
	if err == nil {
		s.install(loaded, 0)
		err = errors.Join(s.loadValueEnd(), s.loadDamage())
	}
	if err == nil {
		err = s.recoverLog(ctx, loaded)
	}
	if err != nil {
		return errors.Join(err, s.log.close(), s.index.Close())
	}
	return nil
}

func (s *Store) discardIndex() error {
	names, err := listIfPresent(s.fs, s.getLogDirectory())
	if err = errors.Join(err, s.markForRebuild()); err == nil {
		err = s.moveToSalvage(names, "")
	}
	if err == nil {
		err = errors.Join(s.fs.RemoveAll(s.getPath(indexDirectoryName)), fileutil.SyncDirectory(s.fs, s.options.Directory))
	}
	if err != nil {
		return err
	}
	s.indexDamage.Store(nil)
	s.indexDamaged = make(chan struct{})
	s.cache, s.obsoleteSegments = newPackCache(s.options.CacheBytes), nil
	return errors.Join(s.fs.Remove(s.getPath(rebuildFileName)), fileutil.SyncDirectory(s.fs, s.options.Directory))
}

// moveToSalvage moves log files to the salvage directory, and copies one there unless copiedName is empty.
func (s *Store) moveToSalvage(names []string, copiedName string) error {
	existing, err := listIfPresent(s.fs, s.getPath(salvageDirectoryName))
	if err = errors.Join(err, fileutil.MakeDirectory(s.fs, s.getPath(salvageDirectoryName))); err != nil {
		return err
	}
	// An interrupted recovery may have left other files of the same names.
	getTarget := func(name string) string {
		for slices.Contains(existing, name) {
			name += "+"
		}
		return s.getPath(salvageDirectoryName, name)
	}
	if copiedName != "" {
		err = fileutil.LinkOrCopy(s.fs, s.getPath(logDirectoryName, copiedName), getTarget(copiedName))
	}
	for i := len(names) - 1; i >= 0 && err == nil; i-- {
		err = s.fs.Rename(s.getPath(logDirectoryName, names[i]), getTarget(names[i]))
	}
	if err == nil {
		err = fileutil.SyncDirectory(s.fs, s.getPath(salvageDirectoryName))
	}
	if err != nil {
		return err
	}
	return fileutil.SyncDirectory(s.fs, s.getLogDirectory())
}

// recoverLog cuts the log at its damage, if any, and ingests the salvage directory, if any.
func (s *Store) recoverLog(ctx context.Context, loaded *loadedState) error {
	if loaded.damage == nil && s.values.end.Load() > s.frontier.end {
		loaded.damage = fmt.Errorf("%w: the log ends at position %d, and had reached %d", ErrDamaged, s.frontier.end, s.values.end.Load())
	}
	// The blocks past the cut have removed the values that they superseded, and a pruned log cannot supply those again.
	if loaded.damage != nil && s.values.end.Load() > s.frontier.end && s.frontier.horizon.End > 0 {
		return fmt.Errorf("%w: it is ahead of a pruned log: %w", index.ErrCorrupt, loaded.damage)
	}
	if loaded.damage != nil {
		s.options.Logger.Error("the end of the log is damaged; salvaging its valid records", "error", loaded.damage)
		numbers, err := s.listSegments(s.log.id.number)
		var names []string
		for _, number := range numbers {
			names = append(names, fileID{number: number}.getName())
		}
		cutName := ""
		if s.log.offset > 0 {
			cutName = fileID{number: s.log.id.number - 1}.getName()
		}
		if err == nil {
			err = s.moveToSalvage(names, cutName)
		}
		if err == nil {
			err = s.truncateValues(s.frontier.end)
		}
		if err != nil {
			return fmt.Errorf("cut the damaged log: %w", err)
		}
	}
	if isPending, err := s.hasEntry(salvageDirectoryName); isPending {
		if err := s.ingestSalvage(ctx); err != nil {
			return fmt.Errorf("salvage the log: %w", err)
		}
	} else if err != nil {
		return err
	}
	orphanNames, err := listIfPresent(s.fs, s.getPath(orphanDirectoryName))
	s.hasOrphans.Store(len(orphanNames) > 0)
	return err
}

func (s *Store) ingestSalvage(ctx context.Context) error {
	names, err := listIfPresent(s.fs, s.getPath(salvageDirectoryName))
	// This commit starts a segment, whose header excludes the damage from later replays.
	if err = errors.Join(err, s.PutSettings(Setting{SalvagedSetting, present}), s.Sync()); err != nil {
		return err
	}
	recentOffsets, laterBytes := make([]int64, len(names)), int64(0)
	for i, name := range slices.Backward(names) {
		info, err := s.fs.Stat(s.getPath(salvageDirectoryName, name))
		if err != nil {
			return err
		}
		laterBytes += info.Size()
		recentOffsets[i] = laterBytes - recentLogBytes
	}
	for i, name := range names {
		path := s.getPath(salvageDirectoryName, name)
		if err := errors.Join(s.ingestFile(ctx, path, recentOffsets[i]), s.Sync()); err != nil {
			return err
		}
		// Removing each file in turn needs little more space than the log had.
		if err := s.fs.Remove(path); err != nil {
			return err
		}
	}
	return errors.Join(s.fs.RemoveAll(s.getPath(salvageDirectoryName)), fileutil.SyncDirectory(s.fs, s.options.Directory))
}

// ingestFile ingests the valid packs of a file. Those after recentOffset are within recentLogBytes of the log's end.
func (s *Store) ingestFile(ctx context.Context, path string, recentOffset int64) (err error) {
	file, size, err := s.openLogFile(path)
	if err != nil {
		return err
	}
	defer file.Close()
	orphans := orphanWriter{store: s}
	defer func() { err = errors.Join(err, orphans.close()) }()
	for offset := int64(segmentHeaderBytes); ; {
		c, _, err := findCommit(file, &offset, size)
		if c == nil || ctx.Err() != nil {
			return errors.Join(err, ctx.Err())
		}
		if c.merged == nil {
			continue
		}
		if err := s.withCommitLock(func() error {
			result, err := s.ingest(c.merged.Pack, ingestOrigin{local: c.local}, s.options.Now())
			for isDue := true; isDue && err == nil; {
				isDue, err = s.sweepStaging()
			}
			if err != nil || result.Merged == c.merged.Len() {
				return err
			}
			return orphans.add(c, offset > recentOffset)
		}); err != nil {
			return err
		}
	}
}
