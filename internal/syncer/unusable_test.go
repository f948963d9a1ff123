package syncer

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
)

// pruneLog moves the horizon to the end of the log.
func (n *testNode) pruneLog() {
	horizon, err := n.store.ReadPrefix(n.store.View().End)
	for more := true; more && err == nil; {
		more, err = n.store.Prune(horizon)
	}
	requireNoError(n.network.t, err)
}

// addPrunedTablets returns two tablets with the same horizon.
func (n *testNetwork) addPrunedTablets() (sender, receiver *testNode) {
	sender, receiver = n.addNode("sender", false), n.addNode("receiver", false)
	for _, node := range []*testNode{sender, receiver} {
		node.write("common", 10)
		node.pruneLog()
	}
	return sender, receiver
}

// requireNoRetransmission connects the nodes, and requires that only the first minute transfers blocks.
func (n *testNetwork) requireNoRetransmission(sender, receiver *testNode) {
	n.t.Helper()
	link := n.connect(receiver, sender)
	n.runFor(time.Minute)
	before := receiver.Counters()
	n.runFor(time.Minute)
	link.close(errors.New("cut"))
	n.connect(receiver, sender)
	n.runFor(time.Minute)
	if after := receiver.Counters(); before.BlocksReceived == 0 || after.BlocksReceived != before.BlocksReceived || after.WalksStarted > before.WalksStarted+1 {
		n.t.Fatalf("the counters went from %+v to %+v, expected no more blocks and one fetch at most", before, after)
	}
}

// The receiver's own writes make its log longer than the sender's horizon, of which it lacks a part.
func TestTabletBehindAHorizonDoesNotRefetchUnusableBlocks(t *testing.T) {
	for _, retainedCount := range []int{50, 3 * maxUnusableBlocks} {
		t.Run(fmt.Sprint(retainedCount), func(t *testing.T) {
			network := newTestNetwork(t)
			sender, receiver := network.addPrunedTablets()
			sender.write("pruned", 10)
			sender.pruneLog()
			sender.write("retained", retainedCount)
			receiver.write("offline", 20)
			network.requireNoRetransmission(sender, receiver)
			if !receiver.Status(0).IsBehindHorizon {
				t.Error("IsBehindHorizon = false, expected true")
			}

			unpruned := network.addNode("unpruned", false)
			unpruned.write("common", 10)
			unpruned.write("pruned", 10)
			network.connect(receiver, unpruned)
			network.runUntil(30*time.Second, "the blocks arrive once they are usable", func() bool {
				return receiver.hasKey(fmt.Sprint("retained/", retainedCount-1))
			})
		})
	}
}

// Both tablets have pruned the late block's parent, so neither can tell that the block is new to the receiver.
func TestUnusableBlockDelaysOnlyItsDescendants(t *testing.T) {
	network := newTestNetwork(t)
	sender, receiver := network.addPrunedTablets()
	sender.write("pruned", 10)
	receiver.write("pruned", 10)
	sender.pruneLog()
	commonHeads := store.ListHashes(sender.store.View().Heads)
	genesis, late := sender.store.View().Genesis, network.addNode("late", false)
	late.write("late", 1)
	latePack, err := late.store.ReadPack(1, store.DepthValues)
	requireNoError(t, errors.Join(err, sender.store.MarkPruned([]block.ID{genesis.ID()})))
	_, err = sender.store.IngestAbove(sender.store.View().Horizon.End, latePack.Pack, nil, time.Time{})
	requireNoError(t, err)
	sender.write("descendant", 5)
	network.requireNoRetransmission(sender, receiver)

	sender.ingest(commonHeads, makeWriteBlock("concurrent"))
	network.runUntil(5*time.Second, "the concurrent block arrives", func() bool { return receiver.hasKey("concurrent") })
	if count := receiver.Counters().BlocksReceived; count != 7 {
		t.Errorf("BlocksReceived = %d, expected each of 7 blocks once", count)
	}
}
