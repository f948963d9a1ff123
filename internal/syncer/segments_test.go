package syncer

import (
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

const (
	segmentDirectory = "edits"
	segmentBlocks    = 4096
	// sealedRevisionCount revisions of the documents fill three segments, and a few blocks of the fourth.
	sealedRevisionCount = 3*segmentBlocks/documentCount + 1
	// maxEditedWriteBytes is a hundredth of a document.
	maxEditedWriteBytes = 10
)

// newSegmentFleet returns a relay with three sealed segments, and tablets that have the first revision.
func newSegmentFleet(t *testing.T, tabletCount int) *deltaFleet {
	t.Helper()
	f := newDeltaFleet(t, tabletCount)
	for revision := range sealedRevisionCount {
		f.relay.writeDocuments(documentCount, 1+revision)
		if revision%10 == 0 {
			f.step()
		}
	}
	f.step()
	f.relay.sealSegments()
	f.relay.expectSegmentCount(3)
	return f
}

func (n *testNode) sealSegments() {
	for isSealed := true; isSealed; {
		isSealed = n.server.StepEncoder(n.network.t.Context())
	}
}

func (n *testNode) readSegments() map[string]string {
	names, _ := n.fs.List(segmentDirectory) // The first segment creates the directory.
	contents := make(map[string]string)
	for _, name := range names {
		content, err := fileutil.ReadFile(n.fs, n.fs.PathJoin(segmentDirectory, name))
		requireNoError(n.network.t, err)
		contents[name] = string(content)
	}
	return contents
}

func (n *testNode) expectSegmentCount(expected int) {
	n.network.t.Helper()
	if names := slices.Sorted(maps.Keys(n.readSegments())); len(names) != expected {
		n.network.t.Fatalf("the segments are %v, expected %d", names, expected)
	}
}

// catchUp connects a tablet, and returns the mean size of the blocks that it receives.
func (f *deltaFleet) catchUp(tablet *testNode) (bytesPerBlock uint64) {
	f.t.Helper()
	lackingCount := f.relay.store.View().End - tablet.store.View().End
	f.packBytes = 0
	f.connect(tablet, f.relay)
	f.runUntil(10*time.Second, "equal heads", func() bool { return tablet.store.View().Digest() == f.relay.store.View().Digest() })
	return f.packBytes / lackingCount
}

func TestRestartedRelaySendsStoredSegments(t *testing.T) {
	t.Parallel()
	// The 16 packs of the first segment are encoded from its stored edits, and so is the open segment.
	const maxEncodedPackCount = 20
	f := newSegmentFleet(t, 2)
	f.relay.restart()
	for _, tablet := range f.tablets {
		if size := f.catchUp(tablet); size > maxEditedWriteBytes {
			t.Errorf("%s received %d bytes per write, expected at most %d", tablet.name, size, maxEditedWriteBytes)
		}
		expectMissingBases(t, tablet, 0)
	}
	if count, _ := f.relay.CountDeltas(); count > maxEncodedPackCount {
		t.Errorf("%d packs were encoded after the restart, expected at most %d", count, maxEncodedPackCount)
	}
}

func TestStoredSegmentRepeatsNoBlockAcrossCuts(t *testing.T) {
	t.Parallel()
	f := newSegmentFleet(t, 1)
	tablet, receivedCount := f.tablets[0], 0
	lackingCount := int(f.relay.store.View().End - tablet.store.View().End)
	f.onMessage = func(receiver *testEnd, m *Message) {
		if m.fragment != nil && m.fragment.Pack != nil && receiver.node == tablet {
			receivedCount += m.fragment.Pack.Len()
		}
	}
	for tablet.store.View().Digest() != f.relay.store.View().Digest() {
		previousEnd, tabletEnd := tablet.store.View().End, f.connect(tablet, f.relay)
		for _, end := range []*testEnd{tabletEnd, tabletEnd.peer} {
			end.remainingBytes = 10 << 10
		}
		if f.runFor(time.Second); tablet.store.View().End == previousEnd {
			t.Fatalf("a connection of 10 KiB left the tablet at position %d", previousEnd)
		}
	}
	if receivedCount != lackingCount {
		t.Errorf("%d blocks were received, expected %d", receivedCount, lackingCount)
	}
}

func TestUnusableSegmentIsBuiltAgain(t *testing.T) {
	t.Parallel()
	for name, damage := range map[string]func(t *testing.T, content []byte) []byte{
		"flipped bit": func(_ *testing.T, content []byte) []byte { content[len(content)/2] ^= 1; return content },
		"torn":        func(_ *testing.T, content []byte) []byte { return content[:5] },
		"empty":       func(*testing.T, []byte) []byte { return nil },
		"another log": func(t *testing.T, _ []byte) []byte {
			other := newDeltaFleet(t, 0)
			for revision := range sealedRevisionCount {
				other.relay.writeDocuments(documentCount, 1000+revision)
			}
			other.step()
			other.relay.sealSegments()
			contents := other.relay.readSegments()
			return []byte(contents[slices.Sorted(maps.Keys(contents))[1]])
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newSegmentFleet(t, 2)
			intact := f.relay.readSegments()
			name := slices.Sorted(maps.Keys(intact))[1]
			damaged := damage(t, []byte(intact[name]))
			requireNoError(t, fileutil.WriteFile(f.relay.fs, f.relay.fs.PathJoin(segmentDirectory, name), damaged))
			f.relay.restart()
			f.catchUp(f.tablets[0])
			f.relay.sealSegments()
			if f.relay.expectSegmentCount(3); f.relay.readSegments()[name] == string(damaged) {
				t.Errorf("segment %s is still damaged", name)
			}
			if size := f.catchUp(f.tablets[1]); size > maxEditedWriteBytes {
				t.Errorf("%d bytes per write after the repair, expected at most %d", size, maxEditedWriteBytes)
			}
		})
	}
}

func TestDataWithoutGainIsNeverEncoded(t *testing.T) {
	t.Parallel()
	f := newDeltaFleet(t, 1)
	f.relay.writeRandom(2*segmentBlocks, 100)
	f.step()
	f.relay.sealSegments()
	f.catchUp(f.tablets[0])
	f.relay.expectSegmentCount(2)
	for name, content := range f.relay.readSegments() {
		if content != "" {
			t.Errorf("segment %s has %d bytes, expected none", name, len(content))
		}
	}
	if count, _ := f.relay.CountDeltas(); count != 0 {
		t.Errorf("%d packs were encoded, expected none", count)
	}
}

func TestPruningRemovesSegments(t *testing.T) {
	t.Parallel()
	f := newSegmentFleet(t, 0)
	f.relay.pruneLog()
	f.maintainFor(stepInterval)
	f.relay.expectSegmentCount(0)
}

func TestLowSpaceRemovesSegments(t *testing.T) {
	t.Parallel()
	f := newSegmentFleet(t, 0)
	f.relay.setAvailableBytes(uint64(f.relay.store.GetSpace().ReserveBytes * 5 / 4))
	f.maintainFor(stepInterval)
	f.relay.expectSegmentCount(0)

	// Building them again would take the space that their removal has freed.
	f.relay.setAvailableBytes(1 << 39)
	f.relay.sealSegments()
	f.relay.expectSegmentCount(0)
}

func TestSmallEditsArePreferredToState(t *testing.T) {
	t.Parallel()
	f := newSegmentFleet(t, 1)
	f.relay.config.SnapshotMinBytes = sealedRevisionCount * documentCount * maxEditedWriteBytes * 2
	backlog := store.Range{End: f.relay.store.View().End}
	for _, test := range []struct{ isRelay, acceptsDeltas bool }{{false, true}, {false, false}, {true, false}} {
		host := senderHost{f.relay.addEnd(Peer{Name: "peer", IsRelay: test.isRelay}).Session}
		host.sender.HandleDeltas(&wire.Deltas{IsAccepted: test.acceptsDeltas})
		if prefers, _ := host.PrefersSnapshot(backlog); prefers == test.acceptsDeltas {
			t.Errorf("PrefersSnapshot = %v for a peer with %+v, expected state only in place of whole values", prefers, test)
		}
	}
}
