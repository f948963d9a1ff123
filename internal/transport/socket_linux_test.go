package transport

import (
	"net/netip"
	"os"
	"slices"
	"strings"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/identity/identitytest"
	"github.com/norvane/dagkv/internal/testkit/packetlink"
)

func TestBothEndsReplaceCubicAndLimitUnsentBytes(t *testing.T) {
	if available, _ := os.ReadFile("/proc/sys/net/ipv4/tcp_available_congestion_control"); !slices.Contains(strings.Fields(string(available)), "bbr") {
		t.Skip("the kernel has not loaded BBR")
	}
	if !packetlink.EnterTestNamespace(t) {
		return
	}
	link := packetlink.NewLink(packetlink.Settings{}, 1)
	router, err := packetlink.StartRouter(func(uint16, netip.AddrPort, netip.AddrPort) *packetlink.Link { return link })
	if err != nil {
		t.Fatal(err)
	}
	defer router.Close()
	fleet := identitytest.NewFleet(t)
	listener, err := Listen(t.Context(), "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	accepted := make(chan *Conn, 1)
	go createEndpoint(t, fleet, "relay", identity.RoleRelay).Accept(t.Context(), listener, Handler{
		Serve: func(conn *Conn, frame []byte) {
			accepted <- conn
			_ = conn.Send(LaneSync, frame)
			<-t.Context().Done()
		},
		Fail: func(string, error) {},
	})
	client := createEndpoint(t, fleet, "tablet", identity.RoleTablet)
	for id, expected := range map[uint16]string{1: "bbr", packetlink.FirstCubicOnlyID: "cubic"} {
		address, _ := packetlink.MapAddress(id, listener.Addr().String())
		dialed, err := exchangeFrame(t, client, address)
		if err != nil {
			t.Fatal(err)
		}
		for _, conn := range []*Conn{dialed, <-accepted} {
			var unsentLimit int
			err := controlSocket(conn.socket.Conn, func(descriptor uintptr) (err error) {
				unsentLimit, err = unix.GetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_NOTSENT_LOWAT)
				return err
			})
			if err != nil || conn.CongestionControl != expected || unsentLimit != maxUnsentBytes {
				t.Errorf("the connection to %s has %q, TCP_NOTSENT_LOWAT %d and error %v; expected %q and %d",
					conn.Peer.Name, conn.CongestionControl, unsentLimit, err, expected, maxUnsentBytes)
			}
		}
	}
}
