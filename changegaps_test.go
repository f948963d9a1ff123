package dagkv_test

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
)

// applyChanges keeps the greatest version of each key, as a mirror does. It returns the number of parts of gaps.
func applyChanges(mirror map[string]dagkv.ChangeOperation, changes []dagkv.Change) (gapCount int) {
	for _, change := range changes {
		for _, operation := range change.Operations {
			if operation.Version > mirror[operation.Key].Version {
				mirror[operation.Key] = operation
			}
		}
		if change.Gap {
			gapCount++
		}
	}
	return gapCount
}

func TestFeedWithGapsKeepsAMirrorRight(t *testing.T) {
	fleet := newTestFleet(t)
	fleet.configure = enableSmallSnapshots
	relay := fleet.openReady("relay", identity.RoleRelay)
	var tablet *dagkv.Node
	var cursors []string
	for round := range 3 {
		tablet = fleet.openReady("tablet", identity.RoleTablet, relay)
		waitForConvergence(t, relay, tablet)
		putValue(t, tablet, "order", fmt.Sprint(round))
		waitForConvergence(t, relay, tablet)
		_, cursor, err := readChanges(t, tablet, dagkv.ChangeOptions{Since: dagkv.CursorNow})
		if requireNoError(t, err); round < 2 {
			requireNoError(t, tablet.Close())
			overwriteKeys(t, relay, byte(round), 2000, 8000)
		}
		cursors = append(cursors, cursor)
	}
	if count := tablet.Status().Counters.SnapshotsInstalled; count != 1 {
		t.Fatalf("the last run of the tablet installed %d snapshots, expected 1", count)
	}

	// Each request resumes from the previous one's cursor, after one block or gap.
	mirror, cursor, blockCount, gapCount := make(map[string]dagkv.ChangeOperation), "", 0, 0
	for range 10 {
		changes, next, err := readChanges(t, tablet, dagkv.ChangeOptions{Since: cursor, Gaps: true, Limit: 1})
		requireNoError(t, err)
		if cursor = next; applyChanges(mirror, changes) > 0 {
			gapCount++
		} else {
			blockCount += len(changes)
		}
	}
	maps.DeleteFunc(mirror, func(_ string, operation dagkv.ChangeOperation) bool { return operation.Deleted })
	records := scanAll(t, relay, dagkv.ScanOptions{})
	if blockCount != 3 || gapCount != 2 || len(mirror) != len(records) || cursor != cursors[2] {
		t.Fatalf("the feed gave %d blocks, %d gaps and %d keys, expected 3, 2 and %d", blockCount, gapCount, len(mirror), len(records))
	}
	for _, record := range records {
		if operation := mirror[record.Key]; operation.Version != record.Version || !slices.Equal(operation.Value, record.Value) {
			t.Fatalf("the mirror has %+v, expected %+v", operation, record)
		}
	}

	// A cursor between the holes repeats nothing from before it.
	changes, _, err := readChanges(t, tablet, dagkv.ChangeOptions{Since: cursors[1], Gaps: true, Prefix: "order"})
	if err != nil || len(changes) != 2 || !changes[0].Gap || len(changes[0].Operations) > 0 ||
		string(changes[1].Operations[0].Value) != "2" {
		t.Fatalf("the feed gave %+v, %v, expected an empty gap and the last write", changes, err)
	}
	history := collectAll(t, tablet.History(t.Context(), records[0].Key, dagkv.VersionOptions{}))
	if len(history) != 1 || !history[0].Truncated {
		t.Fatalf("History = %+v, expected one truncated version", history)
	}
	history = collectAll(t, tablet.History(t.Context(), "order", dagkv.VersionOptions{}))
	if len(history) != 3 || slices.ContainsFunc(history, func(version dagkv.KeyVersion) bool { return version.Truncated }) {
		t.Fatalf("History = %+v, expected three versions that are not truncated", history)
	}
}

func TestRelayRegainsItsFeedAndExport(t *testing.T) {
	fleet := newTestFleet(t)
	fleet.configure = enableSmallSnapshots
	source := fleet.openReady("source", identity.RoleRelay)
	requireNoError(t, fleet.openReady("cut-off", identity.RoleRelay, source).Close())
	putValue(t, source, "order", "open")
	_, cursor, err := readChanges(t, source, dagkv.ChangeOptions{})
	requireNoError(t, err)
	overwriteKeys(t, source, 1, 100, 5000)
	putValue(t, source, "order", "done")
	requireNoError(t, fleet.openReady("tablet", identity.RoleTablet, source).Close())
	tablet := fleet.open("tablet", identity.RoleTablet)
	relay := fleet.open("cut-off", identity.RoleRelay, tablet)
	waitForConvergence(t, relay, tablet)
	if _, _, err := readChanges(t, relay, dagkv.ChangeOptions{Since: cursor}); !errors.Is(err, dagkv.ErrCursorExpired) {
		t.Fatalf("Changes = %v, expected ErrCursorExpired while no peer has the blocks", err)
	}
	requireNoError(t, relay.Close())

	relay = fleet.open("cut-off", identity.RoleRelay, source)
	waitUntil(t, "the history is complete", func() bool { return !relay.Status().HistoryIncomplete })
	if blocks, _, err := readChanges(t, relay, dagkv.ChangeOptions{Since: cursor}); err != nil || len(blocks) != 5001 {
		t.Fatalf("Changes gave %d blocks and %v, expected 5001", len(blocks), err)
	}
	if history := collectAll(t, relay.History(t.Context(), "order", dagkv.VersionOptions{})); len(history) != 2 || history[0].Truncated {
		t.Fatalf("History = %+v, expected both versions", history)
	}
	if !slices.Equal(exportHistory(t, relay), exportHistory(t, source)) {
		t.Fatal("the relays export different files")
	}
	requireVerified(t, relay)
}

func TestCursorWithABlockThatNoRelayHasExpires(t *testing.T) {
	fleet := newTestFleet(t)
	nodes := openOfflineNodes(t, fleet)
	other := fleet.openReady("other", identity.RoleRelay, nodes[0])
	putValue(t, nodes[1], "order", "never uploaded")
	_, cursor, err := readChanges(t, nodes[1], dagkv.ChangeOptions{})
	requireNoError(t, err)
	if _, _, err := readChanges(t, other, dagkv.ChangeOptions{Since: cursor}); !errors.Is(err, dagkv.ErrCursorExpired) {
		t.Fatalf("Changes = %v, expected ErrCursorExpired", err)
	}

	// A relay that is cut off cannot tell.
	requireNoError(t, nodes[0].Close())
	options := dagkv.ChangeOptions{Since: cursor, WaitTimeout: 5 * time.Second}
	if _, _, err := readChanges(t, other, options); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("Changes = %v, expected a timeout", err)
	}
}

func TestWaitForBlockFindsAFilledBlock(t *testing.T) {
	fleet := newTestFleet(t)
	fleet.configure = enableSmallSnapshots
	source := fleet.openReady("source", identity.RoleRelay)
	requireNoError(t, fleet.openReady("cut-off", identity.RoleRelay, source).Close())
	written := putValue(t, source, "order", "open")
	overwriteKeys(t, source, 1, 100, 5000)
	requireNoError(t, fleet.openReady("tablet", identity.RoleTablet, source).Close())
	tablet := fleet.open("tablet", identity.RoleTablet)
	relay := fleet.open("cut-off", identity.RoleRelay, tablet)
	waitForConvergence(t, relay, tablet)
	if !relay.Status().HistoryIncomplete {
		t.Fatal("the relay has no hole")
	}
	requireNoError(t, relay.Close())
	relay = fleet.open("cut-off", identity.RoleRelay, source)
	waitUntil(t, "the history is complete", func() bool { return !relay.Status().HistoryIncomplete })
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	requireNoError(t, relay.WaitForBlock(ctx, written.Block))
}
