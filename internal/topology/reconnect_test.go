package topology

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/tree"
)

func TestTabletLearnsTheNewAddressOfALostRelay(t *testing.T) {
	network := newTestNetwork(t)
	network.addNode("first", "first:1")
	second := network.addNode("second", "second:1", "first:1")
	tablet := network.addNode("tablet", "", "first:1")
	network.runFor(time.Minute)
	network.requirePeers(tablet, 0, "first", "second")
	delete(network.byAddress, "second:1")
	second.config.AdvertiseAddress, network.byAddress["second:2"] = "second:2", second
	for _, link := range second.links {
		link.driver.Close()
	}
	network.requirePeers(tablet, time.Second, "first")
	network.requirePeers(tablet, 45*time.Second, "first", "second")
}

func TestOfflineRoundDialsEveryRelay(t *testing.T) {
	network := newTestNetwork(t)
	tablet := network.addNode("tablet", "", "seed:1")
	for index := range 60 {
		tablet.learnMember(Member{Name: fmt.Sprint("relay-", index), Role: identity.RoleRelay, Address: fmt.Sprintf("relay-%d:1", index)})
	}
	network.runFor(10 * time.Minute)
	for _, entry := range tablet.book.entries {
		if age := network.now.Sub(entry.lastDialTime); age > MaxOfflineInterval+time.Second {
			t.Fatalf("%s was last dialled %v ago, expected at most %v", entry.address, age, MaxOfflineInterval)
		}
	}
}

func TestDiscoveryDialsAKnownAddressOncePerAppearance(t *testing.T) {
	network := newTestNetwork(t)
	tablet, neighbour := network.addNode("tablet", ""), network.addNode("neighbour", "")
	found := []Member{{Role: identity.RoleTablet, Address: "neighbour:1"}}
	tablet.learnMember(found[0])
	// Plan never runs, so only a discovery can dial.
	discoverAfter := func(delay time.Duration, expectedDialCount int) {
		t.Helper()
		network.now, tablet.dialTimes = network.now.Add(delay), nil
		tablet.AddDiscovered(network.now, found)
		network.finishDials()
		for _, end := range network.ends {
			end.link.closeOnPurpose()
			end.node.RemoveLink(network.now, end.link, 0, nil)
		}
		if network.ends = nil; len(tablet.dialTimes) != expectedDialCount {
			t.Fatalf("the discovery started %d dials, expected %d", len(tablet.dialTimes), expectedDialCount)
		}
	}
	discoverAfter(time.Hour, 1)
	network.byAddress["neighbour:1"] = neighbour
	discoverAfter(MaxOfflineInterval, 1)
	discoverAfter(MaxOfflineInterval, 0)
	discoverAfter(time.Hour, 1)
}

func TestSilentLinkIsReplacedOnlyIfItsPathWorks(t *testing.T) {
	network := newTestNetwork(t)
	network.addNode("relay", "relay:1")
	tablet := network.addNode("tablet", "", "relay:1")
	network.runFor(time.Minute)
	silent := tablet.links[0]
	tablet.SetReport(silent, tree.Report{IsSuspect: true})
	network.dialError = errRefused
	if network.runFor(time.Minute); !slices.Contains(tablet.links, silent) {
		t.Fatal("the link was closed although no other connection got through")
	}
	network.dialError = nil
	if network.runFor(15 * time.Second); slices.Contains(tablet.links, silent) {
		t.Fatal("the silent link is open 15 s after its path has returned")
	}
	network.requirePeers(tablet, 0, "relay")
}

func TestSilentNeighboursLeaveDialsForOtherPeers(t *testing.T) {
	network := newTestNetwork(t)
	tablet := network.addNode("tablet", "")
	for index := range 100 {
		address := fmt.Sprintf("lost-%d:1", index)
		network.droppedAddresses[address] = true
		tablet.LoadAddresses([]SavedAddress{{Address: address, Role: identity.RoleTablet, IsNeighbour: true}})
	}
	network.runFor(30 * time.Second)
	network.byAddress["new:1"] = network.addNode("new", "")
	tablet.AddDiscovered(network.now, []Member{{Role: identity.RoleTablet, Address: "new:1"}})
	network.requirePeers(tablet, time.Second, "new")

	delete(network.droppedAddresses, "lost-7:1")
	network.byAddress["lost-7:1"] = network.addNode("lost", "")
	network.requirePeers(tablet, 30*time.Second, "new", "lost")
}
