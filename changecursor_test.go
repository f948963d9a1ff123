package dagkv_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"testing"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
)

func TestCanceledFeedReportsEachBlockAndMergeOnce(t *testing.T) {
	// The merges of the second size exceed what a feed reads before the line of their block.
	for _, valueBytes := range []int{10, 600 << 10} {
		t.Run(fmt.Sprint(valueBytes), func(t *testing.T) {
			nodes := openOfflineNodes(t, newTestFleet(t))
			relay, keys := nodes[0], []string{"orders/1", "orders/2", "orders/3"}
			for _, key := range keys {
				putValue(t, relay, key, `{"text":"`+strings.Repeat("x", valueBytes)+`"}`)
			}
			copyHistory(t, relay, nodes[1])
			for i, node := range nodes[:2] {
				var patches []dagkv.Operation
				for _, key := range keys {
					patches = append(patches, dagkv.Operation{Key: key, Patch: fmt.Appendf(nil, `{"m%d":1}`, i)})
				}
				_, err := node.Apply(t.Context(), patches)
				requireNoError(t, err)
			}
			copyHistory(t, nodes[1], relay)
			expected, _, err := readChanges(t, relay, dagkv.ChangeOptions{})
			requireNoError(t, err)
			// Each response is canceled at its first block.
			cursor, lineCount := "", 0
			for range expected {
				ctx, cancel := context.WithCancel(t.Context())
				changes, err := relay.Changes(ctx, dagkv.ChangeOptions{Since: cursor})
				requireNoError(t, err)
				for change, err := range changes {
					if change.Cursor != "" {
						cursor = change.Cursor
					} else if err == nil {
						lineCount++
						cancel()
					}
				}
				cancel()
			}
			if lineCount != len(expected) || len(expected) != 3+2+2*len(keys) {
				t.Errorf("the canceled feeds have %d lines and a whole one %d, expected 11 each", lineCount, len(expected))
			}
		})
	}
}

func TestCursorRequiresTheLaterBlocksOfItsMerges(t *testing.T) {
	nodes := openOfflineNodes(t, newTestFleet(t))
	relay, tablet := nodes[0], nodes[1]
	putValue(t, relay, "plain", "first")
	putValue(t, relay, "plain", "second")
	putValue(t, relay, "order", `{}`)
	copyHistory(t, relay, tablet)
	patchDocument(t, relay, "order", `{"a":1}`, nil)
	patchDocument(t, tablet, "order", `{"b":1}`, nil)
	copyHistory(t, relay, tablet)
	copyHistory(t, tablet, relay)
	// The relay never gets these writes.
	patchDocument(t, tablet, "order", `{"lost":1}`, nil)
	putValue(t, tablet, "plain", "lost")
	readCursor := func(since string, limit int) string {
		_, cursor, err := readChanges(t, tablet, dagkv.ChangeOptions{Since: since, Limit: limit})
		requireNoError(t, err)
		return cursor
	}
	plainCursor := readCursor(readCursor("", 1), 1)
	if changes, _, err := readChanges(t, relay, dagkv.ChangeOptions{Since: plainCursor}); err != nil || len(changes) < 3 {
		t.Errorf("the cursor before any patch gives %d lines and %v, expected the 3 later blocks", len(changes), err)
	}
	cursor := readCursor(plainCursor, 3)
	if _, _, err := readChanges(t, relay, dagkv.ChangeOptions{Since: cursor}); !errors.Is(err, dagkv.ErrCursorExpired) {
		t.Errorf("the feed without gaps returns %v, expected ErrCursorExpired", err)
	}
	changes, _, err := readChanges(t, relay, dagkv.ChangeOptions{Since: cursor, Gaps: true})
	if err != nil || len(changes) < 2 || !changes[0].Reset || !changes[1].Merged {
		t.Fatalf("the feed with gaps gives %+v and %v, expected a reset and its merge", changes, err)
	}
	requireValue(t, relay, "order", string(changes[1].Operations[0].Value))
}

func TestFeedOmitsAForwardedVersionThatAnotherRelayHasReported(t *testing.T) {
	fleet := newDatasetFleet(t)
	first := fleet.openReady("relay", identity.RoleRelay)
	second := fleet.openReady("second", identity.RoleRelay, first)
	destinations := []*dagkv.Node{fleet.createDataset("north", first, second), waitForDataset(t, second, "north")}
	putValue(t, first, "north/order", "open")
	waitForConvergence(t, first, second)
	requireNoError(t, second.SetSyncMode(dagkv.SyncOff))
	var cursors []string
	for i, source := range []*dagkv.Node{first, second} {
		forwardOnce(t, source)
		changes, cursor, err := readChanges(t, destinations[i], dagkv.ChangeOptions{})
		if cursors = append(cursors, cursor); err != nil || len(changes) != 1 {
			t.Fatalf("relay %d gives %+v and %v, expected one block", i, changes, err)
		}
	}
	requireNoError(t, second.SetSyncMode(dagkv.SyncFull))
	waitForConvergence(t, destinations...)
	for i, cursor := range cursors {
		if changes, _, err := readChanges(t, destinations[1-i], dagkv.ChangeOptions{Since: cursor}); err != nil || len(changes) > 0 {
			t.Errorf("the cursor of relay %d gives %+v and %v on the other, expected no line", i, changes, err)
		}
	}
}
