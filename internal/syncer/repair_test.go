package syncer

import (
	"errors"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

func TestRepairResumesAfterARestartFromAnotherPeer(t *testing.T) {
	t.Parallel()
	const valueBytes, firstBytes = 400 << 10, 300 << 10
	network := newTestNetwork(t)
	first, second, tablet := network.addNode("first", true), network.addNode("second", true), network.addNode("tablet", false)
	first.writeLarge("large", valueBytes)
	second.copyLog(first)
	tablet.copyLog(first)
	restartAndFindDamage := func(damage func()) {
		tablet.close()
		tablet.open()
		damage()
		if _, err := tablet.store.ReadPack(1, store.DecodeValues); !errors.Is(err, store.ErrDamaged) {
			t.Fatalf("ReadPack = %v, expected ErrDamaged", err)
		}
	}
	restartAndFindDamage(func() { tablet.damageLog(1) })
	firstEnd := network.connect(tablet, first)
	firstEnd.remainingBytes = firstBytes
	for range time.Second / stepInterval {
		network.stepWithMaintenance()
	}
	if !firstEnd.isClosed || tablet.store.CountDamaged() == 0 {
		t.Fatal("expected the cut to interrupt the repair")
	}
	restartAndFindDamage(func() {})
	secondEnd := network.connect(tablet, second)
	secondEnd.remainingBytes = valueBytes - firstBytes + 32<<10
	for range time.Second / stepInterval {
		network.stepWithMaintenance()
	}
	if tablet.store.CountDamaged() > 0 || secondEnd.isClosed {
		t.Errorf("the repair did not finish with the remaining bytes; %d fragments were sent", secondEnd.countSent(&wire.Fragment{}))
	}
}

func TestRepairThatTheDiskRefusesIsNotDownloadedAgain(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	relay.writeLarge("large", 400<<10)
	tablet.copyLog(relay)
	tablet.close()
	isFull := false
	tablet.fs = errorfs.Wrap(tablet.fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isPackFile := strings.HasPrefix(operation.Path, "data/log") && !strings.HasSuffix(operation.Path, ".log")
		if isFull && operation.Kind == errorfs.OpCreate && isPackFile {
			return syscall.ENOSPC
		}
		return nil
	}))
	tablet.open()
	tablet.damageLog(1)
	if _, err := tablet.store.ReadPack(1, store.DecodeValues); !errors.Is(err, store.ErrDamaged) {
		t.Fatalf("ReadPack = %v, expected ErrDamaged", err)
	}
	end := network.connect(tablet, relay)
	runRepair := func(duration time.Duration) (requestCount int) {
		for range duration / stepInterval {
			network.step()
			_, _ = tablet.maintainRepair(network.now) // It fails while isFull.
		}
		return end.countSent(&wire.Repair{}) + end.peer.countSent(&wire.Repair{})
	}
	isFull = true
	firstCount := runRepair(repairRetryDelay / 2)
	if laterCount := runRepair(5 * repairRetryDelay); firstCount == 0 || laterCount != firstCount || tablet.store.CountDamaged() == 0 {
		t.Fatalf("the requests have risen from %d to %d, expected only those of the first attempt", firstCount, laterCount)
	}
	isFull = false
	if runRepair(2 * repairRetryDelay); tablet.store.CountDamaged() > 0 {
		t.Error("the pack is still damaged after the disk has recovered")
	}
}
