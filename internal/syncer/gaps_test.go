package syncer

import (
	"fmt"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/backoff"
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/download"
	"github.com/norvane/dagkv/internal/schedule"
	"github.com/norvane/dagkv/internal/wire"
)

// Each path has every wait that can precede its last transfer. The rest of the convergence time is left for that transfer.
func TestWaitsFitTheConvergenceTime(t *testing.T) {
	t.Parallel()
	const (
		minTransferTime = backoff.ConvergenceTime / 10
		firstFetch      = announceInterval + schedule.CrossRoleAntiEntropyDelay + gapCheckInterval
	)
	retry := download.MaxRetryDelay + download.SenderReturnTimeout
	for path, sum := range map[string]time.Duration{
		"a block becomes readable": firstFetch + slowProbePolicy.Max + schedule.DrainTimeout,
		"a block is pruned":        firstFetch + blockGracePeriod + deliveryTimeout + retry,
		"a relay has a backlog":    firstFetch + blockGracePeriod + relayBacklogTimeout + retry,
		"a block stays unreadable": firstFetch + unreadableGracePeriod + deliveryTimeout + retry,
		// The sender's repair runs beside the receiver's waits, unless it cannot name the block or serve its state meanwhile.
		"a repair ends in a hole": refusalGracePeriod + firstFetch + blockGracePeriod + deliveryTimeout + download.SenderReturnTimeout,
		"a repair ends a refusal": refusalGracePeriod + deliveryTimeout + retry,
		"a fast sender appears":   announceInterval + 3*download.MeasurementPeriod + download.SenderReturnTimeout,
	} {
		if limit := backoff.ConvergenceTime - minTransferTime; sum > limit {
			t.Errorf("%s: the waits add up to %v, limit %v", path, sum, limit)
		}
	}
}

// The holder refuses its state too, so the gap lasts. Each fetch would walk the blocks above it.
func TestLastingGapStartsNoFetch(t *testing.T) {
	t.Parallel()
	const tabletCount, aboveCount, duration = 67, 2000, 2 * time.Minute
	network := newTestNetwork(t)
	holder, relay := network.addNode("holder", true), network.addNode("relay", true)
	holder.write("key", 1+aboveCount)
	requireNoError(t, holder.store.Sync())
	holder.SetFaults([]block.Hash{holder.readLink(1).Hash}, false)
	direct := network.addNode("direct", false)
	waitingEnds := []*testEnd{network.connect(relay, holder).peer, network.connect(direct, holder).peer}
	for index := range tabletCount {
		network.connect(network.addNode(fmt.Sprint("tablet-", index), false), relay)
	}
	network.maintainFor(unreadableGracePeriod + 5*time.Second)
	if relay.store.View().StagedCount != aboveCount || direct.store.View().StagedCount != aboveCount {
		t.Fatalf("the relay has staged %d blocks and the tablet %d, expected %d",
			relay.store.View().StagedCount, direct.store.View().StagedCount, aboveCount)
	}
	for _, end := range network.ends {
		end.sentKinds, end.sentPredicates = [256]int{}, [256]int{}
	}
	network.maintainFor(duration)
	for _, end := range network.ends {
		probeLimit, openLimit := 0, 0
		if end == waitingEnds[0] || end == waitingEnds[1] {
			probeLimit, openLimit = int(duration/download.MaxRetryDelay), int(duration/download.MaxRetryDelay)
		}
		fetchCount, openCount := end.countSent(&wire.Fetch{}), end.countSent(&wire.SnapshotOpen{})
		probeCount := end.sentPredicates[wire.PredicateReadable]
		if fetchCount > 0 || probeCount > probeLimit || openCount > openLimit {
			t.Errorf("%s sent %d fetches, %d probes and %d requests for state to %s, limits 0, %d and %d",
				end.node.name, fetchCount, probeCount, openCount, end.peer.node.name, probeLimit, openLimit)
		}
	}
	holder.SetFaults(nil, false)
	network.converge(download.MaxRetryDelay+5*time.Second, "key/0")
	requireSnapshotCount(t, relay, 0)
	requireNoDuplicates(t, direct, 1+aboveCount)
}

// The fetch of the block would overtake the download, which would then be discarded.
func TestBlockThatReturnsAfterTheLastProbeIsNotReplacedByState(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	relay.write("key", 100)
	requireNoError(t, relay.store.Sync())
	relay.SetLostBlocks([]block.Hash{relay.readLink(1).Hash})
	network.connect(tablet, relay)
	network.onMessage = func(_ *testEnd, m *Message) {
		if _, isOpen := m.control.(*wire.SnapshotOpen); isOpen {
			relay.SetLostBlocks(nil)
		} else if m.chunk != nil {
			t.Fatal("the relay sends its state in place of a readable block")
		}
	}
	network.converge(unreadableGracePeriod+download.MaxRetryDelay+5*time.Second, "key/0")
}

// The connection is cut before the refusal arrives. The next one repeats the request before the peer has reported anything on it.
func TestBlockThatReturnsDuringAReconnectIsNotReplacedByState(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	relay.write("key", 100)
	requireNoError(t, relay.store.Sync())
	relay.SetFaults([]block.Hash{relay.readLink(1).Hash}, false)
	relayEnd := network.connect(tablet, relay)
	network.maintainUntil(2*unreadableGracePeriod, "a request for state", tablet.isDownloading)
	relayEnd.close(nil)
	relay.SetFaults(nil, false)
	network.onMessage = func(_ *testEnd, m *Message) {
		if m.chunk != nil {
			t.Fatal("the relay sends its state in place of a readable block")
		}
	}
	network.connect(tablet, relay)
	network.converge(5*time.Second, "key/0")
}

// The relay's target has later blocks too, so its heads are not merged when it arrives.
func TestBlockThatArrivesBeforeTheTargetStartsNoDownload(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	relay.write("key", 100)
	requireNoError(t, relay.store.Sync())
	relay.SetLostBlocks([]block.Hash{relay.readLink(1).Hash})
	network.connect(tablet, relay)
	network.maintainUntil(2*unreadableGracePeriod, "a request for state", tablet.isDownloading)
	tablet.copyLog(relay)
	relay.write("later", 1)
	requireNoError(t, relay.store.Sync())
	network.onMessage = func(*testEnd, *Message) {
		if tablet.snapshotFiles.download != nil {
			t.Fatal("the tablet has started a download for a block that it has stored")
		}
	}
	network.converge(5*time.Second, "later/0")
	if network.maintainFor(time.Second); len(tablet.gaps.unreadable) > 0 {
		t.Errorf("the tablet keeps %d unreadable blocks after its request has ended, expected 0", len(tablet.gaps.unreadable))
	}
}

func TestLineOfRelaysWaitsForAHoleOnce(t *testing.T) {
	t.Parallel()
	const hopCount = 7
	network := newTestNetwork(t)
	pruned := network.addNode("pruned", true)
	previous := network.addNode("relay-0", true)
	first := previous
	for hop := 1; hop < hopCount; hop++ {
		next := network.addNode(fmt.Sprint("relay-", hop), true)
		network.connect(next, previous)
		previous = next
	}
	pruned.write("pruned", 100)
	pruned.pruneLog()
	network.connect(first, pruned)
	network.converge(blockGracePeriod+hopCount*2*announceInterval, "pruned/99")
}

// The unreadable block is the peer's head, so no staged block keeps it listed as missing between the connections.
func TestGracePeriodOutlastsShortConnections(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	tablet.write("lost", 1)
	requireNoError(t, tablet.store.Sync())
	tablet.SetLostBlocks([]block.Hash{tablet.readLink(1).Hash})
	for start := network.now; !relay.hasKey("lost/0"); {
		if network.now.Sub(start) > backoff.ConvergenceTime {
			t.Fatal("the relay has not crossed the gap")
		}
		link := network.connect(tablet, relay)
		network.maintainFor(3 * time.Second)
		link.close(nil)
		network.maintainFor(2 * time.Second)
	}
}

// The tablet cannot look the reported block up in the hole that has replaced it, and its reporter cannot verify that hole.
func TestUnreadableFormat1BlockIsCrossedOnce(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	reporter, pruned, tablet := network.addNode("reporter", true), network.addNode("pruned", true), network.addNode("tablet", false)
	for index := range 10 {
		reporter.writeLegacy(fmt.Sprint("key/", index), 10)
	}
	pruned.copyLog(reporter)
	pruned.write("later", 2)
	pruned.pruneLog()
	reporter.SetLostBlocks([]block.Hash{reporter.readLink(10).Hash})
	reporter.scheduler.PauseUntil(network.now.Add(time.Hour))
	reporter.disableDownloads()
	end := network.connect(tablet, reporter).peer
	network.maintainFor(2 * time.Second)
	link := network.connect(tablet, pruned)
	network.maintainUntil(time.Minute, "the tablet has the state", func() bool { return tablet.hasKey("later/1") })
	link.close(nil) // That peer would identify the block.
	// The tablet may have asked either relay for its first verification.
	openCount := end.countSent(&wire.SnapshotOpen{})
	network.maintainFor(time.Minute)
	receivedCount := tablet.Counters().BlocksReceived
	if network.maintainFor(2 * time.Minute); tablet.Counters().BlocksReceived > receivedCount {
		t.Errorf("the tablet received %d more blocks that its hole has, expected none", tablet.Counters().BlocksReceived-receivedCount)
	}
	if added := end.countSent(&wire.SnapshotOpen{}) - openCount; added > 0 {
		t.Errorf("the tablet asked the reporter for state %d times, expected none", added)
	}
	requireSnapshotCount(t, tablet, 1)
}

// The head of the tablet is the block that the relay cannot read, and the tablet's first fetch is late.
func TestGapOfOnePeerDoesNotMakeTheTargetOfAnotherUnreachable(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	withholding, tablet, joining := network.addNode("withholding", true), network.addNode("tablet", false), network.addNode("joining", true)
	withholding.write("order", 10)
	tablet.copyLog(withholding)
	withholding.write("later", 2)
	withholding.SetFaults([]block.Hash{withholding.readLink(10).Hash}, false)
	joining.replaceDisk(StateJoining)
	network.connect(joining, withholding)
	network.maintainFor(gapSettleTime - time.Second/2)
	network.connect(tablet, joining).fetch.DelayUntil(network.now.Add(5 * time.Second))
	network.maintainUntil(30*time.Second, "the relay is ready", func() bool { return joining.State() == StateReady })
	if !joining.hasKey("order/9") {
		t.Error("the relay is ready without the block that the tablet can send")
	}
}

// A discovery of that many heads in both directions would fill each connection of 50 kB.
func TestEqualHeadsNeedNoDiscovery(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	first, second := network.addNode("first", false), network.addNode("second", false)
	first.addHeads(5 * wire.MaxHaveCount)
	second.addHeads(5 * wire.MaxHaveCount)
	link := network.connect(first, second)
	network.runFor(2 * time.Second)
	for _, end := range []*testEnd{link, link.peer} {
		if count := end.sentPredicates[wire.PredicateStored]; count > 0 || end.fetch.Phase() != schedule.PhaseFollowing {
			t.Errorf("%s sent %d discovery queries and is %v, expected none and a follow", end.node.name, count, end.fetch.Phase())
		}
	}
	first.write("live", 1)
	network.converge(2*time.Second, "live/0")
}

func TestReportedBlockIsForgottenOnceItsPeerReturnsWithoutIt(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay := network.addNode("relay", true)
	peer := addScriptedPeer(relay)
	peer.recordGaps(network.now, []block.Ref{makeUnknownRef(1)}, false)
	network.runFor(gapCheckInterval)
	peer.close(nil)
	if network.runFor(2 * gapCheckInterval); len(relay.gaps.records) != 1 {
		t.Fatalf("%d gap records while the peer is absent, expected 1", len(relay.gaps.records))
	}
	network.connect(network.addNode("script", false), relay)
	if network.runFor(2 * gapCheckInterval); len(relay.gaps.records)+len(relay.gaps.awaited) > 0 {
		t.Fatalf("gap records = %v with the awaited blocks %v, expected none", relay.gaps.records, relay.gaps.awaited)
	}
}

// The blocks that stay unreadable fill the list of a request, so the others need further requests.
func TestGapsBeyondTheListOfOneRequestAreFetched(t *testing.T) {
	t.Parallel()
	const gapCount = wire.MaxMissingCount + 400
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	relay.write("chain", 2*gapCount)
	requireNoError(t, relay.store.Sync())
	var withheld []block.Hash
	for index := range uint64(gapCount) {
		withheld = append(withheld, relay.readLink(1+2*index).Hash)
	}
	relay.SetFaults(withheld, false)
	network.connect(tablet, relay)
	network.runUntil(10*time.Second, "the readable blocks are staged", func() bool { return tablet.store.View().StagedCount == gapCount })
	var unreadable []block.Hash
	for index, missing := range tablet.store.Tips().Missing {
		if index%10 != 0 {
			unreadable = append(unreadable, missing.Hash)
		}
	}
	relay.SetFaults(unreadable, false)
	network.runUntil(20*time.Second, "only the unreadable blocks are missing", func() bool { return len(tablet.store.Tips().Missing) == len(unreadable) })
}

func TestUnreachableBlockCostsNoTraffic(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	relay.write("key", 10)
	requireNoError(t, relay.store.Sync())
	relay.withholdFrom(1)
	link := network.connect(tablet, relay)
	// The measurement starts after the grace period and the first idle pings, and spans a whole number of the later ones.
	measureBytes := func() int {
		network.maintainFor(2 * time.Minute)
		link.sentBytes, link.peer.sentBytes = 0, 0
		network.maintainFor(2 * time.Minute)
		return link.sentBytes + link.peer.sentBytes
	}
	waitingBytes := measureBytes()
	relay.SetFaults(nil, false)
	network.converge(2*time.Second, "key/0")
	if idleBytes := measureBytes(); waitingBytes > idleBytes {
		t.Errorf("a waiting link carries %d bytes in two minutes, and an idle one %d", waitingBytes, idleBytes)
	}
}
