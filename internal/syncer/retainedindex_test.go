package syncer

import (
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/fileutil"
)

func TestRetainedIndexIsRemovedOnceAPeerHasItsHoles(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	tablet, relay, holder := network.addNode("tablet", false), network.addNode("relay", true), network.addNode("holder", false)
	holder.write("pruned", 50)
	tablet.copyLog(holder)
	tablet.pruneLog()
	relay.write("other", 100)
	tablet.close()
	requireNoError(t, fileutil.WriteFile(tablet.fs, "data/REBUILD", nil))
	tablet.skipsGenesis = true
	tablet.open()
	isRemoved := func() bool {
		_, err := tablet.fs.Stat("data/index.retained-1")
		return err != nil
	}
	network.connect(tablet, relay)
	if network.maintainFor(3 * retainedQueryInterval); isRemoved() {
		t.Fatal("the index is removed, although no peer has its pruned blocks")
	}
	relay.copyLog(holder)
	network.maintainUntil(retainedQueryInterval+time.Second, "the retained index is removed", isRemoved)
}
