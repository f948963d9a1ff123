package syncer

import (
	"errors"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/download"
	"github.com/norvane/dagkv/internal/store"
)

func TestFailedIndexLookupAtStartKeepsTheDownload(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	tablet, relay := network.addNode("tablet", false), network.addNode("relay", true)
	// A start does not read the middle of so long a context, which has the writer of the target's head.
	for number := range block.Writer(1000) {
		relay.writeBlock(block.Dot{Writer: (number + 1) * forkedWriter, Sequence: 1}, 2+uint64(number), "pruned")
	}
	tablet.copyLog(relay)
	tablet.pruneLog()
	relay.writeBlock(block.Dot{Writer: 500 * forkedWriter, Sequence: 2}, 2000, "later")
	relay.pruneLog()
	link := network.connect(tablet, relay)
	network.runUntil(time.Minute, "the installation is due", func() bool { return tablet.snapshotClient.GetStep() >= download.StepDraining })
	link.close(nil)
	savedBytes := tablet.Status(0).SnapshotBytes

	hasBadSector := tablet.damageIndex()
	tablet.close()
	config := tablet.config
	var err error
	config.Store, err = store.Open(store.Options{FS: tablet.fs, Directory: "data", Manual: true})
	requireNoError(t, err)
	hasBadSector.Store(true)
	if _, err := config.Store.AreMerged(store.ListRefs(relay.store.View().Heads)); err == nil || savedBytes == 0 {
		t.Fatalf("AreMerged = %v with %d saved bytes, expected an error and a download", err, savedBytes)
	}
	tablet.Replica, err = New(network.now, config)
	requireNoError(t, err)
	if network.maintainFor(10 * time.Second); tablet.Status(0).SnapshotBytes != savedBytes {
		t.Fatalf("SnapshotBytes = %d after the start, expected %d", tablet.Status(0).SnapshotBytes, savedBytes)
	}

	hasBadSector.Store(false)
	tablet.close()
	tablet.open()
	if status := finishInterruptedDownload(t, network, relay, tablet); !isInstalled(status) {
		t.Error("the tablet has installed no snapshot")
	}
}

func TestKnownFaultCompleteRebuildDiscardsTheDownload(t *testing.T) {
	t.Parallel()
	network, relay, tablet := interruptDownload(t, shortBacklogBlocks)
	stopped := tablet.Replica
	stopped.Close()
	requireNoError(t, stopped.store.Rebuild(t.Context(), func(rebuilt *store.Store) (err error) {
		config, transferError := stopped.config, stopped.TransferReadiness(rebuilt)
		config.Store = rebuilt
		tablet.Replica, err = New(network.now, config)
		return errors.Join(transferError, err)
	}))
	if tablet.State() != StateReady {
		t.Fatalf("State = %v after the rebuild, expected ready", tablet.State())
	}
	hasKeptChunks := hasChunks(tablet.Status(0))
	network.connect(tablet, relay)
	network.converge(time.Minute, "key/0")
	expectFailure(t, hasKeptChunks, "a rebuild that has lost no block discards the saved chunks")
}
