package syncer

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

func TestFailedRemovalOfATransferFileIsReportedAndRetried(t *testing.T) {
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
	requireFileCount := func(expected int) {
		t.Helper()
		names, err := tablet.fs.List("transfers/blocks")
		requireNoError(t, err)
		if isOverdue := tablet.IsErasureOverdue(network.now.Add(time.Hour)); len(names) != expected || isOverdue != (expected > 0) {
			t.Errorf("the partial blocks are %v and isOverdue = %t, expected %d and %t", names, isOverdue, expected, expected > 0)
		}
	}
	relay.writeLarge("large", 40<<10)
	network.connect(tablet, relay).remainingBytes = 30 << 10
	network.maintainFor(2 * testRetentionAge)
	requireFileCount(1)
	isRepaired.Store(true)
	network.maintainFor(time.Second)
	requireFileCount(0)
}
