package dagkv_test

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
)

func TestWaitUntilCurrentCoversEveryDataset(t *testing.T) {
	fleet := newDatasetFleet(t)
	office := fleet.openReady("office", identity.RoleRelay)
	depot := fleet.openReady("depot", identity.RoleRelay, office)
	fleet.createDataset("north", depot)
	fleet.createDataset(dagkv.DefaultDataset, office)
	fleet.enroll("tablet", identity.RoleTablet)
	fleet.addGrant(office, "tablet", dagkv.DefaultDataset, "north")
	tablet := fleet.open("tablet", identity.RoleTablet, office)
	requireNoError(t, tablet.WaitUntilCurrent(newTestContext(t)))
	north, err := tablet.Dataset("north")
	requireNoError(t, errors.Join(err, depot.Close()))
	putValue(t, north, "key", "value")
	requireNoError(t, tablet.WaitUntilDatasetCurrent(newTestContext(t)))
	expectTimeout(t, tablet.WaitUntilCurrent)

	depot = fleet.open("depot", identity.RoleRelay, tablet)
	tablet.NotifyNetworkChanged()
	requireNoError(t, tablet.WaitUntilCurrent(newTestContext(t)))
	requireValue(t, waitForDataset(t, depot, "north"), "key", "value")
}

func TestWaitUntilCurrentAwaitsTheFirstGrant(t *testing.T) {
	fleet := newDatasetFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	fleet.createDataset(dagkv.DefaultDataset, relay)
	putValue(t, fleet.createDataset("north", relay), "key", "value")
	tablet := fleet.open("tablet", identity.RoleTablet, relay)
	waitForDatasets(t, tablet, "")
	expectTimeout(t, tablet.WaitUntilCurrent)
	ctx, result := newTestContext(t), make(chan error)
	go func() { result <- tablet.WaitUntilCurrent(ctx) }()
	fleet.addGrant(relay, "tablet", "north")
	requireNoError(t, <-result)
	north, err := tablet.Dataset("north")
	requireNoError(t, err)
	requireValue(t, north, "key", "value")
}

func TestWaitUntilCurrentNeedsTheSecondRelay(t *testing.T) {
	fleet := newDatasetFleet(t)
	first := fleet.openReady("relay-1", identity.RoleRelay)
	second := fleet.openReady("relay-2", identity.RoleRelay, first)
	tablet := fleet.openReady("tablet", identity.RoleTablet, first)
	requireNoError(t, errors.Join(tablet.WaitUntilCurrent(newTestContext(t)), second.Close()))
	requireNoError(t, tablet.WaitForRelay(newTestContext(t), putValue(t, tablet, "key", "value").Block))
	expectTimeout(t, tablet.WaitUntilCurrent)
	second = fleet.open("relay-2", identity.RoleRelay, first)
	requireNoError(t, tablet.WaitUntilCurrent(newTestContext(t)))
	requireValue(t, second, "key", "value")
}

func TestWaitUntilCurrentGivesAWipedRelayTheCachedAttachments(t *testing.T) {
	fleet := newDatasetFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	tablet, photo := fleet.openReady("tablet", identity.RoleTablet, relay), makePhoto(1, 300_000)
	putPhoto(t, tablet, "photo", photo)
	requireNoError(t, tablet.WaitUntilCurrent(newTestContext(t)))
	fleet.destroyDisk(relay)
	fleet.open("relay", identity.RoleRelay)
	tablet.NotifyNetworkChanged()
	requireNoError(t, tablet.WaitUntilCurrent(newTestContext(t)))
	if fleet.findPhoto("relay", photo) == "" {
		t.Error("WaitUntilCurrent has returned while only the tablet's cache has the attachment")
	}
}

func TestOnlyRelayRefusesAWipeThatLosesAnAttachment(t *testing.T) {
	fleet := newDatasetFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	fleet.openReady("tablet", identity.RoleTablet, relay)
	putPhoto(t, relay, "photo", makePhoto(1, 300_000))
	requireErrorIs(t, relay.WaitUntilCurrent(newTestContext(t)), dagkv.ErrUnavailable)
	_, err := relay.Delete(t.Context(), "photo")
	requireNoError(t, errors.Join(err, relay.WaitUntilCurrent(newTestContext(t))))
}

// The grant arrives while the device erases its empty default dataset, or just after that.
func TestWaitUntilReadyOutlastsALateGrantOfTheDefaultDataset(t *testing.T) {
	fleet := newDatasetFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	fleet.createDataset(dagkv.DefaultDataset, relay)
	tablet := fleet.open("tablet", identity.RoleTablet, relay)
	waitForDatasets(t, tablet, "")
	grant := fleet.signGrants(makeGrant("tablet", dagkv.DefaultDataset))
	requireNoError(t, relay.AddStatement(grant))
	requireNoError(t, tablet.AddStatementWithoutApplying(grant))
	requireNoError(t, tablet.WaitUntilReady(newTestContext(t)))
}

func TestLeavingDownloadsTheDeletionOfADamagedAttachment(t *testing.T) {
	fleet := newDatasetFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	relayNorth := fleet.createDataset("north", relay)
	tablet, north := fleet.openGranted("tablet", "north", relay)
	requireNoError(t, tablet.SetSyncMode(dagkv.SyncOff))
	const photoBytes = 300_000
	putPhoto(t, north, "photo", makePhoto(1, photoBytes))
	// The pinned file has a duplicate, which would repair it.
	requireNoError(t, filepath.WalkDir(fleet.getDatasetDirectory("tablet", "north"), func(path string, _ fs.DirEntry, err error) error {
		if err != nil || !strings.HasSuffix(path, fmt.Sprint("-", photoBytes)) {
			return err
		}
		content, err := os.ReadFile(path)
		requireNoError(t, err)
		content[photoBytes/2] ^= 1
		return os.WriteFile(path, content, 0o600)
	}))
	fleet.addGrant(tablet, "tablet")
	requireNoError(t, tablet.SetSyncMode(dagkv.SyncFull))
	waitUntil(t, "the tablet has found the damage", func() bool { return north.Status().DamagedAttachments > 0 })
	waitForKey(t, relayNorth, "photo")
	_, err := relayNorth.Delete(t.Context(), "photo")
	requireNoError(t, err)
	fleet.waitForErasure("tablet", "north")
	if status := north.Status(); status.Health.Code != dagkv.HealthLeft || status.State == dagkv.StateReady {
		t.Errorf("the erased dataset is %s with the health %+v, expected one that has left", status.State, status.Health)
	}
}

func TestWaitUntilCurrentApprovesADeviceThatHasLeftAllDatasets(t *testing.T) {
	fleet := newDatasetFleet(t)
	office := fleet.openReady("office", identity.RoleRelay)
	retired := fleet.openReady("retired", identity.RoleRelay, office)
	tablet := fleet.openReady("tablet", identity.RoleTablet, office)
	fleet.createDataset("north", office)
	fleet.createDataset(dagkv.DefaultDataset, office)
	for _, node := range []*dagkv.Node{retired, tablet} {
		waitForDatasets(t, node, "")
		requireNoError(t, node.WaitUntilCurrent(newTestContext(t)))
	}

	// An offline device cannot know of its new grant.
	requireNoError(t, tablet.SetSyncMode(dagkv.SyncOff))
	fleet.addGrant(office, "tablet", "north")
	expectTimeout(t, tablet.WaitUntilCurrent)
	requireNoError(t, errors.Join(tablet.SetSyncMode(dagkv.SyncFull), tablet.WaitUntilCurrent(newTestContext(t))))
	if datasets := describeDatasets(tablet); datasets != "north:write" {
		t.Errorf("datasets = %q, expected north:write", datasets)
	}
}

func TestWaitUntilCurrentFailsOnTheOnlyHolderOfADataset(t *testing.T) {
	fleet := newDatasetFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	tablet := fleet.openReady("tablet", identity.RoleTablet, relay)
	fleet.createDataset(dagkv.DefaultDataset, relay)
	waitForDatasets(t, tablet, "")
	waitUntil(t, "the check fails", func() bool { return errors.Is(relay.WaitUntilCurrent(newTestContext(t)), dagkv.ErrUnavailable) })
}
