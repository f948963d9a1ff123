package syncer

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/store"
)

func TestRetiredIndexIsRemovedOnceItsValuesAreCarried(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	tablet, relay, holder := network.addNode("tablet", false), network.addNode("relay", true), network.addNode("holder", false)
	holder.write("pruned", 50)
	tablet.copyLog(holder)
	tablet.pruneLog()
	relay.write("other", 100)
	tablet.close()
	tablet.retireStore()
	tablet.skipsGenesis = true
	tablet.open()
	isRemoved := func() bool {
		_, err := tablet.fs.Stat("data/index")
		return err != nil
	}
	if network.maintainFor(3 * retiredQueryInterval); isRemoved() {
		t.Fatal("the index is removed, although no peer has its values")
	}
	network.connect(tablet, relay)
	network.maintainUntil(time.Minute, "the retained index is removed", isRemoved)
	network.maintainUntil(time.Minute, "the relay has the carriers", func() bool { return tablet.countUnreplicated() == 0 })
	for index := range 50 {
		key := fmt.Sprint("pruned/", index)
		if actual, expected := relay.listVersions(key), holder.listVersions(key); !slices.Equal(actual, expected) {
			t.Fatalf("the relay has the versions %v of key %q, expected %v", actual, key, expected)
		}
	}
}

func TestRebuildOnAFullDiskLeavesItsSpaceToTheCatchUp(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addAuthor()
	relay.write("pruned", 50)
	tablet.copyLog(relay)
	tablet.pruneLog()
	relay.writeLarge("large", smallReserveBytes/4)
	tablet.copyLog(relay)
	tablet.write("offline", 1)
	expected := tablet.listVersions("offline/0")
	disk := tablet.moveToSmallDisk()
	disk.fill(smallReserveBytes / 8)
	tablet.skipsGenesis = true
	if tablet.restartWithRebuild(); disk.countFreeBytes() == 0 {
		t.Fatal("the rebuild has filled the disk")
	}
	disk.fill(smallReserveBytes * 3 / 2)
	if network.maintainFor(5 * time.Second); tablet.store.View().StagedCount > 0 {
		t.Fatalf("%d orphans are staged before the catch-up, expected none", tablet.store.View().StagedCount)
	}
	network.connect(tablet, relay)
	network.maintainUntil(time.Minute, "the relay has the offline write", func() bool { return relay.hasKey("offline/0") && !tablet.hasRetiredStore() })
	if versions := relay.listVersions("offline/0"); !slices.Equal(versions, expected) {
		t.Errorf("the offline write has the versions %v, expected %v", versions, expected)
	}
}

func TestDamagedPeerDoesNotConfirmARetiredStore(t *testing.T) {
	t.Parallel()
	for _, isDamaged := range []bool{false, true} {
		network := newTestNetwork(t)
		relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
		relay.write("pruned", 50)
		tablet.copyLog(relay)
		tablet.pruneLog()
		if relay.pruneLog(); isDamaged {
			relay.damageIndex()
		}
		disk := tablet.moveToSmallDisk()
		tablet.skipsGenesis = true
		tablet.restartWithRebuild()
		disk.fill(smallReserveBytes / 16)
		network.redialFor(5*retiredQueryInterval, tablet, relay)
		if tablet.hasRetiredStore() != isDamaged {
			t.Errorf("hasRetiredStore = %t with isDamaged = %t, expected equal values", tablet.hasRetiredStore(), isDamaged)
		}
	}
}

func TestRestartDoesNotPostponeTheWarningAboutAnUnreadableRetiredFile(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay := network.addNode("relay", true)
	relay.close()
	requireNoError(t, errors.Join(relay.fs.MkdirAll("data/unreadable", 0o700), fileutil.WriteFile(relay.fs, "data/unreadable/0000000001.log", make([]byte, 100))))
	relay.fs = errorfs.Wrap(relay.fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && strings.HasPrefix(operation.Path, "data/unreadable/") {
			return syscall.EIO
		}
		return nil
	}))
	deadline := network.now.Add(erasureGracePeriod + 10*time.Second)
	for run := range 2 {
		relay.open()
		relay.setRetentionAge()
		if network.maintainFor(2 * testRetentionAge); !relay.IsErasureOverdue(deadline) {
			t.Errorf("IsErasureOverdue = false in run %d, expected true", run)
		}
		relay.close()
	}
	relay.open()
}

func TestFullDiskWithoutAStoreUploadsItsJournal(t *testing.T) {
	t.Parallel()
	for _, isRelay := range []bool{true, false} {
		network := newTestNetwork(t)
		peer, tablet := network.addNode("peer", isRelay), network.addNode("writer", false)
		tablet.author = tablet.name
		peer.write("pruned", 50)
		tablet.copyLog(peer)
		tablet.pruneLog()
		tablet.write("offline", 3)
		tablet.close()
		tablet.open()
		tablet.writeLarge("large", smallReserveBytes/2)
		disk := tablet.moveToSmallDisk()
		tablet.close()
		requireNoError(t, errors.Join(disk.RemoveAll("data/index"), disk.RemoveAll("data/log")))
		disk.fill(0)
		tablet.skipsGenesis = true
		tablet.open()
		tablet.SetSeedsTried()
		network.redialFor(10*time.Second, tablet, peer)
		if count := tablet.store.View().Replication.UnreplicatedCount; count > 0 || !peer.hasKey("offline/2") || !peer.hasKey("large") {
			t.Fatalf("%d blocks are unreplicated with isRelay = %t, expected that the peer has every write", count, isRelay)
		}
		// Only the confirmation of a relay frees the journal.
		if !isRelay {
			disk.foreignBytes = 0
		}
		disk.foreignBytes = max(0, disk.foreignBytes-smallReserveBytes*3/2)
		network.redialFor(time.Minute, tablet, peer)
		if tablet.State() != StateReady || !tablet.hasKey("large") || tablet.store.GetLoss() != (store.Loss{}) {
			t.Fatalf("State = %v and GetLoss = %+v with isRelay = %t, expected a ready tablet with its writes", tablet.State(), tablet.store.GetLoss(), isRelay)
		}
	}
}

func TestPurgeOfAnotherKeyHidesNoValueOfARetiredIndex(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	tablet, relay := network.addNode("tablet", false), network.addNode("relay", true)
	tablet.writeBlock(block.Dot{Writer: forkedWriter, Sequence: 1}, 2, "older")
	tablet.pruneLog()
	relay.deleteKey("other")
	if network.runPurgers(2*testTombstoneRetention + time.Minute); relay.store.View().Purges.CollectedEnd == 0 {
		t.Fatal("the relay has collected no purge")
	}
	relay.pruneLog()
	tablet.skipsGenesis = true
	tablet.restartWithRebuild()
	network.connect(tablet, relay)
	network.maintainUntil(time.Minute, "the relay has the value", func() bool { return relay.hasKey("older") })
}

// addFullWriter returns a tablet whose journal has order/0. It has lost its store, and has no room for a catch-up.
func (n *testNetwork) addFullWriter(relay *testNode) (*testNode, *smallDisk) {
	tablet := n.addNode("writer", false)
	tablet.author = tablet.name
	relay.write("pruned", 50)
	tablet.copyLog(relay)
	tablet.pruneLog()
	tablet.write("order", 1)
	disk := tablet.moveToSmallDisk()
	tablet.close()
	requireNoError(n.t, errors.Join(disk.RemoveAll("data/index"), disk.RemoveAll("data/log")))
	disk.fill(0)
	tablet.skipsGenesis = true
	tablet.open()
	tablet.SetSeedsTried()
	return tablet, disk
}

// The uploader's heads from the end of that session lack the uploaded block.
func TestWipedReceiverOfAJournalAwaitsItsUploader(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, cart := network.addNode("relay", true), network.addNode("cart", false)
	writer, disk := network.addFullWriter(relay)
	network.connect(cart, relay)
	network.runFor(2 * deviceSaveInterval)
	cart.disconnect()
	if network.redialFor(10*time.Second, writer, cart); !cart.hasKey("order/0") {
		t.Fatal("the tablet lacks the uploaded write")
	}
	cart.disconnect()
	cart.sendOnlyRows(relay)
	cart.replaceDisk(StateJoining)
	network.connect(cart, relay)
	cart.expectAwaitedAfter(10*time.Second, writer.name)
	network.connect(writer, cart)
	if cart.servesWithoutKey("order/0") {
		t.Fatal("the tablet serves without order/0, which it has shown and the writer's journal has")
	}
	disk.foreignBytes = 0
	network.redialFor(time.Minute, writer, relay)
	cart.expectOrderAfterRecovery()
}
