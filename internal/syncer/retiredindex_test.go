package syncer

import (
	"fmt"
	"slices"
	"testing"
	"time"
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
