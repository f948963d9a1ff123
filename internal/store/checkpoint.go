package store

import (
	"cmp"
	"encoding/binary"
	"errors"
	"fmt"
	"maps"
	"math"
	"slices"
	"sync"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/index"
)

// Checkpoint moves every commit so far into the index, so that the next Open replays nothing.
func (s *Store) Checkpoint() error {
	if err := s.withCommitLock(s.freezeLatest); err != nil {
		return err
	}
	return s.checkpointFrozen()
}

// checkpointActive is Checkpoint for a caller that holds commitMutex. It leaves no segment open.
func (s *Store) checkpointActive() error {
	if err := s.freezeLatest(); err != nil {
		return err
	}
	return s.checkpointFrozen()
}

func (s *Store) freezeLatest() error {
	if err := s.checkpointFrozen(); err != nil || s.active.recordCount == 0 && s.active.firstSegment == s.log.id.number && s.log.file == nil {
		return err
	}
	return s.freezeActive()
}

// maxMemtableUsage is how far small commits may overfill the active memtable while a checkpoint runs.
const maxMemtableUsage = 1.25

// mayOverfill reports whether a commit may go on without waiting for the running checkpoint.
func (s *Store) mayOverfill() bool {
	s.mutex.RLock()
	defer s.mutex.RUnlock()
	return s.frozen != nil && s.active.getUsage(s.options.MemtableEntries) < maxMemtableUsage
}

// waitForMemtable is the back pressure on a catch-up. It waits outside commitMutex, so that local writes go on.
func (s *Store) waitForMemtable() {
	s.mutex.RLock()
	isFull := s.frozen != nil && s.active.isFull(s.options.MemtableEntries)
	s.mutex.RUnlock()
	if isFull {
		_ = s.checkpointFrozen() // A commit reports the failure once the memtable is overfull.
	}
}

// checkpointFrozen moves the frozen memtable, if any, into the index in one atomic ingestion.
func (s *Store) checkpointFrozen() error {
	s.checkpointMutex.Lock()
	defer s.checkpointMutex.Unlock()
	s.mutex.RLock()
	table := s.frozen
	s.mutex.RUnlock()
	if table == nil {
		s.removeSegments(0, 0)
		return nil
	}
	locations, firstObsolete := table.locations, table.endSegment
	if shouldRepack(table) {
		// Segments with a damaged record are kept as they are, and the record is repaired later.
		if repacked, err := s.repack(table); err == nil {
			locations, firstObsolete = repacked, table.firstSegment
		} else if !errors.Is(err, ErrDamaged) {
			return fmt.Errorf("repack the merge log: %w", err)
		}
	}
	run, stateRun := s.index.NewRun("checkpoint"), s.index.NewRun("checkpoint-state")
	// A catch-up waits for checkpoints, so the two large tables use a core each and overlap their fsyncs.
	var group sync.WaitGroup
	if group.Go(func() { s.writeState(stateRun, table) }); s.options.Manual {
		group.Wait() // The order of file operations stays repeatable.
	}
	run.Put([]byte(keyCheckpoint), append(codec.AppendUints(nil, table.endSegment, firstObsolete), table.checkpoint...))
	for _, key := range slices.Sorted(maps.Keys(table.mutations)) {
		run.Put([]byte(key), table.mutations[key])
	}
	writePositions(run, table)
	writeLocations(run, locations)
	group.Wait()
	if err := run.Commit(stateRun); err != nil {
		return err
	}
	s.mutex.Lock()
	s.frozen = nil
	s.mutex.Unlock()
	s.removeSegments(firstObsolete, table.endSegment)
	return nil
}

func writeLocations(run *index.Run, locations []location) {
	for _, at := range locations {
		run.Put([]byte(makeNumberKey(prefixLocation, at.positions.End-1)), at.appendValue(nil))
	}
}

// gatherCount is how many scattered memtable entries a checkpoint loads in one loop, so that their cache misses overlap.
const gatherCount = 256

func writePositions(run *index.Run, table *memtable) {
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
	key, value := []byte{prefixPosition}, []byte(nil)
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

func (s *Store) writeState(run *index.Run, table *memtable) {
	order, keys := s.sortKeys(&table.state)
	var newest [gatherCount]memtableEntry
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
		for i, keyIndex := range keyIndexes {
			changes.added, changes.removed = changes.added[:0], changes.removed[:0]
			if newest[i].next == 0 {
				table.collectEntry(&changes, &newest[i])
			} else {
				table.collectChanges(&changes, int(keyIndex), math.MaxUint64)
			}
			for _, entry := range changes.listIndexChanges() {
				key = appendVersionKey(key[:0], prefixState, userKeys[i], entry.Version)
				if entry.Position == removalPosition {
					run.Put(key, nil)
				} else {
					value = entry.appendValue(value[:0])
					run.Put(key, value)
				}
			}
		}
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
