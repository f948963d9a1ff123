package store

import (
	"context"
	"errors"
	"fmt"

	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/store/archive"
	"github.com/norvane/dagkv/internal/store/mergelog"
	"github.com/norvane/dagkv/internal/store/recovery"
)

// StartCheckedBackup is CheckFiles and StartBackup. The backup also has the packs in unreadable pages of the log.
func (s *Store) StartCheckedBackup(ctx context.Context) (*Backup, error) {
	if err := s.CheckFiles(ctx); err != nil {
		return nil, err
	}
	replacements, err := s.reconstructBadPages(ctx)
	if err != nil {
		return nil, fmt.Errorf("reconstruct the unreadable pages of the log: %w", err)
	}
	backup, err := s.StartBackup()
	if err == nil {
		backup.SetReplacementPages(replacements)
	}
	return backup, err
}

// reconstructBadPages returns replacements for the unreadable pages of the log, by file name, for a backup that starts later.
// A replacement has the bytes of the current packs in that page, from their second copies, and otherwise zeros.
func (s *Store) reconstructBadPages(ctx context.Context) (map[string]archive.Pages, error) {
	offsets, err := recovery.FindBadPages(ctx, s.files.Directory)
	if err != nil || len(offsets) == 0 {
		return nil, err
	}
	// Behind the checkpoint, a file gains no records, and only its packs are read.
	checkpoint, err := s.state.ReadCheckpoint()
	if err != nil {
		return nil, err
	}
	replacements, needsCheckpoint := make(map[string]archive.Pages), false
	for name := range offsets {
		// This includes the pack file of a checkpoint in progress.
		needsCheckpoint = needsCheckpoint || name >= mergelog.FileID{Number: checkpoint.FirstSegment}.GetName()
		replacements[name] = make(archive.Pages)
		for _, offset := range offsets[name] {
			replacements[name][offset] = make([]byte, fileutil.PageBytes)
		}
	}
	if needsCheckpoint {
		if err := s.checkpointDamage(errors.New("a log file has an unreadable page")); err != nil {
			return nil, err
		}
	}
	return replacements, s.copyPacksToPages(ctx, replacements)
}

// copyPacksToPages fails if a pack in a file of replacements has no intact instance.
func (s *Store) copyPacksToPages(ctx context.Context, replacements map[string]archive.Pages) error {
	for position, end := uint64(0), s.View().End; position < end && ctx.Err() == nil; {
		at, err := s.findLocation(position)
		if pages := replacements[at.File.GetName()]; err == nil && pages != nil {
			var record []byte
			record, err = s.log.ReadRecordBytes(at)
			pages.CopyIn(record, at.Offset)
		}
		if hole, _ := s.View().FindNextHole(position); hole.Contains(position) {
			position = hole.End
			continue
		}
		if err != nil {
			return err
		}
		position = at.Positions.End
	}
	return context.Cause(ctx)
}
