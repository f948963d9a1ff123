package topology

import (
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/identity"
)

// addListeningTablet starts a tablet that accepts connections at name:1.
func (n *testNetwork) addListeningTablet(name string, seeds ...string) *testNode {
	node := n.addNode(name, name+":1", seeds...)
	node.config.Role = identity.RoleTablet
	return node
}

// The seed has dialled the link, so it cannot know that it is a seed, and disconnects once both tablets have a relay.
func TestTabletRedialsASeedThatHasClosedItsOwnLink(t *testing.T) {
	network := newTestNetwork(t)
	seed, tablet := network.addListeningTablet("seed", "first:1"), network.addListeningTablet("tablet", "seed:1", "second:1")
	network.requirePeers(tablet, time.Second, "seed")
	network.runFor(time.Second)
	delete(network.byAddress, "seed:1")
	tablet.Reconnect(network.now)
	network.runFor(10 * time.Second)
	if link := tablet.linksByName["seed"]; link == nil || link.IsOutbound() {
		t.Fatal("the seed has not dialled the tablet")
	}
	network.byAddress["seed:1"] = seed
	network.addNode("first", "first:1")
	network.addNode("second", "second:1")
	network.runFor(slowRedialDelay)
	link := tablet.linksByName["seed"]
	if link == nil || !link.isSeed() {
		t.Fatalf("the tablet has peers %q, expected an outbound link to its seed", tablet.listPeers())
	}
	if network.runFor(10 * time.Minute); tablet.linksByName["seed"] != link {
		t.Error("the link to the seed has not stayed")
	}
}

func TestTabletWithARelayDoesNotRedialASeedThatHasDisconnectedIt(t *testing.T) {
	network := newTestNetwork(t)
	network.addNode("relay", "relay:1")
	seed, tablet := network.addListeningTablet("seed", "relay:1"), network.addListeningTablet("tablet", "seed:1", "relay:1")
	network.runFor(5 * time.Second)
	seed.disconnectLink(seed.linksByName["tablet"], network.now)
	tablet.dialTimes = nil
	if network.runFor(10 * time.Minute); len(tablet.dialTimes) > 0 {
		t.Errorf("the tablet has dialled %d times, expected no dial", len(tablet.dialTimes))
	}
}
