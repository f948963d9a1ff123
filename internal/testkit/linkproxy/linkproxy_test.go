package linkproxy

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"sync"
	"testing"
	"time"
)

// startEchoProxy returns a proxy in front of an echo server.
func startEchoProxy(tb testing.TB, settings Settings) *Proxy {
	tb.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		tb.Fatal(err)
	}
	go func() {
		for {
			socket, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer socket.Close()
				_, _ = io.Copy(struct{ io.Writer }{socket}, struct{ io.Reader }{socket})
			}()
		}
	}()
	proxy, err := Listen("127.0.0.1:0", listener.Addr().String(), settings)
	if err != nil {
		tb.Fatal(err)
	}
	tb.Cleanup(func() { _ = errors.Join(proxy.Close(), listener.Close()) })
	return proxy
}

// sendAndReceive sends data on a new connection and returns the whole echo.
func sendAndReceive(proxy *Proxy, data []byte) ([]byte, error) {
	socket, err := net.Dial("tcp", proxy.Address())
	if err != nil {
		return nil, err
	}
	defer socket.Close()
	_ = socket.SetDeadline(time.Now().Add(time.Minute))
	go func() {
		_, _ = socket.Write(data)
		_ = socket.(*net.TCPConn).CloseWrite()
	}()
	return io.ReadAll(socket)
}

func expectEcho(tb testing.TB, proxy *Proxy, byteCount int) {
	tb.Helper()
	data := make([]byte, byteCount)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	if echo, err := sendAndReceive(proxy, data); err != nil || !bytes.Equal(echo, data) {
		tb.Errorf("echo has %d bytes and error %v, expected the %d bytes sent", len(echo), err, byteCount)
	}
}

// openConnection returns a connection that has completed one round trip.
func openConnection(t *testing.T, proxy *Proxy) net.Conn {
	t.Helper()
	socket, err := net.Dial("tcp", proxy.Address())
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = socket.Close() })
	_, _ = socket.Write([]byte{1})
	if err := readByte(socket, time.Minute); err != nil {
		t.Fatal(err)
	}
	return socket
}

func readByte(socket net.Conn, timeout time.Duration) error {
	_ = socket.SetReadDeadline(time.Now().Add(timeout))
	_, err := socket.Read(make([]byte, 1))
	return err
}

func expectSilence(t *testing.T, socket net.Conn) {
	t.Helper()
	_, _ = socket.Write([]byte{1})
	if err := readByte(socket, 100*time.Millisecond); !errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("read returned %v, expected a timeout", err)
	}
}

func expectReset(t *testing.T, socket net.Conn) {
	t.Helper()
	if err := readByte(socket, time.Minute); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Fatalf("read returned %v, expected a reset", err)
	}
}

func TestForwardsAndCountsBytes(t *testing.T) {
	proxy := startEchoProxy(t, Settings{})
	var waitGroup sync.WaitGroup
	for range 20 {
		waitGroup.Go(func() { expectEcho(t, proxy, 1<<20) })
	}
	waitGroup.Wait()
	expected := Statistics{BytesToTarget: 20 << 20, BytesToClient: 20 << 20, ConnectionCount: 20}
	if actual := proxy.Statistics(); actual != expected {
		t.Fatalf("statistics = %+v, expected %+v", actual, expected)
	}
}

// The timing tests assert lower bounds only, which load cannot violate.
func TestFirstEchoPaysTwoRoundTrips(t *testing.T) {
	proxy := startEchoProxy(t, Settings{Delay: 50 * time.Millisecond})
	start := time.Now()
	openConnection(t, proxy)
	if elapsed := time.Since(start); elapsed < 200*time.Millisecond {
		t.Fatalf("first echo took %v, expected at least 200ms", elapsed)
	}
}

func TestConnectionsShareRateLimit(t *testing.T) {
	proxy := startEchoProxy(t, Settings{BitsPerSecond: 8e6})
	start := time.Now()
	var waitGroup sync.WaitGroup
	for range 3 {
		waitGroup.Go(func() { expectEcho(t, proxy, 100_000) })
	}
	waitGroup.Wait()
	if elapsed := time.Since(start); elapsed < 300*time.Millisecond {
		t.Fatalf("300 kB at 1 MB/s took %v", elapsed)
	}
}

func TestFullQueueBlocksSender(t *testing.T) {
	socket := openConnection(t, startEchoProxy(t, Settings{BitsPerSecond: 1e5}))
	_ = socket.SetWriteDeadline(time.Now().Add(300 * time.Millisecond))
	if byteCount, err := socket.Write(make([]byte, 16<<20)); err == nil {
		t.Fatalf("a 100 kbit/s link accepted %d bytes at once", byteCount)
	}
}

func TestStallLosesNothing(t *testing.T) {
	proxy := startEchoProxy(t, Settings{})
	socket := openConnection(t, proxy)
	proxy.SetSettings(Settings{Stall: true})
	expectSilence(t, socket)
	proxy.SetSettings(Settings{})
	if err := readByte(socket, time.Minute); err != nil {
		t.Fatal(err)
	}
}

func TestBlackholedConnectionStaysSilent(t *testing.T) {
	proxy := startEchoProxy(t, Settings{})
	socket := openConnection(t, proxy)
	proxy.SetSettings(Settings{Blackhole: true})
	expectSilence(t, socket)
	proxy.SetSettings(Settings{})
	expectSilence(t, socket)
	expectEcho(t, proxy, 100)
}

func TestRefuseResetsNewConnections(t *testing.T) {
	proxy := startEchoProxy(t, Settings{Refuse: true})
	if echo, _ := sendAndReceive(proxy, []byte{1}); len(echo) != 0 || proxy.Statistics() != (Statistics{}) {
		t.Fatalf("echo = %v, statistics = %+v, expected neither", echo, proxy.Statistics())
	}
}

func TestCutResetsOpenConnections(t *testing.T) {
	proxy := startEchoProxy(t, Settings{})
	socket := openConnection(t, proxy)
	proxy.Cut()
	expectReset(t, socket)
	socket = openConnection(t, proxy)
	proxy.UpdateSettings(func(settings *Settings) { settings.CutAfter = time.Millisecond })
	expectReset(t, socket)
	if cutCount := proxy.Statistics().CutCount; cutCount != 2 {
		t.Fatalf("CutCount = %d, expected 2", cutCount)
	}
}

func TestCutAfterBytes(t *testing.T) {
	proxy := startEchoProxy(t, Settings{CutAfterBytes: 50_000})
	_, _ = sendAndReceive(proxy, make([]byte, 1<<20))
	statistics := proxy.Statistics()
	if total := statistics.BytesToClient + statistics.BytesToTarget; total == 0 || total > 50_000 || statistics.CutCount != 1 {
		t.Fatalf("statistics = %+v, expected one cut after at most 50000 bytes", statistics)
	}
}

func BenchmarkThroughput(b *testing.B) {
	socket, err := net.Dial("tcp", startEchoProxy(b, Settings{}).Address())
	if err != nil {
		b.Fatal(err)
	}
	defer socket.Close()
	go func() { _, _ = io.Copy(io.Discard, socket) }()
	data := make([]byte, 1<<20)
	b.SetBytes(int64(len(data)))
	for b.Loop() {
		if _, err := socket.Write(data); err != nil {
			b.Fatal(err)
		}
	}
}
