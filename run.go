package dagkv

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/instance"
	"github.com/norvane/dagkv/internal/snapshot"
	"github.com/norvane/dagkv/internal/statement"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/syncer"
)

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
	run := &instance.Run{ID: rand.Uint64(), Store: replicaStore, EarlierCounters: earlierCounters, Replaced: make(chan struct{})}
	run.Indexes = n.newIndexSet(run)
	replica, err := syncer.New(time.Now(), syncer.Config{
		Name: n.credentials.Name, IsRelay: isRelay, Store: replicaStore, Signer: n.credentials, Resources: n.transfers,
		FleetID: n.credentials.FleetID(), IsRevoked: n.isRevoked, IsUnlistedRelay: n.isUnlistedRelay, IsStayingRelay: n.isStayingRelay,
		GetHealth: n.newHealthReporter(replicaStore), HasOnlyTabletAddresses: n.hasOnlyTabletAddresses, Release: GetRelease(),
		PreviouslyRevoked: n.revocations.ListPreviouslyRevoked(),
		FS:                fileutil.Disk, Directory: n.directories.partial,
		SegmentDirectory: n.directories.segments, LayerDirectory: n.directories.cuts,
		RunID:          rand.Uint64(), //nolint:gosec // It only has to differ between runs.
		ExpectsInbound: options.ListenAddress != "" && (isRelay && !n.isUnlistedRelay(n.credentials.Name) || !n.hasSeeds()),
		// The operator has accepted the state at Open, not what a later rebuild leaves or a later grant brings.
		ForceReady: options.ForceReady && !n.hasStarted.Load() && earlierCounters.IndexRebuilds == 0 && !n.isUngrantedRelayCopy(), Logger: n.logger,
		RetentionAge: max(0, options.RetentionAge), EraseDerived: run.Indexes.Erase,
		SnapshotMinBytes: max(0, cmp.Or(options.SnapshotMinBytes, snapshot.DefaultMinBytes)),
		RetentionBytes:   max(0, retentionBytes), TombstoneRetention: options.getTombstoneRetention(isRelay),
	})
	if err != nil {
		return err
	}
	if _, hasDeparted := n.statements.Set.Get(statement.DepartureKey(n.credentials.Name)).GetEntry(n.name); hasDeparted {
		replica.MarkServed()
	}
	run.Replica = replica
	run.Running, run.Cancel = context.WithCancelCause(n.gate.Closing)
	if err := n.openAttachments(run); err != nil {
		run.Cancel(err)
		replica.Close()
		return fmt.Errorf("open the attachments: %w", err)
	}
	run.Indexes.Open()
	replica.Tick(time.Now())
	run.SyncTasks.Go(func() { replica.Run(run.Running) })
	run.SyncTasks.Go(func() { updateIndexes(run) })
	run.SyncTasks.Go(func() { n.trackWatermark(run) })
	run.SyncTasks.Go(func() { n.trackRelayCopies(run) })
	if n.options.RetentionAge > 0 {
		isRunSet := make(chan struct{})
		defer close(isRunSet)
		run.SyncTasks.Go(func() {
			<-isRunSet
			n.trackReplacedMembers(run)
		})
	}
	n.gate.SetRun(run, func(change func()) {
		n.runMutex.Lock()
		defer n.runMutex.Unlock()
		n.limitReplica(replica)
		change()
	})
	return nil
}

// stopRun returns once nothing uses the store of run. It is idempotent.
func (n *Node) stopRun(run *instance.Run, cause error) {
	run.StopOnce.Do(func() {
		run.Cancel(cause)
		n.gate.WaitForCalls()
		run.SyncTasks.Wait()
		run.Attachments.Close()
		run.Replica.Close()
		run.Indexes.Close()
		_ = n.watermark.Sync() // A lower watermark is still valid.
	})
}
