package overlay

import (
	"errors"
	"net"
	"net/netip"
	"os"
	"testing"

	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/testkit/knownfault"
)

func TestKnownFaultTabletForgetsARevocationThatIsDestroyedInBothCopies(t *testing.T) {
	t.Parallel()
	fleet := newTestFleet(t)
	tablet := fleet.startNode("tablet", identity.RoleTablet)
	requireNoError(t, tablet.AddRevocation(fleet.revokeNames("stolen")))
	tablet.stop(t)
	for _, path := range listRevocationFiles(t, tablet) {
		editFile(t, path, func(content []byte) []byte { return make([]byte, len(content)) })
	}
	knownfault.ExpectFailure(t, tablet.start(t).IsRevoked("stolen"), "the tablet admits a revoked device")
}

// Directories at the paths of the first copy and the reserve leave nothing on the disk, as a hanging disk does.
func TestKnownFaultRestartForgetsARevocationAfterEveryWriteFailed(t *testing.T) {
	t.Parallel()
	fleet := newTestFleet(t)
	relay := fleet.startNode("relay", identity.RoleRelay)
	endFault, reservePath := failRevocationSaves(t, relay), relay.getStatePath(reserveFileName)
	requireNoError(t, errors.Join(os.Remove(reservePath), os.Mkdir(reservePath, 0o700)))
	if err := relay.AddRevocation(fleet.revokeNames("stolen")); err == nil || !relay.IsRevoked("stolen") {
		t.Fatalf("AddRevocation = %v and IsRevoked = %t, expected a failed save and true", err, relay.IsRevoked("stolen"))
	}
	relay.stop(t)
	endFault()
	requireNoError(t, os.Remove(reservePath))
	knownfault.ExpectFailure(t, relay.start(t).IsRevoked("stolen"), "the relay admits a revoked device")
}

func TestKnownFaultMDNSIgnoresIPv6Networks(t *testing.T) {
	t.Parallel()
	tablet := newTestFleet(t).startNode("tablet", identity.RoleTablet)
	tablet.SetLocalNetworks([]LocalNetwork{{1, netip.MustParsePrefix("2001:db8::1/64")}})
	knownfault.ExpectFailure(t, len(tablet.listMDNSNetworks(net.IPv6unspecified)) > 0, "mDNS neither queries nor answers on an IPv6-only network")
}

func TestKnownFaultUpgradeDropsARevocationWithTwoWrongCharacters(t *testing.T) {
	t.Parallel()
	fleet := newTestFleet(t)
	raw := identity.SplitRevocations(fleet.revokeNames("stolen"))[0] // It precedes the relay's enrolment, as one of an earlier CA does.
	relay := fleet.startNode("relay", identity.RoleRelay)
	relay.stop(t)
	raw[20], raw[30] = raw[20]^1, raw[30]^1
	requireNoError(t, removeFile(relay.getStatePath(signerFileName), nil))
	requireNoError(t, identity.WriteSecret(relay.getStatePath(RevocationFileName), identity.EncodeRevocations(identity.Revocation{Raw: raw})))
	knownfault.ExpectFailure(t, relay.start(t).IsRevoked("stolen"), "the relay admits a revoked device")
}
