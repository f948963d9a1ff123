package syncer

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func TestRelayEchoesOnlyASmallShareOfABurst(t *testing.T) {
	for _, test := range []struct{ tabletCount, ownCount, otherCount, expectedDuplicates int }{
		{minEchoSessions, 2, 1000, 2},
		{minEchoSessions, 100, 1000, 0},
		{minEchoSessions, 1, 100, 0},
		{2, 2, 1000, 0},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			network := newTestNetwork(t)
			relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
			relayEnd := network.connect(tablet, relay)
			for i := range test.tabletCount - 1 {
				relay.addEnd(Peer{Name: fmt.Sprint("idle-", i)})
			}
			network.runFor(time.Second)
			// Only the tablet's side runs, so that the relay pushes both branches together.
			tablet.write("own", test.ownCount)
			requireNoError(t, tablet.store.Sync())
			tablet.Tick(network.now)
			relayEnd.peer.step()
			relay.write("other", test.otherCount)
			network.runUntil(5*time.Second, "the heads are equal", func() bool { return tablet.store.View().Digest() == relay.store.View().Digest() })
			if count := tablet.blocksDuplicate.Load(); count != uint64(test.expectedDuplicates) {
				t.Errorf("the tablet received %d duplicates, expected %d", count, test.expectedDuplicates)
			}
		})
	}
}

// Two relays get the writes of another partition at the same time, each from a tablet of its own.
func TestRelayAsksBeforeItForwardsATabletsBacklog(t *testing.T) {
	network := newTestNetwork(t)
	relays, tablet := newRelayMesh(network, 2), network.addNode("tablet", false)
	root, relay := relays[0], relays[1]
	rootEnd := network.ends[slices.IndexFunc(network.ends, func(end *testEnd) bool { return end.node == root })]
	rootEnd.bytesPerStep = -1
	root.write("backlog", minBacklogBlocks)
	tablet.write("backlog", minBacklogBlocks)
	network.connect(tablet, relay)
	network.runUntil(time.Second, "the relay has the backlog", func() bool { return relay.hasKey("backlog/0") })
	network.runFor(time.Second)
	rootEnd.bytesPerStep = 0
	network.runFor(5 * time.Second)
	requireNoDuplicates(t, root, 0)
}
