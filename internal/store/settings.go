package store

import (
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// GetSetting returns the value that PutSettings stored under name, or nil.
func (s *Store) GetSetting(name string) ([]byte, error) {
	return s.state.GetLatest(keyspace.Setting + name)
}

// ListSettingNames returns the rest of each name with prefix that PutSettings has stored. It may list a deleted one.
func (s *Store) ListSettingNames(prefix string) ([]string, error) {
	return s.state.ListKeySuffixes(keyspace.Setting + prefix)
}

// Setting is a small local value that is not replicated. A nil Value deletes it.
type Setting struct {
	Name  string
	Value []byte
}

// PutSettings commits settings. They are durable after the next Sync.
func (s *Store) PutSettings(settings ...Setting) error {
	record := &mergelog.Record{}
	for _, setting := range settings {
		record.Mutations = append(record.Mutations, mergelog.Mutation{Key: keyspace.Setting + setting.Name, Value: setting.Value})
	}
	return s.withCommitLock(func() error { return s.commit(record, nil) })
}
