package mobile

import (
	"errors"
	"net"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/identity/identitytest"
)

// mappingDialer connects to the value of each address, and blocks on any other until release is closed.
type mappingDialer struct {
	addresses map[string]string
	release   chan struct{}
	// sockets receives a duplicate of each connected socket while it has room.
	sockets chan *os.File
}

func (d mappingDialer) Dial(address string, timeoutMilliseconds int64) (int32, error) {
	if d.addresses[address] == "" || timeoutMilliseconds <= 0 {
		<-d.release
		return -1, errors.New("no route")
	}
	socket := mustSucceed(net.Dial("tcp", d.addresses[address]))
	defer socket.Close()
	file := mustSucceed(socket.(*net.TCPConn).File())
	descriptor, err := syscall.Dup(int(file.Fd()))
	select {
	case d.sockets <- file:
	default:
		_ = file.Close()
	}
	return int32(descriptor), err
}

func TestDialerOpensTheConnections(t *testing.T) {
	t.Setenv("NO_PROXY", "*")
	fleet := identitytest.NewFleet(t)
	relayOptions := dagkv.Options{DataDirectory: t.TempDir(), CredentialsFile: fleet.Enroll(t, "relay", identity.RoleRelay), ListenAddress: "127.0.0.1:0", DisableDiscovery: true}
	if err := dagkv.Init(relayOptions.DataDirectory, relayOptions.CredentialsFile); err != nil {
		t.Fatal(err)
	}
	relay := mustSucceed(dagkv.Open(relayOptions))
	defer relay.Close()
	dialer := mappingDialer{map[string]string{"relay.test:7420": relay.Address()}, make(chan struct{}), make(chan *os.File, 1)}
	defer close(dialer.release)
	options := &Options{DataDirectory: t.TempDir(), CredentialsFile: fleet.Enroll(t, "tablet", identity.RoleTablet), DisableDiscovery: true, Dialer: dialer}
	options.AddPeer("relay.test:7420")
	options.AddPeer("blocked.test:7420")
	tablet := mustSucceed(Open(options))
	// Close must not wait for the blocked dial.
	defer tablet.Close()
	if err := tablet.WaitForBlock(string(mustSucceed(relay.Put(t.Context(), "key", nil)).Block), 120_000); err != nil {
		t.Fatal(err)
	}
	if status := mustSucceed(tablet.GetStatusJSON()); !strings.Contains(status, `"congestion_control":"`) {
		t.Errorf("the status names no congestion control: %s", status)
	}
	socket := <-dialer.sockets
	defer socket.Close()
	if err := mustSucceed(socket.SyscallConn()).Control(func(descriptor uintptr) {
		if mustSucceed(syscall.GetsockoptInt(int(descriptor), syscall.SOL_SOCKET, syscall.SO_KEEPALIVE)) != 0 {
			t.Error("the app's socket sends TCP keepalives")
		}
	}); err != nil {
		t.Fatal(err)
	}
}

// recordingDialer reports the address of each dial, and fails it.
type recordingDialer chan string

func (d recordingDialer) Dial(address string, _ int64) (int32, error) {
	select {
	case d <- address:
	default:
	}
	return -1, errors.New("no route")
}

func TestProxyChangesOnARunningNode(t *testing.T) {
	t.Setenv("NO_PROXY", "unused.test")
	dialer := make(recordingDialer, 1)
	options := &Options{
		DataDirectory: t.TempDir(), CredentialsFile: identitytest.NewFleet(t).Enroll(t, "tablet", identity.RoleTablet),
		DisableDiscovery: true, Dialer: dialer, ProxyURL: "http://first.test:3128", TrustedRoots: "not PEM",
	}
	options.AddPeer("relay.test:7420")
	if _, err := Open(options); !errors.Is(err, dagkv.ErrInvalid) {
		t.Fatalf("Open with malformed roots = %v, expected ErrInvalid", err)
	}
	options.TrustedRoots = ""
	tablet := mustSucceed(Open(options))
	defer tablet.Close()
	if err := tablet.SetProxyURL("socks5://other.test"); !errors.Is(err, dagkv.ErrInvalid) || <-dialer != "first.test:3128" {
		t.Fatalf("an invalid proxy gave %v, expected ErrInvalid and dials of the first proxy", err)
	}
	if err := tablet.SetProxyURL("http://second.test:3128"); err != nil {
		t.Fatal(err)
	}
	for timeout := time.After(time.Minute); ; {
		select {
		case address := <-dialer:
			if address == "second.test:3128" {
				return
			}
		case <-timeout:
			t.Fatal("the node has not dialed the second proxy")
		}
	}
}
