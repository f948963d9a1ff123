package dagkv_test

import (
	"errors"
	"fmt"
	"maps"
	"testing"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
)

func TestRevertUndoesOnlyTheSelectedWrites(t *testing.T) {
	nodes := openOfflineNodes(t, newTestFleet(t))
	relay, faulty := nodes[0], nodes[1]
	for _, key := range []string{"a/twice", "a/removed", "a/same", "a/edited", "a/concurrent", "a/between", "b/outside"} {
		putValue(t, relay, key, "good")
	}
	copyHistory(t, relay, faulty)
	putValue(t, faulty, "a/earlier", "good")
	putValue(t, faulty, "a/untouched", "good")
	time.Sleep(20 * time.Millisecond) // Times are in milliseconds.
	since := time.Now()
	for _, key := range []string{"a/twice", "a/twice", "a/created", "a/earlier", "a/edited", "a/concurrent", "a/between", "b/outside"} {
		putValue(t, faulty, key, "bad")
	}
	putValue(t, faulty, "a/same", "good")
	_, err := faulty.Delete(t.Context(), "a/removed")
	requireNoError(t, err)
	putValue(t, relay, "a/concurrent", "other")
	copyHistory(t, faulty, relay)
	putValue(t, relay, "a/edited", "other")
	putValue(t, relay, "a/between", "other")
	copyHistory(t, relay, faulty)
	putValue(t, faulty, "a/between", "bad")
	copyHistory(t, faulty, relay)

	expected := map[string]dagkv.RevertOutcome{
		"a/twice": dagkv.RevertRestored, "a/removed": dagkv.RevertRestored, "a/earlier": dagkv.RevertRestored, "a/between": dagkv.RevertRestored,
		"a/created": dagkv.RevertDeleted, "a/same": dagkv.RevertUnchanged, "a/edited": dagkv.RevertEdited, "a/concurrent": dagkv.RevertRestored,
	}
	for _, isDryRun := range []bool{true, false} {
		outcomes, mergedCount := make(map[string]dagkv.RevertOutcome), relay.Status().MergedBlocks
		for _, result := range collectAll(t, relay.Revert(t.Context(), dagkv.RevertOptions{Author: "left", Since: since, Prefix: "a/", DryRun: isDryRun})) {
			outcomes[result.Key] = result.Outcome
		}
		if !isDryRun {
			mergedCount++
		}
		if !maps.Equal(outcomes, expected) || relay.Status().MergedBlocks != mergedCount || (relay.Status().HeadsDigest == faulty.Status().HeadsDigest) != isDryRun {
			t.Fatalf("with DryRun = %t, the outcomes are %v, expected %v, and one block", isDryRun, outcomes, expected)
		}
	}
	for key, value := range map[string]string{
		"a/twice": "good", "a/removed": "good", "a/earlier": "good", "a/untouched": "good", "a/between": "other", "a/edited": "other",
		"a/concurrent": "other", "b/outside": "bad",
	} {
		requireValue(t, relay, key, value)
	}
	if _, err := relay.Get(t.Context(), "a/created"); !errors.Is(err, dagkv.ErrNotFound) {
		t.Fatalf("Get of the created key = %v, expected ErrNotFound", err)
	}
}

func TestRevertKeepsAnEditThatArrivesDuringIt(t *testing.T) {
	const keyCount = 3000
	fleet := newTestFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	tablet := fleet.openReady("tablet", identity.RoleTablet, relay)
	importChain(t, tablet, "key/", keyCount)
	waitForConvergence(t, relay, tablet)
	lastKey, counts := fmt.Sprintf("key/%07d", keyCount-1), make(map[dagkv.RevertOutcome]int)
	for result, err := range relay.Revert(t.Context(), dagkv.RevertOptions{Author: "tablet", Since: time.Unix(1, 0)}) {
		if requireNoError(t, err); len(counts) == 0 {
			putValue(t, relay, lastKey, "edited")
		}
		counts[result.Outcome]++
	}
	if records := scanAll(t, relay, dagkv.ScanOptions{}); len(records) != 1 || counts[dagkv.RevertDeleted] != keyCount-1 || counts[dagkv.RevertEdited] != 1 {
		t.Fatalf("%d keys remain after the outcomes %v, expected the edited one", len(records), counts)
	}
}

func TestRevertReplacesASelectedWinnerAndKeepsOtherConflicts(t *testing.T) {
	nodes := openOfflineNodes(t, newTestFleet(t))
	relay, faulty, dispatcher := nodes[0], nodes[1], nodes[2]
	for _, write := range []struct {
		node  *dagkv.Node
		value string
	}{{relay, "earlier"}, {dispatcher, "later"}, {faulty, "bad"}} {
		putValue(t, write.node, "schedule", write.value)
		time.Sleep(5 * time.Millisecond) // Times are in milliseconds.
	}
	copyHistory(t, faulty, relay)
	copyHistory(t, dispatcher, relay)
	if record, err := relay.Get(t.Context(), "schedule"); err != nil || string(record.Value) != "bad" {
		t.Fatalf("before the revert, Get = %+v, %v, expected the selected value", record, err)
	}

	collectAll(t, relay.Revert(t.Context(), dagkv.RevertOptions{Author: "left", Since: time.Unix(1, 0)}))
	versions, err := relay.Versions(t.Context(), "schedule")
	requireNoError(t, err)
	if len(versions) != 2 || string(versions[0].Value) != "later" || string(versions[1].Value) != "earlier" {
		t.Fatalf("the versions are %+v, expected the values later and earlier", versions)
	}
	putValue(t, relay, "schedule", "resolved")
	if versions, err = relay.Versions(t.Context(), "schedule"); err != nil || len(versions) != 1 {
		t.Fatalf("the next write leaves the versions %+v and the error %v, expected one version", versions, err)
	}
}

func TestRevertSplitsNoBatch(t *testing.T) {
	const batchCount, batchSize = 5, 3500
	nodes := openOfflineNodes(t, newTestFleet(t))
	relay, faulty := nodes[0], nodes[1]
	for batch := range batchCount {
		operations := make([]dagkv.Operation, batchSize+2*batchSize*(batch%2)/3)
		for i := range operations {
			operations[i] = dagkv.Operation{Key: fmt.Sprintf("%d/%d", batch, i), Value: []byte("bad")}
		}
		_, err := faulty.Apply(t.Context(), operations)
		requireNoError(t, err)
	}
	copyHistory(t, faulty, relay)
	versionsByBatch := make(map[byte]dagkv.Version)
	for _, result := range collectAll(t, relay.Revert(t.Context(), dagkv.RevertOptions{Author: "left", Since: time.Unix(1, 0)})) {
		if version, found := versionsByBatch[result.Key[0]]; found && version != result.Version {
			t.Fatalf("key %s is reverted by %s, and an earlier key of its batch by %s", result.Key, result.Version, version)
		}
		versionsByBatch[result.Key[0]] = result.Version
	}
	if records := scanAll(t, relay, dagkv.ScanOptions{}); len(records) != 0 || len(versionsByBatch) != batchCount {
		t.Fatalf("%d keys remain after a revert of %d batches", len(records), len(versionsByBatch))
	}
}

func TestRevertRestoresEveryPatchThatTheSelectedWriteHadMerged(t *testing.T) {
	nodes := openOfflineNodes(t, newTestFleet(t))
	relay, faulty, technician := nodes[0], nodes[1], nodes[2]
	keys := []string{"merged", "concurrent", "replaced"}
	for _, key := range keys {
		patchDocument(t, relay, key, `{"status":"open","priority":"low"}`, nil)
	}
	copyHistory(t, relay, technician)
	for _, key := range keys {
		patchDocument(t, technician, key, `{"status":"completed"}`, map[string]uint32{"status": 3})
	}
	time.Sleep(20 * time.Millisecond) // The relay's patches must be the greater versions.
	patchDocument(t, relay, "merged", `{"priority":"urgent"}`, nil)
	patchDocument(t, relay, "replaced", `{"priority":"urgent"}`, nil)
	copyHistory(t, technician, faulty)
	copyHistory(t, relay, faulty)
	patchDocument(t, relay, "concurrent", `{"priority":"urgent"}`, nil)
	patchDocument(t, faulty, "merged", `{"status":"bad"}`, map[string]uint32{"status": 9})
	patchDocument(t, faulty, "concurrent", `{"status":"bad"}`, map[string]uint32{"status": 9})
	putValue(t, faulty, "replaced", "bad")
	copyHistory(t, faulty, relay)

	collectAll(t, relay.Revert(t.Context(), dagkv.RevertOptions{Author: "left", Since: time.Unix(1, 0)}))
	for _, key := range keys {
		expectDocument(t, relay, key, `{"status":"completed","priority":"urgent"}`, 1, 0)
	}
}

// revertOrder returns the outcome for the key "order".
func revertOrder(t *testing.T, node *dagkv.Node, author string, since time.Time) dagkv.RevertOutcome {
	t.Helper()
	results := collectAll(t, node.Revert(t.Context(), dagkv.RevertOptions{Author: author, Since: since, Prefix: "order"}))
	if len(results) != 1 {
		t.Fatalf("the revert of %s has the results %v, expected one", author, results)
	}
	return results[0].Outcome
}

func putOrderAt(t *testing.T, node *dagkv.Node, value string, clock time.Time) {
	t.Helper()
	requireNoError(t, node.ApplyAt([]dagkv.Operation{{Key: "order", Value: []byte(value)}}, clock))
}
