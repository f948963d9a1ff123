package dagkv_test

import (
	"bytes"
	"errors"
	"os"
	"strings"
	"testing"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/identity/identitytest"
)

func TestNewAuthorityKeepsTheDefaultDatasetClosed(t *testing.T) {
	fleet := newDatasetFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	putValue(t, relay, "secret", "value")
	putValue(t, fleet.createDataset("north", relay), "orders/1", "open")
	tablet, _ := fleet.openGranted("tablet", "north", relay)
	fleet.createDataset(dagkv.DefaultDataset, relay)
	waitForDatasets(t, tablet, "north:write")
	var backup bytes.Buffer
	requireNoError(t, errors.Join(relay.Backup(t.Context(), &backup), tablet.Close(), relay.Close()))

	fleet.authority = identitytest.NewFleet(t)
	for name, role := range map[string]identity.Role{"relay": identity.RoleRelay, "tablet": identity.RoleTablet} {
		options := fleet.options[name]
		options.CredentialsFile = fleet.authority.Enroll(t, name, role)
		fleet.options[name] = options
	}
	relay = fleet.open("relay", identity.RoleRelay)
	tablet = fleet.open("tablet", identity.RoleTablet, relay)
	if datasets := describeDatasets(relay) + "; " + describeDatasets(tablet); datasets != "default:leaving north:leaving; north:leaving" {
		t.Fatalf("the datasets are %q", datasets)
	}
	// The first statements of the new CA replace the saved ones.
	fleet.createDataset("north", relay)
	fleet.addGrant(relay, "tablet", "north")
	waitForDatasets(t, tablet, "north:write")
	requireNoError(t, relay.Close())
	relay = fleet.open("relay", identity.RoleRelay)
	waitForDatasets(t, relay, "north:write default:leaving")
	fleet.createDataset(dagkv.DefaultDataset, relay)
	waitForDatasets(t, relay, "default:write north:write")
	if record, err := relay.Get(t.Context(), "secret"); err != nil || string(record.Value) != "value" {
		t.Errorf("Get = %v, %v", record, err)
	}

	directory := fleet.options["relay"].DataDirectory
	requireNoError(t, errors.Join(relay.Close(), os.RemoveAll(directory), dagkv.Restore(directory, &backup)))
	requireNoError(t, tablet.Close())
	if datasets := describeDatasets(fleet.open("relay", identity.RoleRelay)); datasets != "default:leaving north:leaving" {
		t.Errorf("a relay that is restored from a backup of the old CA has the datasets %q", datasets)
	}
}

func TestFleetViewTellsLeavingFromRevocation(t *testing.T) {
	fleet := newDatasetFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	north := fleet.createDataset("north", relay)
	fleet.openGranted("tablet", "north", relay)
	fleet.addGrant(relay, "tablet", dagkv.DefaultDataset)
	waitForDevice(t, north, "tablet", "has left", func(device dagkv.FleetDevice) bool {
		return device.Health == dagkv.HealthLeft && device.Condition == dagkv.ConditionLeft
	})
}

func TestWriteGrantRecoversWhatOnlyAReaderHas(t *testing.T) {
	fleet := newDatasetFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	catalogue := fleet.createDataset("catalogue", relay)
	tablet := fleet.openReady("tablet", identity.RoleTablet, relay)
	fleet.addGrant(relay, "tablet", "catalogue:read")
	reader := waitForDataset(t, tablet, "catalogue")
	var backup bytes.Buffer
	requireNoError(t, relay.Backup(t.Context(), &backup))
	putValue(t, catalogue, "parts/1", "valve")
	waitForConvergence(t, catalogue, reader)
	directory := fleet.options["relay"].DataDirectory
	requireNoError(t, errors.Join(relay.Close(), os.RemoveAll(directory), dagkv.Restore(directory, &backup)))

	relay = fleet.open("relay", identity.RoleRelay)
	catalogue, err := relay.Dataset("catalogue")
	requireNoError(t, err)
	waitForDevice(t, catalogue, "tablet", "is connected", func(device dagkv.FleetDevice) bool { return device.IsConnected })
	_, err = catalogue.Get(t.Context(), "parts/1")
	requireErrorIs(t, err, dagkv.ErrNotReady)
	fleet.addGrant(relay, "tablet", "catalogue")
	requireNoError(t, catalogue.WaitUntilReady(newTestContext(t)))
	if record, err := catalogue.Get(t.Context(), "parts/1"); err != nil || string(record.Value) != "valve" {
		t.Errorf("Get = %v, %v", record, err)
	}
}

func TestRestoredTabletKeepsADatasetThatItHasLeftUntilAGrant(t *testing.T) {
	fleet := newDatasetFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	fleet.createDataset("north", relay)
	tablet, north := fleet.openGranted("tablet", "north", relay)
	requireNoError(t, tablet.SetSyncMode(dagkv.SyncOff))
	putValue(t, north, "unsent", "value")
	var backup bytes.Buffer
	requireNoError(t, errors.Join(tablet.Backup(t.Context(), &backup), tablet.SetSyncMode(dagkv.SyncFull)))
	fleet.addGrant(relay, "tablet")
	waitForDatasets(t, tablet, "default:write")
	waitUntil(t, "the relay has the departure", func() bool {
		devices, err := waitForDataset(t, relay, "north").Fleet()
		return err == nil && devices[len(devices)-1].Condition == dagkv.ConditionLeft
	})
	directory := fleet.options["tablet"].DataDirectory
	requireNoError(t, errors.Join(tablet.Close(), os.RemoveAll(directory), dagkv.Restore(directory, &backup)))

	tablet = fleet.open("tablet", identity.RoleTablet, relay)
	north, err := tablet.Dataset("north")
	requireNoError(t, err)
	waitUntil(t, "the status names the remedy", func() bool { return strings.Contains(north.Status().Health.Action, "no grant") })
	_, err = north.Get(t.Context(), "unsent")
	requireErrorIs(t, err, dagkv.ErrNotReady)
	fleet.addGrant(relay, "tablet", "north")
	requireNoError(t, north.WaitUntilReady(newTestContext(t)))
	fleet.addGrant(relay, "tablet")
	fleet.waitForErasure("tablet", "north")
}
