package syncer

import (
	"fmt"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
)

func TestKnownFaultTabletHasNoLimitOnNeededHoles(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	tablet, peer := network.addNode("tablet", false), network.addNode("peer", false)
	for index := range uint64(maxOptionalHoles + 2) {
		tablet.write(fmt.Sprint("stored-", index), 1)
		peer.writeBlock(block.Dot{Writer: forkedWriter, Sequence: index + 1}, index+10, "pruned")
		peer.pruneLog()
		link := network.connect(peer, tablet)
		network.converge(time.Minute)
		link.close(nil)
	}
	holeCount := len(tablet.store.View().Holes)
	expectFailure(t, holeCount <= maxOptionalHoles, fmt.Sprintf("the tablet lists %d holes", holeCount))
}
