package store

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/norvane/dagkv/internal/backoff"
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
	// maxSegmentDivisor limits the segments of one memtable to a quarter of the free space.
	maxSegmentDivisor = 4
	// measurementsPerReserve is how often commits measure the free space while they write the size of the reserve.
	measurementsPerReserve = 64
	// preallocationsPerReserve limits the zeros that the log writes ahead of its records, which no admission counts.
	preallocationsPerReserve = 16
	// localCopyCount is how often a local write is stored: in the log, and twice in the journal. The reserve covers the log's copy of a small record.
	localCopyCount = 3
	// deletionCopyDelay spaces the estimates of what the uncopied deletions free.
	deletionCopyDelay = 10 * time.Second
	// minCompactionInterval spaces the compactions of a full disk that no estimate of dead bytes justifies.
	minCompactionInterval = time.Minute
	// compactionWaitTimeout is how long a local write waits for the space that a compaction holds.
	compactionWaitTimeout = 10 * time.Second
	// maxFailedMerges attempts, one per maintenanceInterval, outlast the index's pause of 10 s after a failed compaction.
	maxFailedMerges = 30
)

// compactionRetryPolicy spaces the retries of a failed compaction. One that does not fit writes all the free space each time.
var compactionRetryPolicy = backoff.Policy{Min: 10 * time.Second, Max: time.Hour}

// ErrDiskFull is a write that was refused, since pruning needs the remaining space. Nothing of it was stored.
var ErrDiskFull = fmt.Errorf("%w: %w", ErrStorage, syscall.ENOSPC)

// SpaceLevel says how little free space there is. One rule uses it: a write is admitted only if the space that it leaves is
// above the level of its kind, and a refused write stays claimed, so that the node frees room for it and does not request it
// again until it fits. Only small control records and the work that frees space need no admission.
type SpaceLevel uint8

// The levels, with the free space below which each starts.
const (
	SpaceAmple SpaceLevel = iota
	// SpaceLow, at 1.5 reserves, starts to free space.
	SpaceLow
	// SpaceFull, at the reserve, admits no transfer of unknown size: a fetch, or a download without a limit.
	SpaceFull
	// SpaceCritical, at 0.75 reserves, admits no more of the blocks that have already arrived.
	SpaceCritical
	// SpaceExhausted, at half the reserve, admits only deletions. The rest is for the work that frees space.
	SpaceExhausted
	// spaceMinimal, at an eighth of the reserve, is the limit of deletions, and GetLevel never returns it.
	// No compaction runs below it, and the confirmation that lets the log be pruned needs a commit.
	spaceMinimal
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
	eighths := [...]int64{SpaceLow: 12, SpaceFull: 8, SpaceCritical: 6, SpaceExhausted: 4, spaceMinimal: 1}
	return s.AvailableBytes - s.ReserveBytes*eighths[level]/8
}

// GetLevel returns the last level that has started.
func (s Space) GetLevel() SpaceLevel {
	level := SpaceExhausted
	for level > SpaceAmple && s.CountBytesAbove(level) >= 0 {
		level--
	}
	return level
}

// isSegmentTooLarge reports whether segments of logBytes must end, so that the free space still covers their repack, or their
// salvage, which writes each block up to twice. An exhausted disk may have no room for the checkpoint that would follow.
func (s Space) isSegmentTooLarge(logBytes int) bool {
	return int64(logBytes) >= s.AvailableBytes/maxSegmentDivisor && s.GetLevel() < SpaceExhausted
}

// spaceState follows the free space, and the dead bytes of the index.
type spaceState struct {
	latest atomic.Pointer[Space]
	// unmeasuredBytes have been committed since latest. runBytes is index.Usage.RunBytes.
	unmeasuredBytes, runBytes atomic.Int64
	// blockedBytes is runBytes while the compaction of those runs does not fit, and 0 otherwise.
	blockedBytes atomic.Int64
	// refusedBytes is the size of the last pack or chunk from a peer, if it was not admitted.
	refusedBytes atomic.Int64
	// isRefusalFinal says that refusedBytes did not fit even above SpaceExhausted.
	isRefusalFinal atomic.Bool
	// deletionEnd follows the last pack with a deletion.
	deletionEnd atomic.Uint64
	// releasedPrefix covers the files that ReleaseOldestFile has removed, and the durable index has its values.
	releasedPrefix atomic.Pointer[Prefix]
	// copyMutex keeps a value run from taking the space that a step of a compaction has measured.
	copyMutex sync.Mutex
	// failedMergeCount is the number of consecutive failed compactions of copyValuesOrCompact. copyMutex guards it.
	failedMergeCount int
	stagedCopies     stagedCopyRefill

	// These belong to FreeDeadBytes. A compaction continues at compactionStart, unless that is nil.
	estimatedAt, compactedAt time.Time
	estimatedDeletionEnd     uint64
	compactionStart          []byte
	// snapshotCount is View.SnapshotCount at the last call without a compaction in progress.
	snapshotCount uint64
	// hasUncountedDeletions says that staged blocks have been dropped since that call.
	hasUncountedDeletions bool
	// isCompactionUnfinished holds from the start of a compaction until its last step has succeeded.
	// The start clears the records of deletions, so nothing else would repeat a compaction that fails.
	isCompactionUnfinished bool
	compactionRetry        backoff.Backoff
	// hasCheckedSpace is false until the first call.
	hasCheckedSpace bool
}

// MeasureSpace reads the free space, after it has removed the part of the value cache that does not fit.
func (s *Store) MeasureSpace() Space {
	space := s.readSpace()
	if s.shrinkValueCache(space, 0) {
		s.background.requestValueCopy()
		space = s.readSpace()
	}
	return s.publishSpace(space)
}

func (s *Store) readSpace() Space {
	space := Space{UnlimitedBytes, reserveValueRuns * int64(s.options.ValueRunBytes*s.options.LimitDivisor)}
	s.space.unmeasuredBytes.Store(0)
	if usage, err := s.options.FS.GetDiskUsage(s.options.Directory); err == nil && usage.TotalBytes > 0 {
		space = Space{int64(min(usage.AvailBytes, UnlimitedBytes)), int64(min(uint64(space.ReserveBytes), usage.TotalBytes/maxReserveDivisor))}
	}
	return space
}

func (s *Store) publishSpace(space Space) Space {
	if previous := s.space.latest.Swap(&space); previous != nil && previous.GetLevel() != space.GetLevel() {
		s.background.requestValueCopy()
		s.background.requestMaintenance() // The sweep waits for space, and the copies of staged blocks yield theirs.
	}
	return space
}

// GetSpace returns the last measurement. It changes no file, so its caller may hold a lock.
func (s *Store) GetSpace() Space {
	if space := s.space.latest.Load(); space != nil {
		return *space
	}
	return s.publishSpace(s.readSpace())
}

// getClaimedBytes returns the space, besides the reserve, for the next compaction and for the values of the oldest log file.
func (s *Store) getClaimedBytes() int64 {
	if s.state.GetCopiedEnd() >= s.View().End {
		return s.space.runBytes.Load()
	}
	return s.space.runBytes.Load() + min(s.state.GetPendingBytes(), claimedValueRuns*int64(s.options.ValueRunBytes))
}

// GetUnclaimedSpace returns the space that remains for data from peers, once the store's pending work and a refused write have theirs.
func (s *Store) GetUnclaimedSpace() Space {
	return s.GetSpace().Subtract(s.getClaimedBytes() + s.space.refusedBytes.Load())
}

// GetBlockedClaimBytes returns the part of the claims that is for a compaction which does not fit.
// Only deletions can make it fit, so a state merge, which may bring them, can use that space.
func (s *Store) GetBlockedClaimBytes() int64 { return s.space.blockedBytes.Load() }

// GetWaivedClaimBytes returns the claims that do not keep a state merge from using the space down to SpaceExhausted: the blocked
// ones, and bytes that were refused at a milder level. A large refused chunk would otherwise prevent the merge that makes it unnecessary.
func (s *Store) GetWaivedClaimBytes() int64 {
	if s.space.isRefusalFinal.Load() {
		return s.GetBlockedClaimBytes()
	}
	return s.GetBlockedClaimBytes() + s.space.refusedBytes.Load()
}

// AdmitRemoteBytes returns ErrDiskFull if byteCount bytes from a peer, after the store's claims and the caller's claimedBytes,
// would start the level limit. They then count as claimed until the next admission or state merge.
func (s *Store) AdmitRemoteBytes(byteCount, claimedBytes int64, limit SpaceLevel) error {
	err := s.requireSpace(byteCount+claimedBytes+s.getClaimedBytes(), limit)
	if err == nil {
		byteCount = 0
	}
	s.space.refusedBytes.Store(byteCount)
	s.space.isRefusalFinal.Store(limit >= SpaceExhausted)
	return err
}

// AdmitFileBytes returns ErrDiskFull if byteCount bytes outside the store would start the level limit. They are not claimed.
func (s *Store) AdmitFileBytes(byteCount int64, limit SpaceLevel) error {
	s.MeasureSpace()
	return s.requireSpace(byteCount+s.getClaimedBytes(), limit)
}

// requireSpace returns ErrDiskFull if byteCount more bytes would start the level limit.
// It trusts the last measurement only while space is ample, since another program may be filling the disk.
func (s *Store) requireSpace(byteCount int64, limit SpaceLevel) error {
	if s.GetSpace().Subtract(byteCount).GetLevel() == SpaceAmple {
		return nil
	}
	s.shrinkValueCache(s.GetSpace(), byteCount)
	if space := s.MeasureSpace(); space.CountBytesAbove(limit) < byteCount {
		return fmt.Errorf("%w: %d bytes are needed and %d are free, of which the node keeps %d in reserve",
			ErrDiskFull, byteCount, space.AvailableBytes, space.AvailableBytes-space.CountBytesAbove(limit))
	}
	return nil
}

// hasRoomToRepack reports whether a copy of the packs at locations fits besides a checkpoint. It frees their segments, so it may use the reserve.
func (s *Store) hasRoomToRepack(locations []mergelog.Location) bool {
	space := s.MeasureSpace()
	for _, at := range locations {
		space = space.Subtract(int64(at.Size))
	}
	return len(locations) == 0 || space.AvailableBytes >= space.ReserveBytes/4
}

// requireSpaceFor lets deletions use more of the reserve, since they free space.
func (s *Store) requireSpaceFor(write *Write, precedingBytes int) error {
	limit := SpaceExhausted
	if !slices.ContainsFunc(write.Operations, func(operation Operation) bool { return !operation.Deleted }) {
		limit = spaceMinimal
	}
	byteCount := localCopyCount * int64(precedingBytes+write.countValueBytes())
	if s.requireSpace(byteCount, limit) == nil {
		return nil
	}
	// A compaction may have taken the space, and returns it when it ends.
	s.index.WaitForCompaction(compactionWaitTimeout)
	return s.requireSpace(byteCount, limit)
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
	s.valueCache.RemoveDeleted()
	s.removeAbandonedLinks()
	state, usage := &s.space, s.index.MeasureUsage()
	state.runBytes.Store(usage.RunBytes)
	if s.View().SnapshotCount != state.snapshotCount {
		state.refusedBytes.Store(0) // The state may have replaced the refused pack.
	}
	state.blockedBytes.Store(countBlockedBytes(s.MeasureSpace(), usage, s.state.GetDeletedBytes()))
	level := s.GetUnclaimedSpace().GetLevel()
	if !state.hasCheckedSpace {
		// The records of deletions do not survive a restart, and a full disk may depend on them.
		state.hasCheckedSpace, state.isCompactionUnfinished = true, level >= SpaceFull
	}
	if state.compactionStart == nil {
		if more, err = s.collectValues(now, level); more {
			return true, nil
		} else if err != nil {
			s.options.Logger.Debug("cannot collect the unused values yet", "error", err)
		}
	}
	s.checkDelayedDeletions(now, usage.TotalBytes)
	hasDeletions := state.deletionEnd.Load() > s.state.GetCopiedEnd()
	switch {
	case state.compactionStart != nil:
	case hasDeletions && level >= SpaceLow && !s.isValueCopyDue() && s.state.GetPendingBytes() < int64(s.options.ValueRunBytes):
		if err := s.state.CopyValues(); err != nil || level < SpaceFull {
			return false, err
		}
		fallthrough
	default:
		if s.isCompactionDue(now, usage, level) {
			state.compactionRetry.Reset()
		} else if !s.isCompactionRetryDue(now, usage, level) {
			return false, nil
		}
		state.compactedAt = now
		s.state.ResetDeletedBytes()
	}
	state.copyMutex.Lock()
	state.compactionStart, err = s.index.Compact(ctx, state.compactionStart)
	state.copyMutex.Unlock()
	state.isCompactionUnfinished = state.compactionStart != nil || err != nil
	// The index cancels a compaction during the delay after another one has failed, which costs no writes.
	if err != nil && !errors.Is(err, context.Canceled) {
		state.compactionRetry.RecordFailure(now, compactionRetryPolicy)
	}
	return state.compactionStart != nil, err
}

// copyValuesOrCompact copies one run of values. If the compaction of the runs might not fit afterwards, it does one step of that
// compaction instead. Pruning turns the log into runs without gaining space, and overlapping runs cannot be compacted in parts.
func (s *Store) copyValuesOrCompact(ctx context.Context) error {
	s.space.copyMutex.Lock()
	defer s.space.copyMutex.Unlock()
	isNearLimit, fits := s.measureMergeSpace()
	if isNearLimit {
		// The output of a running compaction, and the inputs of the last one, are about to become free space.
		if isIdle := s.index.WaitForCompaction(compactionWaitTimeout); !isIdle {
			return nil
		}
		isNearLimit, fits = s.measureMergeSpace()
	}
	if isNearLimit && fits {
		err := s.index.ReduceMergeBytes(ctx)
		if err == nil {
			s.space.failedMergeCount = 0
			return nil
		}
		s.options.Logger.Debug("cannot compact the index before a value run", "error", err)
		// Pruning depends on the copy, so it does not wait on an exhausted disk, or for a compaction that keeps failing.
		if s.space.failedMergeCount++; s.space.failedMergeCount <= maxFailedMerges && s.MeasureSpace().GetLevel() < SpaceExhausted {
			sleep(ctx, maintenanceInterval)
			return nil
		}
	} else if !isNearLimit {
		s.space.failedMergeCount = 0
	}
	return s.state.CopyValues()
}

// measureMergeSpace reports whether the compaction of the runs needs nearly all the free space, and whether it fits.
// isNearLimit is false if too little is above the bottom level for a compaction to help.
func (s *Store) measureMergeSpace() (isNearLimit, fits bool) {
	usage, space := s.index.MeasureUsage(), s.MeasureSpace()
	s.space.runBytes.Store(usage.RunBytes)
	// The next run takes its size once itself and once in the compaction. The rest is for concurrent commits.
	marginBytes := 2*int64(s.options.ValueRunBytes) + space.ReserveBytes/4
	isReducible := min(usage.MergeBytes, usage.UpperBytes) > space.ReserveBytes/16
	return isReducible && usage.StepBytes+marginBytes > space.AvailableBytes, usage.MergeBytes < space.AvailableBytes
}

// subtractCompaction returns the space that remains during one step of a compaction, and whether that step
// fits on a full disk. A compaction that does not fit takes all the free space before it fails.
func subtractCompaction(space Space, usage index.Usage, deletedBytes int64) (remaining Space, fits bool) {
	remaining = space.Subtract(max(0, usage.StepBytes-2*max(usage.DeadBytes, deletedBytes)))
	return remaining, remaining.AvailableBytes >= space.ReserveBytes/8
}

func countBlockedBytes(space Space, usage index.Usage, deletedBytes int64) int64 {
	if _, fits := subtractCompaction(space, usage, deletedBytes); fits {
		return 0
	}
	return usage.RunBytes
}

// isCompactionRetryDue uses no estimate. It is false while there is room for no output at all, since pruning waits for a compaction.
func (s *Store) isCompactionRetryDue(now time.Time, usage index.Usage, level SpaceLevel) bool {
	_, hasRoom := subtractCompaction(s.GetSpace(), index.Usage{}, 0)
	return s.space.isCompactionUnfinished && s.space.compactionRetry.IsDue(now) && usage.UpperBytes > 0 && level >= SpaceLow && hasRoom
}

// isCompactionDue takes the level of the free space after the claims.
func (s *Store) isCompactionDue(now time.Time, usage index.Usage, level SpaceLevel) bool {
	state, space, snapshotCount := &s.space, s.GetSpace(), s.View().SnapshotCount
	isRecent := now.Sub(state.compactedAt).Abs() < minCompactionInterval
	// No estimate counts what a state merge or a drop has deleted. With much free space, that can wait for further writes.
	hasDeletions := snapshotCount != state.snapshotCount || state.hasUncountedDeletions
	isAfterDeletions := hasDeletions && (level >= SpaceLow || usage.TotalBytes >= space.AvailableBytes/2)
	state.snapshotCount, state.hasUncountedDeletions = snapshotCount, false
	deletedBytes := s.state.GetDeletedBytes()
	deadBytes := max(usage.DeadBytes, deletedBytes)
	remaining, fits := subtractCompaction(space, usage, deletedBytes)
	switch {
	case usage.UpperBytes == 0:
		return false
	case isAfterDeletions, level >= SpaceFull && !isRecent && fits:
		return true
	case remaining.GetLevel() == SpaceExhausted:
		return false
	case level >= SpaceLow && deadBytes+usage.RunBytes >= space.ReserveBytes/4:
		return true
	default:
		return max(usage.DeadBytes, 2*deletedBytes) >= max(usage.TotalBytes/2, space.ReserveBytes/8) && !s.isValueCopyDue()
	}
}
