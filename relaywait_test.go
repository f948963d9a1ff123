package dagkv_test

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
)

func requireRelayWaitTimesOut(t *testing.T, node *dagkv.Node, block dagkv.BlockID) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	if err := node.WaitForRelay(ctx, block); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("WaitForRelay = %v, expected a timeout", err)
	}
}

func TestRelayWaitsForASecondCopy(t *testing.T) {
	fleet := newTestFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	written := putValue(t, relay, "order", "1")
	requireRelayWaitTimesOut(t, relay, written.Block)
	fleet.openReady("tablet", identity.RoleTablet, relay)
	requireNoError(t, relay.WaitForRelay(newTestContext(t), written.Block))

	// Once the fleet has another relay, a tablet's copy is not enough.
	requireNoError(t, fleet.openReady("other", identity.RoleRelay, relay).Close())
	written = putValue(t, relay, "order", "2")
	waitUntil(t, "the tablet has confirmed the write", func() bool { return relay.Status().UnreplicatedBlocks == 0 })
	requireRelayWaitTimesOut(t, relay, written.Block)
	fleet.openReady("other", identity.RoleRelay, relay)
	requireNoError(t, relay.WaitForRelay(newTestContext(t), written.Block))
}
