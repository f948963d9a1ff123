package syncer

import (
	"fmt"
	"testing"
	"time"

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
	network.maintainUntil(time.Minute, "the tablet has no orphans", func() bool { return !tablet.store.HasOrphans() })
	knownfault.ExpectFailure(t, len(tablet.listVersions("key/9")) < 2, "an overwritten value returns as a conflict")
}
