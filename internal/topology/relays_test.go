package topology

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/tree"
)

func TestTabletReplacesRelaysWhoseDisksAreFull(t *testing.T) {
	network := newTestNetwork(t)
	for index := range 4 {
		network.addNode(fmt.Sprint("relay-", index), fmt.Sprintf("relay-%d:1", index), "relay-0:1")
	}
	tablet := network.addNode("tablet", "", "relay-0:1")
	network.runFor(5 * time.Second)
	fullNames := []string{tablet.links[0].peer.Name, tablet.links[1].peer.Name}
	isFull := func(link *Link) bool { return slices.Contains(fullNames, link.peer.Name) }
	for range 120 {
		for _, link := range slices.Clone(tablet.links) {
			tablet.SetReport(link, tree.Report{IsUnfit: isFull(link)})
		}
		network.runFor(500 * time.Millisecond)
	}
	if len(tablet.links) != relayLinkTarget || slices.ContainsFunc(tablet.links, isFull) {
		t.Fatalf("the tablet has %d links, expected %d and none to %v", len(tablet.links), relayLinkTarget, fullNames)
	}
}

func TestTabletReachesSeveralRelaysThroughOneAddress(t *testing.T) {
	const sharedAddress = "balancer:1"
	network := newTestNetwork(t)
	var relays []*testNode
	var ownAddresses []string
	for index := range 3 {
		relays = append(relays, network.addNode(fmt.Sprint("relay-", index), sharedAddress, ownAddresses...))
		ownAddresses = append(ownAddresses, fmt.Sprintf("relay-%d:1", index))
		network.byAddress[ownAddresses[index]] = relays[index]
	}
	tablet := network.addNode("tablet", "", sharedAddress)
	unfitName := ""
	runBalancer := func(duration time.Duration) {
		for range duration / stepInterval {
			// Each relay gets two dials in a row, so some dials reach a relay that the tablet has already.
			network.byAddress[sharedAddress] = relays[len(tablet.dialTimes)/2%len(relays)]
			for _, link := range tablet.links {
				tablet.SetReport(link, tree.Report{IsUnfit: link.peer.Name == unfitName})
			}
			network.step()
		}
	}
	if runBalancer(5 * time.Second); len(tablet.links) != relayLinkTarget {
		t.Fatalf("the tablet has links to %v, expected %d relays", tablet.listPeers(), relayLinkTarget)
	}
	unfitName = tablet.links[0].peer.Name
	if runBalancer(10 * time.Second); len(tablet.links) != relayLinkTarget || slices.Contains(tablet.listPeers(), unfitName) {
		t.Fatalf("the tablet has links to %v, expected %d relays other than %s", tablet.listPeers(), relayLinkTarget, unfitName)
	}
	dialCount := len(tablet.dialTimes)
	if runBalancer(time.Minute); len(tablet.dialTimes) != dialCount || len(tablet.ListAddresses()) != 1 {
		t.Errorf("the tablet made %d further dials and saves %v, expected none and one address",
			len(tablet.dialTimes)-dialCount, tablet.ListAddresses())
	}
}

func TestTabletKeepsItsLinkToARelayThatKnowsNoOther(t *testing.T) {
	network := newTestNetwork(t)
	network.addNode("first", "first:1")
	network.addNode("second", "second:1", "first:1")
	isolated := network.addNode("isolated", "isolated:1")
	tablet := network.addNode("tablet", "", "first:1", "second:1", "isolated:1")
	network.finishDials()
	for range time.Minute / stepInterval {
		// The relay is the most distant one, and so the first to be disconnected.
		if link := tablet.linksByName["isolated"]; link != nil {
			tablet.SetReport(link, tree.Report{IsBridge: isolated.linksByName["first"] == nil, MinRoundTrip: time.Second})
		}
		network.step()
	}
	if peers := isolated.listPeers(); len(tablet.links) != relayLinkTarget || !slices.Contains(peers, "first") {
		t.Errorf("the relay has links to %v and the tablet to %v, expected the other relays, and two of them", peers, tablet.listPeers())
	}
}

// A tablet learns that a relay is full only after it has connected, and by then it has disconnected the previous one.
func TestTabletBacksOffWhileEveryOtherRelayIsFull(t *testing.T) {
	network := newTestNetwork(t)
	for index := range 3 {
		network.addNode(fmt.Sprint("relay-", index), fmt.Sprintf("relay-%d:1", index), "relay-0:1")
	}
	tablet := network.addNode("tablet", "", "relay-0:1")
	countDials := func(duration time.Duration) int {
		previousCount := len(tablet.dialTimes)
		for range duration / stepInterval {
			for _, link := range tablet.links {
				isAnnounced := network.now.Sub(link.startTime) >= 4*stepInterval
				tablet.SetReport(link, tree.Report{IsUnfit: isAnnounced && link.peer.Name != "relay-0"})
			}
			network.step()
		}
		return len(tablet.dialTimes) - previousCount
	}
	countDials(time.Minute)
	if dialCount := countDials(4 * slowRedialDelay); dialCount > 5 {
		t.Errorf("the tablet has dialled %d times in %v, expected at most 5", dialCount, 4*slowRedialDelay)
	}
}

// The seed returns with an empty disk and has no seed of its own, so only the tablet knows its address.
func TestRelaysDialASeedThatOnlyATabletKnows(t *testing.T) {
	network := newTestNetwork(t)
	first, second := network.addNode("first", "first:1"), network.addNode("second", "second:1", "first:1")
	tablet := network.addNode("tablet", "", "proxy:1")
	tablet.LoadAddresses([]SavedAddress{
		{Address: "proxy:1", Name: "seed", Role: identity.RoleRelay},
		{Address: "seed:1", Name: "seed", Role: identity.RoleRelay},
		{Address: "first:1", Name: "first", Role: identity.RoleRelay},
	})
	network.requirePeers(tablet, 10*time.Second, "first", "second")
	network.runFor(10 * time.Minute)
	tablet.dialTimes = nil
	seed := network.addNode("seed", "seed:1")
	network.runFor(slowRedialDelay + time.Second)
	if first.linksByName["seed"] == nil || second.linksByName["seed"] == nil || len(tablet.dialTimes) > 0 {
		t.Errorf("the seed has links to %v and the tablet has dialled %d times, expected both relays and no dial",
			seed.listPeers(), len(tablet.dialTimes))
	}
}

func TestTabletJoinsTwoGroupsOfRelays(t *testing.T) {
	network := newTestNetwork(t)
	first := network.addNode("a1", "a1:1")
	network.addNode("a2", "a2:1", "a1:1")
	network.addNode("b1", "b1:1")
	network.addNode("b2", "b2:1", "b1:1")
	network.runFor(time.Second)
	network.addNode("tablet", "", "a1:1", "b1:1")
	if network.runFor(5 * time.Second); len(first.listOpenLinks().relays) != 3 {
		t.Errorf("relay a1 has links to %v, expected the other 3 relays", first.listPeers())
	}
}
