package syncer

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
)

// These tests combine another fault with a format 1 or forked block, which a node cannot look up in its hole.

// A standby has offered a forked block, which a hole now hides. No fetch from a standby ends that offer.
func TestStaleOfferOfAnotherBlockDoesNotDelayAReissue(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	tablet.restartAfterLostWrite()
	link := network.connect(relay, tablet)
	link.gaps.readable, link.gaps.offeredAt = []block.Ref{makeUnknownRef(1)}, network.now.Add(time.Hour)
	network.maintainUntil(unreadableGracePeriod/2, "the relay has the reissued write", func() bool {
		return tablet.State() == StateReady && relay.hasKey("later/0")
	})
	tablet.requireLoss(store.Loss{LostCount: 1, ReissuedCount: 1})
}

// The holder cannot confirm that its hole has the block that the other peer cannot read, its first connection is cut,
// and the fetch on the second one is late.
func TestFormat1TargetInAHoleStaysReachableAfterACut(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	withholding := network.addNode("withholding", true)
	for index := range 10 {
		withholding.writeLegacy(fmt.Sprint("key/", index), 10)
	}
	withholding.write("later", 2)
	holder := network.addNodeFromState("holder", withholding)
	withholding.SetFaults([]block.Hash{withholding.readLink(10).Hash}, false)
	tablet := network.addNode("tablet", false)
	tablet.replaceDisk(StateJoining)
	network.connect(tablet, withholding)
	network.maintainFor(gapSettleTime - time.Second/2)
	link := network.connect(holder, tablet)
	link.fetch.DelayUntil(network.now.Add(time.Hour))
	network.maintainFor(time.Second / 4)
	link.close(errors.New("cut"))
	network.connect(holder, tablet).fetch.DelayUntil(network.now.Add(5 * time.Second))
	if network.maintainFor(time.Minute); tablet.State() == StateReady && !tablet.hasKey("key/9") {
		t.Fatal("the tablet is ready without the block that the holder's state has")
	}
	withholding.SetFaults(nil, false)
	tablet.waitUntilReady()
	tablet.requireStateOf(holder, "key/9", "later/1")
}
