package dagkv_test

import (
	"errors"
	"os"
	"path/filepath"
	"reflect"
	"testing"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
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
