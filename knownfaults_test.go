package dagkv_test

import (
	"context"
	"errors"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/identity/identitytest"
	"github.com/norvane/dagkv/internal/testkit/knownfault"
)

// The relay "offline" is stopped from before the revocation until after the change of CA.
func TestKnownFaultNewAuthorityRevivesARelayWhoseRevocationWasMissed(t *testing.T) {
	fleet := newTestFleet(t)
	offline := fleet.openReady("offline", identity.RoleRelay)
	informed := fleet.openReady("informed", identity.RoleRelay, offline)
	retired := fleet.openReady("retired", identity.RoleRelay, offline, informed)
	tablet := fleet.openReady("tablet", identity.RoleTablet, offline)
	for _, name := range []string{"retired", "tablet"} {
		waitForDevice(t, offline, name, "is current", func(device dagkv.FleetDevice) bool { return device.Health == dagkv.HealthCurrent })
	}
	requireNoError(t, errors.Join(retired.Close(), tablet.Close(), offline.Close(), informed.AddRevocation(fleet.authority.Revoke(t, "retired")), informed.Close()))

	authority := identitytest.NewFleet(t)
	for name, role := range map[string]identity.Role{"offline": identity.RoleRelay, "informed": identity.RoleRelay, "tablet": identity.RoleTablet} {
		options := fleet.options[name]
		options.CredentialsFile = authority.Enroll(t, name, role)
		fleet.options[name] = options
	}
	requireNoError(t, os.RemoveAll(fleet.options["tablet"].DataDirectory))
	informed = fleet.openReady("informed", identity.RoleRelay)
	tablet = fleet.open("tablet", identity.RoleTablet, fleet.openReady("offline", identity.RoleRelay, informed))
	var status dagkv.Status
	waitUntil(t, "the tablet is ready or waits only for the revoked relay", func() bool {
		status = tablet.Status()
		return status.State == dagkv.StateReady || slices.Equal(status.AwaitedDevices, []string{"retired"})
	})
	knownfault.ExpectFailure(t, status.State == dagkv.StateReady, "a wiped tablet waits for a relay that the previous CA has revoked")
}

func TestKnownFaultPositionOfAForgottenVersionNeedsAPeer(t *testing.T) {
	fleet := newTestFleet(t)
	fleet.configure = enableSmallSnapshots
	relay := fleet.openReady("relay", identity.RoleRelay)
	written := putValue(t, relay, "key/00000", "open")
	overwriteKeys(t, relay, 1, 100, 5000)
	tablet := fleet.openReady("tablet", identity.RoleTablet, relay)
	if requireSameState(t, relay, tablet); !tablet.Status().HistoryIncomplete {
		t.Fatal("the tablet took no snapshot")
	}
	requireNoError(t, errors.Join(relay.Close(), tablet.Close()))
	tablet = fleet.open("tablet", identity.RoleTablet)
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	err := tablet.WaitForPosition(ctx, written.Position)
	if !errors.Is(err, context.DeadlineExceeded) {
		requireNoError(t, err)
	}
	knownfault.ExpectFailure(t, err == nil, "an offline tablet does not recognize the position of a write that over 16 later ones have replaced")
}
