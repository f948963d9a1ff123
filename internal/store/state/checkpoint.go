package state

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"sync"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/index"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// Checkpoint is the value of keyspace.Checkpoint.
type Checkpoint struct {
	// FirstSegment is where the replay starts. The segments from FirstObsolete up to it have been repacked.
	FirstSegment, FirstObsolete uint64
	// Frontier is opaque here. It is nil if there is no checkpoint.
	Frontier []byte
}

// PutInto adds the checkpoint to run.
func (c Checkpoint) PutInto(run *index.Run) {
	run.Put([]byte(keyspace.Checkpoint), append(codec.AppendUints(nil, c.FirstSegment, c.FirstObsolete), c.Frontier...))
}

// ReadCheckpoint returns the last checkpoint, or the zero value if there is none.
func (d *DB) ReadCheckpoint() (Checkpoint, error) {
	value, err := d.index.Get([]byte(keyspace.Checkpoint))
	if value == nil {
		return Checkpoint{}, err
	}
	reader := codec.NewReader(value)
	return Checkpoint{reader.Uint(), reader.Uint(), reader.Rest()}, reader.Err()
}

// WriteCheckpoint moves the frozen memtable into the index in one atomic ingestion.
// Its packs are now at locations, and its segments from firstObsolete on are no longer needed.
func (d *DB) WriteCheckpoint(locations []mergelog.Location, firstObsolete uint64) error {
	table := d.GetFrozen()
	run, stateRun, namesRun := d.index.NewRun("checkpoint"), d.index.NewRun("checkpoint-state"), d.index.NewRun("checkpoint-names")
	// A catch-up waits for checkpoints, so the two large tables use a core each and overlap their fsyncs.
	var group sync.WaitGroup
	group.Go(func() { d.writeState(stateRun, table) })
	if d.options.IsSequential {
		group.Wait()
	}
	Checkpoint{table.endSegment, firstObsolete, table.frontier}.PutInto(run)
	writeMutations(run, table)
	WriteLocations(run, locations)
	d.writeNames(namesRun, table)
	group.Wait()
	if err := run.Commit(stateRun, namesRun); err != nil {
		return err
	}
	d.updateSkipLists()
	d.mutex.Lock()
	defer d.mutex.Unlock()
	d.frozen = nil
	return nil
}

// WriteLocations adds locations, which are in log order, to run.
func WriteLocations(run *index.Run, locations []mergelog.Location) {
	for _, at := range locations {
		run.Put([]byte(keyspace.MakeNumberKey(keyspace.Location, at.Positions.End-1)), at.AppendValue(nil))
	}
}

// gatherCount is how many scattered memtable entries a checkpoint loads in one loop, so that their cache misses overlap.
const gatherCount = 256

func writePositions(run *index.Run, table *Memtable) {
	order := make([]uint64, table.hashes.length)
	for i := range order {
		order[i] = table.hashBlock(i)&^elementIndexMask | uint64(i)
	}
	sortElements(order, make([]uint64, len(order)))
	for i := 1; i < len(order); i++ {
		for j := i; j > 0 && order[j-1]>>elementIndexBits == order[j]>>elementIndexBits &&
			block.CompareHashes(*table.getHash(int(order[j-1] & elementIndexMask)), *table.getHash(int(order[j] & elementIndexMask))) > 0; j-- {
			order[j-1], order[j] = order[j], order[j-1]
		}
	}
	var ids [gatherCount]block.ID
	key, value := []byte{keyspace.Position}, []byte(nil)
	for elements := range slices.Chunk(order, gatherCount) {
		for i, element := range elements {
			ids[i] = block.ID(table.getHash(int(element & elementIndexMask))[:])
		}
		for i, element := range elements {
			key, value = append(key[:1], ids[i][:]...), binary.AppendUvarint(value[:0], table.base+element&elementIndexMask)
			run.Put(key, value)
		}
	}
}

func (d *DB) writeState(run *index.Run, table *Memtable) {
	order, keys := d.sortKeys(&table.state)
	var newest [gatherCount]memtableEntry
	var dots [gatherCount]block.Dot
	var userKeys [gatherCount][]byte
	var links [gatherCount]uint32
	var changes keyChanges
	var keyBytes, key, value []byte
	for keyIndexes := range slices.Chunk(order, gatherCount) {
		for i, keyIndex := range keyIndexes {
			links[i], userKeys[i] = table.state.chains.getElement(keyIndex).live, keys.getKey(keyIndex)
		}
		keyBytes = keyBytes[:0]
		for i := range keyIndexes {
			newest[i], keyBytes = *table.state.getEntry(links[i]), append(keyBytes, userKeys[i]...)
			userKeys[i] = keyBytes[len(keyBytes)-len(userKeys[i]):]
		}
		for i := range keyIndexes {
			dots[i] = *table.dots.getElement(newest[i].offset)
		}
		for i, keyIndex := range keyIndexes {
			changes.added, changes.removed = changes.added[:0], changes.removed[:0]
			if newest[i].next == 0 {
				table.collectEntry(&changes, &newest[i], dots[i])
			} else {
				table.collectChanges(&changes, int(keyIndex), math.MaxUint64)
			}
			for _, entry := range changes.listIndexChanges() {
				key = keyspace.AppendVersionKey(key[:0], keyspace.State, userKeys[i], entry.Version)
				if entry.Position == removalPosition {
					run.Put(key, nil)
				} else {
					value = entry.AppendValue(value[:0])
					run.Put(key, value)
				}
			}
		}
	}
}

// writeNames adds the names of the versions that the blocks of table supersede.
func (d *DB) writeNames(run *index.Run, table *Memtable) {
	order, keys := d.sortKeys(&table.state)
	writer, set := NameWriter{Run: run}, NameSet{}
	for _, keyIndex := range order {
		set.Names = table.appendNames(set.Names[:0], int(keyIndex), math.MaxUint64)
		set.Sort()
		writer.Put(keys.getKey(keyIndex), set)
	}
}

// removalPosition marks a result of listIndexChanges that deletes its version.
const removalPosition = math.MaxUint64

// listIndexChanges returns one change per version, in ascending order.
func (c *keyChanges) listIndexChanges() []Entry {
	for _, version := range c.removed {
		c.added = append(c.added, Entry{Version: version, Position: removalPosition})
	}
	if len(c.added) == 1 {
		return c.added
	}
	slices.SortFunc(c.added, func(a, b Entry) int {
		return cmp.Or(a.Version.Compare(b.Version), cmp.Compare(b.Position, a.Position))
	})
	// Only a block that supersedes a version outside its ancestry repeats one. The removal wins, as in resolve.
	return slices.CompactFunc(c.added, func(a, b Entry) bool { return a.Version == b.Version })
}
