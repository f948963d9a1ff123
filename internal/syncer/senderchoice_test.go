package syncer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/backoff"
	"github.com/norvane/dagkv/internal/block"
)

// writeUntil has each of writers write ten times a second until holds is true.
func (n *testNetwork) writeUntil(timeout time.Duration, description string, writers []*testNode, holds func() bool) {
	n.t.Helper()
	n.maintainUntil(timeout, description, func() bool {
		if n.now.UnixMilli()%100 == 0 {
			for _, writer := range writers {
				writer.write(fmt.Sprint("live-", writer.name, n.now.UnixMilli()), 1)
			}
		}
		return holds()
	})
}

// Both peers are far ahead and keep delivering, but each of those blocks is staged above the gap.
func TestGapIsCrossedWhileSeveralPeersDeliverAboveIt(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, first, second := network.addNode("relay", true), network.addNode("first", true), network.addNode("second", true)
	first.write("key", 2*maxUpstreamLagBlocks)
	second.copyLog(first)
	for _, peer := range []*testNode{first, second} {
		peer.SetLostBlocks([]block.Hash{first.readLink(1).Hash})
		network.connect(peer, relay)
	}
	network.writeUntil(2*unreadableGracePeriod, "the relay crosses the gap", []*testNode{first, second}, func() bool { return relay.hasKey("key/0") })
}

// The hole of a needless merge would make each peer of the relay take state too.
func TestNeedForStateEndsWhenTheBlocksArrive(t *testing.T) {
	t.Parallel()
	for delay := time.Second / 2; delay < blockGracePeriod-time.Second/2; delay += time.Second {
		network := newTestNetwork(t)
		ahead, behind, tablet := network.addNode("ahead", true), network.addNode("behind", true), network.addNode("tablet", false)
		ahead.write("history", 100)
		tablet.copyLog(ahead)
		tablet.pruneLog()
		tablet.write("own", 10)
		network.connect(tablet, behind)
		start := network.now
		network.writeUntil(time.Minute, "the delay passes", []*testNode{tablet}, func() bool { return network.now.Sub(start) > delay })
		network.connect(behind, ahead)
		network.writeUntil(time.Minute, "the need expires", []*testNode{tablet}, func() bool { return network.now.Sub(start) > 3*blockGracePeriod })
		network.converge(5*time.Second, "history/99", "own/9")
		requireSnapshotCount(t, behind, 0)
	}
}

func TestSecondNeedForStateHasItsOwnGracePeriod(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	ahead, behind, tablet := network.addNode("ahead", true), network.addNode("behind", true), network.addNode("tablet", false)
	for round := range 2 {
		ahead.write(fmt.Sprint("history-", round), 100)
		tablet.copyLog(ahead)
		tablet.pruneLog()
		tabletLink := network.connect(tablet, behind)
		network.maintainFor(time.Second)
		if round == 0 {
			tabletLink.close(nil)
		}
		backbone := network.connect(behind, ahead)
		network.converge(5 * time.Second)
		backbone.close(nil)
		network.maintainFor(time.Minute)
	}
	requireSnapshotCount(t, behind, 0)
}

// All writes of the other relay descend from its hole, so none reaches this relay's tablets before that merge.
func TestSlowTabletDoesNotDelayTheStateOfARelay(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, other, slow := network.addNode("relay", true), network.addNode("other", true), network.addNode("slow", false)
	slow.write("slow", 20_000)
	slow.pruneLog()
	other.write("other", 100)
	other.pruneLog()
	network.connect(relay, slow).bytesPerStep = 50
	network.maintainUntil(time.Minute, "a chunk arrives", func() bool { return hasChunks(relay.Status(0)) })
	network.connect(relay, other)
	network.maintainUntil(30*time.Second, "the other relay's state arrives", func() bool { return relay.hasKey("other/99") })
	network.connect(relay, slow)
	network.converge(time.Minute, "slow/19999", "other/99")
}

// A relay merges blocks during a download, and none of those may make it discard the chunks.
func TestRelayKeepsItsDownloadWhileBlocksArrive(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, pruned, writer := network.addNode("relay", true), network.addNode("pruned", false), network.addNode("writer", false)
	pruned.write("pruned", 10_000)
	pruned.pruneLog()
	var savedBytes int64
	for connectionCount := 0; !relay.hasKey("pruned/9999"); connectionCount++ {
		if connectionCount == 30 {
			t.Fatalf("the relay has %d bytes of the snapshot after 30 connections", savedBytes)
		}
		link, live, deadline := network.connect(relay, pruned), network.connect(writer, relay), network.now.Add(8*time.Second)
		link.bytesPerStep = 100
		network.writeUntil(time.Minute, "the connection ends", []*testNode{writer}, func() bool {
			status := relay.Status(0)
			if status.SnapshotBytes < savedBytes && status.SnapshotsInstalled == 0 {
				t.Fatalf("the download went from %d back to %d bytes", savedBytes, status.SnapshotBytes)
			}
			savedBytes = status.SnapshotBytes
			return network.now.After(deadline)
		})
		link.close(nil)
		live.close(nil)
		if connectionCount == 1 {
			if savedBytes == 0 {
				t.Fatal("no download is in progress at the restart")
			}
			relay.close()
			relay.open()
		}
	}
}

// setSenderRate sets the rate of the link to the download's current sender, and returns that relay's index.
func (f *snapshotFleet) setSenderRate(bytesPerStep int) int {
	index := slices.IndexFunc(f.relays, func(relay *testNode) bool { return relay.name == f.tablet.snapshotClient.GetSenderName() })
	f.links[index].bytesPerStep, f.links[index].reportsPartialFrames = bytesPerStep, true
	return index
}

func TestDownloadLeavesASlowSenderAndKeepsItsChunks(t *testing.T) {
	t.Parallel()
	f := newSnapshotFleet(t, 500)
	f.runTabletUntil(time.Minute, "half of the chunks arrive", func(status Status) bool { return status.SnapshotBytes > 200_000 })
	f.links[1-f.setSenderRate(10)].bytesPerStep = 2000
	versionCount := 0
	f.onMessage = func(_ *testEnd, m *Message) {
		if m.chunk != nil {
			versionCount += len(m.chunk.Versions)
		}
	}
	f.runTabletUntil(backoff.ConvergenceTime/2, "the snapshot is installed", isInstalled)
	if versionCount == 0 || versionCount > 24000*2/3 {
		t.Errorf("%d of 24000 versions arrived after the sender became slow, expected only the rest", versionCount)
	}
}

func TestDownloadReturnsToTheFasterSenderAndStaysThere(t *testing.T) {
	t.Parallel()
	f := newSnapshotFleet(t, 20)
	f.runTabletUntil(time.Minute, "the download starts", hasChunks)
	faster := f.relays[f.setSenderRate(100)].name
	f.bytesPerStep = 100
	var senderNames []string
	f.runTabletUntil(5*time.Minute, "the snapshot is installed", func(status Status) bool {
		if name := f.tablet.snapshotClient.GetSenderName(); name != "" {
			senderNames = slices.Compact(append(senderNames, name))
		}
		return isInstalled(status)
	})
	if len(senderNames) != 3 || senderNames[2] != faster {
		t.Errorf("the senders were %v, expected one trial and a return to %s", senderNames, faster)
	}
}
