package syncer

import (
	"fmt"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/wire"
)

// failingRelayFleet has a far relay that cannot commit. holder has headCount heads that the replaced disk of the tablet had shown.
type failingRelayFleet struct {
	splitFleet
	holder *testNode
	// links are the pairs of nodes that runWithLinks keeps connected.
	links [][2]*testNode
}

func newFailingRelayFleet(t *testing.T, headCount int) *failingRelayFleet {
	f := &failingRelayFleet{splitFleet: newSplitFleet(t, false)}
	failsWrites := f.far.restartWithFullDiskSwitch()
	f.addLink(f.near, f.far)
	f.runWithLinks(deviceSaveInterval + time.Second)
	f.holder = f.addNode("holder", false)
	f.tablet.addHeads(headCount)
	f.tablet.shareOnlyWith(f.holder)
	f.tablet.replaceDisk(StateJoining)
	failsWrites.Store(true)
	return f
}

func (f *failingRelayFleet) addLink(client, server *testNode) {
	f.links = append(f.links, [2]*testNode{client, server})
}

func (f *failingRelayFleet) runWithLinks(duration time.Duration) {
	for deadline := f.now.Add(duration); f.now.Before(deadline); f.runFor(time.Second) {
		for _, link := range f.links {
			if link[0].sessionsByName[link[1].name] == nil {
				f.connect(link[0], link[1])
			}
		}
	}
}

// startRecovery connects the tablet to relay once a commit of far has failed.
func (f *failingRelayFleet) startRecovery(relay *testNode) {
	f.t.Helper()
	if f.runWithLinks(5 * time.Second); f.far.store.WriteError() == nil {
		f.t.Fatal("no commit of the far relay has failed")
	}
	f.addLink(f.tablet, relay)
}

func (f *failingRelayFleet) expectStateAfter(duration time.Duration, expected State) {
	f.t.Helper()
	if f.runWithLinks(duration); f.tablet.State() != expected {
		f.t.Fatalf("the tablet is %v with %d blocks after %v, expected %v; the holder has %d", f.tablet.State(), f.tablet.store.View().End, duration, expected, f.holder.store.View().End)
	}
}

func TestFailingRelayNamesTheHeadsThatAnAnnouncementOmits(t *testing.T) {
	t.Parallel()
	for _, headCount := range []int{2 * wire.MaxAnnouncedHeads, 512} {
		t.Run(fmt.Sprint(headCount), func(t *testing.T) {
			t.Parallel()
			f := newFailingRelayFleet(t, headCount)
			f.addLink(f.holder, f.far)
			f.runWithLinks(2 * time.Second)
			for index := range headCount {
				if index != headCount/2 {
					f.near.ingest([]block.Link{f.near.readLink(0)}, makeWriteBlock(fmt.Sprint(index)))
				}
			}
			f.near.write("unrelated", 10)
			f.startRecovery(f.near)
			f.expectStateAfter(time.Minute, StateJoining)
			f.addLink(f.holder, f.near)
			f.expectStateAfter(time.Minute, StateReady)
		})
	}
}

func TestFailingRelayNamesTheHeadsOfAForwardedUpload(t *testing.T) {
	t.Parallel()
	f := newFailingRelayFleet(t, 2*wire.MaxAnnouncedHeads)
	f.holder.write("site", 3000)
	gateway := f.addNode("gateway", false)
	f.addLink(gateway, f.far)
	gateway.addHeads(4 * wire.MaxAnnouncedHeads)
	uplink := f.connect(gateway, f.holder)
	uplink.bytesPerStep = 100
	f.runWithLinks(time.Second)
	stallUpload(uplink)
	f.startRecovery(f.near)
	f.runWithLinks(5 * time.Second)
	f.addLink(gateway, f.near)
	f.expectStateAfter(time.Minute, StateJoining)
	uplink.bytesPerStep, uplink.credit = 0, 0
	if f.expectStateAfter(time.Minute, StateReady); !f.tablet.hasKey("site/2999") {
		t.Fatal("the tablet is ready without site/2999")
	}
}

func TestLaterWritesDoNotPostponeARecoveryBesideAFailingRelay(t *testing.T) {
	t.Parallel()
	f := newFailingRelayFleet(t, 2*wire.MaxAnnouncedHeads)
	f.addLink(f.holder, f.far)
	f.startRecovery(f.near)
	// The near relay always lacks the holder's newest heads.
	for round := 0; round < 20 && f.tablet.State() != StateReady; round++ {
		f.near.copyLog(f.holder)
		for index := range wire.MaxAnnouncedHeads {
			f.holder.ingest([]block.Link{f.holder.readLink(0)}, makeWriteBlock(fmt.Sprint("later/", round, "/", index)))
		}
		f.runWithLinks(3 * time.Second)
	}
	f.expectStateAfter(0, StateReady)
}

func TestFailingRelayDoesNotBlockARecoveryWithThousandsOfHeads(t *testing.T) {
	t.Parallel()
	f := newFailingRelayFleet(t, wire.MaxHeadsPerFrame+1)
	f.addLink(f.holder, f.far)
	f.addLink(f.holder, f.near)
	f.startRecovery(f.near)
	if f.runWithLinks(time.Minute); f.tablet.store.View().Digest() != f.holder.store.View().Digest() {
		t.Fatal("the tablet lacks blocks of the holder")
	}
	if f.tablet.State() != StateReady {
		t.Error("a tablet with every block waits for a relay that cannot commit")
	}
}

func TestFailingTabletOfAFailingRelayDoesNotBlockARecovery(t *testing.T) {
	t.Parallel()
	f := newFailingRelayFleet(t, 1)
	gateway := f.addNode("gateway", false)
	failsWrites := gateway.restartWithFullDiskSwitch()
	f.runWithLinks(deviceSaveInterval + time.Second)
	failsWrites.Store(true)
	f.addLink(gateway, f.far)
	f.addLink(f.holder, gateway)
	f.addLink(f.holder, f.near)
	f.startRecovery(f.near)
	if f.runWithLinks(time.Minute); f.tablet.store.View().Digest() != f.holder.store.View().Digest() {
		t.Fatal("the tablet lacks blocks of the holder")
	}
	if f.tablet.State() != StateReady {
		t.Error("a tablet with every block waits for two nodes that cannot commit")
	}
}
