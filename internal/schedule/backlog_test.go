package schedule

import (
	"testing"
	"time"
)

// The link delivers 100 blocks a second, except during a stall of a minute after the first second.
func TestBacklogReviewIgnoresTheLengthOfAStall(t *testing.T) {
	for backlogCount, expected := range map[uint64]bool{2500: false, 4000: true} {
		peer, now, isRestarted := &Peer{phase: PhaseFollowing}, time.Unix(1000, 0), false
		peer.RecordWorking(now)
		peer.ReviewBacklog(0)
		for second := range backlogCount / 100 {
			peer.Offer.LeadBlocks = backlogCount - 100*second
			isRestarted = peer.ReviewBacklog(backlogCount) || isRestarted
			if now = now.Add(time.Second); second == 1 {
				now = now.Add(time.Minute)
			}
			peer.RecordProgress(now, 1000, 100, 0)
		}
		if isRestarted != expected {
			t.Errorf("ReviewBacklog = %v for %d blocks, expected %v", isRestarted, backlogCount, expected)
		}
	}
}
