package overlay

import (
	"context"
	"net"
	"net/netip"
	"syscall"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/transport"
)

// reclaimedListener fails as a socket does that the system has taken away.
type reclaimedListener struct{ net.Listener }

func (reclaimedListener) Accept() (net.Conn, error) {
	return nil, &net.OpError{Op: "accept", Err: syscall.EINVAL}
}

func TestReclaimedListenerIsBoundAgain(t *testing.T) {
	t.Parallel()
	fleet := newTestFleet(t)
	relay := fleet.startNode("relay", identity.RoleRelay)
	listener, err := transport.Listen(t.Context(), "127.0.0.1:0")
	requireNoError(t, err)
	relay.proxy.setTarget(listener.Addr().String())
	relay.group.Go(func() { relay.runListener(reclaimedListener{listener}, transport.Listen) })
	waitForPeers(t, fleet.startNode("tablet", identity.RoleTablet, relay), "relay")
}

func TestSuspendedTabletReplacesItsSockets(t *testing.T) {
	t.Parallel()
	fleet := newTestFleet(t)
	relay := fleet.startNode("relay", identity.RoleRelay)
	tablet := fleet.startNode("tablet", identity.RoleTablet, relay)
	waitForPeers(t, tablet, "relay")
	waitForPeers(t, relay, "tablet")
	period, now := tablet.waitForNetwork(), time.Now()
	if tablet.reconnectAfterSuspension(now.Add(-maxPlannerGap), now); period.Err() != nil {
		t.Fatal("a short gap ended the network period")
	}
	if tablet.reconnectAfterSuspension(now.Add(-2*maxPlannerGap), now); context.Cause(period) == nil {
		t.Fatal("a long gap did not end the network period")
	}
	waitUntil(t, "the relay serves a second link", func() bool { return relay.getServeCount() > 1 })
	waitForDelivery(t, fleet.startNode("neighbour", identity.RoleTablet, tablet), tablet, "frame")
}

func TestMDNSResponderEndsWithItsSocket(t *testing.T) {
	t.Parallel()
	socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: net.IPv4(127, 0, 0, 1)})
	requireNoError(t, err)
	requireNoError(t, socket.Close())
	tablet, ended := newTestFleet(t).startNode("tablet", identity.RoleTablet), make(chan struct{})
	go func() {
		defer close(ended)
		tablet.answerMDNS(socket, LocalNetwork{1, netip.MustParsePrefix("127.0.0.1/8")}, 1)
	}()
	waitUntil(t, "the responder returns", func() bool { return isClosed(ended) })
}
