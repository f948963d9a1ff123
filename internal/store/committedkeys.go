package store

import (
	"github.com/norvane/dagkv/internal/store/state"
)

// committedKeys caches the lookups of keys between two commits. Each one passes every superseded version of its key in the
// memtables, and each one that the index has yet to compact away. The zero value is empty, and the caller closes it.
type committedKeys struct {
	// live has the live versions, and entries the markers too.
	live, entries map[string][]Entry
	names         *NameReader
}

func findCached(cache *map[string][]Entry, key []byte, find func([]byte) ([]Entry, error)) ([]Entry, error) {
	if entries, found := (*cache)[string(key)]; found {
		return entries, nil
	}
	entries, err := find(key)
	if *cache == nil {
		*cache = make(map[string][]Entry)
	}
	if err == nil {
		(*cache)[string(key)] = entries
	}
	return entries, err
}

func (c *committedKeys) findVersions(db *state.DB, key []byte) ([]Entry, error) {
	return findCached(&c.live, key, db.FindCommittedVersions)
}

func (c *committedKeys) findEntries(db *state.DB, key []byte) ([]Entry, error) {
	return findCached(&c.entries, key, db.FindCommittedEntries)
}

// openNames returns the same reader until close. The caller checks its GetError.
func (c *committedKeys) openNames(db *state.DB) (_ *NameReader, err error) {
	if c.names == nil {
		c.names, err = db.NewNameReader()
	}
	return c.names, err
}

func (c *committedKeys) close() {
	if c.names != nil {
		_ = c.names.Close() // Each user has checked GetError.
	}
}
