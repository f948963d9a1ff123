package syncer

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

func (n *testNode) countUnreplicated() uint64 { return n.store.View().Replication.CountUnreplicated() }

func (n *testNode) requireLoss(expected store.Loss) {
	n.network.t.Helper()
	if loss := n.store.GetLoss(); loss != expected {
		n.network.t.Fatalf("the loss of %s = %+v, expected %+v", n.name, loss, expected)
	}
}

// writeAsClone is write under a writer that every such call shares, as in clones of one process.
func (n *testNode) writeAsClone(prefix string, count int) {
	*n.network.random = *rand.New(rand.NewPCG(7, 7))
	n.write(prefix, count)
}

// The peer has the writes and starts no fetch, as after a state merge.
func TestFullNodeGetsItsWritesConfirmed(t *testing.T) {
	t.Parallel()
	for _, names := range [][2]string{{"a", "b"}, {"b", "a"}} {
		network := newTestNetwork(t)
		full, peer := network.addNode(names[0], false), network.addNode(names[1], false)
		full.write("key", 100)
		peer.copyLog(full)
		peer.write("later", 1)
		full.setAvailableBytes(100 << 20)
		network.connect(peer, full)
		network.maintainUntil(time.Second, "the full node has no unconfirmed write", func() bool { return full.countUnreplicated() == 0 })
	}
}

func TestRelayConfirmsAWriteWithoutAQuery(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	uplink := network.connect(tablet, relay).peer
	network.runFor(2 * time.Second)
	for range 5 {
		tablet.write("key", 1)
		network.runUntil(5*stepInterval, "the relay confirms the write", func() bool {
			return tablet.store.View().Replication.UnrelayedCount == 0
		})
	}
	if count := uplink.sentPredicates[wire.PredicateMerged]; count > 0 {
		t.Errorf("the tablet sent %d queries, expected none", count)
	}
}

func TestAuthorKeepsItsForkedWrites(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		peerCount int
		restart   func(author *testNode)
	}{
		"the peer counts more":              {5, func(*testNode) {}},
		"the counts are equal":              {2, func(*testNode) {}},
		"the peer counts fewer":             {1, func(*testNode) {}},
		"the author has restarted":          {5, func(author *testNode) { author.close(); author.open() }},
		"the author has pruned and rebuilt": {5, (*testNode).restartWithoutIndex},
	} {
		t.Run(name, func(t *testing.T) {
			network := newTestNetwork(t)
			peer, author := network.addNode("peer", false), network.addAuthor()
			author.pruneLog()
			peer.writeAsClone("first-branch", test.peerCount)
			author.writeAsClone("second-branch", 2)
			if peer.readLink(1).Dot != author.readLink(1).Dot {
				t.Fatal("expected equal dots")
			}
			peer.pruneLog()
			// The restart leaves the author as the only node that can tell the branches apart.
			peer.close()
			peer.open()
			test.restart(author)
			network.connect(author, peer)
			network.maintainUntil(time.Minute, "the author's writes are confirmed", func() bool {
				return author.State() == StateReady && author.countUnreplicated() == 0
			})
			if !peer.hasKey("second-branch/1") {
				t.Fatal("the writes count as replicated, and the peer lacks them")
			}
			network.converge(time.Minute, "first-branch/0")
			if !author.hasKey("second-branch/1") {
				t.Fatal("the author has lost its writes")
			}
		})
	}
}

// connectRestoredTablet returns the session of a tablet whose restored journal has fewer blocks of one writer than the relay.
func connectRestoredTablet(network *testNetwork) *testEnd {
	relay, tablet, original := network.addNode("relay", true), network.addNode("tablet", false), network.addNode("original", false)
	original.writeAsClone("key", 5)
	tablet.writeAsClone("key", 2)
	relay.copyLog(original)
	tablet.restart()
	return network.connect(tablet, relay).peer
}

func TestRestoredJournalIsConfirmed(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	tablet := connectRestoredTablet(network).node
	network.connect(network.nodes[2], network.nodes[0])
	network.maintainFor(5 * time.Second)
	network.converge(time.Minute, "key/4")
	if tablet.countUnreplicated() > 0 {
		t.Errorf("%d unreplicated writes, expected none", tablet.countUnreplicated())
	}
}

func TestRelayCountsThePartOfAnUploadThatItHas(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	link := network.connect(tablet, relay)
	network.runFor(2 * time.Second)
	link.close(nil)
	tablet.write("uploaded", 30)
	relay.copyLog(tablet)
	tablet.write("unsent", 10)
	tablet.SetFaults([]block.Hash{tablet.readLink(31).Hash}, false)
	link = network.connect(tablet, relay)
	network.runFor(announceInterval / 2)
	link.close(nil)
	if report := relay.getReport("tablet"); link.offer.latest.UnreplicatedBlocks != 40 || report.UnreplicatedBlocks != 10 || report.LagBlocks != 0 {
		t.Errorf("the tablet announced %d unreplicated blocks and the report is %+v, expected 40, of which 10 are unsent, and no lag",
			link.offer.latest.UnreplicatedBlocks, report)
	}
}

// The peer counts the block after the carriers before the mark is saved, and then has no new count to announce.
func TestCountsAreRequestedAgainOnceARunIsCarried(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	tablet.write("intact", 1)
	destroyed := block.Ref{ID: block.ID{1}, Dot: tablet.readLink(1).Dot}
	destroyed.Dot.Sequence++
	tablet.restart()
	tablet.store.GetJournal().Extend(destroyed)
	tablet.write("carrier", 1)
	network.connect(tablet, relay)
	network.runFor(3 * time.Second)
	if !relay.hasKey("carrier/0") || tablet.countUnreplicated() == 0 {
		t.Fatal("expected that the relay has the last block, and that the destroyed one delays its confirmation")
	}
	requireNoError(t, tablet.store.GetJournal().MarkCarried(destroyed.Dot.Writer))
	network.runUntil(3*time.Second, "the last block is confirmed", func() bool { return tablet.countUnreplicated() == 0 })
}
