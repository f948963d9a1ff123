package syncer

import (
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/names"
)

// mergeForkBelowFloor reports whether the edit of a clone's shorter branch is live after a state merge of two pruned nodes.
// The longer branch has overwritten that key so often that its floor covers the edit. With showsFork, the edit's block also writes another key.
func mergeForkBelowFloor(t *testing.T, hasLongBranch, showsFork bool) bool {
	network := newTestNetwork(t)
	long, short := network.addNode("long", false), network.addNode("short", false)
	keys := []string{"order"}
	if showsFork {
		keys = append(keys, "short")
	}
	short.writeBlock(block.Dot{Writer: forkedWriter, Sequence: 1}, 10, keys...)
	short.writeBlock(block.Dot{Writer: 2 * forkedWriter, Sequence: 1}, 11, "later")
	edit := short.listVersions("order")[0]
	for index := range uint64(2 * names.KeptCount) {
		long.writeBlock(block.Dot{Writer: forkedWriter, Sequence: 1 + index}, 20+index, "order")
	}
	long.writeBlock(block.Dot{Writer: 3 * forkedWriter, Sequence: 1}, 100, "long")
	short.pruneLog()
	long.pruneLog()
	_, err := long.store.ForgetSuperseded(nil)
	requireNoError(t, err)
	receiver, sender := short, long
	if hasLongBranch {
		receiver, sender = long, short
	}
	sender.disableDownloads()
	network.connect(receiver, sender)
	network.maintainUntil(time.Minute, "the receiver takes the sender's state", func() bool { return receiver.hasKey("long") && receiver.hasKey("later") })
	network.maintainFor(10 * time.Second)
	return slices.Contains(receiver.listVersions("order"), edit)
}

func TestFloorRemovesNoEditOfAProvenClone(t *testing.T) {
	t.Parallel()
	for _, hasLongBranch := range []bool{false, true} {
		if !mergeForkBelowFloor(t, hasLongBranch, true) {
			t.Errorf("with hasLongBranch = %t, an edit that nothing has superseded is not live", hasLongBranch)
		}
	}
}

// No live version shows the fork. A fleet in which the sender had merged and overwritten that edit would leave the same bytes.
func TestKnownFaultFloorRemovesAnEditOfAHiddenClone(t *testing.T) {
	t.Parallel()
	expectFailure(t, mergeForkBelowFloor(t, false, false), "an edit that nothing has superseded is lost")
}

// The pruned relay counts the dot of the author's unsent edit for a block of its clone, and no live version shows the fork.
func TestFloorRemovesNoUnsentEditOfAClonedAuthor(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, author, clone := network.addNode("relay", true), network.addAuthor(), network.addNode("clone", false)
	author.writeAsClone("order", 1)
	edit := author.listVersions("order/0")[0]
	writer := author.store.View().Heads[0].Dot.Writer
	for index := range uint64(2 * names.KeptCount) {
		clone.writeBlock(block.Dot{Writer: writer, Sequence: 1 + index}, edit.Time+1+index, "order/0")
	}
	relay.copyLog(clone)
	relay.pruneLog()
	_, err := relay.store.ForgetSuperseded(nil)
	requireNoError(t, err)
	network.connect(author, relay)
	network.maintainUntil(2*time.Minute, "both nodes have the edit and the clone's last write", func() bool {
		if !slices.Contains(author.listVersions("order/0"), edit) {
			t.Fatal("the author has dropped its edit")
		}
		return len(author.listVersions("order/0")) == 2 && slices.Equal(relay.listVersions("order/0"), author.listVersions("order/0"))
	})
}

// The clone has overwritten an edit from before the fork. The author and the relay have the same versions, floors and counts as in the test above.
func TestKnownFaultClonedAuthorRevivesItsOverwrittenEdit(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, author, clone := network.addNode("relay", true), network.addAuthor(), network.addNode("clone", false)
	author.writeAsClone("order", 1)
	edit := author.listVersions("order/0")[0]
	last := author.store.View().Heads[0].Dot
	clone.copyLog(author)
	author.writeAsClone("other", 1)
	for index := range uint64(2 * names.KeptCount) {
		clone.writeBlock(block.Dot{Writer: last.Writer, Sequence: last.Sequence + 1 + index}, edit.Time+1+index, "order/0")
	}
	relay.copyLog(clone)
	relay.pruneLog()
	_, err := relay.store.ForgetSuperseded(nil)
	requireNoError(t, err)
	expected := relay.listVersions("order/0")
	if len(expected) != 1 {
		t.Fatalf("the relay has the versions %v, expected only the clone's last write", expected)
	}
	network.connect(author, relay)
	network.maintainUntil(2*time.Minute, "the author has the clone's last write", func() bool { return slices.Contains(author.listVersions("order/0"), expected[0]) })
	expectFailure(t, !slices.Contains(author.listVersions("order/0"), edit), "an overwritten edit is a conflict")
}
