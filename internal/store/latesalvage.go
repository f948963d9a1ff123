package store

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store/mergelog"
	"github.com/norvane/dagkv/internal/store/recovery"
)

// A bad sector must not block a device, so CarryOrphans also gives up the blocks that it cannot read.
// A late salvage ingests the kept files as they become readable, and carries those blocks.

// salvageUnreadable ingests the files that an earlier salvage could not read, if more of them has become readable.
func (s *Store) salvageUnreadable() error {
	s.carryMutex.Lock()
	defer s.carryMutex.Unlock()
	if err := s.rebuild.DrainUnreadable(s.salvageLateFile, false); err != nil {
		return err
	}
	if hasFiles, err := s.rebuild.HasUnreadableFiles(); hasFiles || err != nil {
		return err
	}
	s.hasUnerasedFiles.Store(false)
	if s.unerasedTime.Store(0); s.HasOrphans() {
		return s.rebuild.RemoveUnerasedTime()
	}
	return s.rebuild.RemoveAllMarkers()
}

// eraseUnreadable zeroes the salvaged records in the kept files. Their other records may be the only copy of a write, and so remain.
func (s *Store) eraseUnreadable() {
	s.carryMutex.Lock()
	defer s.carryMutex.Unlock()
	if err := s.rebuild.DrainUnreadable(s.salvageLateFile, true); err != nil {
		s.options.Logger.Warn("cannot erase the files with read errors; the next erasure retries", "error", err)
	}
	hasFiles, err := s.rebuild.HasUnreadableFiles()
	s.hasUnerasedFiles.Store(hasFiles || err != nil)
	if !hasFiles || s.unerasedTime.Load() != 0 {
		return
	}
	now := s.options.Now().UnixNano()
	if err := s.rebuild.SaveUnerasedTime(now); err != nil {
		s.options.Logger.Warn("cannot record that an erasure is incomplete; the next erasure retries", "error", err)
		return
	}
	s.unerasedTime.Store(now)
}

// loadUnerasedTime restores the result of the last eraseUnreadable. The next salvageUnreadable notices if the files are gone.
func (s *Store) loadUnerasedTime() error {
	unixNanoseconds, err := s.rebuild.FindUnerasedTime()
	s.unerasedTime.Store(unixNanoseconds)
	s.hasUnerasedFiles.Store(unixNanoseconds != 0)
	return err
}

// GetUnerasedTime returns when a file with read errors first outlasted an erasure, also in an earlier run, or the zero time.
func (s *Store) GetUnerasedTime() time.Time {
	if unixNanoseconds := s.unerasedTime.Load(); unixNanoseconds != 0 {
		return time.Unix(0, unixNanoseconds)
	}
	return time.Time{}
}

// salvageLateFile durably ingests records. The caller holds carryMutex.
func (s *Store) salvageLateFile(records *mergelog.RecordScanner) error {
	salvageNumber, err := s.findNextSalvageNumber()
	if err != nil {
		return err
	}
	givenUp, err := s.rebuild.ListGivenUpBlocks()
	if err != nil {
		return err
	}
	// The file may add local orphans that CarryOrphans has not seen.
	reissued, err := s.GetSetting(reissuedSetting)
	if reissued != nil {
		err = s.PutSettings(Setting{Name: reissuedSetting})
	}
	if err != nil {
		return err
	}
	err = s.restoreLostBlocks(func(restore func(*pack.Pack) error) error {
		return s.salvageFile(context.Background(), salvagedFile{
			records: records, salvageNumber: salvageNumber, restoreLost: restore, givenUp: givenUp, forkedWriters: make(map[block.Writer]bool),
		})
	})
	return errors.Join(err, s.detectOrphans())
}

// restoreLostOrphans carries the lost blocks that were unreadable in the orphan files, and are readable now.
func (s *Store) restoreLostOrphans() error {
	s.carryMutex.Lock()
	defer s.carryMutex.Unlock()
	if lost, err := s.rebuild.ListLostBlocks(); len(lost) == 0 || err != nil {
		return err
	}
	return s.restoreLostBlocks(func(restore func(*pack.Pack) error) error {
		for cursor := (OrphanCursor{}); ; {
			orphans, err := s.readOrphanRecord(&cursor)
			if orphans == nil || err != nil {
				return err
			}
			if err := restore(orphans); err != nil {
				return err
			}
		}
	})
}

// restoreLostBlocks durably carries the lost blocks in the packs that visitPacks passes to restore. The caller holds carryMutex.
func (s *Store) restoreLostBlocks(visitPacks func(restore func(*pack.Pack) error) error) error {
	generation, restoredCount := s.View().Generation, 0
	lost, err := s.rebuild.ListLostBlocks()
	if err != nil {
		return err
	}
	givenUp, err := s.rebuild.ListGivenUpBlocks()
	if err != nil {
		return err
	}
	err = visitPacks(func(source *pack.Pack) error {
		var lookupError error
		originals, err := source.Select(func(i int) bool {
			ref := source.GetBlockLink(i).Ref()
			if !lost.Contains(ref.Dot) || !givenUp.Contains(ref.Dot) && !s.isGivenUp(s.View().Replication.Outbox, ref.Dot, &lookupError) {
				return false
			}
			isMerged, err := s.IsMerged(ref)
			lookupError = errors.Join(lookupError, err)
			return !isMerged
		})
		if err = errors.Join(err, lookupError); originals == nil || err != nil {
			return err
		}
		for _, dot := range originals.Dots[originals.ExternalCount:] {
			lost.Remove(dot)
		}
		restoredCount += originals.Len()
		return s.carryPack(originals, generation)
	})
	if err != nil || restoredCount == 0 {
		return err
	}
	if err := s.syncGeneration(generation); err != nil {
		return err
	}
	s.options.Logger.Warn("local writes that were reported as lost have become readable, and were written again", "reissued", restoredCount)
	return s.rebuild.SaveLostBlocks(lost)
}

// listLostCandidates returns the blocks that a truncation of each of writers may give up. The outbox may not know a writer's last block.
func (s *Store) listLostCandidates(writers map[block.Writer]bool) (lost recovery.LostBlocks) {
	for _, writer := range slices.Sorted(maps.Keys(writers)) {
		entry, _ := s.View().Replication.Outbox.Find(writer)
		dots := recovery.DotRange{Writer: writer, First: entry.Peer.Count + 1, Last: block.MaxSequence}
		if entry.IsTruncated {
			dots.Last = entry.Last.Dot.Sequence
		}
		if writer != 0 && dots.First <= dots.Last {
			lost = append(lost, dots)
		}
	}
	return lost
}

// giveUpBlocks calls truncate, which truncates the unmerged entries and the writers of carried. If a file with read errors may hold
// blocks of those writers, it saves what a late salvage needs: the lost blocks and the truncations. The caller holds carryMutex.
func (s *Store) giveUpBlocks(unmerged []OutboxEntry, carried []block.Dot, truncate func() error) error {
	hasFiles, err := s.rebuild.HasUnreadableFiles()
	if err != nil {
		return err
	}
	if !hasFiles && !s.hasUnreadableOrphans.Load() || len(unmerged)+len(carried) == 0 {
		return truncate()
	}
	saved, err := s.rebuild.ListLostBlocks()
	if err != nil {
		return err
	}
	writers := make(map[block.Writer]bool)
	for _, entry := range unmerged {
		writers[entry.GetWriter()] = true
	}
	for _, dot := range carried {
		writers[dot.Writer] = true
	}
	lost := slices.Concat(saved, s.listLostCandidates(writers))
	for _, dot := range carried {
		lost.Remove(dot)
	}
	if err := s.rebuild.SaveLostBlocks(lost); err != nil {
		return err
	}
	if err := truncate(); err != nil {
		return err
	}
	var givenUp recovery.LostBlocks
	for _, writer := range slices.Sorted(maps.Keys(writers)) {
		entry, _, err := s.FindOwnEntry(writer)
		if err != nil {
			return err
		}
		if entry.IsTruncated {
			givenUp = append(givenUp, recovery.DotRange{Writer: writer, First: entry.Last.Dot.Sequence + 1, Last: block.MaxSequence})
		}
	}
	return s.rebuild.AddGivenUpBlocks(givenUp)
}
