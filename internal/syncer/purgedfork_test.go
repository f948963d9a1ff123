package syncer

import (
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
)

// purgeKey deletes key, and purges its tombstone.
func (n *testNode) purgeKey(key string) {
	n.deleteKey(key)
	operations := []store.Operation{{Key: []byte(key), Deleted: true, Purged: true}}
	requireNoError(n.network.t, n.store.Write(&store.Write{Author: n.name, Now: time.UnixMilli(101), Operations: operations}))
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
	purger.purgeKey("purged")
	distributePurge(purger, receiver, sender)
	receiver.pruneLog()
	sender.pruneLog()
	sender.disableDownloads()
	network.connect(receiver, sender)
	network.maintainUntil(time.Minute, "the receiver takes the sender's state", func() bool { return receiver.hasKey("later") })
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

// The purger's branch has no live version that both nodes count, and the purge could explain the absence of the other branch's.
func TestKnownFaultCollectedPurgeHidesAFork(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	receiver, sender := network.addNode("receiver", false), network.addNode("sender", false)
	receiver.writeBlock(block.Dot{Writer: forkedWriter, Sequence: 1}, 1000, "short")
	sender.writeOverwrittenBranch()
	sender.purgeKey("purged")
	receiver.pruneLog()
	sender.pruneLog()
	network.maintainUntil(time.Minute, "the sender collects the marker", func() bool { return sender.store.View().Purges.CollectedEnd > 0 })
	sender.disableDownloads()
	network.connect(receiver, sender)
	network.maintainUntil(time.Minute, "the receiver takes the sender's state", func() bool { return receiver.hasKey("long/4") })
	expectFailure(t, receiver.hasKey("short"), "a write that nothing has superseded is not live")
}
