package store

import (
	"errors"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store/state"
)

// IsRepeatOfUnstored reports whether the block of entry, a live version of key, has found that version live,
// and the log no longer stores the block that added it.
func (s *Store) IsRepeatOfUnstored(key []byte, entry Entry) (bool, error) {
	if entry.IsInstalled() {
		return false, nil
	}
	outcomes, err := s.state.GetLatest(state.MakeOutcomeKey(entry.Position))
	if err != nil || state.CarryOutcomes(outcomes).Get(int(entry.Operation)) == state.OutcomeAdded {
		return false, err
	}
	positions, err := s.FindVersionPositions(key, entry.Version)
	if err != nil {
		return false, err
	}
	for _, earlier := range positions {
		if IsFilledPosition(earlier) || earlier >= entry.Position || s.View().IsInHole(earlier) {
			continue
		}
		if isWriter, err := s.isWriterOfVersion(earlier, entry.Version); isWriter || err != nil && !errors.Is(err, ErrPruned) {
			return false, err
		}
	}
	return true, nil
}

// isWriterOfVersion takes a result of FindVersionPositions, which matches only part of a hash.
func (s *Store) isWriterOfVersion(position uint64, version block.Version) (bool, error) {
	source, err := s.ReadPack(position, DecodeKeys)
	if err != nil {
		return false, err
	}
	index := position - source.First
	return source.Blocks[index].IsCarrier() || source.Hashes()[index].ID().HashPrefix() == version.HashPrefix, nil
}
