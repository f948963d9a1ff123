package dagkv_test

import (
	"context"
	"errors"
	"fmt"
	"os"
	"reflect"
	"testing"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
)

func TestWritesCrossSeveralHopsOnce(t *testing.T) {
	fleet := newTestFleet(t)
	first := fleet.openReady("relay-1", identity.RoleRelay)
	importChain(t, first, "seed/", 20_000)
	second := fleet.openReady("relay-2", identity.RoleRelay, first)
	left := fleet.openReady("left", identity.RoleTablet, first)
	right := fleet.openReady("right", identity.RoleTablet, second)

	written := putValue(t, left, "from-left", "1")
	requireNoError(t, left.WaitForRelay(newTestContext(t), written.Block))
	requireNoError(t, right.WaitForBlock(newTestContext(t), written.Block))
	importChain(t, right, "from-right/", 5000)
	waitForConvergence(t, first, second, left, right)
	waitUntil(t, "the upload is confirmed", func() bool { return right.Status().UnreplicatedBlocks == 0 })

	expected := scanAll(t, first, dagkv.ScanOptions{})
	if len(expected) != 25_001 {
		t.Fatalf("scan has %d records, expected 25001", len(expected))
	}
	for _, node := range []*dagkv.Node{first, second, left, right} {
		if status := node.Status(); status.Counters.BlocksDuplicate != 0 {
			t.Errorf("%s received %d duplicates", status.Name, status.Counters.BlocksDuplicate)
		}
		if !reflect.DeepEqual(scanAll(t, node, dagkv.ScanOptions{}), expected) {
			t.Errorf("the state of %s differs", node.Status().Name)
		}
	}
}

func TestOfflineEditBecomesConflict(t *testing.T) {
	fleet := newTestFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	putValue(t, relay, "order", "open")
	requireNoError(t, fleet.openReady("tablet", identity.RoleTablet, relay).Close())

	offline := fleet.open("tablet", identity.RoleTablet)
	putValue(t, offline, "order", "done")
	requireNoError(t, offline.Close())
	putValue(t, relay, "order", "cancelled")
	tablet := fleet.open("tablet", identity.RoleTablet, relay)
	waitForConvergence(t, relay, tablet)
	versions, err := relay.Versions(t.Context(), "order")
	if requireNoError(t, err); len(versions) != 2 {
		t.Fatalf("versions = %+v, expected both edits", versions)
	}

	putValue(t, tablet, "order", "resolved")
	waitForConvergence(t, relay, tablet)
	record, err := relay.Get(t.Context(), "order")
	if requireNoError(t, err); string(record.Value) != "resolved" || record.ConflictCount != 0 {
		t.Fatalf("record = %+v, expected the resolution alone", record)
	}
}

func TestWithheldBlockHidesOnlyItsDescendants(t *testing.T) {
	for _, stall := range []bool{false, true} {
		t.Run(fmt.Sprintf("stall=%v", stall), func(t *testing.T) {
			fleet := newTestFleet(t)
			relay := fleet.openReady("relay", identity.RoleRelay)
			requireNoError(t, fleet.openReady("tablet", identity.RoleTablet, relay).Close())
			importChain(t, relay, "below/", 3000)
			gap := putValue(t, relay, "gap", "1")
			importChain(t, relay, "above/", 10_000)
			requireNoError(t, relay.SetFaults(dagkv.Faults{Withhold: []dagkv.BlockID{gap.Block}, Stall: stall}))

			tablet := fleet.open("tablet", identity.RoleTablet, relay)
			waitUntil(t, "the branch is staged", func() bool { return tablet.Status().StagedBlocks == 10_000 })
			if count := len(scanAll(t, tablet, dagkv.ScanOptions{})); count != 3000 {
				t.Fatalf("%d keys are visible, expected the 3000 below the gap", count)
			}
			if missing := tablet.Status().Missing; len(missing) != 1 || missing[0].Block != gap.Block {
				t.Fatalf("missing = %+v, expected %s", missing, gap.Block)
			}
			requireNoError(t, relay.WaitForBlock(newTestContext(t), putValue(t, tablet, "own", "1").Block))

			requireNoError(t, relay.SetFaults(dagkv.Faults{}))
			waitForConvergence(t, relay, tablet)
			if counters := tablet.Status().Counters; counters.BlocksReceived != 13_001 || relay.Status().Counters.BlocksDuplicate != 0 {
				t.Fatalf("tablet counters = %+v, relay counters = %+v, expected each block once", counters, relay.Status().Counters)
			}
		})
	}
}

func TestCopiedDirectoryRecoversBeforeServing(t *testing.T) {
	fleet := newTestFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	putValue(t, relay, "key", "old")
	requireNoError(t, fleet.openReady("tablet", identity.RoleTablet, relay).Close())
	directory := fleet.options["tablet"].DataDirectory
	requireNoError(t, os.CopyFS(directory+".backup", os.DirFS(directory)))
	putValue(t, relay, "key", "new")
	requireNoError(t, errors.Join(os.RemoveAll(directory), os.Rename(directory+".backup", directory)))

	offline := fleet.open("tablet", identity.RoleTablet)
	if _, err := offline.Get(t.Context(), "key"); !errors.Is(err, dagkv.ErrNotReady) {
		t.Fatalf("Get on a restored directory = %v, expected ErrNotReady", err)
	}
	requireNoError(t, offline.Close())
	record, err := fleet.openReady("tablet", identity.RoleTablet, relay).Get(t.Context(), "key")
	if requireNoError(t, err); string(record.Value) != "new" {
		t.Fatalf("value = %q, expected the newer one", record.Value)
	}
}

func TestLostPeerKeepsItsLastContact(t *testing.T) {
	fleet := newTestFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	tablet := fleet.openReady("tablet", identity.RoleTablet, relay)
	requireNoError(t, relay.Close())
	var status dagkv.Status
	waitUntil(t, "the relay is listed as disconnected", func() bool {
		status = tablet.Status()
		return len(status.Peers) == 1 && !status.Peers[0].Connected
	})
	peer := status.Peers[0]
	if health := dagkv.DeriveHealth(status, peer.LastContact); peer.LastContact.IsZero() || peer.BytesReceived == 0 || health.Code != dagkv.HealthReconnecting {
		t.Fatalf("peer = %+v, health = %+v, expected its last figures and a routine reconnect", peer, health)
	}
}

func TestReconnectingLasts30SecondsFromDisconnect(t *testing.T) {
	fleet := newTestFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	tablet := fleet.openReady("tablet", identity.RoleTablet, relay)
	requireNoError(t, relay.Close())
	var status dagkv.Status
	waitUntil(t, "the relay is listed as disconnected", func() bool {
		status = tablet.Status()
		return len(status.Peers) == 1 && !status.Peers[0].Connected
	})
	for expected, startTime := range map[dagkv.HealthCode]time.Time{dagkv.HealthReconnecting: status.Peers[0].LastContact, dagkv.HealthOffline: time.Now()} {
		if health := dagkv.DeriveHealth(status, startTime.Add(30*time.Second)); health.Code != expected {
			t.Errorf("health = %s 30 s after %v with peer %+v, expected %s", health.Code, startTime, status.Peers[0], expected)
		}
	}
}

func TestWatchResumesFromItsStartCursor(t *testing.T) {
	fleet := newTestFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	putValue(t, relay, "before", "1")
	var options dagkv.WatchOptions
	_, err := relay.Watch(t.Context(), dagkv.WatchOptions{OnStart: func(cursor string) { options.Cursor = cursor }})
	requireNoError(t, err)
	putValue(t, relay, "after", "1")
	requireNoError(t, relay.Close())
	events, err := fleet.open("relay", identity.RoleRelay).Watch(newTestContext(t), options)
	requireNoError(t, err)
	for event, err := range events {
		if requireNoError(t, err); event.Key != "after" {
			t.Fatalf("first event = %+v, expected the write after the start", event)
		}
		break
	}
}

func TestWaitForRelayThroughOtherTablets(t *testing.T) {
	fleet := newTestFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	gateway := fleet.openReady("gateway", identity.RoleTablet, relay)
	writer := fleet.openReady("writer", identity.RoleTablet, fleet.openReady("neighbour", identity.RoleTablet, gateway))
	requireNoError(t, relay.Close())

	written := putValue(t, writer, "order", "done").Block
	requireNoError(t, gateway.WaitForBlock(newTestContext(t), written))
	ctx, cancel := context.WithTimeout(t.Context(), 2500*time.Millisecond)
	defer cancel()
	if err := writer.WaitForRelay(ctx, written); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("WaitForRelay with copies on tablets only = %v, expected a timeout", err)
	}
	relay = fleet.open("relay", identity.RoleRelay, gateway)
	requireNoError(t, writer.WaitForRelay(newTestContext(t), written))
	requireValue(t, relay, "order", "done")
}

func TestEmptyTabletJoinsThroughAPrunedOne(t *testing.T) {
	fleet := newTestFleet(t)
	fleet.configure = enableSmallSnapshots
	relay := fleet.openReady("relay", identity.RoleRelay)
	overwriteKeys(t, relay, 1, 200, 10_000)
	pruned := fleet.openReady("pruned", identity.RoleTablet, relay)
	if requireNoError(t, relay.Close()); !pruned.Status().HistoryIncomplete {
		t.Fatal("the tablet took no snapshot")
	}
	// A negative value turns off only the snapshots that blocks could replace.
	fleet.configure = func(options *dagkv.Options) { options.SnapshotMinBytes = -1 }
	empty := fleet.openReady("empty", identity.RoleTablet, pruned)
	putValue(t, empty, "own", "1")
	requireSameState(t, pruned, empty)
	waitUntil(t, "the node is in sync", func() bool { return empty.Status().IsInSyncWithPeers() })
}
