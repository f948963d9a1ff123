package dagkv

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/norvane/dagkv/internal/api"
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/instance"
	"github.com/norvane/dagkv/internal/progress"
	"github.com/norvane/dagkv/internal/statement"
)

// grantArrivalDelay is how long a device without a dataset stays connected to a relay before it takes its grant for the latest one.
const grantArrivalDelay = 2 * time.Second

// WaitUntilCurrent returns once the device can be wiped. On the Node that Open has returned, it is WaitUntilDatasetCurrent for each dataset
// that the device holds or is granted. A device that has left all its datasets needs only a relay's connection, over which a new grant
// would arrive, and one that has never had any waits for a grant. On another Node it covers only the dataset of that one.
func (n *Node) WaitUntilCurrent(ctx context.Context) error {
	if n != n.root {
		return n.WaitUntilDatasetCurrent(ctx)
	}
	// The first answers for one dataset may be old when the last dataset is confirmed, so several datasets need a second round.
	for confirmedNames := []string(nil); ; {
		_, changed := n.datasets.List()
		names, nodes, err := n.listAwaitedDatasets()
		if absence, isAbsent := errors.AsType[*api.NotCurrentError](err); isAbsent {
			if absence.Cause = instance.WaitForEvent(ctx, n.gate.Closing, changed); absence.Cause == nil {
				continue
			} else if ctx.Err() == nil {
				return absence.Cause
			}
		}
		if err != nil {
			return err
		}
		if len(nodes) == 0 {
			if isUnchanged, err := n.waitForLatestGrant(ctx, changed); isUnchanged || err != nil {
				return err
			}
			continue
		}
		if err := n.waitForDatasets(ctx, nodes); errors.Is(err, ErrUnknownDataset) {
			// A dataset that the device has left has passed the same check. The list changes after its calls have ended.
			_ = instance.WaitForEvent(ctx, n.gate.Closing, changed) // The next round returns that error.
			if confirmedNames = nil; ctx.Err() != nil {
				return ctx.Err()
			}
			continue
		} else if err != nil {
			return err
		}
		if laterNames, _, err := n.listAwaitedDatasets(); err == nil && slices.Equal(laterNames, names) && (len(names) == 1 || slices.Equal(confirmedNames, names)) {
			return nil
		}
		confirmedNames = names
	}
}

// waitForLatestGrant returns true once a relay has been connected for grantArrivalDelay, and false once changed is closed or a dataset is granted.
func (n *Node) waitForLatestGrant(ctx context.Context, changed <-chan struct{}) (isUnchanged bool, err error) {
	ticker := time.NewTicker(grantArrivalDelay / 10)
	defer ticker.Stop()
	for offlineAt := time.Now(); time.Since(offlineAt) < grantArrivalDelay; {
		select {
		case <-changed:
			return false, nil
		case <-n.gate.Closing.Done():
			return false, context.Cause(n.gate.Closing)
		case <-ctx.Done():
			return false, &api.NotCurrentError{Reason: "this device has left its datasets, and no relay has confirmed that it is granted no other", Cause: ctx.Err()}
		case <-ticker.C:
		}
		if !n.overlay.HasStatementRelay() {
			offlineAt = time.Now()
		}
	}
	names, _, err := n.listAwaitedDatasets()
	return err == nil && len(names) == 0, nil
}

// listAwaitedDatasets returns the datasets that the device holds, sorted by name. Its error is an
// *api.NotCurrentError without a Cause if there is none and the device has left none, or a granted one is not open yet.
func (n *Node) listAwaitedDatasets() (names []string, nodes []*Node, err error) {
	set := &n.statements.Set
	names = set.ListDatasets(n.describeSelf())
	// A grant arrives before the descriptors of its datasets.
	if grant := set.Get(statement.GrantKey(n.credentials.Name)); grant != nil {
		for _, entry := range grant.Entries {
			if entry.Access != statement.AccessNone && entry.Dataset != statement.AllDatasets {
				names = append(names, entry.Dataset)
			}
		}
	}
	list, _ := n.datasets.List()
	for _, held := range list {
		names = append(names, held.Name)
	}
	slices.Sort(names)
	names = slices.Compact(names)
	for _, name := range names {
		node, err := n.Dataset(name)
		if errors.Is(err, ErrUnknownDataset) {
			return nil, nil, &api.NotCurrentError{Dataset: name, Reason: "it is granted, and this device has not opened it yet"}
		} else if err != nil {
			return nil, nil, err
		}
		nodes = append(nodes, node)
	}
	if len(nodes) == 0 && set.Get(statement.DepartureKey(n.credentials.Name)) == nil {
		return nil, nil, &api.NotCurrentError{Reason: `this device holds no dataset; see "dagkv fleet grant"`}
	}
	return names, nodes, nil
}

// waitForDatasets calls WaitUntilDatasetCurrent on all nodes at once, and returns the first error.
func (n *Node) waitForDatasets(ctx context.Context, nodes []*Node) error {
	group, ctx := errgroup.WithContext(ctx)
	for _, node := range nodes {
		group.Go(func() error { return node.WaitUntilDatasetCurrent(ctx) })
	}
	return group.Wait()
}

// WaitUntilDatasetCurrent returns once Status.IsInSyncWithPeers holds for the dataset of n, the blocks that were then in flight have arrived,
// and two other relays, or the only one, have just confirmed every earlier block and attachment of this node, whoever wrote it.
// That includes this device's own staged writes, and the intact values of a discarded index. A relay then also has the attachments of the connected relays.
//
// Tablets count only if the node knows no other relay. The only relay returns ErrUnavailable for an attachment that none of them has,
// and for a dataset to which no other device has access.
// While the node is offline, it waits until ctx ends. The error then wraps that of ctx, and says what was lacking.
func (n *Node) WaitUntilDatasetCurrent(ctx context.Context) error {
	var check *copyCheck
	err := n.gate.WaitAcrossRuns(ctx, func(run *instance.Run) error {
		check = n.newCopyCheck(run, false)
		return n.waitForCopies(ctx, check)
	})
	if err == nil || !errors.Is(err, ErrUnavailable) && (ctx.Err() == nil || !errors.Is(err, ctx.Err())) {
		return err
	}
	failure := &api.NotCurrentError{Dataset: n.name, Cause: err}
	switch status := n.Status(); {
	case ctx.Err() == nil:
	case status.Health.Code == HealthUploadOnly && n.statements.Set.GetRights(n.describeSelf(), n.name).IsLeaving():
		failure.Reason = status.Health.Action
	case !status.IsInSyncWithPeers():
		failure.Reason = fmt.Sprintf("%s: %s", status.Health.Code, status.Health.Message)
	case status.StagedBlocks > 0:
		failure.Reason = check.describeWait() + ": " + status.Health.Message
	default:
		failure.Reason = check.describeWait()
	}
	return failure
}

// waitForCopies starts check once the node has caught up, and polls it until it holds.
func (n *Node) waitForCopies(ctx context.Context, check *copyCheck) error {
	var target catchUpTarget
	var unmerged []block.Ref
	var checkedCount uint64
	// A relay announces the next batch of a metered tablet only before its answer to the check, so the target is set again then.
	needsNewTarget := n.GetSyncMode() == SyncMetered
	for run, isStarted := check.run, false; ; {
		tick := run.Replica.NextTick()
		if n.isRelay() && run.Store.View().BlockCount > 0 && n.statements.Set.IsOnlyHolder(n.credentials.Name, n.name) {
			return fmt.Errorf("%w: no other device has access to this dataset, so a wipe would lose it; "+
				"add a second relay to it, or restore a backup afterwards. --dataset checks another one", ErrUnavailable)
		}
		check.blocks.RecordRelays()
		if isCarried, status := !run.Store.NeedsCarry(), n.Status(); isCarried && target.isReached(status) {
			// A drop may have removed blocks of unmerged, which no peer would ever confirm.
			if count := status.StagedBlocks; !isStarted || len(unmerged) > 0 && count != checkedCount {
				if err := n.gate.UseStore(func() (err error) {
					unmerged, err = n.gate.Store.ListStagedOwnWrites(ctx)
					return err
				}); err != nil {
					return err
				}
				check.blocks.Restart(unmerged...)
				isStarted, checkedCount = true, count
			}
			if isConfirmed, err := check.poll(ctx); isConfirmed && needsNewTarget {
				target, needsNewTarget = catchUpTarget{}, false
				continue
			} else if isConfirmed || err != nil {
				return cmp.Or(err, context.Cause(run.Running), ctx.Err())
			}
		}
		if err := run.WaitFor(ctx, tick); err != nil {
			return err
		}
	}
}

// catchUpTarget is the merged block count that includes the blocks in flight, in either direction, when the
// node was first current. It is fixed then, so that live writes cannot outrun it.
type catchUpTarget struct{ mergedBlocks uint64 }

func (t *catchUpTarget) isReached(status Status) bool {
	if !status.IsInSyncWithPeers() {
		return false
	}
	// The minimum also follows an estimate that decreases because a peer left.
	if known := status.MergedBlocks + status.LagBlocks; t.mergedBlocks == 0 || known < t.mergedBlocks {
		t.mergedBlocks = known
	}
	return status.MergedBlocks >= t.mergedBlocks && (status.UnreplicatedBlocks == 0 || status.ReplicatedBlocks >= t.mergedBlocks)
}

// estimateCatchUp sets Progress and SecondsLeft. The health reporter calls Status once a second, so the estimate needs no other caller.
func (n *Node) estimateCatchUp(status *Status, snapshotFraction float64, blockBytes uint64) {
	var backlog progress.Backlog
	isInSync := status.IsInSyncWithPeers()
	if !isInSync {
		backlog.UploadBlocks = status.UnreplicatedBlocks
		if status.SnapshotBytes > 0 && !status.SnapshotSuspended {
			const installationFraction = 0.001
			backlog.SnapshotFraction = max(1-snapshotFraction, installationFraction)
		} else {
			backlog.DownloadBlocks, backlog.BlockBytes = max(status.LagBlocks, status.StagedBlocks+status.MissingBlocks), blockBytes
		}
	}
	isConnected := slices.ContainsFunc(status.Peers, func(peer PeerStatus) bool { return peer.Connected })
	estimate := n.estimator.Update(time.Now(), backlog, isConnected)
	if backlog == (progress.Backlog{}) && !isInSync {
		estimate = progress.Estimate{} // The node waits for something other than a transfer, such as a connection.
	}
	status.Progress, status.SecondsLeft = math.Round(1000*estimate.Fraction)/1000, -1
	if estimate.HasTimeLeft {
		status.SecondsLeft = estimate.TimeLeft.Round(100 * time.Millisecond).Seconds()
	}
}
