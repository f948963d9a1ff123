package state

import (
	"errors"
	"fmt"
	"sort"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// FindPosition returns the log position of a block, including records that are not yet durable. The caller knows
// that it cannot be below minPosition, which saves the index read whenever the memtables reach back that far.
// isIndexed says that the result comes from the index, which may still list a pruned block.
func (d *DB) FindPosition(id block.ID, minPosition uint64) (position uint64, found, isIndexed bool, err error) {
	d.mutex.RLock()
	base := d.active.base
	if position, found = d.active.findPosition(id); !found && d.frozen != nil {
		base = d.frozen.base
		position, found = d.frozen.findPosition(id)
	}
	d.mutex.RUnlock()
	if found || minPosition >= base {
		return position, found, false, nil
	}
	value, err := d.index.Get([]byte(keyspace.MakeIDKey(keyspace.Position, id)))
	return codec.NewReader(value).Uint(), value != nil, true, err
}

// FindRecentHash returns the hash of the block at position, if a memtable has it.
func (d *DB) FindRecentHash(position uint64) (block.Hash, bool) {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	for _, table := range []*Memtable{d.active, d.frozen} {
		if table.contains(position) {
			return *table.getHash(int(position - table.base)), true
		}
	}
	return block.Hash{}, false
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
