package dagkv_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
)

func TestCursorAfterAnInterruptedGapGetsAReset(t *testing.T) {
	fleet := newTestFleet(t)
	fleet.configure = enableSmallSnapshots
	relay := fleet.openReady("relay", identity.RoleRelay)
	overwriteKeys(t, relay, 1, 4000, 16000)
	tablet := fleet.openReady("tablet", identity.RoleTablet, relay)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	changes, err := tablet.Changes(ctx, dagkv.ChangeOptions{Gaps: true})
	requireNoError(t, err)
	var cursor string
	for change, changeError := range changes {
		if err = changeError; change.Gap {
			cancel()
		} else if change.Cursor != "" {
			cursor = change.Cursor
		}
	}
	if !errors.Is(err, context.Canceled) {
		t.Fatalf("the feed ended with %v, expected context.Canceled within its gap", err)
	}
	for _, node := range []*dagkv.Node{tablet, relay} {
		if _, _, err := readChanges(t, node, dagkv.ChangeOptions{Since: cursor}); !errors.Is(err, dagkv.ErrCursorExpired) {
			t.Errorf("the feed without gaps returned %v, expected ErrCursorExpired", err)
		}
		mirror := map[string]dagkv.ChangeOperation{"purged since": {Version: "1"}}
		next, _ := mirrorFeed(t, node, mirror, cursor)
		requireMirror(t, node, mirror)
		if _, resetCount := mirrorFeed(t, node, mirror, next); resetCount != 0 {
			t.Errorf("the cursor after the reset got %d further ones", resetCount)
		}
	}
}

func TestRepeatedBlocksDoNotRevivePurgedKeysInAMirror(t *testing.T) {
	fleet := newTestFleet(t)
	fleet.configure = func(options *dagkv.Options) {
		enableSmallSnapshots(options)
		options.TombstoneRetention = time.Millisecond
	}
	relay := fleet.openReady("relay", identity.RoleRelay)
	putValue(t, relay, "closed", "open")
	requireNoError(t, fleet.openReady("tablet", identity.RoleTablet, relay).Close())
	deleteKey(t, relay, "closed")
	waitForPurge(t, relay, "closed")
	overwriteKeys(t, relay, 1, 2000, 8000)
	mirror := make(map[string]dagkv.ChangeOperation)
	cursor, _ := mirrorFeed(t, relay, mirror, "")

	// The cursor lacks this write, which precedes the tablet's hole.
	configure := fleet.configure
	fleet.configure = func(options *dagkv.Options) {
		configure(options)
		options.SyncMode = dagkv.SyncOff
	}
	tablet := fleet.openReady("tablet", identity.RoleTablet, relay)
	putValue(t, tablet, "note", "offline")
	requireNoError(t, tablet.SetSyncMode(dagkv.SyncFull))
	waitForConvergence(t, relay, tablet)
	if count := tablet.Status().Counters.SnapshotsInstalled; count == 0 {
		t.Fatal("the tablet has installed no snapshot")
	}
	mirrorFeed(t, tablet, mirror, cursor)
	requireMirror(t, tablet, mirror)
}
