package store

import (
	"errors"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// prunedPosition stands for any block behind the horizon that is not one of its heads.
const prunedPosition = 0

// findBehindHorizon completes findMerged, given what the index says about the block.
func (s *Store) findBehindHorizon(id block.ID, position uint64, found bool) (uint64, bool, error) {
	s.mutex.RLock()
	horizonEnd := s.frontier.Horizon.End
	headPosition, isHead := s.frontier.FindHorizonHead(id)
	s.mutex.RUnlock()
	switch {
	case isHead:
		return headPosition, true, nil
	case horizonEnd == 0 || found && position >= horizonEnd:
		return position, found, nil
	}
	// An index entry behind the horizon is about to be deleted, so nothing may come to rely on it.
	value, err := s.state.GetLatest(keyspace.MakeIDKey(keyspace.PrunedBlock, id))
	return prunedPosition, value != nil, err
}

// MarkPruned records blocks that a peer has found to be ancestors of the horizon, so that they count as merged parents.
func (s *Store) MarkPruned(ids []block.ID) error {
	return s.withCommitLock(func() error {
		if s.frontier.Horizon.End == 0 {
			return errors.New("peer reports pruned blocks, and nothing is pruned here")
		}
		record, marked := &mergelog.Record{}, make(map[block.ID]bool)
		for _, id := range ids {
			if _, found, err := s.findMerged(id, 0); err != nil {
				return err
			} else if !found {
				record.Mutations, marked[id] = append(record.Mutations, mergelog.Mutation{Key: keyspace.MakeIDKey(keyspace.PrunedBlock, id), Value: keyspace.Present}), true
			}
		}
		if len(marked) == 0 {
			return nil
		}
		record.Mutations = append(record.Mutations, s.frontier.Staging.ResolvePruned(marked)...)
		return s.commit(record, nil)
	})
}

// isAboveHorizon reports whether a block is certainly not a pruned one, whose
// second merge nothing could detect. The horizon is closed under ancestors, so
// that holds for a child of one of its heads or of any block stored above it.
func (s *Store) isAboveHorizon(classes *classification, p *pack.Pack, tableIndex int) bool {
	for _, parent := range p.Parents(tableIndex - p.ExternalCount) {
		_, isHead := s.frontier.FindHorizonHead(p.Table[parent].ID())
		state := classes.states[parent]
		if isHead || state != stateAbsent && (state != stateMerged || classes.positions[parent] >= s.frontier.Horizon.End) {
			return true
		}
	}
	return false
}
