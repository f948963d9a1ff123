package transport

import (
	"net/netip"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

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

func TestAcknowledgmentsCountOnlyBehindALongQueue(t *testing.T) {
	t.Parallel()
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
	direct, _ := startEchoServer(t, createEndpoint(t, fleet, "relay", identity.RoleRelay))
	address, _ := packetlink.MapAddress(1, direct)
	conn, err := exchangeFrame(t, createEndpoint(t, fleet, "tablet", identity.RoleTablet), address)
	if err != nil {
		t.Fatal(err)
	}
	// Nothing calls Receive from here on, so only acknowledgments can advance the time.
	lastRead, _ := conn.GetLastRead()
	isAdvanced := func() bool {
		conn.SampleSocket()
		at, _ := conn.GetLastRead()
		return at.After(lastRead)
	}
	link.SetSettings(packetlink.Settings{RoundTrip: 20 * time.Millisecond})
	for ; time.Since(lastRead) < minQueuedSilence+500*time.Millisecond; time.Sleep(50 * time.Millisecond) {
		if err := conn.Send(LaneSync, make([]byte, 5000)); err != nil || isAdvanced() {
			t.Fatalf("acknowledgments counted on a sound link, or Send failed with %v", err)
		}
	}
	link.SetSettings(packetlink.Settings{Up: packetlink.Rate(32_000)})
	go conn.Send(LaneSync, make([]byte, MaxFrameBytes)) //nolint:errcheck // The end of the test interrupts it.
	for start := time.Now(); !isAdvanced(); time.Sleep(10 * time.Millisecond) {
		if time.Since(start) > time.Minute {
			t.Fatal("acknowledgments did not count behind a queue of seconds")
		}
	}
	link.Drop()
	lastRead = time.Now().Add(100 * time.Millisecond) // TCP's clock is coarse.
	if time.Sleep(time.Second); isAdvanced() {
		t.Error("the time advanced on a dead link")
	}
}
