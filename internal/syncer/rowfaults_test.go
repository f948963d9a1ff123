package syncer

import (
	"errors"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/norvane/dagkv/internal/control"
)

// servesWithoutKey runs the network for a minute, and reports whether the node was ready without key at any time.
func (n *testNode) servesWithoutKey(key string) bool {
	for range time.Minute / stepInterval {
		if n.network.stepWithMaintenance(); n.State() == StateReady && !n.hasKey(key) {
			return true
		}
	}
	return false
}

// restoreImage restarts the node on image, which no local evidence tells from a restart.
func (n *testNode) restoreImage(image vfs.FS) {
	n.close()
	n.fs, n.network.now = image, n.network.now.Add(time.Millisecond)
	n.open()
	n.SetSeedsTried()
}

// leaveOrderOnHolder gives the key order/0 to holder alone, and the entry for that session to relay.
func (n *testNode) leaveOrderOnHolder(holder, relay *testNode) {
	n.disconnect()
	n.write("order", 1)
	n.shareOnlyWith(holder)
	n.disconnect()
	if n.sendOnlyRows(relay); relay.hasKey("order/0") || !slices.Contains(relay.listEntries(n.name), holder.name) {
		n.network.t.Fatalf("the relay has the entries %q, expected one for %s, and no order/0", relay.listEntries(n.name), holder.name)
	}
}

// The image meets a stranger that does not remember it, numbers an entry for it, and may use it as a witness.
func TestDiskImageKeepsTheEntryOfItsHolder(t *testing.T) {
	t.Parallel()
	for _, isSessionOpen := range []bool{false, true} {
		network := newTestNetwork(t)
		relay, van, cart := network.addNode("relay", true), network.addNode("van", false), network.addNode("cart", false)
		if isSessionOpen {
			network.connect(van, cart)
			network.runFor(time.Second)
		}
		requireNoError(t, van.store.Sync())
		image := van.takeBackup()
		if isSessionOpen {
			van.write("order", 1)
			network.runUntil(time.Second, "the holder has the write", func() bool { return cart.hasKey("order/0") })
			van.disconnect()
			van.sendOnlyRows(relay)
		} else {
			van.leaveOrderOnHolder(cart, relay)
		}
		van.restoreImage(image)
		network.connect(van, network.addNode("stranger", false))
		network.runFor(10 * time.Second)
		network.connect(van, relay)
		network.runUntil(time.Second, "the tablet detects the rollback", func() bool { return van.State() == StateRecovering })
		van.expectOrderFrom(cart, relay)
	}
}

// expectOrderFrom requires a wait for holder, which ends with order/0 once holder connects to relay.
func (n *testNode) expectOrderFrom(holder, relay *testNode) {
	n.network.t.Helper()
	if n.servesWithoutKey("order/0") {
		n.network.t.Fatalf("%s serves without order/0, which %s has", n.name, holder.name)
	}
	n.network.connect(holder, relay)
	n.expectOrderAfterRecovery()
}

func (n *testNode) expectOrderAfterRecovery() {
	n.network.t.Helper()
	n.network.maintainUntil(time.Minute, n.name+" is ready", func() bool { return n.State() == StateReady })
	n.expectReadyWithKey("order/0")
}

// The image has the incarnation that later served.
func TestImageOfARecoveryAwaitsTheHoldersOfItsIncarnation(t *testing.T) {
	t.Parallel()
	for _, isImageReady := range []bool{false, true} {
		network := newTestNetwork(t)
		relay, van, cart := network.addNode("relay", true), network.addNode("van", false), network.addNode("cart", false)
		network.connect(van, relay)
		network.runFor(2 * deviceSaveInterval)
		van.replaceDisk(StateJoining)
		network.runFor(time.Second)
		image := van.takeBackup()
		network.connect(van, relay)
		network.runUntil(time.Minute, "the tablet is ready", func() bool { return van.State() == StateReady })
		if network.runFor(2 * deviceSaveInterval); isImageReady {
			image = van.takeBackup()
		}
		van.leaveOrderOnHolder(cart, relay)
		van.restoreImage(image)
		network.connect(van, relay)
		network.runUntil(time.Second, "the tablet is not ready", func() bool { return van.State() != StateReady })
		van.expectOrderFrom(cart, relay)
	}
}

// The holder's write is in its journal, above pruned blocks that it must fetch again. It answers with the heads that it has so far.
func TestHolderIsAwaitedUntilItHasCarriedItsWrites(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, van, cart := network.addNode("relay", true), network.addNode("van", false), network.addNode("cart", false)
	relay.writeRandom(600, 1<<10)
	network.connect(van, relay)
	network.connect(cart, relay)
	network.converge(time.Minute)
	network.runFor(2 * deviceSaveInterval)
	van.disconnect()
	cart.disconnect()
	cart.pruneLog()
	cart.write("order", 1)
	cart.shareOnlyWith(van)
	van.disconnect()
	van.sendOnlyRows(relay)
	van.replaceDisk(StateJoining)
	network.connect(van, relay)
	van.expectAwaitedAfter(10*time.Second, cart.name)
	cart.skipsGenesis = true
	cart.restartWithRebuild()
	van.disconnect() // A new connection repeats the question at once, ahead of the holder's download.
	network.connect(van, relay)
	downlink := network.connect(cart, relay)
	downlink.bytesPerStep, downlink.reportsPartialFrames = 200, true
	readsBackwards := van.servesWithoutKey("order/0")
	downlink.bytesPerStep = 0
	network.converge(time.Minute, "order/0")
	if van.expectOrderAfterRecovery(); readsBackwards {
		t.Error("the tablet serves without order/0 until its holder has carried that write")
	}
}

// The durable heads of the relay lack the session's last block.
func TestRelayKeepsAnEntryUntilItsFsync(t *testing.T) {
	t.Parallel()
	for _, fsyncDelay := range []time.Duration{0, 3 * time.Second} {
		network := newTestNetwork(t)
		relays, holder := newRelayMesh(network, 2), network.addNode("holder", false)
		relay, witness := relays[0], relays[1]
		uplink := network.connect(holder, relay)
		network.runFor(2 * deviceSaveInterval)
		end := relay.store.GetLatestView().End
		relay.isSyncStalled = true
		holder.write("order", 1)
		network.runUntil(time.Second, "the relay has committed the block", func() bool { return relay.store.GetLatestView().End > end })
		uplink.close(errors.New("cut"))
		network.runFor(fsyncDelay)
		relay.disconnect()
		relay.isSyncStalled = false
		network.runUntil(time.Second, "the relay shows the write", func() bool { return relay.store.View().End > end && relay.hasKey("order/0") })
		relay.replaceDisk(StateJoining)
		network.connect(relay, witness)
		relay.expectOrderFrom(holder, witness)
	}
}

func TestRelayAnswersARecoveryAfterItsFsync(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relays, van := newRelayMesh(network, 2), network.addNode("van", false)
	network.connect(van, relays[0])
	network.runFor(2 * deviceSaveInterval)
	end := relays[0].store.GetLatestView().End
	relays[0].isSyncStalled = true
	van.write("order", 1)
	network.runUntil(time.Second, "the relay has committed the block", func() bool { return relays[0].store.GetLatestView().End > end })
	van.replaceDisk(StateJoining)
	network.connect(van, relays[1])
	if network.runFor(30 * time.Second); van.State() == StateReady {
		t.Fatal("the tablet serves without order/0, which the relay has committed")
	}
	relays[0].isSyncStalled = false
	van.expectOrderAfterRecovery()
}

// servesEarlyAfterFailedSaves kills a holder whose record does not have its last session, and then wipes the subject of that session.
func servesEarlyAfterFailedSaves(t *testing.T, failsRemoval bool) bool {
	network := newTestNetwork(t)
	relay, van, cart := network.addNode("relay", true), network.addNode("van", false), network.addCrashableNode("cart", false)
	disk, isFailing := cart.fs.(*vfs.MemFS), atomic.Bool{}
	cart.restoreImage(errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isRecordWrite := strings.Contains(operation.Path, control.DirectoryName+"/"+recordFileName) && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite
		if isFailing.Load() && isRecordWrite && (failsRemoval || operation.Kind != errorfs.OpRemove) {
			return syscall.EIO
		}
		return nil
	})))
	isFailing.Store(true)
	van.writeRandom(600, 1<<10)
	van.leaveOrderOnHolder(cart, relay)
	cart.restoreImage(disk.CrashClone(vfs.CrashCloneCfg{}))
	van.replaceDisk(StateJoining)
	network.connect(van, relay)
	van.expectAwaitedAfter(10*time.Second, cart.name)
	uplink := network.connect(relay, cart)
	uplink.bytesPerStep, uplink.reportsPartialFrames = 50, true
	readsBackwards := van.servesWithoutKey("order/0")
	uplink.bytesPerStep = 0
	network.converge(time.Minute, "order/0")
	van.expectReadyWithKey("order/0")
	return readsBackwards
}

func TestHolderIsAwaitedAfterFailedSavesAndAKill(t *testing.T) {
	t.Parallel()
	for _, failsRemoval := range []bool{false, true} {
		if servesEarlyAfterFailedSaves(t, failsRemoval) {
			t.Errorf("the tablet serves without order/0, which its holder has; failsRemoval = %t", failsRemoval)
		}
	}
}

// Only the holder has run this release since the session.
func TestUpgradedHolderIsAwaited(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, van, cart := network.addNode("relay", true), network.addNode("van", false), network.addNode("cart", false)
	network.connect(van, relay)
	network.runFor(2 * deviceSaveInterval)
	van.disconnect()
	// The released build leaves the blocks and the mark of a session, and no row.
	van.writeRandom(100, 1<<10)
	van.write("order", 1)
	cart.copyLog(van)
	cart.devices.table.AddPeer(network.now, van.name, false)
	cart.devices.table.RaiseMark(van.name, relay.devices.table.GetMark(van.name), 1)
	cart.close()
	requireNoError(t, cart.fs.RemoveAll("data/"+control.DirectoryName))
	cart.open()
	uplink := network.connect(relay, cart)
	uplink.bytesPerStep, uplink.reportsPartialFrames = 50, true
	network.runUntil(10*time.Second, "the relay has the entry", func() bool { return slices.Contains(relay.listEntries(cart.name), van.name) })
	van.replaceDisk(StateJoining)
	network.connect(van, relay)
	if van.servesWithoutKey("order/0") {
		t.Fatal("the tablet serves without order/0 while its holder uploads that write")
	}
	uplink.bytesPerStep = 0
	van.expectOrderAfterRecovery()
}
