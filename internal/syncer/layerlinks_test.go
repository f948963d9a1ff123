package syncer

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestChangeOfRootKeepsTheCuts(t *testing.T) {
	t.Parallel()
	f := newLayerFleet(t)
	f.addCuts(24)
	root, successor := f.relays[0], f.relays[1]
	if role, _ := root.findLibraryRole(); !role.IsRoot {
		root, successor = successor, root
	}
	before := successor.layers.GetCatalog().Newest
	root.disconnect()
	successor.writeRecords(0, layerCutBlocks, 30)
	f.maintainFor(5 * time.Second)
	after := successor.layers.GetCatalog().Newest
	if after.Number != before.Number+1 {
		t.Errorf("cut %d follows cut %d after %d blocks, expected one cut with the next number", after.Number, before.Number, after.BlockCount-before.BlockCount)
	}
}

func TestLayersAndMissingValuesPassShortConnections(t *testing.T) {
	t.Parallel()
	const connectionBytes = 4000
	f := newLayerFleet(t)
	f.tablet.writeRecords(0, layerKeyCount, 100)
	for count := 0; f.tablet.CountLayerInstallations() == 0; count++ {
		if received := f.tablet.Counters().BlocksReceived; count > 1000 || received > 2*layerCutBlocks {
			t.Fatalf("the tablet has received %d blocks and no layers after %d connections", received, count)
		}
		link := f.connect(f.tablet, f.relays[count%2])
		link.remainingBytes, link.peer.remainingBytes = connectionBytes, connectionBytes
		f.maintainFor(500 * time.Millisecond)
		link.close(errors.New("cut"))
	}
	f.connect(f.tablet, f.relays[0])
	f.finish(1)
}

// Each visit brings a part of the state, and the layer from the empty state has expired by the next.
func TestRareVisitsCompleteACatchUp(t *testing.T) {
	t.Parallel()
	f := newLayerFleet(t)
	f.tablet.close()
	f.tablet.fs, f.tablet.skipsGenesis = vfs.NewMem(), true
	f.tablet.open()
	for _, relay := range f.relays {
		relay.config.SnapshotMinBytes, relay.config.OffersAllLayers = 1, true
	}
	f.relays[0].write("static", 6000)
	f.maintainFor(5 * time.Second)
	for visit := 0; f.tablet.store.View().End == 0; visit++ {
		if visit == 6 {
			t.Fatalf("the tablet has received %d bytes of layers in %d visits, and installed no state", f.fileBytes, visit)
		}
		link := f.connect(f.tablet, f.relays[0])
		link.bytesPerStep = 200
		f.maintainFor(15 * time.Second)
		link.close(errors.New("cut"))
		f.tablet.close()
		f.tablet.open()
		f.relays[0].write(fmt.Sprint("visit", visit), 3000)
		requireNoError(t, f.relays[0].store.Sync())
		f.maintainFor(2 * time.Second)
		f.skipTime(20 * time.Minute)
	}
	f.connect(f.tablet, f.relays[0])
	f.maintainUntil(time.Minute, "the tablet is current", f.isCurrent)
}

func TestLayerThatDisappearsDuringItsDownloadCausesNoWait(t *testing.T) {
	t.Parallel()
	f := newLayerFleet(t)
	f.startDownload().close(errors.New("cut")) // The rest of the files is already in flight.
	entries, err := f.relays[0].layers.GetFiles().List()
	for _, entry := range entries {
		err = errors.Join(err, f.relays[0].layers.GetFiles().Remove(entry.Ref))
	}
	requireNoError(t, err)
	f.connect(f.tablet, f.relays[0])
	f.maintainUntil(time.Second, "blocks arrive instead", func() bool { return f.tablet.Counters().BlocksReceived > 2*layerCutBlocks })
	f.maintainUntil(time.Minute, "the tablet is current", f.isCurrent)
	if !slices.Equal(f.tablet.listContents(), f.relays[0].listContents()) {
		t.Error("the tablet has other versions or values than the relay")
	}
	f.maintainUntil(5*time.Second, "the tablet has no unused file", func() bool {
		names, _ := f.tablet.fs.List(f.tablet.store.GetLayerDirectory())
		return !slices.ContainsFunc(names, func(name string) bool { return !f.tablet.store.HoldsLayerFile(name) })
	})
}
