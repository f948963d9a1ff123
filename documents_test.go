package dagkv_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"reflect"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
)

func patchDocument(t *testing.T, node *dagkv.Node, key, patch string, ranks map[string]uint32) dagkv.WriteResult {
	t.Helper()
	result, err := node.Apply(t.Context(), []dagkv.Operation{{Key: key, Patch: []byte(patch), Ranks: ranks}})
	requireNoError(t, err)
	return result
}

// expectDocument checks GetDocument, and that ScanDocuments agrees with it.
func expectDocument(t *testing.T, node *dagkv.Node, key, value string, versionCount, conflictCount int) dagkv.Document {
	t.Helper()
	document, err := node.GetDocument(t.Context(), key)
	requireNoError(t, err)
	if string(document.Value) != value || len(document.Versions) != versionCount || document.ConflictCount != conflictCount {
		t.Fatalf("key %s has %.200s with %d versions and %d conflicts, expected %.200s with %d and %d",
			key, document.Value, len(document.Versions), document.ConflictCount, value, versionCount, conflictCount)
	}
	expected := []dagkv.Document{{Key: key, Value: document.Value, Versions: document.Versions, ConflictCount: conflictCount}}
	if scanned := scanDocuments(t, node, dagkv.ScanOptions{Prefix: key, Limit: 1}); !reflect.DeepEqual(scanned, expected) || len(document.Conflicts) != conflictCount {
		t.Fatalf("the scan or the %d conflicts of key %s differ from its document", len(document.Conflicts), key)
	}
	return document
}

func scanDocuments(t *testing.T, node *dagkv.Node, options dagkv.ScanOptions) (documents []dagkv.Document) {
	t.Helper()
	for document, err := range node.ScanDocuments(t.Context(), options) {
		requireNoError(t, err)
		documents = append(documents, document)
	}
	return documents
}

func expectApplyError(t *testing.T, node *dagkv.Node, expected error, operations ...dagkv.Operation) {
	t.Helper()
	before := node.Status().MergedBlocks
	if _, err := node.Apply(t.Context(), operations); !errors.Is(err, expected) || node.Status().MergedBlocks != before {
		t.Errorf("the batch of key %s: got error %v, expected %v and no write", operations[0].Key, err, expected)
	}
}

// writeConcurrently runs writeEarlier and then, at a later time, writeLater, while tablet does not sync. It returns once the nodes agree.
func writeConcurrently(t *testing.T, relay, tablet *dagkv.Node, writeEarlier, writeLater func()) {
	t.Helper()
	waitForConvergence(t, relay, tablet)
	requireNoError(t, tablet.SetSyncMode(dagkv.SyncOff))
	waitUntil(t, "the tablet is disconnected", func() bool {
		return !slices.ContainsFunc(tablet.Status().Peers, func(peer dagkv.PeerStatus) bool { return peer.Connected })
	})
	writeEarlier()
	time.Sleep(20 * time.Millisecond) // Successive versions of a key may be dated a few milliseconds ahead of the clock.
	writeLater()
	requireNoError(t, tablet.SetSyncMode(dagkv.SyncFull))
	waitForConvergence(t, relay, tablet)
}

func TestConcurrentPatchesMerge(t *testing.T) {
	fleet := newTestFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	tablet := fleet.openReady("tablet", identity.RoleTablet, relay)
	putValue(t, relay, "order", `{"status": "assigned", "priority": 1, "id": 12345678901234567890, "slot": "am"}`)
	writeConcurrently(t, relay, tablet, func() {
		patchDocument(t, tablet, "order", `{"status":"completed"}`, map[string]uint32{"status": 5})
		patchDocument(t, tablet, "order", `{"slot":null,"priority":2}`, nil)
		patchDocument(t, tablet, "created", `{"a":1}`, nil)
	}, func() {
		patchDocument(t, relay, "order", `{"status":"on site","priority":3}`, map[string]uint32{"status": 2})
		patchDocument(t, relay, "created", `{"b":2}`, nil)
	})
	const merged = `{"status":"completed","priority":3,"id":12345678901234567890}`
	expectDocument(t, tablet, "order", merged, 2, 2)
	expectDocument(t, tablet, "created", `{"b":2,"a":1}`, 2, 0)
	document := expectDocument(t, relay, "order", merged, 2, 2)
	if record, err := relay.Get(t.Context(), "order"); err != nil || string(record.Value) != merged || record.ConflictCount != 2 {
		t.Errorf("Get = %s, %v, expected the merge with 2 conflicts", record.Value, err)
	}
	if record, err := relay.GetRaw(t.Context(), "order"); err != nil || !strings.HasPrefix(string(record.Value), `{"status":"on site"`) {
		t.Errorf("GetRaw = %s, %v, expected the winner without a merge", record.Value, err)
	}

	reopen := dagkv.Operation{Key: "order", Patch: []byte(`{"status":"assigned"}`)}
	expectApplyError(t, relay, dagkv.ErrConditionFailed, reopen, dagkv.Operation{Key: "index"})
	reopen.Ranks, reopen.IfVersions = map[string]uint32{"status": 1}, document.Versions[:1]
	expectApplyError(t, relay, dagkv.ErrConditionFailed, reopen)
	reopen.IfVersions = document.Versions
	_, err := relay.Apply(t.Context(), []dagkv.Operation{reopen})
	requireNoError(t, err)
	expectDocument(t, relay, "order", strings.Replace(merged, "completed", "assigned", 1), 1, 1)
}

func TestOnlyVersionsOfOneOriginMerge(t *testing.T) {
	fleet := newTestFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	tablet := fleet.openReady("tablet", identity.RoleTablet, relay)
	keys := []string{"deleted", "recreated", "replaced", "text"}
	for _, key := range keys {
		patchDocument(t, relay, key, `{"status":"assigned"}`, nil)
	}
	writeConcurrently(t, relay, tablet, func() {
		for _, key := range keys {
			patchDocument(t, tablet, key, `{"status":"completed"}`, map[string]uint32{"status": 5})
		}
	}, func() {
		_, err := relay.Apply(t.Context(), []dagkv.Operation{{Key: "deleted", Delete: true}, {Key: "recreated", Delete: true}})
		requireNoError(t, err)
		patchDocument(t, relay, "recreated", `{"status":"new"}`, nil)
		putValue(t, relay, "replaced", `{"status":"new"}`)
		putValue(t, relay, "text", "open")
	})
	expectDocument(t, tablet, "recreated", `{"status":"new"}`, 2, 1)
	expectDocument(t, tablet, "replaced", `{"status":"new"}`, 2, 1)
	if document, err := tablet.GetDocument(t.Context(), "deleted"); !errors.Is(err, dagkv.ErrNotFound) || len(document.Versions) != 2 {
		t.Errorf("got %v, %v, expected ErrNotFound with 2 versions", document, err)
	}
	if _, err := tablet.GetDocument(t.Context(), "text"); !errors.Is(err, dagkv.ErrInvalid) {
		t.Errorf("got error %v, expected ErrInvalid", err)
	}
	if documents := scanDocuments(t, tablet, dagkv.ScanOptions{}); len(documents) != 2 {
		t.Errorf("the scan has %d documents, expected 2", len(documents))
	}

	// Only a caller who has read the versions that do not merge supersedes them.
	for key, value := range map[string]string{"deleted": `{"a":1}`, "replaced": `{"status":"new","a":1}`} {
		patchDocument(t, tablet, key, `{"a":1}`, nil)
		document := expectDocument(t, tablet, key, value, 2, 1)
		if conflict := document.Conflicts[0]; conflict.Path != "" || string(conflict.Value) != `{"status":"completed"}` || conflict.Version != document.Versions[1] {
			t.Errorf("key %s has the conflict %+v, expected the tablet's version", key, conflict)
		}
		_, err := tablet.Apply(t.Context(), []dagkv.Operation{{Key: key, Patch: []byte(`{}`), IfVersions: document.Versions}})
		requireNoError(t, err)
		expectDocument(t, tablet, key, value, 1, 0)
	}
}

// A snapshot leaves values only in the index, so a scan cannot fall back to the log when it reads the losers after the winner.
func TestScanMergesVersionsFromASnapshot(t *testing.T) {
	fleet := newTestFleet(t)
	fleet.configure = func(options *dagkv.Options) { options.SnapshotMinBytes = 1 }
	relay := fleet.openReady("relay", identity.RoleRelay)
	tablet := fleet.openReady("tablet", identity.RoleTablet, relay)
	writeConcurrently(t, relay, tablet,
		func() { patchDocument(t, tablet, "order", `{"a":1}`, nil) }, func() { patchDocument(t, relay, "order", `{"b":2}`, nil) })
	for range 10 {
		importChain(t, relay, "overwritten/", 500)
	}
	joined := fleet.openReady("joined", identity.RoleTablet, relay)
	waitUntil(t, "the new tablet has installed a snapshot", func() bool { return joined.Status().Counters.SnapshotsInstalled > 0 })
	expectDocument(t, joined, "order", `{"b":2,"a":1}`, 2, 0)
}

func TestRefusedPatchesWriteNothing(t *testing.T) {
	node := newTestFleet(t).openReady("tablet", identity.RoleTablet)
	patch, largeText := []byte(`{"a":1}`), strings.Repeat("x", dagkv.MaxValueBytes-150)
	putValue(t, node, "text", "open")
	var largeBatch []dagkv.Operation
	for i := range 5 {
		largeBatch = append(largeBatch, dagkv.Operation{Key: fmt.Sprint("large", i), Patch: patch})
		putValue(t, node, largeBatch[i].Key, `{"text":"`+largeText+`"}`)
	}
	for _, operation := range []dagkv.Operation{
		{Key: "text", Patch: patch}, {Key: "empty", Patch: []byte{}}, {Key: "reserved", Patch: []byte(`{"_dagkv":{}}`)},
		{Key: "value", Patch: patch, Value: patch}, {Key: "delete", Patch: patch, Delete: true}, {Key: "ranks", Ranks: map[string]uint32{"a": 1}},
	} {
		expectApplyError(t, node, dagkv.ErrInvalid, operation)
	}
	expectApplyError(t, node, dagkv.ErrInvalid, dagkv.Operation{Key: "twice", Patch: patch}, dagkv.Operation{Key: "twice", Patch: patch})
	expectApplyError(t, node, dagkv.ErrConditionFailed, dagkv.Operation{Key: "absent", Patch: patch, IfPresent: true})
	expectApplyError(t, node, dagkv.ErrConditionFailed, dagkv.Operation{Key: "large0", Patch: patch, IfAbsent: true})
	expectApplyError(t, node, dagkv.ErrConditionFailed, dagkv.Operation{Key: "new", Patch: patch}, dagkv.Operation{Key: "text", IfAbsent: true})
	expectApplyError(t, node, dagkv.ErrTooLarge, dagkv.Operation{Key: "large0", Patch: []byte(`{"more":"` + largeText[:60] + `"}`)})
	expectApplyError(t, node, dagkv.ErrTooLarge, largeBatch...)
}

func TestMergeAboveTheValueLimitCanBeReadAndShrunk(t *testing.T) {
	fleet := newTestFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	tablet := fleet.openReady("tablet", identity.RoleTablet, relay)
	text := `"` + strings.Repeat("x", dagkv.MaxValueBytes*2/3) + `"`
	writeConcurrently(t, relay, tablet,
		func() { patchDocument(t, tablet, "order", `{"a":`+text+`}`, nil) }, func() { patchDocument(t, relay, "order", `{"b":`+text+`}`, nil) })
	expectDocument(t, tablet, "order", `{"b":`+text+`,"a":`+text+`}`, 2, 0)
	expectApplyError(t, tablet, dagkv.ErrTooLarge, dagkv.Operation{Key: "order", Patch: []byte(`{"c":1}`)})
	patchDocument(t, tablet, "order", `{"b":null}`, nil)
	expectDocument(t, tablet, "order", `{"a":`+text+`}`, 1, 0)
}

// Batches patch overlapping keys in both orders on two connected nodes, so they also meet the peer's writes. One key needs a patch slot.
func TestParallelPatchesLoseNoMember(t *testing.T) {
	const writerCount, patchCount = 16, 12
	fleet := newTestFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	putValue(t, relay, "0", `{"text":"`+strings.Repeat("x", 100<<10)+`"}`)
	nodes := []*dagkv.Node{relay, fleet.openReady("tablet", identity.RoleTablet, relay)}
	waitForConvergence(t, nodes...)
	var group sync.WaitGroup
	for writer := range writerCount {
		group.Go(func() {
			for i := range patchCount {
				patch := fmt.Appendf(nil, `{"m%d-%d":true}`, writer, i)
				batch := []dagkv.Operation{{Key: fmt.Sprint(i % 3), Patch: patch}, {Key: fmt.Sprint((i + 1 + writer/2%2) % 3), Patch: patch}}
				if _, err := nodes[writer%2].Apply(t.Context(), batch); err != nil {
					t.Error(err)
				}
			}
		})
	}
	group.Wait()
	waitForConvergence(t, nodes...)
	for _, node := range nodes {
		memberCount := 0
		for _, document := range scanDocuments(t, node, dagkv.ScanOptions{}) {
			var members map[string]any
			requireNoError(t, json.Unmarshal(document.Value, &members))
			memberCount += len(members)
		}
		if expected := 2*writerCount*patchCount + 1; memberCount != expected {
			t.Errorf("the documents have %d members, expected %d", memberCount, expected)
		}
	}
}
