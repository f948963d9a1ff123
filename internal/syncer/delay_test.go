package syncer

import (
	"fmt"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/transfer"
	"github.com/norvane/dagkv/internal/wire"
)

func TestCatchUpWaitsForItsUploadOnlyInAStorm(t *testing.T) {
	t.Parallel()
	for tabletCount, expectedDelay := range map[int]time.Duration{minStormSessions - 1: 0, minStormSessions: maxUploadWait} {
		network := newTestNetwork(t)
		relay := network.addNode("relay", true)
		relay.write("history", maxUpstreamLagBlocks+100)
		var ends []*testEnd
		for i := range tabletCount {
			end := relay.addEnd(Peer{Name: fmt.Sprint("tablet-", i)})
			end.receive(&wire.Hello{},
				&wire.Announce{State: StateReady, End: 11, UnreplicatedBlocks: 10},
				&wire.Route{Path: []uint64{relay.tree.GetRoute().Path[0], 1 << 63}, Cost: 8, IsSubscribed: true})
			ends = append(ends, end)
		}
		// The uploads never arrive.
		start := network.now
		ends[0].receive(&wire.Fetch{IsExclusive: true})
		network.runUntil(expectedDelay+2*checkInterval, "the catch-up starts", func() bool { return ends[0].sentPredicates[wire.PredicateStored] > 0 })
		if delay, count := network.now.Sub(start), ends[0].countSent(&wire.Working{}); delay < expectedDelay || count < int(expectedDelay/transfer.WorkingInterval) {
			t.Errorf("with %d tablets the catch-up waited %v with %d reports, expected %v", tabletCount, delay, count, expectedDelay)
		}
	}
}

func TestRelayReportsOnlyAStreamThatItDelays(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, other := network.addNode("relay", true), network.addNode("other", true)
	end := network.connect(other, relay)
	for i := range 200 {
		[]*testNode{relay, other}[i/100].write(fmt.Sprint("live-", i), 1)
		network.step()
	}
	if count := end.countSent(&wire.Working{}); count != 0 {
		t.Fatalf("a current stream sent %d reports", count)
	}
	// The sender gets no CPU time.
	relay.write("late", 1)
	for range time.Second / stepInterval {
		network.now = network.now.Add(stepInterval)
		relay.Tick(network.now)
	}
	if network.runFor(time.Second); end.countSent(&wire.Working{}) == 0 || !other.hasKey("late/0") || end.isClosed {
		t.Errorf("the delayed stream sent %d reports, and its error is %v", end.countSent(&wire.Working{}), end.err)
	}
}

func TestOwnWritesPrecedeARefusedClaim(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet, neighbour := network.addNode("relay", true), network.addNode("tablet", false), network.addNode("neighbour", false)
	tablet.write("own", 10)
	neighbour.write("carried", 10)
	// The neighbour fetches nothing, so the tablet's writes stay unreplicated.
	neighbour.scheduler.PauseUntil(network.now.Add(time.Hour))
	neighbourEnd := network.connect(tablet, neighbour)
	network.runUntil(time.Second, "the tablet has its neighbour's writes", func() bool { return tablet.hasKey("carried/9") })
	neighbourEnd.close(nil)
	leaseOwner := relay.addEnd(Peer{Name: "other", IsRelay: true})
	leaseOwner.receive(makeGreeting("other", 100_000, true, makeUnknownRef(0xff))...)
	if !leaseOwner.fetch.IsExclusive() {
		t.Fatal("the other relay did not get the lease")
	}
	network.connect(tablet, relay)
	if network.runFor(time.Second); !relay.hasKey("own/9") || relay.hasKey("carried/0") {
		t.Fatal("expected only the tablet's own writes on the relay while another fetch has the lease")
	}
	leaseOwner.close(nil)
	network.runUntil(time.Second, "the other blocks follow", func() bool { return relay.hasKey("carried/9") })
	requireNoDuplicates(t, relay, 20)
}
