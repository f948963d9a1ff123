package syncer

import (
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
)

// copyFromRemovedNode gives each of receivers the blocks that write adds to a node that then leaves the network.
func (n *testNetwork) copyFromRemovedNode(write func(*testNode), receivers ...*testNode) {
	source := n.addNode("removed", false)
	write(source)
	for _, receiver := range receivers {
		receiver.copyLog(source)
	}
	n.nodes = slices.DeleteFunc(n.nodes, func(node *testNode) bool { return node == source })
}

// writeContinuation writes the 2 blocks of an image, 3 more of the same writer, and a block that supersedes key/0.
func writeContinuation(original *testNode) {
	original.writeAsClone("key", 5)
	original.writeForeign("key/0")
}

// No peer has met the image, so none reports the rollback. The relay has the hashes, and withholds the blocks and its state.
func TestAnotherPeerProvesThatAnImageHasNotForked(t *testing.T) {
	t.Parallel()
	for _, isDirect := range []bool{true, false} {
		network := newTestNetwork(t)
		relay, sender, image := network.addNode("relay", true), network.addNode("sender", false), network.addAuthor()
		image.writeAsClone("key", 2)
		network.copyFromRemovedNode(writeContinuation, relay, sender)
		sender.pruneLog()
		relay.SetFaults([]block.Hash{relay.readLink(3).Hash}, true)
		image.restart()
		if network.connect(image, sender); isDirect {
			network.connect(image, relay)
		} else {
			network.connect(sender, relay)
		}
		network.converge(time.Minute, "key/4")
		for _, node := range network.nodes {
			if forks, count := node.store.View().Forks, node.countVersions("key/0"); len(forks) > 0 || count != 1 {
				t.Errorf("isDirect=%t: %s has the forks %v and %d versions of key/0, expected none and 1", isDirect, node.name, forks, count)
			}
		}
		requireSnapshotCount(t, image, 1)
		requireSnapshotCount(t, sender, 0)
	}
}

// The relay has the author's last block by hash, or counts more blocks of its writer. Neither alone proves a continuation.
func TestCloneKeepsItsWriteWithoutAProofOfContinuation(t *testing.T) {
	t.Parallel()
	for _, hasOtherBranch := range []bool{false, true} {
		network := newTestNetwork(t)
		relay, sender, author := network.addNode("relay", true), network.addNode("sender", false), network.addAuthor()
		author.writeAsClone("own", 1)
		sender.receiveOtherBranch()
		sender.writeForeign("own/0")
		if hasOtherBranch {
			relay.copyLog(sender)
		} else {
			relay.copyLog(author)
		}
		last := author.readLink(1).Ref()
		if isProven, err := relay.store.HasSuccessorByHash(last); isProven || err != nil {
			t.Fatalf("hasOtherBranch=%t: HasSuccessorByHash = %t, %v, expected false", hasOtherBranch, isProven, err)
		}
		sender.pruneLog()
		relay.pruneLog()
		author.restart()
		network.connect(author, sender)
		network.connect(author, relay)
		network.maintainUntil(time.Minute, "every node has both branches and both versions", func() bool {
			return !slices.ContainsFunc(network.nodes, func(node *testNode) bool {
				return node.countVersions("own/0") != 2 || !node.hasKey("other-branch/0")
			})
		})
	}
}

// Without any peer that has the hashes, an image looks like the clone of TestRestartedCloneKeepsAWriteThatLosesToALaterVersion.
func TestImageWithoutAProofMarksAForkAndConverges(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	sender, image := network.addNode("sender", false), network.addAuthor()
	image.writeAsClone("key", 2)
	network.copyFromRemovedNode(writeContinuation, sender)
	sender.pruneLog()
	image.restart()
	network.connect(image, sender)
	network.converge(time.Minute, "key/4")
	if forks := image.store.View().Forks; len(forks) != 1 {
		t.Errorf("forks = %v, expected one", forks)
	}
}
