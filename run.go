package dagkv

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"github.com/norvane/dagkv/internal/attachment"
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/query"
	"github.com/norvane/dagkv/internal/snapshot"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/syncer"
)

// replicaRun is an open store and its syncer. A rebuild of the index replaces it, and voids its log positions.
type replicaRun struct {
	// id is random. A Ticket names it, since log positions of different runs are not comparable.
	id          uint64
	store       *store.Store
	replica     *syncer.Replica
	attachments *attachment.Service
	indexes     *query.Set
	// earlierCounters are the totals of the runs before this one.
	earlierCounters Counters
	// running ends with the cause ErrClosed, ErrUnknownDataset or errRebuilding. replaced is closed once the next run has started.
	running  context.Context
	cancel   context.CancelCauseFunc
	replaced chan struct{}
	// syncTasks counts the goroutines that drive replica and the watermark.
	syncTasks sync.WaitGroup
	stopOnce  sync.Once

	// relayedDot is the newest own block that a relay behind other tablets has reported as saved, or nil.
	relayedDot atomic.Pointer[block.Dot]

	purgeIndex     purgeIndex
	expiredCursors expiredCursorSet
}

// startRun starts a syncer on replicaStore, and makes both the current run.
func (n *Node) startRun(replicaStore *store.Store, earlierCounters Counters) error {
	options, isRelay := &n.options, n.credentials.Role == identity.RoleRelay
	retentionBytes := options.RetentionBytes
	if retentionBytes == 0 && !isRelay {
		retentionBytes = syncer.DefaultRetentionBytes
	}
	if n == n.root && syncer.HasForgottenRevokedDevices(replicaStore, n.credentials.FleetID()) {
		n.revocations.ClearPreviouslyRevoked()
	}
	run := &replicaRun{id: rand.Uint64(), store: replicaStore, earlierCounters: earlierCounters, replaced: make(chan struct{})}
	run.indexes = n.newIndexSet(run)
	replica, err := syncer.New(time.Now(), syncer.Config{
		Name: n.credentials.Name, IsRelay: isRelay, Store: replicaStore, Signer: n.credentials, Resources: n.transfers,
		FleetID: n.credentials.FleetID(), IsRevoked: n.isRevoked, IsUnlistedRelay: n.isUnlistedRelay, GetHealth: n.newHealthReporter(replicaStore), Release: GetRelease(),
		PreviouslyRevoked: n.revocations.ListPreviouslyRevoked(),
		FS:                fileutil.Disk, Directory: n.directories.partial,
		SegmentDirectory: n.directories.segments,
		RunID:            rand.Uint64(), //nolint:gosec // It only has to differ between runs.
		ExpectsInbound:   options.ListenAddress != "" && (isRelay && !n.isUnlistedRelay(n.credentials.Name) || !n.hasSeeds()),
		// The operator has accepted the state at Open, not what a later rebuild leaves or a later grant brings.
		ForceReady: options.ForceReady && !n.hasStarted.Load() && earlierCounters.IndexRebuilds == 0, Logger: n.logger,
		RetentionAge: max(0, options.RetentionAge), EraseDerived: run.indexes.Erase,
		SnapshotMinBytes: max(0, cmp.Or(options.SnapshotMinBytes, snapshot.DefaultMinBytes)),
		RetentionBytes:   max(0, retentionBytes), TombstoneRetention: options.getTombstoneRetention(isRelay),
	})
	if err != nil {
		return err
	}
	run.replica = replica
	run.running, run.cancel = context.WithCancelCause(n.closing)
	if err := n.openAttachments(run); err != nil {
		run.cancel(err)
		replica.Close()
		return fmt.Errorf("open the attachments: %w", err)
	}
	run.indexes.Open()
	replica.Tick(time.Now())
	run.syncTasks.Go(func() { replica.Run(run.running) })
	run.syncTasks.Go(run.updateIndexes)
	run.syncTasks.Go(func() { n.trackWatermark(run) })
	run.syncTasks.Go(func() { n.trackRelayCopies(run) })
	n.storeGate.Lock()
	defer n.storeGate.Unlock()
	n.runMutex.Lock()
	defer n.runMutex.Unlock()
	n.limitReplica(replica)
	n.replicaRun, n.isStoreClosed = run, false
	return nil
}

// stopRun returns once nothing uses the store of run. It is idempotent.
func (n *Node) stopRun(run *replicaRun, cause error) {
	run.stopOnce.Do(func() {
		run.cancel(cause)
		n.storeGate.Lock()
		n.storeGate.Unlock() //nolint:staticcheck // It waits for the calls in progress.
		run.syncTasks.Wait()
		run.attachments.Close()
		run.replica.Close()
		run.indexes.Close()
		_ = n.watermark.Record(run.store.View().End) // A lower watermark is still valid.
	})
}

// getRun returns the current run, for use outside useStore. Its store may be closed at any time.
func (n *Node) getRun() *replicaRun {
	n.runMutex.Lock()
	defer n.runMutex.Unlock()
	return n.replicaRun
}

// useRun is useStore for a later step of a call that started in run.
func (n *Node) useRun(run *replicaRun, use func() error) error {
	return n.useStore(func() error {
		if n.replicaRun != run {
			return errRebuilding
		}
		return use()
	})
}

// deriveContext returns a context that also ends with the run.
func (run *replicaRun) deriveContext(parent context.Context) (context.Context, context.CancelFunc) {
	ctx, cancel := context.WithCancelCause(parent)
	stop := context.AfterFunc(run.running, func() { cancel(context.Cause(run.running)) })
	return ctx, func() {
		stop()
		cancel(nil)
	}
}

// waitFor returns the cause of the end of the run or of ctx, unless event comes first.
func (run *replicaRun) waitFor(ctx context.Context, event <-chan struct{}) error {
	return waitForEvent(ctx, run.running, event)
}

func waitForEvent(ctx, lifetime context.Context, event <-chan struct{}) error {
	select {
	case <-event:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	case <-lifetime.Done():
		return context.Cause(lifetime)
	}
}

// waitAcrossRuns calls wait with the current run, and with the next one whenever a rebuild interrupts it.
// If wait reads the damaged part of the index, its error is returned only if ctx ends before the rebuild starts.
func (n *Node) waitAcrossRuns(ctx context.Context, wait func(*replicaRun) error) error {
	for {
		run := n.getRun()
		err := wait(run)
		if errors.Is(err, ErrDamaged) && run.store.HasDamagedIndex() {
			_ = run.waitFor(ctx, nil) // The check below tells the end of ctx from that of run.
		}
		if err == nil || run.running.Err() == nil {
			return err
		}
		if cause := context.Cause(run.running); errors.Is(cause, ErrUnknownDataset) {
			return cause
		}
		if err := waitForEvent(ctx, n.closing, run.replaced); err != nil {
			return err
		}
	}
}
