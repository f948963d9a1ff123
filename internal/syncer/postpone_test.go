package syncer

import (
	"fmt"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/download"
	"github.com/norvane/dagkv/internal/readiness"
	"github.com/norvane/dagkv/internal/store"
)

func TestMaintenanceWaitsForACatchUpWithinItsLimits(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	tablet := network.addNode("tablet", false)
	writes := make([]*store.Write, minPostponingBlocks)
	for i := range writes {
		writes[i] = &store.Write{Author: "writer", Now: time.UnixMilli(2), Operations: []store.Operation{{Key: fmt.Append(nil, i), Value: []byte("1")}}}
	}
	requireNoError(t, tablet.store.Write(writes...))
	expectPostponed := func(after time.Duration, expected bool, situation string) {
		t.Helper()
		network.now = network.now.Add(after)
		if tablet.Maintain(t.Context(), network.now); tablet.store.IsMaintenancePostponed() != expected {
			t.Fatalf("%s: IsMaintenancePostponed is %t, expected %t", situation, !expected, expected)
		}
	}
	announceBacklog := func() *testEnd {
		end := tablet.addEnd(Peer{Name: "peer"})
		end.receive(makeGreeting("peer", 2*minPostponingBlocks+readiness.MaxInFlightBlocks, false, makeUnknownRef(1))...)
		return end
	}
	expectPostponed(0, true, "after the start")
	expectPostponed(download.SenderReturnTimeout, false, "without a peer")

	end := announceBacklog()
	_, previousStepCount := CountReceived()
	expectPostponed(time.Second, true, "far behind")
	if _, stepCount := CountReceived(); stepCount == previousStepCount {
		t.Error("CountReceived does not show the catch-up to the memory limit")
	}
	end.close(nil)
	expectPostponed(time.Second, true, "just after a cut")
	expectPostponed(download.SenderReturnTimeout, false, "long after a cut")

	announceBacklog()
	expectPostponed(time.Second, true, "far behind again")
	expectPostponed(store.MaxPostponement, false, "behind for too long")
}
