package syncer

import (
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/store"
)

// loseOwnWrite leaves a node with a write at log position 2 whose two copies are damaged, between intact ones.
func (n *testNode) loseOwnWrite(copiesValues bool) {
	for _, prefix := range []string{"earlier", "lost", "later"} {
		n.write(prefix, 1)
	}
	n.close()
	n.open()
	if copiesValues {
		_, err := n.store.Maintain()
		requireNoError(n.network.t, err)
	}
	n.damageLog(2)
	_, err := n.store.Verify(n.network.t.Context())
	if requireNoError(n.network.t, err); n.store.CountDamaged() != 1 {
		n.network.t.Fatalf("CountDamaged = %d, expected 1", n.store.CountDamaged())
	}
}

func TestLostBlockWhoseEffectRemainsBecomesAHole(t *testing.T) {
	network := newTestNetwork(t)
	relay, tablet, bystander := network.addNode("relay", true), network.addNode("tablet", false), network.addNode("bystander", false)
	tablet.loseOwnWrite(true)
	network.connect(tablet, relay)
	network.connect(bystander, relay)
	network.maintainUntil(2*refusalGracePeriod, "every node has every write, and the damage has ended", func() bool {
		view := tablet.store.View()
		return bystander.hasKey("lost/0") && bystander.hasKey("later/0") && tablet.store.CountDamaged()+view.Replication.CountUnreplicated() == 0
	})
	tablet.close()
	tablet.open()
	if holes := tablet.store.View().Holes; len(holes) != 1 || holes[0].Range != (store.Range{First: 2, End: 3}) {
		t.Fatalf("holes = %+v, expected only the lost block", holes)
	}
	for _, node := range network.nodes {
		result, err := node.store.Verify(t.Context())
		if requireNoError(t, err); result.ProblemCount > 0 || node.store.View().StagedCount > 0 || node.store.GetLoss() != (store.Loss{}) {
			t.Fatalf("%s: Verify = %+v with %d staged blocks and the loss %+v", node.name, result, node.store.View().StagedCount, node.store.GetLoss())
		}
	}
	newcomer := network.addNode("newcomer", false)
	network.connect(newcomer, tablet)
	network.maintainUntil(10*time.Second, "a peer crosses the hole without a delay", func() bool { return newcomer.hasKey("lost/0") })
}

func TestLostBlockWhoseEffectIsLostNeedsARebuild(t *testing.T) {
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	tablet.loseOwnWrite(false)
	network.connect(tablet, relay)
	network.maintainUntil(2*refusalGracePeriod, "the tablet asks for a rebuild", tablet.store.HasDamagedIndex)
	if loss := tablet.store.GetLoss(); loss.LostCount != 1 || relay.hasKey("lost/0") {
		t.Fatalf("loss = %+v, expected one block, which no state merge may pass on without its value", loss)
	}
}

func TestMissingBlockThatNoPeerOffersIsAbandonedAndCanBeDropped(t *testing.T) {
	network := newTestNetwork(t)
	source, relay, tablet := network.addNode("source", false), network.addNode("relay", true), network.addNode("tablet", false)
	source.write("missing", 1)
	source.write("staged", 3)
	staged, err := source.store.ReadPack(2, store.DecodeValues)
	requireNoError(t, err)
	_, err = relay.store.Ingest(staged.Pack, nil, network.now)
	requireNoError(t, err)
	network.connect(tablet, relay)
	requireAbandoned := func(expected uint64) {
		t.Helper()
		network.stepWithMaintenance()
		if actual := relay.Status(1).AbandonedBlocks; actual != expected {
			t.Fatalf("AbandonedBlocks = %d, expected %d", actual, expected)
		}
	}
	requireAbandoned(0)
	network.now = network.now.Add(unofferedGracePeriod)
	requireAbandoned(1)
	droppedCount, err := relay.store.DropStaged()
	requireNoError(t, err)
	relay.close()
	relay.open()
	if view := relay.store.View(); droppedCount != 3 || view.StagedCount > 0 || view.MissingCount > 0 || len(relay.store.Tips().Staged) > 0 {
		t.Fatalf("DropStaged = %d and left %d staged and %d missing blocks, expected 3 and none", droppedCount, view.StagedCount, view.MissingCount)
	}
	network.connect(source, relay)
	network.runUntil(5*time.Second, "the dropped blocks are fetched again", func() bool { return relay.hasKey("staged/2") })
}

func TestReadyNodeReissuesWithoutARelayOnceTheOfferEnds(t *testing.T) {
	network := newTestNetwork(t)
	neighbor, tablet := network.addNode("neighbor", false), network.addNode("tablet", false)
	tablet.author = "writer"
	tablet.loseOwnWrite(false)
	requireNoError(t, tablet.store.RebuildWithout(store.Range{First: 2, End: 3}, store.ErrEffectLost))
	tablet.close()
	tablet.open()
	tablet.SetSeedsTried()
	offer := &network.connect(neighbor, tablet).gaps.crossing
	offer.isInHole = true
	network.maintainUntil(time.Minute, "the tablet is ready", func() bool { return tablet.State() == StateReady })
	if tablet.hasKey("later/0") {
		t.Fatal("the write was reissued while a peer offered its parent")
	}
	offer.isInHole = false
	network.maintainUntil(2*readyOrphanPassInterval, "the neighbor has the reissued write", func() bool { return neighbor.hasKey("later/0") })
}
