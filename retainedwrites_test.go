package dagkv_test

import (
	"bytes"
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/testkit/knownfault"
)

func TestStagedWritesRescueTheValuesOfARetainedIndex(t *testing.T) {
	fleet := newTestFleet(t)
	fleet.configure = enableSmallSnapshots
	relay := fleet.openReady("relay", identity.RoleRelay)
	for _, key := range []string{"only copy", "overwritten", "deleted"} {
		putValue(t, relay, key, "first")
	}
	putValue(t, relay, "empty", "")
	_, err := relay.Delete(t.Context(), "deleted")
	requireNoError(t, err)
	overwriteKeys(t, relay, 1, 200, 10_000)
	tablet := fleet.openReady("tablet", identity.RoleTablet, relay)
	putValue(t, relay, "overwritten", "second")
	waitForConvergence(t, relay, tablet)
	expected := make(map[string]dagkv.Record)
	for _, record := range scanAll(t, relay, dagkv.ScanOptions{}) {
		expected[record.Key] = dagkv.Record{Value: record.Value, Version: record.Version}
	}
	requireNoError(t, errors.Join(tablet.Close(), relay.Close()))
	for _, name := range []string{"CATALOG", "CATALOG.copy"} {
		requireNoError(t, os.Remove(filepath.Join(fleet.options["tablet"].DataDirectory, "index", name)))
	}

	tablet = fleet.open("tablet", identity.RoleTablet)
	actual := make(map[string]dagkv.Record)
	for record, err := range tablet.StagedWrites(t.Context()) {
		requireNoError(t, err)
		if actual[record.Key] = (dagkv.Record{Value: record.Value, Version: record.Version}); record.Deleted {
			delete(actual, record.Key)
		}
	}
	if !reflect.DeepEqual(actual, expected) {
		t.Errorf("an import of StagedWrites leaves %d keys, and %q for \"overwritten\"; expected the relay's %d records", len(actual), actual["overwritten"].Value, len(expected))
	}
}

func TestBackupIsRefusedUntilTheValuesOfARetainedIndexAreImported(t *testing.T) {
	fleet := newTestFleet(t)
	fleet.configure = enableSmallSnapshots
	relay := fleet.openReady("relay", identity.RoleRelay)
	var earlyBackup bytes.Buffer
	requireNoError(t, relay.Backup(t.Context(), &earlyBackup))
	overwriteKeys(t, relay, 1, 200, 10_000)
	tablet := fleet.openReady("tablet", identity.RoleTablet, relay)
	waitForConvergence(t, relay, tablet)
	requireNoError(t, errors.Join(tablet.Close(), relay.Close()))
	for _, name := range []string{"CATALOG", "CATALOG.copy"} {
		requireNoError(t, os.Remove(filepath.Join(fleet.options["tablet"].DataDirectory, "index", name)))
	}
	relayDirectory := fleet.options["relay"].DataDirectory
	requireNoError(t, errors.Join(os.RemoveAll(relayDirectory), dagkv.Restore(relayDirectory, &earlyBackup)))

	relay = fleet.open("relay", identity.RoleRelay)
	tablet = fleet.openReady("tablet", identity.RoleTablet, relay)
	var output bytes.Buffer
	if err := tablet.Backup(t.Context(), &output); !errors.Is(err, dagkv.ErrDamaged) || output.Len() > 0 {
		t.Fatalf("Backup = %v after %d bytes, expected ErrDamaged before any output", err, output.Len())
	}
	if err := tablet.WaitUntilCurrent(t.Context()); !errors.Is(err, dagkv.ErrDamaged) {
		t.Fatalf("WaitUntilCurrent = %v, expected ErrDamaged", err)
	}
	for record, err := range tablet.StagedWrites(t.Context()) {
		requireNoError(t, err)
		putValue(t, tablet, record.Key, "imported")
	}
	requireNoError(t, tablet.Backup(t.Context(), &output))
	requireNoError(t, tablet.WaitUntilCurrent(t.Context()))
}

func TestKnownFaultExportBeforeTheCatchUpListsSupersededValues(t *testing.T) {
	fleet := newTestFleet(t)
	fleet.configure = enableSmallSnapshots
	relay := fleet.openReady("relay", identity.RoleRelay)
	putValue(t, relay, "order", "open")
	overwriteKeys(t, relay, 1, 200, 10_000)
	tablet := fleet.openReady("tablet", identity.RoleTablet, relay)
	waitForConvergence(t, relay, tablet)
	requireNoError(t, tablet.Close())
	putValue(t, relay, "order", "done")
	requireNoError(t, relay.Close())
	for _, name := range []string{"CATALOG", "CATALOG.copy"} {
		requireNoError(t, os.Remove(filepath.Join(fleet.options["tablet"].DataDirectory, "index", name)))
	}

	isListed := false
	for record, err := range fleet.open("tablet", identity.RoleTablet).StagedWrites(t.Context()) {
		requireNoError(t, err)
		isListed = isListed || record.Key == "order"
	}
	knownfault.ExpectFailure(t, !isListed, "the export lists a value that the relay has overwritten")
}
