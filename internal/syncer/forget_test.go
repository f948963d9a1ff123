package syncer

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/store/state"
)

// Names grow with every overwrite, so a low disk would fill although its keys and values do not grow.
func TestLowDiskForgetsTheNamesOfPrunedBlocks(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	disk, key := tablet.moveToSmallDisk(), []byte("key")
	writes := make([]*store.Write, 4*state.KeptNameCount)
	for i := range writes {
		writes[i] = &store.Write{Author: "writer", Now: time.UnixMilli(2), Operations: []store.Operation{{Key: key, Value: fmt.Append(nil, i)}}}
	}
	requireNoError(t, relay.store.Write(writes...))
	network.connect(tablet, relay)
	network.converge(5*time.Second, "key")
	prefix := store.Prefix{End: tablet.store.View().End, Heads: tablet.store.View().Heads}
	for more := true; more; {
		var err error
		more, err = tablet.prune(prefix)
		requireNoError(t, err)
	}
	if disk.fill(smallReserveBytes * 5 / 4); tablet.store.MeasureSpace().GetLevel() != store.SpaceLow {
		t.Fatalf("the space is %+v, expected SpaceLow", tablet.store.GetSpace())
	}
	for tablet.Maintain(t.Context(), network.now.Add(maxForgetInterval)) {
	}
	pin, err := tablet.store.NewPin()
	requireNoError(t, err)
	names, err := pin.NewNameReader()
	requireNoError(t, err)
	if names.IsNamed(key, writes[0].Version) || !names.IsNamed(key, writes[len(writes)-2].Version) {
		t.Errorf("the names are not the newest %d of %d", state.KeptNameCount, len(writes)-1)
	}
	requireNoError(t, errors.Join(names.Close(), pin.Close()))
}
