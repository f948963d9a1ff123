package instance

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/norvane/dagkv/internal/attachment"
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/nodestatus"
	"github.com/norvane/dagkv/internal/query"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/syncer"
)

// Run is an open store and its syncer. A rebuild of the index replaces it, and voids its log positions.
type Run struct {
	// ID is random. A Ticket names it, since log positions of different runs are not comparable.
	ID          uint64
	Store       *store.Store
	Replica     *syncer.Replica
	Attachments *attachment.Service
	Indexes     *query.Set
	// EarlierCounters are the totals of the runs before this one.
	EarlierCounters nodestatus.Counters
	// Running ends with the cause ErrClosed, ErrUnknownDataset or ErrRebuilding. replaced is closed once the next run has started.
	Running  context.Context
	Cancel   context.CancelCauseFunc
	Replaced chan struct{}
	// SyncTasks counts the goroutines that drive replica and the watermark.
	SyncTasks sync.WaitGroup
	StopOnce  sync.Once

	// RelayedDot is the newest own block that a relay behind other tablets has reported as saved, or nil.
	RelayedDot atomic.Pointer[block.Dot]

	purgeIndex    purgeIndex
	writeSearches writeSearches
}

// DeriveContext returns a context that also ends with the run.
func (run *Run) DeriveContext(parent context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	stop := context.AfterFunc(run.Running, func() { cancel(context.Cause(run.Running)) })
	return ctx, func() {
		stop()
		cancel(nil)
	}
}

// WaitFor returns the cause of the end of the run or of ctx, unless event comes first.
func (run *Run) WaitFor(ctx context.Context, event <-chan struct{}) error {
	return WaitForEvent(ctx, run.Running, event)
}

// WaitForEvent returns the cause of the end of ctx or of lifetime, unless event comes first.
func WaitForEvent(ctx, lifetime context.Context, event <-chan struct{}) error {
	select {
	case <-event:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-lifetime.Done():
		return context.Cause(lifetime)
	}
}

// GetWatchTimeline also changes when versions are added or removed without a log position, for which a watch has no event.
// A rebuild increments the replica's timeline, so the count takes the upper bits.
func (run *Run) GetWatchTimeline(view *store.View) uint64 {
	return run.Replica.Timeline() ^ view.CorrectionCount<<32
}
