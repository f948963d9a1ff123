package syncer

import (
	"fmt"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

const documentCount = 50

// writeDocuments writes a revision of the first count documents. Most of a document is random, and the same in each revision.
func (n *testNode) writeDocuments(count, revision int) {
	writes := make([]*store.Write, count)
	for i := range writes {
		key, value := fmt.Appendf(nil, "document/%d", i), fmt.Appendf(nil, `{"revision":%d`, revision)
		for member := range 16 {
			value = fmt.Appendf(value, `,"member%d":"%x"`, member, digestPayload(fmt.Append(key, member)))
		}
		writes[i] = &store.Write{Author: n.name, Now: n.network.now, Operations: []store.Operation{{Key: key, Value: append(value, '}')}}}
	}
	requireNoError(n.network.t, n.store.Write(writes...))
}

// deltaFleet is a relay and its tablets, which have the first revision of the documents.
type deltaFleet struct {
	*testNetwork
	relay   *testNode
	tablets []*testNode
	// packBytes counts what the tablets have received.
	packBytes uint64
}

func newDeltaFleet(t *testing.T, tabletCount int) *deltaFleet {
	t.Helper()
	f := &deltaFleet{testNetwork: newTestNetwork(t)}
	f.relay = f.addNode("relay", true)
	f.relay.writeDocuments(documentCount, 0)
	for index := range tabletCount {
		f.tablets = append(f.tablets, f.addNode(fmt.Sprint("tablet", index), false))
		f.tablets[index].copyLog(f.relay)
	}
	f.onMessage = func(receiver *testEnd, m *Message) {
		if m.fragment != nil && !receiver.node.isRelay {
			f.packBytes += m.fragment.FrameSize
		}
	}
	return f
}

func (f *deltaFleet) waitUntilConverged() {
	f.t.Helper()
	f.step()
	for _, tablet := range f.tablets {
		f.runUntil(3*time.Second, "equal heads", func() bool { return tablet.store.View().Digest() == f.relay.store.View().Digest() })
	}
}

func expectMissingBases(t *testing.T, tablet *testNode, expected uint64) {
	t.Helper()
	if _, count := tablet.CountDeltas(); count != expected {
		t.Errorf("%d packs were fetched again, expected %d", count, expected)
	}
}

func TestRelayEncodesEditsOnceForAllTablets(t *testing.T) {
	if one, three := countLiveEncodings(t, 1), countLiveEncodings(t, 3); one != three {
		t.Errorf("%d packs were encoded for three tablets, expected %d as for one", three, one)
	}
}

func countLiveEncodings(t *testing.T, tabletCount int) uint64 {
	t.Helper()
	const revisionCount, maxBytesPerWrite = 5, 16
	f := newDeltaFleet(t, tabletCount)
	for _, tablet := range f.tablets {
		f.connect(tablet, f.relay)
	}
	f.runFor(time.Second)
	for revision := range revisionCount {
		f.relay.writeDocuments(documentCount, 1+revision)
		f.waitUntilConverged()
	}
	if mean := f.packBytes / uint64(tabletCount*revisionCount*documentCount); mean > maxBytesPerWrite {
		t.Errorf("%d bytes per write, expected at most %d", mean, maxBytesPerWrite)
	}
	count, _ := f.relay.CountDeltas()
	return count
}

func TestCatchUpFindsBasesInItsOwnPacks(t *testing.T) {
	const revisionCount, maxBytesPerWrite = 10, 30
	f := newDeltaFleet(t, 1)
	for revision := range revisionCount {
		f.relay.writeDocuments(documentCount, 1+revision)
		f.step()
	}
	f.connect(f.tablets[0], f.relay)
	f.waitUntilConverged()
	if mean := f.packBytes / (revisionCount * documentCount); mean > maxBytesPerWrite {
		t.Errorf("%d bytes per write, expected at most %d", mean, maxBytesPerWrite)
	}
	expectMissingBases(t, f.tablets[0], 0)
}

func TestTabletFindsABaseThatItHasSuperseded(t *testing.T) {
	f := newDeltaFleet(t, 1)
	f.tablets[0].writeDocuments(documentCount, 1)
	f.tablets[0].writeDocuments(documentCount, 2)
	f.relay.writeDocuments(documentCount, 3)
	f.step()
	// The relay has sent its edits before it learns of the tablet's.
	f.connect(f.tablets[0], f.relay)
	f.waitUntilConverged()
	expectMissingBases(t, f.tablets[0], 0)
}

func TestMissingBaseCostsOneResend(t *testing.T) {
	const revisionCount, maxBytesPerWrite = 20, 16
	f := newDeltaFleet(t, 1)
	// The tablet has dropped the base of an edit, through a concurrent one that the relay lacks.
	tablet, other := f.tablets[0], f.addNode("other", false)
	other.copyLog(f.relay)
	other.writeDocuments(1, 1)
	tablet.copyLog(other)
	f.step()
	tablet.pruneLog()
	hasRelayHead := func() bool { return tablet.isMerged(f.relay.store.View().Heads[0].Ref()) }
	for revision := range revisionCount {
		f.relay.writeDocuments(documentCount, 2+revision)
	}
	relayEnd := f.connect(tablet, f.relay)
	f.step()
	f.runUntil(3*time.Second, "the relay's blocks", hasRelayHead)
	expectMissingBases(t, tablet, 1)
	if fetchCount := relayEnd.peer.countSent(&wire.Fetch{}); relayEnd.isClosed || fetchCount != 2 {
		t.Errorf("the connection ended with %v after %d fetches, expected it to last, and 2", relayEnd.err, fetchCount)
	}

	f.runFor(time.Second)
	f.packBytes = 0
	f.relay.writeDocuments(documentCount, 99)
	f.step()
	f.runUntil(time.Second, "the next blocks", hasRelayHead)
	if mean := f.packBytes / documentCount; mean > maxBytesPerWrite {
		t.Errorf("%d bytes per write afterwards, expected at most %d", mean, maxBytesPerWrite)
	}
}

func TestSecondOfTwoConcurrentEditsHasNoBase(t *testing.T) {
	f := newDeltaFleet(t, 1)
	tablet, other := f.tablets[0], f.addNode("other", false)
	other.copyLog(f.relay)
	other.writeDocuments(documentCount, 1)
	f.relay.writeDocuments(documentCount, 2)
	tablet.copyLog(f.relay)
	f.step()
	tablet.pruneLog()
	f.relay.copyLog(other)
	f.connect(tablet, f.relay)
	f.waitUntilConverged()
	expectMissingBases(t, tablet, 0)
}
