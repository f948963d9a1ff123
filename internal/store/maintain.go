package store

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maintenanceInterval paces retries after a failure, and the check whether a catch-up has ended.
	maintenanceInterval = 500 * time.Millisecond
	// catchUpBytesPerInterval is the merge rate above which copying values and compactions wait, to leave the cores to the catch-up.
	catchUpBytesPerInterval = 1 << 20
	// maxCatchUpPause is the longest pause between two merges of one catch-up.
	maxCatchUpPause = time.Second
	// After an fsync of bulkSyncBytes the next one waits, so that the packs of a catch-up share it. Local writes do not wait.
	bulkSyncBytes = 32 << 10
	bulkSyncPause = 15 * time.Millisecond
)

// background runs the goroutines of a store that is not manual. Its zero value ignores requests.
type background struct {
	syncRequests, maintenanceRequests, valueRequests chan struct{}
	cancel                                           context.CancelFunc
	group                                            sync.WaitGroup
	// jitter, in [0, 1), keeps replicas, which merge the same writes, from checkpointing or copying values at the same moment.
	jitter       float64
	merges       mergeMeter
	postponement postponement
}

// mergeMeter is a leaky bucket of merged bytes, which drains at the least rate of a catch-up. It is safe for concurrent use.
type mergeMeter struct{ emptyAt atomic.Pointer[time.Time] }

// addBytes reports whether a catch-up is running. Its callers exclude each other.
func (m *mergeMeter) addBytes(now time.Time, byteCount int) bool {
	level := m.getLevel(now) + maintenanceInterval*time.Duration(byteCount)/catchUpBytesPerInterval
	m.emptyAt.Store(new(now.Add(min(level, maintenanceInterval+maxCatchUpPause))))
	return m.isCatchingUp(now)
}

func (m *mergeMeter) getLevel(now time.Time) time.Duration {
	if emptyAt := m.emptyAt.Load(); emptyAt != nil {
		return max(0, emptyAt.Sub(now))
	}
	return 0
}

func (m *mergeMeter) isCatchingUp(now time.Time) bool { return m.getLevel(now) > maintenanceInterval }

func (b *background) requestSync()        { signal(b.syncRequests) }
func (b *background) requestMaintenance() { signal(b.maintenanceRequests) }

func (b *background) requestValueCopy() { signal(b.valueRequests) }

func signal(requests chan struct{}) {
	select {
	case requests <- struct{}{}:
	default:
	}
}

func (b *background) stop() {
	if b.cancel != nil {
		b.cancel()
		b.group.Wait()
	}
}

// Maintain does one step of deferred work, and reports whether there was any.
func (s *Store) Maintain() (bool, error) {
	s.saveIndexDamage()
	worked, err := s.maintainLogAndFormat(context.Background())
	if worked || err != nil || !s.isValueCopyDue() {
		return worked, err
	}
	return true, s.state.CopyValues()
}

func (s *Store) maintainLogAndFormat(ctx context.Context) (swept bool, err error) {
	if swept, err = s.maintainLog(); swept || err != nil {
		return swept, err
	}
	return false, s.retryMigration(ctx)
}

// maintainLog recovers from a failed fsync, checkpoints, sweeps one staged or obsolete filled pack,
// records damage, and completes the journal.
func (s *Store) maintainLog() (swept bool, err error) {
	if err := s.checkpointFrozen(); err != nil {
		return false, err
	}
	err = s.withCommitLock(func() error {
		if swept, err = s.sweepStaging(); !swept && err == nil {
			swept, err = s.removeObsoleteFill()
		}
		if !swept && err == nil {
			err = s.removeStagedCopies()
		}
		if !swept && err == nil {
			swept, err = s.refillStagedCopies()
		}
		return err
	})
	err = errors.Join(err, s.maintainDamage(), s.index.Sync())
	if !swept {
		err = errors.Join(err, s.journal.Sync(), s.refillJournal(SpaceLow))
	}
	s.checkpointMutex.Lock()
	defer s.checkpointMutex.Unlock()
	// A lasting failure must not pace a sweep.
	if !swept {
		err = errors.Join(err, s.eraseDiscardedTails())
	}
	return swept, err
}

func (s *Store) startBackground() {
	ctx, cancel := context.WithCancel(context.Background())
	s.background.cancel = cancel
	s.background.jitter = rand.Float64() //nolint:gosec // It is only jitter.
	s.background.syncRequests, s.background.maintenanceRequests = make(chan struct{}, 1), make(chan struct{}, 1)
	s.background.requestMaintenance()
	s.background.requestValueCopy()
	s.startLoop(ctx, s.background.syncRequests, func() (bool, error) {
		offset := s.syncedOffset.Load()
		err := s.Sync()
		if err != nil {
			s.background.requestMaintenance()
		}
		if s.isValueCopyDue() {
			s.background.requestValueCopy()
		}
		if s.syncedOffset.Load()-offset >= bulkSyncBytes {
			sleep(ctx, bulkSyncPause)
		}
		return false, err
	})
	s.startLoop(ctx, s.background.maintenanceRequests, func() (bool, error) { return s.maintainLogAndFormat(ctx) })
	s.background.group.Go(func() {
		select {
		case <-ctx.Done():
		case <-s.IndexDamaged():
			s.saveIndexDamage()
		}
	})
	var isCopying bool
	s.startLoop(ctx, s.background.valueRequests, func() (bool, error) {
		if !s.isValueCopyDue() {
			isCopying = false
			return false, nil
		}
		if !isCopying {
			sleep(ctx, maintenanceInterval)
		}
		if isCopying = !s.background.merges.isCatchingUp(time.Now()) && !s.IsMaintenancePostponed() && ctx.Err() == nil; !isCopying {
			return true, nil
		}
		defer s.MeasureSpace()
		return true, s.copyValuesOrCompact(ctx)
	})
}

func (s *Store) isValueCopyDue() bool {
	return s.state.IsCopyDue(s.background.jitter) && s.GetSpace().GetLevel() < SpaceCritical
}

func sleep(ctx context.Context, duration time.Duration) {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
}

// startLoop runs step on each request, and again while it reports more work or fails.
// It has no timer otherwise, since wake-ups are most of an idle tablet's CPU time.
func (s *Store) startLoop(ctx context.Context, requests <-chan struct{}, step func() (bool, error)) {
	s.background.group.Go(func() {
		var more, failing bool
		for ctx.Err() == nil {
			if failing {
				sleep(ctx, maintenanceInterval)
			} else if !more {
				select {
				case <-ctx.Done():
					return
				case <-requests:
				}
			}
			var err error
			if more, err = step(); err != nil && !failing {
				s.options.Logger.Warn("store maintenance failed and will be retried", "error", err)
			}
			failing = err != nil
		}
	})
}
