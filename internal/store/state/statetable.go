package state

import (
	"bytes"
	"cmp"
	"hash/maphash"
	"math"
	"slices"
	"sync"

	"github.com/norvane/dagkv/internal/block"
)

var keySeed = maphash.MakeSeed()

// stateTable is the part of a memtable that maps keys to changes of their live versions.
type stateTable struct {
	keys    keyList
	slots   slotTable
	chains  pagedList[versionChains]
	entries pagedList[memtableEntry]
	// entryKeys has the key index of each entry.
	entryKeys pagedList[uint32]
	// deletionCount counts the tombstones that DB.Apply has not yet taken.
	deletionCount         int64
	keyHashes             []uint64
	isInChain, isRepeated []bool
	// overwritten marks the keys that have no live version from before this memtable. It is a hint that replay does not restore.
	overwritten []bool

	sortMutex sync.Mutex
	// sorted holds the first len(sorted) key indexes in key order. It is replaced, never modified.
	sorted []uint32
}

// versionChains are two linked lists of entries, as index plus one, newest first.
// An entry moves from live to dead when it is superseded, which keeps the cost
// of a write to a hot key independent of that key's history.
type versionChains struct{ live, dead uint32 }

type memtableEntry struct {
	version block.Version
	// offset is the log position relative to the memtable's base; supersededAt is that of the superseding block.
	offset, supersededAt uint32
	next                 uint32
	operation            uint16
	deleted, purged      bool
	// removal marks a version from before this memtable that the block at offset superseded.
	removal bool
	// isRepeated says that the version was live already, so it may have another entry, here or in the index.
	isRepeated bool
	// isTrailing marks the removal of an obsolete operation. Those follow all other entries of the live chain, so no merge passes them.
	isTrailing bool
}

func (t *stateTable) getEntry(link uint32) *memtableEntry { return t.entries.getElement(link - 1) }

func hashKey(key []byte) uint64 { return maphash.Bytes(keySeed, key) }

func (t *stateTable) hashKeyAt(index int) uint64 { return hashKey(t.keys.getKey(uint32(index))) }

func (t *stateTable) findKey(key []byte, hash uint64) int {
	return t.slots.find(hash, func(index int) bool { return bytes.Equal(t.keys.getKey(uint32(index)), key) })
}

// hashKeys returns the hash of each operation's key, valid until the next call, and prefetches their slots.
func (t *stateTable) hashKeys(blocks []block.Block) []uint64 {
	t.keyHashes = t.keyHashes[:0]
	for i := range blocks {
		for j := range blocks[i].Operations {
			t.keyHashes = append(t.keyHashes, hashKey(blocks[i].Operations[j].Key))
		}
	}
	t.slots.prefetch(t.keyHashes)
	return t.keyHashes
}

// apply merges one operation without reading older state. isObsolete omits its own version.
// isRecent reports whether the block with a hash prefix is in this memtable.
func (t *stateTable) apply(operation *block.Operation, keyHash uint64, entry memtableEntry, isObsolete bool, isRecent func(hashPrefix uint64) bool) {
	index := t.findKey(operation.Key, keyHash)
	if index < 0 {
		index = t.chains.length
		t.keys.appendKey(operation.Key)
		t.chains.appendElement(versionChains{})
		t.slots.reserve(index, index+1, t.hashKeyAt)
		t.slots.insert(index, keyHash)
	}
	chains := t.chains.getElement(uint32(index))
	isInChain := t.supersede(chains, operation.Supersedes, entry.offset)
	for i, version := range operation.Supersedes {
		// A recent version that is not live was superseded by a concurrent write already.
		// An obsolete operation adds no entry of its own, and the live chain of a key is never empty.
		if removal := (memtableEntry{version: version, offset: entry.offset, removal: true}); isObsolete {
			t.pushTrailing(chains, removal)
		} else if !isInChain[i] && (t.isRepeated[i] || !isRecent(version.HashPrefix)) {
			t.push(chains, removal)
		}
	}
	if !isObsolete {
		entry.deleted, entry.purged = operation.Deleted, operation.Purged
		t.push(chains, entry)
	}
	for t.entryKeys.length < t.entries.length {
		t.entryKeys.appendElement(uint32(index))
	}
	if entry.deleted && !entry.purged {
		t.deletionCount++
	}
}

func (t *stateTable) push(chains *versionChains, entry memtableEntry) {
	entry.next = chains.live
	t.entries.appendElement(entry)
	chains.live = uint32(t.entries.length)
}

func (t *stateTable) pushTrailing(chains *versionChains, entry memtableEntry) {
	// The entry is appended first, since that may move the elements to which link points.
	entry.isTrailing = true
	t.entries.appendElement(entry)
	link, added := &chains.live, uint32(t.entries.length)
	for *link != 0 && !t.getEntry(*link).isTrailing {
		link = &t.getEntry(*link).next
	}
	t.getEntry(added).next, *link = *link, added
}

// supersede reports, for each of the ascending versions, whether the live chain has an entry or a removal for it. A repeated entry
// sets isRepeated instead. The result is valid until the next call. It walks the chain once, since both it and versions grow with the lag of a hot key's writers.
func (t *stateTable) supersede(chains *versionChains, versions []block.Version, offset uint32) []bool {
	t.isInChain, t.isRepeated = append(t.isInChain[:0], make([]bool, len(versions))...), append(t.isRepeated[:0], make([]bool, len(versions))...)
	for link, remainingCount := &chains.live, len(versions); *link != 0 && remainingCount > 0 && !t.getEntry(*link).isTrailing; {
		entry := t.getEntry(*link)
		index, isListed := slices.BinarySearchFunc(versions, entry.version, block.Version.Compare)
		if isListed && entry.isRepeated {
			t.isRepeated[index] = true
		} else if isListed && !t.isInChain[index] {
			t.isInChain[index], remainingCount = true, remainingCount-1
		}
		if isListed && !entry.removal {
			*link, entry.next, chains.dead = entry.next, chains.dead, *link
			entry.supersededAt = offset
			continue
		}
		link = &entry.next
	}
	return t.isInChain
}

// appendAdded appends the versions of key that have an entry in the table, live or superseded.
func (t *stateTable) appendAdded(versions []block.Version, key []byte) []block.Version {
	index := t.findKey(key, hashKey(key))
	if index < 0 {
		return versions
	}
	chains := t.chains.getElement(uint32(index))
	for _, link := range []uint32{chains.live, chains.dead} {
		for ; link != 0; link = t.getEntry(link).next {
			if entry := t.getEntry(link); !entry.removal {
				versions = append(versions, entry.version)
			}
		}
	}
	return versions
}

// keyChanges are the versions that memtables add to and remove from a key.
type keyChanges struct {
	added   []Entry
	removed []block.Version
}

// collectChanges adds the changes to key index by the blocks below log position end.
func (m *Memtable) collectChanges(changes *keyChanges, index int, end uint64) {
	if index < 0 || end <= m.base {
		return
	}
	limit, chains := end-m.base, m.state.chains.getElement(uint32(index))
	collect := func(entry *memtableEntry) {
		if uint64(entry.offset) < limit {
			m.collectEntry(changes, entry, *m.dots.getElement(entry.offset))
		}
	}
	for link := chains.live; link != 0; link = m.state.getEntry(link).next {
		collect(m.state.getEntry(link))
	}
	for link := chains.dead; link != 0 && uint64(m.state.getEntry(link).supersededAt) >= limit; link = m.state.getEntry(link).next {
		collect(m.state.getEntry(link))
	}
}

func (m *Memtable) collectEntry(changes *keyChanges, entry *memtableEntry, dot block.Dot) {
	if entry.removal {
		changes.removed = append(changes.removed, entry.version)
	} else {
		changes.added = append(changes.added, Entry{entry.version, dot, m.origins[entry.offset], m.base + uint64(entry.offset), entry.operation, entry.deleted, entry.purged, ""})
	}
}

// noMarkers is the firstMarker that selects no marker.
const noMarkers = math.MaxUint64

// resolve returns the live versions and the markers from log position firstMarker on, the greatest first.
// added may repeat a version, since the index can already contain a frozen memtable, and a carrier repeats one.
func (c *keyChanges) resolve(firstMarker uint64) []Entry {
	c.added = slices.DeleteFunc(c.added, func(entry Entry) bool { return entry.Purged && entry.Position < firstMarker })
	if len(c.added)+len(c.removed) <= 1 {
		return c.added
	}
	slices.SortFunc(c.removed, block.Version.Compare)
	live := slices.DeleteFunc(c.added, func(entry Entry) bool {
		_, removed := slices.BinarySearchFunc(c.removed, entry.Version, block.Version.Compare)
		return removed
	})
	slices.SortFunc(live, func(a, b Entry) int { return cmp.Or(b.Version.Compare(a.Version), cmp.Compare(b.Position, a.Position)) })
	return slices.CompactFunc(live, func(a, b Entry) bool { return a.Version == b.Version })
}

// sortKeys returns the indexes of at least the given keys in key order, and the
// keys that they refer to. It sorts only the keys added since the last call.
func (d *DB) sortKeys(table *stateTable) ([]uint32, keyList) {
	table.sortMutex.Lock()
	defer table.sortMutex.Unlock()
	d.mutex.RLock()
	keys := table.keys
	d.mutex.RUnlock()
	if len(table.sorted) == keys.ends.length {
		return table.sorted, keys
	}
	compare := func(a, b uint32) int { return bytes.Compare(keys.getKey(a), keys.getKey(b)) }
	added := sortByKey(len(table.sorted), keys.ends.length, keys.getKey)
	if len(table.sorted) == 0 {
		table.sorted = added
		return added, keys
	}
	merged, rest := make([]uint32, 0, keys.ends.length), table.sorted
	for _, index := range added {
		before, _ := slices.BinarySearchFunc(rest, index, compare)
		merged, rest = append(append(merged, rest[:before]...), index), rest[before:]
	}
	merged = append(merged, rest...)
	table.sorted = merged
	return merged, keys
}
