package syncer

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/testkit/knownfault"
)

// These tests show bugs of docs/known-issues.md. A failed set-up is still an error.

var expectFailure = knownfault.ExpectFailure

func (n *testNode) markForkedWriter() {
	requireNoError(n.network.t, errors.Join(n.store.MarkForks(store.Forks{{Writer: forkedWriter}}), n.store.Sync()))
}

// The shorter branch has no live version, and the only one of the longer branch that both nodes count loses to a later one.
// So the two states could be those of one history.
func TestKnownFaultWriteIsLostUnderAHiddenFork(t *testing.T) {
	t.Parallel()
	isLive := mergePrunedBranches(t, (*testNode).writeHiddenBranch)
	expectFailure(t, isLive, "a write that nothing has superseded is not live")
}

// The tablet stores the write, and has its delete and its purge only as state.
func TestKnownFaultPurgedValueReturnsOnAnInexactNode(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	tablet.writeBlock(block.Dot{Writer: forkedWriter, Sequence: 1}, 2, "deleted")
	relay.copyLog(tablet)
	relay.deleteKey("deleted")
	network.runPurgers(testTombstoneRetention + time.Minute)
	relay.pruneLog()
	link := network.connect(tablet, relay)
	network.maintainUntil(time.Minute, "the tablet takes the purge", func() bool { return !tablet.hasKey("deleted") })
	link.close(nil)
	tablet.markForkedWriter()
	network.maintainFor(time.Minute)
	expectFailure(t, !tablet.hasKey("deleted"), "a purged key has its deleted value again")
}

// This is TestRebuiltTabletDoesNotReissueAPurgedWrite with a tablet that knows no relay, and first meets a neighbour that lacks its parent block.
func TestKnownFaultReissueRevivesAPurgedValue(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addAuthor()
	relay.writeForeign("parent")
	tablet.copyLog(relay)
	tablet.pruneLog()
	tablet.write("deleted", 1)
	relay.copyBlocks(tablet, store.Range{First: 2, End: 3})
	relay.deleteKey("deleted/0")
	if network.runPurgers(testTombstoneRetention + time.Minute); relay.hasKey("deleted/0") {
		t.Fatal("the relay has not purged the tombstone")
	}
	tablet.restartWithoutIndex()
	network.connect(tablet, network.addNode("neighbor", false))
	tablet.waitUntilReady()
	network.connect(tablet, relay)
	network.converge(time.Minute)
	expectFailure(t, !relay.hasKey("deleted/0"), "a purged key has its deleted value again")
}

// This is TestAdoptionForgetsPrunedBlocksThatThePeerLacks with a final comparison of states. The tablet's write supersedes
// versions of the short branch without descending from their blocks, which the tablet then merges after that write.
func TestKnownFaultOverwrittenVersionReturnsAfterAnAdoption(t *testing.T) {
	t.Parallel()
	keys := []string{"below", "shared", "short/0", "short/1"}
	network := newTestNetwork(t)
	tablet, relay, short := startRefusedAdoption(network)
	tablet.writeBlock(block.Dot{Writer: 3 * forkedWriter, Sequence: 1}, 20, keys...)
	network.maintainUntil(time.Minute, "the tablet adopts the relay's state", func() bool { return !tablet.store.View().IsInexact() })
	relay.copyLog(short)
	network.maintainFor(time.Minute)
	if tablet.store.View().Digest() != relay.store.View().Digest() || !tablet.isMerged(short.readLink(1).Ref()) {
		t.Fatal("expected the tablet to have the relay's heads and the short branch")
	}
	hasStaleConflict := slices.ContainsFunc(keys, func(key string) bool {
		expectedCount := 1
		if key == "shared" {
			expectedCount = 2 // The state merge had dropped the short branch's version, so the write is concurrent with it.
		}
		return len(tablet.listVersions(key)) != expectedCount || !slices.Equal(tablet.listVersions(key), relay.listVersions(key))
	})

	// The workaround of docs/known-issues.md.
	tablet.writeBlock(block.Dot{Writer: 3 * forkedWriter, Sequence: 2}, 21, keys...)
	network.maintainFor(time.Minute)
	tablet.requireStateOf(relay, keys...)
	expectFailure(t, !hasStaleConflict, "an exact node shows an overwritten version as a conflict")
}
