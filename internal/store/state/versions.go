package state

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"math"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
	"github.com/norvane/dagkv/internal/store/valuecache"
)

// KeyVersion names one write, which may have been superseded.
type KeyVersion struct {
	Key     []byte
	Version block.Version
}

// Compare orders by key and then by version.
func (v KeyVersion) Compare(other KeyVersion) int {
	return cmp.Or(bytes.Compare(v.Key, other.Key), v.Version.Compare(other.Version))
}

// FindCommittedVersions is FindVersions including the commits that are not yet durable.
func (d *DB) FindCommittedVersions(key []byte) ([]Entry, error) {
	d.acquireReadSlot()
	defer d.releaseReadSlot()
	return d.findVersions(key, func() uint64 { return math.MaxUint64 }, noMarkers)
}

// FindCommittedEntries is FindEntries including the commits that are not yet durable.
func (d *DB) FindCommittedEntries(key []byte) ([]Entry, error) {
	d.acquireReadSlot()
	defer d.releaseReadSlot()
	return d.findVersions(key, func() uint64 { return math.MaxUint64 }, 0)
}

// VisitValues calls visit, in any order, with the index and the value of each of versions that it can read, until visit
// returns false. A superseded value is there until the log is pruned. It reads the value cache, then the index in key order,
// the layer files, and then each log pack once. It returns the uncompressed size of those packs.
func (d *DB) VisitValues(versions []KeyVersion, visit func(index int, value []byte) bool) (readBytes int) {
	remaining := d.visitCachedValues(versions, visit)
	if len(remaining) > 0 {
		remaining = d.visitCopiedValues(versions, remaining, visit)
	}
	if len(remaining) > 0 && !d.layers.IsEmpty() {
		remaining = d.visitLayerValues(versions, remaining, visit)
	}
	if len(remaining) == 0 {
		return 0
	}
	var source *mergelog.Pack
	for _, located := range d.locateVersions(versions, remaining) {
		if source == nil || !source.Range().Contains(located.position) {
			if source = d.readPackOnce(located.position); source == nil {
				continue
			}
			readBytes += source.RawSize()
		}
		if operation := FindOperation(source, located.position, versions[located.index]); operation != nil && !operation.Deleted && !visit(located.index, operation.Value) {
			break
		}
	}
	return readBytes
}

// VisitLiveValues is VisitValues for the results of FindCommittedVersions that names select. A value in the layer files needs no second lookup.
func (d *DB) VisitLiveValues(names []valuecache.Name, visit func(version KeyVersion, value []byte) bool) {
	layers := d.layers.NewReader()
	defer layers.Close()
	var stored, referenced []KeyVersion
	var entries []Entry
	for _, name := range names {
		live, _ := d.FindCommittedVersions(name.Key) // A value that cannot be read is skipped.
		index := slices.IndexFunc(live, func(entry Entry) bool { return valuecache.MakeName(name.Key, entry.Version).Selector == name.Selector })
		switch {
		case index < 0 || live[index].Deleted:
		case layers.Has(live[index].Reference):
			referenced, entries = append(referenced, KeyVersion{name.Key, live[index].Version}), append(entries, live[index])
			if len(names) >= valuecache.MinPrefetchCount {
				layers.Prefetch(live[index].Reference)
			}
		default:
			stored = append(stored, KeyVersion{name.Key, live[index].Version})
		}
	}
	for index, version := range referenced {
		if content, err := d.readLatestContent(layers, version.Key, entries[index]); err == nil && !visit(version, content.Value) {
			return
		}
	}
	d.VisitValues(stored, func(index int, value []byte) bool { return visit(stored[index], value) })
}

// visitCachedValues returns the indexes of the values that the cache lacks, or none if visit has returned false.
func (d *DB) visitCachedValues(versions []KeyVersion, visit func(index int, value []byte) bool) (remaining []int) {
	names, isVisited := make([]valuecache.Name, len(versions)), make([]bool, len(versions))
	for index, version := range versions {
		names[index] = valuecache.MakeName(version.Key, version.Version)
	}
	more := d.cache.Visit(names, func(index int, record valuecache.Record) bool {
		// The record of a tombstone has an empty value too.
		isVisited[index] = record.Version == versions[index].Version && len(record.Value) > 0
		return !isVisited[index] || visit(index, record.Value)
	})
	for index := 0; index < len(versions) && more; index++ {
		if !isVisited[index] {
			remaining = append(remaining, index)
		}
	}
	return remaining
}

// visitCopiedValues is visitCachedValues for the index, and for the versions at indexes.
func (d *DB) visitCopiedValues(versions []KeyVersion, indexes []int, visit func(index int, value []byte) bool) (remaining []int) {
	iterator, err := d.index.NewIterator([]byte{keyspace.Value})
	if err != nil {
		return nil
	}
	defer iterator.Close() //nolint:errcheck // A value that cannot be read is skipped.
	var name []byte
	for _, rank := range sortByKey(0, len(indexes), func(rank uint32) []byte { return versions[indexes[rank]].Key }) {
		index := indexes[rank]
		name = keyspace.AppendVersionKey(name[:0], keyspace.Value, versions[index].Key, versions[index].Version)
		if !iterator.SeekPrefixGE(name) || !bytes.Equal(iterator.Key(), name) || len(iterator.Value()) == 0 {
			remaining = append(remaining, index)
		} else if !visit(index, DecodeContent(iterator.Value()).Value) {
			return nil
		}
	}
	return remaining
}

type locatedVersion struct {
	index    int
	position uint64
}

// locateVersions finds the blocks of the versions at indexes by their hash prefixes, and returns them in log order.
func (d *DB) locateVersions(versions []KeyVersion, indexes []int) (located []locatedVersion) {
	indexes = slices.DeleteFunc(indexes, func(index int) bool {
		position, found := d.findRecentPosition(versions[index].Version.HashPrefix)
		if !found {
			position, found, _ = d.FindCarrierPosition(versions[index].Key, versions[index].Version) // A value that cannot be read is skipped.
		}
		if found {
			located = append(located, locatedVersion{index, position})
		}
		return found
	})
	if iterator, err := d.index.NewIterator([]byte{keyspace.Position}); err == nil {
		defer iterator.Close() //nolint:errcheck // A value that cannot be read is skipped.
		slices.SortFunc(indexes, func(a, b int) int { return cmp.Compare(versions[a].Version.HashPrefix, versions[b].Version.HashPrefix) })
		for _, index := range indexes {
			prefix := binary.BigEndian.AppendUint64([]byte{keyspace.Position}, versions[index].Version.HashPrefix)
			if iterator.SeekGE(prefix) && bytes.HasPrefix(iterator.Key(), prefix) {
				located = append(located, locatedVersion{index, codec.NewReader(iterator.Value()).Uint()})
			}
		}
	}
	slices.SortFunc(located, func(a, b locatedVersion) int { return cmp.Compare(a.position, b.position) })
	return located
}

func (d *DB) findRecentPosition(hashPrefix uint64) (position uint64, found bool) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	for _, table := range []*Memtable{d.active, d.frozen} {
		if table == nil {
			continue
		}
		if index := table.hashSlots.find(hashCheck(hashPrefix), func(index int) bool { return table.hashBlock(index) == hashPrefix }); index >= 0 {
			return table.base + uint64(index), true
		}
	}
	return 0, false
}

// readPackOnce returns the decoded pack that contains position, or nil. It keeps the pack out of the cache, which a batch would empty.
func (d *DB) readPackOnce(position uint64) *mergelog.Pack {
	d.logReadSlots <- struct{}{}
	defer func() { <-d.logReadSlots }()
	source, err := d.log.ReadPack(position, mergelog.DecodePayload)
	if err != nil || source.DecodeValues() != nil {
		return nil
	}
	return source
}

// FindOperation returns the operation that wrote version, if that is in the block at position.
func FindOperation(source *mergelog.Pack, position uint64, version KeyVersion) *block.Operation {
	written := &source.Blocks[position-source.First]
	index, found := slices.BinarySearchFunc(written.Operations, version.Key, func(operation block.Operation, key []byte) int { return bytes.Compare(operation.Key, key) })
	if !found || written.GetVersion(index, &source.Hashes()[position-source.First]) != version.Version {
		return nil
	}
	return &written.Operations[index]
}

// ListSuperseded returns what version has superseded, or nothing if its block cannot be read, and the uncompressed size of the packs read.
func (d *DB) ListSuperseded(version KeyVersion) (superseded []block.Version, readBytes int) {
	for _, located := range d.locateVersions([]KeyVersion{version}, []int{0}) {
		if source := d.readPackOnce(located.position); source != nil {
			readBytes += source.RawSize()
			if operation := FindOperation(source, located.position, version); operation != nil {
				return operation.Supersedes, readBytes
			}
		}
	}
	return nil, readBytes
}
