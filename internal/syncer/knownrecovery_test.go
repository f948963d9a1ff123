package syncer

import (
	"fmt"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/testkit/knownfault"
)

// No live version proves the last write.
func TestKnownFaultOverwrittenLastFormat1WriteIsReissued(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	relay.writeLegacy("pruned", 9)
	tablet.copyLog(relay)
	tablet.pruneLog()
	for index := range 10 {
		relay.writeLegacy(fmt.Sprint("key/", index), 10)
		tablet.writeLegacy(fmt.Sprint("key/", index), 10)
	}
	requireNoError(t, relay.store.Write(&store.Write{Author: "office", Now: network.now, Operations: []store.Operation{{Key: []byte("key/9"), Value: []byte("done")}}}))
	witness := network.addNodeFromStateWithRole("witness", true, relay)
	tablet.author = "writer"
	tablet.restartWithRebuild()
	network.connect(tablet, witness)
	tablet.waitUntilReady()
	network.maintainUntil(time.Minute, "the tablet has no orphans", func() bool { return !tablet.hasRetiredStore() })
	knownfault.ExpectFailure(t, len(tablet.listVersions("key/9")) < 2, "an overwritten value returns as a conflict")
}

// The fork makes every block of the writer in the hole ambiguous, also the one that both branches share.
func TestKnownFaultRebuiltCloneReissuesAnOverwrittenWrite(t *testing.T) {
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
	knownfault.ExpectFailure(t, relay.countVersions("shared/0") < 2, "an overwritten value returns as a conflict")
}
