package syncer

import (
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/readiness"
	"github.com/norvane/dagkv/internal/store"
)

// The peer claims the tablet's head because its count of the other branch covers that dot, and lacks the head's parent.
func TestHiddenForkDropsNoVersionOfAnotherWriter(t *testing.T) {
	t.Parallel()
	for _, peerKnowsWriter := range []bool{false, true} {
		network := newTestNetwork(t)
		tablet, peer := network.addNode("tablet", false), network.addNode("peer", false)
		if tablet.writeBlock(block.Dot{Writer: 2 * forkedWriter, Sequence: 1}, 1, "first"); peerKnowsWriter {
			peer.copyLog(tablet)
		}
		tablet.writeBlock(block.Dot{Writer: 2 * forkedWriter, Sequence: 2}, 2, "shared")
		tablet.writeBlock(block.Dot{Writer: forkedWriter, Sequence: 1}, 3, addCommonKeys("short")...)
		peer.writeBranch("long", 5)
		peer.write("later", 1)
		peer.pruneLog()
		network.connect(tablet, peer)
		network.maintainUntil(time.Minute, "the tablet has the long branch", func() bool { return tablet.hasKey("long/4") })
		if versions := tablet.listVersions("shared"); len(versions) != 2 {
			t.Errorf("with peerKnowsWriter = %t the key has the versions %v, expected one of each writer", peerKnowsWriter, versions)
		}
	}
}

// If the state merge dropped the tablet's head, the next write would supersede a version without descending from its block.
// A node that merges that write first would then keep the version, and one that merges it second would not.
func TestStateMergeKeepsABranchAboveABlockThatThePeerLacks(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	tablet, peer, relay := network.addNode("tablet", false), network.addNode("peer", false), network.addNode("relay", true)
	tablet.writeBlock(block.Dot{Writer: 2 * forkedWriter, Sequence: 1}, 2, "below/0")
	tablet.writeBlock(block.Dot{Writer: forkedWriter, Sequence: 1}, 3, addCommonKeys("short")...)
	for sequence := uint64(1); sequence <= 5; sequence++ {
		peer.writeBlock(block.Dot{Writer: forkedWriter, Sequence: sequence}, 10+sequence, addCommonKeys("long")...)
	}
	peer.write("later", 1)
	relay.copyLog(peer)
	peer.pruneLog()
	network.connect(tablet, peer)
	network.maintainUntil(time.Minute, "the tablet has the long branch", func() bool { return tablet.hasKey("long") })
	if !tablet.hasKey("short") {
		t.Error("the tablet lacks the write of the short branch")
	}
	tablet.write("below", 1)
	relay.copyLog(tablet)
	network.connect(tablet, relay)
	network.maintainUntil(time.Minute, "the relay has the short branch", func() bool { return relay.hasKey("short") })
	network.maintainFor(time.Minute)
	if versions := relay.listVersions("below/0"); len(versions) != 1 {
		t.Errorf("the relay has the versions %v, expected only the tablet's last write", versions)
	}
}

// A peer has confirmed the author's branch, which the author has then pruned. Another peer counts fewer blocks, of the other branch.
// A rebuild before the pruning merges the author's blocks again, so it leaves their hashes in the index.
func TestAuthorVerifiesALowerCountOfItsPrunedWrites(t *testing.T) {
	t.Parallel()
	t.Run("intact", func(t *testing.T) { verifyLowerCount(t, false) })
	t.Run("rebuilt", func(t *testing.T) { verifyLowerCount(t, true) })
}

func verifyLowerCount(t *testing.T, isRebuilt bool) {
	network := newTestNetwork(t)
	witness, peer, author := network.addNode("witness", true), network.addNode("peer", false), network.addAuthor()
	if author.writeAsClone("own", 8); isRebuilt {
		author.restartWithRebuild()
	}
	link := network.connect(author, witness)
	network.maintainUntil(time.Minute, "the author's writes are confirmed", func() bool { return author.countUnreplicated() == 0 })
	author.waitUntilReady()
	link.close(nil)
	author.pruneLog()
	peer.receiveOtherBranch()
	// A live version of the last blocks of that branch would show the fork without the author's hashes.
	peer.writeBlock(block.Dot{Writer: 3 * forkedWriter, Sequence: 1}, 1<<45, "other-branch/1", "other-branch/2", "other-branch/3", "other-branch/4")
	peer.writeForeign("own/0")
	peer.pruneLog()
	network.connect(author, peer)
	network.maintainUntil(time.Minute, "both nodes have both branches", func() bool {
		return author.hasKey("other-branch/0") && peer.hasKey("own/1") && peer.countVersions("own/0") == 2 && author.countVersions("own/0") == 2
	})
}

// The rebuilt tablet takes a state whose count of the other branch covers its own writes.
func TestForkedOrphansSurviveARebuild(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addAuthor()
	relay.writeForeign("parent")
	tablet.copyLog(relay)
	tablet.pruneLog()
	tablet.writeAsClone("own", 3)
	relay.receiveOtherBranch()
	relay.pruneLog()
	tablet.restartWithoutIndex()
	network.connect(tablet, relay)
	tablet.waitUntilReady()
	network.maintainFor(time.Minute)
	tablet.requireLoss(store.Loss{})
	if relay.requireStateOf(tablet, "own/0", "own/2", "other-branch/4"); tablet.countVersions("own/2") != 1 {
		t.Errorf("own/2 has %d versions, expected 1", tablet.countVersions("own/2"))
	}
}

// Both nodes have pruned their branch, and neither author is in reach. The peer counts the tablet's block, and has only an earlier version.
func TestEarlierVersionOfAPeerShowsAFork(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	tablet, peer := network.addNode("tablet", false), network.addNode("peer", false)
	tablet.writeBlock(block.Dot{Writer: forkedWriter, Sequence: 1}, 100, "shared")
	winner := tablet.listVersions("shared")[0]
	for sequence := uint64(1); sequence <= 10; sequence++ {
		peer.writeBlock(block.Dot{Writer: forkedWriter, Sequence: sequence}, 10+sequence, "long", "shared")
	}
	for sequence := uint64(2); sequence <= 6; sequence++ {
		tablet.writeBlock(block.Dot{Writer: forkedWriter, Sequence: sequence}, 100+sequence, addCommonKeys()...)
	}
	peer.writeBlock(block.Dot{Writer: forkedWriter, Sequence: 11}, 200, addCommonKeys()...)
	tablet.pruneLog()
	peer.pruneLog()
	network.connect(tablet, peer)
	network.maintainFor(time.Minute)
	if tablet.requireStateOf(peer, "long", "shared"); !slices.Contains(peer.listVersions("shared"), winner) {
		t.Errorf("the key has the versions %v, expected the winner %v among them", peer.listVersions("shared"), winner)
	}
}

// The relay takes the tablet's head for merged, since it has pruned a longer branch of that writer. It still lacks the head's parent.
func TestNodeIsBehindWhileItLacksABlockOfAPeersHole(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	tablet.writeBlock(block.Dot{Writer: 2 * forkedWriter, Sequence: 1}, 2, "below")
	tablet.pruneLog()
	tablet.writeBlock(block.Dot{Writer: forkedWriter, Sequence: 1}, 3, "short")
	relay.disableDownloads()
	tablet.disableDownloads()
	network.connect(tablet, relay)
	network.maintainUntil(time.Minute, "a fetch ends at the hole", func() bool { return len(relay.gaps.records) > 0 })
	relay.writeBranch("long", 5)
	relay.pruneLog()
	if network.maintainFor(2 * readiness.MaxInFlightAge); relay.hasKey("below") {
		t.Fatal("the relay has the tablet's state, expected that downloads are disabled")
	}
	if download, _ := relay.GetBacklogs(network.now); download.IsInFlight() {
		t.Errorf("the relay has the backlog %+v, expected one beyond the bounds of current", download)
	}
}

// writeLongBranch writes "key" in the first of five blocks of forkedWriter, and "long" in the others. It returns the version of "key".
func (n *testNode) writeLongBranch() block.Version { return n.writeLongBranchOf("key") }

// writeLongBranchOf is writeLongBranch with firstKey in place of "key".
func (n *testNode) writeLongBranchOf(firstKey string) block.Version {
	for index, key := range []string{firstKey, "long", "long", "long", "long"} {
		n.writeBlock(block.Dot{Writer: forkedWriter, Sequence: uint64(index + 1)}, uint64(index+2), key)
	}
	return n.listVersions(firstKey)[0]
}

// writeHiddenBranch writes a shorter branch than writeLongBranch. After a later write of "key", no state shows their fork.
func (n *testNode) writeHiddenBranch() {
	n.writeBlock(block.Dot{Writer: forkedWriter, Sequence: 1}, 1, "key")
	n.writeBlock(block.Dot{Writer: forkedWriter, Sequence: 2}, 3, "key")
}

// writeLosingBranch is writeHiddenBranch with a live version in its first block, which loses to that of writeLongBranch.
func (n *testNode) writeLosingBranch() {
	n.writeBlock(block.Dot{Writer: forkedWriter, Sequence: 1}, 2, "long")
	n.writeBlock(block.Dot{Writer: forkedWriter, Sequence: 2}, 3, "key")
}

// mergePrunedBranches reports whether a write of the longer branch stays live. The relay and the tablet have each pruned one branch.
func mergePrunedBranches(t *testing.T, writeShortBranch func(tablet *testNode)) (isLive bool) {
	network := newTestNetwork(t)
	author, relay, tablet := network.addNode("author", false), network.addNode("relay", true), network.addNode("tablet", false)
	version := author.writeLongBranch()
	relay.copyLog(author)
	writeShortBranch(tablet)
	tablet.writeBlock(block.Dot{Writer: 2 * forkedWriter, Sequence: 1}, 20, "key")
	relay.pruneLog()
	tablet.pruneLog()
	link := network.connect(relay, tablet)
	network.maintainUntil(time.Minute, "the relay takes the tablet's state", func() bool { return isInstalled(relay.Status(0)) })
	link.close(nil)
	network.connect(author, relay)
	network.maintainUntil(time.Minute, "the author takes the relay's state", func() bool { return isInstalled(author.Status(0)) })
	author.pruneLog()
	network.connect(tablet, relay)
	network.maintainFor(time.Minute)
	return slices.Contains(relay.listVersions("key"), version)
}

func TestMergeOfTwoPrunedBranchesLosesNoWrite(t *testing.T) {
	t.Parallel()
	if !mergePrunedBranches(t, func(tablet *testNode) { tablet.writeBranch("short", 2) }) {
		t.Error("a write that nothing has superseded is not live")
	}
}

// Every version of the shorter branch loses to a later one on the other node. Both nodes have a live version of their first block.
func TestBranchWithoutAWinnerLosesNoWrite(t *testing.T) {
	t.Parallel()
	if !mergePrunedBranches(t, (*testNode).writeLosingBranch) {
		t.Error("a write that nothing has superseded is not live")
	}
}

// The shorter branch has no live version, and the only one of the longer branch that both nodes count loses to a later one.
func TestNoWriteIsLostUnderAHiddenFork(t *testing.T) {
	t.Parallel()
	if !mergePrunedBranches(t, (*testNode).writeHiddenBranch) {
		t.Error("a write that nothing has superseded is not live")
	}
}

// Both nodes have pruned their branch, and only the receiver downloads. It must reach the state of a node that merges every block.
func TestStatesOfTwoPrunedBranchesJoinLikeTheirBlocks(t *testing.T) {
	t.Parallel()
	writeForked := func(n *testNode, sequence, timeMillis uint64, key string) {
		n.writeBlock(block.Dot{Writer: forkedWriter, Sequence: sequence}, timeMillis, key)
	}
	for name, writeBranches := range map[string]func(receiver, sender *testNode){
		"the sender lacks a version that it counts": func(receiver, sender *testNode) {
			writeForked(receiver, 1, 2, "key")
			writeForked(receiver, 2, 3, "short")
			sender.writeLongBranch()
			receiver.writeBlock(block.Dot{Writer: 3 * forkedWriter, Sequence: 1}, 10, "key")
		},
		"the receiver lacks a version that it counts": func(receiver, sender *testNode) {
			receiver.writeLongBranch()
			writeForked(sender, 1, 2, "key")
			writeForked(sender, 2, 3, "short")
		},
		"only the receiver's longer branch has a live version": func(receiver, sender *testNode) {
			receiver.writeLongBranchOf("unseen")
			sender.writeHiddenBranch()
		},
		"only the sender's longer branch has a live version": func(receiver, sender *testNode) {
			receiver.writeHiddenBranch()
			receiver.writeBlock(block.Dot{Writer: 3 * forkedWriter, Sequence: 1}, 10, "key")
			sender.writeLongBranchOf("unseen")
		},
		"two losing versions have one dot": func(receiver, sender *testNode) {
			receiver.writeLosingBranch()
			receiver.writeBlock(block.Dot{Writer: 3 * forkedWriter, Sequence: 1}, 10, "key", "conflict")
			sender.writeLongBranchOf("conflict")
		},
		"a losing version has the dot of the sender's last block": func(receiver, sender *testNode) {
			for index, key := range []string{"long", "key", "long"} {
				writeForked(receiver, uint64(index+1), uint64(index+2), key)
			}
			sender.writeHiddenBranch()
		},
		"the receiver counts the only version that can have superseded its own": func(receiver, sender *testNode) {
			concurrent := receiver.network.addNode("concurrent", false)
			concurrent.writeBlock(block.Dot{Writer: 3 * forkedWriter, Sequence: 1}, 10, "conflict")
			for index, key := range []string{"conflict", "long", "long"} {
				writeForked(receiver, uint64(index+1), uint64(index+2), key)
			}
			receiver.copyLog(concurrent)
			writeForked(sender, 1, 5, "conflict")
			writeForked(sender, 2, 6, "conflict")
		},
	} {
		t.Run(name, func(t *testing.T) {
			network := newTestNetwork(t)
			receiver, sender := network.addNode("receiver", false), network.addNode("sender", false)
			writeBranches(receiver, sender)
			sender.writeBlock(block.Dot{Writer: 2 * forkedWriter, Sequence: 1}, 20, "key")
			expected := network.addNode("expected", false)
			expected.copyLog(receiver)
			expected.copyLog(sender)
			receiver.pruneLog()
			sender.pruneLog()
			sender.disableDownloads()
			network.connect(receiver, sender)
			network.maintainUntil(time.Minute, "the receiver takes the sender's state", func() bool { return isInstalled(receiver.Status(0)) })
			network.maintainFor(time.Minute)
			for _, key := range []string{"key", "long", "short", "unseen", "conflict"} {
				if versions := receiver.listVersions(key); !slices.Equal(versions, expected.listVersions(key)) {
					t.Errorf("key %q has the versions %v, expected %v", key, versions, expected.listVersions(key))
				}
			}
		})
	}
}

// The write may supersede versions without descending from their blocks.
func TestWriteAfterAMergeOfPrunedBranchesLeavesNoConflict(t *testing.T) {
	t.Parallel()
	keys := []string{"below", "shared", "short/0", "short/1"}
	network := newTestNetwork(t)
	tablet, long, short := network.addNode("tablet", false), network.addNode("long", false), network.addNode("short", false)
	relay := network.addNode("relay", true)
	for sequence := uint64(1); sequence <= 5; sequence++ {
		long.writeBlock(block.Dot{Writer: forkedWriter, Sequence: sequence}, 10+sequence, "long/4", "shared")
	}
	short.writeBlock(block.Dot{Writer: 2 * forkedWriter, Sequence: 1}, 5, "below")
	short.writeBlock(block.Dot{Writer: forkedWriter, Sequence: 1}, 10, "short/0", "shared")
	short.writeBlock(block.Dot{Writer: forkedWriter, Sequence: 2}, 11, "short/1", "shared")
	tablet.copyLog(short)
	relay.copyLog(long)
	long.pruneLog()
	tablet.pruneLog()
	link := network.connect(tablet, long)
	network.maintainUntil(time.Minute, "the tablet has the long branch", func() bool { return tablet.hasKey("long/4") })
	link.close(nil)
	tablet.pruneLog()
	network.connect(tablet, relay)
	network.maintainFor(time.Minute)
	tablet.writeBlock(block.Dot{Writer: 3 * forkedWriter, Sequence: 1}, 20, keys...)
	network.maintainFor(time.Minute)
	network.connect(short, relay)
	network.maintainFor(time.Minute)
	for _, node := range []*testNode{tablet, relay, short} {
		node.requireStateOf(relay, keys...)
		if index := slices.IndexFunc(keys, func(key string) bool { return len(node.listVersions(key)) != 1 }); index >= 0 {
			t.Errorf("%s has the versions %v of key %q, expected one", node.name, node.listVersions(keys[index]), keys[index])
		}
	}
}
