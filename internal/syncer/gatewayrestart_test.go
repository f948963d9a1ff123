package syncer

import (
	"errors"
	"fmt"
	"testing"
	"time"
)

// gatewayFleet has a holder that uploads, through gateway, what the replaced disk of the tablet had shown. The tablet is not connected.
type gatewayFleet struct {
	splitFleet
	gateway, holder *testNode
	// relayLink connects gateway to the near relay.
	relayLink *testEnd
}

func newGatewayFleet(t *testing.T) gatewayFleet {
	f := gatewayFleet{splitFleet: newSplitFleet(t, false)}
	f.gateway = f.addNode("gateway", false)
	f.relayLink = f.connect(f.gateway, f.near)
	f.runFor(5 * time.Second)
	var uplink *testEnd
	f.holder, uplink = f.startUploadOfShownWrites(f.gateway)
	stallUpload(uplink)
	f.runFor(3 * time.Second)
	return f
}

// stallUpload keeps uplink in the middle of a frame.
func stallUpload(uplink *testEnd) {
	uplink.bytesPerStep, uplink.credit, uplink.reportsPartialFrames = 1, -1<<20, true
}

func (f gatewayFleet) restartGateway(gateway *testNode) {
	gateway.restartInState(StateReady)
	f.connect(gateway, f.near)
}

func (f gatewayFleet) resumeStalledUpload(gateway *testNode) {
	uplink := f.connect(gateway, f.holder)
	uplink.bytesPerStep = 100
	f.runFor(100 * time.Millisecond)
	stallUpload(uplink)
}

func TestReplacedDiskWaitsForAnUploadAcrossEveryGatewayRestart(t *testing.T) {
	t.Parallel()
	for name, interruptUpload := range map[string]func(f gatewayFleet){
		"two restarts without the holder": func(f gatewayFleet) {
			f.connect(f.tablet, f.near)
			f.tablet.expectNotReadyFor(3 * time.Second)
			f.restartGateway(f.gateway)
			f.tablet.expectNotReadyFor(10 * time.Second)
			f.restartGateway(f.gateway)
		},
		"reconnect after a restart": func(f gatewayFleet) {
			f.connect(f.tablet, f.near)
			f.tablet.expectNotReadyFor(3 * time.Second)
			f.restartGateway(f.gateway)
			f.tablet.expectNotReadyFor(2 * time.Second)
			f.connect(f.gateway, f.near)
		},
		"restart before the first answer": func(f gatewayFleet) {
			f.relayLink.bytesPerStep, f.relayLink.peer.bytesPerStep = -1, -1
			f.connect(f.tablet, f.near)
			f.tablet.expectNotReadyFor(time.Second)
			f.restartGateway(f.gateway)
		},
		"restart before the first request": func(f gatewayFleet) {
			f.restartGateway(f.gateway)
			f.runFor(time.Second)
			f.connect(f.tablet, f.near)
		},
		"disconnected at the first request": func(f gatewayFleet) {
			f.relayLink.close(errors.New("cut"))
			f.connect(f.tablet, f.near)
			f.tablet.expectNotReadyFor(8 * time.Second)
			f.connect(f.gateway, f.near)
			f.tablet.expectNotReadyFor(20 * time.Second)
		},
		"restarts of alternating gateways": func(f gatewayFleet) {
			gateways := []*testNode{f.gateway, f.addNode("second gateway", false)}
			f.connect(gateways[1], f.near)
			f.connect(f.tablet, f.near)
			f.tablet.expectNotReadyFor(3 * time.Second)
			for index := range 8 {
				f.restartGateway(gateways[index%2])
				f.tablet.expectNotReadyFor(3 * time.Second)
				f.resumeStalledUpload(gateways[1-index%2])
				f.tablet.expectNotReadyFor(20 * time.Second)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			f := newGatewayFleet(t)
			interruptUpload(f)
			f.tablet.expectNotReadyFor(10 * time.Second)
			f.connect(f.gateway, f.holder).bytesPerStep = 30
			f.expectTabletReadyWithKey("site/2999")
		})
	}
}

func TestRestartsOfAGatewayLeaveOnlyTheHolderAwaited(t *testing.T) {
	t.Parallel()
	f := newGatewayFleet(t)
	f.connect(f.tablet, f.near)
	f.tablet.expectNotReadyFor(3 * time.Second)
	for range 16 {
		f.restartGateway(f.gateway)
		f.runFor(5 * time.Second)
	}
	f.tablet.expectAwaitedAfter(time.Second, f.holder.name)
	f.connect(f.holder, f.near)
	f.tablet.expectReadyWithKey("site/2999")
}

func TestReplacedDiskWaitsAcrossRestartsOfASecondHopGateway(t *testing.T) {
	t.Parallel()
	f := newGatewayFleet(t)
	inner := f.addNode("inner gateway", false)
	f.restartGateway(f.gateway)
	f.connect(inner, f.gateway)
	f.runFor(20 * time.Second)
	f.resumeStalledUpload(inner)
	f.runFor(3 * time.Second)
	f.connect(f.tablet, f.near)
	for range 8 {
		f.tablet.expectNotReadyFor(20 * time.Second)
		inner.restartInState(StateReady)
		f.connect(inner, f.gateway)
		f.tablet.expectNotReadyFor(3 * time.Second)
		f.resumeStalledUpload(inner)
	}
	f.connect(inner, f.holder)
	f.expectTabletReadyWithKey("site/2999")
}

func TestReplacedDiskWaitsAcrossAGatewayRestartAtTheStartOfAnUpload(t *testing.T) {
	t.Parallel()
	f := gatewayFleet{splitFleet: newSplitFleet(t, false)}
	f.gateway, f.holder = f.addNode("gateway", false), f.addNode("holder", false)
	f.tablet.write("site", 3000)
	f.tablet.shareOnlyWith(f.holder)
	f.tablet.replaceDisk(StateJoining)
	f.connect(f.near, f.far)
	f.connect(f.gateway, f.near)
	f.runFor(20 * time.Second)
	f.gateway.write("own", 1)
	f.runUntil(5*time.Second, "the gateway announces its write", func() bool {
		return f.near.sessionsByName[f.gateway.name].offer.latest.Digest == f.gateway.store.View().Digest()
	})
	f.resumeStalledUpload(f.gateway)
	f.restartGateway(f.gateway)
	f.connect(f.tablet, f.near)
	f.runFor(3 * time.Second)
	f.resumeStalledUpload(f.gateway)
	f.runFor(time.Minute)
	if f.tablet.State() == StateReady {
		t.Error("the tablet is ready without site/2999 while its holder uploads it")
	}
}

func TestGatewayInARestartLoopDoesNotBlockARecovery(t *testing.T) {
	t.Parallel()
	f := newGatewayFleet(t)
	f.connect(f.tablet, f.near)
	f.tablet.expectNotReadyFor(3 * time.Second)
	for index := range 20 {
		f.restartGateway(f.gateway)
		uplink := f.connect(f.gateway, f.holder)
		f.runFor(5 * time.Second)
		f.holder.write(fmt.Sprint("later ", index), 1)
		stallUpload(uplink)
		f.runFor(5 * time.Second)
	}
	if !f.tablet.hasKey("site/2999") {
		t.Fatal("the tablet lacks site/2999, expected all that it had shown")
	}
	if f.tablet.State() != StateReady {
		t.Error("the tablet waits for writes that were made after its start")
	}
}
