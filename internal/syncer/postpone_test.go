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

// A restart renews the postponement, which applies to neither an erasure nor a log that is well over its budget.
func TestPostponementDelaysNeitherErasureNorPruning(t *testing.T) {
	t.Parallel()
	for _, hasRetentionAge := range []bool{true, false} {
		network := newTestNetwork(t)
		relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
		relay.write("old", minPostponingBlocks)
		tablet.copyLog(relay)
		network.connect(tablet, relay)
		network.runUntil(time.Minute, "the relay has confirmed the log", func() bool { return tablet.store.View().Replication.ReplicatedEnd > minPostponingBlocks })
		_, err := tablet.store.EndLogFile()
		requireNoError(t, err)
		tablet.close()
		tablet.open()
		if tablet.config.RetentionBytes = 1 << 10; hasRetentionAge {
			tablet.setRetentionAge()
		}
		tablet.addEnd(Peer{Name: "peer"}).receive(makeGreeting("peer", 3*minPostponingBlocks, false, makeUnknownRef(1))...)
		for range 20 {
			network.now = network.now.Add(time.Second)
			for more := true; more; {
				if more = tablet.Maintain(t.Context(), network.now); !tablet.store.IsMaintenancePostponed() {
					t.Fatal("maintenance is not postponed")
				}
				requireNoError(t, tablet.store.Sync())
			}
		}
		if tablet.store.View().GetPrunedEnd() < minPostponingBlocks/2 || hasRetentionAge && tablet.GetErasureSchedule().ErasedEnd == 0 {
			t.Errorf("hasRetentionAge %t: the tablet has pruned %d blocks, expected most of them, and any erasure", hasRetentionAge, tablet.store.View().GetPrunedEnd())
		}
	}
}
