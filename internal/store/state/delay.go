package state

import (
	"math"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
	"github.com/norvane/dagkv/internal/store/valuecache"
)

// Most values are superseded within an hour, and each run makes a compaction rewrite the values around its keys.
// So the copier leaves a value in the log for as long as the value cache has it, and then copies it only if it is still live.

const (
	// maxScannedRuns limits the log that one run reads, as a multiple of its size.
	maxScannedRuns = 8
	// runBytesPerLiveByte gives the default liveSet 4 million bits. operationStride spreads the operations of a block over them.
	runBytesPerLiveByte, operationStride = 24, 0x9e3779b1
	// maxEntriesPerBlock limits the state that is read for a liveSet, so that this costs less than the copies that it saves.
	maxEntriesPerBlock = 32
	// noBulkPosition is valueCopier.bulkStart while the cache has nearly all uncopied values.
	noBulkPosition = math.MaxUint64
	// A read of the cache that takes longer than minColdRead has waited for the disk. Copying one run takes about valueRunDuration.
	minColdRead, valueRunDuration = 50 * time.Microsecond, 200 * time.Millisecond
)

// IsCopyDue reports whether the cache has evicted an uncopied value, or lacks a third of a run. jitter, in [0, 1), lowers that threshold.
func (d *DB) IsCopyDue(jitter float64) bool {
	end := d.values.end.Load()
	return end < d.options.GetVisibleEnd() &&
		(end < d.cache.GetEvictedEnd() || d.values.urgentBytes.Load() >= int64(float64(d.options.ValueRunBytes/3)*(1-jitter/3)))
}

// RecordUncached takes the size of the values that the cache has left out of the commit at position.
func (d *DB) RecordUncached(position uint64, byteCount int) {
	if d.values.urgentBytes.Add(int64(byteCount)) >= int64(d.options.ValueRunBytes/3) && byteCount > 0 {
		d.values.bulkStart.CompareAndSwap(noBulkPosition, position)
	}
}

// EndCopyDelay makes the copy due until it has reached the end of the log.
func (d *DB) EndCopyDelay() { d.values.urgentBytes.Add(int64(d.options.ValueRunBytes)) }

// readCachedContent returns a result that is valid until the next use of reader. It does not wait for the cache to load.
func (d *DB) readCachedContent(reader *valuecache.Reader, key []byte, version block.Version) (Content, bool) {
	if !d.cache.IsLoaded() {
		return Content{}, false
	}
	record, found := d.cache.Read(reader, valuecache.MakeName(key, version))
	return Content{record.Author, record.Value}, found && record.Version == version
}

// readCachedContent adds the wait for the disk to the scan's cost, so that a long scan of a cold cache copies the values instead.
func (c *Scanner) readCachedContent(version block.Version) (Content, bool) {
	start := time.Now()
	content, found := c.db.readCachedContent(&c.cacheReader, c.key, version)
	if elapsed := time.Since(start); elapsed > minColdRead && !c.db.options.IsSequential {
		c.addLogReadCost(int(valueRunCost * min(elapsed, valueRunDuration/64) / valueRunDuration))
	}
	return content, found
}

// liveSet has a bit for each operation in a range of the log that was live, or the base of a live edit, when the set was built. Operations may share a bit.
//
// It uses only the checkpointed state, since a damaged log may be cut back to the checkpoint, which makes older versions live again.
type liveSet struct {
	positions mergelog.Range
	// stateEnd is at or after the log position of that state.
	stateEnd uint64
	// bits is nil if every operation counts as live.
	bits []byte
}

func (s *liveSet) locateBit(position uint64, operation int) (index uint64, mask byte) {
	bit := (position + uint64(operation)*operationStride) % uint64(8*len(s.bits))
	return bit / 8, 1 << (bit % 8)
}

// isDead reports whether an operation of the block at position is known to be superseded. s may be nil.
func (s *liveSet) isDead(position uint64, operation int) bool {
	if s == nil || s.bits == nil || !s.positions.Contains(position) {
		return false
	}
	index, mask := s.locateBit(position, operation)
	return s.bits[index]&mask == 0
}

// prepareLiveSet returns the set for the pack at position. It returns nil where the copy has not been delayed,
// and while a scan shows an earlier state, whose values must be in the index before the log is pruned.
func (d *DB) prepareLiveSet(position uint64) *liveSet {
	live, end := &d.values.live, min(d.GetCheckpointEnd(), d.values.bulkStart.Load())
	// A set is replaced once the copier and the checkpoint have both moved on by a quarter of its range.
	step := live.positions.Len() / 4
	isCurrent := live.positions.Contains(position) && (position < live.positions.First+step || end < live.positions.End+step)
	if !isCurrent && position < end && !d.hasScannerBelow(end) {
		*live = d.buildLiveSet(mergelog.Range{First: position, End: end})
	}
	if d.hasScannerBelow(live.stateEnd) {
		return nil
	}
	return live
}

// buildLiveSet reads the whole state, which is sequential and costs far less than a lookup per operation. positions are checkpointed.
func (d *DB) buildLiveSet(positions mergelog.Range) liveSet {
	live := liveSet{positions: positions}
	iterator, err := d.index.NewIterator([]byte{keyspace.State})
	if err != nil {
		return live
	}
	d.mutex.RLock()
	live.stateEnd = d.active.base
	d.mutex.RUnlock()
	live.bits = make([]byte, max(1, d.options.ValueRunBytes/runBytesPerLiveByte))
	valid, remainingCount := iterator.First(), maxEntriesPerBlock*positions.Len()
	for ; valid && remainingCount > 0 && len(iterator.Value()) > 0; valid, remainingCount = iterator.Next(), remainingCount-1 {
		entry := DecodeEntry(iterator.Key(), iterator.Value())
		if base, hasBase := entry.Reference.GetBase(); hasBase {
			entry = makeBaseEntry(base)
		}
		if positions.Contains(entry.Position) {
			index, mask := live.locateBit(entry.Position, int(entry.Operation))
			live.bits[index] |= mask
		}
	}
	if err := iterator.Close(); err != nil || valid {
		live.bits = nil
	}
	return live
}

// hasScannerBelow reports whether a scan shows an earlier state than that at log position end.
func (d *DB) hasScannerBelow(end uint64) bool {
	d.mutex.RLock()
	defer d.mutex.RUnlock()
	for scanner := range d.scanners {
		if scanner.end < end || scanner.generation != d.generation {
			return true
		}
	}
	return false
}
