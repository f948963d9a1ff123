package dagkv_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
)

// overwriteKeys writes count incompressible values over keyCount keys, and deletes some.
func overwriteKeys(t *testing.T, node *dagkv.Node, seed byte, keyCount, count int) {
	t.Helper()
	source := rand.NewChaCha8([32]byte{seed})
	random := rand.New(source)
	_, err := node.Import(t.Context(), func(yield func(dagkv.Operation, error) bool) {
		for range count {
			operation := dagkv.Operation{Key: fmt.Sprintf("key/%05d", random.IntN(keyCount)), Delete: random.IntN(10) == 0}
			if !operation.Delete {
				operation.Value = make([]byte, 200)
				_, _ = source.Read(operation.Value)
			}
			if !yield(operation, nil) {
				return
			}
		}
	}, 1)
	requireNoError(t, err)
}

func requireSameState(t *testing.T, reference, node *dagkv.Node) {
	t.Helper()
	waitForConvergence(t, reference, node)
	if !reflect.DeepEqual(scanAll(t, reference, dagkv.ScanOptions{}), scanAll(t, node, dagkv.ScanOptions{})) {
		t.Fatalf("the state of %s differs from that of %s", node.Status().Name, reference.Status().Name)
	}
	if expected, actual := reference.Status().MergedBlocks, node.Status().MergedBlocks; expected != actual {
		t.Fatalf("merged_blocks = %d, expected %d", actual, expected)
	}
}

func enableSmallSnapshots(options *dagkv.Options) { options.SnapshotMinBytes = 100 << 10 }

func TestSnapshotReplacesOverwrittenHistory(t *testing.T) {
	fleet := newTestFleet(t)
	fleet.configure = enableSmallSnapshots
	relay := fleet.openReady("relay", identity.RoleRelay)
	first := putValue(t, relay, "shared", "original")
	overwriteKeys(t, relay, 1, 5000, 30_000)

	tablet := fleet.openReady("tablet", identity.RoleTablet, relay)
	requireSameState(t, relay, tablet)
	fullBytes := tablet.Status().Counters.BytesReceived
	if counters := tablet.Status().Counters; counters.SnapshotsInstalled != 1 || counters.BlocksReceived != 0 {
		t.Fatalf("counters = %+v, expected one snapshot and no blocks", counters)
	}
	requireNoError(t, tablet.WaitForBlock(newTestContext(t), first.Block))
	events, err := tablet.Watch(t.Context(), dagkv.WatchOptions{})
	requireNoError(t, err)
	putValue(t, relay, "live", "1")
	var cursor string
	for event, err := range events {
		requireNoError(t, err)
		cursor = event.Cursor
		break
	}
	requireNoError(t, tablet.Close())

	offline := fleet.open("tablet", identity.RoleTablet)
	putValue(t, offline, "shared", "offline edit")
	putValue(t, offline, "key/00001", "offline edit")
	requireNoError(t, offline.Close())
	putValue(t, relay, "shared", "online edit")
	overwriteKeys(t, relay, 2, 250, 10_000)

	tablet = fleet.open("tablet", identity.RoleTablet, relay)
	requireSameState(t, relay, tablet)
	if counters := tablet.Status().Counters; counters.SnapshotsInstalled != 1 || counters.BytesReceived > fullBytes/5 {
		t.Fatalf("counters = %+v, expected a snapshot of the changed twentieth of %d bytes", counters, fullBytes)
	}
	if versions, err := tablet.Versions(t.Context(), "shared"); err != nil || len(versions) != 2 {
		t.Fatalf("versions = %+v, %v, expected both edits", versions, err)
	}
	if event, err := readWatchEvent(t, tablet, &cursor); err != nil || !strings.HasPrefix(event.Key, "key/") {
		t.Fatalf("the watch from before the snapshot gave %+v, %v, expected a changed key", event, err)
	}
	requireNoError(t, tablet.Close())
	requireSameState(t, relay, fleet.open("tablet", identity.RoleTablet))
}

func TestOldOfflineWriteReachesPrunedTablet(t *testing.T) {
	fleet := newTestFleet(t)
	fleet.configure = func(options *dagkv.Options) { options.RetentionBytes, options.SnapshotMinBytes = 1<<20, -1 }
	relay := fleet.openReady("relay-1", identity.RoleRelay)
	second := fleet.openReady("relay-2", identity.RoleRelay, relay)
	putValue(t, relay, "order", "open")
	requireNoError(t, fleet.openReady("away", identity.RoleTablet, relay).Close())
	away := fleet.open("away", identity.RoleTablet)
	late := putValue(t, away, "order", "done")
	requireNoError(t, away.Close())

	tablet := fleet.openReady("tablet", identity.RoleTablet, relay, second)
	_, err := relay.Delete(t.Context(), "order")
	requireNoError(t, err)
	overwriteKeys(t, relay, 3, 1000, 250_000)
	waitUntil(t, "the tablet has pruned", func() bool { return tablet.Status().PrunedBlocks > 0 })

	away = fleet.open("away", identity.RoleTablet, relay)
	requireNoError(t, tablet.WaitForBlock(newTestContext(t), late.Block))
	requireSameState(t, relay, tablet)
	if record, err := tablet.Get(t.Context(), "order"); !errors.Is(err, dagkv.ErrNotFound) || record.ConflictCount != 1 {
		t.Fatalf("record = %+v, %v, expected the later tombstone, with the offline edit as a conflict", record, err)
	}
	requireNoError(t, errors.Join(away.Close(), tablet.Close()))
	requireSameState(t, relay, fleet.open("tablet", identity.RoleTablet))
}

func TestSnapshotFromACutOffRelayReachesTheOtherRelay(t *testing.T) {
	fleet := newTestFleet(t)
	fleet.configure = enableSmallSnapshots
	relay := fleet.openReady("relay-1", identity.RoleRelay)
	requireNoError(t, fleet.openReady("relay-2", identity.RoleRelay, relay).Close())
	overwriteKeys(t, relay, 1, 100, 5000)
	tablet := fleet.openReady("tablet", identity.RoleTablet, relay)
	if requireSameState(t, relay, tablet); !tablet.Status().HistoryIncomplete || relay.Status().HistoryIncomplete {
		t.Fatal("expected incomplete history on the tablet only")
	}
	requireNoError(t, relay.Close())

	second := fleet.open("relay-2", identity.RoleRelay, tablet)
	putValue(t, tablet, "own", "1")
	requireSameState(t, tablet, second)
	waitUntil(t, "the relay is current", func() bool { return second.Status().Health.Code == dagkv.HealthCurrent })
	if status := second.Status(); !status.HistoryIncomplete || !strings.Contains(status.Health.Message, "history lacks") {
		t.Fatalf("status = %+v, expected incomplete history", status)
	}
}

func TestOpenWatchCrossesASnapshot(t *testing.T) {
	fleet := newTestFleet(t)
	fleet.configure = enableSmallSnapshots
	relay := fleet.openReady("relay", identity.RoleRelay)
	requireNoError(t, fleet.openReady("tablet", identity.RoleTablet, relay).Close())
	putValue(t, relay, "watched", "in the snapshot")
	overwriteKeys(t, relay, 1, 100, 5000)
	requireNoError(t, relay.Close())

	tablet := fleet.open("tablet", identity.RoleTablet)
	events, err := tablet.Watch(newTestContext(t), dagkv.WatchOptions{Prefix: "watched"})
	requireNoError(t, err)
	relay = fleet.open("relay", identity.RoleRelay, tablet)
	for event, err := range events {
		if err != nil || string(event.Value) != "in the snapshot" || tablet.Status().PrunedBlocks == 0 {
			t.Fatalf("the watch gave %+v, %v, expected the version of the snapshot", event, err)
		}
		break
	}

	// A new watch reports neither the snapshot's versions nor less than the later writes.
	events, err = tablet.Watch(newTestContext(t), dagkv.WatchOptions{Conflicts: true})
	requireNoError(t, err)
	requireValue(t, tablet, "watched", "in the snapshot")
	written := putValue(t, relay, "watched", "later")
	for event, err := range events {
		if err != nil || event.Version != written.Version {
			t.Fatalf("the watch gave %+v, %v, expected version %s", event, err, written.Version)
		}
		break
	}
}

// overwriteLargeValues writes count incompressible values of 64 KiB over 4 keys.
func overwriteLargeValues(t *testing.T, node *dagkv.Node, count int) {
	t.Helper()
	for i := range count {
		putValue(t, node, fmt.Sprint("large/", i%4), string(makeRandomValue(64<<10)))
	}
}

func requireJoinWithin(t *testing.T, fleet *testFleet, relay *dagkv.Node, maxBytes uint64) *dagkv.Node {
	t.Helper()
	tablet := fleet.openReady("tablet", identity.RoleTablet, relay)
	if requireSameState(t, relay, tablet); tablet.Status().Counters.BytesReceived > maxBytes {
		t.Fatalf("counters = %+v, expected at most %d received bytes", tablet.Status().Counters, maxBytes)
	}
	return tablet
}

func TestSnapshotCarriesAConflictLargerThanAChunk(t *testing.T) {
	const versionCount = 7
	fleet := newTestFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	overwriteLargeValues(t, relay, 400)
	parent := putValue(t, relay, "anchor", "1").Block
	for range versionCount {
		file, _ := encodeLegacyChain(t, parent, time.Now(), makeRandomValue(dagkv.MaxValueBytes), "photo")
		importHistory(t, relay, file, 1)
	}
	tablet := requireJoinWithin(t, fleet, relay, (versionCount+1)<<20)
	expected, relayError := relay.Versions(t.Context(), "photo")
	actual, err := tablet.Versions(t.Context(), "photo")
	if requireNoError(t, errors.Join(relayError, err)); len(actual) != versionCount || !reflect.DeepEqual(actual, expected) {
		t.Fatalf("the tablet has %d versions, expected the relay's %d", len(actual), versionCount)
	}
}

func TestSnapshotReplacesFewLargeBlocksAmongManySmallOnes(t *testing.T) {
	fleet := newTestFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	overwriteKeys(t, relay, 1, 200, 1000)
	overwriteLargeValues(t, relay, 400)
	requireJoinWithin(t, fleet, relay, 1<<20)
}
