package syncer

import (
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
)

func TestStagedBlockMergesAfterAPruneHasCoveredItsMissingParent(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	relay.writeBlock(block.Dot{Writer: forkedWriter, Sequence: 1}, 2, "parent")
	relay.writeBlock(block.Dot{Writer: 2 * forkedWriter, Sequence: 1}, 3, "child")
	tablet.writeBlock(block.Dot{Writer: forkedWriter, Sequence: 1}, 4, "clone")
	tablet.copyBlocks(relay, store.Range{First: 2, End: 3})
	tablet.pruneLog()
	relay.pruneLog()
	relay.disableDownloads()
	network.connect(tablet, relay)
	network.maintainUntil(time.Minute, "the tablet has both writes of the relay", func() bool { return tablet.hasKey("parent") && tablet.hasKey("child") })
}

// The tablet has merged "child" above a parent that its count covers. The relay has that parent staged, and no node has its parent.
func TestStateCrossesAGapThatThePeerHasSkipped(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	author, relay, tablet := network.addNode("author", false), network.addNode("relay", true), network.addNode("tablet", false)
	author.writeBlock(block.Dot{Writer: 3 * forkedWriter, Sequence: 1}, 2, "absent")
	author.writeBlock(block.Dot{Writer: forkedWriter, Sequence: 1}, 3, "parent")
	author.writeBlock(block.Dot{Writer: 2 * forkedWriter, Sequence: 1}, 4, "child")
	tablet.writeBlock(block.Dot{Writer: forkedWriter, Sequence: 1}, 5, "clone")
	tablet.writeBlock(block.Dot{Writer: forkedWriter, Sequence: 2}, 6, "clone")
	relay.copyLog(tablet)
	tablet.pruneLog()
	tablet.copyBlocks(author, store.Range{First: 3, End: 4})
	relay.copyBlocks(author, store.Range{First: 2, End: 3})
	network.connect(tablet, relay)
	network.maintainUntil(time.Minute, "the relay has the tablet's head", func() bool { return relay.hasKey("child") })
}

// The tablet stores one branch, so the snapshot with the other has raised no count. A child on that branch then arrives as a block.
func TestMissingBlockOfACloneIsCoveredByAMergedState(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	author, tablet := network.addNode("author", false), network.addNode("tablet", false)
	for sequence := uint64(1); sequence <= 2; sequence++ {
		author.writeBlock(block.Dot{Writer: forkedWriter, Sequence: sequence}, 1+sequence, "first")
		tablet.writeBlock(block.Dot{Writer: forkedWriter, Sequence: sequence}, 5+sequence, "second")
	}
	author.writeBlock(block.Dot{Writer: 2 * forkedWriter, Sequence: 1}, 10, "later")
	relay := network.addNodeFromStateWithRole("relay", true, author)
	network.connect(tablet, relay)
	network.maintainUntil(time.Minute, "the tablet has the relay's state", func() bool { return tablet.hasKey("later") })
	tablet.copyBlocks(author, store.Range{First: 2, End: 3})
	network.maintainUntil(time.Minute, "nothing is staged", func() bool { return tablet.store.View().StagedCount == 0 })
}

// Such a head would make the node take the peer's state for a block that the peer has never had.
func TestHeadThatAwaitsItsFsyncIsNotStaged(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	end := network.connect(tablet, relay)
	network.runFor(time.Second)
	tablet.isSyncStalled = true
	relay.write("key", 1)
	network.runUntil(time.Minute, "the tablet has the announcement and the block", func() bool {
		return len(end.peer.lag.unmerged) > 0 && tablet.isStored(relay.store.View().Heads[0].Ref())
	})
	if end.peer.hasStagedHeads() {
		t.Error("hasStagedHeads = true, expected false without a staged block")
	}
}

// The relay has taken over a head that is an ancestor of its other one, from a node whose count hides the block between them.
// The tablet has merged that descendant by the same count, so a walk from its tips passes the head.
func TestHeadThatAWalkSkipsIsRequestedAsMissing(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	author, relay := network.addNode("author", false), network.addNode("relay", true)
	other, tablet := network.addNode("other", false), network.addNode("tablet", false)
	author.writeBlock(block.Dot{Writer: 3 * forkedWriter, Sequence: 1}, 2, "ancestor")
	author.writeBlock(block.Dot{Writer: forkedWriter, Sequence: 1}, 3, "covered")
	author.writeBlock(block.Dot{Writer: 2 * forkedWriter, Sequence: 1}, 4, "child")
	other.writeBranch("long", 5)
	tablet.copyLog(other)
	relay.copyLog(other)
	relay.copyLog(author)
	for _, node := range []*testNode{other, tablet} {
		node.pruneLog()
		node.copyBlocks(author, store.Range{First: 3, End: 4})
	}
	other.copyBlocks(author, store.Range{First: 1, End: 2})
	link := network.connect(other, relay)
	network.maintainUntil(time.Minute, "the relay has three heads", func() bool { return len(relay.store.View().Heads) == 3 })
	link.close(nil)
	network.connect(tablet, relay)
	network.maintainUntil(time.Minute, "the tablet has both writes below the child", func() bool { return tablet.hasKey("ancestor") && tablet.hasKey("covered") })
}
