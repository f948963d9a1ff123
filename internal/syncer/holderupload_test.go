package syncer

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/wire"
)

func (f splitFleet) expectTabletReadyWithKey(key string) {
	f.t.Helper()
	f.runUntil(3*time.Minute, "the tablet is ready", func() bool { return f.tablet.State() == StateReady })
	f.tablet.expectReadyWithKey(key)
}

// startSessionWith connects the tablet to neighbour until the near relay has the entry for that session.
func (f splitFleet) startSessionWith(neighbour *testNode) {
	f.connect(f.tablet, neighbour)
	f.waitForEntry(neighbour)
}

func (f splitFleet) waitForEntry(neighbour *testNode) {
	f.t.Helper()
	f.runUntil(time.Second, "the near relay has the tablet's entry", func() bool { return slices.Contains(f.near.listEntries(f.tablet.name), neighbour.name) })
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
	f.startSessionWith(neighbour)
	// The link stays in the middle of a frame for 10 s.
	uplink.bytesPerStep, uplink.credit, uplink.reportsPartialFrames = 10, -10_000, true
	f.tablet.write("site", 20)
	f.tablet.shareOnlyWith(neighbour)
	f.tablet.replaceDisk(StateJoining)
	f.runFor(2 * time.Second)
	f.connect(f.tablet, f.near)
	f.expectTabletReadyWithKey("site/19")
}

func TestStatusNamesTheTabletOfAnAwaitedUpload(t *testing.T) {
	t.Parallel()
	f := newSplitFleet(t, false)
	neighbour, _ := f.startUploadOfShownWrites(f.near)
	f.connect(f.tablet, f.near)
	f.runUntil(5*time.Second, "the status names the uploader", func() bool { return slices.Equal(f.tablet.Status(0).AwaitedDevices, []string{neighbour.name}) })
}

func TestReplacedDiskWaitsForAForwardedUpload(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		gatewayCount int
		reconnects   bool
	}{"one gateway": {1, false}, "two gateways": {2, false}, "reconnecting gateway": {1, true}} {
		t.Run(name, func(t *testing.T) {
			f := newSplitFleet(t, false)
			gateway := f.near
			for index := range test.gatewayCount {
				next := f.addNode(fmt.Sprint("gateway ", index), false)
				f.connect(next, gateway)
				gateway = next
			}
			f.runFor(5 * time.Second)
			_, uplink := f.startUploadOfShownWrites(gateway)
			// The link stays in the middle of a frame for 60 s, so the gateway has nothing to send.
			uplink.bytesPerStep, uplink.credit, uplink.reportsPartialFrames = 10, -60_000, true
			f.runFor(20 * time.Second)
			f.connect(f.tablet, f.near)
			if f.tablet.expectNotReadyFor(5 * time.Second); test.reconnects {
				f.connect(gateway, f.near)
			}
			f.tablet.expectNotReadyFor(20 * time.Second)
			uplink.bytesPerStep = 100
			f.expectTabletReadyWithKey("site/2999")
		})
	}
}

func TestReplacedDiskWaitsForAnUploadAcrossAGatewayRestart(t *testing.T) {
	t.Parallel()
	f := newSplitFleet(t, false)
	gateway := f.addNode("gateway", false)
	f.connect(gateway, f.near)
	f.runFor(5 * time.Second)
	neighbour, _ := f.startUploadOfShownWrites(gateway)
	f.runFor(2 * time.Second)
	f.connect(f.tablet, f.near)
	f.tablet.expectNotReadyFor(3 * time.Second)
	gateway.restartInState(StateReady)
	f.connect(gateway, f.near)
	f.tablet.expectNotReadyFor(10 * time.Second)
	f.connect(gateway, neighbour).bytesPerStep = 30
	f.expectTabletReadyWithKey("site/2999")
}

func TestReconnectsAddNoLaterWritesToAnAwaitedUpload(t *testing.T) {
	t.Parallel()
	f := newSplitFleet(t, false)
	neighbour, uplink := f.startUploadOfShownWrites(f.near)
	f.connect(f.tablet, f.near)
	for round := 0; round < 12 && f.tablet.State() != StateReady; round++ {
		f.runFor(4 * time.Second)
		uplink.close(errors.New("cut"))
		neighbour.write(fmt.Sprint("later/", round), 3000)
		uplink = f.connect(f.near, neighbour)
		uplink.bytesPerStep = 100
	}
	if f.tablet.State() != StateReady || !f.tablet.hasKey("site/2999") {
		t.Fatalf("the tablet is %v with %d blocks, expected ready with site/2999", f.tablet.State(), f.tablet.store.View().End)
	}
}

func TestReplacedDiskWaitsForTheStateBehindAnUnreadableBlock(t *testing.T) {
	t.Parallel()
	for name, isRelay := range map[string]bool{"tablet": false, "relay": true} {
		t.Run(name, func(t *testing.T) {
			network := newTestNetwork(t)
			relay, wiped, holder := network.addNode("relay", true), network.addNode("wiped", isRelay), network.addNode("holder", false)
			link := network.connect(wiped, relay)
			network.runFor(deviceSaveInterval + time.Second)
			link.close(errors.New("cut"))
			wiped.write("shown", 10)
			wiped.shareOnlyWith(holder)
			holder.SetLostBlocks([]block.Hash{wiped.readLink(5).Hash})
			if wiped.replaceDisk(StateJoining); isRelay {
				network.connect(holder, wiped)
			} else {
				network.connect(holder, relay)
			}
			network.maintainFor(time.Second)
			network.connect(wiped, relay)
			network.maintainUntil(time.Minute, "the device is ready", func() bool { return wiped.State() == StateReady })
			wiped.expectReadyWithKey("shown/9")
		})
	}
}

// moveUpload ends uplink, and connects the neighbour to relay at bytesPerStep.
func (f splitFleet) moveUpload(uplink *testEnd, neighbour, relay *testNode, bytesPerStep int) *testEnd {
	uplink.close(errors.New("cut"))
	uplink = f.connect(relay, neighbour)
	uplink.bytesPerStep, uplink.reportsPartialFrames = bytesPerStep, true
	return uplink
}

// Every round of answers ends with an interrupted upload: first of the shown writes, and then of later ones.
func TestReplacedDiskFollowsAnUploadThroughEveryFailover(t *testing.T) {
	t.Parallel()
	f := newSplitFleet(t, false)
	neighbour, uplink := f.startUploadOfShownWrites(f.near)
	f.connect(f.tablet, f.near)
	f.tablet.expectNotReadyFor(time.Second)
	relays := []*testNode{f.far, f.near}
	for index := range 8 {
		uplink = f.moveUpload(uplink, neighbour, relays[index%2], 100)
		f.runFor(100 * time.Millisecond)
		uplink.bytesPerStep, uplink.credit = 1, -1<<20
		f.tablet.expectNotReadyFor(35 * time.Second)
	}
	neighbour.write("later", 10_000)
	uplink = f.moveUpload(uplink, neighbour, f.far, 200)
	f.runUntil(time.Minute, "the shown writes arrive", func() bool { return f.tablet.hasKey("site/2999") })
	for index := 1; index <= 4 && f.tablet.State() != StateReady; index++ {
		uplink = f.moveUpload(uplink, neighbour, relays[index%2], 1)
		f.runFor(35 * time.Second)
	}
	if f.tablet.State() != StateReady || f.tablet.hasKey("later/9999") {
		t.Fatalf("the tablet is %v with %d blocks, expected ready without later/9999", f.tablet.State(), f.tablet.store.View().End)
	}
}

func TestReplacedDiskFollowsAnUploadFromARevokedRelay(t *testing.T) {
	t.Parallel()
	f := newSplitFleet(t, false)
	neighbour, uplink := f.startUploadOfShownWrites(f.far)
	f.connect(f.tablet, f.near)
	f.tablet.expectNotReadyFor(2 * time.Second)
	uplink = f.moveUpload(uplink, neighbour, f.near, 5)
	f.far.restartInState(StateReady)
	f.revoked = []string{f.far.name}
	f.tablet.expectNotReadyFor(20 * time.Second)
	uplink.bytesPerStep = 0
	f.expectTabletReadyWithKey("site/2999")
}

func TestReplacedRelayFollowsAnUploadThatLeavesIt(t *testing.T) {
	t.Parallel()
	f := newSplitFleet(t, false)
	f.far.write("site", 3000)
	f.runUntil(time.Minute, "the tablet has the writes", func() bool { return f.tablet.hasKey("site/2999") })
	f.near.write("unrelated", 4000)
	f.far.replaceDisk(StateJoining)
	f.connect(f.far, f.near)
	uplink := f.connect(f.far, f.tablet)
	uplink.bytesPerStep = 100
	f.runFor(2 * time.Second)
	uplink = f.moveUpload(uplink, f.tablet, f.near, 5)
	f.far.expectNotReadyFor(20 * time.Second)
	uplink.bytesPerStep = 0
	f.far.expectReadyWithKey("site/2999")
}

// The far relay loses its connections before the tablet starts, and the upload moves to the near one after that has answered.
func TestReplacedDiskFollowsAnUploadFromARelayThatHasNotAnswered(t *testing.T) {
	t.Parallel()
	for name, endOutage := range map[string]func(f splitFleet){
		"restart": func(f splitFleet) {
			f.far.restartInState(StateReady)
			f.connect(f.near, f.far)
		},
		"partition": func(f splitFleet) {
			f.runFor(20 * time.Second)
			f.connect(f.near, f.far)
		},
		"revocation": func(f splitFleet) { f.revoked = []string{f.far.name} },
	} {
		t.Run(name, func(t *testing.T) {
			f := newSplitFleet(t, false)
			neighbour, uplink := f.startUploadOfShownWrites(f.far)
			f.waitForEntry(neighbour)
			f.far.disconnect()
			f.connect(f.tablet, f.near)
			f.tablet.expectNotReadyFor(2 * time.Second)
			uplink = f.moveUpload(uplink, neighbour, f.near, 2)
			endOutage(f)
			if f.runFor(35 * time.Second); f.tablet.State() == StateReady {
				t.Fatalf("the tablet is ready during the upload, and hasKey(site/2999) = %t", f.tablet.hasKey("site/2999"))
			}
			uplink.bytesPerStep = 0
			f.expectTabletReadyWithKey("site/2999")
		})
	}
}

// startUploadWithAWithheldBlock returns once the relay has received the holder's first refusal of its state.
func startUploadWithAWithheldBlock(t *testing.T) (relay, wiped, holder *testNode, uplink *testEnd) {
	network := newTestNetwork(t)
	relay, wiped, holder = network.addNode("relay", true), network.addNode("wiped", false), network.addNode("holder", false)
	network.connect(wiped, relay)
	network.runFor(deviceSaveInterval + time.Second)
	wiped.write("shown", 10)
	wiped.shareOnlyWith(holder)
	holder.SetFaults([]block.Hash{wiped.readLink(5).Hash}, false)
	wiped.replaceDisk(StateJoining)
	uplink = network.connect(relay, holder)
	network.maintainFor(time.Second)
	network.connect(wiped, relay)
	network.maintainUntil(time.Minute, "the holder refuses its state", func() bool { return uplink.countSent(&wire.SnapshotRefused{}) > 0 })
	return relay, wiped, holder, uplink
}

func TestReplacedDiskWaitsForAHolderThatRefusesItsStateOnce(t *testing.T) {
	t.Parallel()
	_, wiped, holder, _ := startUploadWithAWithheldBlock(t)
	holder.SetFaults(nil, false)
	wiped.network.maintainUntil(time.Minute, "the device is ready", func() bool { return wiped.State() == StateReady })
	wiped.expectReadyWithKey("shown/9")
}

func TestPersistentRefusalsDoNotEndTheWaitForAHolder(t *testing.T) {
	t.Parallel()
	for _, reconnects := range []bool{false, true} {
		relay, wiped, holder, uplink := startUploadWithAWithheldBlock(t)
		for range 5 {
			if relay.network.maintainFor(5 * time.Second); reconnects {
				uplink.close(errors.New("cut"))
				uplink = relay.network.connect(relay, holder)
			}
		}
		wiped.expectAwaitedAfter(time.Second, holder.name)
	}
}

func TestExpiredRefusalsDoNotEndAnUpload(t *testing.T) {
	t.Parallel()
	for _, firstOutageDuration := range []time.Duration{time.Second, 20 * time.Second} {
		t.Run(firstOutageDuration.String(), func(t *testing.T) {
			relay, wiped, holder, uplink := startUploadWithAWithheldBlock(t)
			network := relay.network
			wiped.replaceDisk(StateJoining)
			network.maintainFor(firstOutageDuration)
			uplink.close(errors.New("cut"))
			network.maintainFor(3 * time.Minute)
			uplink = network.connect(relay, holder)
			network.maintainUntil(time.Minute, "the holder refuses its state", func() bool { return uplink.countSent(&wire.SnapshotRefused{}) > 0 })
			network.connect(wiped, relay)
			if network.maintainFor(8 * time.Second); wiped.State() == StateReady {
				t.Fatalf("the device is ready after one recent refusal, and hasKey(shown/9) = %t", wiped.hasKey("shown/9"))
			}
			holder.SetFaults(nil, false)
			network.maintainUntil(time.Minute, "the device is ready", func() bool { return wiped.State() == StateReady })
			wiped.expectReadyWithKey("shown/9")
		})
	}
}

func TestTwoBriefRefusalsDoNotEndAnUpload(t *testing.T) {
	t.Parallel()
	for _, offlineDuration := range []time.Duration{10 * time.Second, 20 * time.Second, 50 * time.Second} {
		t.Run(offlineDuration.String(), func(t *testing.T) {
			relay, wiped, holder, uplink := startUploadWithAWithheldBlock(t)
			network := relay.network
			wiped.replaceDisk(StateJoining)
			network.maintainFor(time.Second)
			uplink.close(errors.New("cut"))
			network.maintainFor(offlineDuration)
			uplink = network.connect(relay, holder)
			network.maintainUntil(time.Minute, "the holder refuses its state", func() bool { return uplink.countSent(&wire.SnapshotRefused{}) > 0 })
			network.connect(wiped, relay)
			if network.maintainFor(8 * time.Second); wiped.State() == StateReady && !wiped.hasKey("shown/9") {
				t.Fatal("the wiped device is ready without a write that it had shown")
			}
			holder.SetFaults(nil, false)
			network.maintainUntil(time.Minute, "the device is ready", func() bool { return wiped.State() == StateReady })
			wiped.expectReadyWithKey("shown/9")
		})
	}
}

func TestLostBlockDoesNotEndTheWaitForAHolderOverShortConnections(t *testing.T) {
	t.Parallel()
	for _, offlineDuration := range []time.Duration{5 * time.Second, 14 * time.Second, 30 * time.Second, 70 * time.Second} {
		relay, wiped, holder, uplink := startUploadWithAWithheldBlock(t)
		for range 3 {
			relay.network.maintainFor(3 * time.Second)
			uplink.close(errors.New("cut"))
			relay.network.maintainFor(offlineDuration)
			uplink = relay.network.connect(relay, holder)
		}
		wiped.expectAwaitedAfter(time.Second, holder.name)
	}
}

func TestReplacedDiskWaitsForAnAnnouncementThatIsQueuedForAGateway(t *testing.T) {
	t.Parallel()
	for _, gatewayCount := range []int{1, 2} {
		for _, stallDuration := range []time.Duration{2 * time.Second, 20 * time.Second} {
			t.Run(fmt.Sprint(gatewayCount, " gateways after ", stallDuration), func(t *testing.T) {
				f := newSplitFleet(t, false)
				f.connect(f.near, f.far)
				neighbour := f.near
				var uplink *testEnd
				for index := range gatewayCount + 1 {
					next := f.addNode(fmt.Sprint("hop ", index), false)
					uplink, neighbour = f.connect(neighbour, next), next
				}
				f.runFor(5 * time.Second)
				neighbour.write("photo", 1)
				f.runFor(2 * time.Second)
				f.startSessionWith(neighbour)
				stallUpload(uplink)
				f.tablet.write("site", 20)
				f.tablet.shareOnlyWith(neighbour)
				f.tablet.replaceDisk(StateJoining)
				f.runFor(stallDuration)
				f.connect(f.tablet, f.near)
				f.tablet.expectNotReadyFor(20 * time.Second)
				uplink.bytesPerStep, uplink.credit = 0, 0
				f.expectTabletReadyWithKey("site/19")
			})
		}
	}
}
