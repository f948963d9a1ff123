package store

import (
	"cmp"
	"slices"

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
// readBytes is the uncompressed size of the log packs that it has read.
func (s *Store) VisitValues(versions []KeyVersion, visit func(index int, value []byte) bool) (readBytes int) {
	return s.state.VisitValues(versions, visit)
}

// VisitLiveValues is VisitValues for the results of FindCommittedVersions that names select. It is fastest for ascending keys.
func (s *Store) VisitLiveValues(names []ValueName, visit func(version KeyVersion, value []byte) bool) {
	s.state.VisitLiveValues(names, visit)
}

// ListSuperseded returns what version has superseded, or nothing if its block cannot be read. readBytes is as in VisitValues.
func (s *Store) ListSuperseded(version KeyVersion) (superseded []block.Version, readBytes int) {
	return s.state.ListSuperseded(version)
}

// FindContent returns the author and the value of a version that is live or whose block is stored, and otherwise an error.
func (s *Store) FindContent(version KeyVersion) (Content, error) {
	s.LockPositions()
	defer s.UnlockPositions()
	live, err := s.FindVersions(version.Key)
	if index := slices.IndexFunc(live, func(entry Entry) bool { return entry.Version == version.Version }); index >= 0 && err == nil {
		if content, err := s.ReadContent(version.Key, live[index]); err == nil {
			return content, nil
		}
	}
	positions, err := s.FindVersionPositions(version.Key, version.Version)
	for _, position := range positions {
		var source *LogPack
		if source, err = s.ReadPack(position, DecodeValues); err != nil || s.IsReleased(position) {
			continue
		}
		if operation := state.FindOperation(source, position, version); operation != nil {
			return Content{Author: source.Blocks[position-source.First].Author, Value: operation.Value}, nil
		}
	}
	return Content{}, cmp.Or(err, ErrPruned)
}
