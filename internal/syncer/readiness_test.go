package syncer

import (
	"errors"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/norvane/dagkv/internal/readiness"
	"github.com/norvane/dagkv/internal/wire"
)

func (n *testNode) restartInState(state State) {
	requireNoError(n.network.t, n.store.PutSettings(makeStateSetting(readiness.Durable{State: state, Epoch: n.readiness.machine.GetCurrent().Epoch}, 0)))
	n.close()
	n.network.now = n.network.now.Add(time.Millisecond)
	n.open()
	n.SetSeedsTried()
}

func TestRecoveringPeerDoesNotReplaceALostReadyOne(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	tablet, current := network.addNode("tablet", false), network.addNode("current", true)
	current.write("history", 3000)
	tablet.restartInState(StateRecovering)
	first := network.connect(tablet, current)
	first.bytesPerStep = 1000
	network.runUntil(time.Second, "the catch-up starts", func() bool { return tablet.hasKey("history/0") })
	first.close(errors.New("cut"))

	stale := tablet.addEnd(Peer{Name: "restored", IsRelay: true})
	greeting := makeGreeting("restored", 1, false, tablet.readLink(0).Ref())
	greeting[1].(*wire.Announce).State = StateRecovering
	stale.receive(greeting[:2]...)
	stale.answerQuestion(StateRecovering, tablet.readLink(0).Ref())
	network.runFor(time.Minute)
	if state := tablet.State(); state != StateRecovering {
		t.Fatalf("state = %v with %d of 3001 blocks, expected recovering", state, tablet.store.View().End)
	}

	stale.close(errors.New("cut"))
	network.revoked = []string{"restored"}
	network.connect(tablet, current)
	network.runUntil(time.Minute, "the tablet is ready", func() bool { return tablet.State() == StateReady })
	if !tablet.hasKey("history/2999") {
		t.Fatal("the tablet is ready without the newest block")
	}
}

func TestFleetRestoredAsAWholeOpens(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	older, newer := network.addNode("older", true), network.addNode("newer", true)
	newer.write("history", 100)
	older.restartInState(StateRecovering)
	newer.restartInState(StateRecovering)
	network.connect(older, newer)
	network.runUntil(time.Minute, "both are ready", func() bool { return older.State() == StateReady && newer.State() == StateReady })
	if !older.hasKey("history/99") {
		t.Fatal("the older node is ready without the newer one's blocks")
	}
}

func TestRecoveryWithoutARelayWaitsForOtherNeighbours(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	restored, seed, neighbour := network.addNode("restored", false), network.addNode("seed", false), network.addNode("neighbour", false)
	neighbour.write("last", 1)
	restored.restartInState(StateRecovering)
	network.connect(restored, seed)
	network.runFor(2 * time.Second)
	network.connect(neighbour, restored)
	network.runUntil(time.Minute, "the node is ready", func() bool { return restored.State() == StateReady })
	if !restored.hasKey("last/0") {
		t.Fatal("the node is ready without the block of a neighbour that redialed after 2 s")
	}
}

func TestSnapshotDoesNotEndTheWaitForAnotherPeer(t *testing.T) {
	t.Parallel()
	f := newSnapshotFleet(t, 5000)
	other := f.addNode("other", true)
	other.write("newer", 1)
	f.tablet.restartInState(StateRecovering)
	f.now = f.now.Truncate(time.Second).Add(time.Second)
	f.runTabletUntil(5*time.Second, "a chunk arrives", hasChunks)
	otherEnd := f.connect(f.tablet, other)
	f.runTabletUntil(time.Minute, "the snapshot is installed", isInstalled)
	otherEnd.bytesPerStep = -1 // The peer would otherwise join the tablet's tree, and send its block.
	if f.runTabletFor(1500 * time.Millisecond); f.tablet.State() == StateReady {
		t.Fatal("the tablet is ready before it has redialed a peer whose heads it had not reached")
	}
	otherEnd.bytesPerStep = 0
	f.connect(f.tablet, other)
	f.connect(other, f.relays[0]) // It needs the history up to the tablet's horizon to serve it.
	f.runTabletUntil(time.Minute, "the tablet is ready", func(Status) bool { return f.tablet.State() == StateReady })
	if !f.tablet.hasKey("newer/0") {
		t.Fatal("the tablet is ready without that peer's block")
	}
}

func TestForceReadyDoesNotHideARollback(t *testing.T) {
	t.Parallel()
	node := newTestNetwork(t).addNode("tablet", false)
	config := node.config
	config.ForceReady = true
	node.Close()
	var err error
	node.Replica, err = New(node.network.now, config)
	requireNoError(t, err)
	node.addEnd(Peer{Name: "relay", IsRelay: true}).receive(&wire.Hello{Mark: wire.Mark{Mark: readiness.Mark{RunID: 1, MergedCount: 100}}})
	if state := node.State(); state != StateRecovering {
		t.Fatalf("state = %v, expected recovering", state)
	}
}

func TestRelayReportsTheRollbackOfAnotherRelaysTablet(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relays, tablet := newRelayMesh(network, 3), network.addNode("tablet", false)
	relays[0].write("shown", 10)
	network.connect(tablet, relays[0])
	network.runFor(3 * time.Second)
	for index, expected := range []State{StateReady, StateRecovering} {
		if tablet.restartInState(StateReady); expected == StateRecovering {
			tablet.replaceDisk(StateReady)
		}
		network.runFor(2 * time.Second)
		network.connect(tablet, relays[1+index])
		if network.runUntil(time.Second, "the relay's hello arrives", tablet.HasCheckedPeers); tablet.State() != expected {
			t.Fatalf("state = %v with %d blocks, expected %v", tablet.State(), tablet.store.View().End, expected)
		}
	}
}

func TestSalvagedDeviceShowsItsOwnWritesBeforeItServes(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	relay.write("damaged", 100)
	tablet.copyLog(relay)
	tablet.write("own", 500)
	tablet.damageLog(1)
	for range 2 {
		tablet.close()
		tablet.retireStore()
		tablet.open()
	}
	tablet.SetSeedsTried()
	network.connect(tablet, relay)

	// The tablet is stepped without its maintenance, which merges the retired blocks.
	network.nodes = []*testNode{relay}
	for range time.Minute / stepInterval {
		network.step()
		requireNoError(t, tablet.store.Sync())
		tablet.Tick(network.now)
	}
	if phase := tablet.readiness.machine.GetPhase(); phase != readiness.PhaseRestoringWrites || tablet.hasKey("own/499") {
		t.Fatalf("phase = %v with %d blocks, expected a wait for the own writes", phase, tablet.store.View().End)
	}
	network.nodes = append(network.nodes, tablet)
	network.runUntil(10*time.Second, "the tablet is ready", func() bool {
		tablet.Maintain(t.Context(), network.now)
		return tablet.State() == StateReady
	})
	if !tablet.hasKey("own/499") {
		t.Fatal("the tablet is ready without its own writes")
	}
}

func TestForceReadyEndsTheWaitOfARunningReplica(t *testing.T) {
	t.Parallel()
	f := newSplitFleet(t, false)
	f.tablet.replaceDisk(StateJoining)
	f.connect(f.tablet, f.near)
	f.tablet.expectNotReadyFor(time.Minute)
	f.tablet.ForceReady()
	f.runUntil(time.Second, "the tablet is ready", func() bool { return f.tablet.State() == StateReady })
	f.connect(f.tablet, f.far)
	if f.runFor(time.Second); f.tablet.State() != StateReady {
		t.Error("the mark of the replaced disk has started another recovery")
	}
}

func TestDetectedRollbackSurvivesAPowerLossBeforeTheNextTick(t *testing.T) {
	t.Parallel()
	mark := wire.Mark{Mark: readiness.Mark{RunID: 1, MergedCount: 100}}
	for name, messages := range map[string][]wire.Message{"in the hello": {&wire.Hello{Mark: mark}}, "later": {&wire.Hello{}, &mark}} {
		node, disk := newTestNetwork(t).addNode("tablet", false), vfs.NewCrashableMem()
		node.close()
		node.fs = disk
		node.open()
		node.addEnd(Peer{Name: "relay", IsRelay: true}).receive(messages...)
		image := disk.CrashClone(vfs.CrashCloneCfg{})
		node.close()
		node.fs = image
		node.network.now = node.network.now.Add(time.Second)
		if node.open(); node.State() != StateRecovering {
			t.Errorf("mark %s: state = %v after the power loss, expected recovering", name, node.State())
		}
	}
}

func TestDetectedRollbackSurvivesARestartOnAFullDisk(t *testing.T) {
	t.Parallel()
	var isFull atomic.Bool
	node, disk := newTestNetwork(t).addNode("tablet", false), vfs.NewCrashableMem()
	node.close()
	node.fs = errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFull.Load() && (operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt) {
			return syscall.ENOSPC
		}
		return nil
	}))
	node.open()
	restartAfterPowerLoss := func() {
		disk = disk.CrashClone(vfs.CrashCloneCfg{})
		isFull.Store(false)
		node.close()
		node.fs, node.network.now = disk, node.network.now.Add(time.Second)
		node.open()
	}
	isFull.Store(true)
	mark := wire.Mark{Mark: readiness.Mark{RunID: 1, MergedCount: 100}}
	node.addEnd(Peer{Name: "relay", IsRelay: true}).receive(&wire.Hello{Mark: mark})
	for restartCount := 1; restartCount <= 2; restartCount++ {
		if restartAfterPowerLoss(); node.State() != StateRecovering {
			t.Fatalf("state = %v after restart %d, expected recovering", node.State(), restartCount)
		}
	}
	node.ForceReady()
	node.updateReadiness(node.network.now)
	if restartAfterPowerLoss(); node.State() != StateReady {
		t.Errorf("state = %v after the end of the recovery and a restart, expected ready", node.State())
	}
}
