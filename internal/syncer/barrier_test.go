package syncer

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/readiness"
	"github.com/norvane/dagkv/internal/wire"
)

// splitFleet has two relays that have just lost each other. The tablet has shown a write that only far holds.
type splitFleet struct {
	*testNetwork
	near, far, tablet *testNode
}

func newSplitFleet(t *testing.T, isSilent bool) splitFleet {
	network := newTestNetwork(t)
	f := splitFleet{network, network.addNode("near", true), network.addNode("far depot", true), network.addNode("tablet", false)}
	backbone := f.connect(f.near, f.far)
	f.connect(f.tablet, f.far)
	if f.runFor(deviceSaveInterval + time.Second); isSilent {
		backbone.bytesPerStep, backbone.peer.bytesPerStep = -1, -1
	} else {
		backbone.close(errors.New("cut"))
	}
	f.far.write("shown", 1)
	f.runUntil(time.Second, "the tablet shows the write", func() bool { return f.tablet.hasKey("shown/0") })
	return f
}

// replaceDisk restarts the node in state, with nothing but the genesis block.
func (n *testNode) replaceDisk(state State) {
	n.close()
	n.fs = vfs.NewMem()
	n.network.now = n.network.now.Add(time.Millisecond)
	n.open(makeStateSetting(readiness.Durable{State: state}, 0))
	n.SetSeedsTried()
}

func (n *testNode) takeBackup() vfs.FS {
	backup := vfs.NewMem()
	_, err := vfs.Clone(n.fs, backup, "data", "data")
	requireNoError(n.network.t, err)
	return backup
}

func (n *testNode) restoreBackup(backup vfs.FS) {
	n.close()
	n.fs = backup
	n.open()
	requireNoError(n.network.t, MarkRestored(n.store))
	n.restart()
	n.SetSeedsTried()
}

func (n *testNode) expectNotReadyFor(duration time.Duration) {
	n.network.t.Helper()
	if n.network.runFor(duration); n.State() == StateReady || len(n.Status(0).AwaitedDevices) == 0 {
		n.network.t.Fatalf("%s is %v after %v, expected it to wait for a relay or a holder", n.name, n.State(), duration)
	}
}

func (n *testNode) expectReadyWithKey(key string) {
	n.network.t.Helper()
	if n.network.runUntil(15*time.Second, n.name+" is ready", func() bool { return n.State() == StateReady }); !n.hasKey(key) {
		n.network.t.Fatalf("%s is ready without %s, which it had shown", n.name, key)
	}
}

func TestReplacedDiskWaitsForALostRelay(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct {
		state                   State
		isSilent, restartsRelay bool
	}{
		"restored":      {state: StateRecovering},
		"wiped":         {state: StateJoining},
		"silent loss":   {state: StateJoining, isSilent: true},
		"relay restart": {state: StateJoining, restartsRelay: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newSplitFleet(t, test.isSilent)
			if test.restartsRelay {
				f.near.restartInState(StateReady)
			}
			f.tablet.replaceDisk(test.state)
			f.connect(f.tablet, f.near)
			f.tablet.expectNotReadyFor(time.Minute)
			f.connect(f.near, f.far)
			f.tablet.expectReadyWithKey("shown/0")
		})
	}
}

// A wiped relay that loses its peer right after the target must still know which devices have served data.
func TestRelayHasTheMarksOfItsPeerBeforeItsTarget(t *testing.T) {
	t.Parallel()
	f := newSplitFleet(t, false)
	names := []string{f.tablet.name}
	for number := range 4 * wire.MaxDevicesPerFrame {
		names = append(names, fmt.Sprint("absent tablet ", number))
		f.far.devices.table.Merge(f.now, &readiness.Device{Name: names[number+1], Mark: readiness.Mark{MergedCount: 1, RunID: 1}})
	}
	f.near.replaceDisk(StateJoining)
	hasTarget := false
	f.onMessage = func(_ *testEnd, m *Message) {
		if _, isHeads := m.control.(*wire.Heads); !isHeads {
			return
		}
		hasTarget = true
		if index := slices.IndexFunc(names, func(name string) bool { return f.near.devices.table.GetMark(name).IsZero() }); index >= 0 {
			t.Errorf("the relay has its peer's target without the mark of %q", names[index])
		}
	}
	f.connect(f.near, f.far)
	if f.near.expectReadyWithKey("shown/0"); !hasTarget {
		t.Error("the relay is ready without a target")
	}
}

// A disk image of a relay starts ready under another name, so no peer names the other relays to it.
func TestRenamedRelayRemembersTheOtherRelays(t *testing.T) {
	t.Parallel()
	f := newSplitFleet(t, false)
	f.near.name = "image of near"
	f.near.restartInState(StateReady)
	f.tablet.replaceDisk(StateJoining)
	f.connect(f.tablet, f.near)
	f.tablet.expectNotReadyFor(time.Minute)
	if awaited := f.tablet.Status(0).AwaitedDevices; !slices.Equal(awaited, []string{f.far.name}) {
		t.Errorf("the tablet waits for %q, expected only %q", awaited, f.far.name)
	}
}

func TestRestoredCopyForgetsTheOtherRelays(t *testing.T) {
	t.Parallel()
	f := newSplitFleet(t, false)
	f.near.name = "copy of near"
	if f.near.restartInState(StateRecovering); f.near.HasOtherRelay() {
		t.Error("the copy lists a relay of the device that saved its table, expected none")
	}
}

func TestTabletDoesNotReplaceARelayThatIsInABarrier(t *testing.T) {
	t.Parallel()
	f := newSplitFleet(t, false)
	f.tablet.replaceDisk(StateJoining)
	uplink := f.connect(f.tablet, f.near)
	f.connect(f.tablet, f.addNode("neighbour", false))
	f.runFor(time.Second)
	uplink.close(errors.New("cut"))
	f.tablet.expectNotReadyFor(time.Minute)
	f.connect(f.tablet, f.far)
	f.connect(f.near, f.far)
	f.tablet.expectReadyWithKey("shown/0")
}

func TestReplacedRelayDoesNotRelyOnTablets(t *testing.T) {
	t.Parallel()
	f := newSplitFleet(t, false)
	f.connect(f.near, f.far)
	f.runFor(time.Second)
	f.tablet.restartInState(StateReady)
	f.near.write("later", 1)
	f.runUntil(5*time.Second, "the relay shows the write", func() bool { return f.far.hasKey("later/0") })
	f.far.replaceDisk(StateJoining)
	f.connect(f.tablet, f.far)
	f.far.expectNotReadyFor(time.Minute)
	f.connect(f.near, f.far)
	f.far.expectReadyWithKey("later/0")
}

func TestNewDeviceDoesNotWaitForALostRelay(t *testing.T) {
	t.Parallel()
	f := newSplitFleet(t, false)
	f.near.write("history", 1)
	added := f.addNode("added", false)
	added.replaceDisk(StateJoining)
	f.connect(added, f.near)
	added.expectReadyWithKey("history/0")
}

func TestOnlyARevocationEndsTheWaitForARelayThatNeverReturns(t *testing.T) {
	t.Parallel()
	f := newSplitFleet(t, false)
	f.near.write("history", 1)
	f.tablet.replaceDisk(StateJoining)
	f.connect(f.tablet, f.near)
	f.tablet.expectNotReadyFor(11 * time.Minute)
	if awaited := f.tablet.Status(0).AwaitedDevices; !slices.Equal(awaited, []string{f.far.name}) {
		t.Fatalf("awaited devices = %q, expected only %q", awaited, f.far.name)
	}
	f.revoked = []string{f.far.name}
	f.tablet.expectReadyWithKey("history/0")
}

func TestBarrierCrossesRelaysAndTablets(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	chain := []*testNode{network.addNode("tablet", false), network.addNode("gateway", false), network.addNode("near", true), network.addNode("middle", true), network.addNode("far", true)}
	var last *testEnd
	for i := range chain[1:] {
		last = network.connect(chain[i], chain[i+1])
	}
	network.runFor(10 * time.Second)
	last.close(errors.New("cut"))
	chain[4].write("remote", 1)
	chain[0].replaceDisk(StateJoining)
	network.connect(chain[0], chain[1])
	chain[0].expectNotReadyFor(time.Minute)
	network.connect(chain[3], chain[4])
	chain[0].expectReadyWithKey("remote/0")
}

func TestTargetOfSeveralFramesIsReachedWhole(t *testing.T) {
	t.Parallel()
	var driver readinessDriver
	refs := make([]block.Ref, wire.MaxHeadsPerFrame+1)
	first := &wire.Heads{Answer: readiness.Answer{Digest: block.ID{1}}, PartCount: 2, Refs: refs[:wire.MaxHeadsPerFrame]}
	last := wire.Heads{Answer: first.Answer, Part: 1, PartCount: 2, Refs: refs[wire.MaxHeadsPerFrame:]}
	other := last
	other.Digest = block.ID{2}
	for _, part := range []*wire.Heads{&last, first, &other} {
		if _, isComplete := driver.addPart(part); isComplete {
			t.Fatal("the answer is complete without both of its parts")
		}
	}
	if heads, isComplete := driver.addPart(&last); !isComplete || len(heads) != len(refs) {
		t.Fatalf("the target has %d heads, expected %d", len(heads), len(refs))
	}
}

func TestBarrierThatStartedEarlierDoesNotReleaseADevice(t *testing.T) {
	t.Parallel()
	f := newSplitFleet(t, false)
	third, other := f.addNode("third", true), f.addNode("other", false)
	backbone, thirdLink := f.connect(f.near, f.far), f.connect(f.near, third)
	f.connect(other, f.near)
	f.runFor(2 * time.Second)
	thirdLink.close(errors.New("cut"))
	other.replaceDisk(StateJoining)
	f.connect(other, f.near)
	other.expectNotReadyFor(2 * time.Second)

	backbone.close(errors.New("cut"))
	f.far.write("later", 1)
	f.runUntil(time.Second, "the tablet shows the write", func() bool { return f.tablet.hasKey("later/0") })
	f.tablet.replaceDisk(StateJoining)
	f.connect(f.tablet, f.near)
	f.runFor(time.Second)
	f.connect(f.near, third)
	f.tablet.expectNotReadyFor(time.Minute)
	f.connect(f.near, f.far)
	other.expectReadyWithKey("shown/0")
	f.tablet.expectReadyWithKey("later/0")
}

func TestRestoredRelaysWaitForTheTabletOfOneOfThem(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ hasMarks, isChain bool }{
		"mesh": {true, false}, "mesh without marks": {false, false}, "chain": {true, true},
	} {
		t.Run(name, func(t *testing.T) {
			network := newTestNetwork(t)
			relays := []*testNode{network.addNode("first", true), network.addNode("second", true), network.addNode("third", true)}
			connectRelays := func() {
				network.connect(relays[0], relays[1])
				if network.connect(relays[1], relays[2]); !test.isChain {
					network.connect(relays[0], relays[2])
				}
			}
			connectRelays()
			network.runFor(deviceSaveInterval + time.Second)
			backups := make(map[*testNode]vfs.FS)
			for _, relay := range relays {
				backups[relay] = relay.takeBackup()
			}
			tablet := network.addNode("tablet", false)
			relays[0].disconnect()
			relays[0].write("later", 3000)
			relays[0].shareOnlyWith(tablet)
			for _, relay := range relays {
				if test.hasMarks {
					relay.restoreBackup(backups[relay])
				} else {
					relay.replaceDisk(StateRecovering)
				}
			}
			connectRelays()
			network.connect(relays[0], tablet).bytesPerStep = 100
			network.runUntil(time.Minute, "every relay is ready", func() bool {
				for _, relay := range relays {
					if relay.State() == StateReady && !relay.hasKey("later/2999") {
						t.Fatalf("%s is ready with %d of 3001 blocks", relay.name, relay.store.View().End)
					}
				}
				return !slices.ContainsFunc(relays, func(relay *testNode) bool { return relay.State() != StateReady })
			})
		})
	}
}

// startUploadOfShownWrites wipes the tablet, whose writes only a neighbour has. That neighbour then uploads them slowly to relay.
func (f splitFleet) startUploadOfShownWrites(relay *testNode) (neighbour *testNode, uplink *testEnd) {
	neighbour = f.addNode("neighbour", false)
	f.tablet.write("site", 3000)
	f.tablet.shareOnlyWith(neighbour)
	f.tablet.replaceDisk(StateJoining)
	f.connect(f.near, f.far)
	uplink = f.connect(relay, neighbour)
	uplink.bytesPerStep = 100
	f.runUntil(10*time.Second, "the upload starts", func() bool { return relay.hasKey("site/0") })
	return neighbour, uplink
}

func TestReplacedDiskWaitsForAnUploadToARelay(t *testing.T) {
	t.Parallel()
	for name, test := range map[string]struct{ isRouted, isInterrupted bool }{"direct": {}, "routed": {isRouted: true}, "interrupted": {isInterrupted: true}} {
		t.Run(name, func(t *testing.T) {
			f := newSplitFleet(t, false)
			relay := f.near
			if test.isRouted {
				relay = f.far
			}
			neighbour, uplink := f.startUploadOfShownWrites(relay)
			if test.isInterrupted {
				uplink.close(errors.New("cut"))
			}
			if f.connect(f.tablet, f.near); test.isInterrupted {
				f.tablet.expectNotReadyFor(5 * time.Second)
				f.connect(relay, neighbour).bytesPerStep = 100
			}
			// Later writes keep the neighbour ahead of the relay, and must not postpone readiness.
			for round := 0; f.tablet.State() != StateReady && round < 1200; round++ {
				neighbour.write(fmt.Sprint("live/", round), 1)
				f.runFor(100 * time.Millisecond)
			}
			if f.tablet.State() != StateReady || !f.tablet.hasKey("site/2999") {
				t.Fatalf("the tablet is %v with %d blocks, expected ready with site/2999, which it had shown", f.tablet.State(), f.tablet.store.View().End)
			}
		})
	}
}

func TestUploadDelaysNoNewDeviceAndOutlastsItsConnection(t *testing.T) {
	t.Parallel()
	f := newSplitFleet(t, false)
	neighbour, uplink := f.startUploadOfShownWrites(f.near)
	newcomer := f.addNode("newcomer", false)
	newcomer.replaceDisk(StateJoining)
	f.connect(newcomer, f.near)
	f.connect(f.tablet, f.near)
	if newcomer.expectReadyWithKey("site/0"); f.near.hasKey("site/2999") {
		t.Fatal("the new device is ready only after the upload")
	}
	uplink.close(errors.New("cut"))
	f.tablet.expectAwaitedAfter(10*time.Minute, neighbour.name)
	f.revoked = []string{neighbour.name}
	f.runUntil(20*time.Second, "the tablet is ready", func() bool { return f.tablet.State() == StateReady })
}

func TestRestoredTabletDoesNotWaitForARelayThatHasBecomeATablet(t *testing.T) {
	t.Parallel()
	f := newSplitFleet(t, false)
	f.far.isRelay = false
	f.far.restartInState(StateReady)
	link := f.connect(f.far, f.near)
	f.runFor(deviceSaveInterval + time.Second)
	link.close(errors.New("cut"))
	f.near.restartInState(StateReady)
	f.tablet.restartInState(StateRecovering)
	f.connect(f.tablet, f.near)
	f.tablet.expectReadyWithKey("shown/0")
}

// near has only seen the device as a tablet, which is no evidence that it is one now.
func TestRestoredTabletWaitsForATabletThatHasBecomeARelay(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	near, promoted, tablet := network.addNode("near", true), network.addNode("promoted", false), network.addNode("tablet", false)
	network.connect(promoted, near)
	network.runFor(time.Second)
	promoted.isRelay = true
	promoted.restartInState(StateReady)
	network.connect(tablet, promoted)
	network.runFor(deviceSaveInterval + time.Second)
	tablet.restartInState(StateRecovering)
	network.connect(tablet, near)
	tablet.expectAwaitedAfter(time.Minute, promoted.name)
}

func TestRenamedDeviceServesBesideAnUnreachableBlock(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	relay.write("order", 50)
	requireNoError(t, relay.store.Sync())
	relay.SetFaults([]block.Hash{relay.readLink(20).Hash}, false)
	tablet.name = "renamed"
	// The second start finds a record of the new name.
	tablet.restartInState(StateRecovering)
	tablet.restartInState(StateRecovering)
	network.connect(tablet, relay)
	tablet.expectReadyWithKey("order/0")
}

func TestRestoredRelaysWaitForATabletThatDialsLate(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relays, tablet := newRelayMesh(network, 2), network.addNode("tablet", false)
	network.connect(tablet, relays[0])
	network.maintainFor(10 * time.Second)
	backups := []vfs.FS{relays[0].takeBackup(), relays[1].takeBackup()}
	tablet.write("newer", 1)
	network.converge(time.Minute, "newer/0")
	for index, relay := range relays {
		relay.restoreBackup(backups[index])
	}
	network.connect(relays[1], relays[0])
	for _, relay := range relays {
		relay.expectAwaitedAfter(20*time.Second, tablet.name) // This is the longest interval between the tablet's dials.
	}
	network.connect(tablet, relays[1])
	for _, relay := range relays {
		relay.expectReadyWithKey("newer/0")
	}
}
