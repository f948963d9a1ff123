package syncer

import (
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
)

// Both branches share the overwritten block.
func TestRebuiltCloneDoesNotReviveAnOverwrittenWrite(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addAuthor()
	relay.writeForeign("pruned")
	tablet.copyLog(relay)
	tablet.pruneLog()
	tablet.write("shared", 1)
	relay.copyLog(tablet)
	relay.writeBlock(block.Dot{Writer: tablet.readLink(2).Dot.Writer, Sequence: 2}, 1<<45, "other-branch")
	tablet.write("own", 1)
	relay.writeForeign("shared/0")
	relay.pruneLog()
	tablet.restartWithRebuild()
	network.connect(tablet, relay)
	tablet.waitUntilReady()
	network.maintainUntil(time.Minute, "the relay has both branches", func() bool { return relay.hasKey("own/0") && !tablet.hasRetiredStore() })
	if count := relay.countVersions("shared/0"); count != 1 {
		t.Errorf("the overwritten key has %d versions, expected 1", count)
	}
}
