package store

import (
	"context"
	"sync"
	"time"
)

const (
	// maintenanceInterval paces retries after a failure, and the check for values to copy.
	maintenanceInterval = 500 * time.Millisecond
	// catchUpBytesPerInterval is the merge rate above which copying values waits, to leave the cores to the catch-up.
	catchUpBytesPerInterval = 1 << 20
)

// background runs the goroutines of a store that is not manual. Its zero value ignores requests.
type background struct {
	syncRequests, maintenanceRequests chan struct{}
	cancel                            context.CancelFunc
	group                             sync.WaitGroup
}

func (b *background) requestSync()        { signal(b.syncRequests) }
func (b *background) requestMaintenance() { signal(b.maintenanceRequests) }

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
	worked, err := s.maintainLog()
	if worked || err != nil || !s.isValueCopyDue() {
		return worked, err
	}
	return true, s.copyValues()
}

// maintainLog recovers from a failed fsync, checkpoints, and sweeps one staged pack.
func (s *Store) maintainLog() (swept bool, err error) {
	if err := s.checkpointFrozen(); err != nil {
		return false, err
	}
	err = s.withCommitLock(func() error {
		swept, err = s.sweepStaging()
		return err
	})
	return swept, err
}

func (s *Store) startBackground() {
	ctx, cancel := context.WithCancel(context.Background())
	s.background.cancel = cancel
	s.background.syncRequests, s.background.maintenanceRequests = make(chan struct{}, 1), make(chan struct{}, 1)
	s.background.requestMaintenance()
	s.startLoop(ctx, s.background.syncRequests, func() (bool, error) { return false, s.Sync() })
	s.startLoop(ctx, s.background.maintenanceRequests, s.maintainLog)
	lastPendingBytes := s.values.pendingBytes.Load()
	s.startLoop(ctx, nil, func() (bool, error) {
		pendingBytes := s.values.pendingBytes.Load()
		catchingUp := pendingBytes-lastPendingBytes > catchUpBytesPerInterval
		if lastPendingBytes = pendingBytes; catchingUp || !s.isValueCopyDue() {
			return false, nil
		}
		return true, s.copyValues()
	})
}

// startLoop runs step on each request and each interval, and again while it reports more work.
func (s *Store) startLoop(ctx context.Context, requests <-chan struct{}, step func() (bool, error)) {
	s.background.group.Go(func() {
		ticker := time.NewTicker(maintenanceInterval)
		defer ticker.Stop()
		failing := false
		for {
			select {
			case <-ctx.Done():
				return
			case <-requests:
			case <-ticker.C:
			}
			more, err := step()
			for more && err == nil && ctx.Err() == nil {
				more, err = step()
			}
			if err != nil && !failing {
				s.options.Logger.Warn("store maintenance failed and will be retried", "error", err)
			}
			failing = err != nil
		}
	})
}
