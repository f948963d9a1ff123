package dagkv_test

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
)

func destroyCatalog(t *testing.T, dataDirectory string) {
	t.Helper()
	for _, name := range []string{"CATALOG", "CATALOG.copy"} {
		requireNoError(t, os.Remove(filepath.Join(dataDirectory, "index", name)))
	}
}

func requireRecords(t *testing.T, node *dagkv.Node, expected []dagkv.Record) {
	t.Helper()
	if actual := scanAll(t, node, dagkv.ScanOptions{}); !reflect.DeepEqual(actual, expected) {
		t.Fatalf("%s has %d records that differ from the %d expected ones", node.Status().Name, len(actual), len(expected))
	}
}

// writeRetainedKeys makes a history that a tablet takes as a snapshot.
func writeRetainedKeys(t *testing.T, relay *dagkv.Node) {
	t.Helper()
	for _, key := range []string{"only copy", "overwritten", "deleted"} {
		putValue(t, relay, key, "second")
	}
	putValue(t, relay, "empty", "")
	_, err := relay.Delete(t.Context(), "deleted")
	requireNoError(t, err)
	overwriteKeys(t, relay, 1, 200, 10_000)
}

func TestValuesThatOnlyADamagedIndexHasReachTheFleet(t *testing.T) {
	fleet := newTestFleet(t)
	fleet.configure = enableSmallSnapshots
	relay := fleet.openReady("relay", identity.RoleRelay)
	putValue(t, relay, "overwritten", "first")
	putValue(t, relay, "deleted", "first")
	var earlyBackup bytes.Buffer
	requireNoError(t, relay.Backup(t.Context(), &earlyBackup))
	writeRetainedKeys(t, relay)
	tablet := fleet.openReady("tablet", identity.RoleTablet, relay)
	waitForConvergence(t, relay, tablet)
	expected := scanAll(t, relay, dagkv.ScanOptions{})
	requireNoError(t, errors.Join(tablet.Close(), relay.Close()))
	tabletDirectory, relayDirectory := fleet.options["tablet"].DataDirectory, fleet.options["relay"].DataDirectory
	destroyCatalog(t, tabletDirectory)
	requireNoError(t, errors.Join(os.RemoveAll(relayDirectory), dagkv.Restore(relayDirectory, &earlyBackup)))

	relay = fleet.open("relay", identity.RoleRelay)
	tablet = fleet.openReady("tablet", identity.RoleTablet, relay)
	requireRecords(t, tablet, expected)
	requireNoError(t, errors.Join(tablet.Backup(t.Context(), &bytes.Buffer{}), tablet.WaitUntilCurrent(newTestContext(t)), relay.WaitUntilReady(newTestContext(t))))
	requireRecords(t, relay, expected)
	requireVerified(t, relay)
	waitUntil(t, "the retained index is removed", func() bool {
		_, err := os.Stat(filepath.Join(tabletDirectory, "index"))
		return errors.Is(err, os.ErrNotExist)
	})
}

// The tablet's index is all that is left of the fleet.
func TestNewDatasetSalvagesAMovedIndex(t *testing.T) {
	fleet := newTestFleet(t)
	fleet.configure = enableSmallSnapshots
	relay := fleet.openReady("relay", identity.RoleRelay)
	writeRetainedKeys(t, relay)
	tablet := fleet.openReady("tablet", identity.RoleTablet, relay)
	requireNoError(t, tablet.WaitForBlock(newTestContext(t), putValue(t, relay, "only in the log", "value").Block))
	expected := scanAll(t, tablet, dagkv.ScanOptions{})
	requireNoError(t, errors.Join(tablet.Close(), relay.Close()))
	options := fleet.options["tablet"]
	destroyCatalog(t, options.DataDirectory)
	requireNoError(t, fleet.open("tablet", identity.RoleTablet).Close())

	retained, retiredLog := filepath.Join(options.DataDirectory, "index"), filepath.Join(options.DataDirectory, "log")
	options.DataDirectory, options.Peers = t.TempDir(), nil
	requireNoError(t, errors.Join(dagkv.Init(options.DataDirectory, options.CredentialsFile), os.Rename(retained, filepath.Join(options.DataDirectory, "index.retained-1"))))
	requireNoError(t, os.Rename(retiredLog, filepath.Join(options.DataDirectory, "orphans")))
	node, err := dagkv.Open(options)
	requireNoError(t, err)
	defer func() { requireNoError(t, node.Close()) }()
	requireNoError(t, node.WaitUntilReady(newTestContext(t)))
	_, err = node.DropStaged(t.Context())
	requireNoError(t, err)
	waitUntil(t, "the values are salvaged", func() bool { return len(scanAll(t, node, dagkv.ScanOptions{})) == len(expected) })
	requireRecords(t, node, expected)
}

func TestSalvageOfADamagedIndexRevivesNoOverwrittenValue(t *testing.T) {
	fleet := newTestFleet(t)
	fleet.configure = enableSmallSnapshots
	relay := fleet.openReady("relay", identity.RoleRelay)
	writeRetainedKeys(t, relay)
	tablet := fleet.openReady("tablet", identity.RoleTablet, relay)
	waitForConvergence(t, relay, tablet)
	requireNoError(t, tablet.Close())
	for revision := range 40 {
		putValue(t, relay, "overwritten", fmt.Sprint(revision))
	}
	expected, directory := scanAll(t, relay, dagkv.ScanOptions{}), fleet.options["tablet"].DataDirectory
	destroyCatalog(t, directory)
	blockCount := relay.Status().MergedBlocks

	tablet = fleet.openReady("tablet", identity.RoleTablet, relay)
	requireNoError(t, tablet.WaitUntilCurrent(newTestContext(t)))
	if requireRecords(t, tablet, expected); relay.Status().MergedBlocks != blockCount {
		t.Errorf("the relay has %d blocks, expected %d without a carrier", relay.Status().MergedBlocks, blockCount)
	}
}
