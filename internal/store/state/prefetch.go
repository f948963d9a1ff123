package state

import (
	"math"
	"slices"

	"github.com/norvane/dagkv/internal/store/keyspace"
)

// A write reads the live versions of its keys. The slow part, the index, is read
// before the commit lock, in parallel with other writers and with one iterator for all keys.

// Lookup is the read of one key for a write.
type Lookup struct {
	Key []byte
	// entries are the versions in the index, and tables the memtables of that moment.
	// Together they are the key's state for as long as tables[0] is the active memtable.
	tables  [2]*Memtable
	entries []Entry
}

func (l *Lookup) reset() { *l = Lookup{Key: l.Key} }

// prefetchChunkSize bounds the time for which a prefetch holds DB.mutex.
const prefetchChunkSize = 4096

// Prefetch reads the index for lookups. After a failed read, FindLatestVersions reads again.
func (d *DB) Prefetch(lookups []*Lookup) {
	for chunk := range slices.Chunk(lookups, prefetchChunkSize) {
		d.prefetchChunk(chunk)
	}
}

func (d *DB) prefetchChunk(lookups []*Lookup) {
	d.acquireReadSlot()
	defer d.releaseReadSlot()
	var unknown []*Lookup
	d.mutex.RLock()
	tables := [2]*Memtable{d.active, d.frozen}
	for _, lookup := range lookups {
		if lookup.tables[0] == d.active {
			continue
		}
		lookup.reset()
		if d.active.state.isOverwritten(lookup.Key) {
			lookup.tables[0] = d.active
		} else {
			unknown = append(unknown, lookup)
		}
	}
	if len(unknown) == 0 {
		d.mutex.RUnlock()
		return
	}
	iterator, err := d.index.BorrowIterator()
	d.mutex.RUnlock()
	if err != nil {
		return
	}
	defer iterator.Release() //nolint:errcheck // The loop checks for errors.
	var name []byte
	for _, index := range sortByKey(0, len(unknown), func(index uint32) []byte { return unknown[index].Key }) {
		name = keyspace.AppendKeyName(name[:0], keyspace.State, unknown[index].Key)
		entries := appendIndexedVersions(nil, iterator.Iterator, name)
		if iterator.Error() != nil {
			return
		}
		unknown[index].tables, unknown[index].entries = tables, entries
	}
}

// FindLatestVersions returns the live versions of lookup.Key, including those that are not yet durable.
func (d *DB) FindLatestVersions(lookup *Lookup) ([]Entry, error) {
	prefetched := *lookup
	lookup.reset()
	if prefetched.tables[0] != d.active {
		return d.findVersions(lookup.Key, func() uint64 { return math.MaxUint64 }, noMarkers)
	}
	changes := keyChanges{added: prefetched.entries}
	changes.collectFromTables(prefetched.tables, lookup.Key, math.MaxUint64)
	return changes.resolve(noMarkers), nil
}

// MarkOverwritten records that the last commit superseded every live version of keys.
func (d *DB) MarkOverwritten(keys map[string]Entry) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	table := &d.active.state
	table.overwritten = append(table.overwritten, make([]bool, table.chains.length-len(table.overwritten))...)
	for key := range keys {
		table.overwritten[table.findKey([]byte(key), hashKey([]byte(key)))] = true
	}
}

func (t *stateTable) isOverwritten(key []byte) bool {
	index := t.findKey(key, hashKey(key))
	return index >= 0 && index < len(t.overwritten) && t.overwritten[index]
}
