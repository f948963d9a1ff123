package syncer

import (
	"fmt"
	"math/bits"
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

func TestLaggingFollowersShareTheirRanges(t *testing.T) {
	t.Parallel()
	const pushCount, blocksPerPush, followerCount = 3 * maxPacerBoundaries, 7, 300
	var p pacer
	p.releaseBlocks(time.Time{}, 0)
	var cursors [followerCount]uint64
	ranges := map[store.Range]bool{}
	for pushNumber := 1; pushNumber <= pushCount; pushNumber++ {
		p.releaseBlocks(time.Time{}, uint64(pushNumber*blocksPerPush))
		// Follower i runs once in i+1 pushes.
		for i := range cursors {
			for packCount := 1; pushNumber%(i+1) == 0 && cursors[i] < p.end; packCount++ {
				end, isLagging := p.findSharedEnd(cursors[i])
				if end <= cursors[i] || end > p.end || isLagging != (p.end-cursors[i] > blocksPerPush) || packCount > 2*bits.Len(uint(i+1)) {
					t.Fatalf("pack %d of follower %d goes from %d to %d of %d, with isLagging %t", packCount, i, cursors[i], end, p.end, isLagging)
				}
				ranges[store.Range{First: cursors[i], End: end}], cursors[i] = true, end
			}
		}
	}
	if len(ranges) > 2*pushCount || len(p.boundaries) > maxPacerBoundaries {
		t.Errorf("%d pushes made %d distinct ranges and left %d boundaries", pushCount, len(ranges), len(p.boundaries))
	}
}

func TestFollowerBetweenBoundariesJoinsTheNext(t *testing.T) {
	t.Parallel()
	var p pacer
	for _, end := range []uint64{10, 20, 30} {
		p.releaseBlocks(time.Time{}, end)
	}
	for cursor, expectedEnd := range map[uint64]uint64{3: 10, 15: 20, 25: 30, 30: 30, 40: 30} {
		if end, _ := p.findSharedEnd(cursor); end != expectedEnd {
			t.Errorf("the push from %d ends at %d, expected %d", cursor, end, expectedEnd)
		}
	}
}

func TestRelayPostponesPushesWhileUploadsWait(t *testing.T) {
	t.Parallel()
	for waitingCount, expectedDelay := range map[int]time.Duration{minCongestedSessions - 1: 0, minCongestedSessions: maxPushDelay} {
		network := newTestNetwork(t)
		relay, follower := network.addNode("relay", true), network.addNode("follower", false)
		network.connect(follower, relay)
		var uploads []*testEnd
		for index := range waitingCount {
			uploads = append(uploads, network.connect(network.addNode(fmt.Sprint("uploader-", index), false), relay))
		}
		network.runFor(time.Second)
		relay.write("first", 1)
		network.runUntil(time.Second, "the follower has the first write", func() bool { return follower.hasKey("first/0") })
		for _, upload := range uploads {
			upload.fetch.QueuedFragmentCount.Store(1)
		}
		start := network.now
		relay.write("second", 1)
		network.runUntil(expectedDelay+500*time.Millisecond, "the follower has the second write", func() bool { return follower.hasKey("second/0") })
		if delay := network.now.Sub(start); delay < expectedDelay {
			t.Errorf("with %d waiting uploads the push took %v, expected at least %v", waitingCount, delay, expectedDelay)
		}
	}
}

// TestFanOutBatchesPushesWithoutDelayingTablets has a hub write 300 blocks a second, for relays of which one serves a tablet.
func TestFanOutBatchesPushesWithoutDelayingTablets(t *testing.T) {
	t.Parallel()
	const stepCount = 300
	network := newTestNetwork(t)
	hub, tablet := network.addNode("hub", true), network.addNode("tablet", false)
	var ends []*testEnd
	for index := range minFanOut + 1 {
		ends = append(ends, network.connect(network.addNode(fmt.Sprint("relay-", index), true), hub))
	}
	network.runFor(10 * time.Second)
	end := ends[slices.IndexFunc(ends, func(end *testEnd) bool { return end.fetch.Relation == RelationSubscriber })]
	relay := end.peer.node
	network.connect(tablet, relay)
	network.runFor(5 * time.Second)
	var packsBefore, visibleCount int
	var maxDelay time.Duration
	for step := range stepCount {
		if step == stepCount/3 {
			packsBefore, maxDelay = end.countSent(&wire.PackStart{}), 0
		}
		// The relay's own writes are ready at every deadline of its pacer, which therefore has a phase of its own.
		relay.write(fmt.Sprint("local-", step), 1)
		hub.write(fmt.Sprint(step), 3)
		network.step()
		for ; visibleCount <= step && tablet.hasKey(fmt.Sprint(visibleCount, "/2")); visibleCount++ {
			maxDelay = max(maxDelay, time.Duration(step-visibleCount)*stepInterval)
		}
	}
	if count, limit := end.countSent(&wire.PackStart{})-packsBefore, int(2*stepCount/3*stepInterval/fanOutPushInterval)+1; count > limit {
		t.Errorf("the hub sent %d packs to a relay, limit %d", count, limit)
	}
	// Each of the two hops takes a step.
	if limit := tabletPushInterval + 2*stepInterval; maxDelay > limit || visibleCount < stepCount-int(limit/stepInterval)-1 {
		t.Errorf("the tablet has %d of %d writes, after up to %v, limit %v", visibleCount, stepCount, maxDelay, limit)
	}
}

func TestPushDeadlineIgnoresRareAndOverdueBatches(t *testing.T) {
	t.Parallel()
	var clock arrivalClock
	now := time.Unix(1, 0)
	for _, step := range []struct {
		elapsed       time.Duration
		blockCount    uint64
		expectedShift time.Duration
	}{
		{0, minBatchBlocks, 0}, {time.Second, minBatchBlocks, 0},
		{fanOutPushInterval, minBatchBlocks, -fanOutPushInterval / 2},
		{fanOutPushInterval, minBatchBlocks - 1, fanOutPushInterval / 2},
		{fanOutPushInterval / 2, 0, 0},
	} {
		now = now.Add(step.elapsed)
		clock.recordMerge(store.Range{End: step.blockCount})
		if shift := clock.computeShift(now, step.blockCount); shift != step.expectedShift {
			t.Errorf("%d blocks after %v shift the deadline by %v, expected %v", step.blockCount, step.elapsed, shift, step.expectedShift)
		}
	}
}
