package store

import (
	"context"
	"fmt"
	"math"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/index"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

const (
	// The reserve covers a checkpoint, a value run and a compaction, and leaves room for a small state merge.
	reserveValueRuns = 10
	// claimedValueRuns hold the values of one log file, which are copied before that file can be removed.
	claimedValueRuns = 3
	// maxReserveDivisor limits the reserve to a quarter of a small disk.
	maxReserveDivisor = 4
	// measurementsPerReserve is how often commits measure the free space while they write the size of the reserve.
	measurementsPerReserve = 64
	// deletionCopyDelay is how long a deletion waits for enough writes to make a value run due.
	deletionCopyDelay = 10 * time.Second
	// minCompactionInterval spaces the compactions of a full disk that no estimate of dead bytes justifies.
	minCompactionInterval = time.Minute
	// compactionWaitTimeout is how long a local write waits for the space that a compaction holds.
	compactionWaitTimeout = 10 * time.Second
)

// ErrDiskFull is a write that was refused, since pruning needs the remaining space. Nothing of it was stored.
var ErrDiskFull = fmt.Errorf("%w: %w", ErrStorage, syscall.ENOSPC)

// SpaceLevel says how little free space there is. Each level includes the measures of those before it.
type SpaceLevel uint8

// The levels, with the free space below which each starts.
const (
	SpaceAmple SpaceLevel = iota
	// SpaceLow, at 1.5 reserves, prunes below the budget and compacts the index.
	SpaceLow
	// SpaceFull, at the reserve, stops fetches, and prunes blocks that no relay has confirmed.
	SpaceFull
	// SpaceCritical, at 0.75 reserves, refuses blocks from peers, and copies values only in order to prune.
	SpaceCritical
	// SpaceExhausted, at half the reserve, refuses local writes other than deletions.
	SpaceExhausted
)

// UnlimitedBytes is the free space of a file system that does not report any.
const UnlimitedBytes = math.MaxInt64

// Space is the free space of the store's file system.
type Space struct {
	AvailableBytes, ReserveBytes int64
}

// Subtract returns the space that remains once byteCount more bytes are written.
func (s Space) Subtract(byteCount int64) Space {
	return Space{s.AvailableBytes - byteCount, s.ReserveBytes}
}

// CountBytesAbove returns how much can be written before level starts. It is negative from then on.
func (s Space) CountBytesAbove(level SpaceLevel) int64 {
	quarters := [...]int64{SpaceLow: 6, SpaceFull: 4, SpaceCritical: 3, SpaceExhausted: 2}
	return s.AvailableBytes - s.ReserveBytes*quarters[level]/4
}

// GetLevel returns the last level that has started.
func (s Space) GetLevel() SpaceLevel {
	level := SpaceExhausted
	for level > SpaceAmple && s.CountBytesAbove(level) >= 0 {
		level--
	}
	return level
}

// spaceState follows the free space, and the dead bytes of the index.
type spaceState struct {
	latest atomic.Pointer[Space]
	// unmeasuredBytes have been committed since latest. runBytes is index.Usage.RunBytes.
	unmeasuredBytes, runBytes atomic.Int64
	// deletionEnd follows the last pack with a deletion.
	deletionEnd atomic.Uint64

	// These belong to FreeDeadBytes. A compaction continues at compactionStart, unless that is nil.
	deletionSeenAt, compactedAt time.Time
	compactionStart             []byte
	// snapshotCount is View.SnapshotCount at the last call without a compaction in progress.
	snapshotCount uint64
}

// MeasureSpace reads the free space.
func (s *Store) MeasureSpace() Space {
	space := Space{UnlimitedBytes, reserveValueRuns * int64(s.options.ValueRunBytes)}
	s.space.unmeasuredBytes.Store(0)
	if usage, err := s.options.FS.GetDiskUsage(s.options.Directory); err == nil && usage.TotalBytes > 0 {
		space = Space{int64(min(usage.AvailBytes, UnlimitedBytes)), int64(min(uint64(space.ReserveBytes), usage.TotalBytes/maxReserveDivisor))}
	}
	if previous := s.space.latest.Swap(&space); previous != nil && previous.GetLevel() > space.GetLevel() {
		s.background.requestValueCopy()
	}
	return space
}

// GetSpace returns the last measurement.
func (s *Store) GetSpace() Space {
	if space := s.space.latest.Load(); space != nil {
		return *space
	}
	return s.MeasureSpace()
}

// GetClaimedBytes returns the space, besides the reserve, for the next compaction and for the values of the oldest log file.
func (s *Store) GetClaimedBytes() int64 {
	if s.state.GetCopiedEnd() >= s.View().End {
		return s.space.runBytes.Load()
	}
	return s.space.runBytes.Load() + min(s.state.GetPendingBytes(), claimedValueRuns*int64(s.options.ValueRunBytes))
}

// requireSpace returns ErrDiskFull if byteCount more bytes would start the level limit.
func (s *Store) requireSpace(byteCount int, limit SpaceLevel) error {
	if s.GetSpace().Subtract(int64(byteCount)).GetLevel() < limit-1 {
		return nil
	}
	if space := s.MeasureSpace(); space.Subtract(int64(byteCount)).GetLevel() >= limit {
		return fmt.Errorf("%w: %d bytes are free, and the node keeps %d for pruning", ErrDiskFull, space.AvailableBytes, space.AvailableBytes-space.CountBytesAbove(limit))
	}
	return nil
}

// requireSpaceFor accepts deletions, since they free space. A record is written twice.
func (s *Store) requireSpaceFor(write *Write, precedingBytes int) error {
	if !slices.ContainsFunc(write.Operations, func(operation Operation) bool { return !operation.Deleted }) {
		return nil
	}
	byteCount := 2 * (precedingBytes + write.countValueBytes())
	if s.requireSpace(byteCount, SpaceExhausted) == nil {
		return nil
	}
	// A compaction may have taken the space, and returns it when it ends.
	s.index.WaitForCompaction(compactionWaitTimeout)
	return s.requireSpace(byteCount, SpaceExhausted)
}

// recordCommitSpace takes a record of size bytes that has been written.
func (s *Store) recordCommitSpace(record *mergelog.Record, size int) {
	if s.space.unmeasuredBytes.Add(int64(size)) > s.GetSpace().ReserveBytes/measurementsPerReserve {
		s.MeasureSpace()
	}
	if record.Merged == nil {
		return
	}
	for i := range record.Merged.Blocks {
		if slices.ContainsFunc(record.Merged.Blocks[i].Operations, func(operation block.Operation) bool { return operation.Deleted }) {
			s.space.deletionEnd.Store(record.Merged.Range().End)
			return
		}
	}
}

// FreeDeadBytes does one step of removing superseded values from the index, which otherwise
// only further writes cause, and reports whether there are more. One goroutine calls it.
func (s *Store) FreeDeadBytes(ctx context.Context, now time.Time) (more bool, err error) {
	state, usage := &s.space, s.index.MeasureUsage()
	state.runBytes.Store(usage.RunBytes)
	space := s.MeasureSpace().Subtract(s.GetClaimedBytes())
	level := space.GetLevel()
	switch {
	case state.compactionStart != nil:
	case state.deletionEnd.Load() > s.state.GetCopiedEnd() && !s.isValueCopyDue() && s.state.GetPendingBytes() < int64(s.options.ValueRunBytes):
		if state.deletionSeenAt.IsZero() {
			state.deletionSeenAt = now
		}
		if level == SpaceAmple && now.Sub(state.deletionSeenAt) < deletionCopyDelay {
			return false, nil
		}
		state.deletionSeenAt = time.Time{}
		if err := s.state.CopyValues(); err != nil || level < SpaceFull {
			return false, err
		}
		fallthrough
	default:
		if !s.isCompactionDue(now, usage, level) {
			return false, nil
		}
		state.compactedAt = now
		s.state.ResetDeletedBytes()
	}
	state.compactionStart, err = s.index.Compact(ctx, state.compactionStart)
	return state.compactionStart != nil, err
}

// isCompactionDue takes the level of the free space after the claims.
func (s *Store) isCompactionDue(now time.Time, usage index.Usage, level SpaceLevel) bool {
	state, space, snapshotCount := &s.space, s.GetSpace(), s.View().SnapshotCount
	isRecent := now.Sub(state.compactedAt).Abs() < minCompactionInterval
	// No estimate counts what a state merge has deleted. With much free space, that can wait for further writes.
	isAfterMerge := snapshotCount != state.snapshotCount && (level >= SpaceLow || usage.TotalBytes >= space.AvailableBytes/2)
	state.snapshotCount = snapshotCount
	deletedBytes := s.state.GetDeletedBytes()
	deadBytes := max(usage.DeadBytes, deletedBytes)
	// A compaction that does not fit takes all the free space before it fails.
	remaining := space.Subtract(max(0, usage.StepBytes-2*deadBytes))
	switch {
	case usage.UpperBytes == 0:
		return false
	case isAfterMerge, level >= SpaceFull && !isRecent && remaining.AvailableBytes >= space.ReserveBytes/8:
		return true
	case remaining.GetLevel() == SpaceExhausted:
		return false
	case level >= SpaceLow && deadBytes+usage.RunBytes >= space.ReserveBytes/4:
		return true
	default:
		return max(usage.DeadBytes, 2*deletedBytes) >= max(usage.TotalBytes/2, space.ReserveBytes/8) && !s.isValueCopyDue()
	}
}
