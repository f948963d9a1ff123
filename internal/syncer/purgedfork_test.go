package syncer

import (
	"cmp"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/journal"
	"github.com/norvane/dagkv/internal/purgeproof/purgeprooftest"
	"github.com/norvane/dagkv/internal/store"
)

// purgeKey deletes key, and purges its tombstone.
func (n *testNode) purgeKey(key string) {
	n.deleteKey(key)
	operations := []store.Operation{{Key: []byte(key), Deleted: true, Purged: true}}
	requireNoError(n.network.t, n.store.Write(&store.Write{Author: n.name, Now: time.UnixMilli(101), Operations: operations, PurgeSigner: purgeprooftest.Signer{IsRelay: true}}))
}

// mergePurgedBranches reports whether the receiver has the writes of both branches of a fork after it has merged the sender's state.
// Each has pruned one branch. distributePurge passes on the log of purger, which is concurrent with both.
func mergePurgedBranches(t *testing.T, hasLongBranch bool, distributePurge func(purger, receiver, sender *testNode)) bool {
	network := newTestNetwork(t)
	purger, receiver, sender := network.addNode("purger", true), network.addNode("receiver", false), network.addNode("sender", false)
	long, short := sender, receiver
	if hasLongBranch {
		long, short = receiver, sender
	}
	version := long.writeLongBranch()
	short.writeBlock(block.Dot{Writer: forkedWriter, Sequence: 1}, 2, "short")
	short.writeBlock(block.Dot{Writer: forkedWriter, Sequence: 2}, 3, "short")
	sender.writeBlock(block.Dot{Writer: 2 * forkedWriter, Sequence: 1}, 20, "later")
	write := store.Write{Author: purger.name, Now: time.UnixMilli(100), Operations: []store.Operation{{Key: []byte("purged"), Deleted: true}}}
	purge := write
	purge.Operations, purge.PurgeSigner = []store.Operation{{Key: []byte("purged"), Deleted: true, Purged: true}}, purgeprooftest.Signer{IsRelay: true}
	requireNoError(t, purger.store.Write(&write))
	requireNoError(t, purger.store.Write(&purge))
	distributePurge(purger, receiver, sender)
	receiver.pruneLog()
	sender.pruneLog()
	sender.disableDownloads()
	network.connect(receiver, sender)
	network.maintainUntil(time.Minute, "the receiver takes the sender's state", func() bool { return receiver.hasKey("later") })
	network.maintainFor(10 * time.Second)
	return receiver.hasKey("short") && slices.Contains(receiver.listVersions("key"), version)
}

func TestSharedPurgeHidesNoFork(t *testing.T) {
	t.Parallel()
	for name, takePurge := range map[string]func(receiver, purger *testNode){"block": (*testNode).copyLog, "state": (*testNode).takeStateOf} {
		for _, hasLongBranch := range []bool{false, true} {
			if !mergePurgedBranches(t, hasLongBranch, func(purger, receiver, sender *testNode) {
				takePurge(receiver, purger)
				takePurge(sender, purger)
			}) {
				t.Errorf("with the purge in a %s and hasLongBranch = %t, the receiver lacks a write", name, hasLongBranch)
			}
		}
	}
}

// The prune collects the marker. Both branches precede the tombstone, and a live version shows the fork.
func TestUnsharedPurgeHidesNoFork(t *testing.T) {
	t.Parallel()
	for name, distributePurge := range map[string]func(purger, receiver, sender *testNode){
		"receiver": func(purger, receiver, _ *testNode) { receiver.copyLog(purger) },
		"sender":   func(purger, _, sender *testNode) { sender.copyLog(purger) },
	} {
		for _, hasLongBranch := range []bool{false, true} {
			if !mergePurgedBranches(t, hasLongBranch, distributePurge) {
				t.Errorf("with a purge on the %s and hasLongBranch = %t, the receiver lacks a write", name, hasLongBranch)
			}
		}
	}
}

// collectPurge purges a tombstone with the time 100, prunes the log, and waits until the marker is collected.
func (n *testNode) collectPurge() {
	n.purgeKey("purged")
	n.pruneLog()
	n.network.maintainUntil(time.Minute, "the purger collects the marker", func() bool { return n.store.View().Purges.CollectedEnd > 0 })
}

// mergeCollectedPurge reports whether the write of the shorter branch, at writeTime, is live on the receiver after a state merge.
// The longer branch has no live version that both nodes count, and only its node has the purge.
func mergeCollectedPurge(t *testing.T, writeTime uint64, hasLongBranch bool) bool {
	network := newTestNetwork(t)
	purger, long, short := network.addNode("purger", false), network.addNode("long", false), network.addNode("short", false)
	short.writeBlock(block.Dot{Writer: forkedWriter, Sequence: 1}, writeTime, "short")
	short.writeBlock(block.Dot{Writer: 2 * forkedWriter, Sequence: 1}, 20, "later")
	short.pruneLog()
	purger.writeOverwrittenBranch()
	purger.collectPurge()
	// The time limit must pass through a snapshot and a restart.
	link := network.connect(long, purger)
	network.maintainUntil(time.Minute, "the node takes the purger's state", func() bool { return isInstalled(long.Status(0)) })
	link.close(nil)
	long.close()
	long.open()
	receiver, sender := short, long
	if hasLongBranch {
		receiver, sender = long, short
	}
	sender.disableDownloads()
	network.connect(receiver, sender)
	network.maintainUntil(time.Minute, "the receiver takes the sender's state", func() bool { return receiver.hasKey("long/4") && receiver.hasKey("later") })
	network.maintainFor(10 * time.Second)
	return receiver.hasKey("short")
}

// The purger's branch has no live version that both nodes count. The other branch's is later than the purged tombstone.
func TestCollectedPurgeHidesNoLaterFork(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	receiver, sender := network.addNode("receiver", false), network.addNode("sender", false)
	receiver.writeBlock(block.Dot{Writer: forkedWriter, Sequence: 1}, 1000, "short")
	sender.writeOverwrittenBranch()
	receiver.pruneLog()
	sender.collectPurge()
	sender.disableDownloads()
	network.connect(receiver, sender)
	network.maintainUntil(time.Minute, "the receiver takes the sender's state", func() bool { return receiver.hasKey("long/4") })
	if !receiver.hasKey("short") {
		t.Error("a write that nothing has superseded is not live")
	}
}

func TestPurgeFromASnapshotHidesNoLaterFork(t *testing.T) {
	t.Parallel()
	for _, hasLongBranch := range []bool{false, true} {
		if !mergeCollectedPurge(t, 101, hasLongBranch) {
			t.Errorf("with hasLongBranch = %t, a write that nothing has superseded is not live", hasLongBranch)
		}
	}
}

// The write precedes the purged tombstone, both nodes have pruned, and no live version shows the fork. A fleet in which the sender had
// merged, deleted and purged that write would leave the same bytes, so only a wait for a node with all history would avoid it.
func TestKnownFaultPurgeOfAPrunedSenderRemovesAWriteOfAClone(t *testing.T) {
	t.Parallel()
	expectFailure(t, mergeCollectedPurge(t, 50, false), "a write that nothing has superseded is lost")
}

// The relay knows its blocks by hash. Both branches share the first block, whose write the relay has purged.
func TestCollectedPurgeOfARelayWithAllHistoryRemovesNoMiscountedWrite(t *testing.T) {
	t.Parallel()
	for _, isRelayReceiver := range []bool{false, true} {
		network := newTestNetwork(t)
		relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
		relay.writeBlock(block.Dot{Writer: forkedWriter, Sequence: 1}, 9, "purged")
		tablet.copyLog(relay)
		for sequence := uint64(2); sequence <= 5; sequence++ {
			relay.writeBlock(block.Dot{Writer: forkedWriter, Sequence: sequence}, 10+sequence, "long")
		}
		tablet.writeBlock(block.Dot{Writer: forkedWriter, Sequence: 2}, 50, "short/2")
		tablet.writeBlock(block.Dot{Writer: forkedWriter, Sequence: 3}, 51, "short/3")
		tablet.writeBlock(block.Dot{Writer: 2 * forkedWriter, Sequence: 1}, 52, "later")
		tablet.pruneLog()
		relay.purgeKey("purged")
		requireNoError(t, relay.store.CollectMarkers(store.Prefix{End: relay.store.View().End, Heads: relay.store.View().Heads}))
		receiver, sender := tablet, relay
		if isRelayReceiver {
			receiver, sender = relay, tablet
		} else {
			relay.SetLostBlocks([]block.Hash{relay.readLink(relay.store.View().End - 2).Hash})
		}
		sender.disableDownloads()
		network.connect(receiver, sender)
		network.maintainUntil(time.Minute, "the receiver takes the sender's state", func() bool { return isInstalled(receiver.Status(0)) })
		if !receiver.hasKey("short/2") || !receiver.hasKey("short/3") || receiver.hasKey("purged") {
			t.Errorf("%s has short/2: %t, short/3: %t, purged: %t, expected only the first two",
				receiver.name, receiver.hasKey("short/2"), receiver.hasKey("short/3"), receiver.hasKey("purged"))
		}
	}
}

// The receiver has the purged tombstone itself, which is the latest version that the purge explains.
func TestPurgedTombstoneIsRemovedByAStateMerge(t *testing.T) {
	t.Parallel()
	for _, isReceiverPurger := range []bool{false, true} {
		network := newTestNetwork(t)
		purger, holder := network.addNode("purger", false), network.addNode("holder", false)
		purger.deleteKey("purged")
		holder.copyLog(purger)
		holder.writeForeign("later")
		holder.pruneLog()
		operations := []store.Operation{{Key: []byte("purged"), Deleted: true, Purged: true}}
		requireNoError(t, purger.store.Write(&store.Write{Author: purger.name, Now: time.UnixMilli(101), Operations: operations, PurgeSigner: purgeprooftest.Signer{IsRelay: true}}))
		purger.pruneLog()
		network.maintainUntil(time.Minute, "the purger collects the marker", func() bool { return purger.store.View().Purges.CollectedEnd > 0 })
		receiver, sender := holder, purger
		if isReceiverPurger {
			receiver, sender = purger, holder
		}
		sender.disableDownloads()
		network.connect(receiver, sender)
		network.maintainUntil(time.Minute, "the receiver takes the sender's state", func() bool { return isInstalled(receiver.Status(0)) })
		if view := receiver.store.View(); receiver.hasKey("purged") || view.Purges.Claims.GetTimeLimit() != 101 {
			t.Errorf("%s has the time limit %d and hasKey(purged) = %t, expected 101 and false",
				receiver.name, view.Purges.Claims.GetTimeLimit(), receiver.hasKey("purged"))
		}
	}
}

// The tablet stores the write, and has its delete and its purge only as state.
func TestPurgedValueStaysAbsentAfterAFork(t *testing.T) {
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
	clone := network.addNode("clone", false)
	clone.writeBranch("short", 2)
	network.connect(tablet, clone)
	if network.maintainFor(time.Minute); tablet.hasKey("deleted") || !tablet.hasKey("short/1") {
		t.Error("the tablet has the purged key again, or lacks the other branch")
	}
}

// startClonedAuthor returns a tablet with two unsent writes, and a pruned relay that counts cloneCount blocks of a clone of that tablet.
// The relay has purged a later tombstone and collected its marker, and no live version shows the fork.
func startClonedAuthor(network *testNetwork, cloneCount int) (author, relay *testNode) {
	relay, author, clone := network.addNode("relay", true), network.addAuthor(), network.addNode("clone", false)
	clone.writeAsClone("purged", cloneCount)
	author.writeAsClone("unsent", 2)
	relay.copyLog(clone)
	for index := range cloneCount {
		relay.purgeKey(fmt.Sprint("purged/", index))
	}
	relay.collectPurge()
	return author, relay
}

// takeStateBeforeCarrying merges the state of relay while every carry of the unverifiable blocks is postponed, as on a full disk.
func (n *testNode) takeStateBeforeCarrying(relay *testNode) {
	network := n.network
	link := network.connect(n, relay)
	var postponed journal.Span
	network.runUntil(time.Minute, "the state is installed", func() bool {
		postponed, n.upload.unverifiable = cmp.Or(n.upload.unverifiable, postponed), journal.Span{}
		n.Maintain(network.t.Context(), network.now)
		return n.store.View().SnapshotCount > 0
	})
	link.close(nil)
	n.upload.unverifiable = postponed
}

func TestPurgeOfAPrunedRelayRemovesNoUnsentWriteOfAClone(t *testing.T) {
	t.Parallel()
	for _, cloneCount := range []int{1, 2, 5} {
		for name, prepare := range map[string]func(author, relay *testNode){
			"the upload is first": func(author, _ *testNode) {
				author.snapshotClient.RecordFailure(author.network.now.Add(10 * time.Second))
			},
			"the state merge is first": (*testNode).takeStateBeforeCarrying,
			"both start together":      func(_, _ *testNode) {},
		} {
			t.Run(fmt.Sprintf("%d blocks of the clone, %s", cloneCount, name), func(t *testing.T) {
				network := newTestNetwork(t)
				author, relay := startClonedAuthor(network, cloneCount)
				prepare(author, relay)
				requireWrites := func(node *testNode) {
					if !node.hasKey("unsent/0") || !node.hasKey("unsent/1") || node.hasKey("purged/0") {
						t.Fatalf("%s has unsent/0: %t, unsent/1: %t, purged/0: %t, expected only the first two",
							node.name, node.hasKey("unsent/0"), node.hasKey("unsent/1"), node.hasKey("purged/0"))
					}
				}
				network.connect(author, relay)
				network.maintainUntil(2*time.Minute, "the author's writes are confirmed", func() bool {
					requireWrites(author)
					return author.countUnreplicated() == 0 && author.upload.unverifiable == journal.Span{}
				})
				network.maintainUntil(time.Second, "the carriers are confirmed", func() bool { return author.countUnreplicated() == 0 })
				requireWrites(relay)
				network.maintainUntil(time.Minute, "the heads are equal", func() bool { return author.store.View().Digest() == relay.store.View().Digest() })
				network.maintainFor(5 * time.Second)
				requireWrites(author)
				author.requireStateOf(relay, "unsent/0", "unsent/1")
			})
		}
	}
}

// The clone continues the tablet's last block, so every count is true.
func TestPurgedWriteOfACloneIsNotKeptAsAnOwnOne(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, author := network.addNode("relay", true), network.addAuthor()
	author.write("own", 1)
	relay.copyLog(author)
	link := network.connect(author, relay)
	network.maintainUntil(time.Minute, "the author's write is confirmed", func() bool { return author.countUnreplicated() == 0 })
	link.close(nil)
	last := author.store.View().Heads[0].Dot
	relay.writeBlock(block.Dot{Writer: last.Writer, Sequence: last.Sequence + 1}, 3, "cloned")
	author.copyLog(relay)
	relay.purgeKey("cloned")
	relay.collectPurge()
	network.connect(author, relay)
	network.maintainUntil(time.Minute, "the state is installed", func() bool { return author.store.View().SnapshotCount > 0 })
	if author.hasKey("cloned") || !author.hasKey("own/0") {
		t.Errorf("the author has cloned: %t, own/0: %t, expected only the second", author.hasKey("cloned"), author.hasKey("own/0"))
	}
}

// The image was taken before the relay confirmed two writes, which it has since purged. Its count exceeds the image's, as a clone's would.
func TestRestoredImageRevivesNoPurgedWrite(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, restored, original := network.addNode("relay", true), network.addAuthor(), network.addNode("original", false)
	original.writeAsClone("purged", 5)
	restored.writeAsClone("purged", 2)
	restored.restart()
	relay.copyLog(original)
	relay.purgeKey("purged/0")
	relay.collectPurge()
	network.connect(restored, relay)
	network.maintainFor(time.Minute)
	if restored.hasKey("purged/0") || relay.hasKey("purged/0") || restored.countUnreplicated() > 0 {
		t.Errorf("purged/0 is live on the tablet: %t, and on the relay: %t, with %d unreplicated blocks; expected none",
			restored.hasKey("purged/0"), relay.hasKey("purged/0"), restored.countUnreplicated())
	}
}
