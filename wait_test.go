package dagkv_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/api"
	"github.com/norvane/dagkv/internal/identity"
)

func requireTimeout(t *testing.T, wait func(context.Context) error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	if err := wait(ctx); !errors.Is(err, context.DeadlineExceeded) {
		t.Fatalf("the wait returned %v, expected a timeout", err)
	}
}

func TestWaitsWorkOfflineAfterASnapshot(t *testing.T) {
	fleet := newTestFleet(t)
	fleet.configure = enableSmallSnapshots
	relay := fleet.openReady("relay", identity.RoleRelay)
	tablet := fleet.openReady("tablet", identity.RoleTablet, relay)
	own := putValue(t, tablet, "own", "1")
	requireNoError(t, errors.Join(tablet.WaitForRelay(newTestContext(t), own.Block), tablet.Close()))
	superseded, live := putValue(t, relay, "other", "1"), putValue(t, relay, "other", "2")
	forgotten := putValue(t, relay, "key/00000", "1")
	overwriteKeys(t, relay, 1, 100, 4000) // From 4,096 blocks on the relay builds layers, which have only short names.
	tablet = fleet.open("tablet", identity.RoleTablet, relay)
	if requireSameState(t, relay, tablet); !tablet.Status().HistoryIncomplete {
		t.Fatal("the tablet took no snapshot")
	}
	requireNoError(t, tablet.Close())
	later := putValue(t, relay, "other", "3")

	tablet = fleet.open("tablet", identity.RoleTablet)
	requireNoError(t, tablet.WaitForPosition(newTestContext(t), own.Position))
	for _, written := range []dagkv.WriteResult{superseded, live} {
		requireNoError(t, tablet.WaitForWrite(newTestContext(t), string(written.Position), "other"))
	}
	for _, written := range []dagkv.WriteResult{superseded, live} {
		requireNoError(t, tablet.WaitForPosition(newTestContext(t), written.Position))
		// A count covers this block of a clone, and no version has its hash.
		cloned, err := api.ParsePosition(written.Position)
		requireNoError(t, err)
		cloned.ID[0]++
		requireTimeout(t, func(ctx context.Context) error { return tablet.WaitForPosition(ctx, api.FormatPosition(cloned)) })
	}
	requireNoError(t, tablet.WaitForBlock(newTestContext(t), own.Block))
	requireNoError(t, tablet.WaitForRelay(newTestContext(t), own.Block))
	requireNoError(t, tablet.WaitForWrite(newTestContext(t), string(live.Block), "other"))
	for _, name := range []string{string(later.Position), string(later.Block)} {
		requireTimeout(t, func(ctx context.Context) error { return tablet.WaitForWrite(ctx, name, "other") })
	}
	requireNoError(t, tablet.Close())

	// A peer identifies any other block, and the tablet remembers that.
	tablet = fleet.open("tablet", identity.RoleTablet, relay)
	requireNoError(t, tablet.WaitForPosition(newTestContext(t), forgotten.Position))
	requireNoError(t, errors.Join(tablet.WaitForBlock(newTestContext(t), superseded.Block), tablet.Close()))
	requireNoError(t, fleet.open("tablet", identity.RoleTablet).WaitForBlock(newTestContext(t), superseded.Block))
}

// openPrunedTabletOffline closes relay, and returns a tablet that has its state without its blocks. More keys than one step of a search visits precede "order".
func openPrunedTabletOffline(t *testing.T, fleet *testFleet, relay *dagkv.Node) *dagkv.Node {
	for batchIndex := range 10 {
		var operations []dagkv.Operation
		for i := range 1000 {
			operations = append(operations, dagkv.Operation{Key: fmt.Sprintf("a/%d/%d", batchIndex, i), Value: []byte("1")})
		}
		_, err := relay.Apply(newTestContext(t), operations)
		requireNoError(t, err)
	}
	overwriteKeys(t, relay, 1, 100, 50_000)
	tablet := fleet.openReady("tablet", identity.RoleTablet, relay)
	if requireSameState(t, relay, tablet); !tablet.Status().HistoryIncomplete {
		t.Fatal("the tablet took no snapshot")
	}
	requireNoError(t, errors.Join(relay.Close(), tablet.Close()))
	return fleet.open("tablet", identity.RoleTablet)
}

func TestPrunedPositionNeedsNoPeer(t *testing.T) {
	fleet := newTestFleet(t)
	fleet.configure = enableSmallSnapshots
	relay := fleet.openReady("relay", identity.RoleRelay)
	written := putValue(t, relay, "order", "open")
	requireNoError(t, openPrunedTabletOffline(t, fleet, relay).WaitForPosition(newTestContext(t), written.Position))
}

// The waits outnumber the searches whose progress is kept, and each search needs two steps.
func TestConcurrentWaitsForPrunedPositionsSucceed(t *testing.T) {
	fleet := newTestFleet(t)
	fleet.configure = enableSmallSnapshots
	relay := fleet.openReady("relay", identity.RoleRelay)
	positions := make([]dagkv.Position, 400)
	for i := range positions {
		positions[i] = putValue(t, relay, fmt.Sprint("order/", i), "open").Position
	}
	tablet := openPrunedTabletOffline(t, fleet, relay)
	ctx, cancel := context.WithCancel(newTestContext(t))
	defer cancel()
	results := make(chan error, len(positions))
	for _, position := range positions {
		go func() { results <- tablet.WaitForPosition(ctx, position) }()
	}
	awaitedCount := len(positions)
	if timeoutFactor > 1 {
		awaitedCount = 32 // All searches would take a minute under the race detector.
	}
	for range awaitedCount {
		requireNoError(t, <-results)
	}
	cancel()
	for range len(positions) - awaitedCount {
		if err := <-results; !errors.Is(err, context.Canceled) {
			requireNoError(t, err)
		}
	}
}

func TestPrunedWriteWaitsForARelayOnlyIfUnconfirmed(t *testing.T) {
	fleet := newTestFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	fleet.configure = func(options *dagkv.Options) { options.RetentionBytes = 1 << 20 }
	tablet := fleet.openReady("tablet", identity.RoleTablet, relay)
	confirmed := putValue(t, tablet, "order", "1")
	requireNoError(t, tablet.WaitForRelay(newTestContext(t), confirmed.Block))
	neighbour := fleet.openReady("neighbour", identity.RoleTablet, tablet)
	requireNoError(t, relay.Close())

	// A tablet prunes its writes once any peer has them.
	unconfirmed := putValue(t, tablet, "order", "2")
	putValue(t, tablet, "order", "3")
	overwriteKeys(t, tablet, 1, 100, 250_000) // Pruning stops at the last checkpoint.
	waitUntil(t, "the tablet has pruned", func() bool { return tablet.Status().PrunedBlocks > 10 })
	requireNoError(t, errors.Join(neighbour.Close(), tablet.Close()))

	tablet = fleet.open("tablet", identity.RoleTablet)
	for _, written := range []dagkv.WriteResult{confirmed, unconfirmed} {
		requireNoError(t, tablet.WaitForBlock(newTestContext(t), written.Block))
		requireNoError(t, tablet.WaitForPosition(newTestContext(t), written.Position))
	}
	requireNoError(t, tablet.WaitForRelay(newTestContext(t), confirmed.Block))
	requireRelayWaitTimesOut(t, tablet, unconfirmed.Block)
	requireVerified(t, tablet)

	fleet.configure = nil
	relay = fleet.open("relay", identity.RoleRelay, tablet)
	requireNoError(t, tablet.WaitForRelay(newTestContext(t), unconfirmed.Block))
	requireValue(t, relay, "order", "3")
}

func TestMalformedPositionsAreInvalid(t *testing.T) {
	relay := newTestFleet(t).openReady("relay", identity.RoleRelay)
	written := putValue(t, relay, "key", "1")
	valid := written.Position
	for _, position := range []dagkv.Position{"", "p1", valid[2:], valid[:len(valid)-2], valid + "aa", valid + "\n", "p1!", dagkv.Position(written.Block)} {
		if err := relay.WaitForPosition(newTestContext(t), position); !errors.Is(err, dagkv.ErrInvalid) {
			t.Errorf("WaitForPosition(%q) = %v, expected ErrInvalid", position, err)
		}
	}
}

func TestWaitUntilReadySucceedsOnAReadyNodeAfterItsContextHasEnded(t *testing.T) {
	relay := newTestFleet(t).openReady("relay", identity.RoleRelay)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	for range 100 {
		requireNoError(t, relay.WaitUntilReady(ctx))
	}
}
