package syncer

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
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
	network.maintainUntil(offerGracePeriod/2, "the relay has the reissued write", func() bool {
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

// A legacy horizon of 705 heads takes 18 kB of each Fetch, unless the witness replaces it.
// The questions about 1,000 heads fill a connection, so the next one must resume them.
func TestLargeLegacyHorizonCrossesShortConnections(t *testing.T) {
	t.Parallel()
	for _, headCount := range []int{705, 1000, 1536} {
		t.Run(fmt.Sprint("headCount=", headCount), func(t *testing.T) {
			network := newTestNetwork(t)
			source := network.addNode("source", false)
			source.addHeads(headCount)
			first, second := network.addNodeFromState("first", source), network.addNodeFromState("second", source)
			if count := len(first.store.View().LegacyHorizon.Heads); count != headCount {
				t.Fatalf("the legacy horizon has %d heads, expected %d", count, headCount)
			}
			first.write("first", 1)
			second.write("second", 1)
			network.syncThroughCuts(first, second)
		})
	}
}

// The witness of both tablets is a block of a forked writer, which neither can look up in its hole.
func TestEqualWitnessesProveSharedFormat1Blocks(t *testing.T) {
	network := newTestNetwork(t)
	source := network.addNode("source", false)
	source.writeLegacy("legacy", 5)
	source.writeBranch("branch", 1)
	source.write("later", 1)
	first, second := network.addNodeFromState("first", source), network.addNodeFromState("second", source)
	for _, tablet := range []*testNode{first, second} {
		tablet.writeBlock(block.Dot{Writer: forkedWriter * block.Writer(len(tablet.name)), Sequence: 1}, 30, tablet.name)
		tablet.write(tablet.name, 1)
		tablet.pruneLog()
		requireNoError(t, errors.Join(tablet.store.MarkForks(store.Forks{{Writer: forkedWriter}}), tablet.store.Sync()))
	}
	network.connect(first, second)
	network.maintainFor(time.Minute)
	first.requireStateOf(second, "legacy", "first", "second")
}

// The witness of second is a block of a forked writer, which first cannot look up in its hole. Second has the witness of first.
func TestEqualCountsProveSharedFormat1Blocks(t *testing.T) {
	network := newTestNetwork(t)
	source, second := network.addNode("source", false), network.addNode("second", false)
	source.writeLegacy("legacy", 5)
	second.copyLog(source)
	second.writeBranch("branch", 1)
	source.write("later", 1)
	source.copyLog(second)
	second.copyLog(source)
	first := network.addNodeFromState("first", source)
	for _, tablet := range []*testNode{first, second} {
		tablet.writeBlock(block.Dot{Writer: forkedWriter * block.Writer(len(tablet.name)), Sequence: 1}, 30, tablet.name)
		tablet.write(tablet.name, 1)
		tablet.pruneLog()
		requireNoError(t, errors.Join(tablet.store.MarkForks(store.Forks{{Writer: forkedWriter}}), tablet.store.Sync()))
	}
	network.connect(first, second)
	network.maintainFor(time.Minute)
	first.requireStateOf(second, "legacy", "first", "second")
}

// The sender of the tablet's download never answers its opening, and each connection to the other branch ends within that branch.
func TestShortConnectionsDoNotRepeatUnplacedBlocksWhileADownloadOpens(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	tablet, long, short := network.addNode("tablet", false), network.addNode("long", true), network.addNode("short", false)
	long.writeBranch("long", 140)
	short.writeBranch("short", 130)
	short.writeRandom(100, 1<<10)
	tablet.copyLog(long)
	tablet.pruneLog()
	for _, node := range []*testNode{tablet, long, short} {
		requireNoError(t, errors.Join(node.store.MarkForks(store.Forks{{Writer: forkedWriter}}), node.store.Sync()))
	}
	stalled := network.connect(tablet, long)
	network.onMessage = func(receiver *testEnd, _ *Message) {
		if receiver == stalled && stalled.peer.countSent(&wire.SnapshotOpen{}) > 0 {
			stalled.bytesPerStep = -1
		}
	}
	network.runUntil(5*time.Second, "the tablet opens a download", func() bool { return stalled.bytesPerStep < 0 })
	var receivedCounts []uint64
	for range 5 {
		end := network.connect(tablet, short)
		end.remainingBytes = 50_000
		network.runFor(300 * time.Millisecond)
		end.close(errors.New("cut"))
		receivedCounts = append(receivedCounts, tablet.totals.blocksReceived.Load())
	}
	if receivedCounts[0] == 0 || receivedCounts[4] != receivedCounts[0] {
		t.Errorf("the totals of received blocks are %v, expected blocks on the first connection only", receivedCounts)
	}
	stalled.close(errors.New("cut"))
	network.connect(tablet, short)
	network.maintainFor(time.Minute)
	tablet.requireStateOf(short, "shared", "short/129", "long/139", "random/99")
}
