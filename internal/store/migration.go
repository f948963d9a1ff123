package store

import (
	"fmt"
	"maps"
	"slices"

	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// migrateHorizon upgrades a store that version 1 has pruned. Each step can be repeated, and the last one ends the migration.
// Reads and commits do not depend on it, so a full disk may delay it. Pruning, pins, installations and Verify call it first.
func (s *Store) migrateHorizon() error {
	s.mutex.RLock()
	isDue := s.frontier.HasVersion1Horizon
	s.mutex.RUnlock()
	if !isDue {
		return nil
	}
	err := s.withCommitLock(func() error {
		if !s.frontier.HasVersion1Horizon {
			return nil
		}
		if err := s.correctVersion1Index(); err != nil {
			return err
		}
		return s.commit(&mergelog.Record{Mutations: []mergelog.Mutation{s.frontier.MakeMutation()}}, nil)
	})
	if err != nil {
		return fmt.Errorf("upgrade the pruned store of version 1: %w", err)
	}
	return s.Sync()
}

// correctVersion1Index excludes checkpoints, which could remove a version between its read and its correction.
func (s *Store) correctVersion1Index() error {
	s.checkpointMutex.Lock()
	defer s.checkpointMutex.Unlock()
	entries, err := s.findMisplacedVersions()
	if err != nil {
		return err
	}
	run := s.index.NewRun("migration")
	putLegacyPositions(run, s.frontier.Horizon.Heads)
	for _, key := range slices.Sorted(maps.Keys(entries)) {
		run.Put([]byte(key), entries[key].AppendValue(nil))
	}
	if err := run.Commit(); err != nil {
		return err
	}
	return s.syncIndex()
}

// findMisplacedVersions returns corrected entries by index key. A version 1 snapshot moved the local blocks that it
// lacked to the start of the stored log, and left their versions with old positions, which lie below the horizon.
func (s *Store) findMisplacedVersions() (map[string]Entry, error) {
	entries := make(map[string]Entry)
	for position := s.frontier.Horizon.End; position < s.state.GetCheckpointEnd(); position++ {
		source, err := s.ReadPack(position, mergelog.DecodeValues)
		if unreadable, isSkipped := mergelog.FindUnreadable(err); isSkipped {
			position = unreadable.End - 1
			continue
		}
		if err != nil {
			return nil, err
		}
		content, hash := &source.Blocks[position-source.First], &source.Hashes()[position-source.First]
		for i, operation := range content.Operations {
			live, err := s.FindVersions(operation.Key)
			if err != nil {
				return nil, err
			}
			index := slices.IndexFunc(live, func(entry Entry) bool { return entry.Version == content.GetVersion(i, hash) })
			if index < 0 {
				continue
			}
			if live[index].Position == position {
				return entries, nil // The moved blocks end before this one.
			}
			live[index].Position = position
			entries[string(keyspace.AppendVersionKey(nil, keyspace.State, operation.Key, live[index].Version))] = live[index]
		}
	}
	return entries, nil
}
