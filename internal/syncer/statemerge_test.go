package syncer

import (
	"testing"
	"time"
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
