package store

import (
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store/state"
)

// KeyVersion names one write, which may have been superseded.
type KeyVersion = state.KeyVersion

// FindCommittedVersions is FindVersions including the commits that are not yet durable.
func (s *Store) FindCommittedVersions(key []byte) ([]Entry, error) {
	return s.state.FindCommittedVersions(key)
}

// VisitValues calls visit, in any order, with the index and the value of each of versions that it can read,
// until visit returns false. The value is valid during the call. A large batch costs far less per value than ReadContent.
func (s *Store) VisitValues(versions []KeyVersion, visit func(index int, value []byte) bool) {
	s.state.VisitValues(versions, visit)
}

// ListSuperseded returns what version has superseded, or nothing if its block cannot be read.
func (s *Store) ListSuperseded(version KeyVersion) []block.Version {
	return s.state.ListSuperseded(version)
}
