package syncer

import (
	"slices"
	"testing"
	"time"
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

// No peer has the hashes that would tell the image from a clone. The name of its version shows that the original has superseded it.
func TestImageOfARunningNodeConvergesWithoutAConflict(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	sender, image := network.addNode("sender", false), network.addAuthor()
	image.writeAsClone("key", 2)
	network.copyFromRemovedNode(writeContinuation, sender)
	sender.pruneLog()
	image.restart()
	network.connect(image, sender)
	network.converge(time.Minute, "key/4")
	network.maintainFor(time.Minute)
	if image.requireStateOf(sender, "key/0", "key/1", "key/4"); image.countVersions("key/0") != 1 {
		t.Errorf("key/0 has the versions %v, expected 1", image.listVersions("key/0"))
	}
	requireSnapshotCount(t, sender, 0)
}
