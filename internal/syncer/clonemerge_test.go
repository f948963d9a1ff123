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
		n.writeBlock(block.Dot{Writer: forkedWriter, Sequence: index + 1}, 10+index, addCommonKeys(fmt.Sprint(name, "/", index), "shared")...)
	}
}

// writeOverwrittenBranch is writeBranch("long", 5) with the keys of the last block in all blocks. No version of an earlier one stays live to show a fork.
func (n *testNode) writeOverwrittenBranch() {
	for index := range uint64(5) {
		n.writeBlock(block.Dot{Writer: forkedWriter, Sequence: index + 1}, 10+index, addCommonKeys("long/4", "shared")...)
	}
}

// addCommonKeys adds keys that both branches of a fork write.
func addCommonKeys(keys ...string) []string { return append(keys, "z/0", "z/1", "z/2", "z/3") }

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
	tablet.copyBlocks(short, store.Range{First: short.store.View().End - 1, End: short.store.View().End})
	if !tablet.hasKey("above/0") || tablet.hasKey("short/0") {
		network.t.Fatal("expected the tablet to take the short branch for the long one")
	}
	return tablet, long, short
}

func TestForkInsideAHoleIsRepairedByAVerification(t *testing.T) {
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
	if view := tablet.store.View(); view.SnapshotCount != 1 || view.BlockCount != relay.store.View().BlockCount {
		t.Errorf("the tablet counts %d blocks after %d merges, expected %d and 1", view.BlockCount, view.SnapshotCount, relay.store.View().BlockCount)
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

func TestPrunedNodesAgreeWithoutAPeerThatStoresBothBranches(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	tablet, long, short := startHiddenFork(network)
	long.pruneLog()
	short.pruneLog()
	ends := []*testEnd{network.connect(tablet, long), network.connect(tablet, short)}
	network.maintainFor(time.Minute)
	for _, node := range []*testNode{long, short} {
		node.requireStateOf(tablet, "shared", "short/0", "long/0", "above/0")
	}
	openCount := countOpenings(ends...)
	tablet.write("later", 3)
	if network.maintainFor(time.Minute); countOpenings(ends...) != openCount || !long.hasKey("later/2") {
		t.Errorf("the nodes have opened %d snapshots after they agreed, expected only blocks", countOpenings(ends...)-openCount)
	}
}

// The tablet stores the short branch, and the count of the long one covers its version of "shared".
func TestCoveredVersionIsNotTakenForSuperseded(t *testing.T) {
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
	network.connect(tablet, short)
	network.maintainFor(time.Minute)
	if tablet.requireStateOf(short, "shared", "short/1", "long/4"); len(short.listVersions("shared")) != 2 {
		t.Errorf("the key has the versions %v, expected one of each branch", short.listVersions("shared"))
	}
}

// The tablet has pruned the long branch, and the count of the short one covers the dot of its version of "shared".
func TestCoveredVersionSurvivesTwoStateMerges(t *testing.T) {
	network := newTestNetwork(t)
	tablet, long, short := network.addNode("tablet", false), network.addNode("long", false), network.addNode("short", false)
	long.writeBranch("long", 2)
	for sequence := uint64(3); sequence <= 5; sequence++ {
		long.writeBlock(block.Dot{Writer: forkedWriter, Sequence: sequence}, 10+sequence, "later")
	}
	coveredVersion := long.listVersions("shared")[0]
	// A live version of the short branch would show the fork, and so would one of the long branch without a later one in the other state.
	for sequence := uint64(1); sequence <= 3; sequence++ {
		short.writeBlock(block.Dot{Writer: forkedWriter, Sequence: sequence}, 9+sequence, "shared")
	}
	short.writeBlock(block.Dot{Writer: 2 * forkedWriter, Sequence: 1}, 20, addCommonKeys("above/0", "long/0", "long/1", "shared")...)
	expectedVersions := []block.Version{coveredVersion, short.listVersions("shared")[0]}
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
	if !slices.Contains(long.listVersions("shared"), coveredVersion) {
		t.Fatal("the state merge has dropped the version of the long branch")
	}
	end := network.connect(long, tablet)
	network.maintainFor(time.Minute)
	end.close(errors.New("cut"))
	tablet.requireStateOf(long, "shared", "long/0", "long/1")
	if versions := long.listVersions("shared"); !slices.Equal(versions, expectedVersions) {
		t.Errorf("the key has the versions %v, expected %v", versions, expectedVersions)
	}
}

// The sender cannot verify the tablet's last block. Its state has a version of another block with that dot.
func TestVersionWithTheDotOfTheLastLocalBlockIsMerged(t *testing.T) {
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
	short.requireStateOf(long, "shared", "short/0", "long/0", "long/1")
}

// The tablet stores the short branch, and has dropped its head. The relay has only the long branch.
func TestBranchWithoutAHeadReachesTheRelay(t *testing.T) {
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
			relay.write("later", laterCount)
			tablet.copyLog(relay)
			expected.copyLog(relay)
			expected.copyLog(short)
			network.connect(tablet, relay)
			network.maintainFor(time.Minute)
			tablet.requireStateOf(relay)
			for _, node := range []*testNode{tablet, relay} {
				node.requireVersionsOf(expected, "shared", "short/0", "short/1", "long/4")
			}
		})
	}
}

// The tablet has pruned the short branch before it dropped its head. Its write then supersedes versions of that branch
// without descending from their blocks, which the relay merges after that write.
func TestOverwrittenVersionDoesNotReturnWithItsLateBlock(t *testing.T) {
	t.Parallel()
	keys := []string{"below", "shared", "short/0", "short/1"}
	network := newTestNetwork(t)
	long, tablet, short, relay := network.addNode("long", false), network.addNode("tablet", false), network.addNode("short", false), network.addNode("relay", true)
	long.writeOverwrittenBranch()
	short.writeBlock(block.Dot{Writer: 2 * forkedWriter, Sequence: 1}, 5, "below")
	short.writeBranch("short", 2)
	tablet.copyLog(short)
	relay.copyLog(long)
	long.pruneLog()
	tablet.pruneLog()
	end := network.connect(tablet, long)
	network.maintainUntil(time.Minute, "the tablet has the long branch", func() bool { return tablet.hasKey("long/4") })
	end.close(errors.New("cut"))
	tablet.pruneLog()
	tablet.writeBlock(block.Dot{Writer: 3 * forkedWriter, Sequence: 1}, 20, keys...)
	network.connect(tablet, relay)
	network.maintainFor(time.Minute)
	relay.copyLog(short)
	network.maintainFor(time.Minute)
	tablet.requireStateOf(relay, keys...)
	for _, key := range keys {
		if versions := relay.listVersions(key); len(versions) != 1 {
			t.Errorf("key %q has the versions %v, expected only the tablet's write", key, versions)
		}
	}
}
