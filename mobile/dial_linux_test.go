package mobile

import (
	"errors"
	"net"
	"strings"
	"syscall"
	"testing"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/identity/identitytest"
)

// mappingDialer connects to the value of each address, and blocks on any other until release is closed.
type mappingDialer struct {
	addresses map[string]string
	release   chan struct{}
}

func (d mappingDialer) Dial(address string, timeoutMilliseconds int64) (int32, error) {
	if d.addresses[address] == "" || timeoutMilliseconds <= 0 {
		<-d.release
		return -1, errors.New("no route")
	}
	socket := mustSucceed(net.Dial("tcp", d.addresses[address]))
	defer socket.Close()
	file := mustSucceed(socket.(*net.TCPConn).File())
	defer file.Close()
	descriptor, err := syscall.Dup(int(file.Fd()))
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
	dialer := mappingDialer{map[string]string{"relay.test:7420": relay.Address()}, make(chan struct{})}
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
}
