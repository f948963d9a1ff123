package dagkv_test

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
)

func getForwardError(t *testing.T, source *dagkv.Node) (failure error) {
	t.Helper()
	for _, err := range source.Forward(newTestContext(t), dagkv.ForwardOptions{Prefix: "north/", To: "north"}) {
		failure = err
	}
	return failure
}

// overwriteKey supersedes more versions of "north/hot" than a key has names, and makes a snapshot smaller than the history.
func overwriteKey(t *testing.T, node *dagkv.Node) {
	t.Helper()
	for i := range 40 {
		putValue(t, node, "north/hot", fmt.Sprint(i))
	}
	for range 20 {
		importChain(t, node, "other/", 200)
	}
}

func TestForwardRefusesANodeWithoutHistory(t *testing.T) {
	for _, overwrittenName := range []string{dagkv.DefaultDataset, "north"} {
		t.Run(overwrittenName, func(t *testing.T) {
			fleet := newTestFleet(t)
			fleet.configure = func(options *dagkv.Options) { options.SnapshotMinBytes = 1 }
			relay := fleet.open("relay", identity.RoleRelay)
			north := fleet.createDataset("north", relay)
			putValue(t, relay, "north/hot", "forwarded")
			forwardOnce(t, relay)
			overwriteKey(t, waitForDataset(t, relay, overwrittenName))
			tablet, copied := fleet.openGranted("tablet", "north", relay)
			waitForConvergence(t, relay, tablet)
			waitForConvergence(t, north, copied)
			if waitForDataset(t, tablet, overwrittenName).Status().PrunedBlocks == 0 {
				t.Fatal("the tablet has taken no snapshot")
			}
			requireErrorIs(t, getForwardError(t, tablet), dagkv.ErrInvalid)
			forwardOnce(t, relay)
			waitForConvergence(t, north, copied)
			expectLiveValues(t, copied, "north/hot", "[relay:39]")
		})
	}
}

func TestForwardCopiesADeletionThatWasPurgedMeanwhile(t *testing.T) {
	fleet := newTestFleet(t)
	fleet.configure = func(options *dagkv.Options) { options.TombstoneRetention = time.Millisecond }
	relay := fleet.open("relay", identity.RoleRelay)
	north := fleet.createDataset("north", relay)
	for _, key := range []string{"north/deleted", "north/edited", "north/closed"} {
		putValue(t, relay, key, "open")
	}
	forwardOnce(t, relay)
	putValue(t, north, "north/edited", "new")
	putValue(t, north, "north/own", "new")
	deleteKey(t, relay, "north/deleted")
	deleteKey(t, north, "north/closed")
	waitForPurge(t, relay, "north/deleted")
	waitForPurge(t, north, "north/closed")
	forwardOnce(t, relay)
	waitForPurge(t, north, "north/deleted")
	if count := forwardOnce(t, relay); count != 0 {
		t.Errorf("a repeated copy has written %d versions", count)
	}
	if records := scanAll(t, north, dagkv.ScanOptions{}); len(records) != 2 || string(records[0].Value) != "new" || string(records[1].Value) != "new" {
		t.Errorf("the destination has %v, expected north/edited and north/own", records)
	}
}

// forwardOnBothSidesOfAPartition returns the dataset north on a relay, on a second one whose sync is off, and on a tablet that has taken a snapshot.
func forwardOnBothSidesOfAPartition(t *testing.T) (north, secondNorth, pruned *dagkv.Node) {
	t.Helper()
	fleet := newDatasetFleet(t)
	fleet.configure = func(options *dagkv.Options) { options.SnapshotMinBytes = 1 }
	relay := fleet.openReady("relay", identity.RoleRelay)
	second := fleet.openReady("second", identity.RoleRelay, relay)
	north = fleet.createDataset("north", relay, second)
	putValue(t, relay, "north/hot", "forwarded")
	secondNorth = waitForDataset(t, second, "north")
	waitForConvergence(t, relay, second)
	requireNoError(t, second.SetSyncMode(dagkv.SyncOff))
	forwardOnce(t, relay)
	forwardOnce(t, second)
	putValue(t, secondNorth, "marker", "follows the second carrier")
	overwriteKey(t, north)
	_, pruned = fleet.openGranted("tablet", "north", relay)
	waitForConvergence(t, north, pruned)
	if pruned.Status().PrunedBlocks == 0 {
		t.Fatal("the tablet has taken no snapshot")
	}
	return north, secondNorth, pruned
}

func TestSecondForwarderLeavesNoConflictOnAPrunedTablet(t *testing.T) {
	_, secondNorth, pruned := forwardOnBothSidesOfAPartition(t)
	requireNoError(t, pruned.SetSyncMode(dagkv.SyncOff))
	copyHistory(t, secondNorth, pruned)
	expectLiveValues(t, pruned, "north/hot", "[relay:39]")
	requireNoError(t, pruned.SetSyncMode(dagkv.SyncFull))
	waitUntil(t, "the tablet has merged the second carrier", func() bool {
		_, err := pruned.Get(t.Context(), "marker")
		return err == nil
	})
	expectLiveValues(t, pruned, "north/hot", "[relay:39]")
}

func TestVerificationRemovesTheConflictOfASecondForwarder(t *testing.T) {
	north, secondNorth, pruned := forwardOnBothSidesOfAPartition(t)
	requireNoError(t, secondNorth.SetSyncMode(dagkv.SyncFull))
	for _, node := range []*dagkv.Node{pruned, north, secondNorth} {
		waitUntil(t, node.Status().Name+" has one version", func() bool {
			putValue(t, north, "load", "value") // Nodes without writes would compare their state digests anyway.
			time.Sleep(50 * time.Millisecond)
			_, markerError := node.Get(t.Context(), "marker")
			versions, err := node.Versions(t.Context(), "north/hot")
			return markerError == nil && err == nil && len(versions) == 1 && string(versions[0].Value) == "39"
		})
		expectLiveValues(t, node, "north/hot", "[relay:39]")
	}
}

func TestOrderThatMovesBackHasNoConflict(t *testing.T) {
	fleet := newTestFleet(t)
	relay := fleet.open("relay", identity.RoleRelay)
	north := fleet.createDataset("north", relay)
	putValue(t, relay, "north/1", "first")
	forwardOnce(t, relay)
	putValue(t, north, "north/1", "second")
	var failure error
	for _, err := range north.Forward(newTestContext(t), dagkv.ForwardOptions{Prefix: "north/", To: dagkv.DefaultDataset}) {
		failure = errors.Join(failure, err)
	}
	requireNoError(t, failure)
	expectLiveValues(t, relay, "north/1", "[relay:second]")
}
