package syncer

import (
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/wire"
)

// startFailedUpload returns once far has failed to commit the writes of holder, which the replaced disk of the tablet had shown.
func startFailedUpload(t *testing.T, headCount int) (f splitFleet, holder *testNode) {
	f = newSplitFleet(t, false)
	failsWrites := f.far.restartWithFullDiskSwitch()
	f.connect(f.near, f.far)
	f.runFor(deviceSaveInterval + time.Second)
	holder = f.addNode("holder", false)
	f.tablet.write("site", 10)
	f.tablet.addHeads(headCount - 1)
	f.tablet.shareOnlyWith(holder)
	f.tablet.replaceDisk(StateJoining)
	failsWrites.Store(true)
	f.connect(f.far, holder)
	f.runUntil(10*time.Second, "a commit fails", func() bool { return f.far.store.WriteError() != nil })
	f.connect(f.tablet, f.near)
	return f, holder
}

// runWithRedials reconnects the closed connections of far, which a failed commit ends.
func (f splitFleet) runWithRedials(duration time.Duration, peers ...*testNode) {
	for deadline := f.now.Add(duration); f.now.Before(deadline); f.runFor(time.Second) {
		for _, peer := range peers {
			if f.far.sessionsByName[peer.name] == nil {
				f.connect(f.far, peer)
			}
		}
	}
}

func TestReplacedDiskPassesAFailingRelayOnlyWithItsUploads(t *testing.T) {
	t.Parallel()
	f, holder := startFailedUpload(t, 1)
	if f.runWithRedials(time.Minute, holder, f.near); f.tablet.State() == StateReady {
		t.Fatalf("the tablet is ready before the upload has arrived, and hasKey(site/9) = %t", f.tablet.hasKey("site/9"))
	}
	if names := f.tablet.Status(0).AwaitedDevices; !slices.Equal(names, []string{holder.name}) {
		t.Errorf("AwaitedDevices = %q, expected %q", names, holder.name)
	}
	f.connect(f.near, holder)
	if f.runWithRedials(30*time.Second, holder, f.near); f.tablet.State() != StateReady || !f.tablet.hasKey("site/9") {
		t.Fatalf("the tablet is %v and hasKey(site/9) = %t, expected ready and true", f.tablet.State(), f.tablet.hasKey("site/9"))
	}
}

func TestFailingRelayDoesNotBlockARecoveryWithManyHeads(t *testing.T) {
	t.Parallel()
	f, holder := startFailedUpload(t, 2*wire.MaxAnnouncedHeads)
	f.connect(f.near, holder)
	if f.runWithRedials(time.Minute, holder, f.near); f.tablet.store.View().Digest() != holder.store.View().Digest() {
		t.Fatal("the tablet lacks blocks of the holder")
	}
	if f.tablet.State() != StateReady {
		t.Fatal("a tablet with every block waits for a relay that cannot commit")
	}
}
