package store

import (
	"math"
	"slices"
)

// A write reads the live versions of its keys. The slow part, the index, is read
// before the commit lock, in parallel with other writers and with one iterator for all keys.

// prefetchedKey is the versions of a key in the index, and the memtables of that
// moment. Together they are its state for as long as tables[0] is the active memtable.
type prefetchedKey struct {
	tables  [2]*memtable
	entries []Entry
}

// prefetchChunkSize bounds the time for which a prefetch holds the store's mutex.
const prefetchChunkSize = 4096

// PrefetchVersions is the first step of Write, which a caller may run while its previous Write
// commits. After a failed read it leaves Operation.prefetched unset, and the commit reads again.
func (s *Store) PrefetchVersions(writes []*Write) {
	var operations []*Operation
	for _, write := range writes {
		for i := range write.Operations {
			operations = append(operations, &write.Operations[i])
		}
	}
	for chunk := range slices.Chunk(operations, prefetchChunkSize) {
		s.prefetchChunk(chunk)
	}
}

func (s *Store) prefetchChunk(operations []*Operation) {
	s.acquireReadSlot()
	defer s.releaseReadSlot()
	var unknown []*Operation
	s.mutex.RLock()
	tables := [2]*memtable{s.active, s.frozen}
	for _, operation := range operations {
		if operation.prefetched.tables[0] == s.active {
			continue
		}
		operation.prefetched = prefetchedKey{}
		if s.active.state.isOverwritten(operation.Key) {
			operation.prefetched.tables[0] = s.active
		} else {
			unknown = append(unknown, operation)
		}
	}
	if len(unknown) == 0 {
		s.mutex.RUnlock()
		return
	}
	iterator, err := s.index.BorrowIterator()
	s.mutex.RUnlock()
	if err != nil {
		return
	}
	defer iterator.Release() //nolint:errcheck // The loop checks for errors.
	var name []byte
	for _, index := range sortByKey(0, len(unknown), func(index uint32) []byte { return unknown[index].Key }) {
		name = appendKeyName(name[:0], prefixState, unknown[index].Key)
		entries := appendIndexedVersions(nil, iterator.Iterator, name)
		if iterator.Error() != nil {
			return
		}
		unknown[index].prefetched = prefetchedKey{tables, entries}
	}
}

// findLatestVersions returns the live versions of the operation's key. The caller holds commitMutex.
func (s *Store) findLatestVersions(operation *Operation) ([]Entry, error) {
	prefetched := operation.prefetched
	operation.prefetched = prefetchedKey{}
	if prefetched.tables[0] != s.active {
		return s.findVersions(operation.Key, func() uint64 { return math.MaxUint64 })
	}
	changes := keyChanges{added: prefetched.entries}
	changes.collectFromTables(prefetched.tables, operation.Key, math.MaxUint64)
	return changes.resolve(), nil
}

// markOverwritten records that the last commit superseded every live version of keys. The caller holds commitMutex.
func (s *Store) markOverwritten(keys map[string]Entry) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	table := &s.active.state
	table.overwritten = append(table.overwritten, make([]bool, table.chains.length-len(table.overwritten))...)
	for key := range keys {
		table.overwritten[table.findKey([]byte(key), hashKey([]byte(key)))] = true
	}
}

func (t *stateTable) isOverwritten(key []byte) bool {
	index := t.findKey(key, hashKey(key))
	return index >= 0 && index < len(t.overwritten) && t.overwritten[index]
}
