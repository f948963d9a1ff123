package syncer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/dag"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

// listHistory returns the stored blocks that heads do not cover, and requires that no block precedes one of its parents.
func (n *testNode) listHistory(heads []block.Ref) (hashes []block.Hash) {
	t := n.network.t
	t.Helper()
	traversal, err := dag.NewTraversal(n.store, heads)
	requireNoError(t, err)
	isNamed := make(map[block.Hash]bool)
	for {
		visit, err := traversal.Next(n.store.View().End)
		if requireNoError(t, err); visit.Hole != nil {
			traversal.EnterHole(*visit.Hole)
		} else if visit.Source == nil {
			return hashes
		}
		for _, index := range visit.Indexes {
			hash := visit.Source.Hashes()[index]
			if isNamed[hash] {
				t.Fatalf("%s lists block %s twice, or after its child", n.name, hash)
			}
			hashes, isNamed[hash] = append(hashes, hash), true
			for _, parent := range visit.Source.Parents(index) {
				isNamed[visit.Source.Table[parent]] = true
			}
		}
	}
}

func (n *testNode) hasCompleteHistory() bool { return n.store.View().CountUnstored() == 0 }

// takeStateOf gives n the blocks of source as a hole, through a relay that prunes them.
func (n *testNode) takeStateOf(source *testNode) {
	network := n.network
	pruned := network.addNode(fmt.Sprint("pruned", len(network.nodes)), true)
	pruned.config.RetentionBytes = 1 << 30
	pruned.copyLog(source)
	pruned.pruneLog()
	link, snapshotCount := network.connect(n, pruned), n.store.View().SnapshotCount
	network.maintainUntil(time.Minute, "the state is installed", func() bool { return n.store.View().SnapshotCount > snapshotCount })
	link.close(nil)
	network.nodes = slices.DeleteFunc(network.nodes, func(node *testNode) bool { return node == pruned })
}

// Two tablets sync while both are offline, and the one that received state reaches a relay first.
func TestOfflineWriteTravelsWithAState(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relays := []*testNode{network.addNode("relay0", true), network.addNode("relay1", true), network.addNode("relay2", true)}
	for i, relay := range relays {
		network.connect(relay, relays[(i+1)%len(relays)])
	}
	for i := range 9 {
		network.connect(network.addNode(fmt.Sprint("tablet", i), false), relays[i%len(relays)])
	}
	bystanders := slices.Clone(network.nodes)
	author, carrier := network.addNode("author", false), network.addNode("carrier", false)
	uplink := network.connect(author, relays[0])
	relays[0].write("old", 100)
	network.maintainFor(10 * time.Second)
	uplink.close(nil)
	author.pruneLog()
	author.write("offline", 1)
	cursor := store.ListRefs(relays[1].store.View().Heads)

	localLink := network.connect(carrier, author)
	network.maintainUntil(time.Minute, "the carrier has the write", func() bool { return carrier.hasKey("offline/0") })
	localLink.close(nil)
	network.connect(carrier, relays[0])
	network.converge(time.Minute, "offline/0")
	for _, node := range bystanders {
		if count := node.Counters().SnapshotsInstalled; count > 0 {
			t.Errorf("%s installed %d snapshots for one write, expected none", node.name, count)
		}
		if hashes := node.listHistory(cursor); !slices.Equal(hashes, store.ListHashes(author.store.View().Heads)) {
			t.Errorf("%s has the blocks %v after the cursor, expected the offline write", node.name, hashes)
		}
	}
}

// The offline writes exceed what precedes the installation, and the rest arrives on a later connection.
func TestCarriedBlocksContinueAfterTheInstallation(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	author, carrier := network.addNode("author", false), network.addNode("carrier", false)
	carrier.config.RetentionBytes = 4 * maxCarriedBytes
	author.write("pruned", 10)
	author.pruneLog()
	author.writeRandom(300, 10<<10)
	link := network.connect(carrier, author)
	network.maintainUntil(time.Minute, "the state is installed", func() bool { return carrier.store.View().SnapshotCount > 0 })
	link.close(nil)
	if count := carrier.store.View().CountUnstored(); count < 100 || count > 250 {
		t.Fatalf("%d of 310 blocks are unstored after the installation, expected about 200", count)
	}
	network.connect(carrier, author)
	network.maintainUntil(time.Minute, "only the pruned blocks are unstored", func() bool { return carrier.store.View().CountUnstored() == 10 })

	carrier.config.RetentionBytes = 1
	network.maintainUntil(time.Minute, "the fill is dropped", func() bool { return carrier.store.View().CountFilledBytes(0) == 0 })
}

func TestRelayFillsItsHoleThroughCutsAndServesIt(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, source := network.addNode("relay", true), network.addNode("source", false)
	source.write("first", 1500)
	cursor := store.ListRefs(source.store.View().Heads)
	source.writeLarge("large", 200<<10)
	source.write("second", 1500)
	requireNoError(t, source.store.Sync())
	relay.takeStateOf(source)
	relay.write("later", 1)
	network.runWithCutsUntil(relay, source, 2*time.Minute, "the history is complete", relay.hasCompleteHistory)
	if all, later := relay.listHistory(nil), relay.listHistory(cursor); len(all) != 3003 || !slices.Equal(later, all[1501:]) {
		t.Fatalf("the relay lists %d blocks, and %d after the cursor, expected 3003 and 1502", len(all), len(later))
	}

	// The other relay has a part of the hole and a write of its own, so the plan has to ask about the fill.
	other := network.addNode("other", true)
	other.copyBlocks(source, store.Range{First: 1, End: 700})
	other.write("own", 1)
	network.runWithCutsUntil(other, relay, 2*time.Minute, "the other relay has all blocks", func() bool { return other.hasKey("later/0") })
	if counters := other.Counters(); counters.SnapshotsInstalled > 0 || counters.BlocksDuplicate > 0 || !other.hasCompleteHistory() {
		t.Fatalf("the other relay has the counters %+v, expected blocks alone, each once", counters)
	}
}

func TestRefusedFillCostsNoTrafficUntilThePeerHasTheBlock(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, source := network.addNode("relay", true), network.addNode("source", false)
	source.write("key", 10)
	requireNoError(t, source.store.Sync())
	relay.takeStateOf(source)
	source.SetLostBlocks([]block.Hash{source.readLink(5).Hash})
	link := network.connect(relay, source)
	network.maintainFor(10 * time.Second)
	requestCount := link.peer.countSent(&wire.Fill{})
	network.maintainFor(5 * time.Minute)
	if count := relay.store.View().CountUnstored(); count != 5 || link.peer.countSent(&wire.Fill{}) != requestCount || relay.IsFillingHoles() {
		t.Fatalf("the relay lacks %d blocks after %d requests, expected 5 and %d", count, link.peer.countSent(&wire.Fill{}), requestCount)
	}
	source.SetLostBlocks(nil)
	network.maintainUntil(10*time.Second, "the history is complete", relay.hasCompleteHistory)
}

// The parent is reached through one child while its other child is unavailable, so the fill has it above that child.
func TestFillWithAParentAboveItsChildIsServedInOrder(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, source := network.addNode("relay", true), network.addNode("source", false)
	addBlock := func(key string, parent block.Link) block.Link {
		content := &block.Block{Time: 2, Author: []byte("source"), Operations: []block.Operation{{Key: []byte(key)}}}
		content.Dot = block.Dot{Writer: block.Writer(source.store.View().End + 1), Sequence: 1}
		source.ingest([]block.Link{parent}, content)
		requireNoError(t, source.store.Sync())
		return source.readLink(source.store.View().End - 1)
	}
	parent := addBlock("parent", source.readLink(0))
	withheld := addBlock("withheld", parent)
	addBlock("sibling", parent)
	relay.takeStateOf(source)
	source.SetLostBlocks([]block.Hash{withheld.Hash})
	link := network.connect(relay, source)
	network.maintainUntil(time.Minute, "one block is missing", func() bool { return relay.store.View().CountUnstored() == 1 })
	source.SetLostBlocks(nil)
	network.maintainUntil(time.Minute, "the history is complete", relay.hasCompleteHistory)
	link.close(nil)
	if hashes := relay.listHistory(nil); len(hashes) != 4 {
		t.Fatalf("the relay lists %d blocks, expected 4", len(hashes))
	}

	// One node fetches the fill forward, and another fills its own hole from it.
	fetcher, filler := network.addNode("fetcher", true), network.addNode("filler", true)
	filler.takeStateOf(source)
	links := []*testEnd{network.connect(fetcher, relay), network.connect(filler, relay)}
	network.maintainUntil(time.Minute, "both have all blocks", func() bool {
		_, err := fetcher.store.Maintain()
		requireNoError(t, err)
		return fetcher.hasKey("withheld") && filler.hasCompleteHistory()
	})
	if links[0].isClosed || links[1].isClosed || !fetcher.hasCompleteHistory() || len(filler.listHistory(nil)) != 4 {
		t.Fatalf("the links ended with %v and %v, or a history is incomplete", links[0].err, links[1].err)
	}
}

// The relay's fill has the common parent above all but one of its children.
func TestSiblingsBelowTheirParentShareAFillReply(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, source, filler := network.addNode("relay", true), network.addNode("source", false), network.addNode("filler", true)
	source.write("parent", 1)
	requireNoError(t, source.store.Sync())
	var siblings []block.Hash
	for i := range uint64(50) {
		content := &block.Block{Dot: block.Dot{Writer: block.Writer(i + 2), Sequence: 1}, Time: 2, Author: []byte("sibling")}
		content.Operations = []block.Operation{{Key: []byte(fmt.Sprint(i))}}
		source.ingest([]block.Link{source.readLink(1)}, content)
		requireNoError(t, source.store.Sync())
		siblings = append(siblings, source.readLink(2+i).Hash)
	}
	relay.takeStateOf(source)
	filler.takeStateOf(source)
	source.SetLostBlocks(siblings[1:])
	link := network.connect(relay, source)
	network.maintainUntil(time.Minute, "the parent is filled", func() bool { return relay.store.View().CountUnstored() == 49 })
	source.SetLostBlocks(nil)
	network.maintainUntil(time.Minute, "the relay has all blocks", relay.hasCompleteHistory)
	link.close(nil)
	link = network.connect(filler, relay)
	network.maintainUntil(time.Minute, "the filler has all blocks", filler.hasCompleteHistory)
	if count := link.peer.countSent(&wire.Fill{}); count != 1 || len(filler.listHistory(nil)) != 52 {
		t.Errorf("the filler lists %d blocks after %d requests, expected 52 and 1", len(filler.listHistory(nil)), count)
	}
}

// The reply to the first request of a connection has the smallest size limit.
func TestFirstFillReplyHasManyOfTheRequestedBlocks(t *testing.T) {
	t.Parallel()
	const minBlockCount = 16 // Each sibling has its own pack in the log, and a reply reads that many.
	network := newTestNetwork(t)
	relay, source := network.addNode("relay", true), network.addNode("source", false)
	for i := range uint64(wire.MaxFillIDs) {
		content := &block.Block{Dot: block.Dot{Writer: block.Writer(i + 2), Sequence: 1}, Time: 2, Author: []byte("sibling")}
		content.Operations = []block.Operation{{Key: []byte(fmt.Sprint(i))}}
		source.ingest([]block.Link{source.readLink(0)}, content)
	}
	relay.takeStateOf(source)
	link := network.connect(relay, source)
	network.maintainUntil(time.Minute, "the relay has all blocks", relay.hasCompleteHistory)
	if count := link.peer.countSent(&wire.Fill{}); count > wire.MaxFillIDs/minBlockCount {
		t.Errorf("%d blocks took %d requests, expected at most %d", wire.MaxFillIDs, count, wire.MaxFillIDs/minBlockCount)
	}
}
