package syncer

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
)

func (n *testNode) restart() {
	n.close()
	n.open()
}

func (n *testNode) countVersions(key string) int {
	versions, err := n.store.FindVersions([]byte(key))
	requireNoError(n.network.t, err)
	return len(versions)
}

// receiveOtherBranch merges 5 blocks of a clone that then leaves the network, since their author could tell the branches apart.
func (n *testNode) receiveOtherBranch() {
	clone := n.network.addNode("clone", false)
	clone.writeAsClone("other-branch", 5)
	n.copyLog(clone)
	n.network.nodes = slices.DeleteFunc(n.network.nodes, func(node *testNode) bool { return node == clone })
}

// The peer's state is the same as if the author were restored, and its write superseded. A disk that is
// known to be restored may hold a branch too, as that of a reverted machine does.
func TestRestartedCloneKeepsAWriteThatLosesToALaterVersion(t *testing.T) {
	t.Parallel()
	for _, isRestored := range []bool{false, true} {
		network := newTestNetwork(t)
		peer, author := network.addNode("peer", true), network.addAuthor()
		author.writeAsClone("own", 1)
		peer.receiveOtherBranch()
		peer.writeForeign("own/0")
		peer.pruneLog()
		if author.restart(); isRestored {
			requireNoError(t, MarkRestored(author.store))
		}
		author.restart()
		network.connect(author, peer)
		network.maintainUntil(time.Minute, "the author's write is confirmed", func() bool { return author.countUnreplicated() == 0 })
		if count := peer.countVersions("own/0"); count != 2 {
			t.Fatalf("isRestored=%t: the write counts as replicated, and the peer has %d versions of its key, expected 2", isRestored, count)
		}
		network.converge(time.Minute, "other-branch/4")
	}
}

// Each branch is confirmed by hash, and the longer one then arrives in a state. Only the author of the shorter one can notice.
func TestAuthorFindsAForkOfConfirmedWrites(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ isRelay, isPruned bool }{{false, true}, {true, true}, {true, false}} {
		network := newTestNetwork(t)
		witness, other, author := network.addNode("witness", test.isRelay), network.addNode("other", false), network.addAuthor()
		author.writeAsClone("own", 2)
		other.receiveOtherBranch()
		other.hideOwnBranch()
		author.restart()
		author.write("later", 1)
		link := network.connect(author, witness)
		network.maintainUntil(time.Minute, "the author's writes are confirmed", func() bool { return author.countUnreplicated() == 0 })
		link.close(nil)
		if test.isPruned {
			witness.pruneLog()
		}
		other.pruneLog()
		network.connect(witness, other)
		network.maintainUntil(time.Minute, "the witness has the other branch", func() bool { return witness.hasKey("other-branch/4") })
		network.connect(author, witness)
		network.maintainUntil(time.Minute, "every node has both branches", func() bool {
			return !slices.ContainsFunc(network.nodes, func(node *testNode) bool { return node.countVersions("own/0") != 2 || !node.hasKey("other-branch/0") })
		})
	}
}

// The outbox keeps 16 confirmed writers, and each restart or failed write draws a new one.
func TestAuthorFindsAForkOfAnEvictedWriter(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	witness, other, author := network.addNode("witness", true), network.addNode("other", false), network.addAuthor()
	author.writeAsClone("own", 2)
	other.receiveOtherBranch()
	other.hideOwnBranch()
	for range 20 {
		author.restart()
		author.write("later", 1)
	}
	link := network.connect(author, witness)
	network.maintainUntil(time.Minute, "the writes are confirmed", func() bool { return author.countUnreplicated() == 0 })
	link.close(nil)
	author.restart()
	witness.pruneLog()
	other.pruneLog()
	network.connect(witness, other)
	network.maintainUntil(time.Minute, "the witness has the other branch", func() bool { return witness.hasKey("other-branch/4") })
	network.connect(author, witness)
	network.maintainUntil(time.Minute, "every node has both branches", func() bool {
		return !slices.ContainsFunc(network.nodes, func(node *testNode) bool { return node.countVersions("own/0") != 2 || !node.hasKey("other-branch/0") })
	})
}

// The original writes on after the backup, and the only peer prunes all of that. No node could prove that a writer has continued.
func TestRestoredBackupIsConfirmed(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	tablet.write("before", 2)
	var archive bytes.Buffer
	backup, err := tablet.store.StartBackup()
	requireNoError(t, err)
	requireNoError(t, errors.Join(backup.WriteArchive(&archive), backup.Close()))
	tablet.write("after", 3)
	network.connect(tablet, relay)
	network.maintainFor(5 * time.Second)
	relay.pruneLog()
	tablet.close()
	requireNoError(t, errors.Join(tablet.fs.RemoveAll("data"), store.Restore(tablet.fs, "data", &archive)))
	tablet.open()
	tablet.SetSeedsTried()
	network.connect(tablet, relay)
	network.converge(time.Minute, "after/2")
	network.maintainUntil(time.Minute, "the tablet's writes are confirmed", func() bool { return tablet.countUnreplicated() == 0 })
	requireSnapshotCount(t, relay, 0)
}

// The salvaged outbox takes the clone's blocks, which merge last, for its own.
func TestBranchOfACloneDoesNotConfirmSalvagedWrites(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addAuthor()
	relay.writeAsClone("other-branch", 2)
	relay.restart()
	tablet.writeAsClone("intact", 1)
	tablet.write("lost", 1)
	tablet.damageLog(2)
	tablet.restartWithRebuild()
	tablet.SetFaults([]block.Hash{tablet.readLink(1).Hash}, false)
	network.connect(tablet, relay)
	tablet.waitUntilReady()
	network.maintainFor(3 * time.Second)
	if isUnreplicated := tablet.countUnreplicated() > 0 && tablet.store.View().Replication.ReplicatedEnd <= 1; !isUnreplicated || relay.hasKey("intact/0") {
		t.Fatalf("IsUnreplicated = %t for a write that the tablet withholds, expected true", isUnreplicated)
	}
	tablet.SetFaults(nil, false)
	network.maintainUntil(time.Minute, "the write is confirmed", func() bool { return relay.hasKey("intact/0") && tablet.countUnreplicated() == 0 })
}

// The peer has recorded the ID of the author's block as pruned, because its count of the other branch covers the dot.
func TestPrunedIDOfAnotherBranchDoesNotConfirmAWrite(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	peer, author := network.addNode("peer", true), network.addAuthor()
	author.writeAsClone("own", 1)
	peer.receiveOtherBranch()
	peer.pruneLog()
	requireNoError(t, peer.store.MarkPruned([]block.ID{author.readLink(1).Ref().ID}))
	author.restart()
	network.connect(author, peer)
	network.maintainUntil(time.Minute, "the author's write is confirmed", func() bool { return author.countUnreplicated() == 0 })
	if !peer.hasKey("own/0") {
		t.Fatal("the write counts as replicated, and the peer lacks its key")
	}
}

// hideOwnBranch writes later, concurrent versions of the keys of the author's branch, so that no comparison of versions shows the fork.
func (n *testNode) hideOwnBranch() {
	n.writeBlock(block.Dot{Writer: 3 * forkedWriter, Sequence: 1}, 1<<45, "own/0", "own/1")
}
