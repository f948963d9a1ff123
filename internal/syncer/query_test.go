package syncer

import (
	"errors"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/wire"
)

// takeAnswers returns the answers that a session has sent to its script.
func (e *testEnd) takeAnswers() (answers []wire.Answer) {
	for _, frame := range e.sent {
		m, err := wire.Decode(frame)
		requireNoError(e.node.network.t, err)
		if answer, isAnswer := m.(*wire.Answer); isAnswer {
			answers = append(answers, *answer)
		}
	}
	e.sent = nil
	return answers
}

func expectAnswers(t *testing.T, end *testEnd, expected ...wire.Answer) {
	t.Helper()
	end.node.network.runFor(time.Second)
	if answers := end.takeAnswers(); !reflect.DeepEqual(answers, expected) || end.err != nil {
		t.Fatalf("the answers are %+v and the error is %v, expected %+v", answers, end.err, expected)
	}
}

func TestUnknownQueryIsRefused(t *testing.T) {
	t.Parallel()
	end := addScriptedPeer(newTestNetwork(t).addNode("relay", true))
	end.receive(&wire.Query{RequestID: 7, Predicate: 99})
	expectAnswers(t, end, wire.Answer{RequestID: 7, IsRefused: true})
}

func TestProbeAnswerSaysWhyABlockIsNotReadable(t *testing.T) {
	t.Parallel()
	relay := newTestNetwork(t).addNode("relay", true)
	relay.write("pruned", 2)
	requireNoError(t, relay.store.Sync())
	pruned := relay.readLink(1)
	relay.pruneLog()
	relay.write("key", 2)
	requireNoError(t, relay.store.Sync())
	withheld := relay.readLink(4)
	relay.SetFaults([]block.Hash{withheld.Hash}, false)
	end := addScriptedPeer(relay)
	refs := []block.Ref{relay.readLink(3).Ref(), withheld.Ref(), pruned.Ref(), makeUnknownRef(1)}
	end.receive(&wire.Query{RequestID: 1, Predicate: wire.PredicateReadable, Refs: refs})
	expectAnswers(t, end, wire.Answer{
		RequestID: 1, Bits: []bool{true, false, false, false},
		UnreadableBits: []bool{false, true, false, false}, PrunedBits: []bool{false, false, true, false},
	})
}

func TestAnswerMustMatchItsQuery(t *testing.T) {
	t.Parallel()
	end := addScriptedPeer(newTestNetwork(t).addNode("relay", true))
	var answeredIDs []uint64
	sendQuery := func() uint64 {
		return end.sendQuery(&wire.Query{Predicate: wire.PredicateReadable, Refs: []block.Ref{makeUnknownRef(1)}}, func(_ time.Time, answer *wire.Answer) error {
			answeredIDs = append(answeredIDs, answer.RequestID)
			return nil
		}).RequestID
	}
	first, second := sendQuery(), sendQuery()
	end.receive(&wire.Answer{RequestID: first, Bits: []bool{true}}, &wire.Answer{RequestID: second, Bits: []bool{true}})
	if end.err != nil || !slices.Equal(answeredIDs, []uint64{first, second}) {
		t.Fatalf("the answered queries are %v and the error is %v, expected %d and %d", answeredIDs, end.err, first, second)
	}
	if openCount := len(end.queries.open); openCount != 0 {
		t.Errorf("the session keeps %d queries after their answers, expected 0", openCount)
	}
	if end.receive(&wire.Answer{RequestID: sendQuery(), Bits: []bool{true, true}}); end.err == nil {
		t.Error("an answer for another number of blocks was accepted")
	}
}

func TestForwardedQueryIsAlwaysAnswered(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	relayEnd := network.connect(tablet, relay)
	network.runFor(time.Second)
	end := tablet.addEnd(Peer{Name: "script"})
	end.receive(makeGreeting("script", 1, true)...)
	ids := []block.Ref{relay.readLink(0).Ref(), makeUnknownRef(1)}
	end.receive(&wire.Query{RequestID: 1, Predicate: wire.PredicateOnRelay, Refs: ids}, &wire.Query{RequestID: 2, Predicate: wire.PredicateOnRelay, Refs: ids, HopLimit: 1})
	expectAnswers(t, end, wire.Answer{RequestID: 1, IsRefused: true}, wire.Answer{RequestID: 2, Bits: []bool{true, false}})

	const queryCount = 2 * maxOpenQueries
	relayEnd.bytesPerStep = -1
	for index := range uint64(queryCount) {
		end.receive(&wire.Query{RequestID: 3 + index, Predicate: wire.PredicateOnRelay, Refs: ids, HopLimit: 1})
	}
	if openCount := len(relayEnd.peer.queries.open); openCount != maxOpenQueries {
		t.Errorf("%d queries are open, expected %d", openCount, maxOpenQueries)
	}
	relayEnd.close(errors.New("cut"))
	if network.step(); len(end.takeAnswers()) != queryCount {
		t.Error("a query that was open when the upstream disconnected has no answer")
	}
}
