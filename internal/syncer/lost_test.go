package syncer

import (
	"fmt"
	"io"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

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
	t.Parallel()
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

// The relay has only the first block of each pack, and sends it again whenever the repair returns to that pack.
func TestPartlyServedPacksAreAbandonedInOneGracePeriod(t *testing.T) {
	t.Parallel()
	const packCount = 12
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	for index := range packCount {
		author := network.addNode(fmt.Sprint("author", index), false)
		author.write(author.config.Name, 2)
		relay.copyBlocks(author, store.Range{First: 1, End: 2})
		tablet.copyBlocks(author, store.Range{First: 1, End: 3})
	}
	tablet.close()
	tablet.open()
	_, err := tablet.store.Maintain()
	requireNoError(t, err)
	for index := range uint64(packCount) {
		tablet.damageLog(1 + 2*index)
	}
	_, err = tablet.store.Verify(t.Context())
	if requireNoError(t, err); len(tablet.store.ListDamage()) != packCount {
		t.Fatalf("damage = %v, expected %d packs", tablet.store.ListDamage(), packCount)
	}
	network.connect(tablet, relay)
	network.maintainUntil(refusalGracePeriod+3*repairRetryDelay, "every damaged pack is a hole", func() bool { return tablet.store.CountDamaged() == 0 })
}

func TestLostBlockWhoseEffectIsLostNeedsARebuild(t *testing.T) {
	t.Parallel()
	for _, isRelay := range []bool{true, false} {
		network := newTestNetwork(t)
		peer, tablet := network.addNode("peer", isRelay), network.addNode("tablet", false)
		tablet.loseOwnWrite(false)
		network.connect(tablet, peer)
		network.maintainUntil(2*refusalGracePeriod, "the tablet asks for a rebuild", tablet.store.HasDamagedIndex)
		tablet.restartWithRebuild()
		network.connect(tablet, peer)
		tablet.waitUntilReady()
		if loss := tablet.store.GetLoss(); loss.LostCount != 1 || peer.hasKey("lost/0") {
			t.Fatalf("loss = %+v, expected one block, which no state merge may pass on without its value", loss)
		}
	}
}

// On short connections, each refusal may come while the tablet is outside the relay's tree.
func TestRebuildForALostEffectNeedsOnlyRecentContactWithARelay(t *testing.T) {
	t.Parallel()
	for absence, expected := range map[time.Duration]bool{relayContactLifetime / 2: true, refusalGracePeriod - time.Second: false} {
		network := newTestNetwork(t)
		relay, neighbor, tablet := network.addNode("relay", true), network.addNode("neighbor", false), network.addNode("tablet", false)
		tablet.loseOwnWrite(false)
		network.connect(tablet, neighbor)
		relayEnd, startedAt := network.connect(tablet, relay), network.now
		network.maintainUntil(time.Minute, "the relay leaves", func() bool { return network.now.Sub(startedAt) >= refusalGracePeriod-absence })
		relayEnd.close(io.EOF)
		network.maintainUntil(time.Minute, "the grace period has ended", func() bool {
			return network.now.Sub(startedAt) >= refusalGracePeriod+2*repairRetryDelay
		})
		if actual := tablet.store.HasDamagedIndex(); actual != expected {
			t.Errorf("without a relay for the last %v, HasDamagedIndex = %t, expected %t", absence, actual, expected)
		}
	}
}

func TestMissingBlockThatNoPeerOffersIsAbandonedAndCanBeDropped(t *testing.T) {
	t.Parallel()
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

// restartAfterLostWrite leaves a recovering node whose write of later/0 is staged above a destroyed one.
func (n *testNode) restartAfterLostWrite() {
	n.author = "writer"
	n.loseOwnWrite(false)
	n.restartWithRebuild()
}

func TestNodeServesOnlyWithItsIntactWrites(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	neighbor, tablet := network.addNode("neighbor", false), network.addNode("tablet", false)
	tablet.restartAfterLostWrite()
	network.connect(neighbor, tablet)
	if tablet.waitUntilReady(); !tablet.hasKey("later/0") {
		t.Fatal("the tablet is ready without its intact write")
	}
	network.maintainUntil(5*time.Second, "the neighbor confirms the carried write", func() bool {
		return neighbor.hasKey("later/0") && tablet.countUnreplicated() == 0
	})
	tablet.requireLoss(store.Loss{LostCount: 1, ReissuedCount: 1})
}

// The caller of Maintain repeats it at once while it reports more work.
func TestFailedAbandonmentIsNotRepeatedAtOnce(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	var failureCount atomic.Int64
	tablet.expectsFullDisk, tablet.valueRunBytes = true, 1 // The first run of values ends before the damage.
	tablet.fs = errorfs.Wrap(tablet.fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate && strings.Contains(operation.Path, "index/values-") {
			failureCount.Add(1)
			return store.ErrDiskFull
		}
		return nil
	}))
	tablet.loseOwnWrite(false)
	requireNoError(t, tablet.store.Checkpoint())
	network.connect(tablet, relay)
	const maxStepCount = 100
	for range 2 * refusalGracePeriod / stepInterval {
		network.stepWithMaintenance()
		for stepCount := 0; tablet.Maintain(t.Context(), network.now); stepCount++ {
			if stepCount == maxStepCount {
				t.Fatalf("Maintain reports more work after %d steps with %d failed writes", stepCount, failureCount.Load())
			}
		}
	}
	if tablet.store.CountDamaged() == 0 || failureCount.Load() == 0 {
		t.Error("expected the failed copies of the values to prevent the abandonment")
	}
}
