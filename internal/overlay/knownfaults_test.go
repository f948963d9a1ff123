package overlay

import (
	"net"
	"net/netip"
	"testing"

	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/testkit/knownfault"
)

func TestKnownFaultMDNSIgnoresIPv6Networks(t *testing.T) {
	t.Parallel()
	tablet := newTestFleet(t).startNode("tablet", identity.RoleTablet)
	tablet.SetLocalNetworks([]LocalNetwork{{1, netip.MustParsePrefix("2001:db8::1/64")}})
	knownfault.ExpectFailure(t, len(tablet.listMDNSNetworks(net.IPv6unspecified)) > 0, "mDNS neither queries nor answers on an IPv6-only network")
}
