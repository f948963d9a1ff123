package dagkv

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/norvane/dagkv/internal/store"
)

const (
	// A rebuild rewrites the log, and costs a pruned tablet a snapshot. On a disk that keeps
	// failing, the interval between rebuilds grows until an index has lasted rebuildResetInterval.
	minRebuildInterval, maxRebuildInterval = 30 * time.Second, 6 * time.Hour
	rebuildIntervalFactor                  = 4
	rebuildResetInterval                   = 24 * time.Hour
	// A rebuild that fails, as on a full disk, resumes after a delay that doubles between these.
	minResumeDelay, maxResumeDelay = time.Second, 30 * time.Second
	peerPollInterval               = 250 * time.Millisecond
)

var errRebuilding = fmt.Errorf("%w: it is rebuilding its damaged index", ErrNotReady)

// rebuildBackoff spaces the rebuilds of one node.
type rebuildBackoff struct {
	lastEnd  time.Time
	interval time.Duration
}

// takeDelay returns how long a rebuild that is needed at now must wait, and lengthens the next interval.
func (b *rebuildBackoff) takeDelay(now time.Time) time.Duration {
	elapsed := now.Sub(b.lastEnd)
	if elapsed >= rebuildResetInterval {
		b.interval = 0
	}
	delay := max(0, b.interval-elapsed)
	b.interval = min(max(b.interval*rebuildIntervalFactor, minRebuildInterval), maxRebuildInterval)
	return delay
}

// runRebuilds rebuilds the index whenever it is damaged, until the node closes.
func (n *Node) runRebuilds() {
	var backoff rebuildBackoff
	for {
		run := n.getRun()
		if run.waitFor(context.Background(), run.store.IndexDamaged()) != nil ||
			!n.sleep(backoff.takeDelay(time.Now())) || !n.waitUntilRebuildFits(run) {
			return
		}
		n.stopRun(run, errRebuilding)
		for resumeDelay := minResumeDelay; ; resumeDelay = min(2*resumeDelay, maxResumeDelay) {
			err, delay := n.rebuildIndex(run), resumeDelay
			if backoff.lastEnd = time.Now(); err == nil {
				break
			}
			if errors.Is(err, ErrDamaged) {
				delay = backoff.takeDelay(backoff.lastEnd)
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

// verifySuspectIndex finds the damage of an earlier run again, or clears the suspicion.
func (n *Node) verifySuspectIndex() {
	for first := n.getRun().store; first.IsIndexSuspect() && !first.HasDamagedIndex(); {
		if _, err := n.Verify(n.closing); err != nil && !n.sleep(maxResumeDelay) {
			return
		}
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
	for !run.replica.CanRebuild() {
		select {
		case <-n.closing.Done():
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

// waitUntilRebuildFits is waitUntilRebuildable, and also waits for disk space. Meanwhile the node exports its staged writes.
func (n *Node) waitUntilRebuildFits(run *replicaRun) bool {
	for delay := minResumeDelay; n.waitUntilRebuildable(run); delay = min(2*delay, maxResumeDelay) {
		err := run.store.CheckRoomForRebuild()
		if err == nil {
			return true
		}
		n.logger.Error("the rebuild of the index waits for disk space", "error", err, "delay", delay)
		if !n.sleep(delay) {
			break
		}
	}
	return false
}

// sleep waits for duration, and reports whether the node is still open.
func (n *Node) sleep(duration time.Duration) bool {
	select {
	case <-time.After(duration):
	case <-n.closing.Done():
	}
	return n.closing.Err() == nil
}
