package syncer

import (
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/download"
)

// The next target discards a chunk that was requested before the fork.
func TestChunkAfterAForkIsNotReportedAsSaved(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	tablet, peer := network.addNode("tablet", false), network.addNode("peer", false)
	peer.writeBranch("long", 5)
	peer.pruneLog()
	link := network.connect(tablet, peer)
	network.onMessage = func(receiver *testEnd, _ *Message) {
		if receiver.node == tablet && tablet.snapshotClient.GetStep() == download.StepStreaming {
			link.bytesPerStep = -1
		}
	}
	network.maintainUntil(time.Minute, "the request for the context", func() bool { return link.bytesPerStep < 0 })
	tablet.markForkedWriter()
	previousBytes := tablet.snapshotFiles.savedBytes.Load()
	link.bytesPerStep, network.onMessage = 0, func(*testEnd, *Message) {
		savedBytes := tablet.snapshotFiles.savedBytes.Load()
		if d := tablet.snapshotFiles.download; d != nil && savedBytes > previousBytes && len(d.GetTarget().Forks) == 0 {
			t.Fatalf("%d bytes are saved for a target without the fork, expected %d", savedBytes, previousBytes)
		}
	}
	network.maintainUntil(time.Minute, "the tablet has the peer's state", func() bool { return tablet.hasKey("long/4") })
}

func TestForkEndsTheStreamOfOutdatedChunks(t *testing.T) {
	t.Parallel()
	f := newSnapshotFleet(t, 500)
	f.runTabletUntil(time.Minute, "the first keys arrive", func(status Status) bool { return status.SnapshotBytes > 50_000 })
	f.tablet.markForkedWriter()
	outdatedChunkCount := 0
	f.onMessage = func(_ *testEnd, m *Message) {
		if m.chunk != nil && len(m.chunk.Versions) > 0 && len(f.tablet.snapshotFiles.download.GetTarget().Forks) == 0 {
			outdatedChunkCount++
		}
	}
	if f.runTabletUntil(5*time.Minute, "the snapshot is installed", isInstalled); outdatedChunkCount > 1 {
		t.Errorf("%d chunks of the old target arrived after the fork, expected at most 1", outdatedChunkCount)
	}
}
