package state

import (
	"encoding/binary"
	"errors"
	"fmt"
	"slices"
	"sort"
	"strings"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// FindPosition returns the log position of a block, including records that are not yet durable. The caller knows
// that it cannot be below minPosition, which saves the index read whenever the memtables reach back that far.
// The index may still list a pruned block.
func (d *DB) FindPosition(id block.ID, minPosition uint64) (position uint64, found bool, err error) {
	d.mutex.RLock()
	base := d.active.base
	if position, found = d.active.findPosition(id); !found && d.frozen != nil {
		base = d.frozen.base
		position, found = d.frozen.findPosition(id)
	}
	d.mutex.RUnlock()
	if found || minPosition >= base {
		return position, found, nil
	}
	value, err := d.index.Get([]byte(keyspace.MakeIDKey(keyspace.Position, id)))
	return codec.NewReader(value).Uint(), value != nil, err
}

// FindPositionsByCheck is FindPosition for all blocks whose hashes start with check.
func (d *DB) FindPositionsByCheck(check uint32) (positions []uint64, err error) {
	d.mutex.RLock()
	for _, table := range []*Memtable{d.active, d.frozen} {
		if table != nil {
			table.hashSlots.find(hashCheck(uint64(check)<<32), func(index int) bool {
				if uint32(table.hashBlock(index)>>32) == check {
					positions = append(positions, table.base+uint64(index))
				}
				return false
			})
		}
	}
	d.mutex.RUnlock()
	err = d.index.Visit(binary.BigEndian.AppendUint32([]byte{keyspace.Position}, check), func(_, value []byte) error {
		positions = append(positions, codec.NewReader(value).Uint())
		return nil
	})
	return positions, err
}

// HasHashPrefix reports whether FindPosition would find a block whose hash starts with hashPrefix.
func (d *DB) HasHashPrefix(hashPrefix uint64) (found bool, err error) {
	if _, found = d.findRecentPosition(hashPrefix); found {
		return true, nil
	}
	err = d.index.Visit(binary.BigEndian.AppendUint64([]byte{keyspace.Position}, hashPrefix), func(_, _ []byte) error {
		found = true
		return nil
	})
	return found, err
}

// FindRecentLink returns the hash and the dot of the block at position, if a memtable has it.
func (d *DB) FindRecentLink(position uint64) (block.Link, bool) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	for _, table := range []*Memtable{d.active, d.frozen} {
		if table.contains(position) {
			offset := uint32(position - table.base)
			return block.Link{Hash: *table.hashes.getElement(offset), Dot: *table.dots.getElement(offset)}, true
		}
	}
	return block.Link{}, false
}

// FindLocation returns the location of the pack that contains position.
func (d *DB) FindLocation(position uint64) (mergelog.Location, error) {
	d.mutex.RLock()
	for _, table := range []*Memtable{d.active, d.frozen} {
		if table.contains(position) {
			defer d.mutex.RUnlock()
			locations := table.locations
			return locations[sort.Search(len(locations), func(i int) bool { return locations[i].Positions.End > position })], nil
		}
	}
	d.mutex.RUnlock()
	iterator, err := d.index.NewIterator([]byte{keyspace.Location})
	if err != nil {
		return mergelog.Location{}, err
	}
	var at mergelog.Location
	if iterator.SeekGE([]byte(keyspace.MakeNumberKey(keyspace.Location, position))) {
		at, err = mergelog.DecodeLocation(iterator.Value())
	}
	if err = errors.Join(err, iterator.Close()); err == nil && !at.Positions.Contains(position) {
		err = fmt.Errorf("log position %d is not stored", position)
	}
	return at, err
}

// VisitLocations calls visit, in log order, for each pack that overlaps positions.
func (d *DB) VisitLocations(positions mergelog.Range, visit func(mergelog.Location)) error {
	d.mutex.RLock()
	indexedEnd, recent := d.active.base, [2][]mergelog.Location{nil, d.active.locations}
	if d.frozen != nil {
		indexedEnd, recent[0] = d.frozen.base, d.frozen.locations
	}
	d.mutex.RUnlock()
	if positions.First < indexedEnd {
		iterator, err := d.index.NewIterator([]byte{keyspace.Location})
		if err != nil {
			return err
		}
		for valid := iterator.SeekGE([]byte(keyspace.MakeNumberKey(keyspace.Location, positions.First))); valid; valid = iterator.Next() {
			var at mergelog.Location
			if at, err = mergelog.DecodeLocation(iterator.Value()); err != nil || at.Positions.First >= min(indexedEnd, positions.End) {
				break
			}
			visit(at)
		}
		if err = errors.Join(err, iterator.Close()); err != nil {
			return err
		}
	}
	for _, locations := range recent {
		first := sort.Search(len(locations), func(i int) bool { return locations[i].Positions.End > positions.First })
		for _, at := range locations[first:] {
			if at.Positions.First < positions.End {
				visit(at)
			}
		}
	}
	return nil
}

// GetLatest returns the latest value of a key that mutations write, or nil.
func (d *DB) GetLatest(key string) ([]byte, error) {
	d.mutex.RLock()
	value, found := d.active.mutations[key]
	if !found && d.frozen != nil {
		value, found = d.frozen.mutations[key]
	}
	d.mutex.RUnlock()
	if found {
		return value, nil
	}
	return d.index.Get([]byte(key))
}

// ListKeySuffixes returns the rest of each key with prefix that a mutation has written, sorted. It may list a deleted one.
func (d *DB) ListKeySuffixes(prefix string) (suffixes []string, err error) {
	d.mutex.RLock()
	for _, table := range []*Memtable{d.active, d.frozen} {
		if table == nil {
			continue
		}
		for key := range table.mutations {
			if suffix, found := strings.CutPrefix(key, prefix); found {
				suffixes = append(suffixes, suffix)
			}
		}
	}
	d.mutex.RUnlock()
	err = d.index.Visit([]byte(prefix), func(key, _ []byte) error {
		suffixes = append(suffixes, string(key[len(prefix):]))
		return nil
	})
	slices.Sort(suffixes)
	return slices.Compact(suffixes), err
}
