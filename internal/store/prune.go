package store

import (
	"errors"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store/frontier"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// maxCleanupBlocks bounds the memory of one cleanup run.
const maxCleanupBlocks = 256 << 10

// ReadPrefix returns a prefix of the log that ends at or a little below position,
// or the horizon if there is none above it.
func (s *Store) ReadPrefix(position uint64) (Horizon, error) {
	view := s.View()
	if position >= view.End {
		return Horizon{End: view.End, Heads: view.Heads}, nil
	}
	for probe := position; probe > view.Horizon.End; probe -= min(probe, frontier.PrefixHeadsInterval) {
		end, positions, err := s.ReadPrefixHeads(probe)
		if err != nil {
			return Horizon{}, err
		}
		if end <= view.Horizon.End || end > position {
			continue
		}
		prefix := Horizon{End: end}
		for _, headPosition := range positions {
			hash, err := s.ReadHash(headPosition)
			if err != nil {
				return Horizon{}, err
			}
			prefix.Heads = append(prefix.Heads, Head{Position: headPosition, Hash: hash})
		}
		return prefix, nil
	}
	return view.Horizon, nil
}

// ProposeHorizon returns the prefix whose removal brings the log back to three
// quarters of budgetBytes. Its End is 0 if the log is within the budget.
func (s *Store) ProposeHorizon(budgetBytes int64) (Horizon, error) {
	names, err := s.files.List()
	if err != nil {
		return Horizon{}, err
	}
	var size int64
	for _, name := range names {
		if info, err := s.options.FS.Stat(s.files.Join(name)); err == nil {
			size += info.Size()
		}
	}
	view := s.View()
	// A staged pack may name any merged block as a parent.
	if size <= budgetBytes || view.StagedCount > 0 {
		return Horizon{}, nil
	}
	keptBlocks := uint64(float64(view.End-view.Horizon.End) * 0.75 * float64(budgetBytes) / float64(size))
	horizon, err := s.ReadPrefix(min(view.End-keptBlocks, s.state.GetCheckpointEnd()))
	if err != nil || horizon.End <= view.Horizon.End {
		return Horizon{}, err
	}
	return horizon, nil
}

// Prune does one step of removing the history below horizon, a result of
// ProposeHorizon that relays hold. It reports whether it must be called again.
func (s *Store) Prune(horizon Horizon) (more bool, err error) {
	if more, err := s.copyValuesBelow(horizon.End); more || err != nil {
		return more, err
	}
	err = s.withCommitLock(func() error {
		if horizon.End <= s.frontier.Horizon.End || s.frontier.Staging.CountBlocks() > 0 {
			return nil
		}
		return s.commit(&mergelog.Record{Mutations: []mergelog.Mutation{horizon.MakeMutation()}}, nil)
	})
	// Damage to the log must not be able to take back a horizon whose files are gone.
	if err = errors.Join(err, s.Checkpoint(), s.syncIndex()); err != nil {
		return false, err
	}
	return s.cleanBehindHorizon()
}

// cleanBehindHorizon deletes some of the index entries and files of pruned blocks. It is idempotent.
func (s *Store) cleanBehindHorizon() (more bool, err error) {
	horizonEnd := s.View().Horizon.End
	iterator, err := s.index.NewIterator([]byte{keyspace.Location})
	if err != nil {
		return false, err
	}
	var ids []block.ID
	var end uint64
	for valid := iterator.First(); valid && !more; valid = iterator.Next() {
		at, err := mergelog.DecodeLocation(iterator.Value())
		if err != nil || at.Positions.End > horizonEnd {
			break
		}
		// The entries of an unreadable pack stay, and lookups ignore them.
		if source, err := s.log.ReadAt(at, mergelog.DecodeLinks); err == nil {
			for _, hash := range source.Hashes() {
				ids = append(ids, hash.ID())
			}
		}
		end, more = at.Positions.End, len(ids) >= maxCleanupBlocks
	}
	if err := iterator.Close(); err != nil {
		return false, err
	}
	if end > 0 {
		slices.SortFunc(ids, keyspace.CompareIDs)
		run := s.index.NewRun("prune")
		run.DeleteRange([]byte{keyspace.PrefixHeads}, []byte(frontier.MakePrefixHeadsKey(end)))
		for _, id := range ids {
			run.Put([]byte(keyspace.MakeIDKey(keyspace.Position, id)), nil)
		}
		run.DeleteRange([]byte{keyspace.Location}, []byte(keyspace.MakeNumberKey(keyspace.Location, end)))
		if err := run.Commit(); err != nil {
			return false, err
		}
	}
	return more, s.removeUnreferencedFiles()
}

// removeUnreferencedFiles removes the checkpointed log files that hold no retained pack.
func (s *Store) removeUnreferencedFiles() error {
	s.checkpointMutex.Lock()
	defer s.checkpointMutex.Unlock()
	checkpoint, err := s.state.ReadCheckpoint()
	if err != nil {
		return err
	}
	firstReplayed := mergelog.FileID{Number: checkpoint.FirstSegment}.GetName()
	referenced := make(map[string]bool)
	var previous *mergelog.FileID
	if err := s.index.Visit([]byte{keyspace.Location}, func(_, value []byte) error {
		at, err := mergelog.DecodeLocation(value)
		if previous == nil || *previous != at.File {
			previous, referenced[at.File.GetName()] = &at.File, true
		}
		return err
	}); err != nil {
		return err
	}
	if err := s.syncIndex(); err != nil {
		return err
	}
	names, err := s.files.List()
	for _, name := range names {
		if name < firstReplayed && !referenced[name] {
			err = errors.Join(err, s.options.FS.Remove(s.files.Join(name)))
		}
	}
	return err
}

// copyValuesBelow does one step towards having every value below end durably in the index, and reports whether there are more.
func (s *Store) copyValuesBelow(end uint64) (more bool, err error) {
	if more, err := s.state.CopyValuesBelow(end); more || err != nil {
		return more, err
	}
	return false, s.syncIndex()
}
