package syncer

import (
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/download"
)

// The pinned view has versions whose values were only in the log. They are then superseded, so the prune copies none of them.
func TestDownloadGetsANewViewOnceItsValuesArePruned(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	sender, receiver := network.addNode("sender", false), network.addNode("receiver", false)
	sender.write("pruned", 10)
	sender.pruneLog()
	sender.write("key", 3000)
	link := network.connect(receiver, sender)
	link.bytesPerStep = 200
	network.maintainUntil(time.Minute, "a chunk arrives", func() bool { return hasChunks(receiver.Status(0)) })
	link.close(nil)
	sender.write("key", 3000)
	sender.pruneLog()
	network.connect(receiver, sender)
	network.converge(time.Minute, "pruned/0", "key/2999")
}

func TestStateIsRequestedWithoutARetryDelayOnceTheGracePeriodEnds(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, pruned := network.addNode("relay", true), network.addNode("pruned", false)
	pruned.write("pruned", 100)
	pruned.pruneLog()
	network.connect(pruned, relay)
	network.maintainUntil(time.Minute, "a fetch ends at the hole", func() bool { return len(relay.gaps.records) > 0 })
	relay.sessionsByName["pruned"].fetch.DelayUntil(network.now.Add(time.Hour))
	network.converge(blockGracePeriod+2*time.Second, "pruned/99")
}

func TestReplacedDiskReachesARelayBehindATablet(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	near, bridge, tablet := network.addNode("near", true), network.addNode("bridge", false), network.addNode("tablet", false)
	network.connect(bridge, near)
	link := network.connect(tablet, near)
	network.runFor(time.Second) // The older relay is the root.
	far := network.addNode("far", true)
	network.connect(far, bridge)
	backbone := network.connect(far, near)
	network.runFor(2 * deviceSaveInterval)
	backbone.close(nil)
	far.write("shown", 1)
	network.runFor(4 * deviceSaveInterval)
	link.close(nil)
	tablet.replaceDisk(StateJoining)
	network.connect(tablet, near)
	tablet.expectReadyWithKey("shown/0")
}

// The installation starts 8 s after it is requested, which stands for its duration. The slow upload delivers a pack more often.
func TestSlowUploadDoesNotKeepOutdatingAnInstallation(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, pruned, slow := network.addNode("relay", true), network.addNode("pruned", false), network.addNode("slow", false)
	pruned.write("pruned", 100)
	pruned.pruneLog()
	slow.writeRandom(3000, 2000)
	upload := network.connect(relay, slow)
	upload.bytesPerStep, upload.reportsPartialFrames = 300, true
	network.connect(pruned, relay)
	var requestedAt time.Time
	network.runUntil(time.Minute, "the relay installs the state", func() bool {
		if relay.snapshotClient.GetStep() != download.StepInstalling {
			requestedAt = network.now
		} else if network.now.Sub(requestedAt) >= 8*time.Second {
			relay.Maintain(t.Context(), network.now)
		}
		return relay.hasKey("pruned/99")
	})
}

// The second relay never gets the blocks of the first one's target, and each connection ends before targetLagTimeout.
func TestDownloadChangesItsSenderOverShortConnections(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	first, second, tablet := network.addNode("first", true), network.addNode("second", true), network.addNode("tablet", false)
	for _, relay := range []*testNode{first, second} {
		relay.write(relay.name, 5000)
		relay.pruneLog()
	}
	link := network.connect(tablet, first)
	link.bytesPerStep = 200
	network.maintainUntil(time.Minute, "a chunk arrives", func() bool { return hasChunks(tablet.Status(0)) })
	link.close(nil)
	var connectedAt time.Time
	network.maintainUntil(time.Minute, "the tablet has the second relay's state", func() bool {
		if network.now.Sub(connectedAt) > targetLagTimeout*3/4 {
			link.close(nil)
			link, connectedAt = network.connect(tablet, second), network.now
		}
		return tablet.hasKey("second/4999")
	})
}
