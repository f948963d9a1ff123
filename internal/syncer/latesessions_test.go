package syncer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
)

func TestEntryOutlastsTheStagedBlocksOfItsSession(t *testing.T) {
	t.Parallel()
	for _, isRestarted := range []bool{false, true} {
		t.Run(fmt.Sprint("restart=", isRestarted), func(t *testing.T) {
			t.Parallel()
			network := newTestNetwork(t)
			relay, other, author := network.addNode("relay", true), network.addNode("other", false), network.addNode("author", false)
			reader := network.addCrashableNode("reader", false)
			other.write("parent", 1)
			author.copyLog(other)
			author.write("order", 1)
			author.SetFaults([]block.Hash{other.store.GetLatestView().Heads[0].Hash}, false)
			network.connect(reader, author)
			network.runUntil(10*time.Second, "the order is staged", func() bool { return reader.store.View().StagedCount > 0 })
			if reader.disconnect(); isRestarted {
				reader.restart()
			}
			hasEntry := func() bool { return slices.Contains(relay.listEntries(reader.name), author.name) }
			network.connect(reader, relay)
			if network.runFor(10 * time.Second); !hasEntry() {
				t.Fatal("the entry for the author is removed while its order is staged")
			}
			network.connect(other, relay)
			network.runUntil(2*time.Minute, "the entry is removed", func() bool { return !hasEntry() })
			if !relay.hasKey("order/0") {
				t.Error("the entry is removed before the relay has the order")
			}
		})
	}
}

// The entry makes the relay wait for the author after a wipe, since it may show the order before another relay has that.
func TestRelayKeepsTheEntryOfItsStagedBlocks(t *testing.T) {
	t.Parallel()
	for _, isRestarted := range []bool{false, true} {
		network := newTestNetwork(t)
		witness, other, author := network.addNode("witness", true), network.addNode("other", false), network.addNode("author", false)
		relay := network.addCrashableNode("relay", true)
		other.write("parent", 1)
		author.copyLog(other)
		author.write("order", 1)
		author.SetFaults([]block.Hash{other.store.GetLatestView().Heads[0].Hash}, false)
		network.connect(relay, author)
		network.runUntil(20*time.Second, "the order is staged", func() bool { return relay.store.View().StagedCount > 0 })
		network.runFor(2 * time.Second)
		if relay.disconnect(); isRestarted {
			relay.restart()
		}
		network.connect(relay, witness)
		hasEntry := func() bool { return slices.Contains(witness.listEntries(author.name), relay.name) }
		if network.runFor(20 * time.Second); !hasEntry() {
			t.Fatalf("with restart=%t, the entry is removed while the order is staged", isRestarted)
		}
		network.connect(other, relay)
		network.runUntil(2*time.Minute, "the entry is removed", func() bool { return !hasEntry() })
		if !witness.hasKey("order/0") {
			t.Errorf("with restart=%t, the entry is removed before the witness has the order", isRestarted)
		}
	}
}
