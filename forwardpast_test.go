package dagkv_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/files"
	"github.com/norvane/dagkv/internal/identity"
)

// openForwardingFleet returns a relay, its dataset north, and a tablet that writes both datasets.
func openForwardingFleet(t *testing.T) (relay, north, tablet, tabletNorth *dagkv.Node) {
	t.Helper()
	fleet := newTestFleet(t)
	relay = fleet.open("relay", identity.RoleRelay)
	north = fleet.createDataset("north", relay)
	tablet, tabletNorth = fleet.openGranted("tablet", "north", relay)
	waitForConvergence(t, relay, tablet)
	waitForConvergence(t, north, tabletNorth)
	return relay, north, tablet, tabletNorth
}

// expectReverts reverts all writes of the device "tablet".
func expectReverts(t *testing.T, node *dagkv.Node, expected string) {
	t.Helper()
	outcomes := map[string]dagkv.RevertOutcome{}
	for _, result := range collectAll(t, node.Revert(t.Context(), dagkv.RevertOptions{Author: "tablet", Since: time.Unix(1, 0)})) {
		outcomes[result.Key] = result.Outcome
	}
	if actual := fmt.Sprint(outcomes); actual != expected {
		t.Errorf("the outcomes are %s, expected %s", actual, expected)
	}
}

func TestRevertSkipsForwardedWritesUntilTheSourceHasRevertedThem(t *testing.T) {
	relay, north, tablet, tabletNorth := openForwardingFleet(t)
	for _, key := range []string{"north/put", "north/deleted", "north/chained"} {
		putValue(t, relay, key, "good")
	}
	patchDocument(t, relay, "north/merged", `{"a":0,"b":0,"c":0}`, nil)
	waitForConvergence(t, relay, tablet)
	putValue(t, tablet, "north/chained", "bad")
	waitForConvergence(t, relay, tablet)
	forwardOnce(t, relay)
	putValue(t, tablet, "north/put", "bad")
	putValue(t, tablet, "north/chained", "worse")
	deleteKey(t, tablet, "north/deleted")
	patchDocument(t, tablet, "north/merged", `{"a":1}`, nil)
	waitForConvergence(t, relay, tablet)
	patchDocument(t, relay, "north/merged", `{"b":2}`, nil)
	forwardOnce(t, relay)
	waitForConvergence(t, north, tabletNorth)
	putValue(t, tabletNorth, "north/chained", "worst")
	patchDocument(t, tabletNorth, "north/merged", `{"c":1}`, nil)
	waitForConvergence(t, north, tabletNorth)

	expectReverts(t, north, "map[north/chained:pruned north/deleted:pruned north/merged:pruned north/put:pruned]")
	if history := collectAll(t, north.History(t.Context(), "north/put", dagkv.VersionOptions{})); len(history) != 2 || !history[0].Truncated || !history[1].Truncated {
		t.Errorf("the history is %+v, expected two truncated versions", history)
	}
	expectReverts(t, relay, "map[north/chained:restored north/deleted:restored north/merged:restored north/put:restored]")
	forwardOnce(t, relay)
	expectReverts(t, north, "map[north/chained:restored north/deleted:edited north/merged:restored north/put:edited]")
	for _, key := range []string{"north/put", "north/deleted", "north/chained"} {
		requireValue(t, north, key, "good")
	}
	expectDocument(t, north, "north/merged", `{"a":0,"b":2,"c":0}`, 1, 0)
}

func TestRevertRestoresAForwardedVersionWhoseAncestorsStayInTheSource(t *testing.T) {
	relay, north, _, tabletNorth := openForwardingFleet(t)
	for i := range 3 {
		putValue(t, relay, "north/plain", fmt.Sprint(i))
		patchDocument(t, relay, "north/document", fmt.Sprintf(`{"a":%d}`, i), nil)
	}
	forwardOnce(t, relay)
	waitForConvergence(t, north, tabletNorth)
	putValue(t, tabletNorth, "north/plain", "bad")
	patchDocument(t, tabletNorth, "north/document", `{"a":9}`, nil)
	waitForConvergence(t, north, tabletNorth)
	expectReverts(t, north, "map[north/document:restored north/plain:restored]")
	requireValue(t, north, "north/plain", "2")
	expectDocument(t, north, "north/document", `{"a":2}`, 1, 0)
}

func TestForwardedVersionSupersedesAnOlderCopyFromAnotherRelay(t *testing.T) {
	fleet := newDatasetFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	second := fleet.openReady("second", identity.RoleRelay, relay)
	north := fleet.createDataset("north", relay, second)
	putValue(t, relay, "north/hot", "stale")
	secondNorth := waitForDataset(t, second, "north")
	waitForConvergence(t, relay, second)
	requireNoError(t, second.SetSyncMode(dagkv.SyncOff))
	forwardOnce(t, second)
	for i := range 40 {
		putValue(t, relay, "north/hot", fmt.Sprint(i))
	}
	forwardOnce(t, relay)
	requireNoError(t, second.SetSyncMode(dagkv.SyncFull))
	waitForConvergence(t, north, secondNorth)
	expectLiveValues(t, north, "north/hot", "[relay:39]")
	expectLiveValues(t, secondNorth, "north/hot", "[relay:39]")
}

// All keys but the first get their ancestors from a pass over the log.
func TestForwardOfManyKeysSupersedesOlderCopiesFromAnotherRelay(t *testing.T) {
	const keyCount, overwriteCount = 20, 3
	fleet := newDatasetFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	second := fleet.openReady("second", identity.RoleRelay, relay)
	north := fleet.createDataset("north", relay, second)
	putAll := func(value string) {
		var operations []dagkv.Operation
		for index := range keyCount {
			operations = append(operations, makePutRow(fmt.Sprintf("north/%04d", index), value))
		}
		applyOperations(t, relay, operations...)
	}
	putAll("first")
	// Half of the keys are in the destination before the partition.
	collectAll(t, relay.Forward(t.Context(), dagkv.ForwardOptions{Prefix: "north/000", To: "north"}))
	putAll("stale")
	secondNorth := waitForDataset(t, second, "north")
	waitForConvergence(t, relay, second)
	waitForConvergence(t, north, secondNorth)
	requireNoError(t, second.SetSyncMode(dagkv.SyncOff))
	forwardOnce(t, second)
	for index := range overwriteCount {
		putAll(fmt.Sprint(index + 1))
	}
	forwardOnce(t, relay)
	requireNoError(t, second.SetSyncMode(dagkv.SyncFull))
	waitForConvergence(t, north, secondNorth)
	for index := range keyCount {
		requireLiveValues(t, north, fmt.Sprintf("north/%04d", index), fmt.Sprint(overwriteCount))
	}
}

func TestForwardOfAKeySelectsOnlyTheKeysBelowIt(t *testing.T) {
	fleet := newTestFleet(t)
	relay := fleet.open("relay", identity.RoleRelay)
	north := fleet.createDataset("north", relay)
	for _, key := range []string{"orders/1", "orders/1/photo", "orders/17", "orders/2", "orders/2-b", "orders/3", "orders/3/photo"} {
		putValue(t, relay, key, "open")
	}
	for options, expected := range map[dagkv.ForwardOptions]error{
		{Prefix: "orders/1"}: dagkv.ErrInvalid, {Prefix: "orders/2"}: dagkv.ErrInvalid, {Prefix: "orders/", Key: "orders/2"}: dagkv.ErrInvalid,
		{Prefix: "orders/3"}: nil, {Key: "orders/1"}: nil,
	} {
		options.To = "north"
		var failure error
		for _, err := range relay.Forward(t.Context(), options) {
			failure = err
		}
		if !errors.Is(failure, expected) {
			t.Errorf("Forward with %+v has ended with %v, expected %v", options, failure, expected)
		}
	}
	var keys []string
	for _, record := range scanAll(t, north, dagkv.ScanOptions{}) {
		keys = append(keys, record.Key)
	}
	if actual, expected := fmt.Sprint(keys), "[orders/1 orders/1/photo orders/3 orders/3/photo]"; actual != expected {
		t.Errorf("the destination has the keys %s, expected %s", actual, expected)
	}
}

func TestForwardCopiesTheContentOfAReferenceThatTheDestinationHasPatched(t *testing.T) {
	fleet := newTestFleet(t)
	relay := fleet.open("relay", identity.RoleRelay)
	north, photo := fleet.createDataset("north", relay), makePhoto(1, 200_000)
	reference := `"dagkv-attachment:` + files.ComputeRef(photo).String() + `"`
	patchDocument(t, relay, "north/order", `{"photo":`+reference+`}`, nil)
	for progress, err := range relay.Forward(newTestContext(t), dagkv.ForwardOptions{Prefix: "north/", To: "north"}) {
		if expected := (dagkv.ForwardProgress{KeyCount: 1, VersionCount: 1, PendingKeyCount: 1, FirstPendingKey: "north/order"}); progress != expected {
			t.Fatalf("the progress is %+v with the error %v, expected %+v", progress, err, expected)
		}
		break
	}
	patchDocument(t, north, "north/order", `{"status":"completed"}`, nil)
	putPhoto(t, relay, "upload", photo)
	forwardOnce(t, relay)
	putValue(t, north, "photo", reference)
	expectPhoto(t, north, "photo", photo)
}

func TestRevertFailsIfAnotherAuthorsForwardedVersionMayHaveASelectedPatch(t *testing.T) {
	relay, north, tablet, _ := openForwardingFleet(t)
	putValue(t, relay, "north/1", `{"a":0,"b":0}`)
	patchDocument(t, relay, "north/1", `{"b":1}`, nil)
	forwardOnce(t, relay)
	expectReverts(t, north, "map[]")
	waitForConvergence(t, relay, tablet)
	patchDocument(t, tablet, "north/1", `{"a":1}`, nil)
	waitForConvergence(t, relay, tablet)
	patchDocument(t, relay, "north/1", `{"b":2}`, nil)
	forwardOnce(t, relay)
	var failure error
	for _, err := range north.Revert(t.Context(), dagkv.RevertOptions{Author: "tablet", Since: time.Unix(1, 0)}) {
		failure = err
	}
	requireErrorIs(t, failure, dagkv.ErrInvalid)
	expectReverts(t, relay, "map[north/1:restored]")
	forwardOnce(t, relay)
	expectReverts(t, north, "map[]")
	expectDocument(t, north, "north/1", `{"a":0,"b":2}`, 1, 0)
}
