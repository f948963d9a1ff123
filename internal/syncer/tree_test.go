package syncer

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/tree"
	"github.com/norvane/dagkv/internal/wire"
)

// newRelayMesh returns fully connected relays, the root first.
func newRelayMesh(network *testNetwork, relayCount int) []*testNode {
	var relays []*testNode
	for i := range relayCount {
		relay := network.addNode(fmt.Sprint("relay-", i), true)
		for _, other := range relays {
			network.connect(relay, other)
		}
		relays = append(relays, relay)
	}
	network.runFor(2 * time.Second)
	slices.SortFunc(relays, func(a, b *testNode) int { return len(a.tree.GetRoute().Path) - len(b.tree.GetRoute().Path) })
	return relays
}

// silence stops all traffic of node and leaves its connections open.
func (n *testNode) silence() {
	for _, end := range n.network.ends {
		if end.node == n {
			end.bytesPerStep, end.peer.bytesPerStep = -1, -1
		}
	}
}

func TestSilentStandbysDoNotBecomeSources(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relays := newRelayMesh(network, 6)
	for _, relay := range relays[:4] {
		relay.silence()
	}
	// Each silent standby still has a route to the dead root, and a trial of it would cost a silence timeout.
	network.runUntil(tree.SilenceTimeout, "the live relays form a tree", func() bool {
		return relays[4].upstream != nil && relays[4].upstream.peer.Name == relays[5].name ||
			relays[5].upstream != nil && relays[5].upstream.peer.Name == relays[4].name
	})
	for i := range 20 {
		key := fmt.Sprint("live-", i)
		relays[4].write(key, 1)
		network.runUntil(600*time.Millisecond, key+" arrives", func() bool { return relays[5].hasKey(key + "/0") })
		network.runFor(500 * time.Millisecond)
	}
}

func TestReturningRelayDoesNotBecomeRoot(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relays := newRelayMesh(network, 3)
	relays[0].close()
	network.runFor(5 * time.Second)
	expectedRoot := relays[1].tree.GetRoute().Path[0]
	relays[0].open()
	for _, other := range relays[1:] {
		network.connect(relays[0], other)
	}
	network.runFor(5 * time.Second)
	for _, relay := range relays {
		if root := relay.tree.GetRoute().Path[0]; root != expectedRoot {
			t.Errorf("%s has root %d, expected %d", relay.name, root, expectedRoot)
		}
	}
}

func TestCatchUpDoesNotRestartSubscribers(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet, late := network.addNode("relay", true), network.addNode("tablet", false), network.addNode("late", true)
	tabletEnd := network.connect(tablet, relay).peer
	network.runFor(2 * time.Second)
	expectedCount := tabletEnd.countSent(&wire.Fetch{})
	late.write("bulk", 3000)
	network.connect(relay, late)
	network.runUntil(5*time.Second, "the catch-up reaches the tablet", func() bool { return tablet.hasKey("bulk/2999") })
	if count := tabletEnd.countSent(&wire.Fetch{}); count != expectedCount {
		t.Errorf("the tablet sent %d fetches, expected %d", count, expectedCount)
	}
	requireNoDuplicates(t, tablet, 3000)
}

func TestBacklogOfAPartitionEntersTheOtherTreeOnce(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relays := newRelayMesh(network, 4)
	for _, end := range network.ends {
		if slices.Contains(relays[:2], end.node) != slices.Contains(relays[:2], end.peer.node) {
			end.close(errors.New("cut"))
		}
	}
	relays[2].write("backlog", 900)
	network.runFor(10 * time.Second)
	network.connect(relays[2], relays[0])
	network.connect(relays[3], relays[1])
	network.runFor(10 * time.Second)
	for _, relay := range relays[:2] {
		requireNoDuplicates(t, relay, 900)
	}
}

// A relay that joined the other tree at the first node to connect would send it the backlog that the root also gets.
func TestRelayWaitsForTheRootOfABetterTree(t *testing.T) {
	t.Parallel()
	for _, isRootReachable := range []bool{true, false} {
		network := newTestNetwork(t)
		older := newRelayMesh(network, 2)
		first, second := network.addNode("first", true), network.addNode("second", true)
		network.connect(first, second)
		network.runFor(10 * time.Second)
		early := network.connect(first, older[1]).peer
		if network.runFor(tree.MaxRedialDelay / 2); early.fetch.Relation != RelationStandby {
			t.Fatalf("the relay of the other tree is the %v before its root could connect", early.fetch.Relation)
		}
		expected := early
		if isRootReachable {
			expected = network.connect(first, older[0]).peer
		}
		network.runUntil(tree.MaxRedialDelay, "the trees join", func() bool { return expected.fetch.Relation == RelationSource })
	}
}
