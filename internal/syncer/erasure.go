package syncer

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/norvane/dagkv/internal/backoff"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/store"
)

// With Config.RetentionAge, a node ends its log file at intervals, and records the time. When such a boundary reaches that age, the node
// prunes the log below it, and erases every other copy of the values that those blocks have superseded. See journal/erasure.md.
const (
	// boundariesPerAge gives the interval between boundaries. It trades the margin of an erasure for compactions of the whole index.
	boundariesPerAge = 8
	// erasureGracePeriod is how long an erasure may take before it counts as overdue, unless an interval is longer.
	erasureGracePeriod = 10 * time.Minute
	// unlimitedRetentionBytes is the budget of a node that prunes only by age and for free space.
	unlimitedRetentionBytes = 1 << 60

	boundarySetting = "log-boundaries"
	// incompleteSetting has eraser.incompleteSince in Unix milliseconds, unless that is zero.
	incompleteSetting = "erasure-incomplete-since"
)

var erasureRetryPolicy = backoff.Policy{Min: time.Second, Max: time.Minute}

// logBoundary says that the blocks below log position end were merged by recordedAt.
type logBoundary struct {
	recordedAt time.Time
	end        uint64
}

// storedSummary changes whenever a value may have been superseded, or a copy of one may have been stored.
type storedSummary struct {
	end, snapshotCount, stagedCount uint64
	filledBytes                     int64
}

// eraser belongs to the caller of Maintain.
type eraser struct {
	// timeline is that of the positions, or 0 before the setting is loaded.
	timeline uint64
	// boundaries ascend, and stay until their erasure is complete.
	boundaries []logBoundary
	// summary is that of the last boundary of this run, and lastBoundaryAt its time.
	summary        storedSummary
	lastBoundaryAt time.Time
	// isErased says that nothing more can be done for the first boundary until further blocks can be pruned.
	isErased bool
	// progress is nil unless the pruning has ended, at log position erasedEnd, and the erasure has not.
	progress  *store.Erasure
	erasedEnd uint64
	// pruned is the prefix of a pruning that has further steps.
	pruned         store.Prefix
	retry          backoff.Backoff
	partialsSeenAt time.Time
	// overdueAt is the Unix time in nanoseconds from which an erasure is overdue, or 0. Any goroutine may read it.
	overdueAt atomic.Int64
	// lastErased is the last boundary whose erasure has ended in this run.
	lastErased logBoundary
	// schedule is the result of GetErasureSchedule.
	schedule atomic.Pointer[ErasureSchedule]
	// removals is Config.FS, whose files are those of transfers and segments.
	removals *fileutil.RemovalFS
	// incompleteSince is when the node first had a file that an erasure could not remove, or zero.
	incompleteSince time.Time
	// savedIncompleteSince is the time in incompleteSetting.
	savedIncompleteSince time.Time
}

// getAbandonTimeout returns how long a part of a transfer stays on disk without progress.
func (r *Replica) getAbandonTimeout() time.Duration {
	if r.config.RetentionAge == 0 {
		return abandonedDownloadTimeout
	}
	return min(abandonedDownloadTimeout, r.config.RetentionAge/2)
}

// maintainErasure does one step of enforcing Config.RetentionAge, and reports whether there is more.
func (r *Replica) maintainErasure(ctx context.Context, now time.Time) (more bool) {
	e := &r.eraser
	// A rebuild needs the log, and the positions of a node that is not ready have no timeline.
	if r.config.RetentionAge == 0 || r.State() != StateReady || r.store.HasDamagedIndex() || !e.retry.IsDue(now) {
		return false
	}
	// The age is wall-clock time, since it must also pass while the device is suspended.
	wallTime := now.Round(0)
	if wallTime.Sub(e.partialsSeenAt).Abs() >= r.getAbandonTimeout() {
		e.partialsSeenAt = wallTime
		r.partials.RemoveIdle()
	}
	err := r.recordBoundary(wallTime)
	// A full disk may refuse the checkpoint, and pruning may be what frees it.
	more, eraseError := r.eraseExpired(ctx, wallTime)
	if eraseError != nil {
		err = eraseError
	}
	if err == nil {
		e.retry.Reset()
	} else if !more {
		r.logger.Debug("cannot erase expired history yet", "error", err)
		e.retry.RecordFailure(now, erasureRetryPolicy)
	}
	var overdueAt int64
	if age := r.config.RetentionAge; len(e.boundaries) > 0 {
		overdueAt = e.boundaries[0].recordedAt.Add(age).Add(max(age/boundariesPerAge, erasureGracePeriod)).UnixNano()
	}
	if isRemoved := e.removals.RetryRemovals(); r.store.RetryErasure() && isRemoved {
		r.setIncompleteSince(time.Time{})
	} else {
		r.setIncompleteSince(cmp.Or(e.incompleteSince, wallTime))
		deadline := e.incompleteSince.Add(erasureGracePeriod).UnixNano()
		overdueAt = min(cmp.Or(overdueAt, deadline), deadline)
	}
	e.overdueAt.Store(overdueAt)
	e.schedule.Store(&ErasureSchedule{Timeline: e.timeline, ErasedEnd: e.lastErased.end, boundaries: append([]logBoundary{e.lastErased}, e.boundaries...)})
	return more
}

// ErasureSchedule tells when the blocks of the log were merged, and how far their erasure is. It is immutable.
type ErasureSchedule struct {
	Timeline uint64
	// ErasedEnd is a log position. No file has a value that a block below it has superseded.
	ErasedEnd  uint64
	boundaries []logBoundary
}

// GetErasureSchedule returns nil until the node is ready and has a Config.RetentionAge. Any goroutine may call it.
func (r *Replica) GetErasureSchedule() *ErasureSchedule { return r.eraser.schedule.Load() }

// FindMergeTime returns a time by which the block at position was merged, or false if no boundary follows that block yet.
func (s *ErasureSchedule) FindMergeTime(position uint64) (time.Time, bool) {
	index := slices.IndexFunc(s.boundaries, func(boundary logBoundary) bool { return position < boundary.end })
	return s.boundaries[max(0, index)].recordedAt, index >= 0
}

// setIncompleteSince also saves since, so that a restart does not postpone the warning. The next call retries a failure.
func (r *Replica) setIncompleteSince(since time.Time) {
	e, setting := &r.eraser, store.Setting{Name: incompleteSetting}
	if e.incompleteSince = since; !since.IsZero() {
		setting.Value = codec.AppendUints(nil, uint64(since.UnixMilli()))
	}
	if !since.Equal(e.savedIncompleteSince) && r.store.PutSettings(setting) == nil {
		e.savedIncompleteSince = since
	}
}

// IsErasureOverdue reports whether the node stores values that Config.RetentionAge should have removed by now.
func (r *Replica) IsErasureOverdue(now time.Time) bool {
	overdueAt := r.eraser.overdueAt.Load()
	return overdueAt > 0 && now.UnixNano() > overdueAt
}

// recordBoundary adds a boundary if one is due. An idle node adds none, and so writes nothing.
func (r *Replica) recordBoundary(now time.Time) error {
	e := &r.eraser
	if err := r.loadBoundaries(); err != nil {
		return err
	}
	// After the clock has been set back, a boundary must not wait for its former time.
	for i := range e.boundaries {
		if e.boundaries[i].recordedAt.After(now) {
			e.boundaries[i].recordedAt = now
		}
	}
	view := r.store.View()
	summary := storedSummary{view.End, view.SnapshotCount, view.StagedCount, view.CountFilledBytes(0)}
	if summary == e.summary || now.Sub(e.lastBoundaryAt).Abs() < r.config.RetentionAge/boundariesPerAge {
		return nil
	}
	end, err := r.store.EndLogFile()
	if err != nil {
		return err
	}
	e.boundaries, e.summary, e.lastBoundaryAt = append(e.boundaries, logBoundary{now, end}), summary, now
	return r.saveBoundaries()
}

// loadBoundaries starts without any if the saved ones have another timeline, as after a restore or a rebuild.
func (r *Replica) loadBoundaries() error {
	e, timeline := &r.eraser, r.Timeline()
	if e.timeline == timeline {
		return nil
	}
	e.boundaries, e.summary, e.lastBoundaryAt = nil, storedSummary{}, time.Time{}
	e.isErased, e.progress, e.pruned, e.lastErased = false, nil, store.Prefix{}, logBoundary{}
	saved, err := r.store.GetSetting(boundarySetting)
	since, sinceError := r.store.GetSetting(incompleteSetting)
	if err = errors.Join(err, sinceError); err != nil {
		return err
	}
	if since != nil {
		e.savedIncompleteSince = time.UnixMilli(int64(codec.NewReader(since).Uint()))
		e.incompleteSince = e.savedIncompleteSince
		r.store.ResumeErasure()
	}
	if reader := codec.NewReader(saved); reader.Uint() == timeline {
		for reader.Len() > 0 && reader.Err() == nil {
			e.lastBoundaryAt = time.UnixMilli(int64(reader.Uint()))
			e.boundaries = append(e.boundaries, logBoundary{e.lastBoundaryAt, reader.Uint()})
		}
	}
	e.timeline = timeline
	return nil
}

func (r *Replica) saveBoundaries() error {
	encoded := codec.AppendUints(nil, r.eraser.timeline)
	for _, boundary := range r.eraser.boundaries {
		encoded = codec.AppendUints(encoded, uint64(boundary.recordedAt.UnixMilli()), boundary.end)
	}
	return r.store.PutSettings(store.Setting{Name: boundarySetting, Value: encoded})
}

// eraseExpired does one step for the boundaries that have reached the age.
func (r *Replica) eraseExpired(ctx context.Context, now time.Time) (more bool, err error) {
	e := &r.eraser
	isExpired := func(index int) bool {
		return index < len(e.boundaries) && now.Sub(e.boundaries[index].recordedAt) >= r.config.RetentionAge
	}
	if e.progress == nil {
		if !isExpired(0) {
			return false, nil
		}
		// The expired boundaries become one, which keeps the earliest time.
		for ; isExpired(1); e.boundaries = e.boundaries[1:] {
			e.boundaries[1].recordedAt, e.isErased = e.boundaries[0].recordedAt, false
		}
		if hasPruned, err := r.pruneBelow(e.boundaries[0].end); hasPruned || err != nil {
			e.isErased = e.isErased && !hasPruned
			return err == nil, err
		}
		if e.isErased && r.store.View().GetPrunedEnd() < e.boundaries[0].end {
			return false, nil
		}
		e.progress, e.erasedEnd = new(store.Erasure), r.store.View().GetPrunedEnd()
		r.stopCarryingBelow(e.erasedEnd)
	}
	if more, err = r.store.Erase(ctx, e.progress); more || err != nil {
		return more, err
	}
	if r.config.EraseDerived != nil {
		if err := r.config.EraseDerived(ctx, e.erasedEnd); err != nil {
			return false, err
		}
	}
	if err := r.eraseLayers(now); err != nil {
		return false, err
	}
	r.expirePins()
	if e.progress, e.isErased = nil, e.erasedEnd < e.boundaries[0].end; e.isErased {
		return true, nil
	}
	e.lastErased, e.boundaries = e.boundaries[0], e.boundaries[1:]
	return true, r.saveBoundaries()
}

// pruneBelow does one step of pruning up to log position end, and reports whether there was one. It asks no relay, and takes the mutex itself.
func (r *Replica) pruneBelow(end uint64) (hasPruned bool, err error) {
	e := &r.eraser
	if e.pruned.End == 0 {
		if e.pruned, err = r.store.ProposePruneBelow(end); e.pruned.End == 0 {
			return false, err
		}
	}
	r.mutex.Lock()
	space := r.space
	r.mutex.Unlock()
	more, err := r.prune(r.shortenPrefix(e.pruned, space))
	if !more || err != nil {
		e.pruned = store.Prefix{}
	}
	return err == nil, err
}

// expirePins ends the views that may read tables from before an erasure. One in use is closed when its downloads end.
func (r *Replica) expirePins() {
	r.snapshotServer.mutex.Lock()
	defer r.snapshotServer.mutex.Unlock()
	for _, view := range r.snapshotServer.pins {
		view.isUnreadable = true
	}
}
