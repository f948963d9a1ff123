package state

import (
	"bytes"
	"slices"
	"sync"

	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// deletionSampleCount is how many of a run's deleted values are read for their size.
const deletionSampleCount = 32

// estimateDeletedBytes samples the size of the values in the index that the deletions of run remove.
func (d *DB) estimateDeletedBytes(run *valueRun) int64 {
	var sampledBytes int
	sampleCount := min(len(run.deletions), deletionSampleCount)
	for i := range sampleCount {
		index := run.deletions[i*len(run.deletions)/sampleCount]
		value, _ := d.index.Get(keyspace.AppendVersionKey(nil, keyspace.Value, run.getKey(index), run.changes[index].version)) // It is only an estimate.
		sampledBytes += len(value)
	}
	return int64(sampledBytes) * int64(len(run.deletions)) / int64(max(1, sampleCount))
}

// GetDeletedBytes estimates the size of the values that deletions have removed from the index since Open or ResetDeletedBytes.
// Pebble's own estimate omits those that are in the same level as their tombstones.
func (d *DB) GetDeletedBytes() int64 { return d.values.deletedBytes.Load() }

// ResetDeletedBytes precedes a compaction of the whole index.
func (d *DB) ResetDeletedBytes() { d.values.deletedBytes.Store(0) }

// deletionSample has one in 1<<shift of the versions that a range of the log deletes.
type deletionSample struct {
	mutex        sync.Mutex
	versions     []*sampledDeletion
	count, shift int
}

type sampledDeletion struct {
	KeyVersion
	position uint64
	// size is that of the value in the index, or -1 before its lookup. It belongs to EstimatePendingDeletedBytes.
	size int
}

func (s *deletionSample) addPack(merged *mergelog.Pack) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for index := range merged.Blocks {
		for i := range merged.Blocks[index].Operations {
			operation := &merged.Blocks[index].Operations[i]
			for j := 0; j < len(operation.Supersedes) && operation.Deleted; j++ {
				if s.count++; s.count%(1<<s.shift) == 0 {
					s.addDeletion(&sampledDeletion{KeyVersion{bytes.Clone(operation.Key), operation.Supersedes[j]}, merged.First + uint64(index), -1})
				}
			}
		}
	}
}

func (s *deletionSample) addDeletion(deletion *sampledDeletion) {
	if s.versions = append(s.versions, deletion); len(s.versions) == deletionSampleCount {
		for i := range deletionSampleCount / 2 {
			s.versions[i] = s.versions[2*i+1]
		}
		s.versions, s.shift = s.versions[:deletionSampleCount/2], s.shift+1
	}
}

// dropBelow removes the deletions below log position end.
func (s *deletionSample) dropBelow(end uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.versions = slices.DeleteFunc(s.versions, func(deletion *sampledDeletion) bool { return deletion.position < end }); len(s.versions) == 0 {
		s.count, s.shift = 0, 0
	}
}

// EstimatePendingDeletedBytes estimates what GetDeletedBytes gains by the copy of the blocks that have merged since Open.
// One goroutine calls it.
func (d *DB) EstimatePendingDeletedBytes() (byteCount int64) {
	sample := &d.values.deletions
	sample.mutex.Lock()
	versions, shift := slices.Clone(sample.versions), sample.shift
	sample.mutex.Unlock()
	for _, deletion := range versions {
		if deletion.size < 0 {
			value, _ := d.index.Get(keyspace.AppendVersionKey(nil, keyspace.Value, deletion.Key, deletion.Version)) // It is only an estimate.
			deletion.size = len(value)
		}
		byteCount += int64(deletion.size) << shift
	}
	return byteCount
}
