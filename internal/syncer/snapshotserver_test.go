package syncer

import (
	"fmt"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/workload"
)

// countDownloadedBytes returns what a relay's connections deliver to an empty tablet, if each is cut after connectionBytes.
func countDownloadedBytes(t *testing.T, connectionBytes int) (byteCount int) {
	t.Helper()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	relay.config.SnapshotMinBytes = 1
	var writes []*store.Write
	for write := range workload.GenerateOrders(1, 6000, 6000) {
		operations := []store.Operation{{Key: []byte(write.Key), Value: write.Value}}
		writes = append(writes, &store.Write{Author: "writer", Now: time.UnixMilli(2), Operations: operations})
	}
	for range 2 {
		for _, write := range writes {
			requireNoError(t, relay.store.Write(&store.Write{Author: write.Author, Now: write.Now, Operations: write.Operations}))
		}
	}
	network.onMessage = func(end *testEnd, m *Message) {
		if end.node == tablet {
			byteCount += m.frameSize
		}
	}
	network.runUntil(2*time.Minute, "the snapshot is installed", func() bool {
		if len(tablet.sessions) == 0 {
			network.connect(tablet, relay).remainingBytes = connectionBytes
		}
		tablet.Maintain(t.Context(), network.now)
		return isInstalled(tablet.Status(0))
	})
	return byteCount
}

func TestCutsAddNoBytesToASnapshot(t *testing.T) {
	t.Parallel()
	uncutBytes := countDownloadedBytes(t, 0)
	for _, connectionBytes := range []int{50_000, 300_000} {
		byteCount := countDownloadedBytes(t, connectionBytes)
		t.Logf("connections of %d bytes delivered %d bytes, and one connection %d", connectionBytes, byteCount, uncutBytes)
		if byteCount > uncutBytes*105/100 {
			t.Errorf("connections of %d bytes: expected at most 1.05 times the bytes of one connection", connectionBytes)
		}
	}
}

// Each slow tablet pins another view, and all of those precede the relay's hole.
func TestSlowDownloadsDoNotBlockTheStateAfterAMerge(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, fast, pruned := network.addNode("relay", true), network.addNode("fast", true), network.addNode("pruned", false)
	relay.config.SnapshotMinBytes = 1
	network.connect(fast, relay)
	var slowLinks []*testEnd
	relay.writeRandom(1000, 1000)
	for index := range maxRelayPins {
		relay.writeRandom(1000, 1000)
		slow := network.addNode(fmt.Sprint("slow-", index), false)
		link := network.connect(slow, relay)
		link.bytesPerStep, link.reportsPartialFrames, slowLinks = 50, true, append(slowLinks, link)
		network.maintainUntil(time.Minute, "a chunk arrives", func() bool { return hasChunks(slow.Status(0)) })
	}
	if count := len(relay.snapshotServer.pins); count != maxRelayPins {
		t.Fatalf("%d views are pinned, expected %d", count, maxRelayPins)
	}
	pruned.write("pruned", 100)
	pruned.pruneLog()
	network.connect(pruned, relay)
	network.maintainUntil(time.Minute, "the other relay has the merged state", func() bool { return fast.hasKey("pruned/99") })
	network.maintainUntil(time.Minute, "the evicted view is closed", func() bool { return len(relay.snapshotServer.pins) <= maxRelayPins })
	for _, link := range slowLinks {
		if isInstalled(link.peer.node.Status(0)) || !hasChunks(link.peer.node.Status(0)) {
			t.Errorf("%s has no download in progress", link.peer.node.name)
		}
		link.bytesPerStep = 0
	}
	network.converge(time.Minute, "pruned/99", "random/999")
}
