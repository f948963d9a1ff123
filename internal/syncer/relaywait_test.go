package syncer

import (
	"errors"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/wire"
)

// awaitNewWrite returns a write of the node, and whether a query has confirmed it.
func (n *testNode) awaitNewWrite() (ref block.Ref, isRelayed *bool) {
	n.write(n.name, 1)
	requireNoError(n.network.t, n.store.Sync())
	ref, isRelayed = n.readLink(n.store.View().End-1).Ref(), new(bool)
	n.network.t.Cleanup(n.AwaitBlock(ref, func() { *isRelayed = true }))
	return ref, isRelayed
}

func TestRelayWaitCrossesTabletsInBothDirections(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	first, second := network.addNode("relay-1", true), network.addNode("relay-2", true)
	near, far := network.addNode("tablet-1", false), network.addNode("tablet-2", false)
	network.connect(near, first)
	network.connect(near, far)
	network.connect(far, second)
	network.runFor(10 * time.Second)
	for _, relays := range [][2]*testNode{{first, second}, {second, first}} {
		writer, other := relays[0], relays[1]
		other.isSyncStalled = true
		_, isRelayed := writer.awaitNewWrite()
		if network.runFor(3 * time.Second); *isRelayed {
			t.Fatalf("the wait of %s has ended before %s has saved the write", writer.name, other.name)
		}
		other.isSyncStalled = false
		network.runUntil(10*time.Second, "the wait of "+writer.name+" ends", func() bool { return *isRelayed })
	}
}

func TestRelayDoesNotAnswerItsOwnQuery(t *testing.T) {
	t.Parallel()
	relay := newTestNetwork(t).addNode("relay", true)
	own, _ := relay.awaitNewWrite()
	asked, forwarder := relay.addEnd(Peer{Name: "asked"}), addScriptedPeer(relay)
	query := &wire.Query{Predicate: wire.PredicateOnRelay, Refs: []block.Ref{own}}
	asked.sendQuery(query, nil)
	forwarder.receive(query, &wire.Query{RequestID: 2, Predicate: wire.PredicateOnRelay, Refs: query.Refs, Origin: "other-relay"})
	expectAnswers(t, forwarder, wire.Answer{RequestID: 1, IsRefused: true}, wire.Answer{RequestID: 2, Bits: []bool{true}})
}

func TestForwardedRelayQueryKeepsItsOrigin(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	network.connect(tablet, relay)
	network.runFor(10 * time.Second)
	asker, refs := addScriptedPeer(tablet), []block.Ref{relay.readLink(0).Ref()}
	for index, origin := range []string{"relay", "other-relay"} {
		asker.receive(&wire.Query{RequestID: uint64(index + 1), Predicate: wire.PredicateOnRelay, Refs: refs, HopLimit: 1, Origin: origin})
	}
	network.runFor(time.Second)
	expectAnswers(t, asker, wire.Answer{RequestID: 1, IsRefused: true}, wire.Answer{RequestID: 2, Bits: []bool{true}})
}

// After a rebuild, the outbox may have nothing left to confirm for a block that a state merge stands in for.
func TestRelayWaitEndsWithoutPendingOutboxEntry(t *testing.T) {
	t.Parallel()
	for _, isRelay := range []bool{false, true} {
		network := newTestNetwork(t)
		waiting, peer := network.addNode("waiting", isRelay), network.addNode("peer", !isRelay)
		ref, _ := peer.awaitNewWrite()
		isRelayed := false
		t.Cleanup(waiting.AwaitBlock(ref, func() { isRelayed = true }))
		network.connect(waiting, peer)
		network.runUntil(5*time.Second, "the wait ends", func() bool { return isRelayed })
	}
}

func TestTabletNamesOtherRelayBeforeItConfirmsWrite(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, other, tablet := network.addNode("relay", true), network.addNode("other", true), network.addNode("tablet", false)
	otherEnd := network.connect(tablet, other)
	network.runFor(time.Second)
	otherEnd.close(errors.New("cut"))
	network.connect(tablet, relay)
	_, isRelayed := relay.awaitNewWrite()
	network.runUntil(5*time.Second, "the tablet confirms the write", func() bool { return relay.countUnreplicated() == 0 })
	if !relay.HasOtherRelay() {
		t.Fatal("the tablet's confirmation has arrived before the name of the other relay")
	}
	if network.runFor(3 * time.Second); *isRelayed {
		t.Fatal("a tablet's copy has ended the wait, although the fleet has another relay")
	}
	network.revoked = []string{"other"}
	network.runUntil(5*time.Second, "the wait ends after the revocation of the other relay", func() bool { return *isRelayed })
}
