package dagkv_test

import (
	"errors"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
)

func deleteKey(t *testing.T, node *dagkv.Node, key string) dagkv.WriteResult {
	t.Helper()
	time.Sleep(5 * time.Millisecond) // The tombstone is then later than the earlier writes of other nodes.
	result, err := node.Delete(t.Context(), key)
	requireNoError(t, err)
	return result
}

func waitForPurge(t *testing.T, node *dagkv.Node, key string) {
	t.Helper()
	waitUntil(t, "key "+key+" has no version", func() bool {
		record, err := node.Get(t.Context(), key)
		return errors.Is(err, dagkv.ErrNotFound) && record.Version == ""
	})
}

// mirrorFeed applies a feed with gaps as docs/changes.md says, and returns the next cursor and the number of resets.
func mirrorFeed(t *testing.T, node *dagkv.Node, mirror map[string]dagkv.ChangeOperation, since string) (cursor string, resetCount int) {
	t.Helper()
	changes, cursor, err := readChanges(t, node, dagkv.ChangeOptions{Since: since, Gaps: true})
	requireNoError(t, err)
	for _, change := range changes {
		if change.Reset {
			clear(mirror)
			resetCount++
		}
		applyChanges(mirror, []dagkv.Change{change})
		for _, purge := range change.Purges {
			if mirror[purge.Key].Version <= purge.Version {
				if delete(mirror, purge.Key); purge.Winner != nil {
					mirror[purge.Key] = *purge.Winner
				}
			}
		}
	}
	return cursor, resetCount
}

func requireMirror(t *testing.T, node *dagkv.Node, mirror map[string]dagkv.ChangeOperation) {
	t.Helper()
	records := scanAll(t, node, dagkv.ScanOptions{})
	mirror = maps.Clone(mirror)
	maps.DeleteFunc(mirror, func(_ string, operation dagkv.ChangeOperation) bool { return operation.Deleted })
	isStale := func(record dagkv.Record) bool { return mirror[record.Key].Version != record.Version }
	if len(mirror) != len(records) || slices.ContainsFunc(records, isStale) {
		t.Fatalf("the mirror has %d keys, and differs from the %d of the node", len(mirror), len(records))
	}
}

func TestPurgeOfTombstones(t *testing.T) {
	fleet := newTestFleet(t)
	fleet.configure = func(options *dagkv.Options) { options.TombstoneRetention = time.Millisecond }
	nodes := openOfflineNodes(t, fleet)
	relay, editor, reader := nodes[0], nodes[1], nodes[2]
	for _, key := range []string{"closed", "edited", "kept"} {
		putValue(t, relay, key, "open")
	}
	copyHistory(t, relay, editor)
	copyHistory(t, relay, reader)
	var cursor string
	_, err := reader.Watch(t.Context(), dagkv.WatchOptions{OnStart: func(start string) { cursor = start }})
	requireNoError(t, err)
	late := putValue(t, editor, "edited", "late")
	copyHistory(t, editor, reader)
	deleteKey(t, relay, "edited")
	tombstone := deleteKey(t, relay, "closed")
	waitForPurge(t, relay, "edited")
	waitForPurge(t, relay, "closed")
	copyHistory(t, relay, reader)
	copyHistory(t, reader, relay)

	for _, node := range []*dagkv.Node{relay, reader} {
		records := scanAll(t, node, dagkv.ScanOptions{})
		if len(records) != 2 || records[0].Version != late.Version || records[0].ConflictCount != 0 {
			t.Fatalf("the scan gives %+v, expected the late edit and the kept key", records)
		}
		result, err := node.Verify(t.Context())
		if requireNoError(t, err); len(result.Problems) > 0 {
			t.Fatalf("Verify finds %q", result.Problems)
		}
		mirror := make(map[string]dagkv.ChangeOperation)
		mirrorFeed(t, node, mirror, "")
		requireMirror(t, node, mirror)
	}

	// A watcher that is behind the purge still gets the delete.
	events, err := reader.Watch(newTestContext(t), dagkv.WatchOptions{Cursor: cursor, Prefix: "closed"})
	requireNoError(t, err)
	for event, err := range events {
		if requireNoError(t, err); event.Version != tombstone.Version || !event.Deleted {
			t.Fatalf("the watch gives %+v, expected the tombstone %s", event, tombstone.Version)
		}
		break
	}
	// It cannot tell whether its consumer has a version above the late edit.
	putValue(t, reader, "last", "")
	if event, err := readWatchEvent(t, reader, &cursor); !errors.Is(err, dagkv.ErrCursorExpired) {
		t.Fatalf("the watch gives %+v, %v for the late edit, expected ErrCursorExpired", event, err)
	}

	// Without the late edit the key would be deleted, so a revert must not bring back the value before it.
	results := collectAll(t, reader.Revert(t.Context(), dagkv.RevertOptions{Author: "left", Since: time.UnixMilli(1)}))
	if len(results) != 1 || results[0].Outcome != dagkv.RevertDeleted {
		t.Fatalf("the revert gives %+v, expected one deleted key", results)
	}

	_, err = reader.Apply(t.Context(), []dagkv.Operation{{Key: "closed", IfVersion: tombstone.Version}})
	if !errors.Is(err, dagkv.ErrConditionFailed) {
		t.Fatalf("a write on condition of a purged tombstone gives %v, expected ErrConditionFailed", err)
	}
	_, err = reader.Apply(t.Context(), []dagkv.Operation{{Key: "closed", Value: []byte("again"), IfAbsent: true}})
	requireNoError(t, err)
	if history := collectAll(t, reader.History(t.Context(), "closed", dagkv.VersionOptions{})); len(history) != 3 || history[1].Version != tombstone.Version {
		t.Fatalf("the history has %+v, expected the write after the purge, the tombstone and the first value", history)
	}
}

func TestTabletThatMissedAPurgeDropsTheValue(t *testing.T) {
	for name, retention := range map[string]time.Duration{"listing": time.Millisecond, "markers": -1} {
		t.Run(name, func(t *testing.T) {
			fleet := newTestFleet(t)
			configure := func(retention time.Duration) {
				fleet.configure = func(options *dagkv.Options) {
					enableSmallSnapshots(options)
					options.TombstoneRetention = retention
				}
			}
			// The purger is a second relay, so that the first collects the marker only if it has a retention too.
			configure(retention)
			relay := fleet.openReady("relay", identity.RoleRelay)
			putValue(t, relay, "closed", "open")
			tablet := fleet.openReady("tablet", identity.RoleTablet, relay)
			mirror := make(map[string]dagkv.ChangeOperation)
			cursor, _ := mirrorFeed(t, tablet, mirror, "")
			requireNoError(t, tablet.Close())
			deleteKey(t, relay, "closed")
			configure(time.Millisecond)
			requireNoError(t, fleet.openReady("purger", identity.RoleRelay, relay).Close())
			purger := fleet.open("purger", identity.RoleRelay)
			waitForPurge(t, purger, "closed")
			copyHistory(t, purger, relay)
			overwriteKeys(t, relay, 1, 2000, 8000)
			if retention > 0 {
				deleteKey(t, relay, "later") // A relay collects the markers below a tombstone before it purges that.
				waitForPurge(t, relay, "later")
			}

			tablet = fleet.openReady("tablet", identity.RoleTablet, relay)
			waitForConvergence(t, relay, tablet)
			if record, _ := tablet.Get(t.Context(), "closed"); record.Version != "" || tablet.Status().Counters.SnapshotsInstalled == 0 {
				t.Fatalf("the tablet has %+v after %d snapshots, expected no version", record, tablet.Status().Counters.SnapshotsInstalled)
			}
			unaware := maps.Clone(mirror)
			if _, resetCount := mirrorFeed(t, tablet, mirror, cursor); (resetCount > 0) != (retention > 0) {
				t.Fatalf("the feed has %d resets", resetCount)
			}
			requireMirror(t, tablet, mirror)
			changes, _, err := readChanges(t, tablet, dagkv.ChangeOptions{Since: cursor, Gaps: true})
			if applyChanges(unaware, changes); err != nil || retention < 0 && !unaware["closed"].Deleted {
				t.Fatalf("a mirror that ignores purges has %+v, %v, expected a tombstone", unaware["closed"], err)
			}
		})
	}
}
