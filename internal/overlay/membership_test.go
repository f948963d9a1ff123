package overlay

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/tree"
)

var (
	relayCount  = flag.Int("relays", 6, "relay count in TestTabletsSpreadOverRelays")
	tabletCount = flag.Int("tablets", 48, "tablet count in the tests of balance, degree and partition")
)

func waitForMesh(t *testing.T, relays []*testNode) {
	t.Helper()
	waitUntil(t, "the relays form a full mesh", func() bool {
		for _, relay := range relays {
			for _, other := range relays {
				if other != relay && relay.getLink(other.name) == nil {
					return false
				}
			}
		}
		return true
	})
}

// waitForBalance waits until each tablet has a source and a standby among
// relays, and no relay is above the shedding threshold.
func waitForBalance(t *testing.T, relays, tablets []*testNode) {
	t.Helper()
	startTime := time.Now()
	limit := int(1.2*float64(len(tablets))/float64(len(relays)) + 2)
	var followers, standbys map[string]int
	defer func() {
		serveCount := 0
		for _, tablet := range tablets {
			serveCount += tablet.getServeCount()
		}
		var counts []int
		for _, relay := range relays {
			counts = append(counts, followers[relay.name])
		}
		t.Logf("after %v: %d to %d followers per relay, %.1f links opened per tablet",
			time.Since(startTime), slices.Min(counts), slices.Max(counts), float64(serveCount)/float64(len(tablets)))
	}()
	waitUntil(t, "the tablets are spread over the relays", func() bool {
		followers, standbys = map[string]int{}, map[string]int{}
		total := 0
		for _, tablet := range tablets {
			peers, source := tablet.listPeers(), tablet.getSource()
			if index := slices.Index(peers, source); index >= 0 && len(peers) == 2 {
				followers[source]++
				standbys[peers[1-index]]++
			}
		}
		for _, relay := range relays {
			if followers[relay.name] > limit || standbys[relay.name] > limit {
				return false
			}
			total += followers[relay.name] + standbys[relay.name]
		}
		return total == 2*len(tablets)
	})
}

func TestRelaysFormMeshFromChainOfSeeds(t *testing.T) {
	t.Parallel()
	fleet := newTestFleet(t)
	relays := []*testNode{fleet.prepareNode("relay-0", identity.RoleRelay)}
	for index := range 7 {
		relays = append(relays, fleet.prepareNode(fmt.Sprint("relay-", index+1), identity.RoleRelay, relays[index]))
	}
	for _, relay := range slices.Backward(relays) {
		relay.start(t)
	}
	waitForMesh(t, relays)
}

func TestTabletsSpreadOverRelays(t *testing.T) {
	t.Parallel()
	fleet := newTestFleet(t)
	seed := fleet.startNode("seed", identity.RoleRelay)
	relays := append([]*testNode{seed}, fleet.startNodes(*relayCount-1, identity.RoleRelay, seed)...)
	waitForMesh(t, relays)
	tablets := fleet.startNodes(*tabletCount, identity.RoleTablet, seed)
	waitForBalance(t, relays, tablets)

	failed, survivors := relays[:len(relays)/3], relays[len(relays)/3:]
	for _, relay := range failed {
		relay.stop(t)
	}
	waitForBalance(t, survivors, tablets)
	for _, tablet := range tablets {
		if tablet.proxy.acceptCount.Load() > 0 {
			t.Fatalf("%s received an inbound connection", tablet.name)
		}
	}
}

func TestTabletKeepsSeedWhenOtherRelaysAreUnreachable(t *testing.T) {
	t.Parallel()
	fleet := newTestFleet(t)
	seed := fleet.startNode("seed", identity.RoleRelay)
	others := fleet.startNodes(2, identity.RoleRelay, seed)
	waitForMesh(t, append(others, seed))
	for _, relay := range others {
		relay.proxy.setTarget("")
	}
	tablets := fleet.startNodes(12, identity.RoleTablet, seed)
	waitUntil(t, "a tablet is asked to move", func() bool {
		return slices.ContainsFunc(tablets, func(tablet *testNode) bool {
			link := tablet.getLink(seed.name)
			return link != nil && link.GetLoad() == tree.LoadExcess && len(tablet.mesh.ListFailures()) == len(others)
		})
	})
	for _, tablet := range tablets {
		waitForDelivery(t, tablet, seed, tablet.name)
		if count := tablet.getServeCount(); count != 1 {
			t.Errorf("%s opened %d links; expected 1", tablet.name, count)
		}
	}
}

func TestRestartedTabletRemembersRelays(t *testing.T) {
	t.Parallel()
	fleet := newTestFleet(t)
	seed := fleet.startNode("seed", identity.RoleRelay)
	relays := append([]*testNode{seed}, fleet.startNodes(3, identity.RoleRelay, seed)...)
	waitForMesh(t, relays)
	tablet := fleet.startNode("tablet", identity.RoleTablet, seed)
	waitUntil(t, "the tablet knows every relay", func() bool { return tablet.countAddresses() == len(relays) })
	tablet.stop(t)
	for _, relay := range relays {
		relay.stop(t)
	}
	<-tablet.start(t).mesh.SeedsTried()
	for _, relay := range relays[1:] {
		relay.start(t)
		waitUntil(t, "the only running relay is the source", func() bool { return tablet.getSource() == relay.name })
		relay.stop(t)
	}
}

func TestDamagedAddressFileIsIgnored(t *testing.T) {
	t.Parallel()
	fleet := newTestFleet(t)
	tablet := fleet.prepareNode("tablet", identity.RoleTablet, fleet.startNode("relay", identity.RoleRelay))
	requireNoError(t, os.WriteFile(filepath.Join(tablet.settings.StateDirectory, addressFileName), []byte(`{"format":1,"pe`), 0o600))
	waitForPeers(t, tablet.start(t), "relay")
}

func TestDisabledDiscoveryDialsExactlyTheSeeds(t *testing.T) {
	t.Parallel()
	fleet := newTestFleet(t)
	unlisted := fleet.startNode("unlisted", identity.RoleRelay)
	seeds := fleet.startNodes(3, identity.RoleRelay, unlisted)
	waitForMesh(t, append(seeds, unlisted))
	tablet := fleet.prepareNode("tablet", identity.RoleTablet, seeds...)
	tablet.settings.DisableDiscovery = true
	waitForPeers(t, tablet.start(t), seeds[0].name, seeds[1].name, seeds[2].name)
	seeds[0].stop(t)
	waitUntil(t, "the seed is redialled", func() bool { return len(tablet.mesh.ListFailures()) == 1 })
	seeds[0].start(t)
	waitForPeers(t, tablet, seeds[0].name, seeds[1].name, seeds[2].name)
	if count := tablet.countAddresses(); count != len(seeds) {
		t.Errorf("the tablet knows %d addresses; expected only its %d seeds", count, len(seeds))
	}
}

func waitForBoundedGraph(t *testing.T, nodes []*testNode) {
	t.Helper()
	startTime := time.Now()
	var reachedCount, depth, greatestDegree int
	defer func() {
		t.Logf("after %v: %d of %d nodes connected, depth %d, greatest degree %d", time.Since(startTime), reachedCount, len(nodes), depth, greatestDegree)
	}()
	waitUntil(t, "the graph is connected and its degree is bounded", func() bool {
		reachedCount, depth, greatestDegree = measureGraph(nodes)
		return reachedCount == len(nodes) && greatestDegree <= maxDegree &&
			!slices.ContainsFunc(nodes, func(node *testNode) bool { return len(node.listPeers()) < outboundPeerTarget })
	})
}

func TestPeersFormBoundedGraph(t *testing.T) {
	t.Parallel()
	fleet := newTestFleet(t)
	seed := fleet.startNode("seed", identity.RoleTablet)
	nodes := fleet.startNodes(*tabletCount-1, identity.RoleTablet, seed)
	waitForBoundedGraph(t, append(nodes, seed))
	seed.stop(t)
	waitForBoundedGraph(t, nodes)
}

// Each half runs alone until it has replaced its links to the other half. Both
// halves then have enough links, and must still reconnect.
func TestPeersRejoinAfterPartition(t *testing.T) {
	t.Parallel()
	fleet := newTestFleet(t)
	seed := fleet.startNode("seed", identity.RoleTablet)
	nodes := append(fleet.startNodes(*tabletCount-1, identity.RoleTablet, seed), seed)
	waitForBoundedGraph(t, nodes)
	left, right := nodes[:len(nodes)/2], nodes[len(nodes)/2:]
	setPartition := func(active bool) {
		for index, node := range nodes {
			opposite := right
			if index >= len(left) {
				opposite = left
			}
			node.blockPeers(active, opposite)
		}
	}
	setPartition(true)
	waitForBoundedGraph(t, left)
	waitForBoundedGraph(t, right)
	if reachedCount, _, _ := measureGraph(nodes); reachedCount != len(left) {
		t.Fatalf("%d nodes are connected during the partition; expected %d", reachedCount, len(left))
	}
	setPartition(false)
	waitForBoundedGraph(t, nodes)
}

func TestRestartedPeerWithoutSeedsFindsItsNeighbour(t *testing.T) {
	t.Parallel()
	fleet := newTestFleet(t)
	first := fleet.startNode("first", identity.RoleTablet)
	second := fleet.startNode("second", identity.RoleTablet, first)
	waitForPeers(t, first, "second")
	first.stop(t)
	second.stop(t)
	first.start(t)
	second.settings.Seeds, second.settings.StateDirectory = nil, t.TempDir()
	waitForPeers(t, second.start(t), "first")
}

func TestPeersMoveToRelayWhenItReturns(t *testing.T) {
	t.Parallel()
	fleet := newTestFleet(t)
	relay := fleet.prepareNode("relay", identity.RoleRelay)
	hub := fleet.startNode("hub", identity.RoleTablet, relay)
	tablets := fleet.startNodes(5, identity.RoleTablet, hub)
	waitForBoundedGraph(t, append(tablets, hub))
	relay.start(t)
	for _, tablet := range tablets {
		waitUntil(t, "the relay is the source", func() bool { return tablet.getSource() == "relay" })
		waitUntil(t, "only links to the relay and the seed remain", func() bool {
			return !slices.ContainsFunc(tablet.listPeers(), func(name string) bool { return name != "relay" && name != "hub" })
		})
	}
}
