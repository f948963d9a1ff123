package dagkv

import (
	"context"
	"fmt"
	"time"

	"github.com/norvane/dagkv/internal/store"
)

const (
	// A rebuild that fails, as on a full disk, resumes after a delay that doubles between these.
	minResumeDelay, maxResumeDelay = time.Second, 30 * time.Second
	peerPollInterval               = 250 * time.Millisecond
)

var errRebuilding = fmt.Errorf("%w: it is rebuilding its damaged index", ErrNotReady)

// runRebuilds retires the store whenever its index is damaged, until the node closes.
func (n *Node) runRebuilds() {
	for {
		run := n.getRun()
		if run.waitFor(context.Background(), run.store.IndexDamaged()) != nil || !n.waitUntilRebuildable(run) {
			return
		}
		n.stopRun(run, errRebuilding)
		for delay := minResumeDelay; ; delay = min(2*delay, maxResumeDelay) {
			err := n.rebuildIndex(run)
			if err == nil {
				break
			}
			if n.closing.Err() == nil {
				n.logger.Error("the rebuild of the index failed and will be resumed", "error", err, "delay", delay)
			}
			if !n.sleep(delay) {
				return
			}
		}
		close(run.replaced)
	}
}

// rebuildIndex starts the run that follows stopped.
func (n *Node) rebuildIndex(stopped *replicaRun) error {
	return stopped.store.Rebuild(n.closing, func(rebuilt *store.Store) error {
		// The rebuilt log may be shorter than the watermark.
		if _, err := n.checkWatermark(rebuilt); err != nil {
			return err
		}
		if err := stopped.replica.TransferReadiness(rebuilt); err != nil {
			return err
		}
		counters := stopped.getCounters()
		counters.IndexRebuilds++
		return n.startRun(rebuilt, counters)
	})
}

// waitUntilRebuildable returns false if the node closes first. Meanwhile an offline tablet keeps serving the intact keys.
func (n *Node) waitUntilRebuildable(run *replicaRun) bool {
	if !run.store.HasRoomToRebuild() {
		n.logger.Error("the rebuild of the index waits for disk space")
	}
	for !run.replica.CanRebuild() {
		select {
		case <-run.running.Done():
			return false
		case <-time.After(peerPollInterval):
		case peer := <-n.endedSessions: // The damage may end each session right after its first announcement.
			if run.replica.CanRebuild(peer) {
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
	case <-n.closing.Done():
	}
	return n.closing.Err() == nil
}
