package dagkv_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/testkit/conflicttest"
)

// openEditingNodes returns two nodes that have the key "order", and exchange writes only through copyHistory.
func openEditingNodes(t *testing.T, order string) (relay, tablet *dagkv.Node) {
	t.Helper()
	fleet := newTestFleet(t)
	relay = fleet.openReady("relay", identity.RoleRelay)
	tablet = fleet.openReady("tablet", identity.RoleTablet, relay)
	requireNoError(t, tablet.SetSyncMode(dagkv.SyncOff))
	waitUntil(t, "the tablet is disconnected", func() bool {
		return !slices.ContainsFunc(tablet.Status().Peers, func(peer dagkv.PeerStatus) bool { return peer.Connected })
	})
	putValue(t, relay, "order", order)
	copyHistory(t, relay, tablet)
	return relay, tablet
}

func listConflictingKeys(t *testing.T, node *dagkv.Node) (keys []string) {
	t.Helper()
	for record, err := range node.Conflicts(t.Context(), dagkv.ScanOptions{}) {
		requireNoError(t, err)
		keys = append(keys, record.Key)
	}
	return keys
}

func TestLatePatchFiresAWatchAndFailsAConditionalPut(t *testing.T) {
	relay, tablet := openEditingNodes(t, `{"status":"assigned"}`)
	patchDocument(t, tablet, "order", `{"status":"completed"}`, nil)
	waitForLaterClock(t, tablet, "order")
	written := patchDocument(t, relay, "order", `{"priority":1}`, nil)
	events, err := relay.Watch(t.Context(), dagkv.WatchOptions{})
	requireNoError(t, err)
	copyHistory(t, tablet, relay)
	const merged = `{"status":"completed","priority":1}`
	for event, err := range events {
		if requireNoError(t, err); string(event.Value) != merged || event.ConflictCount != 0 || event.Version <= written.Version {
			t.Fatalf("the event has %s at %s with %d conflicts, expected the merge after %s", event.Value, event.Version, event.ConflictCount, written.Version)
		}
		if keys := listConflictingKeys(t, relay); len(keys) > 0 {
			t.Errorf("the clean merges %v are listed as conflicts", keys)
		}
		expectApplyError(t, relay, dagkv.ErrConditionFailed, dagkv.Operation{Key: "order", Value: []byte("{}"), IfVersion: written.Version})
		_, err = relay.Apply(t.Context(), []dagkv.Operation{{Key: "order", Value: event.Value, IfVersion: event.Version}})
		requireNoError(t, err)
		break
	}
	if document := expectDocument(t, relay, "order", merged, 1, 0); document.WriterCount != 0 {
		t.Errorf("the put has left %d writers", document.WriterCount)
	}
}

// A scan of conflicts records the key ranges without any, which later scans skip.
func TestStoredConflictIsListedByEachScan(t *testing.T) {
	relay, tablet := openEditingNodes(t, `{}`)
	importChain(t, relay, "a/", 300)
	importChain(t, relay, "z/", 300)
	patchDocument(t, tablet, "order", `{"status":"completed"}`, nil)
	patchDocument(t, relay, "order", `{"status":"held"}`, map[string]uint32{"status": 1})
	copyHistory(t, tablet, relay)
	patchDocument(t, relay, "order", `{"eta":1}`, nil)
	document := expectDocument(t, relay, "order", `{"status":"held","eta":1}`, 1, 1)
	for range 3 {
		if keys := listConflictingKeys(t, relay); !slices.Equal(keys, []string{"order"}) {
			t.Fatalf("the conflicting keys are %v, expected order", keys)
		}
	}
	_, err := relay.Apply(t.Context(), []dagkv.Operation{{Key: "order", Patch: []byte(`{"status":"completed"}`), IfVersions: document.Versions}})
	if keys := listConflictingKeys(t, relay); err != nil || len(keys) > 0 {
		t.Fatalf("after the resolution, the conflicting keys are %v; error: %v", keys, err)
	}
}

func TestDocumentWithAByteOrderMarkIsScannedAndPatched(t *testing.T) {
	node := newTestFleet(t).openReady("tablet", identity.RoleTablet)
	putValue(t, node, "order", "\ufeff{\"a\": 1}\r\n")
	expectDocument(t, node, "order", `{"a":1}`, 1, 0)
	requireValue(t, node, "order", "\ufeff{\"a\": 1}\r\n")
	patchDocument(t, node, "order", `{"b":2}`, nil)
	requireValue(t, node, "order", `{"a":1,"b":2}`)
}

func TestFailedBatchesAddNoWriter(t *testing.T) {
	node := newTestFleet(t).openReady("tablet", identity.RoleTablet)
	addition := dagkv.Operation{Key: "stock", Add: map[string]int64{"/valves": 1}}
	for range 3 {
		_, err := node.Apply(t.Context(), []dagkv.Operation{addition})
		requireNoError(t, err)
		expectApplyError(t, node, dagkv.ErrConditionFailed, addition, dagkv.Operation{Key: "absent", IfPresent: true})
	}
	if document := expectDocument(t, node, "stock", `{"valves":3}`, 1, 0); document.WriterCount != 1 {
		t.Errorf("the document has %d writers, expected 1", document.WriterCount)
	}
}

func expectImport(t *testing.T, node *dagkv.Node, expected error, savedCount int, blockCount uint64, rows ...dagkv.Operation) {
	t.Helper()
	before := node.Status().MergedBlocks
	saved, err := node.Import(t.Context(), yieldOperations(rows, nil), 100)
	if actual := node.Status().MergedBlocks - before; !errors.Is(err, expected) || saved != savedCount || actual != blockCount {
		t.Fatalf("Import = %d, %v in %d blocks, expected %d, %v in %d", saved, err, actual, savedCount, expected, blockCount)
	}
}

func TestImportHidesNoEdit(t *testing.T) {
	const first, second, third = `{"status": "assigned", "due": 1}`, `{"status": "assigned", "due": null}`, `{"status": "held", "due": null}`
	makeRow := func(key, value string) dagkv.Operation { return dagkv.Operation{Key: key, Value: []byte(value)} }
	relay, tablet := openEditingNodes(t, first)
	patchDocument(t, tablet, "order", `{"status":"completed"}`, map[string]uint32{"status": 3})
	expectImport(t, relay, nil, 1, 0, makeRow("order", first))
	copyHistory(t, tablet, relay)
	expectImport(t, relay, nil, 2, 0, makeRow("order", first), makeRow("order", `{"due":1,"status":"completed"}`))
	expectImport(t, relay, dagkv.ErrConditionFailed, 2, 1, makeRow("new", "1"), makeRow("new", "2"), makeRow("order", second), makeRow("later", "3"))
	expectImport(t, relay, dagkv.ErrConditionFailed, 0, 0, dagkv.Operation{Key: "order", Delete: true})
	requireValue(t, relay, "new", "2")

	expectImport(t, relay, nil, 1, 1, dagkv.Operation{Key: "order", Value: []byte(second), Previous: []byte(first)})
	expectDocument(t, relay, "order", `{"status":"completed","due":null}`, 1, 0)
	changed := dagkv.Operation{Key: "order", Value: []byte(third), Previous: []byte(second)}
	expectImport(t, relay, nil, 2, 1, changed, changed)
	if document := expectDocument(t, relay, "order", `{"status":"completed","due":null}`, 1, 1); string(document.Conflicts[0].Value) != `"held"` {
		t.Errorf("the conflicts are %+v, expected the imported status", document.Conflicts)
	}
	changed.Key = "absent"
	expectImport(t, relay, nil, 2, 1, changed, dagkv.Operation{Key: "order", Value: []byte(third), Overwrite: true})
	expectDocument(t, relay, "absent", `{"status":"held","due":null}`, 1, 0)
	requireValue(t, relay, "order", third)
}

func TestChangedRowOfADeletedKeyKeepsTheDeleteAsAConflict(t *testing.T) {
	node := newTestFleet(t).openReady("tablet", identity.RoleTablet)
	const first, second = `{"status":"open","priority":"low"}`, `{"status":"open","priority":"high"}`
	putValue(t, node, "order", first)
	_, err := node.Delete(t.Context(), "order")
	requireNoError(t, err)
	changed := dagkv.Operation{Key: "order", Value: []byte(second), Previous: []byte(first)}
	expectImport(t, node, nil, 2, 1, changed, changed)
	document := expectDocument(t, node, "order", second, 2, 1)
	if conflict := document.Conflicts[0]; conflict.Kind != dagkv.ConflictRemoved || conflict.Path != "" {
		t.Errorf("the conflict is %+v, expected the delete", conflict)
	}
	_, err = node.Apply(t.Context(), []dagkv.Operation{{Key: "order", Patch: []byte(`{}`), IfVersions: document.Versions}})
	requireNoError(t, err)
	expectDocument(t, node, "order", second, 1, 0)
}

func TestImportAppliesPatchesInOrder(t *testing.T) {
	node := newTestFleet(t).openReady("tablet", identity.RoleTablet)
	rows := []dagkv.Operation{{Key: "stock", Value: []byte(`{"valves":10}`), Ranks: map[string]uint32{"valves": 2}}}
	for i := range 12 {
		// The patched documents exceed one block together.
		key := fmt.Sprint("large", i)
		putValue(t, node, key, `{"text":"`+strings.Repeat("x", dagkv.MaxValueBytes/2)+`"}`)
		rows = append(rows, dagkv.Operation{Key: key, Patch: []byte(`{"a":1}`)})
	}
	addition := dagkv.Operation{Key: "stock", Add: map[string]int64{"/valves": -1}}
	rows = append(rows, addition, addition, dagkv.Operation{Key: "stock", Patch: []byte(`{"valves":0}`)})
	if saved, err := node.Import(t.Context(), yieldOperations(rows, nil), 100); saved != len(rows)-1 || !errors.Is(err, dagkv.ErrConditionFailed) {
		t.Fatalf("Import = %d, %v, expected all rows but the one with a lower rank", saved, err)
	}
	requireValue(t, node, "stock", `{"valves":8}`)
	for _, document := range scanDocuments(t, node, dagkv.ScanOptions{Prefix: "large"}) {
		if !strings.HasSuffix(string(document.Value), `"a":1}`) {
			t.Errorf("key %s lacks its patch", document.Key)
		}
	}
}

func TestBacklogOfConcurrentPatchesIsMergedOnce(t *testing.T) {
	node := newTestFleet(t).openReady("relay", identity.RoleRelay)
	events, err := node.Watch(t.Context(), dagkv.WatchOptions{Prefix: "order"})
	requireNoError(t, err)
	const versionCount = 20
	for i := range versionCount {
		// Each version loses to those before it.
		conflicttest.ImportVersions(t, node, "order", uint64(1000-i), fmt.Appendf(nil, `{"m%d":1,"_dagkv":{"origin":1,"times":{"m%[1]d":2}}}`, i))
	}
	putValue(t, node, "order-end", "")
	document, err := node.GetDocument(t.Context(), "order")
	requireNoError(t, err)
	var reported []string
	for event, err := range events {
		if requireNoError(t, err); event.Key != "order" {
			break
		}
		reported = append(reported, string(event.Value))
	}
	changes, err := node.Changes(t.Context(), dagkv.ChangeOptions{})
	requireNoError(t, err)
	for change, err := range changes {
		if requireNoError(t, err); change.Merged {
			reported = append(reported, string(change.Operations[0].Value))
		}
	}
	if len(document.Versions) != versionCount || !slices.Equal(reported, []string{string(document.Value), string(document.Value)}) {
		t.Errorf("the watch and the feed have %q, expected the merge of %d versions once each", reported, len(document.Versions))
	}
}

// A key gets at most one version per millisecond, so an import must reserve one for each block, and not for each row.
func TestImportOfOneKeyWaitsOnlyForItsBlocks(t *testing.T) {
	node := newTestFleet(t).openReady("tablet", identity.RoleTablet)
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	_, err := node.Import(ctx, func(yield func(dagkv.Operation, error) bool) {
		for i := 0; i < 200_000 && yield(dagkv.Operation{Key: "meter", Value: fmt.Append(nil, i)}, nil); i++ {
			continue
		}
	}, dagkv.MaxBatchOperations)
	requireNoError(t, err)
	requireValue(t, node, "meter", "199999")
}
