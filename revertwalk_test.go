package dagkv_test

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
)

func expectRevert(t *testing.T, node *dagkv.Node, author string, expected map[string]dagkv.RevertOutcome) {
	t.Helper()
	outcomes := make(map[string]dagkv.RevertOutcome)
	for _, result := range collectAll(t, node.Revert(t.Context(), dagkv.RevertOptions{Author: author, Since: time.Unix(1, 0)})) {
		outcomes[result.Key] = result.Outcome
	}
	if !maps.Equal(outcomes, expected) {
		t.Fatalf("the revert of %s has the outcomes %v, expected %v", author, outcomes, expected)
	}
}

// waitForLaterClock makes the next write of any node later than all versions of key.
func waitForLaterClock(t *testing.T, node *dagkv.Node, key string) {
	t.Helper()
	versions, err := node.Versions(t.Context(), key)
	requireNoError(t, err)
	waitUntil(t, "the clock has passed the versions of "+key, func() bool { return time.Since(versions[0].Time) > time.Millisecond })
}

func openPurgingNodes(t *testing.T) (relay, left, right *dagkv.Node) {
	t.Helper()
	fleet := newTestFleet(t)
	fleet.configure = func(options *dagkv.Options) { options.TombstoneRetention = time.Millisecond }
	nodes := openOfflineNodes(t, fleet)
	return nodes[0], nodes[1], nodes[2]
}

func TestRevertRestoresAnEditThatAPurgedDeleteHadNotSeen(t *testing.T) {
	relay, faulty, technician := openPurgingNodes(t)
	putValue(t, relay, "order", "open")
	copyHistory(t, relay, technician)
	putValue(t, technician, "order", "report")
	waitForLaterClock(t, technician, "order")
	deleteKey(t, relay, "order")
	waitForPurge(t, relay, "order")
	copyHistory(t, technician, relay)
	copyHistory(t, relay, faulty)
	putValue(t, faulty, "order", "bad")
	copyHistory(t, faulty, relay)

	expectRevert(t, relay, "left", map[string]dagkv.RevertOutcome{"order": dagkv.RevertRestored})
	requireValue(t, relay, "order", "report")
}

func TestRevertAndHistoryReadBehindAPurge(t *testing.T) {
	relay, faulty, _ := openPurgingNodes(t)
	deleteAndPurge := func(node *dagkv.Node, keys ...string) {
		copyHistory(t, relay, faulty)
		for _, key := range keys {
			deleteKey(t, node, key)
		}
		copyHistory(t, faulty, relay)
		for _, key := range keys {
			waitForPurge(t, relay, key)
		}
		copyHistory(t, relay, faulty)
	}
	keys := []string{"deleted", "overwritten", "recreated", "recreated and deleted", "recreated and overwritten"}
	for _, key := range keys {
		putValue(t, relay, key, "signed")
	}
	putValue(t, faulty, "created", "bad")
	deleteAndPurge(faulty, append(keys, "created")...)
	var values []string
	for _, version := range collectAll(t, relay.History(t.Context(), "deleted", dagkv.VersionOptions{})) {
		values = append(values, version.Author+":"+string(version.Value))
	}
	if expected := []string{"left:", "relay:signed"}; !slices.Equal(values, expected) {
		t.Errorf("the history of the purged key is %q, expected %q", values, expected)
	}
	for _, key := range keys[2:] {
		putValue(t, relay, key, "new")
	}
	deleteAndPurge(relay, "recreated and deleted")
	putValue(t, faulty, "overwritten", "bad")
	putValue(t, faulty, "recreated and overwritten", "bad")
	copyHistory(t, faulty, relay)

	expectRevert(t, relay, "left", map[string]dagkv.RevertOutcome{
		"created": dagkv.RevertUnchanged, "deleted": dagkv.RevertRestored, "overwritten": dagkv.RevertRestored, "recreated": dagkv.RevertEdited,
		"recreated and deleted": dagkv.RevertEdited, "recreated and overwritten": dagkv.RevertRestored,
	})
	actual := make(map[string]string)
	for _, record := range scanAll(t, relay, dagkv.ScanOptions{}) {
		actual[record.Key] = string(record.Value)
	}
	if expected := map[string]string{"deleted": "signed", "overwritten": "signed", "recreated": "new", "recreated and overwritten": "new"}; !maps.Equal(actual, expected) {
		t.Errorf("the values are %v after the revert, expected %v", actual, expected)
	}
}

func TestRevertOfAPatchKeepsTheOrigin(t *testing.T) {
	nodes := openOfflineNodes(t, newTestFleet(t))
	relay, faulty, technician := nodes[0], nodes[1], nodes[2]
	const order = `{"summary": "pump", "status": "open"}`
	putValue(t, relay, "patched", order)
	putValue(t, relay, "plain", order)
	copyHistory(t, relay, faulty)
	copyHistory(t, relay, technician)
	patchDocument(t, technician, "patched", `{"status":"completed"}`, map[string]uint32{"status": 3})
	patchDocument(t, faulty, "patched", `{"summary":"bad"}`, nil)
	putValue(t, faulty, "plain", `{"summary":"_dagkv"}`)
	copyHistory(t, faulty, relay)

	expectRevert(t, relay, "left", map[string]dagkv.RevertOutcome{"patched": dagkv.RevertRestored, "plain": dagkv.RevertRestored})
	copyHistory(t, technician, relay)
	expectDocument(t, relay, "patched", `{"summary":"pump","status":"completed"}`, 2, 0)
	requireValue(t, relay, "plain", order)
}

func TestSecondRevertKeepsTheFirst(t *testing.T) {
	nodes := openOfflineNodes(t, newTestFleet(t))
	relay, first, second := nodes[0], nodes[1], nodes[2]
	const order = `{"summary":"pump","status":"open"}`
	patchDocument(t, relay, "order", order, nil)
	copyHistory(t, relay, first)
	patchDocument(t, first, "order", `{"summary":"bad"}`, nil)
	copyHistory(t, first, relay)
	copyHistory(t, first, second)
	patchDocument(t, second, "order", `{"status":"bad"}`, nil)

	expectRevert(t, relay, "left", map[string]dagkv.RevertOutcome{"order": dagkv.RevertRestored})
	copyHistory(t, second, relay)
	expectRevert(t, relay, "right", map[string]dagkv.RevertOutcome{"order": dagkv.RevertRestored})
	expectDocument(t, relay, "order", order, 1, 0)
}

func TestRevertSkipsAKeyWhoseWinnerIsPruned(t *testing.T) {
	fleet := newTestFleet(t)
	fleet.configure = enableSmallSnapshots
	nodes := openOfflineNodes(t, fleet)
	relay, faulty, technician := nodes[0], nodes[1], nodes[2]
	putValue(t, technician, "order", "earlier")
	waitForLaterClock(t, technician, "order")
	putValue(t, relay, "order", "later")
	copyHistory(t, relay, faulty)
	putValue(t, faulty, "order", "bad")
	copyHistory(t, technician, relay)
	overwriteKeys(t, relay, 1, 100, 5000)
	tablet := fleet.openReady("tablet", identity.RoleTablet, relay)
	copyHistory(t, faulty, relay)
	waitForConvergence(t, relay, tablet)

	expectRevert(t, tablet, "left", map[string]dagkv.RevertOutcome{"order": dagkv.RevertPruned})
	expectRevert(t, relay, "left", map[string]dagkv.RevertOutcome{"order": dagkv.RevertRestored})
	if record, err := relay.Get(t.Context(), "order"); string(record.Value) != "later" || record.ConflictCount != 1 {
		t.Fatalf("Get = %+v, %v, expected the later value with the earlier one as a conflict", record, err)
	}
}

func TestRevertDoesNotReadEachSelectedVersion(t *testing.T) {
	const keyCount, writeCount = 10, 5000
	nodes := openOfflineNodes(t, newTestFleet(t))
	relay, runaway := nodes[0], nodes[1]
	importChain(t, relay, "key/", keyCount)
	expected := scanAll(t, relay, dagkv.ScanOptions{})
	copyHistory(t, relay, runaway)
	_, err := runaway.Import(t.Context(), func(yield func(dagkv.Operation, error) bool) {
		for i := 0; i < writeCount && yield(dagkv.Operation{Key: expected[i%keyCount].Key, Value: fmt.Append(nil, i)}, nil); {
			i++
		}
	}, 1)
	requireNoError(t, err)
	copyHistory(t, runaway, relay)

	// The context is checked once for each pack and for each version that is read.
	collectAll(t, relay.Revert(&countdownContext{t.Context(), writeCount / 10}, dagkv.RevertOptions{Author: "left", Since: time.Unix(1, 0)}))
	if !slices.EqualFunc(scanAll(t, relay, dagkv.ScanOptions{}), expected, func(a, b dagkv.Record) bool { return bytes.Equal(a.Value, b.Value) }) {
		t.Error("the values after the revert differ from those before the selected writes")
	}
}

func TestRevertKeepsFrequentWritesBeforeSince(t *testing.T) {
	const writeCount = 40_000
	relay := newTestFleet(t).openReady("relay", identity.RoleRelay)
	_, err := relay.Import(t.Context(), func(yield func(dagkv.Operation, error) bool) {
		for i := 1; i <= writeCount && yield(dagkv.Operation{Key: "meter", Value: fmt.Append(nil, i)}, nil); {
			i++
		}
	}, 1)
	requireNoError(t, err)
	since := time.Now().Add(2 * time.Millisecond)
	waitUntil(t, "the clock has passed since", func() bool { return time.Now().After(since) })
	putValue(t, relay, "meter", "bad")
	collectAll(t, relay.Revert(t.Context(), dagkv.RevertOptions{Author: "relay", Since: since}))
	requireValue(t, relay, "meter", fmt.Sprint(writeCount))
}

func TestRevertUndoesAPurgedDeleteAfterAnOlderLateEdit(t *testing.T) {
	relay, faulty, technician := openPurgingNodes(t)
	patchDocument(t, relay, "document", `{"status":"open","priority":"low"}`, nil)
	putValue(t, relay, "plain", "open")
	copyHistory(t, relay, technician)
	patchDocument(t, technician, "document", `{"status":"done"}`, nil)
	putValue(t, technician, "plain", "older")
	waitForLaterClock(t, technician, "plain")
	patchDocument(t, relay, "document", `{"priority":"urgent"}`, nil)
	putValue(t, relay, "plain", "newer")
	copyHistory(t, relay, faulty)
	deleteKey(t, faulty, "document")
	deleteKey(t, faulty, "plain")
	waitForLaterClock(t, faulty, "plain")
	copyHistory(t, faulty, relay)
	waitForPurge(t, relay, "document")
	waitForPurge(t, relay, "plain")
	copyHistory(t, technician, relay)

	expectRevert(t, relay, "left", map[string]dagkv.RevertOutcome{"document": dagkv.RevertRestored, "plain": dagkv.RevertRestored})
	expectDocument(t, relay, "document", `{"status":"done","priority":"urgent"}`, 1, 0)
	if record, err := relay.Get(t.Context(), "plain"); string(record.Value) != "newer" || record.ConflictCount != 1 {
		t.Fatalf("Get = %+v, %v, expected the newer value with the late edit as a conflict", record, err)
	}
	expectRevert(t, relay, "left", map[string]dagkv.RevertOutcome{"document": dagkv.RevertEdited, "plain": dagkv.RevertEdited})
}

func TestRevertSkipsAKeyWhoseSelectedDeleteMayBePurgedAndPruned(t *testing.T) {
	fleet := newTestFleet(t)
	fleet.configure = func(options *dagkv.Options) {
		enableSmallSnapshots(options)
		options.TombstoneRetention = time.Millisecond
	}
	nodes := openOfflineNodes(t, fleet)
	relay, faulty := nodes[0], nodes[1]
	putValue(t, relay, "order", "original")
	copyHistory(t, relay, faulty)
	deleteKey(t, faulty, "order")
	copyHistory(t, faulty, relay)
	waitForPurge(t, relay, "order")
	overwriteKeys(t, relay, 1, 100, 5000)
	tablet := fleet.openReady("tablet", identity.RoleTablet, relay)
	copyHistory(t, relay, faulty)
	putValue(t, faulty, "order", "bad")
	waitForLaterClock(t, faulty, "order")
	since := time.Now()
	putValue(t, faulty, "created", "bad")
	copyHistory(t, faulty, relay)
	waitForConvergence(t, relay, tablet)

	expectRevert(t, tablet, "left", map[string]dagkv.RevertOutcome{"order": dagkv.RevertPruned, "created": dagkv.RevertPruned})
	// The stored write of "order" precedes since, so the hole has no selected block.
	results := collectAll(t, tablet.Revert(t.Context(), dagkv.RevertOptions{Author: "left", Since: since, DryRun: true}))
	if expected := []dagkv.RevertResult{{Key: "created", Outcome: dagkv.RevertDeleted}}; !slices.Equal(results, expected) {
		t.Errorf("the revert of the last write has the results %v, expected %v", results, expected)
	}
	expectRevert(t, relay, "left", map[string]dagkv.RevertOutcome{"order": dagkv.RevertRestored, "created": dagkv.RevertDeleted})
	requireValue(t, relay, "order", "original")
}
