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
