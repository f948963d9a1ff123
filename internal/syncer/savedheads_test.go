package syncer

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/store"
)

type siteAction func(f splitFleet, neighbour, other *testNode)

// awaitsDepartedNeighbour reports whether a wiped tablet stays unready after a short, late connection to a neighbour.
// An unreachable relay keeps it unready until then. Either action may be nil.
func awaitsDepartedNeighbour(t *testing.T, beforeWipe, afterWipe siteAction) bool {
	f := newSplitFleet(t, false)
	neighbour, other := f.addNode("neighbour", false), f.addNode("other", false)
	neighbour.copyLog(f.tablet)
	f.tablet.restartInState(StateReady)
	f.runFor(time.Second)
	f.connect(f.tablet, neighbour)
	if f.runFor(5 * time.Second); beforeWipe != nil {
		beforeWipe(f, neighbour, other)
	}
	f.tablet.replaceDisk(StateJoining)
	f.near.write("unrelated", 4000)
	f.connect(f.tablet, f.near)
	if f.tablet.expectNotReadyFor(10 * time.Second); afterWipe != nil {
		afterWipe(f, neighbour, other)
	}
	f.runFor(time.Second)
	link := f.connect(f.tablet, neighbour)
	link.bytesPerStep = 30
	f.runFor(3 * time.Second)
	link.close(errors.New("cut"))
	f.connect(f.near, f.far)
	f.runFor(40 * time.Second)
	if f.tablet.hasKey("site/2999") {
		t.Fatal("the tablet has site/2999, expected an interrupted transfer")
	}
	return f.tablet.State() != StateReady
}

// receiveAfterOfflineWrites connects the neighbour to relay until it has key. Its own upload stays incomplete.
func (f splitFleet) receiveAfterOfflineWrites(neighbour, relay *testNode, key string) {
	neighbour.write("site", 3000)
	f.runFor(time.Second)
	link := f.connect(neighbour, relay)
	link.peer.bytesPerStep = 100
	f.runUntil(time.Minute, "the neighbour has "+key, func() bool { return neighbour.hasKey(key) })
	link.peer.bytesPerStep = 1
}

// receiveOnlyCopy gives the neighbour a block of a third relay, which is then revoked.
func (f splitFleet) receiveOnlyCopy(neighbour *testNode) {
	relay := f.addNode("third", true)
	relay.write("relayed", 1)
	f.receiveAfterOfflineWrites(neighbour, relay, "relayed/0")
	f.revoked = []string{relay.name}
}

func TestLateNeighbourIsAwaitedOnlyForBlocksThatMayHaveBeenShown(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		isAwaited             bool
		beforeWipe, afterWipe siteAction
	}{
		"offline writes": {afterWipe: func(_ splitFleet, neighbour, _ *testNode) { neighbour.write("site", 3000) }},
		"sent writes": {isAwaited: true, beforeWipe: func(f splitFleet, neighbour, _ *testNode) {
			neighbour.write("site", 3000)
			f.runFor(3 * time.Second)
		}},
		"writes beside another peer": {isAwaited: true, beforeWipe: func(f splitFleet, neighbour, other *testNode) {
			f.connect(neighbour, other)
			neighbour.write("site", 3000)
		}},
		"merge after the disconnect": {afterWipe: func(_ splitFleet, neighbour, other *testNode) {
			other.write("site", 3000)
			neighbour.copyLog(other)
		}},
		"blocks that the tablet has": {afterWipe: func(f splitFleet, neighbour, _ *testNode) {
			f.receiveAfterOfflineWrites(neighbour, f.near, "unrelated/0")
		}},
		"write after blocks that the tablet has": {afterWipe: func(f splitFleet, neighbour, _ *testNode) {
			f.receiveAfterOfflineWrites(neighbour, f.near, "unrelated/0")
			neighbour.write("later", 2)
		}},
		"blocks from a relay": {isAwaited: true, afterWipe: func(f splitFleet, neighbour, _ *testNode) {
			f.receiveOnlyCopy(neighbour)
		}},
		"write after blocks from a relay": {isAwaited: true, afterWipe: func(f splitFleet, neighbour, _ *testNode) {
			f.receiveOnlyCopy(neighbour)
			neighbour.write("later", 2)
		}},
		"more linked heads than the store keeps": {isAwaited: true, afterWipe: func(f splitFleet, neighbour, _ *testNode) {
			f.receiveOnlyCopy(neighbour)
			for position := range uint64(300) {
				neighbour.copyBlocks(f.near, store.Range{First: position, End: position + 1})
				neighbour.write("later", 1)
			}
		}},
		"blocks from another tablet": {afterWipe: func(f splitFleet, neighbour, other *testNode) {
			other.write("site", 3000)
			f.connect(neighbour, other)
			f.runUntil(5*time.Second, "the neighbour has the blocks", func() bool { return neighbour.hasKey("site/2999") })
		}},
	} {
		t.Run(name, func(t *testing.T) {
			if isAwaited := awaitsDepartedNeighbour(t, test.beforeWipe, test.afterWipe); isAwaited != test.isAwaited {
				t.Errorf("isAwaited = %t, expected %t", isAwaited, test.isAwaited)
			}
		})
	}
}

func TestOfflineWritesOfARestartedNeighbourAreNotAwaited(t *testing.T) {
	t.Parallel()
	isAwaited := awaitsDepartedNeighbour(t, nil, func(_ splitFleet, neighbour, _ *testNode) {
		neighbour.write("site", 3000)
		neighbour.restartInState(StateReady)
	})
	if isAwaited {
		t.Error("the tablet waits for writes that it cannot have shown")
	}
}

func TestOfflineWritesThatLinkManyHeadsAreNotAwaited(t *testing.T) {
	t.Parallel()
	// Each write links 22 heads that the tablet has.
	isAwaitedAfterWrites := func(writeCount int) bool {
		return awaitsDepartedNeighbour(t, nil, func(f splitFleet, neighbour, _ *testNode) {
			f.receiveAfterOfflineWrites(neighbour, f.near, "unrelated/0")
			for writeIndex := range writeCount {
				for headIndex := range 22 {
					writer := f.addNode(fmt.Sprintf("writer-%d-%d", writeIndex, headIndex), false)
					writer.write(writer.name, 1)
					f.near.copyLog(writer)
					neighbour.copyLog(writer)
				}
				neighbour.write("later", 1)
			}
		})
	}
	if isAwaitedAfterWrites(2) || isAwaitedAfterWrites(3) {
		t.Error("the tablet waits for writes that it cannot have shown")
	}
}
