package syncer

import (
	"errors"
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

func (n *testNode) expectNotReadyFor(duration time.Duration) {
	n.network.t.Helper()
	if n.network.runFor(duration); n.State() == StateReady || !n.Status(0).IsWaitingForRelays {
		n.network.t.Fatalf("%s is %v after %v, expected it to wait for relays", n.name, n.State(), duration)
	}
}

func (n *testNode) expectReadyWithKey(key string) {
	n.network.t.Helper()
	if n.network.runUntil(15*time.Second, n.name+" is ready", func() bool { return n.State() == StateReady }); !n.hasKey(key) {
		n.network.t.Fatalf("%s is ready without %s, which it had shown", n.name, key)
	}
}

func TestReplacedDiskWaitsForALostRelay(t *testing.T) {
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

func TestTabletDoesNotReplaceARelayThatIsInABarrier(t *testing.T) {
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
	f := newSplitFleet(t, false)
	f.near.write("history", 1)
	added := f.addNode("added", false)
	added.replaceDisk(StateJoining)
	f.connect(added, f.near)
	added.expectReadyWithKey("history/0")
}

func TestOnlyARevocationEndsTheWaitForARelayThatNeverReturns(t *testing.T) {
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
	var targets targetSet
	ids := make([]block.Ref, wire.MaxHeadsPerFrame+1)
	first := &wire.Heads{HeadCount: len(ids), Refs: ids[:wire.MaxHeadsPerFrame], Digest: block.ID{1}}
	last := wire.Heads{HeadCount: len(ids), Refs: ids[wire.MaxHeadsPerFrame:], Offset: wire.MaxHeadsPerFrame, Digest: block.ID{1}}
	other, answer := last, readiness.Answer{Name: "relay"}
	other.Digest = block.ID{2}
	if targets.addPart(answer, &last) || targets.addPart(answer, first) || targets.addPart(answer, &other) {
		t.Fatal("the answer is complete without both of its parts")
	}
	if !targets.addPart(answer, &last) || targets.countHeads() != len(ids) {
		t.Fatalf("the target has %d heads, expected %d", targets.countHeads(), len(ids))
	}
}

func TestBarrierThatStartedEarlierDoesNotReleaseADevice(t *testing.T) {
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
	other.expectReadyWithKey("shown/0")
	f.tablet.expectNotReadyFor(time.Minute)
	f.connect(f.near, f.far)
	f.tablet.expectReadyWithKey("later/0")
}
