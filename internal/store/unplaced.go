package store

import "github.com/norvane/dagkv/internal/pack"

// ReadStagedOrUnplaced is ReadStaged, and also returns the blocks that a state merge has left unplaced and that are not stored again.
// Those are only for export: an answer of a later snapshot's sender says nothing about an earlier hole.
func (s *Store) ReadStagedOrUnplaced(cursor *uint64) (*pack.Pack, error) {
	return s.getStagingReader().ReadNextOrUnplaced(s.getStagingCounters(), cursor, s.IsStored)
}

// dropUnplaced removes the unplaced blocks, and returns the number of those that were not stored again.
func (s *Store) dropUnplaced() (droppedCount uint64, err error) {
	record, droppedCount, err := s.getStagingReader().MakeUnplacedRemoval(s.getStagingCounters(), s.IsStored)
	if record == nil {
		return 0, err
	}
	return droppedCount, s.withCommitLock(func() error { return s.commit(record, nil) })
}
