package syncer

import (
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
)

func TestStagedBlockMergesAfterAPruneHasCoveredItsMissingParent(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	relay.writeBlock(block.Dot{Writer: forkedWriter, Sequence: 1}, 2, "parent")
	relay.writeBlock(block.Dot{Writer: 2 * forkedWriter, Sequence: 1}, 3, "child")
	tablet.writeBlock(block.Dot{Writer: forkedWriter, Sequence: 1}, 4, "clone")
	tablet.copyBlocks(relay, store.Range{First: 2, End: 3})
	tablet.pruneLog()
	relay.pruneLog()
	relay.disableDownloads()
	network.connect(tablet, relay)
	network.maintainUntil(time.Minute, "the tablet has both writes of the relay", func() bool { return tablet.hasKey("parent") && tablet.hasKey("child") })
}
