package syncer

import (
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/backoff"
)

// convergesBesideLaggingRelay starts a download of 4 MB at 20 kB/s, and then connects a fast relay that lacks missingCount small blocks.
func convergesBesideLaggingRelay(t *testing.T, missingCount int) bool {
	t.Helper()
	f := &snapshotFleet{testNetwork: newTestNetwork(t), bytesPerStep: 200, links: make([]*testEnd, 1)}
	slow, fast := f.addNode("slow", true), f.addNode("fast", true)
	f.tablet, f.relays = f.addNode("tablet", false), []*testNode{slow}
	slow.config.SnapshotMinBytes, fast.config.SnapshotMinBytes = 1, 1
	for range 3 {
		slow.writeRandom(2000, 2000)
	}
	fast.copyLog(slow)
	slow.write("order", missingCount)
	f.onMessage = func(receiver *testEnd, _ *Message) { receiver.peer.reportsPartialFrames = true }
	f.runTabletUntil(time.Minute, "the download starts", hasChunks)
	f.connect(f.tablet, fast)
	deadline, hasConverged := f.now.Add(backoff.ConvergenceTime), false
	f.runTabletUntil(2*backoff.ConvergenceTime, "the deadline passes", func(Status) bool {
		hasConverged = f.tablet.store.View().Digest() == slow.store.View().Digest()
		return hasConverged || f.now.After(deadline)
	})
	return hasConverged
}

func TestSlowSenderIsLeftForARelayWithMostOfTheBacklog(t *testing.T) {
	t.Parallel()
	for _, missingCount := range []int{300, 1200, 3000} {
		if !convergesBesideLaggingRelay(t, missingCount) {
			t.Errorf("missingCount = %d: the tablet has not converged within %v", missingCount, backoff.ConvergenceTime)
		}
	}
}
