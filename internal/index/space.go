package index

import (
	"bytes"
	"context"
	"fmt"
	"slices"
	"time"
)

// compactionStepBytes limits the bottom-level tables that one step of Compact rewrites, and so the free space that it needs.
const compactionStepBytes = 16 << 20

// Usage is the size of the index's tables.
type Usage struct {
	TotalBytes int64
	// RunBytes are in runs that no compaction has read. One compaction may rewrite all of them.
	RunBytes int64
	// UpperBytes are above the bottom level, and may hide dead bytes below them.
	UpperBytes int64
	// StepBytes estimates what one step of Compact writes if nothing is dead.
	StepBytes int64
	// DeadBytes estimates what Compact frees.
	DeadBytes int64
}

// MeasureUsage returns the zero value if compactions are disabled.
func (d *DB) MeasureUsage() (usage Usage) {
	if d.scheduler == nil {
		return usage
	}
	metrics := d.db.Metrics()
	for _, level := range metrics.Levels {
		usage.UpperBytes = usage.TotalBytes
		usage.TotalBytes += level.TablesSize
	}
	usage.RunBytes = metrics.Levels[0].TablesSize
	usage.StepBytes = min(usage.TotalBytes, usage.RunBytes+2*compactionStepBytes)
	usage.DeadBytes = int64(metrics.Table.Garbage.PointDeletionsBytesEstimate + metrics.Table.Garbage.RangeDeletionsBytesEstimate)
	return usage
}

// WaitForCompaction returns once no compaction runs and the obsolete tables are removed, or after timeout.
func (d *DB) WaitForCompaction(timeout time.Duration) {
	const pollInterval = 5 * time.Millisecond
	if d.scheduler == nil {
		return
	}
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); time.Sleep(pollInterval) {
		if metrics := d.db.Metrics(); metrics.Compact.NumInProgress == 0 && metrics.Table.ObsoleteCount == 0 {
			break
		}
	}
	_ = d.Sync() // It removes the inputs. The scheduler tries again.
}

// Compact moves the tables of the next key range from start on to the bottom level, which frees
// their dead bytes. It returns the start of the next range, or nil after the last. The first start is nil.
func (d *DB) Compact(ctx context.Context, start []byte) (next []byte, err error) {
	levels, err := d.db.SSTables()
	if err != nil {
		return nil, fmt.Errorf("list the tables of the index: %w", err)
	}
	end, size := []byte{0xff}, uint64(0)
	for _, table := range levels[len(levels)-1] {
		if bytes.Compare(table.Smallest.UserKey, start) < 0 {
			continue
		}
		if size >= compactionStepBytes {
			next = slices.Clone(table.Smallest.UserKey)
			end = next
			break
		}
		size += table.Size
	}
	if err := d.db.Compact(ctx, start, end, false); err != nil {
		return nil, fmt.Errorf("compact the index: %w", err)
	}
	return next, d.Sync()
}
