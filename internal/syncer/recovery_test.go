package syncer

import (
	"errors"
	"fmt"
	"io/fs"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/readiness"
	"github.com/norvane/dagkv/internal/store/layout"
	"github.com/norvane/dagkv/internal/store/retirement"
	"github.com/norvane/dagkv/internal/wire"
)

// getStoreDirectory returns the directory of the node's current store.
func (n *testNode) getStoreDirectory() layout.Directory {
	return retirement.FindCurrentDirectory(layout.Directory{FS: n.fs, Path: "data"})
}

// retireStore makes the next start of the closed node open a successor.
func (n *testNode) retireStore() {
	root := layout.Directory{FS: n.fs, Path: "data"}
	generation, _, err := retirement.FindCurrent(root)
	requireNoError(n.network.t, errors.Join(err, retirement.Retire(root, generation)))
}

func (n *testNode) hasRetiredStore() bool {
	return n.store.NeedsCarry() || !n.store.Retired().IsEmpty()
}

func (n *testNode) restartWithRebuild() {
	n.close()
	n.retireStore()
	n.open()
	n.SetSeedsTried()
}

func TestPowerLossAfterARebuildDoesNotRestoreADownload(t *testing.T) {
	t.Parallel()
	tablet, disk := newTestNetwork(t).addNode("tablet", false), vfs.NewCrashableMem()
	tablet.close()
	tablet.fs = disk
	tablet.open()
	requireNoError(t, fileutil.MakeDirectory(disk, tablet.getDownloadDirectory(0)))
	tablet.restartWithRebuild()
	if _, err := disk.CrashClone(vfs.CrashCloneCfg{}).Stat(tablet.getDownloadDirectory(0)); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("Stat of the download directory = %v, expected fs.ErrNotExist", err)
	}
}

func TestPeerWithEqualHeadsAndALowerCountPermitsARebuild(t *testing.T) {
	t.Parallel()
	tablet := newTestNetwork(t).addNode("tablet", false)
	tablet.write("key", 10)
	tablet.pruneLog()
	view, peer := tablet.store.View(), addScriptedPeer(tablet)
	announcement := wire.Announce{State: StateReady, End: view.End - 3, Digest: makeUnknownRef(1).ID}
	if peer.receive(&announcement); tablet.CanRebuild() {
		t.Fatal("CanRebuild = true with a peer that lacks pruned blocks")
	}
	announcement.Digest = view.Digest()
	if peer.receive(&announcement); !tablet.CanRebuild() {
		t.Fatalf("CanRebuild = false with a peer that has the same heads; its session has the error %v", peer.err)
	}
}

func TestSalvagedTabletSettlesFormat1OrphansThroughATablet(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	neighbour, tablet := network.addNode("neighbour", false), network.addNode("tablet", false)
	for index := range 20 {
		neighbour.writeLegacy(fmt.Sprint("key/", index), 10)
	}
	tablet.copyLog(neighbour)
	tablet.damageLog(1)
	neighbour.pruneLog()
	// After the second rebuild, the blocks above the damage remain only as orphans.
	tablet.restartWithRebuild()
	tablet.restartWithRebuild()
	if !tablet.hasRetiredStore() {
		t.Fatal("the rebuild left no orphans")
	}
	network.connect(tablet, neighbour)
	network.maintainUntil(time.Minute, "the tablet is ready without orphans", func() bool { return tablet.State() == StateReady && !tablet.hasRetiredStore() })
	if !tablet.hasKey("key/19") || tablet.store.View().Horizon.End == 0 {
		t.Errorf("the tablet has the view %+v, expected every key behind a legacy horizon", tablet.store.View())
	}
}

// A list of hundreds of heads fills a connection of 50 kB, and each new connection repeats the questions.
func TestAnswerOmitsTheHeadsThatTheAskerHas(t *testing.T) {
	t.Parallel()
	for expectedCount, hasEqualHeads := range []bool{true, false} {
		network := newTestNetwork(t)
		relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
		relay.write("shared", 1)
		tablet.copyLog(relay)
		if !hasEqualHeads {
			relay.write("newer", 1)
		}
		tablet.close()
		tablet.open(makeStateSetting(readiness.Durable{State: StateRecovering}, 0))
		tablet.SetSeedsTried()
		headCount := 0
		network.onMessage = func(receiver *testEnd, m *Message) {
			if answer, isAnswer := m.control.(*wire.Heads); isAnswer && receiver.node == tablet {
				headCount = max(headCount, len(answer.Refs))
			}
		}
		network.connect(tablet, relay)
		network.maintainUntil(time.Minute, "the tablet is ready", func() bool { return tablet.State() == StateReady })
		if tablet.requireStateOf(relay, "shared/0"); headCount != expectedCount {
			t.Errorf("with hasEqualHeads = %t, an answer has %d heads, expected %d", hasEqualHeads, headCount, expectedCount)
		}
	}
}
