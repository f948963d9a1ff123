package dagkv_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"reflect"
	"testing"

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

// enableSmallSnapshots also lets a fleet's only relay serve them.
func enableSmallSnapshots(options *dagkv.Options) {
	options.SnapshotMinBytes, options.UnconfirmedSnapshots = 100<<10, true
}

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
	if _, err := tablet.Watch(t.Context(), dagkv.WatchOptions{Cursor: cursor}); !errors.Is(err, dagkv.ErrCursorExpired) {
		t.Fatalf("Watch from before the snapshot = %v, expected ErrCursorExpired", err)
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

func TestCutOffRelayServesBlocksInsteadOfASnapshot(t *testing.T) {
	fleet := newTestFleet(t)
	fleet.configure = enableSmallSnapshots
	relay := fleet.openReady("relay-1", identity.RoleRelay)
	second := fleet.openReady("relay-2", identity.RoleRelay, relay)
	requireNoError(t, relay.WaitForBlock(newTestContext(t), putValue(t, second, "key", "1").Block))
	waitUntil(t, "the second relay has announced its write", func() bool {
		peers := relay.Status().Peers
		return len(peers) == 1 && peers[0].LagBlocks == 0
	})
	requireNoError(t, errors.Join(second.Close(), relay.Close()))

	relay = fleet.open("relay-1", identity.RoleRelay)
	overwriteKeys(t, relay, 1, 100, 5000)
	tablet := fleet.openReady("tablet", identity.RoleTablet, relay)
	if requireSameState(t, relay, tablet); tablet.Status().PrunedBlocks != 0 {
		t.Fatal("the tablet took a snapshot of history that only one relay holds")
	}
}
