package store

import (
	"bytes"
	"errors"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store/state"
)

// These types of package state describe superseded versions.
type (
	// Name identifies a superseded version among those of its key.
	Name = state.Name
	// NameSet is the names and the floor of one key.
	NameSet = state.NameSet
	// NameReader reads the names of one view.
	NameReader = state.NameReader
)

// MakeName returns the name of version.
func MakeName(version block.Version) Name { return state.MakeName(version) }

// RemoveNamed is state.RemoveNamed.
func RemoveNamed(entries []Entry, isNamed func(block.Version) bool) (kept []Entry, removed []block.Version) {
	return state.RemoveNamed(entries, isNamed)
}

// KeyNames is a NameSet with its key.
type KeyNames struct {
	Key []byte
	NameSet
}

// PutNames durably adds names and raises floors, in one atomic ingestion. It is idempotent. The elements of sets and their
// names may have any order and may repeat. It reorders sets, and one goroutine at a time may call it.
func (s *Store) PutNames(sets []KeyNames) error {
	if len(sets) == 0 {
		return nil
	}
	slices.SortFunc(sets, func(a, b KeyNames) int { return bytes.Compare(a.Key, b.Key) })
	writer := state.NameWriter{Run: s.index.NewRun("names")}
	var joined NameSet
	for i, set := range sets {
		joined.Names, joined.Groups = append(joined.Names, set.Names...), append(joined.Groups, set.Groups...)
		if joined.RaiseFloor(set.Floor); i+1 == len(sets) || !bytes.Equal(sets[i+1].Key, set.Key) {
			slices.SortFunc(joined.Names, Name.Compare)
			writer.Put(set.Key, NameSet{Names: slices.Compact(joined.Names), Floor: joined.Floor, Groups: joined.Groups})
			joined = NameSet{Names: joined.Names[:0]}
		}
	}
	if err := writer.Run.Commit(); err != nil {
		return err
	}
	return s.syncIndex()
}

// IsSuperseded reports whether the latest commit has superseded a version of key: it is not live, and is named or implied by
// hasForgotten. origin is the dot of the block that wrote it. A zero origin is decided by the name alone.
// The result is exact while the caller excludes commits, as it does under commitMutex.
func (s *Store) IsSuperseded(key []byte, version block.Version, origin block.Dot) (bool, error) {
	var committed committedKeys
	defer committed.close()
	entries, err := committed.findEntries(s.state, key)
	if err != nil || slices.ContainsFunc(entries, func(entry Entry) bool { return entry.Version == version }) {
		return false, err
	}
	return s.isAbsentSuperseded(key, version, origin, &committed)
}

// hasRecentName reports whether a snapshot of the latest commit would name a version of key. The caller holds commitMutex.
func (s *Store) hasRecentName(key []byte, version block.Version) (bool, error) {
	names, err := s.state.NewNameReader()
	if err != nil {
		return false, err
	}
	newest := names.ReadNewest(key)
	return newest.Contains(MakeName(version)), names.Close()
}

// isAbsentSuperseded is IsSuperseded for a version that is not live.
func (s *Store) isAbsentSuperseded(key []byte, version block.Version, origin block.Dot, committed *committedKeys) (_ bool, err error) {
	names, err := committed.openNames(s.state)
	if err != nil {
		return false, err
	}
	defer func() { err = errors.Join(err, names.GetError()) }()
	if isNamed := names.IsNamed(key, version); isNamed || origin.IsLegacy() {
		return isNamed, nil
	}
	entries, err := committed.findEntries(s.state, key)
	if err != nil {
		return false, err
	}
	counted, err := s.FindContextEntry(origin.Writer)
	purges := s.GetLatestView().Purges
	local := joinSide{
		entries: entries, purges: purges.PurgeWitnesses, hasUnsharedCollectedPurge: len(purges.Collected) > 0,
		findFloor:    func() Name { return names.FindFloor(key) },
		matchesShort: func(name Name) bool { return names.MatchesShort(key, name) },
		countsBlock:  func(dot block.Dot, _ uint64) bool { return counted.Covers(dot) },
		lacksVersion: func(Entry) bool {
			isLacking, lookupError := s.lacksVersion(key, version)
			err = errors.Join(err, lookupError)
			return isLacking
		},
	}
	isForgotten := local.hasForgotten(Entry{Version: version, Dot: origin})
	return isForgotten, err
}
