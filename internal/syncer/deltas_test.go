package syncer

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/schedule"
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
		t.Errorf("%d values were requested, expected %d", count, expected)
	}
}

func TestRelayEncodesEditsOnceForAllTablets(t *testing.T) {
	t.Parallel()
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
	t.Parallel()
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
	t.Parallel()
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

// newFleetWithoutBases returns a fleet whose tablet has dropped the bases of the first count documents, through concurrent edits
// that the relay lacks. The relay has revisionCount further revisions of all documents.
func newFleetWithoutBases(t *testing.T, count, revisionCount int) *deltaFleet {
	t.Helper()
	f := newDeltaFleet(t, 1)
	tablet, other := f.tablets[0], f.addNode("other", false)
	other.copyLog(f.relay)
	other.writeDocuments(count, 1)
	tablet.copyLog(other)
	f.step()
	tablet.pruneLog()
	for revision := range revisionCount {
		f.relay.writeDocuments(documentCount, 2+revision)
	}
	f.step()
	return f
}

func (f *deltaFleet) hasRelayHead() bool {
	return f.tablets[0].isMerged(f.relay.store.View().Heads[0].Ref())
}

func TestMissingBaseCostsItsValue(t *testing.T) {
	t.Parallel()
	const missingCount, revisionCount, maxBytesPerWrite = 3, 40, 16
	f := newFleetWithoutBases(t, missingCount, revisionCount)
	relayEnd := f.connect(f.tablets[0], f.relay)
	f.runUntil(3*time.Second, "the relay's blocks", f.hasRelayHead)
	expectMissingBases(t, f.tablets[0], missingCount)
	fetchCount, requestCount := relayEnd.peer.countSent(&wire.Fetch{}), relayEnd.peer.countSent(&wire.ValueRequest{})
	if relayEnd.isClosed || fetchCount != 1 || requestCount != 1 {
		t.Errorf("error %v after %d fetches and %d value requests, expected none after one of each", relayEnd.err, fetchCount, requestCount)
	}
	if mean := relayEnd.sentBytes / (revisionCount * documentCount); mean > maxBytesPerWrite {
		t.Errorf("%d bytes per write, expected at most %d", mean, maxBytesPerWrite)
	}
	f.relay.writeDocuments(documentCount, 99)
	f.step()
	f.runUntil(time.Second, "the next blocks", f.hasRelayHead)
	if d := &relayEnd.peer.deltas; !d.isAccepted || len(d.postponed) > 0 || d.postponedBytes != 0 || d.undecodedCount.Load() != 0 {
		t.Errorf("afterwards, edits are accepted: %t, and %d messages are postponed", d.isAccepted, len(d.postponed))
	}
}

func TestCatchUpEndsAfterItsPostponedPacks(t *testing.T) {
	t.Parallel()
	f := newFleetWithoutBases(t, documentCount, 40)
	relayEnd := f.connect(f.tablets[0], f.relay)
	f.runUntil(time.Second, "a value request", func() bool { return relayEnd.peer.deltas.unresolved != nil })
	relayEnd.peer.bytesPerStep = -1
	f.runFor(200 * time.Millisecond)
	if phase := relayEnd.peer.fetch.Phase(); relayEnd.countSent(&wire.CaughtUp{}) != 1 || phase != schedule.PhaseCatchingUp {
		t.Fatalf("phase %v after %d CaughtUp messages, expected a catch-up after one", phase, relayEnd.countSent(&wire.CaughtUp{}))
	}
	relayEnd.peer.bytesPerStep = 0
	f.runUntil(time.Second, "the relay's blocks", f.hasRelayHead)
	if phase := relayEnd.peer.fetch.Phase(); phase != schedule.PhaseFollowing {
		t.Errorf("phase %v, expected the fetch to follow", phase)
	}
}

func TestPackThatStaysUnresolvedComesWholeOnTheNextConnection(t *testing.T) {
	t.Parallel()
	for name, reply := range map[string][]pack.WholeValue{"refusal": {}, "wrong values": make([]pack.WholeValue, 1), "cut": nil} {
		f := newFleetWithoutBases(t, 1, 2)
		tabletEnd := f.connect(f.tablets[0], f.relay).peer
		f.runUntil(time.Second, "a value request", func() bool { return tabletEnd.deltas.unresolved != nil })
		for reply != nil && !tabletEnd.isClosed {
			tabletEnd.receive(&wire.Values{Section: pack.EncodeWholeValues(reply)})
		}
		tabletEnd.close(errors.New("cut"))
		tabletEnd = f.connect(f.tablets[0], f.relay).peer
		f.runUntil(3*time.Second, "the relay's blocks", f.hasRelayHead)
		if count := tabletEnd.countSent(&wire.ValueRequest{}); count > 0 {
			t.Errorf("%s: the next connection has %d value requests, expected none", name, count)
		}
	}
}

func TestUndecodablePackComesWholeOnTheNextConnection(t *testing.T) {
	t.Parallel()
	f := newDeltaFleet(t, 1)
	relayEnd := f.connect(f.tablets[0], f.relay)
	f.runFor(time.Second)
	relayEnd.bytesPerStep = -1
	f.relay.writeDocuments(documentCount, 1)
	isPackFrame := func() bool { return slices.ContainsFunc(relayEnd.sent, wire.IsPackFrame) }
	f.runUntil(time.Second, "a pack", isPackFrame)
	m, err := wire.Decode(relayEnd.sent[slices.IndexFunc(relayEnd.sent, wire.IsPackFrame)])
	requireNoError(t, err)
	start, _ := m.(*wire.PackStart)
	clear(start.Data[start.HeaderSize:])
	relayEnd.peer.receive(start)
	if !errors.Is(relayEnd.peer.err, pack.ErrUnresolvable) {
		t.Fatalf("error %v, expected ErrUnresolvable", relayEnd.peer.err)
	}
	tabletEnd := f.connect(f.tablets[0], f.relay).peer
	f.waitUntilConverged()
	if tabletEnd.deltas.isAccepted {
		t.Error("the next connection accepts compact packs")
	}
}

func TestSecondOfTwoConcurrentEditsHasNoBase(t *testing.T) {
	t.Parallel()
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

func TestBacklogWithoutBasesTakesNoRoundTripPerPack(t *testing.T) {
	t.Parallel()
	for _, packCount := range []int{16, documentCount} {
		f := newFleetWithoutBases(t, documentCount, 0)
		tablet := f.tablets[0]
		f.relay.disableDownloads()
		tabletEnd := f.connect(tablet, f.relay).peer
		f.relay.write("first", 1)
		f.runFor(time.Second)
		tabletEnd.bytesPerStep = -1
		// Each pack has the first edit of one more document.
		for count := 1; count <= packCount; count++ {
			f.relay.writeDocuments(count, 1+count)
			receivedCount := len(tabletEnd.deltas.postponed)
			f.runUntil(3*time.Second, fmt.Sprint("pack ", count), func() bool {
				return count == 1 && tabletEnd.deltas.unresolved != nil || len(tabletEnd.deltas.postponed) > receivedCount
			})
			tabletEnd.peer.receive(&wire.Keepalive{})
		}
		tabletEnd.bytesPerStep = 0
		f.runUntil(time.Minute, "the end of the backlog", func() bool { return tabletEnd.isClosed || f.hasRelayHead() })
		requestCount := tabletEnd.countSent(&wire.ValueRequest{})
		if tabletEnd.isClosed || requestCount == 0 || requestCount > 2 {
			t.Errorf("%d packs took %d value requests and ended the connection with %v, expected 1 or 2 and no error", packCount, requestCount, tabletEnd.err)
		}
	}
}
