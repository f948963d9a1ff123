package dagkv_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/keyvalue"
	"github.com/norvane/dagkv/internal/remotecall"
	"github.com/norvane/dagkv/internal/testkit/conflicttest"
)

func makePutRow(key, value string) dagkv.Operation {
	return dagkv.Operation{Key: key, Value: []byte(value)}
}

// newTicketContext returns the context of a write with a new ticket of node. That of an import or a revert has a grace period of 0.
func newTicketContext(t *testing.T, node *dagkv.Node, isStream bool) context.Context {
	t.Helper()
	return remotecall.WithStart(t.Context(), remotecall.Start{Ticket: node.IssueTicket(), IsFromClient: true, HasGracePeriod: isStream})
}

func importRows(ctx context.Context, node *dagkv.Node, rows ...dagkv.Operation) error {
	_, err := node.Import(ctx, yieldOperations(rows, nil), 100)
	return err
}

func requireLiveValues(t *testing.T, node *dagkv.Node, key string, expected ...string) {
	t.Helper()
	versions, err := node.Versions(t.Context(), key)
	requireNoError(t, err)
	var actual []string
	for _, version := range versions {
		actual = append(actual, string(version.Value))
	}
	if !slices.Equal(actual, expected) {
		t.Errorf("key %q has the live values %q, expected %q", key, actual, expected)
	}
}

func TestImportedValueUndoesOnlyThePatchesOfItsImport(t *testing.T) {
	node := newTestFleet(t).openReady("relay", identity.RoleRelay)
	const first = `{"status":"open","count":1}`
	rows := []dagkv.Operation{makePutRow("order", first), {Key: "order", Patch: []byte(`{"status":"done"}`)}, {Key: "order", Add: map[string]int64{"/count": 2}}, makePutRow("order", first)}
	for range 2 {
		requireNoError(t, importRows(t.Context(), node, rows...))
		requireLiveValues(t, node, "order", first)
	}
	patchDocument(t, node, "order", `{"note":"kept"}`, nil)
	expectImport(t, node, dagkv.ErrConditionFailed, 3, 2, rows...)
	expectDocument(t, node, "order", `{"status":"done","count":3,"note":"kept"}`, 1, 0)
}

func TestSkippedRowDefeatsAnOlderTicket(t *testing.T) {
	node := newTestFleet(t).openReady("relay", identity.RoleRelay)
	putValue(t, node, "price", "10")
	putValue(t, node, "other", "1")
	putContext, importContext := newTicketContext(t, node, false), newTicketContext(t, node, true)
	requireNoError(t, importRows(newTicketContext(t, node, true), node, makePutRow("price", "10")))
	if _, err := node.Put(putContext, "price", []byte("999")); !errors.Is(err, dagkv.ErrStaleTicket) {
		t.Errorf("the older put returned %v, expected ErrStaleTicket", err)
	}
	if err := importRows(importContext, node, makePutRow("price", "10"), makePutRow("price", "999")); !errors.Is(err, dagkv.ErrStaleTicket) {
		t.Errorf("the older import returned %v, expected ErrStaleTicket", err)
	}
	requireLiveValues(t, node, "price", "10")
	_, err := node.Put(putContext, "other", []byte("2"))
	requireNoError(t, err)
	requireNoError(t, importRows(newTicketContext(t, node, true), node, makePutRow("price", "10"), makePutRow("price", "11")))
	_, err = node.Put(newTicketContext(t, node, false), "price", []byte("12"))
	requireNoError(t, err)
}

func TestDelayedImportAndRevertKeepALaterWriteOfASlowClock(t *testing.T) {
	node := newTestFleet(t).openReady("relay", identity.RoleRelay)
	putValue(t, node, "imported", "first")
	conflicttest.ImportVersions(t, node, "reverted", uint64(time.Now().Add(-2*time.Hour).UnixMilli()), []byte("first"))
	ctx := newTicketContext(t, node, true)
	for _, key := range []string{"imported", "reverted"} {
		conflicttest.ImportVersions(t, node, key, uint64(time.Now().Add(-time.Hour).UnixMilli()), []byte("later"))
	}
	requireNoError(t, importRows(ctx, node, makePutRow("imported", "abandoned")))
	requireLiveValues(t, node, "imported", "abandoned", "later")
	for _, err := range node.Revert(ctx, dagkv.RevertOptions{Author: "author-0", Since: time.Now().Add(-3 * time.Hour), Prefix: "reverted"}) {
		requireNoError(t, err)
	}
	requireLiveValues(t, node, "reverted", "later", "first")
}

func TestImportSupersedesOnlyTheBackdatedWritesThatItHasAwaited(t *testing.T) {
	fleet := newTestFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	tablet := fleet.openReady("tablet", identity.RoleTablet, relay)
	requireNoError(t, tablet.SetSyncMode(dagkv.SyncOff))
	start := remotecall.Start{Ticket: tablet.IssueTicket(), IsFromClient: true, HasGracePeriod: true}
	start.AwaitedWrites = []string{string(putValue(t, relay, "awaited", "first").Position)}
	putValue(t, relay, "later", "first")
	waitForLaterClock(t, relay, "later")
	start.Time = time.Now()
	copyHistory(t, relay, tablet)
	requireNoError(t, importRows(remotecall.WithStart(t.Context(), start), tablet, makePutRow("awaited", "second"), makePutRow("later", "second")))
	requireLiveValues(t, tablet, "awaited", "second")
	requireLiveValues(t, tablet, "later", "second", "first")
}

func TestReplayOfStagedWritesHidesNoOtherWrite(t *testing.T) {
	relay, tablet := openEditingNodes(t, `{"status":"open"}`)
	patchDocument(t, relay, "order", `{"status":"assigned"}`, nil)
	putValue(t, relay, "deleted later", "open")
	copyHistory(t, relay, tablet)
	putValue(t, relay, "written earlier", "relay")
	waitForLaterClock(t, relay, "written earlier")
	var rows []dagkv.Operation
	for _, key := range []string{"written later", "deleted later", "written earlier", "written earlier", "order"} {
		row := makePutRow(key, fmt.Sprint("tablet ", len(rows)))
		row.Staged = &dagkv.StagedVersion{}
		if record, _ := tablet.GetRaw(t.Context(), key); record.Version != "" {
			row.Staged.Supersedes = []dagkv.Version{record.Version}
		}
		row.Staged.Version = putValue(t, tablet, key, string(row.Value)).Version
		rows = append(rows, row)
	}
	waitForLaterClock(t, tablet, "order")
	putValue(t, relay, "written later", "relay")
	_, err := relay.Delete(t.Context(), "deleted later")
	requireNoError(t, err)

	var skipped []int
	count, err := relay.ImportWithSkips(t.Context(), yieldOperations(rows, nil), 100, func(index int, _ error) { skipped = append(skipped, index) })
	if requireNoError(t, err); count != len(rows) || !slices.Equal(skipped, []int{0, 1}) {
		t.Errorf("ImportWithSkips = %d and skipped the rows %v, expected %d and the first two", count, skipped, len(rows))
	}
	requireLiveValues(t, relay, "written later", "relay")
	requireLiveValues(t, relay, "deleted later", "")
	requireLiveValues(t, relay, "written earlier", "tablet 3", "relay")
	requireLiveValues(t, relay, "order", "tablet 4")
}

func TestNewRowIsAPutUnlessItsKeyHasAValue(t *testing.T) {
	node := newTestFleet(t).openReady("relay", identity.RoleRelay)
	row := dagkv.Operation{Key: "order", Value: []byte(`{"status":"open","due":1}`), Previous: []byte("{}")}
	expectImport(t, node, nil, 1, 1, row)
	requireLiveValues(t, node, "order", string(row.Value))
	patchDocument(t, node, "order", `{"status":"done"}`, map[string]uint32{"status": 1})
	expectImport(t, node, nil, 1, 0, row)
	row.Value = []byte(`{"status":"open","depot":"north"}`)
	expectImport(t, node, nil, 1, 1, row)
	expectDocument(t, node, "order", `{"status":"done","due":1,"depot":"north"}`, 1, 1)
}

func TestChangedRowIsAConflictOfAHigherRank(t *testing.T) {
	node := newTestFleet(t).openReady("relay", identity.RoleRelay)
	const first = `{"status":"assigned","site":{"zip":1},"due":1}`
	putValue(t, node, "order", first)
	patchDocument(t, node, "order", `{"status":"assigned","site":{"zip":1}}`, map[string]uint32{"status": 1, "site": 1})
	row := dagkv.Operation{Key: "order", Value: []byte(`{"status":"cancelled","site":"none","due":2}`), Previous: []byte(first)}
	expectApplyError(t, node, dagkv.ErrConditionFailed, row)
	expectImport(t, node, nil, 2, 1, row, row)
	expectDocument(t, node, "order", `{"status":"assigned","site":{"zip":1},"due":2}`, 1, 2)
}

func TestLateRowsBesidePatchesAddAtMostOneWriter(t *testing.T) {
	node := newTestFleet(t).openReady("relay", identity.RoleRelay)
	for expectedCount, row := range map[int]dagkv.Operation{
		1: {Key: "added", Add: map[string]int64{"/count": 1}},
		2: {Key: "patched", Patch: []byte(`{"source":"import"}`)},
	} {
		for range 10 {
			patchDocument(t, node, row.Key, `{"note":"client"}`, nil)
			start := remotecall.Start{Ticket: node.IssueTicket(), IsFromClient: true, HasGracePeriod: true}
			start.Time = start.Time.Add(-time.Minute)
			requireNoError(t, importRows(remotecall.WithStart(t.Context(), start), node, row))
		}
		if document, err := node.GetDocument(t.Context(), row.Key); err != nil || document.WriterCount != expectedCount {
			t.Errorf("key %q has %d writers and the error %v, expected %d", row.Key, document.WriterCount, err, expectedCount)
		}
	}
}

func TestImportSavesTheCompleteBatchesOfAnIdleInput(t *testing.T) {
	node := newTestFleet(t).openReady("relay", identity.RoleRelay)
	before := node.Status().MergedBlocks
	saved, err := node.Import(t.Context(), func(yield func(dagkv.Operation, error) bool) {
		for i := range 6 {
			if i == 5 {
				waitUntil(t, "two batches are saved", func() bool { return len(scanAll(t, node, dagkv.ScanOptions{})) == 4 })
			}
			if !yield(makePutRow(fmt.Sprint(i), "value"), nil) {
				return
			}
		}
	}, 2)
	if blockCount := node.Status().MergedBlocks - before; err != nil || saved != 6 || blockCount != 3 {
		t.Errorf("Import = %d, %v in %d blocks, expected 6 in 3", saved, err, blockCount)
	}
}

func TestImportSkipsDeletesAfterASkippedValue(t *testing.T) {
	node := newTestFleet(t).openReady("relay", identity.RoleRelay)
	patchDocument(t, node, "patched", `{"note":"kept"}`, nil)
	for _, key := range []string{"before", "same-group", "later-group"} {
		putValue(t, node, key, "open")
	}
	rows := []dagkv.Operation{
		{Key: "patched", Delete: true}, {Key: "before", Delete: true}, makePutRow("patched", "renamed"), {Key: "same-group", Delete: true},
	}
	for index := range 2 * keyvalue.ImportGroupOperations {
		rows = append(rows, makePutRow(fmt.Sprint("new/", index), "open"))
	}
	rows = append(rows, dagkv.Operation{Key: "later-group", Delete: true, Overwrite: true}, makePutRow("last", "open"))
	var skipped []int
	_, err := node.ImportWithSkips(t.Context(), yieldOperations(rows, nil), 100, func(index int, _ error) { skipped = append(skipped, index) })
	requireNoError(t, err)
	if expected := []int{0, 2, 3, len(rows) - 2}; !slices.Equal(skipped, expected) {
		t.Errorf("the skipped rows are %v, expected %v", skipped, expected)
	}
	requireLiveValues(t, node, "before", "")
	for _, key := range []string{"same-group", "later-group", "last"} {
		requireLiveValues(t, node, key, "open")
	}
}

func TestSkippedRowDefeatsAnOlderTicketOfAnotherNode(t *testing.T) {
	relay, tablet := openEditingNodes(t, `{"price":10}`)
	putValue(t, tablet, "other", "1")
	putContext, importContext := newTicketContext(t, tablet, false), newTicketContext(t, tablet, true)
	before := relay.Status().MergedBlocks
	requireNoError(t, importRows(newTicketContext(t, relay, true), relay, makePutRow("order", `{"price":10}`), makePutRow("order", `{"price":10}`)))
	if blockCount := relay.Status().MergedBlocks - before; blockCount != 1 {
		t.Errorf("the import has written %d blocks, expected 1", blockCount)
	}
	copyHistory(t, relay, tablet)
	if _, err := tablet.Put(putContext, "order", []byte("999")); !errors.Is(err, dagkv.ErrStaleTicket) {
		t.Errorf("the older put returned %v, expected ErrStaleTicket", err)
	}
	requireLiveValues(t, tablet, "order", `{"price":10}`)
	// A concurrent import cannot be repeated by its client, so it continues.
	requireNoError(t, importRows(importContext, tablet, makePutRow("other", "2")))
	_, err := tablet.Put(newTicketContext(t, tablet, false), "order", []byte("11"))
	requireNoError(t, err)
}

func TestRepeatedRowKeepsALaterEdit(t *testing.T) {
	relay, tablet := openEditingNodes(t, `{"technician":"ana"}`)
	row := dagkv.Operation{Key: "order", Value: []byte(`{"technician":"ben"}`), Previous: []byte(`{"technician":"ana"}`)}
	expectImport(t, relay, nil, 1, 1, row)
	copyHistory(t, relay, tablet)
	patchDocument(t, tablet, "order", `{"technician":"cleo"}`, nil)
	copyHistory(t, tablet, relay)
	// The change may have recurred, so the row is a conflict. A further repeat writes nothing.
	for _, blockCount := range []uint64{1, 0} {
		expectImport(t, relay, nil, 1, blockCount, row)
		expectDocument(t, relay, "order", `{"technician":"cleo"}`, 1, 1)
	}
	// After another imported edit the row is no repeat.
	expectImport(t, relay, nil, 2, 2, dagkv.Operation{Key: "order", Patch: []byte(`{"technician":"ana"}`)}, row)
	expectDocument(t, relay, "order", `{"technician":"ben"}`, 1, 0)
}

func TestRowIsAppliedAgainOnceAllItsLeavesHaveTheirPreviousValues(t *testing.T) {
	node := newTestFleet(t).openReady("relay", identity.RoleRelay)
	putValue(t, node, "order", `{"technician":"ana","status":"open"}`)
	row := dagkv.Operation{Key: "order", Value: []byte(`{"technician":"ben","status":"done"}`), Previous: []byte(`{"technician":"ana","status":"open"}`)}
	expectImport(t, node, nil, 1, 1, row)
	patchDocument(t, node, "order", `{"technician":"ana"}`, nil)
	expectImport(t, node, nil, 1, 1, row)
	expectDocument(t, node, "order", `{"technician":"ana","status":"done"}`, 1, 1)
	patchDocument(t, node, "order", `{"status":"open"}`, nil)
	expectImport(t, node, nil, 1, 1, row)
	expectDocument(t, node, "order", string(row.Value), 1, 0)
}

func TestRepeatedRowKeepsALaterPut(t *testing.T) {
	node := newTestFleet(t).openReady("relay", identity.RoleRelay)
	row := dagkv.Operation{Key: "order", Value: []byte(`{"technician":"ben","status":"done"}`), Previous: []byte(`{"technician":"ana","status":"open"}`)}
	putValue(t, node, "order", string(row.Previous))
	expectImport(t, node, nil, 1, 1, row)
	putValue(t, node, "order", `{"technician":"cleo","status":"done"}`)
	patchDocument(t, node, "order", `{"technician":"dan"}`, nil)
	for _, blockCount := range []uint64{1, 0} {
		expectImport(t, node, nil, 1, blockCount, row)
		expectDocument(t, node, "order", `{"technician":"dan","status":"done"}`, 1, 1)
	}
	// A leaf that has its previous value takes the change, and a higher rank wins.
	putValue(t, node, "order", `{"technician":"cleo","status":"open"}`)
	row.Ranks = map[string]uint32{"technician": 1}
	expectImport(t, node, nil, 1, 1, row)
	expectDocument(t, node, "order", string(row.Value), 1, 1)
}

func TestRowWithTheChecksumOfAPatchedOriginIsRefused(t *testing.T) {
	node := newTestFleet(t).openReady("relay", identity.RoleRelay)
	putValue(t, node, "part", `{"serial":"plumless"}`)
	patchDocument(t, node, "part", `{"serial":"unknown"}`, nil)
	expectImport(t, node, nil, 1, 0, makePutRow("part", `{"serial":"plumless"}`))
	expectImport(t, node, dagkv.ErrConditionFailed, 0, 0, makePutRow("part", `{"serial":"buckeroo"}`))
}

func TestDelayedPatchLineKeepsASupersededLeafOfASlowClock(t *testing.T) {
	node := newTestFleet(t).openReady("relay", identity.RoleRelay)
	slowMillis, value := uint64(time.Now().Add(-time.Hour).UnixMilli()), []byte(`{"status":"later"}`)
	conflicttest.ImportVersions(t, node, "before", slowMillis, value)
	ctx := newTicketContext(t, node, true)
	conflicttest.ImportVersions(t, node, "after", slowMillis, value)
	for key, conflictCount := range map[string]int{"before": 0, "after": 1} {
		for i := range 3 {
			patchDocument(t, node, key, fmt.Sprintf(`{"note":%d}`, i), nil)
		}
		requireNoError(t, importRows(ctx, node, dagkv.Operation{Key: key, Add: map[string]int64{"/count": 1}},
			dagkv.Operation{Key: key, Patch: []byte(`{"status":"first"}`)}, dagkv.Operation{Key: key, Patch: []byte(`{"status":"second"}`)}))
		expectDocument(t, node, key, `{"status":"second","note":2,"count":1}`, 1, conflictCount)
	}
}

func TestRevertedRowCanBeImportedAgain(t *testing.T) {
	relay, tablet := openEditingNodes(t, `{"a":1}`)
	row := dagkv.Operation{Key: "order", Value: []byte(`{"a":2}`), Previous: []byte(`{"a":1}`)}
	expectImport(t, tablet, nil, 1, 1, row)
	copyHistory(t, tablet, relay)
	revertOrder(t, relay, "tablet", time.Unix(1, 0))
	expectDocument(t, relay, "order", `{"a":1}`, 1, 0)
	expectImport(t, relay, nil, 1, 1, row)
	expectDocument(t, relay, "order", `{"a":2}`, 1, 0)
}
