package syncer

import (
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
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
