package dagkv_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
)

func TestWaitUntilCurrentCoversBothDirections(t *testing.T) {
	fleet := newTestFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	tablet := fleet.openReady("tablet", identity.RoleTablet, relay)
	requireNoError(t, tablet.SetSyncMode(dagkv.SyncOff))
	putValue(t, tablet, "from-tablet", "1")
	importChain(t, relay, "from-relay/", 2000)

	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()
	if err := tablet.WaitUntilCurrent(ctx); !errors.Is(err, context.DeadlineExceeded) || tablet.Status().SecondsLeft != -1 {
		t.Fatalf("without sync, WaitUntilCurrent = %v and SecondsLeft = %v, expected a timeout and -1", err, tablet.Status().SecondsLeft)
	}
	requireNoError(t, tablet.SetSyncMode(dagkv.SyncFull))
	requireNoError(t, tablet.WaitUntilCurrent(newTestContext(t)))
	requireValue(t, relay, "from-tablet", "1")
	if status := tablet.Status(); status.HeadsDigest != relay.Status().HeadsDigest || status.UnreplicatedBlocks != 0 {
		t.Fatalf("the status after the wait is %+v, expected the relay's heads", status)
	}
	requireNoError(t, tablet.Close())
	if err := tablet.WaitUntilCurrent(t.Context()); !errors.Is(err, dagkv.ErrClosed) {
		t.Fatalf("WaitUntilCurrent on a closed node = %v, expected ErrClosed", err)
	}
}

// The writes are confirmed, or are another device's, so the node has no unreplicated block while it uploads them.
func TestWaitUntilCurrentIgnoresConfirmationOfAbsentPeer(t *testing.T) {
	const writeCount = 2000
	for _, name := range []string{"writer", "neighbour"} {
		t.Run(name, func(t *testing.T) {
			fleet := newTestFleet(t)
			relay := fleet.openReady("relay", identity.RoleRelay)
			writer := fleet.openReady("writer", identity.RoleTablet, relay)
			neighbour := fleet.openReady("neighbour", identity.RoleTablet, relay, writer)
			requireNoError(t, errors.Join(fleet.openReady("spare", identity.RoleTablet, relay).Close(), relay.Close()))
			importChain(t, writer, "report/", writeCount)
			waitForConvergence(t, writer, neighbour)
			waitUntil(t, "the neighbour has confirmed the writes", func() bool { return writer.Status().UnreplicatedBlocks == 0 })
			digest := writer.Status().HeadsDigest
			requireNoError(t, errors.Join(writer.Close(), neighbour.Close()))

			spare := fleet.openReady("spare", identity.RoleTablet)
			requireNoError(t, spare.SetSyncMode(dagkv.SyncUploadOnly))
			tablet := fleet.openReady(name, identity.RoleTablet, spare)
			waitUntil(t, "the tablet is in sync", func() bool { return tablet.Status().IsInSyncWithPeers() })
			ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
			defer cancel()
			if err := tablet.WaitUntilCurrent(ctx); !errors.Is(err, context.DeadlineExceeded) {
				t.Fatalf("WaitUntilCurrent = %v while the only peer lacks %d writes, expected a timeout", err, writeCount)
			}
			requireNoError(t, spare.SetSyncMode(dagkv.SyncFull))
			waitForConvergence(t, tablet, spare)
			expectTimeout(t, tablet.WaitUntilCurrent) // A tablet is no copy while a relay is known.
			relay = fleet.open("relay", identity.RoleRelay, tablet)
			requireNoError(t, tablet.WaitUntilCurrent(newTestContext(t)))
			if actual := relay.Status().HeadsDigest; actual != digest {
				t.Fatalf("the relay's heads digest is %s after the wait, expected %s", actual, digest)
			}
		})
	}
}
