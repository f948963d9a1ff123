package syncer

import (
	"fmt"
	"math/bits"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/store"
)

func TestLaggingFollowersShareTheirRanges(t *testing.T) {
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
