package syncer

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/store/state"
)

func TestScanForOldNamesContinuesAcrossRestartsAndIsNotRepeated(t *testing.T) {
	t.Parallel()
	const blockKeyCount = 1024
	network := newTestNetwork(t)
	tablet := network.addNode("tablet", false)
	// The scan takes three steps.
	for first := 0; first <= 2*store.ForgetStepKeys; first += blockKeyCount {
		write := &store.Write{Author: "writer", Now: time.UnixMilli(2)}
		for index := range blockKeyCount {
			write.Operations = append(write.Operations, store.Operation{Key: fmt.Appendf(nil, "%06d", first+index), Value: []byte("1")})
		}
		requireNoError(t, tablet.store.Write(write))
	}
	tablet.pruneLog()
	restart := func() {
		requireNoError(t, tablet.store.Sync())
		tablet.close()
		tablet.open()
	}
	expectStep := func(expectedMore bool, expectedCount uint64) {
		t.Helper()
		if more := tablet.forgetSuperseded(network.now); more != expectedMore || tablet.forgetter.stepCount != expectedCount {
			t.Fatalf("more is %t after %d steps, expected %t after %d", more, tablet.forgetter.stepCount, expectedMore, expectedCount)
		}
	}
	expectStep(true, 1)
	expectStep(true, 2)
	restart()
	expectStep(false, 3)
	restart()
	expectStep(false, 3)

	// Later pruning starts another scan, at the latest after maxForgetInterval.
	tablet.write("later", 1)
	tablet.pruneLog()
	network.now = network.now.Add(maxForgetInterval)
	expectStep(true, 1)
}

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
