package syncer

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/wire"
)

// damageIndex restarts n, and lets it find an unreadable table. Later reads succeed.
// The reads of the index fail again while the result is set.
func (n *testNode) damageIndex() *atomic.Bool {
	t := n.network.t
	var hasBadSector atomic.Bool
	n.close()
	n.fs = errorfs.Wrap(n.fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if hasBadSector.Load() && operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".sst") {
			return syscall.EIO
		}
		return nil
	}))
	n.open()
	hasBadSector.Store(true)
	_, err := n.store.Verify(t.Context())
	if hasBadSector.Store(false); !n.store.HasDamagedIndex() {
		t.Fatalf("HasDamagedIndex = false after Verify returned %v", err)
	}
	return &hasBadSector
}

func TestRebuildWaitsForAPeerWithThePrunedBlocks(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	tablet, lacking, holder := network.addNode("tablet", false), network.addNode("lacking", false), network.addNode("holder", false)
	tablet.write("pruned", 500)
	holder.copyLog(tablet)
	tablet.pruneLog()
	lacking.write("other", 600)
	holder.write("later", 1)
	tablet.damageIndex()
	tablet.withholdsState.Store(true)
	network.connect(tablet, lacking)
	for range 100 {
		if network.step(); tablet.CanRebuild() {
			t.Fatal("CanRebuild = true with a peer that has more blocks, and none of the pruned ones")
		}
	}
	network.connect(tablet, holder)
	network.runUntil(time.Second, "CanRebuild holds", func() bool { return tablet.CanRebuild() })
}

func TestRebuildWaitsForRoomToCatchUp(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	tablet, relay := network.addNode("tablet", false), network.addNode("relay", true)
	disk := tablet.moveToSmallDisk()
	tablet.write("pruned", 500)
	relay.copyLog(tablet)
	tablet.pruneLog()
	tablet.write("offline", 1)
	disk.fill(smallReserveBytes / 4)
	tablet.damageIndex()
	network.connect(tablet, relay)
	network.runUntil(5*time.Second, "the relay has the offline write", func() bool { return relay.hasKey("offline/0") })
	for range 100 {
		if network.step(); tablet.CanRebuild() {
			t.Fatal("CanRebuild = true on a disk that would admit no fetch after the rebuild")
		}
	}
	disk.foreignBytes = 0
	network.runUntil(time.Second, "CanRebuild holds", func() bool { return tablet.CanRebuild() })
}

func TestRebuildAcceptsPeersThatEachHaveOneHeadOfAHole(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	tablet, first, second := network.addNode("tablet", false), network.addNode("first", false), network.addNode("second", false)
	first.write("first", 200)
	second.write("second", 200)
	tablet.copyLog(first)
	tablet.copyLog(second)
	tablet.pruneLog()
	tablet.damageIndex()
	tablet.withholdsState.Store(true)
	network.connect(tablet, first)
	for range 100 {
		if network.step(); tablet.CanRebuild() {
			t.Fatal("CanRebuild = true with a peer that has one of two heads")
		}
	}
	network.connect(tablet, second)
	network.runUntil(time.Second, "CanRebuild holds", func() bool { return tablet.CanRebuild() })
}

func TestDamagedIndexIsNotReadForAPeerBeforeItsAnswer(t *testing.T) {
	t.Parallel()
	tablet := newTestNetwork(t).addNode("tablet", false)
	tablet.write("pruned", 500)
	tablet.pruneLog()
	heads := []block.ID{tablet.store.View().Heads[0].Hash.ID()}
	tablet.write("later", 1)
	tablet.damageIndex()
	peer := addScriptedPeer(tablet)
	peer.receive(&wire.Fetch{Have: heads, IsComplete: true})
	if peer.step(); peer.countSent(&wire.End{}) > 0 {
		t.Fatal("the fetch was served before the answer")
	}
	peer.receive(&wire.Answer{RequestID: 1, Bits: []bool{true}})
	if peer.step(); !tablet.CanRebuild() || peer.countSent(&wire.End{}) == 0 {
		t.Fatalf("CanRebuild = %v with the session error %v, expected true and a served fetch", tablet.CanRebuild(), peer.err)
	}
}

func TestNodeWithADamagedIndexDoesNotPrune(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	source, relay := network.addNode("source", false), network.addNode("relay", true)
	source.write("key", 5000)
	link := network.connect(source, relay)
	network.converge(10 * time.Second)
	network.runFor(2 * time.Second)
	link.close(nil)
	requireNoError(t, errors.Join(relay.store.Sync(), relay.store.Checkpoint()))
	relay.damageIndex()
	relay.config.RetentionBytes = 1
	if network.maintainFor(time.Second); relay.store.View().Horizon.End > 0 || !relay.CanRebuild() {
		t.Fatalf("horizon = %d and CanRebuild = %v, expected 0 and true", relay.store.View().Horizon.End, relay.CanRebuild())
	}
}

// The carriers of the retired index then supply what the relay lacks.
func TestReadyRelayPermitsARebuildWithoutThePrunedBlocks(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	tablet, relay := network.addNode("tablet", false), network.addNode("relay", true)
	tablet.write("pruned", 10)
	tablet.pruneLog()
	if tablet.damageIndex(); tablet.CanRebuild() {
		t.Fatal("CanRebuild = true without a peer")
	}
	network.connect(tablet, relay)
	network.runUntil(time.Second, "the relay permits the rebuild", func() bool { return tablet.CanRebuild() })
}
