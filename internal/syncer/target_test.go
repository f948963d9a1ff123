package syncer

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/readiness"
	"github.com/norvane/dagkv/internal/wire"
)

func TestNewDeviceWaitsForStateThatCrossesAGap(t *testing.T) {
	t.Parallel()
	for _, isRefused := range []bool{false, true} {
		t.Run(fmt.Sprint("refused=", isRefused), func(t *testing.T) {
			network := newTestNetwork(t)
			withholding, pruned, tablet := network.addNode("withholding", true), network.addNode("pruned", true), network.addNode("tablet", false)
			withholding.write("order", 10)
			pruned.copyLog(withholding)
			pruned.pruneLog()
			withholding.SetFaults([]block.Hash{withholding.readLink(8).Hash}, false)
			if isRefused {
				pruned.SetFaults([]block.Hash{{1}}, false)
			}
			tablet.replaceDisk(StateJoining)
			network.connect(tablet, withholding)
			network.maintainFor(time.Second)
			network.connect(tablet, pruned)
			network.maintainUntil(30*time.Second, "the tablet is ready", func() bool { return tablet.State() == StateReady })
			if hasKey := tablet.hasKey("order/9"); hasKey == isRefused {
				t.Errorf("the ready tablet has the key above the gap: %v, expected %v", hasKey, !isRefused)
			}
		})
	}
}

func TestNewDeviceJoinsPastAGapOverShortAndRareConnections(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	withholding, pruned, tablet := network.addNode("withholding", true), network.addNode("pruned", true), network.addNode("tablet", false)
	withholding.write("order", 10)
	pruned.copyLog(withholding)
	pruned.pruneLog()
	withholding.SetFaults([]block.Hash{withholding.readLink(8).Hash}, false)
	pruned.SetFaults([]block.Hash{{1}}, false)
	tablet.replaceDisk(StateJoining)
	for connectionCount := 0; tablet.State() != StateReady; connectionCount++ {
		if connectionCount == 5 {
			t.Fatalf("the tablet is %v after %d connections, expected ready", tablet.State(), connectionCount)
		}
		network.connect(tablet, withholding)
		network.connect(tablet, pruned)
		network.maintainFor(8 * time.Second)
		tablet.disconnect()
		network.maintainFor(70 * time.Second)
	}
}

// A sender also refuses for a transient cause, such as a prune under its view. The next request then succeeds.
func TestNewDeviceWaitsForAPrunedPeerThatRefusesItsStateOnce(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	withholding, pruned, tablet := network.addNode("withholding", true), network.addNode("pruned", true), network.addNode("tablet", false)
	withholding.write("order", 10)
	pruned.copyLog(withholding)
	pruned.pruneLog()
	withholding.SetFaults([]block.Hash{withholding.readLink(8).Hash}, false)
	pruned.withholdsState.Store(true)
	tablet.replaceDisk(StateJoining)
	network.connect(tablet, withholding)
	network.maintainFor(time.Second)
	end := network.connect(tablet, pruned)
	network.maintainUntil(30*time.Second, "the pruned relay has refused its state", end.peer.snapshot.refusals.HasFailed)
	pruned.withholdsState.Store(false)
	network.maintainUntil(30*time.Second, "the tablet is ready", func() bool { return tablet.State() == StateReady })
	if !tablet.hasKey("order/9") {
		t.Error("the tablet is ready without order/9, which the pruned relay can send as state")
	}
}

// The neighbour cannot tell whether it has the blocks below the gap, so the tablet must neither guess nor serve without its state.
func TestNewDeviceCrossesAFormat1GapBehindAPeersLegacyHorizon(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	withholding, neighbour, tablet := network.addNode("withholding", true), network.addNode("neighbour", false), network.addNode("tablet", false)
	source := network.addNode("source", false)
	for index := range 10 {
		withholding.writeLegacy(fmt.Sprint("key/", index), 10)
	}
	withholding.write("later", 2)
	source.copyLog(withholding)
	source.pruneLog()
	link := network.connect(neighbour, source)
	network.maintainUntil(time.Minute, "the neighbour has the state", func() bool { return neighbour.hasKey("later/1") })
	link.close(errors.New("cut"))

	withholding.SetFaults([]block.Hash{withholding.readLink(8).Hash}, false)
	tablet.replaceDisk(StateJoining)
	network.connect(tablet, withholding)
	network.maintainFor(time.Second)
	network.connect(tablet, neighbour)
	network.maintainUntil(30*time.Second, "the tablet is ready", func() bool { return tablet.State() == StateReady })
	if !tablet.hasKey("later/1") {
		t.Error("the tablet is ready without the key above the gap")
	}
}

func TestTabletForwardsAHeadsRequestIntoAnotherTree(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	relayEnd := network.connect(tablet, relay)
	network.runFor(time.Second)
	neighbour := tablet.addEnd(Peer{Name: "neighbour"})
	neighbour.receive(&wire.Hello{RunID: 1}, &wire.Route{Path: []uint64{1<<64 - 1}})
	relayEnd.peer.receive(&wire.HeadsRequest{RunID: 1, Questions: []readiness.Question{{Name: "far relay"}}})
	if network.step(); neighbour.countSent(&wire.HeadsRequest{}) != 1 {
		t.Errorf("the neighbour got %d requests, expected 1; its session has the error %v", neighbour.countSent(&wire.HeadsRequest{}), neighbour.err)
	}
}

func TestLeafRelayForwardsAHeadsRequestToATabletOfAnotherTreeOnce(t *testing.T) {
	network := newTestNetwork(t)
	relay := network.addNode("relay", true)
	relayEnd := network.connect(network.addNode("near", true), relay)
	subscriberEnd := network.connect(network.addNode("subscriber", false), relay)
	network.runFor(time.Second)
	bridge := relay.addEnd(Peer{Name: "bridge"})
	bridge.receive(&wire.Hello{RunID: 1}, &wire.Route{Path: []uint64{1<<64 - 1}})
	for _, path := range [][]string{{"origin"}, {"origin", "other bridge"}} {
		relayEnd.receive(&wire.HeadsRequest{RunID: 1, Path: path, Questions: []readiness.Question{{Name: "far relay"}}})
		network.step()
		if count, stray := bridge.countSent(&wire.HeadsRequest{}), subscriberEnd.countSent(&wire.HeadsRequest{}); count != 1 || stray != 0 {
			t.Errorf("after the path %q the bridge has %d requests and the subscriber %d, expected 1 and 0", path, count, stray)
		}
	}
}

func TestRelayWithoutRelaysForwardsAHeadsRequestToItsTabletsInTurn(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay := network.addNode("relay", true)
	var ends []*testEnd
	for _, name := range []string{"origin", "first", "second"} {
		ends = append(ends, network.connect(network.addNode(name, false), relay))
	}
	network.runFor(time.Second)
	for range 2 {
		ends[0].receive(&wire.HeadsRequest{RunID: 1, Questions: []readiness.Question{{Name: "far relay"}}})
	}
	network.step()
	for _, end := range ends[1:] {
		if count := end.countSent(&wire.HeadsRequest{}); count != 1 {
			t.Errorf("%s got %d requests, expected 1", end.peer.node.name, count)
		}
	}
}

func TestEachRepeatedHeadsRequestTriesAPeerOutsideTheTree(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, near, tablet := network.addNode("relay", true), network.addNode("near", true), network.addNode("tablet", false)
	network.connect(relay, near)
	relayEnd := network.connect(tablet, relay)
	network.runFor(time.Second)
	const repetitionCount = 4
	relay.mutex.Lock()
	for range 1 + repetitionCount {
		relay.requestHeads(nil, readiness.Request{Questions: []readiness.Question{{Name: "far relay"}}})
	}
	relay.mutex.Unlock()
	network.step()
	if count := relayEnd.countSent(&wire.HeadsRequest{}); count != repetitionCount {
		t.Errorf("the tablet got %d requests, expected %d", count, repetitionCount)
	}
}

// The near relay waits for an absent holder, and reaches the far one through a tablet.
func TestRepeatedHeadsRequestGetsOnlyABetterAnswer(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	near, far, tablet := network.addNode("near", true), network.addNode("far", true), network.addNode("tablet", false)
	network.connect(near, far)
	network.connect(tablet, near)
	network.connect(tablet, far)
	holder := network.addNode("holder", false)
	network.connect(holder, near)
	network.runFor(deviceSaveInterval + time.Second)
	near.restartInState(StateRecovering)
	network.connect(tablet, near)
	farEnd := network.connect(tablet, far)
	network.runFor(20 * time.Second)
	requestCount, answerCount := farEnd.peer.countSent(&wire.HeadsRequest{}), farEnd.countSent(&wire.Heads{})
	network.runFor(40 * time.Second)
	requestCount, answerCount = farEnd.peer.countSent(&wire.HeadsRequest{})-requestCount, farEnd.countSent(&wire.Heads{})-answerCount
	if requestCount == 0 || answerCount > 0 || near.State() == StateReady {
		t.Fatalf("%d requests got %d answers and the near relay is %v, expected that it asks and waits without an answer",
			requestCount, answerCount, near.State())
	}
	network.connect(holder, far)
	network.runUntil(30*time.Second, "the near relay is ready", func() bool { return near.State() == StateReady })
}

func TestAmbiguousTargetIsSentAgainOnlyWithOtherHeads(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay := network.addNode("relay", true)
	end := network.connect(network.addNode("tablet", false), relay)
	network.runFor(time.Second)
	held := readiness.Question{Name: "relay", AnsweredRunID: relay.config.RunID, AnsweredState: StateReady, AmbiguousDigest: relay.store.View().Digest()}
	for expectedCount := range 2 {
		end.receive(&wire.HeadsRequest{RunID: 1, Path: []string{"origin"}, Questions: []readiness.Question{held}})
		relay.write("later", 1)
		if network.step(); end.countSent(&wire.Heads{}) != expectedCount {
			t.Fatalf("the relay has sent %d answers, expected %d", end.countSent(&wire.Heads{}), expectedCount)
		}
	}
}

// The hole of the origin drops a head of format 1, and no write replaces that head.
func TestAmbiguousFormat1HeadIsJoinedForARecovery(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay := network.addNode("relay", true)
	relay.writeLegacy("late", 10)
	end := network.connect(network.addNode("tablet", false), relay)
	network.maintainFor(time.Second)
	hasDotlessHead := func() bool { return relay.store.View().Heads[0].Dot.IsLegacy() }
	if !hasDotlessHead() {
		t.Fatal("the relay has joined its head before any question")
	}
	held := readiness.Question{Name: "relay", AnsweredRunID: relay.config.RunID, AnsweredState: StateReady, AmbiguousDigest: relay.store.View().Digest()}
	end.receive(&wire.HeadsRequest{RunID: 1, Path: []string{"origin"}, Questions: []readiness.Question{held}})
	network.maintainUntil(time.Minute, "the relay has a head with a dot", func() bool { return !hasDotlessHead() })
}
