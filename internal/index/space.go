package index

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2"
)

// compactionStepBytes limits the compacted tables that one step of Compact rewrites, and so the free space that it needs.
const compactionStepBytes = 16 << 20

// Usage is the size of the index's tables.
type Usage struct {
	TotalBytes int64
	// RunBytes are in runs that no compaction has read. One compaction may rewrite all of them.
	RunBytes int64
	// MergeBytes is RunBytes and the base level, which that compaction also rewrites. Pebble cannot divide it by key range:
	// it adds every run that overlaps an input, and removes no input before all output is written.
	MergeBytes int64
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
	usage.MergeBytes = usage.RunBytes + estimateBaseBytes(metrics.Levels[1:], usage.TotalBytes)
	usage.StepBytes = min(usage.TotalBytes, max(usage.MergeBytes, usage.RunBytes+2*compactionStepBytes))
	usage.DeadBytes = int64(metrics.Table.Garbage.PointDeletionsBytesEstimate + metrics.Table.Garbage.RangeDeletionsBytesEstimate)
	return usage
}

// estimateBaseBytes takes the levels below the runs. Pebble compacts a base level above baseLevelBytes before
// it starts a manual compaction, and the bottom level is the base level only while totalBytes is at most 10/9 of that size.
func estimateBaseBytes(levels []pebble.LevelMetrics, totalBytes int64) int64 {
	for _, level := range levels[:len(levels)-1] {
		if level.TablesSize > 0 {
			return min(level.TablesSize, baseLevelBytes)
		}
	}
	if totalBytes <= baseLevelBytes*10/9 {
		return levels[len(levels)-1].TablesSize
	}
	return 0
}

// WaitForCompaction returns once no compaction runs and the obsolete tables are removed, or with false after timeout.
func (d *DB) WaitForCompaction(timeout time.Duration) (isIdle bool) {
	const pollInterval = 5 * time.Millisecond
	if d.scheduler == nil {
		return true
	}
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); time.Sleep(pollInterval) {
		if metrics := d.db.Metrics(); metrics.Compact.NumInProgress == 0 && metrics.Table.ObsoleteCount == 0 {
			isIdle = true
			break
		}
	}
	_ = d.Sync() // It removes the inputs. The scheduler tries again.
	return isIdle
}

// Compact moves the tables of the next key range from start on to the bottom level, which frees
// their dead bytes. It returns the start of the next range, or nil after the last. The first start is nil.
// While the runs exceed compactionStepBytes, it compacts those instead and returns start.
func (d *DB) Compact(ctx context.Context, start []byte) (next []byte, err error) {
	levels, err := d.db.SSTables()
	if err != nil {
		return nil, fmt.Errorf("list the tables of the index: %w", err)
	}
	// The range must follow the tables that the runs become, or one step would rewrite all of them again in each level.
	if d.db.Metrics().Levels[0].TablesSize > compactionStepBytes && len(levels[0]) > 0 {
		if err := d.compactLargestTable(ctx, levels[0]); err != nil {
			return nil, err
		}
		return append([]byte{}, start...), nil
	}
	end, size := []byte{0xff}, uint64(0)
	tables := slices.Concat(levels[1:]...)
	slices.SortFunc(tables, func(a, b pebble.SSTableInfo) int { return bytes.Compare(a.Smallest.UserKey, b.Smallest.UserKey) })
	for _, table := range tables {
		order := bytes.Compare(table.Smallest.UserKey, start)
		if order < 0 {
			continue
		}
		if order > 0 && size >= compactionStepBytes {
			next = slices.Clone(table.Smallest.UserKey)
			end = next
			break
		}
		size += table.Size
	}
	if err := d.compactRange(ctx, start, end); err != nil {
		return nil, err
	}
	return next, nil
}

// CompactUrgently is Compact without the wait for a burst of runs to end. Compactions must be enabled.
func (d *DB) CompactUrgently(ctx context.Context, start []byte) (next []byte, err error) {
	d.scheduler.urgentCount.Add(1)
	defer d.scheduler.urgentCount.Add(-1)
	signal(d.scheduler.wake)
	return d.Compact(ctx, start)
}

// ReduceMergeBytes compacts the largest table of the runs and the base level, with the runs that overlap it.
// It needs Usage.MergeBytes of free space, and compactions must be enabled.
func (d *DB) ReduceMergeBytes(ctx context.Context) error {
	levels, err := d.db.SSTables()
	if err != nil {
		return fmt.Errorf("list the tables of the index: %w", err)
	}
	tables, upperLevels := levels[0], levels[1:len(levels)-1]
	if base := slices.IndexFunc(upperLevels, func(level []pebble.SSTableInfo) bool { return len(level) > 0 }); base >= 0 {
		tables = slices.Concat(tables, upperLevels[base])
	}
	if len(tables) == 0 {
		return nil
	}
	return d.compactLargestTableUrgently(ctx, tables)
}

func (d *DB) compactLargestTableUrgently(ctx context.Context, tables []pebble.SSTableInfo) error {
	d.scheduler.urgentCount.Add(1)
	defer d.scheduler.urgentCount.Add(-1)
	signal(d.scheduler.wake)
	return d.compactLargestTable(ctx, tables)
}

// reduceDepth compacts runs until the depth is below limit. Pebble's own choice does not suffice: it counts
// the runs that overlap at one key, while an iterator also opens a table for each link of a chain of overlaps.
func (d *DB) reduceDepth(limit int) error {
	for d.getDepth() >= limit {
		levels, err := d.db.SSTables()
		if err != nil || len(levels[0]) == 0 {
			return err
		}
		if err := d.compactLargestTableUrgently(context.Background(), levels[0]); err != nil {
			return err
		}
	}
	return nil
}

func (d *DB) compactLargestTable(ctx context.Context, tables []pebble.SSTableInfo) error {
	// Pebble compacts the range in every level, so a range of one key rewrites the fewest other tables.
	key := slices.MaxFunc(tables, func(a, b pebble.SSTableInfo) int { return cmp.Compare(a.Size, b.Size) }).Smallest.UserKey
	return d.compactRange(ctx, key, append(slices.Clone(key), 0))
}

func (d *DB) compactRange(ctx context.Context, start, end []byte) error {
	// The caller has other work, such as pruning, which must not wait out the delays after failed compactions.
	if d.scheduler != nil {
		var cancel context.CancelFunc
		ctx, cancel = context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(d.scheduler.working.Load().ctx, cancel)()
	}
	if err := d.db.Compact(ctx, start, end, false); err != nil {
		return fmt.Errorf("compact the index: %w", err)
	}
	return d.Sync()
}

// EstimateBytes returns the size of the tables' blocks between two keys, or 0 if it cannot be read.
func (d *DB) EstimateBytes(start, end []byte) uint64 {
	byteCount, _ := d.db.EstimateDiskUsage(start, end)
	return byteCount
}
