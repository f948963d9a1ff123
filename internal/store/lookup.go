package store

import (
	"github.com/norvane/dagkv/internal/block"
)

// findMerged returns the log position of a block, including commits that are not yet durable. It cannot be below minPosition.
func (s *Store) findMerged(id block.ID, minPosition uint64) (position uint64, found bool, err error) {
	position, found, isIndexed, err := s.state.FindPosition(id, minPosition)
	if isIndexed && err == nil {
		return s.findBehindHorizon(id, position, found)
	}
	return position, found, err
}

// FindPosition returns the log position of a block that is merged and durable.
func (s *Store) FindPosition(id block.ID) (position uint64, found bool, err error) {
	end := s.View().End
	position, found, err = s.findMerged(id, 0)
	return position, found && position < end, err
}

// IsStored reports whether a block is merged or staged, durably or not.
func (s *Store) IsStored(id block.ID) (bool, error) {
	// Blocks only move from staging to the log, so this order cannot miss one.
	if staged, err := s.isStaged(id); staged || err != nil {
		return staged, err
	}
	_, merged, err := s.findMerged(id, 0)
	return merged, err
}

func (s *Store) isStaged(id block.ID) (bool, error) {
	s.mutex.RLock()
	stagedCount := s.frontier.Staging.CountBlocks()
	s.mutex.RUnlock()
	if stagedCount == 0 {
		return false, nil
	}
	return s.getStagingReader().Contains(id)
}
