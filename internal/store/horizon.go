package store

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/pack"
)

// ErrPruned is a read of history that this replica no longer holds.
var ErrPruned = errors.New("history is pruned")

// prunedPosition stands for any block behind the horizon that is not one of its heads.
const prunedPosition = 0

// Horizon is the prefix of the merge log that was pruned, or replaced by a
// snapshot. Its blocks are merged, but of their hashes only the heads are known.
type Horizon struct {
	End uint64
	// Heads are in log order.
	Heads []Head
}

func (h Horizon) makeMutation() mutation {
	return mutation{keyHorizon, appendHeads(codec.AppendUints(nil, h.End), h.Heads)}
}

func (f *frontier) setHorizon(reader *codec.Reader) {
	f.horizon = Horizon{reader.Uint(), readHeads(reader)}
	f.horizonPositions = make(map[block.ID]uint64, len(f.horizon.Heads))
	for _, head := range f.horizon.Heads {
		f.horizonPositions[head.Hash.ID()] = head.Position
	}
}

// findBehindHorizon completes findMerged, given what the index says about the block.
func (s *Store) findBehindHorizon(id block.ID, position uint64, found bool) (uint64, bool, error) {
	s.mutex.RLock()
	horizonEnd := s.frontier.horizon.End
	headPosition, isHead := s.frontier.horizonPositions[id]
	s.mutex.RUnlock()
	switch {
	case isHead:
		return headPosition, true, nil
	case horizonEnd == 0 || found && position >= horizonEnd:
		return position, found, nil
	}
	// An index entry behind the horizon is about to be deleted, so nothing may come to rely on it.
	value, err := s.getLatest(makeIDKey(prefixPrunedBlock, id))
	return prunedPosition, value != nil, err
}

// MarkPruned records blocks that a peer has found to be ancestors of the horizon, so that they count as merged parents.
func (s *Store) MarkPruned(ids []block.ID) error {
	return s.withCommitLock(func() error {
		if s.frontier.horizon.End == 0 {
			return errors.New("peer reports pruned blocks, and nothing is pruned here")
		}
		c, staging, marked := &commit{}, s.frontier.staging, make(map[block.ID]bool)
		for _, id := range ids {
			if _, found, err := s.findMerged(id, 0); err != nil {
				return err
			} else if !found {
				c.mutations, marked[id] = append(c.mutations, mutation{makeIDKey(prefixPrunedBlock, id), present}), true
			}
		}
		if len(marked) == 0 {
			return nil
		}
		for _, hash := range slices.SortedFunc(maps.Keys(s.frontier.missing), block.CompareHashes) {
			if marked[hash.ID()] {
				staging.cursor = min(staging.cursor, s.frontier.missing[hash].firstWaiter)
				c.mutations = append(c.mutations, mutation{makeBytesKey(prefixMissing, hash[:]), nil})
			}
		}
		c.mutations = append(c.mutations, staging.makeMutation())
		return s.commit(c, nil)
	})
}

// isAboveHorizon reports whether a block is certainly not a pruned one, whose
// second merge nothing could detect. The horizon is closed under ancestors, so
// that holds for a child of one of its heads or of any block stored above it.
func (s *Store) isAboveHorizon(classes *classification, p *pack.Pack, tableIndex int) bool {
	for _, parent := range p.Parents(tableIndex - p.ExternalCount) {
		_, isHead := s.frontier.horizonPositions[p.Table[parent].ID()]
		state := classes.states[parent]
		if isHead || state != stateAbsent && (state != stateMerged || classes.positions[parent] >= s.frontier.horizon.End) {
			return true
		}
	}
	return false
}

func (s *Store) checkRetained(position uint64) error {
	if end := s.View().Horizon.End; position < end {
		return fmt.Errorf("%w: log position %d is below %d", ErrPruned, position, end)
	}
	return nil
}
