package topology

import (
	"fmt"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/identity"
)

// addOfflineTablet returns a tablet that dials 60 relays in rounds. They are unconnected, and dialError fails every dial.
func (n *testNetwork) addOfflineTablet() *testNode {
	tablet := n.addNode("tablet", "")
	for index := range 60 {
		name, address := fmt.Sprint("relay-", index), fmt.Sprintf("relay-%d:1", index)
		n.addNode(name, address).config.IsStatic = true
		tablet.learnMember(Member{Name: name, Role: identity.RoleRelay, Address: address})
	}
	n.dialError = errRefused
	n.runFor(5 * time.Minute)
	return tablet
}

func TestOfflineRoundLimitsItsHandshakesOnASlowLink(t *testing.T) {
	network := newTestNetwork(t)
	tablet := network.addOfflineTablet()
	network.dialError, network.connectDuration, network.handshakeDuration = nil, 2*time.Second, 5*time.Second
	network.runFor(MaxOfflineInterval + 10*time.Second)
	if len(tablet.links) != relayLinkTarget || network.handshakeCount > 6 {
		t.Errorf("the tablet has %d links after %d handshakes, expected %d after at most 6", len(tablet.links), network.handshakeCount, relayLinkTarget)
	}
}

func TestSilentHandshakesDoNotStopAnOfflineRound(t *testing.T) {
	network := newTestNetwork(t)
	tablet := network.addOfflineTablet()
	for address := range network.byAddress {
		network.silentAddresses[address] = true
	}
	network.dialError, network.connectDuration = nil, 200*time.Millisecond
	network.runFor(time.Minute)
	delete(network.silentAddresses, "relay-7:1")
	network.requirePeers(tablet, 2*MaxOfflineInterval, "relay-7")
}
