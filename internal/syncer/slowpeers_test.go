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
