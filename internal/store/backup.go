package store

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store/archive"
	"github.com/norvane/dagkv/internal/store/layerset"
	"github.com/norvane/dagkv/internal/store/layout"
	"github.com/norvane/dagkv/internal/store/mergelog"
	"github.com/norvane/dagkv/internal/store/recovery"
)

// CheckFiles checks the checksums of the log, the layer files and the index on disk, since a backup copies their bytes.
// It restores a damaged record that has a second copy, and reports any other damage for repair.
func (s *Store) CheckFiles(ctx context.Context) error {
	if err := s.GetMigrationError(); err != nil {
		return err
	}
	if s.isInReleasedHole(s.View().GetPrunedEnd()) {
		return fmt.Errorf("%w: the removal of a pruned log file is not committed yet", ErrDiskFull)
	}
	if err := s.repairUnreplicated(ctx); err != nil {
		return fmt.Errorf("check the log: %w", err)
	}
	for position, end := uint64(0), s.View().End; position < end; {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		_, at, err := s.log.ReadUncached(position, mergelog.DecodePayload)
		if hole, _ := s.View().FindNextHole(position); hole.Contains(position) {
			position = hole.End
			continue
		}
		if err != nil {
			return fmt.Errorf("check the log: %w", err)
		}
		position = at.Positions.End
	}
	// A restored store replays the segments, so a damaged one must move behind the checkpoint.
	err := s.checkSegments()
	if errors.Is(err, ErrDamaged) {
		err = s.checkpointDamage(err)
	}
	if err = errors.Join(err, s.checkJournal(ctx)); err != nil {
		return fmt.Errorf("check the log: %w", err)
	}
	return errors.Join(s.layers.CheckFiles(ctx), s.index.CheckTables(ctx))
}

// checkSegments returns ErrDamaged if the next Open could not replay the segments after the checkpoint.
func (s *Store) checkSegments() error {
	s.checkpointMutex.Lock()
	defer s.checkpointMutex.Unlock()
	checkpoint, err := s.state.ReadCheckpoint()
	if err != nil {
		return err
	}
	s.mutex.RLock()
	end := s.writer.GetLogEnd()
	s.mutex.RUnlock()
	return s.files.CheckSegments(checkpoint.FirstSegment, s.state.GetCheckpointEnd(), end)
}

// checkpointDamage saves the effects of a damaged segment while they are in memory.
func (s *Store) checkpointDamage(damage error) error {
	s.options.Logger.Warn("a log record is damaged; a checkpoint replaces it", "error", damage)
	return errors.Join(s.Checkpoint(), s.syncIndex())
}

// StartBackup links the files of the store. Commits wait only for the links of the index.
func (s *Store) StartBackup() (*Backup, error) {
	links, err := recovery.FindReplaceable(s.directory, layout.BackupDirectoryName)
	if err != nil {
		return nil, fmt.Errorf("%w: start backup: %w", ErrStorage, err)
	}
	backup := archive.NewBackup(s.storeDirectory, links.Current)
	backup.OnFailedClose = func(links layout.Directory) { s.abandonedLinks.Store(links.Path, links) }
	var names []string
	var unlock func()
	err = s.withCommitLock(func() (err error) {
		if err := s.Sync(); err != nil {
			return err
		}
		// The next write draws a new writer. A restored copy then has all blocks of its writers, and cannot be taken for a clone.
		s.lastLocal = block.Link{}
		// No log file is removed while checkpointMutex is held.
		s.checkpointMutex.Lock()
		unlock = s.checkpointMutex.Unlock
		if s.writer.IsOpen() {
			backup.SetOpenSegment(s.writer.ID().GetName(), s.writer.Offset())
		}
		names, err = s.files.List()
		return errors.Join(err, s.linkLayers(backup), backup.LinkIndex(s.index), s.journal.LinkFiles(backup.GetLinkDirectory()))
	})
	if err == nil {
		s.attachLoss(backup)
		err = backup.LinkFiles(layout.LogDirectoryName, names)
	}
	if unlock != nil {
		unlock()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("%w: start backup: %w", ErrStorage, err), backup.Close())
	}
	return backup, nil
}

// removeAbandonedLinks repeats the removals that ended backups have failed at, and reports whether none remains.
func (s *Store) removeAbandonedLinks() (isComplete bool) {
	isComplete = true
	for path, value := range s.abandonedLinks.Range {
		if links, _ := value.(layout.Directory); links.RemoveAll() == nil {
			s.abandonedLinks.Delete(path)
		} else {
			isComplete = false
		}
	}
	return isComplete
}

// linkLayers precedes the links of the index, which then has the values of a file that is dropped meanwhile.
func (s *Store) linkLayers(backup *Backup) error {
	files, _ := s.layers.ListFiles()
	for i, info := range files {
		isRepeated := slices.ContainsFunc(files[:i], func(other layerset.FileInfo) bool { return other.Name == info.Name })
		if isRepeated {
			continue
		}
		if err := backup.LinkFiles(layout.LayerDirectoryName, []string{info.Name}); err != nil && s.layers.Holds(info.Name) {
			return err
		}
	}
	return nil
}

// Restore unpacks an archive into an absent or empty directory. Errors in the archive match codec.ErrMalformed.
func Restore(fileSystem vfs.FS, directory string, input io.Reader) error {
	return archive.Restore(layout.Directory{FS: fileSystem, Path: directory}, input)
}
