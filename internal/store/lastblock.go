package store

import (
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// NeedsProofByHash reports whether a count above the last block of entry confirms nothing. Such a count may be a clone's
// branch, even on a disk that is known to be restored, unless a peer has that block by hash or this store has merged its successor.
// So may the heads, for blocks of format 1 that the migration has yet to carry.
func (s *Store) NeedsProofByHash(entry OutboxEntry) bool {
	if entry.GetWriter() == 0 && s.migration.isDue.Load() {
		return true
	}
	counted, err := s.FindContextEntry(entry.GetWriter())
	return err != nil || entry.GetWriter() != 0 && entry.Last.ID != block.ID{} && counted.Count <= entry.Last.Dot.Sequence
}

// findLastBlockByHash returns the position of the last block of an entry of another context, if the index has its hash.
func (s *Store) findLastBlockByHash(entry ContextEntry) (position uint64, found bool, err error) {
	dot := block.Dot{Writer: entry.Writer, Sequence: entry.Count}
	positions, err := s.state.FindPositionsByCheck(entry.Check)
	if err != nil {
		return 0, false, err
	}
	for _, position := range positions {
		link, err := s.ReadLink(position)
		if _, isUnreadable := mergelog.FindUnreadable(err); isUnreadable || err == nil && link.Dot == dot {
			return position, true, nil
		}
		if err != nil {
			return 0, false, err
		}
	}
	return 0, false, nil
}
