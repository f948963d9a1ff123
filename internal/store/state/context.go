package state

import (
	"maps"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/index"
	"github.com/norvane/dagkv/internal/store/causal"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// contextTable is the entries of causal.Merged that a memtable has changed.
type contextTable struct {
	writers block.WriterIndex
	entries []causal.Entry
}

func (t *contextTable) put(entry causal.Entry) {
	if index, isNew := t.writers.Add(entry.Writer); isNew {
		t.entries = append(t.entries, entry)
	} else {
		t.entries[index] = entry
	}
}

// countBlocks adds the blocks of merged to the context. That needs no read: the record has a mutation if one is not its writer's greatest.
func (m *Memtable) countBlocks(merged *mergelog.Pack) {
	dots := merged.Dots[merged.ExternalCount:]
	for i, dot := range dots {
		isOverwritten := i+1 < len(dots) && dots[i+1].Writer == dot.Writer
		if !dot.IsLegacy() && !isOverwritten {
			hashPrefix := merged.Hashes()[i].ID().HashPrefix()
			m.context.put(causal.NewEntry(dot, hashPrefix, merged.First+uint64(i)))
		}
	}
}

// findRecentEntry returns nil if only the index can have writer. The caller holds mutex, or is the caller of Apply.
func (m *Memtable) findRecentEntry(writer block.Writer) *causal.Entry {
	if index, found := m.context.writers.Find(writer); found {
		return &m.context.entries[index]
	}
	if index, found := m.previousContext.writers.Find(writer); found {
		return &m.previousContext.entries[index]
	}
	return nil
}

// readContextEntry is cached, since a state merge looks up the writer of each version.
func (d *DB) readContextEntry(writer block.Writer) (causal.Entry, error) {
	value, err := d.index.GetCached(causal.Merged.MakeKey(writer))
	return causal.DecodeEntry(writer, value), err
}

// FindContextEntry returns the latest entry of writer in causal.Merged.
func (d *DB) FindContextEntry(writer block.Writer) (causal.Entry, error) {
	d.mutex.RLock()
	if entry := d.active.findRecentEntry(writer); entry != nil {
		defer d.mutex.RUnlock()
		return *entry, nil
	}
	d.mutex.RUnlock()
	return d.readContextEntry(writer)
}

// FindLatestEntry is FindContextEntry for the caller of Apply, who needs no lock.
func (d *DB) FindLatestEntry(writer block.Writer) (causal.Entry, error) {
	if entry := d.active.findRecentEntry(writer); entry != nil {
		return *entry, nil
	}
	return d.readContextEntry(writer)
}

// writeMutations adds the mutations, the context and the block positions of table to run, in key order.
func writeMutations(run *index.Run, table *Memtable) {
	keys := slices.Sorted(maps.Keys(table.mutations))
	contextIndex, _ := slices.BinarySearch(keys, string(causal.Merged))
	for _, key := range keys[:contextIndex] {
		run.Put([]byte(key), table.mutations[key])
	}
	for _, entry := range slices.SortedFunc(slices.Values(table.context.entries), compareWriters) {
		change := causal.Merged.MakeMutation(entry)
		run.Put([]byte(change.Key), change.Value)
	}
	positionIndex, _ := slices.BinarySearch(keys, string(keyspace.Position))
	for _, key := range keys[contextIndex:positionIndex] {
		run.Put([]byte(key), table.mutations[key])
	}
	writePositions(run, table)
	for _, key := range keys[positionIndex:] {
		run.Put([]byte(key), table.mutations[key])
	}
}
