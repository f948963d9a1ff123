package syncer

import (
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/backoff"
)

func TestFastTabletTakesABacklogFromASlowRelay(t *testing.T) {
	t.Parallel()
	if !receivesForwardedBacklog(t, false) {
		t.Fatal("the tablet's upload is late even without the slow relay")
	}
	if !receivesForwardedBacklog(t, true) {
		t.Error("a backlog that a tablet uploads in 12 s takes over 60 s")
	}
}

func receivesForwardedBacklog(t *testing.T, hasSlowRelay bool) bool {
	network := newTestNetwork(t)
	root, writer := newRelayMesh(network, 2)[0], newBacklogWriter(t, "writer", 300, 20_000)
	if hasSlowRelay {
		site := network.addNode("site", true)
		site.copyLog(writer)
		requireNoError(t, site.store.Sync())
		link := network.connect(root, site)
		link.bytesPerStep, link.reportsPartialFrames = 200, true
		network.runUntil(time.Minute, "the relay's upload starts", func() bool { return root.hasKey("random/0") })
	}
	network.connect(root, network.addGateway("tablet", writer)).bytesPerStep = 5000
	network.runFor(backoff.ConvergenceTime)
	return root.hasKey("random/299")
}

func TestSlowBacklogDoesNotDelayTheStateOfAPrunedPeer(t *testing.T) {
	t.Parallel()
	for name, state := range map[string]State{"tablet": StateReady, "recovering relay": StateRecovering} {
		t.Run(name, func(t *testing.T) {
			isRelay := name != "tablet"
			if !receivesWriteOfPrunedPeer(t, isRelay, state, false) {
				t.Fatal("the write is late even without the slow peer")
			}
			if !receivesWriteOfPrunedPeer(t, isRelay, state, true) {
				t.Error("the write of a connected, pruned peer takes over 60 s")
			}
		})
	}
}

// The slow peer stores the pruned blocks behind unrelated ones.
func receivesWriteOfPrunedPeer(t *testing.T, isRelay bool, state State, hasSlowPeer bool) bool {
	network := newTestNetwork(t)
	node, slow, pruned := network.addNode("node", isRelay), network.addNode("slow", true), network.addNode("pruned", false)
	node.restartInState(state)
	slow.writeRandom(2000, 1000)
	pruned.write("pruned", 100)
	slow.copyLog(pruned)
	pruned.pruneLog()
	pruned.write("own", 1)
	if hasSlowPeer {
		link := network.connect(node, slow)
		link.bytesPerStep, link.reportsPartialFrames = 200, true
	}
	network.connect(node, pruned)
	network.maintainFor(backoff.ConvergenceTime)
	return node.hasKey("own/0")
}

func TestStreamThatResumesAfterAnotherCatchUpRepeatsNoBlock(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relays, tablet := newRelayMesh(network, 2), network.addNode("tablet", false)
	relays[0].write("backlog", 2000)
	network.runFor(time.Second)
	upstreamEnd := network.connect(tablet, relays[0])
	upstreamEnd.bytesPerStep = 500
	network.runUntil(time.Second, "the catch-up starts", func() bool { return tablet.hasKey("backlog/0") })
	network.connect(tablet, relays[1])
	upstreamEnd.bytesPerStep = -1
	network.runUntil(time.Minute, "the other relay completes the catch-up", func() bool { return tablet.hasKey("backlog/1999") })
	upstreamEnd.bytesPerStep = 0
	network.runFor(5 * time.Second)
	if count := tablet.Counters().BlocksDuplicate; count > 0 {
		t.Errorf("%d of 2000 blocks have arrived twice", count)
	}
}

// Whichever relay is the root, the slow one claims the blocks that the upload is delivering, or asks for the lease.
func TestSlowRelayInterruptsAFastUploadOnlyOnce(t *testing.T) {
	t.Parallel()
	for _, names := range [][2]string{{"relay-0", "relay-1"}, {"relay-1", "relay-0"}} {
		network := newTestNetwork(t)
		relay, site, writer := network.addNode(names[0], true), network.addNode(names[1], true), newBacklogWriter(t, "writer", 300, 20_000)
		site.copyLog(writer)
		requireNoError(t, site.store.Sync())
		network.connect(relay, network.addGateway("tablet", writer)).bytesPerStep = 5000
		network.runUntil(5*time.Second, "the upload starts", func() bool { return relay.hasKey("random/0") })
		link := network.connect(relay, site)
		link.bytesPerStep, link.reportsPartialFrames = 200, true
		network.runUntil(backoff.ConvergenceTime/2, "the backlog arrives at "+relay.name, func() bool { return relay.hasKey("random/299") })
	}
}
