package syncer

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

func TestRelayEchoesOnlyASmallShareOfABurst(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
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
	t.Parallel()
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
	t.Parallel()
	var counter deliveryCounter
	start := time.Now()
	counter.add(start, 25, false)
	together, next := counter.add(start.Add(time.Millisecond), 25, false), counter.add(start.Add(tabletPushInterval), 25, false)
	if together != 50 || next != 25 {
		t.Fatalf("counts = %d and %d, expected 50 and 25", together, next)
	}
}

// The tablet has sent its write to a relay whose process is paused, and then to the other relay.
func TestResumedRelayAsksBeforeItForwardsAnOldUpload(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relays, tablet := newRelayMesh(network, 2), network.addNode("tablet", false)
	other, paused := relays[0], relays[1]
	uplink := network.connect(tablet, paused).peer
	network.runFor(10 * time.Second)
	uplink.bytesPerStep = -1
	tablet.write("own", 10)
	network.runFor(200 * time.Millisecond)
	downlink := network.ends[slices.IndexFunc(network.ends, func(end *testEnd) bool { return end.node == other })]
	downlink.bytesPerStep = -1
	other.copyLog(tablet)
	network.now = network.now.Add(minOwnPause + stepInterval)
	uplink.bytesPerStep = 0
	network.runFor(100 * time.Millisecond)
	downlink.bytesPerStep = 0
	if network.runFor(5 * time.Second); !paused.hasKey("own/9") {
		t.Fatal("the resumed relay lacks the write")
	}
	requireNoDuplicates(t, other, 0)
}

func TestStandbyRelayLeavesTheBacklogOfAReturningTabletToItsUpstream(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relays, tablet := newRelayMesh(network, 2), network.addNode("tablet", false)
	standby, upstream := relays[0], relays[1]
	tablet.preferredRelay = upstream.name
	upstreamEnd, standbyEnd := network.connect(tablet, upstream), network.connect(tablet, standby)
	network.runFor(10 * time.Second)
	// The tablet announces a write to its standby, and goes offline before its upstream has that.
	upstreamEnd.peer.bytesPerStep = -1
	tablet.write("announced", 1)
	network.runUntil(2*time.Second, "the standby has an offer", func() bool { return standbyEnd.fetch.Offer.HasNewBlocks })
	upstreamEnd.close(errors.New("offline"))
	standbyEnd.close(errors.New("offline"))
	tablet.write("offline", 4*minBacklogBlocks)
	network.runFor(30 * time.Second)

	network.connect(tablet, upstream).peer.bytesPerStep = 100
	network.runUntil(time.Second, "the tablet has its upstream", func() bool { return tablet.upstream != nil })
	standbyEnd = network.connect(tablet, standby)
	network.runUntil(5*time.Second, "the writes arrive", func() bool { return standby.hasKey("offline/100") })
	if count := standbyEnd.countSent(&wire.Fetch{}); count > 0 {
		t.Fatalf("the standby has sent the tablet %d fetches, expected 0", count)
	}
}
