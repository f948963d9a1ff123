package dagkv

import (
	"cmp"
	"context"
	"math"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/instance"
	"github.com/norvane/dagkv/internal/progress"
)

// WaitUntilCurrent returns once Status.IsInSyncWithPeers holds, and the blocks that were then in flight have arrived.
// A peer that is still connected then has every earlier block of this node, whoever wrote it, so the node can be wiped.
// That includes this device's own staged writes, and the intact values of a discarded index.
// Its attachments are then on two relays, or on the only one, and a relay has those of the connected relays.
// If a relay is connected at any time of the check, that peer is a relay. While the node is offline, it waits until ctx ends.
func (n *Node) WaitUntilCurrent(ctx context.Context) error {
	return n.gate.WaitAcrossRuns(ctx, func(run *instance.Run) error {
		var target catchUpTarget
		check, isStarted := run.Replica.NewCopyCheck(), false
		var unmerged []block.Ref
		var checkedCount uint64
		for {
			tick := run.Replica.NextTick()
			check.RecordRelays()
			if isCarried, status := !run.Store.NeedsCarry(), n.Status(); isCarried && target.isReached(status) {
				// A drop may have removed blocks of unmerged, which no peer would ever confirm.
				if count := status.StagedBlocks; !isStarted || len(unmerged) > 0 && count != checkedCount {
					if err := n.gate.UseStore(func() (err error) {
						unmerged, err = n.gate.Store.ListStagedOwnWrites(ctx)
						return err
					}); err != nil {
						return err
					}
					check.Restart(unmerged...)
					isStarted, checkedCount = true, count
				}
				if check.Poll(time.Now()) {
					return cmp.Or(waitForAttachments(ctx, run), context.Cause(run.Running), ctx.Err())
				}
			}
			if err := run.WaitFor(ctx, tick); err != nil {
				return err
			}
		}
	})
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
