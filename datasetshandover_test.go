package dagkv_test

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/authority"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/statement/storage"
	"github.com/norvane/dagkv/internal/testkit/knownfault"
)

// expectLeavingToLast can only pass by mistake on a slow machine.
func expectLeavingToLast(t *testing.T, node *dagkv.Node, expected string) {
	t.Helper()
	waitForDatasets(t, node, expected)
	for deadline := time.Now().Add(2 * time.Second); time.Now().Before(deadline); time.Sleep(50 * time.Millisecond) {
		if datasets := describeDatasets(node); datasets != expected {
			t.Fatalf("datasets = %q while only one of two relays has the data, expected %q", datasets, expected)
		}
	}
}

func (f *testFleet) destroyDisk(node *dagkv.Node) {
	f.t.Helper()
	directory := f.options[node.Status().Name].DataDirectory
	requireNoError(f.t, errors.Join(node.Close(), os.RemoveAll(directory)))
}

func TestLeavingOutlastsTheLossOfTheConfirmingRelay(t *testing.T) {
	for name, remaining := range map[string][]string{"removal": nil, "demotion": {"north:read"}} {
		t.Run(name, func(t *testing.T) {
			fleet := newDatasetFleet(t)
			first := fleet.openReady("relay-1", identity.RoleRelay)
			second := fleet.openReady("relay-2", identity.RoleRelay, first)
			fleet.createDataset("north", first, second)
			waitForDataset(t, second, "north")
			tablet, north := fleet.openGranted("tablet", "north", first)
			requireNoError(t, second.Close())
			requireNoError(t, north.WaitForRelay(newTestContext(t), putValue(t, north, "key", "value").Block))
			fleet.addGrant(first, "tablet", remaining...)
			expectLeavingToLast(t, tablet, "north:leaving default:write")
			waitUntil(t, "the status names the remedy", func() bool { return strings.Contains(north.Status().Health.Action, "other relays") })

			fleet.destroyDisk(first)
			second = fleet.open("relay-2", identity.RoleRelay)
			first = fleet.open("relay-1", identity.RoleRelay, second)
			waitForDatasets(t, tablet, map[string]string{"removal": "default:write", "demotion": "north:read default:write"}[name])
			for _, relay := range []*dagkv.Node{first, second} {
				_, err := waitForDataset(t, relay, "north").Get(t.Context(), "key")
				requireNoError(t, err)
			}
		})
	}
}

func TestRemovedRelayStaysUntilTwoRelaysHaveItsData(t *testing.T) {
	fleet := newDatasetFleet(t)
	old := fleet.openReady("old", identity.RoleRelay)
	first, second := fleet.openReady("relay-1", identity.RoleRelay, old), fleet.openReady("relay-2", identity.RoleRelay, old)
	north, photo := fleet.createDataset("north", old, first), makePhoto(1, 3_000_000)
	putPhoto(t, north, "photo", photo)
	requireNoError(t, north.WaitUntilCurrent(newTestContext(t)))
	waitForDataset(t, first, "north")
	descriptor := fleet.signDescriptor("north", first, second)
	requireNoError(t, errors.Join(second.Close(), first.AddStatement(descriptor)))
	expectLeavingToLast(t, old, "default:write north:leaving")
	fleet.open("relay-2", identity.RoleRelay, old)
	fleet.waitForErasure("old", "north")
	if fleet.findPhoto("relay-1", photo) == "" || fleet.findPhoto("relay-2", photo) == "" {
		t.Error("the removed relay has erased an attachment that only one other relay has")
	}
}

func TestLeavingGivesAWipedRelayTheReferencedFilesOfTheCache(t *testing.T) {
	fleet := newDatasetFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	fleet.createDataset("north", relay)
	tablet, north := fleet.openGranted("tablet", "north", relay)
	photo, deleted := makePhoto(1, 300_000), makePhoto(2, 300_000)
	putPhoto(t, north, "photo", photo)
	putPhoto(t, north, "deleted", deleted)
	_, err := north.Delete(t.Context(), "deleted")
	requireNoError(t, errors.Join(err, north.WaitUntilCurrent(newTestContext(t))))
	fleet.destroyDisk(relay)
	fleet.addGrant(tablet, "tablet")
	fleet.open("relay", identity.RoleRelay)
	fleet.waitForErasure("tablet", "north")
	if hasPhoto, hasDeleted := fleet.findPhoto("relay", photo) != "", fleet.findPhoto("relay", deleted) != ""; !hasPhoto || hasDeleted {
		t.Errorf("the relay has the referenced file: %v, expected true; the unreferenced one: %v, expected false", hasPhoto, hasDeleted)
	}
}

func TestReaderReportsWritesThatTheRelaysHaveLost(t *testing.T) {
	fleet := newDatasetFleet(t)
	first := fleet.openReady("relay-1", identity.RoleRelay)
	second := fleet.openReady("relay-2", identity.RoleRelay, first)
	catalogue := fleet.createDataset("catalogue", first, second)
	waitForDataset(t, second, "catalogue")
	tablet := fleet.openReady("tablet", identity.RoleTablet, first)
	fleet.addGrant(first, "tablet", "catalogue:read")
	reader := waitForDataset(t, tablet, "catalogue")
	requireNoError(t, second.Close())
	putValue(t, catalogue, "parts/1", "valve")
	waitForKey(t, reader, "parts/1")
	fleet.destroyDisk(first)
	second = fleet.open("relay-2", identity.RoleRelay)
	first = fleet.open("relay-1", identity.RoleRelay, second)
	catalogue = waitForDataset(t, first, "catalogue")
	putValue(t, catalogue, "parts/2", "seal")
	waitForKey(t, reader, "parts/2")
	waitForLaterHealth := func(expected dagkv.HealthCode) {
		waitUntil(t, "the reader will be "+string(expected), func() bool { return dagkv.DeriveHealth(reader.Status(), time.Now().Add(time.Minute)).Code == expected })
	}
	waitForLaterHealth(dagkv.HealthAheadOfRelays)
	fleet.addGrant(first, "tablet", "catalogue")
	waitForKey(t, catalogue, "parts/1")
	waitForLaterHealth(dagkv.HealthCurrent)
}

// The tablet is offline from before the loss until after the end of its grant, so it has never compared its heads with the new relays.
func TestReaderKeepsWritesThatTheRelaysHaveLostAfterItsGrantEnds(t *testing.T) {
	fleet := newDatasetFleet(t)
	first := fleet.openReady("relay-1", identity.RoleRelay)
	second := fleet.openReady("relay-2", identity.RoleRelay, first)
	catalogue := fleet.createDataset("catalogue", first, second)
	waitForDataset(t, second, "catalogue")
	tablet := fleet.openReady("tablet", identity.RoleTablet, first)
	fleet.addGrant(first, "tablet", "catalogue:read")
	reader := waitForDataset(t, tablet, "catalogue")
	requireNoError(t, second.Close())
	putValue(t, catalogue, "parts/1", "valve")
	waitForKey(t, reader, "parts/1")
	requireNoError(t, tablet.Close())
	fleet.destroyDisk(first)
	second = fleet.open("relay-2", identity.RoleRelay)
	first = fleet.open("relay-1", identity.RoleRelay, second)
	catalogue = waitForDataset(t, first, "catalogue")
	fleet.addGrant(first, "tablet")
	putValue(t, catalogue, "parts/2", "seal")

	tablet = fleet.open("tablet", identity.RoleTablet, first)
	expectLeavingToLast(t, tablet, "catalogue:leaving default:write")
	_, err := catalogue.Get(t.Context(), "parts/1")
	requireErrorIs(t, err, dagkv.ErrNotFound)
	_, err = waitForDataset(t, tablet, "catalogue").Get(t.Context(), "parts/2")
	requireErrorIs(t, err, dagkv.ErrNotFound)

	fleet.addGrant(first, "tablet", "catalogue")
	waitForKey(t, catalogue, "parts/1")
	fleet.addGrant(first, "tablet", "catalogue:read")
	waitForDatasets(t, tablet, "catalogue:read default:write")
	fleet.addGrant(first, "tablet")
	fleet.waitForErasure("tablet", "catalogue")
}

// The relay knows its departure from the start, as it does after a restore if a peer tells it before the hand-over ends.
func TestRestoredRelayRepeatsTheHandOverOfADatasetThatItHasLeft(t *testing.T) {
	fleet := newDatasetFleet(t)
	old := fleet.openReady("old", identity.RoleRelay)
	successor := fleet.openReady("successor", identity.RoleRelay, old)
	putValue(t, fleet.createDataset("north", old), "key", "value")
	directory, saved := fleet.getDatasetDirectory("old", "north"), filepath.Join(t.TempDir(), "north")
	requireNoError(t, errors.Join(old.Close(), os.CopyFS(saved, os.DirFS(directory))))
	old = fleet.open("old", identity.RoleRelay, successor)
	requireNoError(t, old.AddStatement(fleet.signDescriptor("north", old, successor)))
	waitForDataset(t, successor, "north")
	north := fleet.createDataset("north", successor)
	hasLeft := func(device dagkv.FleetDevice) bool { return device.Health == dagkv.HealthLeft }
	waitForDevice(t, north, "old", "has left", hasLeft)
	requireNoError(t, errors.Join(old.Close(), os.Rename(saved, directory)))

	old = fleet.open("old", identity.RoleRelay, successor)
	fleet.waitForErasure("old", "north")
	requireNoError(t, old.Backup(t.Context(), io.Discard))
	waitForDevice(t, north, "old", "has left again", hasLeft)
}

func TestReturningTabletAwaitsTheRelayThatItHasReadFrom(t *testing.T) {
	fleet := newDatasetFleet(t)
	first := fleet.openReady("relay-1", identity.RoleRelay)
	second := fleet.openReady("relay-2", identity.RoleRelay, first)
	firstNorth := fleet.createDataset("north", first, second)
	putValue(t, firstNorth, "key", "open")
	waitForKey(t, waitForDataset(t, second, "north"), "key")
	requireNoError(t, second.Close())
	putValue(t, firstNorth, "key", "completed")
	tablet, north := fleet.openGranted("tablet", "north", first)
	requireValue(t, north, "key", "completed")
	requireNoError(t, errors.Join(first.Close(), tablet.AddStatement(fleet.signGrants(authority.GrantRequest{Device: "tablet", Force: true}))))
	fleet.waitForErasure("tablet", "north")

	second = fleet.open("relay-2", identity.RoleRelay)
	grant := fleet.signGrants(makeGrant("tablet", "north"))
	requireNoError(t, errors.Join(second.AddStatement(grant), tablet.AddStatement(grant)))
	north, err := tablet.Dataset("north")
	requireNoError(t, err)
	waitUntil(t, "the tablet is ready, or awaits a relay", func() bool {
		status := north.Status()
		return status.State == dagkv.StateReady || status.MergedBlocks > 0 && slices.Contains(status.AwaitedDevices, "relay-1")
	})
	_, err = north.Get(t.Context(), "key")
	requireErrorIs(t, err, dagkv.ErrNotReady)
	fleet.open("relay-1", identity.RoleRelay, second)
	requireNoError(t, north.WaitUntilReady(newTestContext(t)))
	requireValue(t, north, "key", "completed")
}

func TestLeavingReaderKeepsAnAttachmentThatTheRelayHasLost(t *testing.T) {
	fleet := newDatasetFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	catalogue, photo := fleet.createDataset("catalogue", relay), makePhoto(1, 300_000)
	putPhoto(t, catalogue, "photo", photo)
	readers := map[string]*dagkv.Node{}
	for _, name := range []string{"early", "late"} {
		readers[name] = fleet.openReady(name, identity.RoleTablet, relay)
		fleet.addGrant(relay, name, "catalogue:read")
		expectPhoto(t, waitForDataset(t, readers[name], "catalogue"), "photo", photo)
	}
	fleet.addGrant(relay, "early")
	fleet.waitForErasure("early", "catalogue")

	waitForPinnedBytes(t, catalogue, 0, 0)
	requireNoError(t, errors.Join(relay.Close(), os.RemoveAll(filepath.Join(fleet.getDatasetDirectory("relay", "catalogue"), "attachments"))))
	grant := fleet.signGrants(makeGrant("late"))
	requireNoError(t, readers["late"].AddStatement(grant))
	relay = fleet.open("relay", identity.RoleRelay)
	requireNoError(t, relay.AddStatement(grant))
	readers["late"].NotifyNetworkChanged()
	expectLeavingToLast(t, readers["late"], "catalogue:leaving default:write")

	fleet.addGrant(relay, "late", "catalogue")
	waitForDatasets(t, readers["late"], "catalogue:write default:write")
	fleet.addGrant(relay, "late")
	fleet.waitForErasure("late", "catalogue")
	expectPhoto(t, waitForDataset(t, relay, "catalogue"), "photo", photo)
}

// pollForKey reports whether node has a value of key within a minute.
func pollForKey(t *testing.T, node *dagkv.Node, key string) bool {
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		if _, err := node.Get(t.Context(), key); err == nil {
			return true
		}
	}
	return false
}

// The tablet discards the grant that it has received, as modified software can. An unmodified one whose disk loses that grant sends the same bytes.
func TestKnownFaultDeviceThatDiscardsItsGrantKeepsUploading(t *testing.T) {
	fleet := newDatasetFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	second := fleet.openReady("second", identity.RoleRelay, relay)
	relayNorth := fleet.createDataset("north", relay, second)
	waitForDataset(t, second, "north")
	tablet, north := fleet.openGranted("tablet", "north", relay)
	requireNoError(t, second.Close()) // Without the second copy, the tablet reports no departure.
	putValue(t, north, "earlier", "value")
	earlierStatements := tablet.ExportStatements()
	fleet.addGrant(relay, "tablet", "north:read")
	waitForDatasets(t, tablet, "north:leaving default:write")
	waitForKey(t, relayNorth, "earlier")
	requireNoError(t, tablet.Close())

	paths, err := filepath.Glob(filepath.Join(fleet.options["tablet"].DataDirectory, "control", storage.RecordPrefix+"*"))
	requireNoError(t, err)
	for _, path := range paths {
		requireNoError(t, os.RemoveAll(path))
	}
	fleet.configure = func(options *dagkv.Options) { options.SyncMode = dagkv.SyncOff }
	tablet = fleet.open("tablet", identity.RoleTablet, relay)
	requireNoError(t, tablet.AddStatement(earlierStatements))
	putValue(t, waitForDataset(t, tablet, "north"), "later", "value")
	requireNoError(t, tablet.SetSyncMode(dagkv.SyncFull))
	knownfault.ExpectFailure(t, !pollForKey(t, relayNorth, "later"), "the relay has merged a write that follows the device's receipt of its read grant")
}
