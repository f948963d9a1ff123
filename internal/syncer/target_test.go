package syncer

import (
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/wire"
)

func TestNewDeviceWaitsForStateThatCrossesAGap(t *testing.T) {
	for _, isRefused := range []bool{false, true} {
		t.Run(fmt.Sprint("refused=", isRefused), func(t *testing.T) {
			network := newTestNetwork(t)
			withholding, pruned, tablet := network.addNode("withholding", true), network.addNode("pruned", true), network.addNode("tablet", false)
			withholding.write("order", 10)
			pruned.copyLog(withholding)
			pruned.pruneLog()
			withholding.SetFaults([]block.Hash{withholding.readLink(8).Hash}, false)
			if isRefused {
				pruned.SetFaults([]block.Hash{{1}}, false)
			}
			tablet.replaceDisk(StateJoining)
			network.connect(tablet, withholding)
			network.maintainFor(time.Second)
			network.connect(tablet, pruned)
			network.maintainUntil(30*time.Second, "the tablet is ready", func() bool { return tablet.State() == StateReady })
			if hasKey := tablet.hasKey("order/9"); hasKey == isRefused {
				t.Errorf("the ready tablet has the key above the gap: %v, expected %v", hasKey, !isRefused)
			}
		})
	}
}

func TestNewDeviceCrossesAFormat1GapBehindAPeersLegacyHorizon(t *testing.T) {
	network := newTestNetwork(t)
	withholding, neighbour, tablet := network.addNode("withholding", true), network.addNode("neighbour", false), network.addNode("tablet", false)
	source := network.addNode("source", false)
	for index := range 10 {
		withholding.writeLegacy(fmt.Sprint("key/", index), 10)
	}
	withholding.write("later", 2)
	source.copyLog(withholding)
	source.pruneLog()
	link := network.connect(neighbour, source)
	network.maintainUntil(time.Minute, "the neighbour has the state", func() bool { return neighbour.hasKey("later/1") })
	link.close(errors.New("cut"))

	withholding.SetFaults([]block.Hash{withholding.readLink(8).Hash}, false)
	tablet.replaceDisk(StateJoining)
	network.connect(tablet, withholding)
	network.maintainFor(time.Second)
	network.connect(tablet, neighbour)
	network.maintainUntil(30*time.Second, "the tablet is ready", func() bool { return tablet.State() == StateReady })
	if !tablet.hasKey("later/1") {
		t.Error("the tablet is ready without the key above the gap")
	}
}

func TestTabletForwardsAHeadsRequestIntoAnotherTree(t *testing.T) {
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	relayEnd := network.connect(tablet, relay)
	network.runFor(time.Second)
	neighbour := tablet.addEnd(Peer{Name: "neighbour"})
	neighbour.receive(&wire.Hello{RunID: 1}, &wire.Route{Path: []uint64{1<<64 - 1}})
	relayEnd.peer.receive(&wire.HeadsRequest{RequestID: 1, Devices: []wire.RequestedDevice{{Name: "far relay"}}})
	if network.step(); neighbour.countSent(&wire.HeadsRequest{}) != 1 {
		t.Errorf("the neighbour got %d requests, expected 1; its session has the error %v", neighbour.countSent(&wire.HeadsRequest{}), neighbour.err)
	}
}
