package state

import "github.com/norvane/dagkv/internal/store/keyspace"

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
