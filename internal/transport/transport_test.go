package transport

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/identity/identitytest"
)

func createEndpoint(t *testing.T, fleet *identitytest.Fleet, name string, role identity.Role) *Endpoint {
	t.Helper()
	return NewEndpoint(identitytest.LoadCredentials(t, fleet.Enroll(t, name, role)), &identity.RevocationSet{}, time.Now)
}

// startEchoServer returns the server's address and its handshake failures.
func startEchoServer(t *testing.T, endpoint *Endpoint) (string, <-chan error) {
	t.Helper()
	listener, err := Listen(t.Context(), "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	return listener.Addr().String(), serveEcho(t, endpoint, listener)
}

func serveEcho(t *testing.T, endpoint *Endpoint, listener net.Listener) <-chan error {
	t.Helper()
	failures := make(chan error, maxPendingConnections)
	var group sync.WaitGroup
	t.Cleanup(group.Wait)
	group.Go(func() {
		endpoint.Accept(t.Context(), listener, Handler{
			Serve: func(conn *Conn, frame []byte) {
				for err := error(nil); err == nil && conn.Send(LaneSync, frame) == nil; {
					_, frame, err = conn.Receive()
				}
			},
			Fail: func(_ string, err error) { failures <- err },
		})
	})
	return failures
}

func exchangeFrame(t *testing.T, client *Endpoint, address string) (*Conn, error) {
	t.Helper()
	conn, err := client.Dial(t.Context(), address, time.Minute)
	if err != nil {
		return nil, err
	}
	t.Cleanup(func() { _ = conn.Close() })
	if err := conn.Send(LaneSync, []byte("x")); err != nil {
		return nil, err
	}
	_, _, err = conn.Receive()
	return conn, err
}

func TestHandshakeAndFrameOverhead(t *testing.T) {
	fleet := identitytest.NewFleet(t)
	address, _ := startEchoServer(t, createEndpoint(t, fleet, "relay-01", identity.RoleRelay))
	client := createEndpoint(t, fleet, "tablet-0001", identity.RoleTablet)
	for _, resumed := range []bool{false, true} {
		conn, err := exchangeFrame(t, client, address)
		if err != nil {
			t.Fatal(err)
		}
		if conn.Peer.Name != "relay-01" || conn.Peer.Role != identity.RoleRelay || conn.secure.ConnectionState().DidResume != resumed {
			t.Errorf("peer is %q (%s); expected relay-01 with resumed=%v", conn.Peer.Name, conn.Peer.Role, resumed)
		}
		received, sent := conn.ByteCounts()
		t.Logf("resumed=%v: received %d bytes, sent %d", resumed, received, sent)
		if received+sent > 2000 {
			t.Errorf("handshake took %d bytes; the limit is 2000", received+sent)
		}
		if err := conn.Send(LaneSync, make([]byte, 9), make([]byte, 9)); err != nil {
			t.Fatal(err)
		}
		if _, total := conn.ByteCounts(); total-sent != 22+2*10 {
			t.Errorf("two 9-byte frames took %d bytes; expected 42", total-sent)
		}
	}
}

func TestFrameSizeLimit(t *testing.T) {
	fleet := identitytest.NewFleet(t)
	address, _ := startEchoServer(t, createEndpoint(t, fleet, "relay", identity.RoleRelay))
	conn, err := exchangeFrame(t, createEndpoint(t, fleet, "tablet", identity.RoleTablet), address)
	if err != nil {
		t.Fatal(err)
	}
	if err := conn.Send(LaneSync, []byte("unsent"), make([]byte, MaxFrameBytes+1)); !errors.Is(err, ErrFrameTooLarge) {
		t.Fatalf("Send above the limit returned %v", err)
	}
	for _, length := range []int{0, 31, 32, writeBufferBytes, MaxFrameBytes} {
		expected := bytes.Repeat([]byte{7}, length)
		if err := conn.Send(LaneSync, expected); err != nil {
			t.Fatal(err)
		}
		if _, frame, err := conn.Receive(); err != nil || !bytes.Equal(frame, expected) {
			t.Fatalf("received %d bytes, %v; expected %d bytes", len(frame), err, length)
		}
	}
}

func TestRevocationAppliesToResumedSessions(t *testing.T) {
	for _, revokedName := range []string{"tablet", "relay"} {
		fleet := identitytest.NewFleet(t)
		server, client := createEndpoint(t, fleet, "relay", identity.RoleRelay), createEndpoint(t, fleet, "tablet", identity.RoleTablet)
		address, failures := startEchoServer(t, server)
		if _, err := exchangeFrame(t, client, address); err != nil {
			t.Fatal(err)
		}
		revocations, err := server.credentials.DecodeRevocations(fleet.Revoke(t, revokedName))
		if err != nil {
			t.Fatal(err)
		}
		for _, endpoint := range []*Endpoint{server, client} {
			if _, err := endpoint.revocations.Add(revocations[0]); err != nil {
				t.Fatal(err)
			}
		}
		_, revokedError := exchangeFrame(t, client, address)
		verifierError := <-failures
		if revokedName == "relay" {
			revokedError, verifierError = verifierError, revokedError
		}
		if !errors.Is(verifierError, identity.ErrRevoked) || revokedError == nil {
			t.Errorf("revoked %s: verifier got %v, revoked device got %v", revokedName, verifierError, revokedError)
		}
	}
}

func TestRefusalNamesItsCause(t *testing.T) {
	const year = 365 * 24 * time.Hour
	offsetClock := func(offset time.Duration) func() time.Time {
		return func() time.Time { return time.Now().Add(offset) }
	}
	for name, test := range map[string]struct {
		prepare                  func(server, client *Endpoint)
		clientError, serverError string
	}{
		"tablet clock in the past":   {prepare: func(_, client *Endpoint) { client.now = offsetClock(-50 * year) }},
		"tablet clock in the future": {prepare: func(_, client *Endpoint) { client.now = offsetClock(50 * year) }},
		"relay clock in the past":    {prepare: func(server, _ *Endpoint) { server.now = offsetClock(-50 * year) }},
		"relay clock in the future": {
			prepare:     func(server, _ *Endpoint) { server.now = offsetClock(3 * year) },
			clientError: "peer's clock is past the expiry time", serverError: `the clock of "relay" reads`,
		},
		"protocol version": {
			prepare:     func(_, client *Endpoint) { client.protocols = []string{"dagkv/0"} },
			clientError: "upgrade the older", serverError: "upgrade the older",
		},
		"other fleet": {
			prepare: func(server, _ *Endpoint) {
				server.credentials = createEndpoint(t, identitytest.NewFleet(t), "relay", identity.RoleRelay).credentials
			},
			clientError: "not signed by this fleet's CA", serverError: "another fleet",
		},
	} {
		t.Run(name, func(t *testing.T) {
			fleet := identitytest.NewFleet(t)
			server, client := createEndpoint(t, fleet, "relay", identity.RoleRelay), createEndpoint(t, fleet, "tablet", identity.RoleTablet)
			test.prepare(server, client)
			address, failures := startEchoServer(t, server)
			_, err := exchangeFrame(t, client, address)
			if test.clientError == "" {
				if err != nil {
					t.Fatal(err)
				}
				return
			}
			if err == nil || !strings.Contains(err.Error(), test.clientError) {
				t.Fatalf("client error is %v; expected %q", err, test.clientError)
			}
			if err := <-failures; !strings.Contains(err.Error(), test.serverError) {
				t.Errorf("server error is %v; expected %q", err, test.serverError)
			}
		})
	}
}

func TestOutdatedClientIsToldToUpgradeAndIsIdentified(t *testing.T) {
	fleet := identitytest.NewFleet(t)
	address, failures := startEchoServer(t, createEndpoint(t, fleet, "relay", identity.RoleRelay))
	client := createEndpoint(t, fleet, "tablet", identity.RoleTablet)
	client.protocols = []string{"dagkv/4"}
	var names []string
	mismatchCount := 0
	for range outdatedIdentificationPeriod {
		if _, err := exchangeFrame(t, client, address); err == nil {
			t.Fatal("the client with an earlier protocol was served")
		} else if errors.Is(err, ErrProtocolMismatch) {
			mismatchCount++
		}
		if outdated, ok := errors.AsType[*OutdatedClientError](<-failures); ok {
			names = append(names, outdated.Peer.Name)
		}
	}
	if len(names) != 1 || names[0] != "tablet" || mismatchCount != outdatedIdentificationPeriod-1 {
		t.Errorf("the server has identified %v, and the client was told to upgrade %d times", names, mismatchCount)
	}
}

func TestSilentSocketsTakeNoHandshakeSlot(t *testing.T) {
	fleet := identitytest.NewFleet(t)
	address, failures := startEchoServer(t, createEndpoint(t, fleet, "relay", identity.RoleRelay))
	for range maxConcurrentHandshakes + 1 {
		socket, err := new(net.Dialer).DialContext(context.Background(), "tcp", address)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { _ = socket.Close() })
	}
	if _, err := exchangeFrame(t, createEndpoint(t, fleet, "tablet", identity.RoleTablet), address); err != nil {
		t.Fatal(err)
	}
	if len(failures) > 0 {
		t.Errorf("the client was admitted only after another socket failed: %v", <-failures)
	}
}

func TestReconnectStormIsAdmitted(t *testing.T) {
	fleet := identitytest.NewFleet(t)
	address, _ := startEchoServer(t, createEndpoint(t, fleet, "relay", identity.RoleRelay))
	client := createEndpoint(t, fleet, "tablet", identity.RoleTablet)
	var group sync.WaitGroup
	for range 2 * maxConcurrentHandshakes {
		group.Go(func() {
			if _, err := exchangeFrame(t, client, address); err != nil {
				t.Error(err)
			}
		})
	}
	group.Wait()
}

func FuzzReadFrame(f *testing.F) {
	f.Add([]byte{2<<laneBits | 1, 'a', 'b'})
	f.Add([]byte{2 << laneBits})
	f.Add(bytes.Repeat([]byte{0xff}, 11))
	f.Add([]byte{0xff, 0xff, 0x7f})
	f.Fuzz(func(t *testing.T, input []byte) {
		lane, payload, err := readFrame(bufio.NewReader(bytes.NewReader(input)))
		if errors.Is(err, io.EOF) != (len(input) == 0) {
			t.Fatalf("input of %d bytes gave %v", len(input), err)
		}
		if err != nil {
			return
		}
		var encoded bytes.Buffer
		writer := bufio.NewWriter(&encoded)
		writeFrame(writer, lane, payload)
		if err := writer.Flush(); err != nil {
			t.Fatal(err)
		}
		secondLane, secondPayload, err := readFrame(bufio.NewReader(&encoded))
		if err != nil || secondLane != lane || !bytes.Equal(secondPayload, payload) || len(payload) > MaxFrameBytes {
			t.Fatalf("frame of %d bytes on lane %d does not survive a round trip: %v", len(payload), lane, err)
		}
	})
}
