package dagkv

import (
	"context"
	"time"

	"github.com/norvane/dagkv/internal/backoff"
	"github.com/norvane/dagkv/internal/instance"
	"github.com/norvane/dagkv/internal/store"
)

const peerPollInterval = 250 * time.Millisecond

// resumePolicy spaces the attempts of a rebuild that fails, as on a full disk.
var resumePolicy = backoff.Policy{Min: time.Second, Max: 30 * time.Second}

// runRebuilds retires the store whenever its index is damaged, until the node closes.
func (n *Node) runRebuilds() {
	for {
		run := n.gate.GetRun()
		if run.WaitFor(context.Background(), run.Store.IndexDamaged()) != nil || !n.waitUntilRebuildable(run) {
			return
		}
		n.stopRun(run, instance.ErrRebuilding)
		for delay := resumePolicy.Min; ; delay = resumePolicy.GetNextDelay(delay) {
			err := n.rebuildIndex(run)
			if err == nil {
				break
			}
			if n.gate.Closing.Err() == nil {
				n.logger.Error("the rebuild of the index failed and will be resumed", "error", err, "delay", delay)
			}
			if !n.sleep(delay) {
				return
			}
		}
		close(run.Replaced)
	}
}

// rebuildIndex starts the run that follows stopped.
func (n *Node) rebuildIndex(stopped *instance.Run) error {
	return stopped.Store.Rebuild(n.gate.Closing, func(rebuilt *store.Store) error {
		// The rebuilt log may be shorter than the watermark.
		if _, err := n.checkWatermark(rebuilt); err != nil {
			return err
		}
		if err := stopped.Replica.TransferReadiness(rebuilt); err != nil {
			return err
		}
		counters := getCounters(stopped)
		counters.IndexRebuilds++
		return n.startRun(rebuilt, counters)
	})
}

// waitUntilRebuildable returns false if the node closes first. Meanwhile an offline tablet keeps serving the intact keys.
func (n *Node) waitUntilRebuildable(run *instance.Run) bool {
	if !run.Store.HasRoomToRebuild() {
		n.logger.Error("the rebuild of the index waits for disk space")
	}
	for !run.Replica.CanRebuild() {
		select {
		case <-run.Running.Done():
			return false
		case <-time.After(peerPollInterval):
		case peer := <-n.endedSessions: // The damage may end each session right after its first announcement.
			if run.Replica.CanRebuild(peer) {
				return true
			}
		}
	}
	return true
}

// sleep waits for duration, and reports whether the node is still open.
func (n *Node) sleep(duration time.Duration) bool {
	select {
	case <-time.After(duration):
	case <-n.gate.Closing.Done():
	}
	return n.gate.Closing.Err() == nil
}
