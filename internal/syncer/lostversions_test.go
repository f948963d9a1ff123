package syncer

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

// The purger counts the dots of both versions and has neither, as if it had lost one and purged the other. Its state passes through a relay.
func TestCollectedPurgeRemovesNoLostVersion(t *testing.T) {
	t.Parallel()
	for _, isHolderSender := range []bool{false, true} {
		network := newTestNetwork(t)
		purger, relay, holder := network.addNode("purger", false), network.addNode("relay", true), network.addNode("holder", false)
		holder.writeBlock(block.Dot{Writer: forkedWriter, Sequence: 1}, 50, "lost", "removed")
		holder.writeBlock(block.Dot{Writer: 2 * forkedWriter, Sequence: 1}, 51, "later")
		holder.pruneLog()
		purger.writeOverwrittenBranch()
		purger.collectPurge()
		requireNoError(t, purger.store.AddLostVersions([]uint64{store.HashVersion([]byte("lost"), holder.listVersions("lost")[0]) >> 32}))
		link := network.connect(relay, purger)
		network.maintainUntil(time.Minute, "the relay takes the purger's state", func() bool { return isInstalled(relay.Status(0)) })
		link.close(nil)
		relay.close()
		relay.open()
		receiver, sender := holder, relay
		if isHolderSender {
			receiver, sender = relay, holder
		}
		sender.disableDownloads()
		network.connect(receiver, sender)
		network.maintainUntil(time.Minute, "the receiver takes the sender's state", func() bool { return receiver.hasKey("long/4") && receiver.hasKey("later") })
		if !receiver.hasKey("lost") || receiver.hasKey("removed") {
			t.Errorf("%s has the lost key: %t, and the purged one: %t, expected only the first", receiver.name, receiver.hasKey("lost"), receiver.hasKey("removed"))
		}
	}
}

func TestLayersBringTheLostVersionsOfTheirRelay(t *testing.T) {
	t.Parallel()
	f := newLayerFleet(t)
	expected := make([]uint64, 2*wire.MaxLostVersions+1)
	for i := range expected {
		expected[i] = uint64(i)
	}
	requireNoError(t, f.relays[0].store.AddLostVersions(expected))
	link := f.connect(f.tablet, f.relays[0])
	f.finish(1)
	if hashes, err := f.tablet.store.ListLostVersions(); err != nil || !slices.Equal(hashes, expected) || link.peer.countSent(&wire.SnapshotOpen{}) > 0 {
		t.Errorf("ListLostVersions has %d hashes and the error %v, expected %d without a download by key ranges", len(hashes), err, len(expected))
	}
}

// startLostVersion returns a holder of the key "lost", and a pruned node that counts that version and has lost it.
func startLostVersion(t *testing.T, isLoserRelay bool) (holder, loser *testNode) {
	network := newTestNetwork(t)
	holder, loser = network.addNode("holder", false), network.addNode("loser", isLoserRelay)
	holder.writeBlock(block.Dot{Writer: forkedWriter, Sequence: 1}, 50, "lost")
	holder.writeBlock(block.Dot{Writer: forkedWriter, Sequence: 2}, 51, "other")
	loser.copyLog(holder)
	holder.pruneLog()
	version := store.KeyVersion{Key: []byte("lost"), Version: holder.listVersions("lost")[0]}
	requireNoError(t, loser.store.AddLostVersions([]uint64{store.HashVersion(version.Key, version.Version) >> 32}))
	requireNoError(t, loser.store.RemoveNamedVersions([]store.KeyVersion{version}))
	loser.disableDownloads()
	return holder, loser
}

// omitLostVersions makes n like a node of a release without layers, which skips that message.
func (n *testNode) omitLostVersions() {
	n.config.OmittedCapabilities = []wire.Capability{wire.CapabilityLayers}
	n.network.onMessage = func(receiver *testEnd, m *Message) {
		if lost, isLost := m.control.(*wire.LostVersions); isLost && receiver.node == n {
			for _, hash := range lost.Hashes {
				requireNoError(n.network.t, n.store.PutSettings(store.Setting{Name: fmt.Sprintf("lost/%x", hash)}))
			}
		}
	}
}

// The relay has the block of the lost version, as after a fill of its hole.
func TestRelayWithEveryBlockRemovesNoLostVersion(t *testing.T) {
	t.Parallel()
	holder, relay := startLostVersion(t, true)
	relay.purgeKey("purged")
	view := relay.store.View()
	requireNoError(t, relay.store.CollectMarkers(store.Prefix{End: view.End, Heads: view.Heads}))
	if isSuperseded, err := relay.store.IsSuperseded([]byte("lost"), holder.listVersions("lost")[0], block.Dot{Writer: forkedWriter, Sequence: 1}); isSuperseded || err != nil || !view.KnowsEveryBlock() {
		t.Errorf("IsSuperseded = %t, %v for a lost version, expected false from a relay that knows every block", isSuperseded, err)
	}
}

func TestEarlierReleaseGetsNoStateWithLostVersionsAndPurges(t *testing.T) {
	t.Parallel()
	holder, loser := startLostVersion(t, false)
	loser.write("later", 1)
	loser.collectPurge()
	holder.omitLostVersions()
	link := holder.network.connect(holder, loser)
	if holder.network.maintainFor(time.Minute); !holder.hasKey("lost") || link.countSent(&wire.SnapshotRefused{})+link.peer.countSent(&wire.SnapshotRefused{}) == 0 {
		t.Fatalf("the holder has the lost key: %t, expected that and a refused snapshot", holder.hasKey("lost"))
	}
	link.close(nil)
	holder.config.OmittedCapabilities, holder.network.onMessage = nil, nil
	holder.network.connect(holder, loser)
	holder.network.maintainUntil(time.Minute, "the upgraded holder takes the state", func() bool { return holder.hasKey("later/0") })
	if !holder.hasKey("lost") {
		t.Error("the upgraded holder has removed the lost key")
	}
}

func TestEarlierReleaseGetsNoLostStateFromARelayThatWillPurge(t *testing.T) {
	t.Parallel()
	_, relay := startLostVersion(t, true)
	relay.config.TombstoneRetention = time.Hour
	relay.pruneLog()
	earlier := relay.network.addNode("earlier", false)
	earlier.omitLostVersions()
	link := relay.network.connect(earlier, relay)
	relay.network.maintainUntil(time.Minute, "the relay refuses its state", func() bool { return link.countSent(&wire.SnapshotRefused{}) > 0 })
	if earlier.hasKey("other") {
		t.Error("the earlier release has the state, expected none")
	}
}

func TestKnownFaultEarlierReleasePassesOnALossAsAPurge(t *testing.T) {
	t.Parallel()
	holder, loser := startLostVersion(t, false)
	network := holder.network
	loser.write("later", 1)
	loser.pruneLog()
	earlier := network.addNode("earlier", false)
	earlier.omitLostVersions()
	link := network.connect(earlier, loser)
	network.maintainUntil(time.Minute, "the earlier release takes the state", func() bool { return earlier.hasKey("later/0") })
	link.close(nil)
	earlier.collectPurge()
	earlier.disableDownloads()
	network.connect(holder, earlier)
	network.maintainUntil(time.Minute, "the holder takes the state", func() bool { return holder.hasKey("later/0") })
	expectFailure(t, holder.hasKey("lost"), "a holder removes its copy of a lost version")
}

func TestListOfLostVersionsContinuesAfterAKnownDigest(t *testing.T) {
	t.Parallel()
	hashes := make([]uint64, 3*lostVersionsPerMessage-1)
	for i := range hashes {
		hashes[i] = uint64(i + 1)
	}
	messages := splitLostVersions(hashes, 0)
	for i, known := range messages {
		if rest := splitLostVersions(hashes, known.Digest); len(messages) != 3 || len(rest) != 2-i || len(rest) > 0 && rest[0].Digest != messages[i+1].Digest {
			t.Errorf("%d of %d messages follow the digest of message %d, expected the later ones of 3", len(rest), len(messages), i)
		}
		if rest := splitLostVersions(append([]uint64{0}, hashes...), known.Digest); len(rest) != 3 {
			t.Errorf("%d messages of a list with another first hash follow the digest of message %d, expected 3", len(rest), i)
		}
	}
}
