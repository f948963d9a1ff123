package syncer

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

const forkedWriter block.Writer = 1 << 40

// writeBranch merges count blocks of forkedWriter, which write name/0, name/1 and so on, and supersede the key "shared".
func (n *testNode) writeBranch(name string, count uint64) {
	for index := range count {
		n.writeBlock(block.Dot{Writer: forkedWriter, Sequence: index + 1}, 10+index, addSampleKeys(fmt.Sprint(name, "/", index), "shared")...)
	}
}

// writeOverwrittenBranch is writeBranch("long", 5) with the keys of the last block in all blocks. No version of an earlier one stays live to show a fork.
func (n *testNode) writeOverwrittenBranch() {
	for index := range uint64(5) {
		n.writeBlock(block.Dot{Writer: forkedWriter, Sequence: index + 1}, 10+index, addSampleKeys("long/4", "shared")...)
	}
}

// addSampleKeys adds the keys that a download samples from a block. A fork stays hidden if the last block of each branch writes them.
func addSampleKeys(keys ...string) []string { return append(keys, "z/0", "z/1", "z/2", "z/3") }

// startHiddenFork returns a tablet that has pruned the longer branch of a fork, and has then merged a
// block above the shorter one without it.
// The other two nodes store one branch each.
func startHiddenFork(network *testNetwork) (tablet, long, short *testNode) {
	tablet, long, short = network.addNode("tablet", false), network.addNode("long", false), network.addNode("short", false)
	long.writeBranch("long", 5)
	short.writeBranch("short", 2)
	short.write("above", 1)
	tablet.copyLog(long)
	tablet.pruneLog()
	tablet.copyLog(short)
	if !tablet.hasKey("above/0") || tablet.hasKey("short/0") {
		network.t.Fatal("expected the tablet to take the short branch for the long one")
	}
	return tablet, long, short
}

func TestForkInsideAHoleIsRepairedByOneWholeState(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	tablet, long, short := startHiddenFork(network)
	relay := network.addNode("relay", true)
	relay.copyLog(long)
	relay.copyLog(short)
	end := network.connect(relay, tablet)
	network.maintainUntil(time.Minute, "the tablet has the short branch", func() bool { return tablet.hasKey("short/0") })
	network.maintainFor(time.Minute)
	tablet.requireStateOf(relay, "shared", "short/1", "long/4")
	if view := tablet.store.View(); view.IsInexact() || view.SnapshotCount != 1 || view.End != relay.store.View().End {
		t.Errorf("the tablet has lineage %x after %d merges, and counts %d blocks, expected 0, 1 and %d",
			view.Lineage, view.SnapshotCount, view.End, relay.store.View().End)
	}
	if openCount := end.countSent(&wire.SnapshotOpen{}); openCount > 2 {
		t.Errorf("the tablet has opened %d snapshots, expected one for the download and one for the installation", openCount)
	}
	// A readiness target or a gap may be any of these blocks.
	for position := range relay.store.View().End {
		if status, err := tablet.store.FindMergeStatus(relay.readLink(position).Ref()); status != store.StatusMerged || err != nil {
			t.Errorf("FindMergeStatus of the relay's block %d = %d, %v, expected StatusMerged", position, status, err)
		}
	}
}

func TestInexactNodesAgreeWithoutAPeerThatStoresBothBranches(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	tablet, long, short := startHiddenFork(network)
	long.pruneLog()
	short.pruneLog()
	requireNoError(t, short.store.MarkForks(store.Forks{{Writer: forkedWriter}}))
	ends := []*testEnd{network.connect(tablet, long), network.connect(tablet, short)}
	countOpenings := func() (count int) {
		for _, end := range ends {
			count += end.countSent(&wire.SnapshotOpen{}) + end.peer.countSent(&wire.SnapshotOpen{})
		}
		return count
	}
	network.maintainFor(time.Minute)
	for _, node := range []*testNode{long, short} {
		node.requireStateOf(tablet, "shared", "short/0", "long/0", "above/0")
		if lineage := node.store.View().Lineage; lineage != tablet.store.View().Lineage {
			t.Errorf("%s has lineage %x, expected the tablet's %x", node.name, lineage, tablet.store.View().Lineage)
		}
	}
	openCount := countOpenings()
	tablet.write("later", 3)
	if network.maintainFor(time.Minute); countOpenings() != openCount || !long.hasKey("later/2") {
		t.Errorf("the nodes have opened %d snapshots after they agreed, expected only blocks", countOpenings()-openCount)
	}
}

// The tablet stores the short branch, and has dropped its version of "shared" because the count of the long one covered it.
func TestVersionThatAHiddenForkHasDroppedIsNotTakenForSuperseded(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	tablet, long, short := network.addNode("tablet", false), network.addNode("long", false), network.addNode("short", false)
	long.writeOverwrittenBranch()
	short.writeBranch("short", 2)
	tablet.copyLog(short)
	long.pruneLog()
	end := network.connect(tablet, long)
	network.maintainUntil(time.Minute, "the tablet has the long branch", func() bool { return tablet.hasKey("long/4") })
	end.close(errors.New("cut"))
	if len(tablet.listVersions("shared")) != 1 || len(tablet.store.View().Forks) > 0 {
		t.Fatal("expected the tablet to take the short branch for the long one")
	}
	requireNoError(t, short.store.MarkForks(store.Forks{{Writer: forkedWriter}}))
	network.connect(tablet, short)
	network.maintainFor(time.Minute)
	if tablet.requireStateOf(short, "shared", "short/1", "long/4"); len(short.listVersions("shared")) != 2 {
		t.Errorf("the key has the versions %v, expected one of each branch", short.listVersions("shared"))
	}
}

// The tablet has pruned the long branch, and has dropped its version of "shared" because the count of the short one covered its dot.
// The node that stores the long branch sees its own count and check there, and drops that version too.
func TestVersionOfAStoredBlockIsRestoredWhenItsForkIsFound(t *testing.T) {
	network := newTestNetwork(t)
	tablet, long, short := network.addNode("tablet", false), network.addNode("long", false), network.addNode("short", false)
	long.writeBranch("long", 2)
	for sequence := uint64(3); sequence <= 5; sequence++ {
		long.writeBlock(block.Dot{Writer: forkedWriter, Sequence: sequence}, 10+sequence, "later")
	}
	droppedVersion := long.listVersions("shared")[0]
	// A live version of the short branch would show the fork, and so would one of the long branch without a later one in the other state.
	for sequence := uint64(1); sequence <= 3; sequence++ {
		short.writeBlock(block.Dot{Writer: forkedWriter, Sequence: sequence}, 9+sequence, "shared")
	}
	short.writeBlock(block.Dot{Writer: 2 * forkedWriter, Sequence: 1}, 20, addSampleKeys("above/0", "long/0", "long/1", "shared")...)
	expectedVersions := []block.Version{droppedVersion, short.listVersions("shared")[0]}
	tablet.copyLog(long)
	mergeState := func(receiver, sender *testNode) {
		sender.pruneLog()
		end := network.connect(receiver, sender)
		network.maintainUntil(time.Minute, "the state has merged", func() bool { return receiver.hasKey("above/0") })
		end.close(errors.New("cut"))
	}
	tablet.pruneLog()
	mergeState(tablet, short)
	mergeState(long, tablet)
	if slices.Contains(long.listVersions("shared"), droppedVersion) || len(long.store.View().Forks) > 0 {
		t.Fatal("expected the hidden fork to drop the version of the long branch")
	}
	requireNoError(t, errors.Join(long.store.MarkForks(store.Forks{{Writer: forkedWriter}}), long.store.Sync()))
	end := network.connect(long, tablet)
	network.maintainFor(time.Minute)
	end.close(errors.New("cut"))
	tablet.requireStateOf(long, "shared", "long/0", "long/1")
	if versions := long.listVersions("shared"); !slices.Equal(versions, expectedVersions) {
		t.Errorf("the key has the versions %v, expected %v", versions, expectedVersions)
	}
	lineage := long.store.View().Lineage
	long.restart()
	if network.maintainFor(time.Minute); long.store.View().Lineage != lineage || !slices.Equal(long.listVersions("shared"), expectedVersions) {
		t.Errorf("after a restart the lineage is %x and the versions are %v, expected %x and %v",
			long.store.View().Lineage, long.listVersions("shared"), lineage, expectedVersions)
	}
}

// The sender cannot verify the tablet's last block. Its state has a version of another block with that dot.
func TestVersionWithTheDotOfTheLastLocalBlockShowsAFork(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	long, short := network.addNode("long", false), network.addNode("short", false)
	long.writeBranch("long", 5)
	short.writeBranch("short", 2)
	concurrent := network.addNode("concurrent", false)
	concurrent.writeBlock(block.Dot{Writer: 2 * forkedWriter, Sequence: 1}, 20, "long/1")
	long.copyLog(concurrent)
	long.pruneLog()
	network.connect(short, long)
	network.maintainFor(time.Minute)
	if short.requireStateOf(long, "shared", "short/0", "long/0", "long/1"); len(short.store.View().Forks) != 1 {
		t.Errorf("the forks are %v, expected one", short.store.View().Forks)
	}
}

// The tablet knows the head of the short branch by its hash, and has dropped it because the count of the long one covered it.
func TestHeadThatAHiddenForkHasDroppedStays(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	tablet, long, short := network.addNode("tablet", false), network.addNode("long", false), network.addNode("short", false)
	long.writeOverwrittenBranch()
	short.writeBranch("short", 2)
	head := short.store.View().Heads[0]
	tablet.copyLog(short)
	long.pruneLog()
	end := network.connect(tablet, long)
	network.maintainUntil(time.Minute, "the tablet has the long branch", func() bool { return tablet.hasKey("long/4") })
	end.close(errors.New("cut"))
	requireNoError(t, short.store.MarkForks(store.Forks{{Writer: forkedWriter}}))
	network.connect(tablet, short)
	network.maintainFor(time.Minute)
	for _, node := range []*testNode{short, tablet} {
		if heads := store.ListRefs(node.store.View().Heads); len(heads) != 2 || !slices.Contains(heads, head.Ref()) {
			t.Errorf("%s has the heads %v, expected one of each branch", node.name, heads)
		}
	}
}

// The tablet stores the short branch, and has dropped its head and a version. The exact relay has only the long branch.
func TestBranchThatAHiddenForkHasDroppedSurvivesAnAdoption(t *testing.T) {
	t.Parallel()
	for _, laterCount := range []int{1, 600} {
		t.Run(fmt.Sprint("laterCount=", laterCount), func(t *testing.T) {
			network := newTestNetwork(t)
			tablet, long, short := network.addNode("tablet", false), network.addNode("long", false), network.addNode("short", false)
			relay, expected := network.addNode("relay", true), network.addNode("expected", false)
			long.writeOverwrittenBranch()
			short.writeBranch("short", 2)
			tablet.copyLog(short)
			relay.copyLog(long)
			long.pruneLog()
			end := network.connect(tablet, long)
			network.maintainUntil(time.Minute, "the tablet has the long branch", func() bool { return tablet.hasKey("long/4") })
			end.close(errors.New("cut"))
			if len(tablet.listVersions("shared")) != 1 || len(tablet.store.View().Forks) > 0 {
				t.Fatal("expected the tablet to take the short branch for the long one")
			}
			relay.write("later", laterCount)
			tablet.copyLog(relay)
			expected.copyLog(relay)
			expected.copyLog(short)
			requireNoError(t, errors.Join(relay.store.MarkForks(store.Forks{{Writer: forkedWriter}}), relay.store.Sync()))
			network.connect(tablet, relay)
			network.maintainFor(time.Minute)
			for _, node := range []*testNode{tablet, relay} {
				if node.requireStateOf(expected, "shared", "short/0", "short/1", "long/4"); node.store.View().IsInexact() {
					t.Errorf("%s is inexact, expected that the relay has received the short branch as blocks", node.name)
				}
			}
		})
	}
}

// The inexact relay drops the blocks of the short branch, and cannot request their state while its download from another peer stalls.
func TestUnplacedBlocksAreNotFetchedAgainDuringADownload(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, long, short := network.addNode("relay", true), network.addNode("long", true), network.addNode("short", true)
	long.writeBranch("long", 5)
	short.writeBranch("short", 2)
	relay.copyLog(long)
	relay.pruneLog()
	for _, node := range []*testNode{relay, long, short} {
		requireNoError(t, errors.Join(node.store.MarkForks(store.Forks{{Writer: forkedWriter}}), node.store.Sync()))
	}
	stalled := network.connect(relay, long)
	network.runUntil(5*time.Second, "the relay downloads a state", relay.isDownloading)
	stalled.bytesPerStep, stalled.peer.bytesPerStep = -1, -1
	for range 4 {
		end := network.connect(relay, short)
		network.runFor(300 * time.Millisecond)
		end.close(errors.New("cut"))
	}
	if receivedCount := relay.totals.blocksReceived.Load(); receivedCount != 2 {
		t.Errorf("the relay has received %d blocks, expected the 2 of the short branch once", receivedCount)
	}
	stalled.close(errors.New("cut"))
	network.connect(relay, short)
	network.maintainFor(time.Minute)
	relay.requireStateOf(short, "shared", "short/1", "long/4")
}

// startRefusedAdoption returns a tablet that has pruned the short branch before it dropped its head. Its context still counts a block
// that only that branch links, whose version of the key "below" the connected exact relay lacks.
func startRefusedAdoption(network *testNetwork) (tablet, relay, short *testNode) {
	t := network.t
	long := network.addNode("long", false)
	tablet, short, relay = network.addNode("tablet", false), network.addNode("short", false), network.addNode("relay", true)
	// A live version with the dot of the tablet's last block would show the fork.
	for sequence := uint64(1); sequence <= 5; sequence++ {
		long.writeBlock(block.Dot{Writer: forkedWriter, Sequence: sequence}, 10+sequence, addSampleKeys("long/4", "shared")...)
	}
	short.writeBlock(block.Dot{Writer: 2 * forkedWriter, Sequence: 1}, 5, "below")
	short.writeBranch("short", 2)
	tablet.copyLog(short)
	relay.copyLog(long)
	long.pruneLog()
	tablet.pruneLog() // The stored parent of the short branch would show the fork.
	end := network.connect(tablet, long)
	network.maintainUntil(time.Minute, "the tablet has the long branch", func() bool { return tablet.hasKey("long/4") })
	end.close(errors.New("cut"))
	tablet.pruneLog()
	requireNoError(t, errors.Join(relay.store.MarkForks(store.Forks{{Writer: forkedWriter}}), relay.store.Sync()))
	network.connect(tablet, relay)
	if network.maintainFor(time.Minute); !tablet.store.View().IsInexact() || !tablet.hasKey("below") || tablet.Counters().SnapshotsInstalled != 1 {
		t.Fatal("expected the tablet to keep the versions of the short branch, and to install no state of the relay")
	}
	return tablet, relay, short
}

func TestAdoptionWaitsForPrunedBlocksThatThePeerLacks(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	tablet, relay, short := startRefusedAdoption(network)
	relay.copyLog(short)
	if network.maintainFor(time.Minute); tablet.store.View().IsInexact() {
		t.Error("the tablet is inexact although the relay has both branches")
	}
	tablet.requireStateOf(relay, "below", "shared", "short/1", "long/4")
}

// Once the short branch has no live version on the tablet, nothing prevents the adoption.
// TestKnownFaultOverwrittenVersionReturnsAfterAnAdoption compares the final states.
func TestAdoptionForgetsPrunedBlocksThatThePeerLacks(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	tablet, relay, short := startRefusedAdoption(network)
	tablet.writeBlock(block.Dot{Writer: 3 * forkedWriter, Sequence: 1}, 20, "below", "shared", "short/0", "short/1")
	if network.maintainFor(time.Minute); tablet.store.View().IsInexact() || tablet.isMerged(short.readLink(1).Ref()) {
		t.Fatal("expected the tablet to adopt the relay's state without the short branch")
	}
	tablet.requireStateOf(relay, "below", "shared", "short/1", "long/4")
	relay.copyLog(short)
	network.maintainUntil(time.Minute, "the tablet has the relay's heads and the short branch", func() bool {
		return tablet.store.View().Digest() == relay.store.View().Digest() && tablet.isMerged(short.readLink(1).Ref())
	})
}

// The tablet is not ready yet when it learns that the count which covered a target's head is that of the other branch.
func TestForkReopensATargetThatACountHasCovered(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	tablet, long, short := network.addNode("tablet", false), network.addNode("long", false), network.addNode("short", false)
	long.writeBranch("long", 5)
	short.writeBranch("short", 2)
	tablet.copyLog(long)
	tablet.pruneLog()
	head := short.readLink(2).Ref()
	tablet.restartInState(StateRecovering)
	peer := tablet.addEnd(Peer{Name: "short"})
	peer.receive(makeGreeting("short", 3, false, head)[:2]...)
	network.runFor(time.Second)
	peer.answerQuestion(StateReady, head)
	if network.runFor(time.Second); tablet.readiness.machine.CountUnmergedHeads() > 0 {
		t.Fatal("expected the tablet to take the short branch for the long one")
	}
	requireNoError(t, errors.Join(tablet.store.MarkForks(store.Forks{{Writer: forkedWriter}}), tablet.store.Sync()))
	network.runFor(checkInterval)
	peer.answerQuestion(StateReady, head)
	if network.runFor(3 * time.Second); tablet.readiness.machine.CountUnmergedHeads() != 1 || tablet.State() == StateReady {
		t.Error("the target has no unmerged head, expected that of the short branch")
	}
}

// The exact peer does not merge the relay's blocks, so every adoption is refused. The relay still needs the blocks of the peer's hole.
func TestRefusedAdoptionDoesNotDelayTheCrossingOfAHole(t *testing.T) {
	network := newTestNetwork(t)
	relay, exact := network.addNode("relay", true), network.addNode("exact", true)
	relay.writeBranch("long", 5)
	relay.pruneLog()
	relay.write("local", 1)
	exact.write("pruned", 3)
	exact.pruneLog()
	for _, node := range []*testNode{relay, exact} {
		requireNoError(t, errors.Join(node.store.MarkForks(store.Forks{{Writer: forkedWriter}}), node.store.Sync()))
	}
	exact.isUploadOnly = true
	network.connect(exact, relay)
	network.maintainUntil(time.Minute, "the relay has the peer's state", func() bool { return relay.hasKey("pruned/2") })
	if exact.hasKey("local/0") {
		t.Error("the exact peer has the relay's write, expected that no adoption was possible")
	}
}
