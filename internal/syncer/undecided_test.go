package syncer

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/download"
	"github.com/norvane/dagkv/internal/store"
)

// lostVersion is a version of "key" whose original no node has, so that no context counts its dot.
var lostVersion = block.Version{Time: 10, HashPrefix: 1}

func (n *testNode) carryLostVersion() {
	origin := &block.Origin{HashPrefix: lostVersion.HashPrefix, Dot: block.Dot{Writer: 2 * forkedWriter, Sequence: 1}}
	_, err := n.store.CarryForeign([]*block.Block{{Time: lostVersion.Time, Author: []byte(n.name), Origin: origin, Operations: []block.Operation{{Key: []byte("key")}}}})
	requireNoError(n.network.t, err)
}

// overwriteKey writes "key" more often than a snapshot has names.
func (n *testNode) overwriteKey() {
	for index := range uint64(20) {
		n.writeBlock(block.Dot{Writer: forkedWriter, Sequence: index + 1}, 100+index, "key")
	}
}

// The tablet carries lostVersion after it has taken the relay's state. With isConcurrent the relay has never had that version.
func TestRecoveryDecidesAVersionBeforeItCarriesIt(t *testing.T) {
	t.Parallel()
	sources := map[string]func(holder, tablet *testNode){
		"journal": func(_, tablet *testNode) { tablet.carryLostVersion() },
		"retired log": func(holder, tablet *testNode) {
			holder.carryLostVersion()
			tablet.copyBlocks(holder, store.Range{First: tablet.store.View().End, End: holder.store.View().End})
		},
		"retired index": func(holder, tablet *testNode) {
			holder.carryLostVersion()
			tablet.copyBlocks(holder, store.Range{First: tablet.store.View().End, End: holder.store.View().End})
			tablet.pruneLog()
		},
	}
	for name, addVersion := range sources {
		for expectedCount, isConcurrent := range map[int]bool{1: false, 2: true} {
			t.Run(fmt.Sprint(name, "/", expectedCount), func(t *testing.T) {
				t.Parallel()
				network := newTestNetwork(t)
				relay, holder, tablet := network.addNode("relay", true), network.addNode("holder", false), network.addNode("tablet", false)
				holder.write("lost parent", 1)
				tablet.copyLog(holder)
				tablet.pruneLog()
				addVersion(holder, tablet)
				if !isConcurrent {
					relay.carryLostVersion()
				}
				relay.overwriteKey()
				relay.pruneLog()
				tablet.restartWithRebuild()
				network.connect(tablet, relay)
				network.maintainUntil(time.Minute, "the tablet has carried its retired store", func() bool { return !tablet.hasRetiredStore() })
				if versions := tablet.listVersions("key"); len(versions) != expectedCount || !tablet.hasKey("lost parent/0") {
					t.Errorf("the tablet has the versions %v, expected %d and the other key of its index", versions, expectedCount)
				}
			})
		}
	}
}

// The retired index has a version that the relay has overwritten, and the name of one that the relay still has, since a lost write has superseded it.
func TestCarriedIndexRevivesNoCountedVersion(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, author, tablet := network.addNode("relay", true), network.addNode("author", false), network.addNode("tablet", false)
	author.writeBlock(block.Dot{Writer: 2 * forkedWriter, Sequence: 1}, 10, "key")
	relay.writeBlock(block.Dot{Writer: 3 * forkedWriter, Sequence: 1}, 50, "key")
	tablet.copyLog(author)
	tablet.writeBlock(block.Dot{Writer: 4 * forkedWriter, Sequence: 1}, 60, "key")
	tablet.copyLog(relay)
	tablet.pruneLog()
	relay.overwriteKey()
	expected := relay.listVersions("key")
	relay.copyLog(author)
	relay.pruneLog()
	expected = append([]block.Version{tablet.listVersions("key")[1]}, expected...)
	tablet.restartWithRebuild()
	network.connect(tablet, relay)
	network.maintainUntil(time.Minute, "the tablet has carried its retired store", func() bool { return !tablet.hasRetiredStore() })
	if versions := tablet.listVersions("key"); !slices.Equal(versions, expected) {
		t.Errorf("the tablet has the versions %v, expected %v", versions, expected)
	}
}

// The tablet has the first carrier of lostVersion only as state, and asks a judge that has no block of it either.
func TestJudgeWithoutTheFirstCarrierProvesItsMerge(t *testing.T) {
	t.Parallel()
	// addNamingJudge returns a node that has the name from a snapshot, and the overwrites as blocks.
	addNamingJudge := func(relay *testNode) *testNode {
		relay.writeBlock(block.Dot{Writer: 3 * forkedWriter, Sequence: 1}, 50, "key")
		return relay.network.addNodeFromState("judge", relay)
	}
	judges := map[string]func(relay *testNode) (judge *testNode, afterSnapshot func()){
		"pruned carrier, and a newer write": func(relay *testNode) (*testNode, func()) {
			return relay, func() {
				relay.pruneLog()
				relay.writeBlock(block.Dot{Writer: 3 * forkedWriter, Sequence: 1}, 500, "key")
			}
		},
		"name, and an earlier conflict": func(relay *testNode) (*testNode, func()) {
			judge := addNamingJudge(relay)
			return judge, func() {
				judge.copyBlocks(relay, store.Range{First: judge.store.View().End, End: relay.store.View().End})
				_, err := judge.store.CarryForeign([]*block.Block{{Time: 1, Origin: &block.Origin{HashPrefix: 2}, Operations: []block.Operation{{Key: []byte("key")}}}})
				requireNoError(relay.network.t, err)
			}
		},
		"name, and an older write": func(relay *testNode) (*testNode, func()) { return addNamingJudge(relay), func() {} },
	}
	for name, addJudge := range judges {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			network := newTestNetwork(t)
			relay, holder := network.addNode("relay", true), network.addNode("holder", false)
			relay.carryLostVersion()
			holder.carryLostVersion()
			holder.write("marker", 1)
			judge, afterSnapshot := addJudge(relay)
			relay.overwriteKey()
			tablet := network.addNodeFromState("tablet", relay)
			afterSnapshot()
			tablet.copyUnpruned(holder)
			verdicts, err := judge.store.JudgeVersions(tablet.store.ListUndecided())
			requireNoError(t, errors.Join(err, tablet.store.Decide(verdicts)))
			network.maintainUntil(time.Minute, "the tablet has merged the carrier", func() bool { return tablet.hasKey("marker/0") })
			if versions := tablet.listVersions("key"); len(versions) != 1 {
				t.Errorf("the tablet has the versions %v, expected 1", versions)
			}
		})
	}
}

// The tablet counts the dots of a chain of three overwrites, and has the version that the first has superseded. The relay has overwritten
// supersededCount of the chain. The judge is the relay, or the author, whose witnesses have the dots that the tablet counts falsely.
func TestCarriersOfAMiscountedChainShowOnlyItsConflicts(t *testing.T) {
	t.Parallel()
	const chainLength = 3
	for supersededCount := range chainLength + 1 {
		t.Run(fmt.Sprint(supersededCount), func(t *testing.T) {
			t.Parallel()
			network := newTestNetwork(t)
			relay, author, holder := network.addNode("relay", true), network.addNode("author", false), network.addNode("holder", false)
			author.carryLostVersion()
			var chain []block.Version
			carry := func(n *testNode, index int) {
				origin := &block.Origin{HashPrefix: chain[index].HashPrefix, Dot: block.Dot{Writer: forkedWriter, Sequence: uint64(index + 1)}}
				operation := block.Operation{Key: []byte("key"), Supersedes: []block.Version{append([]block.Version{lostVersion}, chain...)[index]}}
				_, err := n.store.CarryForeign([]*block.Block{{Time: chain[index].Time, Origin: origin, Operations: []block.Operation{operation}}})
				requireNoError(t, err)
			}
			judge := author
			for index := range chainLength {
				author.writeBlock(block.Dot{Writer: forkedWriter, Sequence: uint64(index + 1)}, uint64(20+index), "key")
				if chain = append(chain, author.listVersions("key")...); index < supersededCount {
					judge = relay
					carry(relay, index)
				}
			}
			relay.overwriteKey()
			tablet := network.addNodeFromState("tablet", relay)
			tablet.carryLostVersion()
			for index := range chainLength {
				carry(holder, index)
				holder.write(fmt.Sprint("marker", index), 1)
				tablet.close()
				tablet.open()
				tablet.copyUnpruned(holder)
				verdicts, err := judge.store.JudgeVersions(tablet.store.ListUndecided())
				requireNoError(t, errors.Join(err, tablet.store.Decide(verdicts)))
				network.maintainUntil(time.Minute, "the tablet has merged the carrier", func() bool { return tablet.hasKey(fmt.Sprint("marker", index, "/0")) })
				expected := relay.listVersions("key")
				if index >= supersededCount {
					expected = append([]block.Version{chain[index]}, expected...)
				}
				if versions := tablet.listVersions("key"); !slices.Equal(versions, expected) {
					t.Errorf("after carrier %d the tablet has the versions %v, expected %v", index, versions, expected)
				}
			}
		})
	}
}

// The tablet has lostVersion, which lies below the floor of the relay's state. It loses the relay with the last chunk.
func TestUndecidedSnapshotLetsATabletWithoutRelaysFetch(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet, neighbour := network.addNode("relay", true), network.addNode("tablet", false), network.addNode("neighbour", false)
	tablet.carryLostVersion()
	tablet.pruneLog()
	relay.overwriteKey()
	relay.pruneLog()
	relay.disableDownloads()
	link := network.connect(tablet, relay)
	network.runUntil(time.Minute, "the download is complete", func() bool { return tablet.snapshotClient.GetStep() >= download.StepDraining })
	link.close(errors.New("cut"))
	network.maintainUntil(time.Second, "a version is undecided", func() bool { return len(tablet.store.ListUndecided()) > 0 })
	neighbour.write("site", 1)
	network.connect(tablet, neighbour)
	network.maintainUntil(time.Minute, "the tablet has the write of its neighbour", func() bool { return tablet.hasKey("site/0") })
	network.connect(tablet, relay)
	network.maintainUntil(time.Minute, "the tablet has both versions", func() bool { return len(tablet.listVersions("key")) == 2 })
}
