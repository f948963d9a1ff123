package syncer

import (
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/wire"
)

// failingGatewayFleet has a gateway tablet that cannot commit the writes of holder, which the replaced disk of wiped had shown.
type failingGatewayFleet struct {
	*testNetwork
	relay, gateway, holder, wiped *testNode
}

func newFailingGatewayFleet(t *testing.T, headCount int, isNeighbour bool) failingGatewayFleet {
	n := newTestNetwork(t)
	f := failingGatewayFleet{n, n.addNode("relay", true), n.addNode("gateway", false), n.addNode("holder", false), n.addNode("wiped", false)}
	failsWrites := f.gateway.restartWithFullDiskSwitch()
	f.connect(f.gateway, f.relay)
	f.connect(f.wiped, f.relay)
	if isNeighbour {
		f.connect(f.wiped, f.gateway)
	}
	f.runFor(deviceSaveInterval + time.Second)
	f.wiped.write("site", 10)
	f.wiped.addHeads(headCount - 1)
	f.wiped.shareOnlyWith(f.holder)
	f.wiped.replaceDisk(StateJoining)
	failsWrites.Store(true)
	f.connect(f.holder, f.gateway)
	f.runUntil(10*time.Second, "a commit fails", func() bool { return f.gateway.store.WriteError() != nil })
	f.runWithRedials(5*time.Second, f.holder, f.relay)
	f.connect(f.wiped, f.relay)
	return f
}

// runWithRedials reconnects the closed connections of the gateway, which a failed commit ends.
func (f failingGatewayFleet) runWithRedials(duration time.Duration, peers ...*testNode) {
	for deadline := f.now.Add(duration); f.now.Before(deadline); f.runFor(time.Second) {
		for _, peer := range peers {
			if f.gateway.sessionsByName[peer.name] == nil {
				f.connect(f.gateway, peer)
			}
		}
	}
}

func TestReplacedDiskPassesAFailingTabletOnlyWithItsUploads(t *testing.T) {
	t.Parallel()
	for name, isNeighbour := range map[string]bool{"behind the relay": false, "neighbour": true} {
		t.Run(name, func(t *testing.T) {
			f := newFailingGatewayFleet(t, 1, isNeighbour)
			peers := []*testNode{f.holder, f.relay}
			if isNeighbour {
				peers = append(peers, f.wiped)
			}
			if f.runWithRedials(time.Minute, peers...); f.wiped.State() == StateReady {
				t.Fatalf("the tablet is ready before the upload has arrived, and hasKey(site/9) = %t", f.wiped.hasKey("site/9"))
			}
			f.connect(f.holder, f.relay)
			if f.runWithRedials(time.Minute, peers...); f.wiped.State() != StateReady || !f.wiped.hasKey("site/9") {
				t.Fatalf("the tablet is %v and hasKey(site/9) = %t, expected ready and true", f.wiped.State(), f.wiped.hasKey("site/9"))
			}
		})
	}
}

func TestFailingTabletDoesNotBlockARecoveryWithManyHeads(t *testing.T) {
	t.Parallel()
	f := newFailingGatewayFleet(t, 2*wire.MaxAnnouncedHeads, false)
	f.connect(f.holder, f.relay)
	if f.runWithRedials(time.Minute, f.holder, f.relay); f.wiped.store.View().Digest() != f.holder.store.View().Digest() {
		t.Fatal("the tablet lacks blocks of the holder")
	}
	if f.wiped.State() != StateReady {
		t.Fatal("a tablet with every block waits for a tablet that cannot commit")
	}
}
