package packetlink

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"os"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"
)

func connectEnds(t *testing.T, id uint16) (client, server *net.TCPConn) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	defer listener.Close()
	address, err := MapAddress(id, listener.Addr().String())
	requireNoError(t, err)
	dialed, err := net.Dial("tcp", address)
	requireNoError(t, err)
	accepted, err := listener.Accept()
	requireNoError(t, err)
	t.Cleanup(func() { _, _ = dialed.Close(), accepted.Close() })
	return dialed.(*net.TCPConn), accepted.(*net.TCPConn)
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func TestKernelTCPCrossesTheLink(t *testing.T) {
	if !EnterTestNamespace(t) {
		return
	}
	link := NewLink(Settings{}, 1)
	router, err := StartRouter(func(uint16, netip.AddrPort, netip.AddrPort) *Link { return link })
	requireNoError(t, err)
	defer router.Close()

	t.Run("loss", func(t *testing.T) {
		client, server := connectEnds(t, 1)
		link.SetSettings(Settings{Down: Rate(100e6), RoundTrip: 2 * time.Millisecond, Loss: 0.02})
		defer link.SetSettings(Settings{})
		expected := make([]byte, 1_000_001)
		_, _ = rand.NewChaCha8([32]byte{}).Read(expected)
		go func() {
			_, _ = server.Write(expected)
			_ = server.CloseWrite()
		}()
		received, err := io.ReadAll(client)
		statistics := link.Statistics()
		if err != nil || !bytes.Equal(received, expected) || statistics.PayloadBytes != [2]int64{Down: 1_000_001} || statistics.DroppedCount[Down] == 0 {
			t.Errorf("received %d bytes with error %v and statistics %+v; expected all bytes, counted once, despite losses", len(received), err, statistics)
		}
	})
	t.Run("cut", func(t *testing.T) {
		client, server := connectEnds(t, 1)
		link.Cut()
		for _, end := range []net.Conn{client, server} {
			if _, err := end.Read(make([]byte, 1)); !errors.Is(err, syscall.ECONNRESET) {
				t.Errorf("a read after the cut gave %v, expected a reset", err)
			}
		}
	})
	t.Run("drop", func(t *testing.T) {
		client, server := connectEnds(t, 1)
		link.Drop()
		_, err := client.Write([]byte("x"))
		requireNoError(t, errors.Join(err, server.SetReadDeadline(time.Now().Add(100*time.Millisecond))))
		if _, err := server.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("a read after the drop gave %v, expected silence", err)
		}
	})
	t.Run("congestion control", func(t *testing.T) {
		for _, id := range []uint16{1, FirstCubicOnlyID} {
			client, server := connectEnds(t, id)
			for _, end := range []*net.TCPConn{client, server} {
				raw, err := end.SyscallConn()
				requireNoError(t, err)
				requireNoError(t, raw.Control(func(descriptor uintptr) {
					name, _ := unix.GetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION)
					err := unix.SetsockoptString(int(descriptor), unix.IPPROTO_TCP, unix.TCP_CONGESTION, "reno")
					if name != "cubic" || (err != nil) != (id == FirstCubicOnlyID) {
						t.Errorf("id %d: the default is %q, and changing it gave %v", id, name, err)
					}
				}))
			}
		}
	})
}
