package syncer

import (
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/journal"
	"github.com/norvane/dagkv/internal/wire"
)

// waitForConfirmation connects the node to peer until that has confirmed all its writes.
func (n *testNode) waitForConfirmation(peer *testNode) {
	link := n.network.connect(n, peer)
	n.network.maintainUntil(time.Minute, "the writes are confirmed", func() bool { return n.countUnreplicated() == 0 })
	link.close(nil)
}

// withholdFrom keeps peers from merging the node's blocks from position on.
func (n *testNode) withholdFrom(position uint64) {
	n.SetFaults([]block.Hash{n.readLink(position).Hash}, false)
}

func (n *testNode) requireUnreplicated(expected uint64) {
	n.network.t.Helper()
	if _, upload := n.GetBacklogs(n.network.now); upload.BlockCount != expected || upload.IsInFlight() != (expected == 0) {
		n.network.t.Fatalf("the upload backlog of %s = %+v, expected %d blocks, and none in flight", n.name, upload, expected)
	}
}

func TestWipeOfTheConfirmingPeerMakesWritesUnreplicated(t *testing.T) {
	t.Parallel()
	for _, isRelay := range []bool{true, false} {
		network := newTestNetwork(t)
		peer, tablet := network.addNode("peer", isRelay), network.addNode("tablet", false)
		for _, prefix := range []string{"first-run", "second-run"} {
			tablet.write(prefix, 20)
			tablet.waitForConfirmation(peer)
			requireNoError(t, tablet.store.Checkpoint())
			tablet.restart()
		}
		tablet.write("third-run", 1)
		peer.replaceDisk(StateReady)
		tablet.withholdFrom(6)
		link := network.connect(tablet, peer)
		network.maintainFor(4 * time.Second)
		link.close(nil)
		tablet.requireUnreplicated(36)
		if isRelay && peer.getReport("tablet").UnreplicatedBlocks != 36 {
			t.Fatalf("the fleet view has %+v, expected 36 unreplicated blocks", peer.getReport("tablet"))
		}
		for _, restart := range []func(){func() {}, tablet.restart, tablet.restartWithoutIndex} {
			restart()
			requireNoError(t, tablet.store.Checkpoint())
			tablet.requireUnreplicated(36)
			prefix, err := tablet.store.ProposePrune(1)
			replication := &tablet.store.View().Replication
			if missing := tablet.store.GetJournal().ListMissing(replication.PeerNumber); err != nil || prefix.End > 6 || missing != nil || replication.UnrelayedCount < 36 {
				t.Fatalf("ProposePrune = %d, %v with %v missing in the journal and %+v, expected protection from position 6", prefix.End, err, missing, replication)
			}
		}
		tablet.waitForConfirmation(peer)
		if tablet.requireUnreplicated(0); !peer.hasKey("third-run/0") {
			t.Fatal("the peer lacks a confirmed write")
		}
	}
}

func TestPrunedWritesOfAWipedRelayAreUnreplicated(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	tablet.write("key", 20)
	tablet.waitForConfirmation(relay)
	tablet.withholdFrom(1)
	tablet.pruneLog()
	relay.replaceDisk(StateReady)
	network.connect(tablet, relay)
	network.maintainFor(time.Second)
	tablet.restart()
	tablet.requireUnreplicated(20)
	tablet.waitForConfirmation(relay)
	tablet.requireUnreplicated(0)
}

func TestLagOfAnotherPeerWithdrawsNoConfirmation(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, lagging, tablet := network.addNode("relay", true), network.addNode("lagging", true), network.addNode("tablet", false)
	tablet.write("key", 20)
	tablet.waitForConfirmation(relay)
	requireNoError(t, tablet.store.Checkpoint())
	tablet.restart()
	tablet.withholdFrom(1)
	network.connect(tablet, lagging)
	network.maintainFor(3 * time.Second)
	tablet.requireUnreplicated(0)
}

func TestConnectedPeerTakesOverAConfirmationUntilItIsRevoked(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	first, second, tablet := network.addNode("first", true), network.addNode("second", true), network.addNode("tablet", false)
	tablet.write("key", 20)
	tablet.waitForConfirmation(first)
	second.copyLog(tablet)
	tablet.withholdFrom(1)
	network.connect(tablet, second)
	network.maintainFor(time.Second)
	first.replaceDisk(StateReady)
	network.connect(tablet, first)
	for range 3 * time.Second / stepInterval {
		network.stepWithMaintenance()
		tablet.requireUnreplicated(0)
	}
	network.revoked = []string{"second"}
	network.maintainFor(time.Second)
	tablet.requireUnreplicated(20)
}

func TestCopiesOfWithdrawnWritesWaitForFreeSpace(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	tablet.write("key", 20)
	tablet.waitForConfirmation(relay)
	tablet.restart()
	requireNoError(t, tablet.maintainJournal(network.now))
	network.revoked = []string{"relay"}
	for _, availableBytes := range []uint64{100 << 20, 1 << 40} {
		tablet.setAvailableBytes(availableBytes)
		requireNoError(t, tablet.maintainJournal(network.now))
		_, err := tablet.store.Maintain()
		if missing := tablet.store.GetJournal().ListMissing(0); err != nil || (missing == nil) != (availableBytes == 1<<40) {
			t.Fatalf("Maintain = %v with %v missing in the journal at %d free bytes", err, missing, availableBytes)
		}
	}
}

func TestWithdrawalIncludesAllWriters(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	for range 20 {
		tablet.restart()
		tablet.write("key", 1)
	}
	tablet.waitForConfirmation(relay)
	relay.replaceDisk(StateReady)
	tablet.withholdFrom(1)
	network.connect(tablet, relay)
	network.maintainFor(10 * time.Second)
	tablet.requireUnreplicated(20)
}

func TestWithdrawalOfManyWritersIsDurableAndEnds(t *testing.T) {
	t.Parallel()
	for _, isPruned := range []bool{false, true} {
		network := newTestNetwork(t)
		relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
		tablet.author = "writer"
		for range 80 {
			tablet.restart()
			tablet.write("key", 1)
		}
		restarts := []func(){func() {}, tablet.restart, tablet.restartWithoutIndex}
		for round := range 2 {
			tablet.waitForConfirmation(relay)
			requireNoError(t, tablet.store.Checkpoint())
			if isPruned && round == 0 {
				tablet.pruneLog()
				restarts = restarts[:2]
			}
			network.revoked = []string{"relay"}
			for _, restart := range restarts {
				restart()
				network.maintainFor(5 * time.Second)
				requireNoError(t, tablet.store.Checkpoint())
				tablet.requireUnreplicated(81) // The tablet has also written the genesis block.
				if !isPruned {
					tablet.requirePrunable(false)
				}
			}
			network.revoked = nil
		}
		tablet.waitForConfirmation(relay)
		requireNoError(t, tablet.store.Checkpoint())
		tablet.restart()
		tablet.requireUnreplicated(0)
	}
}

// The second release has saved no holder.
func TestRevocationWithdrawsAdoptedConfirmations(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	for range 3 {
		tablet.restart()
		tablet.write("key", 2)
	}
	relay.copyLog(tablet)
	var counts []journal.Count
	for _, run := range tablet.store.GetJournal().ListRuns() {
		counts = append(counts, journal.MakeCount(run.Last))
	}
	_, err := tablet.store.Confirm(journal.Peer{IsRelay: true}, counts)
	requireNoError(t, err)
	tablet.requireUnreplicated(0)
	link := network.connect(tablet, relay)
	network.maintainFor(time.Second)
	link.close(nil)
	tablet.requireUnreplicated(0)
	network.revoked = []string{"relay"}
	network.maintainFor(5 * time.Second)
	tablet.requireUnreplicated(7) // The tablet has also written the genesis block.
}

// restartWithFullDiskSwitch returns a switch that makes all writes to the log, and the creation of any file, fail.
func (n *testNode) restartWithFullDiskSwitch() *atomic.Bool {
	isFull := new(atomic.Bool)
	n.fs = errorfs.Wrap(n.fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		isWrite := operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt
		if isFull.Load() && (operation.Kind == errorfs.OpCreate || isWrite && strings.HasPrefix(operation.Path, "data/log")) {
			return syscall.ENOSPC
		}
		return nil
	}))
	n.restart()
	return isFull
}

func (n *testNode) requirePrunable(expected bool) {
	n.network.t.Helper()
	if prefix, err := n.proposeForSpace(1); err != nil || prefix.End > 1 != expected {
		n.network.t.Fatalf("proposeForSpace = %d, %v, expected a prefix with local writes: %t", prefix.End, err, expected)
	}
}

func TestUnsavedConfirmationOfAWipedRelayAllowsNoPruning(t *testing.T) {
	t.Parallel()
	for _, isSavedLater := range []bool{true, false} {
		network := newTestNetwork(t)
		relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
		isFull := tablet.restartWithFullDiskSwitch()
		tablet.write("key", 20)
		requireNoError(t, tablet.store.Checkpoint())
		network.step()
		isFull.Store(true)
		link := network.connect(tablet, relay)
		network.runFor(3 * time.Second)
		link.close(nil)
		tablet.requirePrunable(true)
		if isFull.Store(false); isSavedLater {
			tablet.waitForConfirmation(relay)
		}
		relay.replaceDisk(StateReady)
		tablet.withholdFrom(1)
		network.connect(tablet, relay)
		network.maintainFor(3 * time.Second)
		tablet.requirePrunable(false)
	}
}

func TestWithdrawalTakesEffectOnAFullDisk(t *testing.T) {
	t.Parallel()
	for _, isRevoked := range []bool{false, true} {
		network := newTestNetwork(t)
		relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
		isFull := tablet.restartWithFullDiskSwitch()
		network.confirmGenesis(tablet, network.addNode("second", true))
		for range 2 {
			tablet.restart()
			tablet.write("key", 10)
		}
		tablet.waitForConfirmation(relay)
		requireNoError(t, tablet.store.Checkpoint())
		tablet.requirePrunable(true)
		prefix, err := tablet.proposeForSpace(1)
		requireNoError(t, err)
		if isFull.Store(true); isRevoked {
			network.revoked = []string{"relay"}
		} else {
			relay.replaceDisk(StateReady)
			tablet.withholdFrom(1)
			network.connect(tablet, relay)
		}
		network.maintainFor(3 * time.Second)
		tablet.requireUnreplicated(20)
		tablet.requirePrunable(false)
		tablet.close()
		isFull.Store(false)
		tablet.open()
		if _, err := tablet.prune(prefix); err == nil {
			t.Fatal("prune has accepted a prefix with withdrawn writes")
		}
		tablet.requireUnreplicated(20)
		if network.maintainFor(time.Second); tablet.countUnreplicated() != 20 {
			t.Fatalf("the store has %d unreplicated writes, expected 20", tablet.countUnreplicated())
		}
		network.revoked = nil
		tablet.waitForConfirmation(relay)
		tablet.restart()
		tablet.requireUnreplicated(0)
	}
}

func TestWithdrawalIsAnnouncedBeforeTheUpload(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	for range 10 {
		tablet.restart()
		tablet.write("key", 2)
	}
	tablet.waitForConfirmation(relay)
	relay.replaceDisk(StateReady)
	relayEnd := network.connect(tablet, relay)
	network.onMessage = func(receiver *testEnd, m *Message) {
		if receiver != relayEnd || m.control != nil {
			return
		}
		if network.onMessage = nil; receiver.offer.latest.UnreplicatedBlocks != 21 {
			t.Errorf("the tablet has announced %d unreplicated blocks before its first fragment, expected 20 and the genesis block", receiver.offer.latest.UnreplicatedBlocks)
		}
	}
	network.runUntil(3*time.Second, "the upload has started", func() bool { return network.onMessage == nil })
}

func TestPendingWithdrawalRepeatsNoCountRequests(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, second, tablet := network.addNode("relay", true), network.addNode("second", true), network.addNode("tablet", false)
	isFull := tablet.restartWithFullDiskSwitch()
	for range 4 {
		tablet.restart()
		tablet.write("key", 2)
	}
	tablet.waitForConfirmation(relay)
	requireNoError(t, tablet.store.Checkpoint())
	isFull.Store(true)
	defer isFull.Store(false)
	network.revoked = []string{"relay"}
	network.maintainFor(5 * time.Second)
	tabletEnd := network.connect(tablet, second).peer
	network.maintainFor(5 * time.Second)
	initialCount := tabletEnd.countSent(&wire.CountRequest{})
	network.maintainFor(confirmationRetryDelay)
	if requestCount := tabletEnd.countSent(&wire.CountRequest{}) - initialCount; requestCount > 1 {
		t.Fatalf("the tablet has sent %d count requests within confirmationRetryDelay, expected at most 1", requestCount)
	}
	tablet.requireUnreplicated(0)
}

// On a full copy-on-write file system, the overwrite of the control file fails too.
func TestRestartKeepsAnUnsavedWithdrawal(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	isFull := tablet.restartWithFullDiskSwitch()
	tablet.fs = errorfs.Wrap(tablet.fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFull.Load() && operation.Kind == errorfs.OpFileWriteAt && strings.HasPrefix(operation.Path, "data/control") {
			return syscall.ENOSPC
		}
		return nil
	}))
	tablet.restart()
	tablet.write("key", 20)
	tablet.waitForConfirmation(relay)
	requireNoError(t, tablet.store.Checkpoint())
	isFull.Store(true)
	relay.replaceDisk(StateReady)
	tablet.withholdFrom(1)
	network.connect(tablet, relay)
	network.maintainFor(3 * time.Second)
	tablet.requireUnreplicated(20)
	// The second start precedes any maintenance.
	for range 2 {
		tablet.close()
		isFull.Store(false)
		tablet.open()
		tablet.requireUnreplicated(21) // No confirmation is left, not even that of the genesis block.
	}
	network.maintainFor(time.Second)
	tablet.waitForConfirmation(relay)
	tablet.restart()
	tablet.requireUnreplicated(0)
}

// Maintain may be busy for long, and does not run here.
func TestRestartBeforeMaintenanceKeepsAWithdrawal(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	tablet.write("key", 20)
	tablet.waitForConfirmation(relay)
	relay.replaceDisk(StateReady)
	tablet.withholdFrom(1)
	network.connect(tablet, relay)
	network.runUntil(time.Minute, "the tablet has the relay's count", func() bool { return tablet.countUnreplicated() > 0 })
	tablet.restart()
	tablet.requireUnreplicated(21) // The count of the genesis block takes another round trip.
	network.maintainFor(time.Second)
	tablet.requireUnreplicated(21)
	tablet.waitForConfirmation(relay)
	tablet.restart()
	tablet.requireUnreplicated(0)
}

func TestWithdrawalIncludesPrunedWritesAfterARebuild(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	tablet.author = "writer"
	for range 20 {
		tablet.restart()
		tablet.write("key", 1)
	}
	tablet.waitForConfirmation(relay)
	tablet.pruneLog()
	tablet.restartWithRebuild()
	link := network.connect(tablet, relay)
	tablet.waitUntilReady()
	link.close(nil)
	network.revoked = []string{"relay"}
	network.maintainFor(10 * time.Second)
	tablet.requireUnreplicated(21) // The tablet has also written the genesis block.
}

// The relay is restored to a backup with the writes of the first keptRunCount of 20 runs.
func TestFirstCountOfAWipedPeerWithdrawsTheWritesOfAllRuns(t *testing.T) {
	t.Parallel()
	for _, keptRunCount := range []uint64{0, 10} {
		network := newTestNetwork(t)
		relay, backup, tablet := network.addNode("relay", true), network.addNode("backup", true), network.addNode("tablet", false)
		for run := range uint64(20) {
			if run == keptRunCount {
				backup.copyLog(tablet)
			}
			tablet.restart()
			tablet.write("key", 3)
		}
		tablet.waitForConfirmation(relay)
		relay.replaceDisk(StateReady)
		relay.copyLog(backup)
		tablet.withholdFrom(relay.store.View().End)
		network.connect(tablet, relay)
		network.runUntil(time.Minute, "the tablet has the relay's count", func() bool { return tablet.countUnreplicated() > 0 })
		tablet.restart()
		network.maintainFor(time.Second)
		tablet.requireUnreplicated(61) // The count of the genesis block takes another round trip.
		tablet.withholdFrom(relay.store.View().End)
		network.connect(tablet, relay)
		network.maintainFor(3 * time.Second)
		tablet.requireUnreplicated(60 - 3*keptRunCount)
	}
}

func TestWithdrawalAfterARebuildIncludesAllWriters(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	tablet.author, tablet.skipsGenesis = "writer", true
	for run := range 20 {
		tablet.restart()
		if tablet.write("key", 1); run == 0 {
			requireNoError(t, tablet.store.Checkpoint())
		}
	}
	tablet.waitForConfirmation(relay)
	tablet.restartWithRebuild()
	link := network.connect(tablet, relay)
	tablet.waitUntilReady()
	network.maintainFor(3 * time.Second)
	link.close(nil)
	relay.replaceDisk(StateReady)
	tablet.withholdFrom(1)
	network.connect(tablet, relay)
	network.maintainFor(5 * time.Second)
	tablet.requireUnreplicated(20)
}
