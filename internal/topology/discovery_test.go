package topology

import (
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/identity"
)

// discoverNode lets holder answer at address 5 s later, and returns the number of dials that tablet starts. Plan does not run.
func (n *testNetwork) discoverNode(tablet, holder *testNode, address string) int {
	n.now, n.byAddress[address], tablet.dialTimes = n.now.Add(5*time.Second), holder, nil
	tablet.AddDiscovered(n.now, []Member{{Role: identity.RoleTablet, Address: address}})
	n.finishDials()
	return len(tablet.dialTimes)
}

func TestDiscoveryDialsFormerOwnAddress(t *testing.T) {
	network := newTestNetwork(t)
	tablet := network.addNode("tablet", "")
	network.discoverNode(tablet, tablet, "first:1")
	network.discoverNode(tablet, network.addNode("neighbour", ""), "first:1")
	if tablet.linksByName["neighbour"] == nil {
		t.Fatalf("the peers are %v, expected neighbour", tablet.listPeers())
	}
}

func TestDiscoveryDialsFormerAddressOfConnectedPeer(t *testing.T) {
	network := newTestNetwork(t)
	tablet, neighbour := network.addNode("tablet", ""), network.addNode("neighbour", "")
	network.discoverNode(tablet, neighbour, "first:1")
	for _, end := range network.ends {
		end.link.closeOnPurpose()
		end.node.RemoveLink(network.now, end.link, 0, nil)
	}
	network.discoverNode(tablet, neighbour, "second:1")
	network.discoverNode(tablet, network.addNode("visitor", ""), "first:1")
	if tablet.linksByName["visitor"] == nil {
		t.Fatalf("the peers are %v, expected visitor among them", tablet.listPeers())
	}
}

func TestDiscoveryDialsSecondAddressOfConnectedPeerOnce(t *testing.T) {
	network := newTestNetwork(t)
	tablet, neighbour := network.addNode("tablet", ""), network.addNode("neighbour", "")
	dialCount := 0
	for range 3 {
		dialCount += network.discoverNode(tablet, neighbour, "first:1") + network.discoverNode(tablet, neighbour, "second:1")
	}
	if dialCount != 2 {
		t.Fatalf("the discoveries started %d dials, expected 2", dialCount)
	}
}
