package state

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/store/keyspace"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// The value copier skips a damaged pack, and returns to it after its repair.
// Copying the log again from there gives the same result, since later removals follow.

// noSkippedPosition is valueCopier.firstSkipped when every pack has been copied.
const noSkippedPosition = math.MaxUint64

// encodeValueEnd returns the value of keyspace.ValueEnd.
func encodeValueEnd(end, firstSkipped uint64) []byte {
	return codec.AppendUints(nil, end, firstSkipped+1)
}

// RetrySkipped rewinds the copier once the first pack that it skipped is readable and not in damaged. It reports whether it did.
func (d *DB) RetrySkipped(damaged []mergelog.Range) bool {
	position := d.values.firstSkipped.Load()
	if position == noSkippedPosition || slices.ContainsFunc(damaged, func(positions mergelog.Range) bool { return positions.Contains(position) }) {
		return false
	}
	if _, err := d.log.ReadPack(position, mergelog.DecodePayload); err != nil {
		return false
	}
	d.values.mutex.Lock()
	defer d.values.mutex.Unlock()
	if d.values.firstSkipped.CompareAndSwap(position, noSkippedPosition) {
		d.values.end.Store(min(position, d.values.end.Load()))
		d.values.pendingBytes.Store(int64(d.options.ValueRunBytes))
		d.EndCopyDelay()
		return true
	}
	return false
}

// HasValuesToCopyBelow reports whether a value below end is not in the index yet. It fails if the copier has skipped one.
func (d *DB) HasValuesToCopyBelow(end uint64) (more bool, err error) {
	d.values.mutex.Lock()
	copiedEnd, firstSkipped := d.values.end.Load(), d.values.firstSkipped.Load()
	d.values.mutex.Unlock()
	if firstSkipped < end {
		return false, fmt.Errorf("%w: the pack at log position %d must be repaired first", mergelog.ErrDamaged, firstSkipped)
	}
	return copiedEnd < end, nil
}

// TruncateValues starts the copy of an unpruned log again, if that was cut at end. The blocks
// past the cut have removed the values that they superseded, and may never return.
func (d *DB) TruncateValues(end uint64) error {
	if d.values.end.Load() <= end {
		return nil
	}
	d.values.end.Store(0)
	d.EndCopyDelay()
	d.values.firstSkipped.Store(noSkippedPosition)
	run := d.index.NewRun("values")
	run.Put([]byte(keyspace.ValueEnd), encodeValueEnd(0, noSkippedPosition))
	return errors.Join(run.Commit(), d.index.Sync())
}
