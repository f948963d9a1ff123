package sim

import (
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"
)

// The documented bounds of the health code "current" (I12).
const (
	maxCurrentLagBlocks = 500
	maxCurrentLagAge    = 5 * time.Second
	// healthCheckInterval is also the margin on maxCurrentLagAge.
	healthCheckInterval = time.Second
)

// runHealthChecks checks every running node periodically.
func (w *world) runHealthChecks() {
	w.schedule(healthCheckInterval, func() {
		for _, n := range w.nodes {
			if p := n.process; p != nil && w.now >= n.pausedUntil {
				p.schedule(0, p.checkHealth)
			}
		}
		w.runHealthChecks()
	})
}

// checkHealth checks I12: a node whose backlogs are within the bounds has what its peers have announced, and they have its writes.
func (p *process) checkHealth() {
	n := p.node
	download, upload := p.replica.GetBacklogs(p.getTime())
	isServing := n.isReady() && p.view == p.store.View()
	for _, l := range n.links {
		if e := l.endpoints[l.getSide(n)]; e != nil {
			if overdue := e.announcements.findOverdueHistory(n.world.now); isServing && download.IsInFlight() {
				e.checkDownloadLag(overdue)
			}
		}
	}
	if isServing && upload.IsInFlight() {
		n.checkUploadLag()
	}
}

// findOverdueHistory samples received, and returns the newest sample that is older than the bound, or nil.
func (b *announcementBounds) findOverdueHistory(now time.Duration) *bitset.BitSet {
	b.receivedSamples = append(b.receivedSamples, historySample{now, b.received})
	recentIndex := slices.IndexFunc(b.receivedSamples, func(sample historySample) bool { return now-sample.at <= maxCurrentLagAge+healthCheckInterval })
	if recentIndex == 0 {
		return nil
	}
	b.receivedSamples = b.receivedSamples[recentIndex-1:]
	return b.receivedSamples[0].history
}

func (e *endpoint) checkDownloadLag(overdue *bitset.BitSet) {
	n, peer := e.process.node, e.peer.process.node
	// A lag is a difference of block counts, so it has the errors that checkCount has allowed on these two nodes.
	maxCount := max(n.observed.visible.Count(), uint(n.process.view.BlockCount)) + peer.observed.maxUncountedBlocks + maxCurrentLagBlocks
	if received := e.announcements.received; received != nil && received.DifferenceCardinality(n.findMiscountedBlocks()) > maxCount {
		n.world.failf("I12: %s is current with %d blocks, and %s has announced %d", n.name, n.observed.visible.Count(), peer.name, received.Count())
	}
	if overdue == nil {
		return
	}
	if lacking := n.world.model.describeDifference(overdue.Difference(n.findMiscountedBlocks()), n.observed.visible); lacking != "" {
		n.world.failf("I12: %s is current, and lacks what %s announced over %v ago: %s", n.name, peer.name, maxCurrentLagAge, lacking)
	}
}

// acknowledgedWrite is a block that a client wrote on a node's present disk.
type acknowledgedWrite struct {
	block    *modelBlock
	position uint64
	at       time.Duration
}

func (n *node) dropReplicatedWrites() {
	n.observed.unreplicatedWrites = slices.DeleteFunc(n.observed.unreplicatedWrites, func(write acknowledgedWrite) bool {
		isReplicated := n.isReplicated(write.block)
		n.observed.replicatedAsState.SetTo(write.block.index, isReplicated && !n.hasOtherHolder(write.block))
		return isReplicated
	})
}

func (n *node) checkUploadLag() {
	w, observed := n.world, &n.observed
	n.dropReplicatedWrites()
	if writes := observed.unreplicatedWrites; len(writes) > maxCurrentLagBlocks || len(writes) > 0 && w.now-writes[0].at > maxCurrentLagAge+healthCheckInterval {
		w.failf("I12: %s is current, and no other node has %d of its writes, the oldest, %v, from %v ago", n.name, len(writes), writes[0].block, w.now-writes[0].at)
	}
}
