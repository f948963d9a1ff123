package syncer

import (
	"errors"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
)

func (n *testNetwork) requireIncompleteCheck(check *CopyCheck, description string) {
	n.t.Helper()
	for deadline := n.now.Add(2 * time.Second); n.now.Before(deadline); n.step() {
		if check.Poll(n.now) {
			n.t.Fatalf("the copy check is complete although %s", description)
		}
	}
}

func TestCopyCheckNeedsAnswerOfConnectedRelay(t *testing.T) {
	network := newTestNetwork(t)
	relay, tablet, neighbour := network.addNode("relay", true), network.addNode("tablet", false), network.addNode("neighbour", false)
	neighbour.write("report", 10)
	network.connect(tablet, neighbour)
	network.runUntil(5*time.Second, "the tablet has the neighbour's writes", func() bool { return tablet.hasKey("report/9") })
	check := tablet.NewCopyCheck()
	network.runUntil(5*time.Second, "the neighbour's copy completes the check", func() bool { return check.Poll(network.now) })

	relay.isSyncStalled = true
	relayEnd := network.connect(tablet, relay)
	network.requireIncompleteCheck(check, "the connected relay has no durable copy")
	relay.isSyncStalled = false
	network.runUntil(5*time.Second, "the relay's copy completes the check", func() bool { return check.Poll(network.now) })

	relayEnd.bytesPerStep = -1
	network.requireIncompleteCheck(tablet.NewCopyCheck(), "the relay's connection is half open")
	network.revoked = []string{"relay", "neighbour"}
	network.requireIncompleteCheck(check, "both peers are revoked")
	network.revoked = []string{"neighbour"}
	relayEnd.close(errors.New("cut"))
	network.requireIncompleteCheck(check, "the relay has disconnected")
	network.revoked = nil
	network.requireIncompleteCheck(check, "only a tablet is left of the peers that the check has seen")
}

func TestCopyCheckCoversEveryHead(t *testing.T) {
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	for index := range maxQueriedHeads + 2 {
		writer := network.addNode("writer", false)
		writer.write("report", 1)
		if tablet.copyLog(writer); index > 0 {
			relay.copyLog(writer)
		}
	}
	network.step()
	network.nodes = network.nodes[:2]
	relay.SetUploadOnly(true)
	network.connect(tablet, relay)
	check := tablet.NewCopyCheck()
	network.requireIncompleteCheck(check, "the relay lacks the oldest head")
	relay.copyLog(tablet)
	relay.write("later", 1)
	network.runUntil(5*time.Second, "the relay has every head", func() bool { return check.Poll(network.now) })
}

func TestCopyCheckWaitsForTheRepairOfThePeer(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	tablet.writeLarge("report", 200<<10)
	relay.copyLog(tablet)
	relay.damageLog(1)
	if _, err := relay.store.Verify(t.Context()); relay.store.CountDamaged() == 0 {
		t.Fatalf("CountDamaged = 0 after Verify returned %v", err)
	}
	network.connect(tablet, relay)
	check := tablet.NewCopyCheck()
	network.requireIncompleteCheck(check, "the relay's copy is damaged")
	network.maintainUntil(time.Minute, "the repair completes the check", func() bool { return check.Poll(network.now) })
	if count := relay.store.CountDamaged(); count > 0 {
		t.Errorf("the check is complete while the relay has %d damaged blocks", count)
	}
}

func TestCopyCheckWaitsForTheRepairOfTheSecondRelay(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	first, second, tablet := network.addNode("relay-1", true), network.addNode("relay-2", true), network.addNode("tablet", false)
	tablet.writeLarge("report", 200<<10)
	first.copyLog(tablet)
	second.copyLog(tablet)
	second.damageLog(1)
	if _, err := second.store.Verify(t.Context()); second.store.CountDamaged() == 0 {
		t.Fatalf("CountDamaged = 0 after Verify returned %v", err)
	}
	network.connect(tablet, first)
	network.connect(first, second)
	check := tablet.NewCopyCheck()
	check.RequireRelays(2)
	network.requireIncompleteCheck(check, "the second relay's copy is damaged")
	network.maintainUntil(time.Minute, "the repair completes the check", func() bool { return check.Poll(network.now) })
}

func TestCopyCheckRejectsAPeerWithADamagedIndex(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	tablet.write("report", 500)
	relay.copyLog(tablet)
	relay.pruneLog()
	relay.damageIndex()
	network.connect(tablet, relay)
	network.requireIncompleteCheck(tablet.NewCopyCheck(), "the relay's rebuild will discard its copy")
}

func TestCopyCheckRejectsAnIndexThatAnEarlierRunHasFoundDamaged(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	tablet.write("report", 500)
	relay.copyLog(tablet)
	relay.pruneLog()
	relay.damageIndex()
	relay.close()
	relay.open()
	network.connect(tablet, relay)
	check := tablet.NewCopyCheck()
	network.requireIncompleteCheck(check, "the relay's previous run has found damage")
}

func TestCopyCheckOfARelayWaitsForTheFillOfItsPeer(t *testing.T) {
	t.Parallel()
	for _, isLost := range []bool{false, true} {
		network := newTestNetwork(t)
		relay, successor := network.addNode("relay", true), network.addNode("successor", true)
		relay.write("history", 2000)
		requireNoError(t, relay.store.Sync())
		successor.takeStateOf(relay)
		if isLost {
			relay.SetLostBlocks([]block.Hash{relay.readLink(5).Hash})
		}
		network.connect(successor, relay)
		check := relay.NewCopyCheck()
		network.maintainUntil(time.Minute, "the fill or its refusal completes the check", func() bool { return check.Poll(network.now) })
		if count := successor.store.View().CountUnstored(); isLost && count != 5 || !isLost && count != 0 {
			t.Errorf("the check is complete while the successor lacks %d blocks; a block is lost: %t", count, isLost)
		}
	}
}

// Neither relay can ask the other, as with relays of a release that refuses wire.PredicateOnTwoRelays.
func TestCopyCheckCountsTwoRelaysThatAreNotConnectedToEachOther(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	first, second, tablet := network.addNode("relay-1", true), network.addNode("relay-2", true), network.addNode("tablet", false)
	tablet.write("report", 5)
	first.copyLog(tablet)
	second.copyLog(tablet)
	network.connect(tablet, first)
	check := tablet.NewCopyCheck()
	check.RequireRelays(2)
	network.requireIncompleteCheck(check, "only one relay is connected")
	network.connect(tablet, second)
	network.maintainUntil(time.Minute, "both relays have confirmed the heads", func() bool { return check.Poll(network.now) })
	if check.Repeat(); check.Poll(network.now) {
		t.Error("Poll = true after Repeat, expected new queries first")
	}
}

func TestCopyCheckOfAMeteredTabletRequestsAStandby(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	tablet, end := connectMeteredTablet(network, network.addNode("relay", true))
	if tablet.write("report", 1); end.peer.sentReport.IsLate {
		t.Fatal("IsLate = true before the check")
	}
	check := tablet.NewCopyCheck()
	check.RequireRelays(2)
	network.runUntil(10*time.Second, "the refusal requests a standby", func() bool { return !check.Poll(network.now) && end.peer.sentReport.IsLate })
	network.runUntil(2*standbyRequestDuration, "the request ends after the check", func() bool { return !end.peer.sentReport.IsLate })
}
