package syncer

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/layerfile"
	"github.com/norvane/dagkv/internal/wire"
)

func TestPlanStaysWithinTheWriterLimit(t *testing.T) {
	const writersPerCut = 40
	for name, test := range map[string]struct {
		maxWriterCount, keyCount int
		isOffered                bool
		installationCount        uint64
	}{
		"within the limit":    {200, writersPerCut, true, 1},
		"writers of versions": {60, writersPerCut, false, 0},
		"joined context":      {60, 1, true, 0},
	} {
		t.Run(name, func(t *testing.T) {
			defer func(previous int) { layerfile.MaxWriterCount = previous }(layerfile.MaxWriterCount)
			layerfile.MaxWriterCount = test.maxWriterCount
			f := newLayerFleet(t)
			root := f.relays[0]
			if role, _ := root.findLibraryRole(); !role.IsRoot {
				root = f.relays[1]
			}
			for cut := range 3 {
				for i := range writersPerCut {
					dot := block.Dot{Writer: block.Writer(1 + cut*writersPerCut + i), Sequence: 1}
					root.writeBlock(dot, uint64(f.now.UnixMilli())+1000+uint64(dot.Writer), fmt.Sprint("cut-", cut, "/", i%test.keyCount))
				}
				requireNoError(t, errors.Join(root.store.Sync(), root.layers.BuildAll(t.Context(), f.now)))
			}
			f.maintainFor(5 * time.Second)
			link := f.connect(f.tablet, root)
			f.maintainUntil(time.Minute, "the tablet is current", f.isCurrent)
			offerCount, installationCount := link.countSent(&wire.LayerOffer{}), f.tablet.CountLayerInstallations()
			if offerCount > 0 != test.isOffered || installationCount != test.installationCount {
				t.Errorf("the tablet has had %d offers and %d installations of layers, expected %+v", offerCount, installationCount, test)
			}
		})
	}
}
