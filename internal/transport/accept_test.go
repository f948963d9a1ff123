package transport

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net"
	"runtime"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/identity/identitytest"
)

const upgradeHeader = "GET /sync HTTP/1.1\r\nHost: localhost\r\nUpgrade: websocket\r\nConnection: upgrade\r\n" +
	"Sec-WebSocket-Version: 13\r\nSec-WebSocket-Key: dGhlIHNhbXBsZSBub25jZQ==\r\n"

// runWithPipes runs test under synctest, with a function that opens an in-memory connection to a relay.
func runWithPipes(t *testing.T, isWebSocket bool, test func(t *testing.T, connect func() net.Conn)) {
	t.Helper()
	server := createEndpoint(t, identitytest.NewFleet(t), "relay", identity.RoleRelay)
	synctest.Test(t, func(t *testing.T) {
		sockets := make(chan net.Conn)
		var listener net.Listener = pipeListener{sockets: sockets}
		if isWebSocket {
			listener = webSocketListener{listener}
		}
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go server.Accept(ctx, listener, Handler{Serve: func(*Conn, []byte) {}, Fail: func(string, error) {}})
		test(t, func() net.Conn {
			clientSocket, serverSocket := net.Pipe()
			sockets <- serverSocket
			return clientSocket
		})
	})
}

// makeClientHello returns the first flight of a client that offers protocols.
func makeClientHello(protocols []string) []byte {
	clientSocket, serverSocket := net.Pipe()
	config := &tls.Config{MinVersion: tls.VersionTLS13, ServerName: "relay", NextProtos: protocols}
	go tls.Client(clientSocket, config).Handshake() //nolint:errcheck // It gets no answer.
	defer serverSocket.Close()
	buffer := make([]byte, 16<<10)
	count, _ := serverSocket.Read(buffer)
	return buffer[:count]
}

func measureLiveHeap() int64 {
	synctest.Wait()
	for range 3 { // Pools and finalizers need further collections.
		runtime.GC()
	}
	var stats runtime.MemStats
	runtime.ReadMemStats(&stats)
	return int64(stats.HeapAlloc)
}

func TestSilentSocketIsClosedAfterTenSeconds(t *testing.T) {
	for _, isWebSocket := range []bool{false, true} {
		runWithPipes(t, isWebSocket, func(t *testing.T, connect func() net.Conn) {
			startTime := time.Now()
			_, _ = io.Copy(io.Discard, connect())
			if elapsed := time.Since(startTime); elapsed != 10*time.Second {
				t.Errorf("isWebSocket=%v: the socket was closed after %v; expected 10s", isWebSocket, elapsed)
			}
		})
	}
}

func TestStalledHandshakeIsClosedAfterTenSeconds(t *testing.T) {
	for isWebSocket, message := range map[bool][]byte{false: makeClientHello([]string{Protocol}), true: []byte(upgradeHeader + "\r\n")} {
		runWithPipes(t, isWebSocket, func(t *testing.T, connect func() net.Conn) {
			socket, startTime := connect(), time.Now()
			_, _ = socket.Write(message)
			_, _ = io.Copy(io.Discard, socket)
			if elapsed := time.Since(startTime); elapsed != 10*time.Second {
				t.Errorf("isWebSocket=%v: the socket was closed after %v; expected 10s", isWebSocket, elapsed)
			}
		})
	}
}

func TestStalledHandshakesDoNotDelayOthers(t *testing.T) {
	runWithPipes(t, false, func(t *testing.T, connect func() net.Conn) {
		hello, startTime := makeClientHello([]string{Protocol}), time.Now()
		for range 2 * maxConcurrentHandshakes {
			socket := connect()
			_, _ = socket.Write(hello)
			if _, err := socket.Read(make([]byte, 16<<10)); err != nil {
				t.Fatal(err)
			}
		}
		if elapsed := time.Since(startTime); elapsed > 0 {
			t.Errorf("the last ClientHello was answered after %v; expected no wait", elapsed)
		}
	})
}

func TestLargeClientHelloIsRefused(t *testing.T) {
	runWithPipes(t, false, func(t *testing.T, connect func() net.Conn) {
		socket := connect()
		go socket.Write(makeClientHello(append(slices.Repeat([]string{"a"}, 4000), Protocol))) //nolint:errcheck // Read shows the result.
		if count, err := socket.Read(make([]byte, 16<<10)); !errors.Is(err, io.EOF) {
			t.Errorf("the server answered with %d bytes and %v; expected it to close the socket", count, err)
		}
	})
}

func TestUnfinishedUpgradeRequestHoldsLittleMemory(t *testing.T) {
	header := []byte(upgradeHeader + "Cookie: " + strings.Repeat("a", 20_000) + "\r\n")
	for index := 0; len(header) < 60_000; index++ {
		header = fmt.Appendf(header, "%x:\r\n", index)
	}
	runWithPipes(t, true, func(t *testing.T, connect func() net.Conn) {
		const socketCount, maxBytesPerSocket = 100, 32 << 10
		initialBytes := measureLiveHeap()
		var socket net.Conn
		for range socketCount {
			socket = connect()
			_, _ = socket.Write(header)
		}
		if growth := (measureLiveHeap() - initialBytes) / socketCount; growth > maxBytesPerSocket {
			t.Errorf("each socket holds %d bytes; the limit is %d", growth, maxBytesPerSocket)
		}
		_, _ = io.WriteString(socket, "\r\n")
		if response, _ := io.ReadAll(io.LimitReader(socket, 12)); string(response) != "HTTP/1.1 101" {
			t.Errorf("the complete request got %q; expected status 101", response)
		}
	})
}

func TestClosedWebSocketsAreCollected(t *testing.T) {
	runWithPipes(t, true, func(t *testing.T, connect func() net.Conn) {
		const socketCount, maxBytesPerSocket = 1000, 2 << 10
		initialBytes := measureLiveHeap()
		for range socketCount {
			socket := connect()
			_, _ = io.WriteString(socket, upgradeHeader+"\r\n")
			if _, err := socket.Read(make([]byte, 1000)); err != nil {
				t.Fatal(err)
			}
			_ = socket.Close()
		}
		time.Sleep(time.Hour)
		if growth := (measureLiveHeap() - initialBytes) / socketCount; growth > maxBytesPerSocket {
			t.Errorf("each closed WebSocket holds %d bytes; the limit is %d", growth, maxBytesPerSocket)
		}
	})
}

// A CONNECT proxy opens the socket one round trip before the first message of its client arrives.
func TestRetryMayDelayItsFirstMessage(t *testing.T) {
	const roundTrip = 30 * time.Second
	for isWebSocket, message := range map[bool][]byte{false: makeClientHello([]string{Protocol}), true: []byte(upgradeHeader + "\r\n")} {
		runWithPipes(t, isWebSocket, func(t *testing.T, connect func() net.Conn) {
			isAnswered := func() bool {
				socket := connect()
				defer socket.Close()
				time.Sleep(roundTrip)
				_, _ = socket.Write(message)
				_, err := socket.Read(make([]byte, 16<<10))
				return err == nil
			}
			for range 2 {
				if isFirstAnswered, isSecondAnswered := isAnswered(), isAnswered(); isFirstAnswered || !isSecondAnswered {
					t.Errorf("isWebSocket=%v: the attempts were answered: %v, %v; expected only the second", isWebSocket, isFirstAnswered, isSecondAnswered)
				}
				time.Sleep(2 * time.Hour)
			}
		})
	}
}
