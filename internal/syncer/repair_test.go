package syncer

import (
	"errors"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

func TestRepairResumesAfterARestartFromAnotherPeer(t *testing.T) {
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
