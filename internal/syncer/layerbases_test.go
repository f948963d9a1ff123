package syncer

import (
	"errors"
	"testing"

	"github.com/norvane/dagkv/internal/wire"
)

// No cut but the newest follows the tablet's blocks, so the relay offers the layers from the empty state.
func TestTabletBetweenTwoCutsKeepsTheLayerWithItsBases(t *testing.T) {
	t.Parallel()
	f := &layerFleet{testNetwork: newTestNetwork(t)}
	f.tablet, f.relays = f.addNode("tablet", false), []*testNode{f.addNode("relay", true)}
	relay := f.relays[0]
	relay.config.LayerDirectory, relay.config.OffersAllLayers = "library", true
	relay.openLibrary()
	takeCut := func() { requireNoError(t, errors.Join(relay.store.Sync(), relay.layers.BuildAll(t.Context(), f.now))) }
	relay.writeRecords(0, layerKeyCount, 0)
	takeCut()
	for revision := range 20 {
		relay.writeRecords(0, 50, 1+revision)
	}
	requireNoError(t, relay.store.Sync())
	f.tablet.copyLog(relay)
	relay.writeRecords(0, 50, 100)
	if takeCut(); len(relay.layers.GetCatalog().FromEmpty.ListChain()) != 2 {
		t.Fatal("the relay has merged its layers, expected two")
	}
	link := f.connect(f.tablet, relay)
	if f.finish(1); link.peer.countSent(&wire.ContentRequest{}) > 0 {
		t.Error("the tablet has requested values, expected it to find their bases in the first layer")
	}
}
