package schedule

import (
	"time"

	"github.com/norvane/dagkv/internal/backoff"
)

// A sender compares its blocks with layers and with a snapshot only when a fetch starts.
// So a fetch whose backlog has since grown beyond what its link delivers in maxBacklogDuration starts again.
const (
	// backlogPeriod is the delivery time over which the rate is measured. A backlog that arrives within it causes no review.
	backlogPeriod = backoff.ConvergenceTime / 6
	// maxBacklogDuration leaves half of the convergence time for the state, after backlogPeriod.
	maxBacklogDuration = backoff.ConvergenceTime / 3
	// backlogGrowthDivisor is the backlog divided by the least number of its blocks that the sender's last comparison has not seen.
	backlogGrowthDivisor = 8
	// minBacklogBlocks of the largest size reach the default threshold of a snapshot.
	minBacklogBlocks = 4
)

// backlogReview measures the rate of one fetch while that has a backlog.
type backlogReview struct {
	// startCount is the first peerCount of ReviewBacklog, and progressAt was fetch.lastProgress at its last call.
	startCount uint64
	progressAt time.Time
	// The current period began when fetch.blockCount was periodStartCount and Offer.LeadBlocks was periodLeadBlocks.
	periodStartCount int
	periodLeadBlocks uint64
	// elapsed counts each stall as stallTimeout, since its length tells nothing about the rate after it.
	elapsed time.Duration
}

// ReviewBacklog restarts the running fetch if state may have become the faster way to the peer's peerCount blocks, and reports
// whether it has. The packs in flight are stored first, so no block arrives twice. Call it several times per second.
func (p *Peer) ReviewBacklog(peerCount uint64) (isRestarted bool) {
	if p.phase != PhaseCatchingUp && p.phase != PhaseFollowing {
		return false
	}
	review, leadBlocks := &p.fetch.review, p.Offer.LeadBlocks
	if review.progressAt.IsZero() {
		review.startCount = peerCount
	}
	review.elapsed += max(0, min(p.fetch.lastProgress.Sub(review.progressAt), stallTimeout))
	review.progressAt = p.fetch.lastProgress
	deliveredCount := uint64(p.fetch.blockCount - review.periodStartCount)
	if deliveredCount < review.periodLeadBlocks {
		if review.elapsed < backlogPeriod || deliveredCount == 0 {
			return false
		}
		isSlow := float64(leadBlocks)*review.elapsed.Seconds() > float64(deliveredCount)*maxBacklogDuration.Seconds()
		isRestarted = isSlow && leadBlocks >= minBacklogBlocks && peerCount > review.startCount+leadBlocks/backlogGrowthDivisor
	}
	review.periodStartCount, review.periodLeadBlocks, review.elapsed = p.fetch.blockCount, leadBlocks, 0
	if isRestarted {
		p.RestartCatchUp()
		p.MarkOutdated()
	}
	return isRestarted
}
