package store

import (
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
)

// findMerged returns the log position of a block, including commits that are
// not yet durable. The caller knows that it cannot be below minPosition, which
// saves the index read whenever the memtables reach back that far.
func (s *Store) findMerged(id block.ID, minPosition uint64) (position uint64, found bool, err error) {
	s.mutex.RLock()
	base, isPruned := s.active.base, s.frontier.horizon.End > 0
	if position, found = s.active.findPosition(id); !found && s.frozen != nil {
		base = s.frozen.base
		position, found = s.frozen.findPosition(id)
	}
	s.mutex.RUnlock()
	if found || minPosition >= base {
		return position, found, nil
	}
	value, err := s.index.Get([]byte(makeIDKey(prefixPosition, id)))
	if position, found = codec.NewReader(value).Uint(), value != nil; isPruned && err == nil {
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
	stagedCount := s.frontier.staging.blockCount
	s.mutex.RUnlock()
	if stagedCount == 0 {
		return false, nil
	}
	value, err := s.getLatest(makeIDKey(prefixStagedBlock, id))
	return value != nil, err
}

// getLatest returns the latest value of a key that mutations write, or nil.
func (s *Store) getLatest(key string) ([]byte, error) {
	s.mutex.RLock()
	value, found := s.active.mutations[key]
	if !found && s.frozen != nil {
		value, found = s.frozen.mutations[key]
	}
	s.mutex.RUnlock()
	if found {
		return value, nil
	}
	return s.index.Get([]byte(key))
}

// GetSetting returns the value that PutSettings stored under name, or nil.
func (s *Store) GetSetting(name string) ([]byte, error) { return s.getLatest(prefixSetting + name) }

// Setting is a small local value that is not replicated. A nil Value deletes it.
type Setting struct {
	Name  string
	Value []byte
}

// PutSettings commits settings. They are durable after the next Sync.
func (s *Store) PutSettings(settings ...Setting) error {
	c := &commit{}
	for _, setting := range settings {
		c.mutations = append(c.mutations, mutation{prefixSetting + setting.Name, setting.Value})
	}
	return s.withCommitLock(func() error { return s.commit(c, nil) })
}
