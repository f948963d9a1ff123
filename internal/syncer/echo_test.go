package syncer

import (
	"fmt"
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
