package store

import (
	"errors"
	"io/fs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/store/layout"
)

// The outbox knows the writes of format 1 only by log position. No block misses the last one if it is destroyed,
// so a file has its ID until it is confirmed, reissued or reported as lost.

// lastLegacyWrite is the content of that file.
type lastLegacyWrite struct {
	id block.ID
	// isMissing says that the start has found the block neither merged nor among the orphans.
	isMissing bool
}

// loadLastLegacyWrite follows the salvage of a start, and writes the file if it is due. A damaged file counts as absent.
func (s *Store) loadLastLegacyWrite() error {
	path := s.directory.Join(layout.LastLegacyWriteFileName)
	content, err := fileutil.ReadFile(s.retryFS, path)
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !fileutil.IsUnreadable(err) {
		return err
	}
	if content = stripChecksum(content); len(content) == len(block.ID{}) {
		last := &lastLegacyWrite{id: block.ID(content)}
		// A damaged index must not fail the start, and its rebuild repeats the lookup.
		if _, isMerged, err := s.findMerged(block.Ref{ID: last.id}, 0); !isMerged && err == nil {
			isOrphan, err := s.containsOrphan(last.id)
			if last.isMissing = !isOrphan; err != nil {
				return err
			}
		}
		s.lastLegacyWrite.Store(last)
		return nil
	}
	entry, _ := s.View().Replication.Outbox.Find(0)
	if entry.Positions.End == 0 || entry.IsConfirmed(false) {
		return nil
	}
	// Neither a damaged pack nor a full disk may fail the start. The next one tries again.
	if link, err := s.ReadLink(entry.Positions.End - 1); err == nil && link.Dot.IsLegacy() {
		if id := link.Hash.ID(); fileutil.WriteFile(s.options.FS, path, appendChecksum(id[:])) == nil {
			s.lastLegacyWrite.Store(&lastLegacyWrite{id: id})
		}
	}
	return nil
}

func (s *Store) containsOrphan(id block.ID) (bool, error) {
	for cursor := (OrphanCursor{}); ; {
		orphans, err := s.readOrphanRecord(&cursor)
		if orphans == nil || err != nil {
			return false, err
		}
		for i := range orphans.Len() {
			if orphans.GetBlockLink(i).Ref().ID == id {
				return true, nil
			}
		}
	}
}

// SettleLastLegacyWrite removes the file once its block is confirmed, or has left the orphans unmerged, which takes a reissue or a peer that has it.
// If the block is missing, it waits until findOnPeers is final, and first records the loss unless a peer has the block.
func (s *Store) SettleLastLegacyWrite(findOnPeers func(block.Ref) (isOnPeer, isFinal bool)) error {
	last := s.lastLegacyWrite.Load()
	if last == nil {
		return nil
	}
	// This order cannot miss a block that merges in between.
	isOnPeer, isFinal := false, !s.HasOrphans()
	if isFinal && last.isMissing {
		isOnPeer, isFinal = findOnPeers(block.Ref{ID: last.id})
	}
	position, isMerged, err := s.findMerged(block.Ref{ID: last.id}, 0)
	switch view := s.View(); {
	case err != nil, !isMerged && !isFinal, isMerged && (position >= view.End || view.Replication.IsUnreplicated(position)):
		return err
	case !isMerged && last.isMissing && !isOnPeer:
		if err := s.recordLoss(Loss{LostCount: 1}); err != nil {
			return err
		}
		s.options.Logger.Error("damage has destroyed a write of the first release that no peer in reach is known to have")
	}
	err = errors.Join(s.options.FS.RemoveAll(s.directory.Join(layout.LastLegacyWriteFileName)), s.directory.Sync())
	if err == nil {
		s.lastLegacyWrite.Store(nil)
	}
	return err
}
