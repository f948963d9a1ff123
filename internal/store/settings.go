package store

import (
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// GetSetting returns the value that PutSettings stored under name, or nil.
func (s *Store) GetSetting(name string) ([]byte, error) {
	return s.state.GetLatest(keyspace.Setting + name)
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

// ConfirmReplicated records that a peer has durably merged the local write at position end - 1.
func (s *Store) ConfirmReplicated(end uint64, byRelay bool) error {
	return s.withCommitLock(func() error {
		current := &s.frontier.Replication
		peerEnd, relayEnd := max(current.PeerEnd, end), current.RelayEnd
		if byRelay {
			relayEnd = max(relayEnd, end)
		}
		if peerEnd == current.PeerEnd && relayEnd == current.RelayEnd {
			return nil
		}
		if s.hasCopyFiles.Load() {
			defer s.background.requestMaintenance()
		}
		confirmed := Replication{PeerEnd: peerEnd, RelayEnd: relayEnd}
		return s.commit(&mergelog.Record{Mutations: []mergelog.Mutation{confirmed.MakeMutation()}}, nil)
	})
}
