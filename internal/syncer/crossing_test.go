package syncer

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/backoff"
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

// pruneLog makes the whole log a hole.
func (n *testNode) pruneLog() {
	requireNoError(n.network.t, errors.Join(n.store.Sync(), n.store.Checkpoint()))
	prefix, err := n.store.ReadPrefix(n.store.View().End)
	for more := true; more && err == nil; {
		more, err = n.store.Prune(prefix)
	}
	requireNoError(n.network.t, errors.Join(err, n.store.Sync()))
}

// maintainUntil is runUntil with the work of snapshots and pruning.
func (n *testNetwork) maintainUntil(timeout time.Duration, description string, holds func() bool) {
	n.t.Helper()
	n.runUntil(timeout, description, func() bool {
		for _, node := range n.nodes {
			node.Maintain(n.t.Context(), n.now)
		}
		return holds()
	})
}

func (n *testNetwork) maintainFor(duration time.Duration) {
	for range duration / stepInterval {
		n.stepWithMaintenance()
	}
}

// converge requires equal heads on all nodes within timeout, and each of keys in every state.
func (n *testNetwork) converge(timeout time.Duration, keys ...string) {
	n.t.Helper()
	n.step()
	n.maintainUntil(timeout, "all nodes have the same heads", func() bool {
		return !slices.ContainsFunc(n.nodes, func(node *testNode) bool { return node.store.View().Digest() != n.nodes[0].store.View().Digest() })
	})
	for _, node := range n.nodes {
		for _, key := range keys {
			if !node.hasKey(key) {
				n.t.Fatalf("%s lacks key %s", node.name, key)
			}
		}
	}
}

func requireSnapshotCount(t *testing.T, node *testNode, expected uint64) {
	t.Helper()
	if count := node.Counters().SnapshotsInstalled; count != expected {
		t.Errorf("%s installed %d snapshots, expected %d", node.name, count, expected)
	}
}

func TestAnyTwoPrunedReplicasConverge(t *testing.T) {
	t.Parallel()
	for roles := range 4 {
		t.Run(fmt.Sprint("roles=", roles), func(t *testing.T) {
			network := newTestNetwork(t)
			first, second := network.addNode("first", roles&1 != 0), network.addNode("second", roles&2 != 0)
			first.write("common", 10)
			second.copyLog(first)
			for _, node := range network.nodes {
				node.write(node.name+"-pruned", 300)
				node.pruneLog()
				node.write(node.name+"-retained", 50)
			}
			link := network.connect(first, second)
			network.converge(20*time.Second, "first-pruned/0", "first-retained/49", "second-pruned/0", "second-retained/49")
			first.write("live", 1)
			network.converge(time.Second, "live/0")
			requireNoError(t, link.err)
			for _, node := range network.nodes {
				network.maintainUntil(3*time.Second, node.name+" has no unreplicated blocks", func() bool { return node.store.View().Replication.CountUnreplicated() == 0 })
				requireSnapshotCount(t, node, 1)
			}
		})
	}
}

func TestLateBlockWithAPrunedParentNeedsNoState(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	sender, receiver := network.addNode("sender", false), network.addNode("receiver", false)
	late := network.addNode("late", false)
	network.nodes = network.nodes[:2]
	late.write("late", 1)
	sender.write("pruned", 10)
	receiver.copyLog(sender)
	sender.pruneLog()
	receiver.pruneLog()
	sender.copyLog(late)
	sender.write("descendant", 5)
	network.connect(receiver, sender)
	network.converge(5*time.Second, "late/0", "descendant/4")
	requireNoDuplicates(t, receiver, 6)
	requireSnapshotCount(t, receiver, 0)
}

// A hole in a relay's log would make each of its peers take state.
func TestRelayWaitsForBlocksThatATabletHasOnlyAsState(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	ahead, behind, tablet := network.addNode("ahead", true), network.addNode("behind", true), network.addNode("tablet", false)
	ahead.write("history", 100)
	tablet.copyLog(ahead)
	tablet.pruneLog()
	network.connect(tablet, behind)
	network.maintainFor(blockGracePeriod / 2)
	network.connect(behind, ahead)
	network.converge(5*time.Second, "history/99")
	network.maintainFor(2 * blockGracePeriod)
	requireSnapshotCount(t, behind, 0)
}

func TestStateMergeReachesFollowersOnTheirConnections(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, follower, pruned := network.addNode("relay", true), network.addNode("follower", false), network.addNode("pruned", false)
	pruned.write("pruned", 100)
	pruned.pruneLog()
	link := network.connect(follower, relay)
	network.maintainFor(time.Second)
	network.connect(pruned, relay)
	for index := 0; !follower.hasKey("pruned/99"); index++ {
		if index == 200 {
			t.Fatal("the follower lacks the pruned writes after 20 s")
		}
		follower.write(fmt.Sprint("live-", index), 1)
		network.maintainFor(100 * time.Millisecond)
	}
	network.converge(10*time.Second, "pruned/0", "live-0/0")
	requireNoError(t, link.err)
	requireSnapshotCount(t, relay, 1)
	requireSnapshotCount(t, follower, 1)
}

func TestGapThatPeersHavePrunedIsCrossedByState(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	tablet.write("key", 100)
	requireNoError(t, tablet.store.Sync())
	relay.copyBlocks(tablet, store.Range{First: 2, End: 101})
	tablet.pruneLog()
	network.connect(tablet, relay)
	network.converge(20*time.Second, "key/0", "key/99")
	network.maintainFor(time.Second)
	if view := relay.store.View(); view.StagedCount > 0 || view.MissingCount > 0 {
		t.Errorf("%d blocks are staged and %d missing, expected none", view.StagedCount, view.MissingCount)
	}
}

func TestOwnWritesAreConfirmedAfterTheyWerePruned(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	tablet.write("own", 100)
	tablet.pruneLog()
	link := network.connect(tablet, relay)
	network.converge(20*time.Second, "own/99")
	network.maintainUntil(5*time.Second, "the relay confirms the writes", func() bool { return tablet.store.View().Replication.UnrelayedCount == 0 })
	network.maintainFor(time.Second)
	fetchCount := link.countSent(&wire.Fetch{})
	if network.maintainFor(time.Minute); link.countSent(&wire.Fetch{}) != fetchCount {
		t.Error("the relay goes on fetching from a tablet with the same history")
	}
}

// A full peer is no upstream, and its heads are staged here, so a new session has no other reason to fetch.
func TestUnreadableBlockOfAStandbyIsCrossedAfterAReconnection(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	// These names give full the better rank, so it does not subscribe to receiver.
	full, receiver := network.addNode("tablet0", false), network.addNode("tablet1", false)
	full.write("key", 10)
	requireNoError(t, full.store.Sync())
	full.SetLostBlocks([]block.Hash{full.readLink(1).Hash})
	full.setAvailableBytes(100 << 20)
	link := network.connect(receiver, full)
	network.maintainUntil(time.Minute, "the descendants are staged", func() bool { return receiver.store.View().StagedCount == 9 })
	link.peer.close(nil)
	link.close(nil)
	link = network.connect(receiver, full)
	if network.maintainFor(unreadableGracePeriod / 2); link.peer.countSent(&wire.Fetch{}) > 0 {
		t.Fatalf("the receiver has fetched from its %v, expected an idle standby", link.peer.fetch.Relation)
	}
	network.maintainUntil(2*unreadableGracePeriod, "the receiver crosses the gap", func() bool { return receiver.hasKey("key/0") })
}

// newReplacedRelay returns an empty relay that is connected to a pruned tablet, and a relay that stores the tablet's history.
func newReplacedRelay(network *testNetwork, hasTabletWrite bool) (replaced, complete *testNode) {
	complete, replaced = network.addNode("complete", true), network.addNode("replaced", true)
	tablet := network.addNode("tablet", false)
	complete.writeRandom(2000, 400)
	tablet.copyLog(complete)
	if hasTabletWrite {
		tablet.write("own", 1)
	}
	tablet.pruneLog()
	network.connect(tablet, replaced)
	return replaced, complete
}

// The other relay lacks the head of the tablet's hole, and is fewer than maxUpstreamLagBlocks ahead.
func TestRelayTakesStateOnlyAfterTheBacklogOfAnotherRelay(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	replaced, complete := newReplacedRelay(network, true)
	link := network.connect(replaced, complete)
	link.bytesPerStep, link.reportsPartialFrames = 200, true
	network.writeUntil(2*time.Minute, "the relay takes the tablet's state", []*testNode{complete}, func() bool { return replaced.hasKey("own/0") })
	if count := replaced.Counters().BlocksSkipped; count != 1 {
		t.Errorf("the snapshot stood in for %d blocks, expected only the tablet's write", count)
	}
}

func TestRelayWaitsForADeliveringRelayAcrossReconnections(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	replaced, complete := newReplacedRelay(network, false)
	link := network.connect(replaced, complete)
	link.bytesPerStep, link.reportsPartialFrames = 200, true
	if network.maintainFor(3 * blockGracePeriod); replaced.hasKey("random/1999") {
		t.Fatal("the history arrived before the connection was closed")
	}
	link.close(nil)
	network.maintainFor(deliveryTimeout / 4)
	network.connect(replaced, complete)
	network.converge(time.Minute, "random/1999")
	network.maintainFor(deliveryTimeout)
	requireSnapshotCount(t, replaced, 0)
}

func TestRelayTakesStateIfADeliveringRelayDoesNotReconnect(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	replaced, complete := newReplacedRelay(network, false)
	link := network.connect(replaced, complete)
	link.bytesPerStep, link.reportsPartialFrames = 200, true
	network.maintainFor(3 * blockGracePeriod)
	link.close(nil)
	network.maintainUntil(2*deliveryTimeout, "the relay takes the tablet's state", func() bool { return replaced.hasKey("random/1999") })
	requireSnapshotCount(t, replaced, 1)
}

// The other relay has no block of the tablet's hole, and its backlog takes longer than the convergence time.
func TestUnrelatedBacklogDelaysStateOfAReadyRelayOnlyUntilTheTimeout(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		blockCount int
		reconnects bool
	}{"one connection": {2000, false}, "reconnections": {2000, true}, "far ahead": {2 * maxUpstreamLagBlocks, false}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := newTestNetwork(t)
			near, far, tablet := network.addNode("near", true), network.addNode("far", true), network.addNode("tablet", false)
			near.restartInState(StateReady)
			far.writeRandom(test.blockCount, 4000)
			tablet.write("own", 1)
			tablet.pruneLog()
			network.connect(tablet, near)
			var link *testEnd
			for startedAt := network.now; !near.hasKey("own/0"); network.maintainFor(deliveryTimeout / 2) {
				if elapsed := network.now.Sub(startedAt); elapsed >= backoff.ConvergenceTime {
					t.Fatalf("the relay lacks the tablet's write after %v", elapsed)
				}
				if link != nil && test.reconnects {
					link.close(nil)
					network.maintainFor(time.Second)
				}
				if link == nil || test.reconnects {
					link = network.connect(near, far)
					link.bytesPerStep, link.reportsPartialFrames = 200, true
				}
			}
			if near.hasKey("random/1999") {
				t.Error("the backlog arrived before the tablet's state, expected a slower link")
			}
		})
	}
}

// The other relay stores the blocks of the tablet's hole, behind unrelated ones that take longer than the convergence time.
func TestOfferedHoleBehindAnUnrelatedBacklogDelaysStateOnlyUntilTheTimeout(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	near, far, tablet := network.addNode("near", true), network.addNode("far", true), network.addNode("tablet", false)
	near.restartInState(StateReady)
	far.writeRandom(2000, 4000)
	tablet.writeRandom(2000, 4000)
	far.copyLog(tablet)
	tablet.pruneLog()
	tablet.write("own", 1)
	link := network.connect(near, far)
	link.bytesPerStep, link.reportsPartialFrames = 200, true
	network.connect(tablet, near)
	network.maintainUntil(backoff.ConvergenceTime, "the relay has the tablet's write", func() bool { return near.hasKey("own/0") })
	requireSnapshotCount(t, near, 1)
}
