package store

import (
	"errors"
	"fmt"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store/layout"
	"github.com/norvane/dagkv/internal/store/mergelog"
	"github.com/norvane/dagkv/internal/store/recovery"
)

// Staged and unplaced blocks are only in the index, and no peer may have those of this device. So a file carries them
// across a rebuild, after which they are kept packs. They are no orphans, which would be reissued and would delay readiness.

var stagedCopyID = mergelog.FileID{Number: 1, Kind: mergelog.OrphanFile}

func (s *Store) getStagedCopyFiles() mergelog.Files {
	return mergelog.Files{Directory: layout.Directory{FS: s.retryFS, Path: s.directory.Join(layout.StagedCopyDirectoryName)}}
}

// requireIndexDiscard copies this device's staged and unplaced blocks, and then makes recovery.PhaseDiscard due.
func (s *Store) requireIndexDiscard() error {
	s.discardMutex.Lock()
	defer s.discardMutex.Unlock()
	if s.rebuild.GetPhase() != recovery.PhaseDiscard {
		if err := s.writeStagedCopy(); err != nil {
			return fmt.Errorf("copy the staged blocks of this device: %w", err)
		}
	}
	return s.rebuild.Require(recovery.PhaseDiscard)
}

// writeStagedCopy skips the packs that are unreadable or do not fit. It records a loss if they have unplaced blocks.
func (s *Store) writeStagedCopy() (err error) {
	var writer mergelog.Writer
	defer func() { err = errors.Join(err, writer.Finish()) }()
	files, unplacedEnd := s.getStagedCopyFiles(), s.getStagingCounters().GetUnplacedEnd()
	var unplacedCount, omittedCount uint64
	var hasReadError bool
	for cursor := uint64(0); ; {
		p, err := s.getStagingReader().ReadNextOrUnplaced(s.getStagingCounters, &cursor, s.isCertainlyStored)
		isUnplaced := cursor <= unplacedEnd
		// A staged block may then be an orphan, whose copy would outlive its reissue.
		if p == nil && err == nil || !isUnplaced && s.HasOrphans() {
			break
		}
		if err != nil {
			hasReadError = true
			continue
		}
		if isUnplaced {
			unplacedCount += uint64(p.Len())
		}
		// The state is damaged, so only a later drop looks for replacements. A failed lookup keeps the block.
		own, _ := s.selectOwnWrites(p, func(*block.Operation, uint64) (bool, error) { return false, nil })
		if own == nil {
			continue
		}
		// The restoration writes the whole file to the log and to the index.
		if s.MeasureSpace().CountBytesAbove(spaceMinimal) < 2*writer.Offset()+3*int64(len(own.Payload)) {
			if isUnplaced {
				omittedCount += uint64(own.Len())
			}
			continue
		}
		if !writer.IsOpen() {
			if err = errors.Join(files.Create(), s.directory.Sync()); err == nil {
				writer, err = files.CreateFile(stagedCopyID, 0)
			}
		}
		if err == nil {
			_, err = writer.Append(&mergelog.Record{Merged: &LogPack{Pack: own, ExternalPositions: make([]uint64, own.ExternalCount)}})
		}
		if err != nil {
			return err
		}
	}
	if hasReadError && unplacedCount < s.GetKeptCount() {
		omittedCount++
	}
	if omittedCount > 0 {
		s.options.Logger.Error("the rebuild of the index discards kept blocks that are unreadable or do not fit on the disk", "blocks", omittedCount)
		_ = s.recordLoss(Loss{LostCount: omittedCount}) // A full disk must not prevent the rebuild.
	}
	return nil
}

// isCertainlyStored is IsStored, and false if the lookup fails.
func (s *Store) isCertainlyStored(ref block.Ref) (bool, error) {
	isStored, err := s.IsStored(ref)
	return isStored && err == nil, nil
}

// restoreStagedCopy durably stores the result of writeStagedCopy as kept packs, and removes it. It precedes the first salvaged file.
func (s *Store) restoreStagedCopy() error {
	files, generation := s.getStagedCopyFiles(), s.View().Generation
	names, err := files.List()
	if len(names) == 0 || err != nil {
		return err
	}
	for position := (mergelog.ScanPosition{}); ; {
		var found *LogPack
		if found, position, _, err = files.ReadPackAt(names[0], position); found == nil || err != nil {
			break
		}
		if err = s.withGeneration(generation, func() error { return s.addKeptPack(found.Pack) }); err != nil {
			break
		}
	}
	if err = errors.Join(err, s.syncGeneration(generation)); err != nil {
		return err
	}
	return s.removeStagedCopy()
}

// addKeptPack does nothing if blocks are staged: the index is then the one that was copied. The caller holds commitMutex.
func (s *Store) addKeptPack(p *pack.Pack) error {
	if area := s.frontier.Staging; area.CountBlocks() == 0 && !area.IsRestaging() {
		return s.commit(&mergelog.Record{Mutations: area.ListKeptPackMutations(p)}, nil)
	}
	return nil
}

func (s *Store) removeStagedCopy() error {
	if exists, err := s.directory.Contains(layout.StagedCopyDirectoryName); !exists {
		return err
	}
	return errors.Join(s.getStagedCopyFiles().RemoveAll(), s.directory.Sync())
}
