package syncer

import (
	"errors"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/wire"
)

// uploadFleet has a tablet that has received its relay's dictionary.
type uploadFleet struct {
	*deltaFleet
	tablet   *testNode
	relayEnd *testEnd
	// uploadedBytes counts the packs that the relay has received.
	uploadedBytes uint64
}

func newUploadFleet(t *testing.T) *uploadFleet {
	t.Helper()
	const revisionCount = 30
	f := &uploadFleet{deltaFleet: newDeltaFleet(t, 1)}
	f.relay.close()
	f.relay.dictionaryEditBytes = 1 << 10
	f.relay.open()
	f.tablet = f.tablets[0]
	f.relayEnd = f.connect(f.tablet, f.relay)
	f.runFor(time.Second)
	for revision := range revisionCount {
		f.relay.writeDocuments(documentCount, 1+revision)
		f.waitUntilConverged()
	}
	f.onMessage = func(receiver *testEnd, m *Message) {
		if m.fragment != nil && receiver.node.isRelay {
			f.uploadedBytes += m.fragment.FrameSize
		}
	}
	return f
}

func TestTabletUploadsEdits(t *testing.T) {
	t.Parallel()
	const writeCount, maxBytesPerWrite = 10, 100
	f := newUploadFleet(t)
	for revision := range writeCount {
		f.tablet.writeDocuments(1, 100+revision)
		f.waitUntilConverged()
	}
	if mean := f.uploadedBytes / writeCount; mean > maxBytesPerWrite || f.relayEnd.isClosed {
		t.Errorf("%d bytes per write and error %v, expected at most %d and none", mean, f.relayEnd.err, maxBytesPerWrite)
	}
	expectMissingBases(t, f.relay, 0)
}

// dropBase makes the relay lose the base of the tablet's next write, through a concurrent edit that does not reach the tablet yet.
func (f *uploadFleet) dropBase() {
	f.relayEnd.bytesPerStep = -1
	f.relay.writeDocuments(1, 100)
	f.step()
	f.relay.pruneLog()
	f.tablet.writeDocuments(1, 101)
	f.runUntil(time.Second, "a value request", func() bool { return f.relayEnd.deltas.unresolved != nil })
}

func TestRelayRequestsTheValueOfAnUploadWithoutABase(t *testing.T) {
	t.Parallel()
	f := newUploadFleet(t)
	f.dropBase()
	f.tablet.writeDocuments(2, 102)
	f.runFor(200 * time.Millisecond)
	if count := f.tablet.store.View().Replication.UnreplicatedCount; count != 3 {
		t.Errorf("%d blocks are unreplicated before the value has arrived, expected 3", count)
	}
	f.relayEnd.bytesPerStep = 0
	f.runUntil(3*time.Second, "the confirmation", func() bool { return f.tablet.store.View().Replication.UnreplicatedCount == 0 })
	if expectMissingBases(t, f.relay, 1); f.relayEnd.isClosed {
		t.Errorf("the connection has ended with %v", f.relayEnd.err)
	}
}

func TestUnresolvedUploadComesWholeOnTheNextConnection(t *testing.T) {
	t.Parallel()
	f := newUploadFleet(t)
	f.dropBase()
	head := f.tablet.store.View().Heads[0].Ref()
	f.relayEnd.close(errors.New("cut"))
	relayEnd := f.connect(f.tablet, f.relay)
	f.runUntil(3*time.Second, "the tablet's block", func() bool { return f.relay.isMerged(head) })
	if count := relayEnd.countSent(&wire.ValueRequest{}); count > 0 {
		t.Errorf("the next connection has %d value requests, expected none", count)
	}
}
