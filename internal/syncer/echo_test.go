package syncer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/store"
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
			if count := tablet.totals.blocksDuplicate.Load(); count != uint64(test.expectedDuplicates) {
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
	root.write("backlog", minRelayBacklogBlocks)
	tablet.copyLog(root)
	network.connect(tablet, relay)
	network.runUntil(time.Second, "the relay has the backlog", func() bool { return relay.hasKey("backlog/0") })
	network.runFor(time.Second)
	rootEnd.bytesPerStep = 0
	network.runFor(5 * time.Second)
	requireNoDuplicates(t, root, 0)
}

func TestTabletAsksBeforeItForwardsABurst(t *testing.T) {
	network := newTestNetwork(t)
	root, middle, leaf := network.addNode("root", true), network.addNode("middle", false), network.addNode("leaf", false)
	network.connect(middle, root)
	network.connect(leaf, middle)
	network.runFor(10 * time.Second)
	leaf.write("burst", 2*minBacklogBlocks)
	network.runUntil(time.Second, "the burst arrives", func() bool { return middle.hasKey("burst/0") })
	// The burst reaches the root by another path too.
	burst, err := leaf.store.ReadPack(1, store.DecodeValues)
	requireNoError(t, err)
	_, err = root.store.Ingest(burst.Pack, nil, network.now)
	requireNoError(t, err)

	network.runFor(10 * time.Second)
	if duplicateCount := root.Status(0).BlocksDuplicate; duplicateCount > 0 || !middle.hasKey("burst/0") {
		t.Fatalf("the root received %d duplicates, expected 0 and the burst on every node", duplicateCount)
	}
}

func TestDeliveryCounterJoinsOnlyPacksThatArriveTogether(t *testing.T) {
	var counter deliveryCounter
	start := time.Now()
	counter.add(start, 25, false)
	together, next := counter.add(start.Add(time.Millisecond), 25, false), counter.add(start.Add(tabletPushInterval), 25, false)
	if together != 50 || next != 25 {
		t.Fatalf("counts = %d and %d, expected 50 and 25", together, next)
	}
}
