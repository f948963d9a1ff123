package syncer

import (
	"errors"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/wire"
)

func (f splitFleet) expectTabletReadyWithKey(key string) {
	f.t.Helper()
	f.runUntil(3*time.Minute, "the tablet is ready", func() bool { return f.tablet.State() == StateReady })
	f.tablet.expectReadyWithKey(key)
}

func TestReplacedDiskWaitsForAnUploadAcrossARelayRestart(t *testing.T) {
	t.Parallel()
	f := newSplitFleet(t, false)
	neighbour, _ := f.startUploadOfShownWrites(f.near)
	f.connect(f.tablet, f.near)
	f.tablet.expectNotReadyFor(2 * time.Second)
	f.near.restartInState(StateReady)
	f.connect(f.near, f.far)
	f.connect(f.tablet, f.near)
	f.runFor(5 * time.Second)
	f.connect(f.near, neighbour).bytesPerStep = 30
	f.expectTabletReadyWithKey("site/2999")
}

func TestReplacedDiskWaitsForAnUploadThatMovesToAnotherRelay(t *testing.T) {
	t.Parallel()
	f := newSplitFleet(t, false)
	neighbour, uplink := f.startUploadOfShownWrites(f.near)
	f.connect(f.tablet, f.near)
	f.tablet.expectNotReadyFor(2 * time.Second)
	uplink.close(errors.New("cut"))
	uplink = f.connect(f.far, neighbour)
	uplink.bytesPerStep, uplink.reportsPartialFrames = 5, true
	f.tablet.expectNotReadyFor(20 * time.Second)
	uplink.bytesPerStep = 0
	f.expectTabletReadyWithKey("site/2999")
}

func TestReplacedDiskWaitsForAnAnnouncementBehindQueuedBlocks(t *testing.T) {
	t.Parallel()
	f := newSplitFleet(t, false)
	neighbour := f.addNode("neighbour", false)
	f.connect(f.near, f.far)
	uplink := f.connect(f.near, neighbour)
	f.runFor(5 * time.Second)
	neighbour.write("photo", 1)
	f.runFor(2 * time.Second)
	// The link stays in the middle of a frame for 10 s.
	uplink.bytesPerStep, uplink.credit, uplink.reportsPartialFrames = 10, -10_000, true
	f.tablet.write("site", 20)
	neighbour.copyLog(f.tablet)
	f.tablet.replaceDisk(StateJoining)
	f.runFor(2 * time.Second)
	f.connect(f.tablet, f.near)
	f.expectTabletReadyWithKey("site/19")
}

// A relay of release 10de175 forwards a request without RequestedDevice.UploadCutoff.
func TestUploadBarrierEndsAcrossARelayThatDropsTheCutoff(t *testing.T) {
	t.Parallel()
	f := newSplitFleet(t, false)
	f.startUploadOfShownWrites(f.far)
	link := f.connect(f.tablet, f.near)
	droppedCount := 0
	for deadline := f.now.Add(time.Minute); f.tablet.State() != StateReady && f.now.Before(deadline); f.step() {
		for index, frame := range link.peer.outbox {
			m, err := wire.Decode(frame)
			requireNoError(t, err)
			if request, isRequest := m.(*wire.HeadsRequest); isRequest && request.Devices[0].UploadCutoff != 0 {
				request.Devices[0].UploadCutoff = 0
				link.peer.outbox[index] = wire.Encode(request)
				droppedCount++
			}
		}
	}
	if f.tablet.State() != StateReady || !f.tablet.hasKey("site/2999") || droppedCount == 0 {
		t.Fatalf("the tablet is %v after %d dropped cutoffs, expected ready with site/2999 after at least one", f.tablet.State(), droppedCount)
	}
}

func TestStatusNamesTheTabletOfAnAwaitedUpload(t *testing.T) {
	t.Parallel()
	f := newSplitFleet(t, false)
	neighbour, _ := f.startUploadOfShownWrites(f.near)
	f.connect(f.tablet, f.near)
	f.runUntil(5*time.Second, "the status names the uploader", func() bool { return f.tablet.Status(0).AwaitedUploaders[f.near.name] == neighbour.name })
}
