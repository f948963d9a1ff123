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

// The node with the longer branch cannot tell whether a purge that only it has merged has superseded the other's versions.
func TestKnownFaultUnsharedPurgeHidesAFork(t *testing.T) {
	t.Parallel()
	hasBothWrites := mergePurgedBranches(t, true, func(purger, receiver, _ *testNode) { receiver.copyLog(purger) })
	expectFailure(t, hasBothWrites, "a write that nothing has superseded is not live")
}
