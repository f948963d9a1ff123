package syncer

import (
	"testing"
	"time"
)

func TestBarrierWorksWithPeersThatLackItsMessages(t *testing.T) {
	const firstUnknownKind = 31
	f := newSplitFleet(t, false)
	connectOlder := func(older *testNode) *testEnd {
		end := f.connect(older, f.near)
		end.Session.peer.LacksBarrier = true
		return end
	}
	f.tablet.replaceDisk(StateJoining)
	tabletEnd := connectOlder(f.tablet)
	if f.runFor(time.Minute); f.tablet.State() == StateReady {
		t.Fatal("the tablet is ready while a relay is lost")
	}
	relayEnd := connectOlder(f.far)
	f.runUntil(15*time.Second, "the relay is asked for its heads", func() bool { return relayEnd.sentKinds[kindHeadsRequest] > 0 })
	f.tablet.expectReadyWithKey("shown/0")
	f.runFor(5 * time.Second)
	// The other relay runs this release, so it also starts a barrier of its own, which is answered.
	relayEnd.sentKinds[kindBarrierHeads] -= relayEnd.peer.sentKinds[kindBarrierRequest]
	for _, end := range []*testEnd{tabletEnd, relayEnd} {
		for kind := messageKind(firstUnknownKind); kind < kindCount; kind++ {
			if end.sentKinds[kind] > 0 {
				t.Errorf("%s was sent message kind %d, at which it would end the connection", end.Session.peer.Name, kind)
			}
		}
	}
}
