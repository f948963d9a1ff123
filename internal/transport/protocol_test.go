package transport

import (
	"testing"

	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/identity/identitytest"
)

func TestEndsAgreeOnTheNewestCommonProtocol(t *testing.T) {
	fleet := identitytest.NewFleet(t)
	for olderEnd, expected := range map[string]string{"none": "dagkv/2", "client": "dagkv/1", "server": "dagkv/1"} {
		ends := map[string]*Endpoint{
			"server": createEndpoint(t, fleet, "relay", identity.RoleRelay),
			"client": createEndpoint(t, fleet, "tablet", identity.RoleTablet),
		}
		if older := ends[olderEnd]; older != nil {
			older.protocols = []string{"dagkv/1"}
		}
		address, _ := startEchoServer(t, ends["server"])
		conn, err := ends["client"].Dial(t.Context(), address)
		if err != nil {
			t.Fatalf("older end %s: %v", olderEnd, err)
		}
		if _ = conn.Close(); conn.Protocol != expected {
			t.Errorf("older end %s: the protocol is %q, expected %q", olderEnd, conn.Protocol, expected)
		}
	}
}
