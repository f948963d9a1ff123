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

func TestRelayWaitEndsWhenSnapshotCarriesWrite(t *testing.T) {
	fleet := newTestFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	fleet.configure = func(options *dagkv.Options) { options.RetentionBytes = 1 << 20 }
	gateway := fleet.openReady("gateway", identity.RoleTablet, relay)
	tablet := fleet.openReady("tablet", identity.RoleTablet, gateway)
	requireNoError(t, relay.Close())
	written := putValue(t, tablet, "order", "done")
	// The early wait spans the import, so its timeout starts only when the relay returns.
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	earlyResult := make(chan error, 1)
	go func() { earlyResult <- tablet.WaitForRelay(ctx, written.Block) }()
	overwriteKeys(t, tablet, 1, 1000, 100_000)
	waitUntil(t, "both tablets have pruned the write", func() bool { return min(tablet.Status().PrunedBlocks, gateway.Status().PrunedBlocks) > 2 })
	requireRelayWaitTimesOut(t, tablet, written.Block)

	fleet.configure = nil
	relay = fleet.openReady("relay", identity.RoleRelay, gateway)
	defer time.AfterFunc(testTimeout, cancel).Stop()
	requireNoError(t, <-earlyResult)
	requireValue(t, relay, "order", "done")
	// This call starts after the pruning, so the block's dot is unknown.
	requireNoError(t, tablet.WaitForRelay(ctx, written.Block))
}
