package dagkv_test

import (
	"errors"
	"slices"
	"strings"
	"testing"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
)

// waitForDevice waits until relay lists a device of that name for which matches holds.
func waitForDevice(t *testing.T, relay *dagkv.Node, name, description string, matches func(dagkv.FleetDevice) bool) {
	t.Helper()
	waitUntil(t, name+" "+description, func() bool {
		devices, err := relay.Fleet()
		requireNoError(t, err)
		return slices.ContainsFunc(devices, func(device dagkv.FleetDevice) bool { return device.Name == name && matches(device) })
	})
}

func TestAnyRelayAnswersForTheWholeFleet(t *testing.T) {
	fleet := newTestFleet(t)
	first := fleet.openReady("first", identity.RoleRelay)
	second, tablet := fleet.openReady("second", identity.RoleRelay, first), fleet.openReady("tablet", identity.RoleTablet, first)
	if _, err := tablet.Fleet(); !errors.Is(err, dagkv.ErrNotRelay) {
		t.Errorf("Fleet on a tablet = %v, expected ErrNotRelay", err)
	}
	waitForDevice(t, second, "tablet", "is current", func(device dagkv.FleetDevice) bool {
		return device.IsConnected && device.Relay == "first" && device.Role == "tablet" && device.Version == dagkv.GetRelease() && device.Health == dagkv.HealthCurrent
	})
	requireNoError(t, tablet.Close())
	importChain(t, first, "later", 700)
	isBehind := func(device dagkv.FleetDevice) bool {
		return !device.IsConnected && device.LagBlocks == 700 && device.Relay == "first" && device.Health != dagkv.HealthCurrent
	}
	waitForDevice(t, second, "tablet", "is behind", isBehind)
	waitUntil(t, "the status of its relay shows the lag too", func() bool {
		return slices.ContainsFunc(first.Status().Peers, func(peer dagkv.PeerStatus) bool { return peer.Name == "tablet" && peer.LagBlocks == 700 })
	})

	requireSameState(t, first, second) // After the restart, the lag counts only this relay's blocks.
	requireNoError(t, errors.Join(first.Close(), second.Close()))
	second = fleet.openReady("second", identity.RoleRelay)
	waitForDevice(t, second, "tablet", "is listed after a restart", isBehind)
	waitForDevice(t, second, "first", "is disconnected", func(device dagkv.FleetDevice) bool { return !device.IsConnected && device.Role == "relay" })
	requireNoError(t, second.AddRevocation(fleet.authority.Revoke(t, "tablet")))
	waitForDevice(t, second, "tablet", "is revoked", func(device dagkv.FleetDevice) bool { return device.Health == dagkv.HealthRevoked })
}

func TestWipedDeviceNamesTheRelayThatItWaitsFor(t *testing.T) {
	fleet := newTestFleet(t)
	near := fleet.openReady("near", identity.RoleRelay)
	far := fleet.openReady("far", identity.RoleRelay, near)
	tablet := fleet.openReady("tablet", identity.RoleTablet, near)
	waitForDevice(t, near, "tablet", "is current", func(device dagkv.FleetDevice) bool { return device.Health == dagkv.HealthCurrent })
	requireNoError(t, errors.Join(far.Close(), tablet.Close()))
	options := fleet.options["tablet"]
	options.DataDirectory = t.TempDir()
	fleet.options["tablet"] = options

	tablet = fleet.open("tablet", identity.RoleTablet, near)
	var status dagkv.Status
	waitUntil(t, "the tablet waits for the lost relay", func() bool {
		status = tablet.Status()
		return status.WaitingForRelays && slices.Equal(status.AwaitedDevices, []string{"far"})
	})
	for _, expected := range []string{"waits for far", "Reconnect", "revoke", "new name", "dagkv force-ready"} {
		if text := status.Health.Message + status.Health.Action; !strings.Contains(text, expected) {
			t.Errorf("the health %q lacks %q", text, expected)
		}
	}
	waitForDevice(t, near, "tablet", "is joining, and waits for the lost relay", func(device dagkv.FleetDevice) bool {
		return device.Health == dagkv.HealthJoining && device.AwaitedCount == 1 && slices.Equal(device.AwaitedDevices, []string{"far"})
	})
	requireNoError(t, near.AddRevocation(fleet.authority.Revoke(t, "far")))
	requireNoError(t, tablet.WaitUntilReady(newTestContext(t)))
}

func TestFleetViewKeepsLostWritesUntilAcknowledged(t *testing.T) {
	fleet := newTestFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	requireNoError(t, fleet.openReady("tablet", identity.RoleTablet, relay).Close())
	tablet, value := fleet.open("tablet", identity.RoleTablet), makeRandomBytes(7, 1000)
	putValue(t, tablet, "lost", string(value))
	putValue(t, tablet, "later", "1")
	requireNoError(t, tablet.Close())
	fleet.destroyValue("tablet", value)
	tablet = fleet.openReady("tablet", identity.RoleTablet, relay)
	waitForDevice(t, relay, "tablet", "reports the loss", func(device dagkv.FleetDevice) bool { return device.Health == dagkv.HealthLostWrites })

	requireLossUntil := func(isConnected bool) {
		waitForDevice(t, relay, "tablet", "has changed its connection", func(device dagkv.FleetDevice) bool {
			if device.Health != dagkv.HealthLostWrites || device.Condition != dagkv.ConditionFault {
				t.Errorf("the fleet view has %+v, expected lost_writes and a fault", device)
			}
			return device.IsConnected == isConnected
		})
	}
	requireNoError(t, tablet.Close())
	requireLossUntil(false)
	// The first announcement of a run may be its only one.
	tablet = fleet.open("tablet", identity.RoleTablet, relay)
	requireLossUntil(true)
	requireNoError(t, tablet.AcknowledgeLoss())
	waitForDevice(t, relay, "tablet", "is current", func(device dagkv.FleetDevice) bool { return device.Health == dagkv.HealthCurrent })
}

func TestFleetListsATabletWithoutAGrantUntilItHasOne(t *testing.T) {
	fleet := newDatasetFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	other := fleet.openReady("other", identity.RoleRelay, relay)
	fleet.createDataset(dagkv.DefaultDataset, relay, other)
	north := fleet.createDataset("north", relay)
	fleet.open("tablet", identity.RoleTablet, relay)
	waitForDevice(t, other, "tablet", "has no grant", func(device dagkv.FleetDevice) bool {
		return device.Health == dagkv.HealthNoGrant && device.Condition == dagkv.ConditionBlocked
	})
	fleet.addGrant(relay, "tablet", "north")
	waitForDevice(t, north, "tablet", "is current", func(device dagkv.FleetDevice) bool { return device.Health == dagkv.HealthCurrent })
	devices, err := relay.Fleet()
	if err != nil || len(devices) != 2 {
		t.Fatalf("Fleet of the default dataset = %+v and %v, expected only the relays", devices, err)
	}
}
