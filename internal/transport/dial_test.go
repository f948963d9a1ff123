package transport

import (
	"context"
	"crypto/tls"
	"io"
	"net"
	"os"
	"testing"
	"testing/synctest"
	"time"

	"github.com/miekg/dns"

	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/identity/identitytest"
)

// newDelayedResolver answers every A query with ips, after delay.
func newDelayedResolver(delay time.Duration, ips ...string) *net.Resolver {
	return &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		client, server := net.Pipe()
		go func() {
			stream := dns.Conn{Conn: server}
			defer func() { _ = stream.Close() }()
			query, err := stream.ReadMsg()
			if err != nil {
				return
			}
			reply := new(dns.Msg).SetReply(query)
			reply.RecursionAvailable = true
			for _, ip := range ips {
				if question := query.Question[0]; question.Qtype == dns.TypeA {
					reply.Answer = append(reply.Answer, &dns.A{Hdr: dns.RR_Header{Name: question.Name, Rrtype: dns.TypeA, Class: dns.ClassINET}, A: net.ParseIP(ip)})
				}
			}
			time.Sleep(delay)
			_ = stream.WriteMsg(reply)
		}()
		return client, nil
	}}
}

func TestConnectTimeoutStartsAfterResolution(t *testing.T) {
	t.Parallel()
	const connectTimeout = time.Second
	fleet := identitytest.NewFleet(t)
	address, _ := startEchoServer(t, createEndpoint(t, fleet, "relay", identity.RoleRelay))
	_, port, _ := net.SplitHostPort(address)
	client := createEndpoint(t, fleet, "tablet", identity.RoleTablet)
	// Nothing listens on the first address.
	client.resolver = newDelayedResolver(connectTimeout*3/2, "127.0.0.2", "127.0.0.1")
	socket, err := client.dialTCP(t.Context(), "relay.test.:"+port, connectTimeout)
	if err != nil {
		t.Fatal(err)
	}
	_ = socket.Close()
}

func TestDialPrefersTheAddressWhoseConnectionWorked(t *testing.T) {
	t.Parallel()
	first, err := Listen(t.Context(), "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer first.Close()
	_, port, _ := net.SplitHostPort(first.Addr().String())
	second, err := Listen(t.Context(), "127.0.0.2:"+port)
	if err != nil {
		t.Skipf("the system has no second loopback address: %v", err)
	}
	defer second.Close()
	client := createEndpoint(t, identitytest.NewFleet(t), "tablet", identity.RoleTablet)
	client.resolver = newDelayedResolver(0, "127.0.0.1", "127.0.0.2")
	previous := ""
	for index, step := range []struct {
		isSameAddress bool
		receivedBytes uint64
		err           error
	}{
		{false, 0, io.EOF},
		{false, provenBytes, io.EOF},
		{true, provenBytes, nil},
		{true, provenBytes, os.ErrDeadlineExceeded},
		{false, provenBytes - 1, io.EOF},
		{false, 0, nil},
	} {
		socket, err := client.dialTCP(t.Context(), "relay.test.:"+port, time.Minute)
		if err != nil {
			t.Fatal(err)
		}
		conn, _ := client.prepareConn(socket)
		if (conn.RemoteAddress() == previous) != step.isSameAddress {
			t.Fatalf("dial %d used %s after %s, expected isSameAddress=%v", index, conn.RemoteAddress(), previous, step.isSameAddress)
		}
		previous = conn.RemoteAddress()
		conn.socket.own.received.Store(step.receivedBytes)
		_ = conn.Close()
		conn.RecordEnd(step.err)
	}
}

// forwardSlowly copies up to 2,000 bytes at a time, each after delay.
func forwardSlowly(source, sink net.Conn, delay time.Duration) {
	defer func() { _ = sink.Close() }()
	for buffer := make([]byte, 2000); ; {
		count, err := source.Read(buffer)
		if err != nil {
			return
		}
		time.Sleep(delay)
		if _, err := sink.Write(buffer[:count]); err != nil {
			return
		}
	}
}

func TestServerAcceptsSlowClientAndReportsPartialFrames(t *testing.T) {
	fleet := identitytest.NewFleet(t)
	client, server := createEndpoint(t, fleet, "tablet", identity.RoleTablet), createEndpoint(t, fleet, "relay", identity.RoleRelay)
	now := time.Now()
	client.now, server.now = func() time.Time { return now }, func() time.Time { return now }
	synctest.Test(t, func(t *testing.T) {
		const delay = busyHandshakeTimeout
		clientSocket, near := net.Pipe()
		far, serverSocket := net.Pipe()
		go forwardSlowly(near, far, delay)
		go forwardSlowly(far, near, delay)
		go func() {
			sender, config := client.prepareConn(clientSocket)
			sender.secure = tls.Client(sender.socket, config)
			_ = sender.Send(LaneSync, []byte("first"))
			_ = sender.Send(LaneSync, make([]byte, 10_000))
			_ = sender.Close()
		}()
		slots := make(semaphore, 1)
		// The ClientHello takes silenceTimeout, so this is the client's second attempt, as in TestRetryMayDelayItsFirstMessage.
		var slow slowHosts
		slow.recordTimeout(serverSocket.RemoteAddr())
		firstMessageTimeout, timeout := slow.chooseTimeouts(serverSocket.RemoteAddr(), 1)
		conn, _, err := server.authenticateClient(t.Context(), serverSocket, false, slots, firstMessageTimeout, timeout)
		if err != nil || len(slots) > 0 {
			t.Fatalf("the handshake returned %v and holds %d slots", err, len(slots))
		}
		if roundTrip := conn.GetHandshakeRoundTrip(); roundTrip != 2*delay {
			t.Errorf("the handshake's round trip is %v; expected %v", roundTrip, 2*delay)
		}
		go func() { _, _, _ = conn.Receive() }()
		time.Sleep(3*delay + delay/2)
		if at, isMidFrame := conn.GetLastRead(); time.Since(at) != delay/2 || !isMidFrame {
			t.Errorf("the last read was %v ago with isMidFrame=%v; expected %v and true", time.Since(at), isMidFrame, delay/2)
		}
		time.Sleep(10 * delay)
		if _, isMidFrame := conn.GetLastRead(); isMidFrame {
			t.Error("isMidFrame is set after a complete frame")
		}
	})
}
