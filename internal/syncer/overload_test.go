package syncer

import (
	"fmt"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/schedule"
	"github.com/norvane/dagkv/internal/tree"
	"github.com/norvane/dagkv/internal/wire"
)

func TestTabletBatchesUploadsOnlyDuringABurst(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	tabletEnd := network.connect(tablet, relay).peer
	const writeCount = 40
	countUploads := func(otherBlocksPerWrite int) int {
		before := tabletEnd.countSent(&wire.PackStart{})
		for range writeCount {
			relay.write(fmt.Sprint("other-", network.now.UnixMilli()), otherBlocksPerWrite)
			tablet.write(fmt.Sprint("own-", network.now.UnixMilli()), 1)
			network.runFor(100 * time.Millisecond)
		}
		return tabletEnd.countSent(&wire.PackStart{}) - before
	}
	for _, phase := range []struct{ otherBlocksPerWrite, expectedCount int }{{25, writeCount}, {150, 4}, {1, writeCount}} {
		countUploads(phase.otherBlocksPerWrite)
		countUploads(phase.otherBlocksPerWrite)
		if count := countUploads(phase.otherBlocksPerWrite); count != phase.expectedCount {
			t.Errorf("%d writes went up in %d packs, expected %+v", writeCount, count, phase)
		}
	}
}

// A tablet's second connection stalls too, once it has taken over from the first. Both streams then resume together.
func TestStallOfBothRelaysRepeatsOnePackAtMost(t *testing.T) {
	t.Parallel()
	network, tablet, first := startCatchUp(t, 20_000, 2000)
	network.runFor(300 * time.Millisecond)
	second := network.ends[len(network.ends)-1]
	first.bytesPerStep = -1
	network.onMessage = func(receiver *testEnd, m *Message) {
		if _, isFetch := m.control.(*wire.Fetch); isFetch && receiver == second {
			second.bytesPerStep, network.onMessage = -1, nil
		}
	}
	network.runFor(2500 * time.Millisecond)
	if second.countSent(&wire.PackStart{}) == 0 {
		t.Fatal("the second relay did not take over")
	}
	first.bytesPerStep, second.bytesPerStep = 0, 0
	network.runUntil(10*time.Second, "the catch-up ends", func() bool { return tablet.hasKey("history/19999") })
	if count := tablet.totals.blocksDuplicate.Load(); count > schedule.MaxDuplicates {
		t.Errorf("the tablet received %d duplicates, expected at most %d", count, schedule.MaxDuplicates)
	}
}

func TestQuietReplicaDoesNotSleepPastAPush(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	network.connect(tablet, relay)
	network.runFor(2 * time.Second)
	if deadline := relay.Tick(network.now); !relay.extendSleep(deadline).After(deadline) {
		t.Fatal("the idle relay does not extend its sleep")
	}
	for i := range 2 * checkInterval / stepInterval {
		relay.write(fmt.Sprint("key-", i), 1)
		network.step()
		if sleep := relay.extendSleep(relay.Tick(network.now)).Sub(network.now); relay.pacers.tablet.end < relay.store.View().End && sleep > tabletPushInterval {
			t.Fatalf("the relay sleeps for %v with a block to push", sleep)
		}
	}
}

func TestOfflineWritesGoUpAfterOneQuery(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	relay.write("history", 30_000)
	end := network.connect(tablet, relay)
	network.runUntil(5*time.Second, "the tablet is current", func() bool { return tablet.hasKey("history/29999") })
	end.close(nil)
	relay.write("missed", 10)
	tablet.write("offline", 500)
	network.step()
	tabletEnd := network.connect(tablet, relay).peer
	network.runUntil(5*time.Second, "the writes arrive", func() bool { return relay.hasKey("offline/499") })
	if count := tabletEnd.sentPredicates[wire.PredicateStored] + tabletEnd.sentPredicates[wire.PredicateClaim]; count != 1 {
		t.Errorf("the tablet sent %d queries, expected 1", count)
	}
	requireNoDuplicates(t, relay, 500)
}

func TestUnansweredAnnouncementEndsASilentStandby(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	source, standby, tablet := network.addNode("source", true), network.addNode("standby", true), network.addNode("tablet", false)
	network.connect(standby, source)
	network.connect(tablet, source)
	network.runFor(time.Second)
	standbyEnd := network.connect(tablet, standby)
	network.runFor(time.Minute)
	if pingCount := standbyEnd.countSent(&wire.Ping{}); standbyEnd.fetch.Relation != RelationStandby || pingCount > 4 {
		t.Fatalf("the idle %v sent %d pings in a minute, expected a standby and at most 4", standbyEnd.fetch.Relation, pingCount)
	}
	standbyEnd.bytesPerStep, standbyEnd.peer.bytesPerStep = -1, -1
	tablet.write("key", 1)
	network.runUntil(tree.SilenceTimeout+time.Second, "the standby connection is closed", func() bool { return standbyEnd.isClosed })
}
