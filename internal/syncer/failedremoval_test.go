package syncer

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestKnownFaultFailedRemovalOutlastsAnErasure(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	network.confirmGenesis(tablet, relay)
	var isRepaired atomic.Bool
	tablet.close()
	tablet.fs = errorfs.Wrap(tablet.fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if (operation.Kind == errorfs.OpRemove || operation.Kind == errorfs.OpRemoveAll) &&
			strings.HasPrefix(operation.Path, "transfers/blocks/") && !isRepaired.Load() {
			return syscall.EIO
		}
		return nil
	}))
	tablet.open()
	tablet.setRetentionAge()
	relay.writeLarge("large", 40<<10)
	network.connect(tablet, relay).remainingBytes = 30 << 10
	network.maintainFor(2 * testRetentionAge)
	isRepaired.Store(true)
	network.maintainFor(2 * testRetentionAge)
	names, err := tablet.fs.List("transfers/blocks")
	requireNoError(t, err)
	expectFailure(t, len(names) == 0, "a partly received block has outlasted the retention age")
}
