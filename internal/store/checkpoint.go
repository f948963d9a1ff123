package store

import (
	"cmp"
	"fmt"
	"maps"
	"math"
	"slices"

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

// checkpointFrozen moves the frozen memtable, if any, into the index in one atomic ingestion.
func (s *Store) checkpointFrozen() error {
	s.checkpointMutex.Lock()
	defer s.checkpointMutex.Unlock()
	s.mutex.RLock()
	table := s.frozen
	s.mutex.RUnlock()
	if table == nil {
		return nil
	}
	locations, firstObsolete := table.locations, table.endSegment
	if shouldRepack(table) {
		var err error
		if locations, err = s.repack(table); err != nil {
			return fmt.Errorf("repack the merge log: %w", err)
		}
		firstObsolete = table.firstSegment
	}
	run := s.index.NewRun("checkpoint")
	run.Put([]byte(keyCheckpoint), append(codec.AppendUints(nil, table.endSegment, firstObsolete), table.checkpoint...))
	for _, key := range slices.Sorted(maps.Keys(table.mutations)) {
		run.Put([]byte(key), table.mutations[key])
	}
	writePositions(run, table)
	writeLocations(run, locations)
	s.writeState(run, table)
	if err := run.Commit(); err != nil {
		return err
	}
	s.mutex.Lock()
	s.frozen = nil
	s.mutex.Unlock()
	s.removeSegments(firstObsolete, table.endSegment)
	return nil
}

func (s *Store) removeSegments(first, end uint64) {
	for number := first; number < end; number++ {
		_ = s.fs.Remove(s.getLogPath(fileID{number: number})) // The next Open tries again.
	}
}

func writeLocations(run *index.Run, locations []location) {
	for _, at := range locations {
		run.Put([]byte(makeNumberKey(prefixLocation, at.positions.End-1)), at.appendValue(nil))
	}
}

func writePositions(run *index.Run, table *memtable) {
	// An element is 40 bits of the hash over the block's index, which sorts as a plain integer.
	order := make([]uint64, len(table.hashes))
	for i := range order {
		order[i] = table.hashBlock(i)&^slotIndexMask | uint64(i)
	}
	slices.Sort(order)
	for i := 1; i < len(order); i++ {
		for j := i; j > 0 && order[j-1]>>24 == order[j]>>24 &&
			block.CompareHashes(table.hashes[order[j-1]&slotIndexMask], table.hashes[order[j]&slotIndexMask]) > 0; j-- {
			order[j-1], order[j] = order[j], order[j-1]
		}
	}
	key, value := []byte{prefixPosition}, []byte(nil)
	for _, element := range order {
		id := table.hashes[element&slotIndexMask].ID()
		key, value = append(key[:1], id[:]...), codec.AppendUints(value[:0], table.base+element&slotIndexMask)
		run.Put(key, value)
	}
}

func (s *Store) writeState(run *index.Run, table *memtable) {
	order, keys := s.sortKeys(&table.state)
	var changes keyChanges
	var key, value []byte
	for _, keyIndex := range order {
		changes.added, changes.removed = changes.added[:0], changes.removed[:0]
		table.collectChanges(&changes, int(keyIndex), math.MaxUint64)
		for _, version := range changes.removed {
			changes.added = append(changes.added, Entry{Version: version, Position: math.MaxUint64})
		}
		slices.SortFunc(changes.added, func(a, b Entry) int {
			return cmp.Or(a.Version.Compare(b.Version), cmp.Compare(b.Position, a.Position))
		})
		for i, entry := range changes.added {
			// Only a block that supersedes a version outside its ancestry repeats one. The removal wins, as in resolve.
			if i > 0 && entry.Version == changes.added[i-1].Version {
				continue
			}
			key = appendVersionKey(key[:0], prefixState, keys.getKey(keyIndex), entry.Version)
			if entry.Position == math.MaxUint64 {
				run.Put(key, nil)
			} else {
				value = entry.appendValue(value[:0])
				run.Put(key, value)
			}
		}
	}
}
