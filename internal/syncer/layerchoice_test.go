package syncer

import (
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/layersync"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

func TestRelayChargesKeyRangesForTheScanOfTheWholeState(t *testing.T) {
	t.Parallel()
	f := newLayerFleet(t)
	relay := f.relays[0]
	start := relay.layers.GetCatalog().Newest
	relay.write("new", 2000)
	f.maintainUntil(time.Minute, "a cut has the blocks", func() bool {
		return relay.layers.GetCatalog().Newest.BlockCount+layerCutBlocks > relay.store.View().BlockCount
	})
	catalog := relay.layers.GetCatalog()
	choosePlan := func(changedBytes int64) layersync.Plan {
		backlog := layersync.Backlog{
			Source: relay.store, Positions: store.Range{First: start.BlockCount, End: catalog.Newest.BlockCount}, SnapshotMinBytes: 1,
			EstimatePack:  func(positions store.Range, _ int) int64 { return 1000 * int64(positions.Len()) },
			EstimateState: func(*store.Store, store.Range) int64 { return changedBytes },
		}
		plan, _ := backlog.ChoosePlan(catalog, &wire.Fetch{Have: []block.ID{start.Heads[0].ID}, MaxLayerBytes: 1 << 30})
		return plan
	}
	var fileBytes int64
	for _, layer := range choosePlan(1 << 30) {
		fileBytes += layer.File.GetStoredSize()
	}
	// With the margin of the estimate, key ranges of 4/3 of fileBytes cost as much as the layers.
	if changedBytes := fileBytes * 5 / 4; choosePlan(changedBytes) == nil {
		t.Errorf("no layers of %d bytes are offered for %d changed bytes, although key ranges also scan the unchanged keys", fileBytes, changedBytes)
	}
	if choosePlan(0) != nil {
		t.Errorf("layers of %d bytes are offered although no changed bytes are live", fileBytes)
	}
}
