package store

import (
	"errors"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// MarkPruned records the IDs of blocks that are in a hole, so that they count as merged even without a dot.
func (s *Store) MarkPruned(ids []block.ID) error {
	return s.withCommitLock(func() error { return s.markPruned(ids) })
}

// markPruned needs commitMutex.
func (s *Store) markPruned(ids []block.ID) error {
	if s.frontier.Horizon.End == 0 {
		return errors.New("peer reports pruned blocks, and none are pruned here")
	}
	record, marked := &mergelog.Record{}, make(map[block.ID]bool)
	for _, id := range ids {
		if _, found, err := s.findMerged(block.Ref{ID: id}, 0); err != nil {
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
}

// IsInPrefix reports whether a block is known to be among the first end blocks of the log, which are durable.
func (s *Store) IsInPrefix(id block.ID, end uint64) (bool, error) {
	if position, found, err := s.FindPosition(id); found || err != nil {
		return found && position < end, err
	}
	// A block that MarkPruned has named may be in any hole.
	value, err := s.state.GetLatest(keyspace.MakeIDKey(keyspace.PrunedBlock, id))
	return value != nil && s.View().Horizon.End <= end, err
}
