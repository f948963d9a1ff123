package syncer

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/store/frontier"
	"github.com/norvane/dagkv/internal/wire"
)

func (n *testNode) listVersions(key string) (versions []block.Version) {
	live, err := n.store.FindVersions([]byte(key))
	requireNoError(n.network.t, err)
	for _, entry := range slices.Backward(live) {
		versions = append(versions, entry.Version)
	}
	return versions
}

// writeBlock merges a block that links all heads and supersedes the versions of keys.
func (n *testNode) writeBlock(dot block.Dot, time uint64, keys ...string) {
	t := n.network.t
	content := block.Block{Dot: dot, Time: time, Author: []byte("writer")}
	for _, key := range slices.Sorted(slices.Values(keys)) {
		content.Operations = append(content.Operations, block.Operation{Key: []byte(key), Supersedes: n.listVersions(key)})
	}
	var builder pack.Builder
	parents := store.ListLinks(n.store.View().Heads)
	hash, err := new(block.Encoder).HashWithParents(&content, parents)
	requireNoError(t, err)
	builder.Add(hash, parents, &content)
	built, err := builder.Build()
	requireNoError(t, err)
	_, err = n.store.Ingest(built, nil, n.network.now)
	requireNoError(t, errors.Join(err, n.store.Sync()))
}

// writeLegacy is writeBlock for a block of format 1.
func (n *testNode) writeLegacy(key string, time uint64) { n.writeBlock(block.Dot{}, time, key) }

// joinLegacyHeads ends the format 1 history of a node, as its migration does.
func (n *testNode) joinLegacyHeads() { requireNoError(n.network.t, n.store.JoinDotlessHeads()) }

// requireVersionsOf requires the versions that other has of keys, which exist.
func (n *testNode) requireVersionsOf(other *testNode, keys ...string) {
	n.network.t.Helper()
	for _, key := range keys {
		if actual, expected := n.listVersions(key), other.listVersions(key); !slices.Equal(actual, expected) || len(actual) == 0 {
			n.network.t.Errorf("%s has the versions %v of key %q, and %s has %v", n.name, actual, key, other.name, expected)
		}
	}
}

// requireStateOf is requireVersionsOf, and also requires the heads of other.
func (n *testNode) requireStateOf(other *testNode, keys ...string) {
	n.network.t.Helper()
	if n.requireVersionsOf(other, keys...); n.store.View().Digest() != other.store.View().Digest() {
		n.network.t.Errorf("%s and %s have different heads", n.name, other.name)
	}
}

// addNodeFromState returns a tablet that has the history of source in a hole.
func (n *testNetwork) addNodeFromState(name string, source *testNode) *testNode {
	return n.addNodeFromStateWithRole(name, false, source)
}

func (n *testNetwork) addNodeFromStateWithRole(name string, isRelay bool, source *testNode) *testNode {
	pruned, tablet := n.addNode("pruned for "+name, false), n.addNode(name, isRelay)
	pruned.copyLog(source)
	pruned.pruneLog()
	end := n.connect(tablet, pruned)
	n.maintainUntil(time.Minute, name+" has the state", func() bool { return isInstalled(tablet.Status(0)) })
	end.close(errors.New("the tablet has left"))
	return tablet
}

// Each side has a format 1 version that the other lacks, and the tablet merges no such block.
func TestRelayMergesTheStateOfATabletThatLacksFormat1Blocks(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	relay.writeLegacy("key", 10)
	relay.writeLegacy("other", 10)
	tablet.copyLog(relay)
	relay.writeLegacy("later", 11)
	tablet.writeLegacy("key", 12)
	relay.joinLegacyHeads()
	tablet.joinLegacyHeads()
	tablet.pruneLog()
	network.connect(tablet, relay)
	network.maintainFor(time.Minute)
	tablet.requireStateOf(relay, "key", "later")
	if versions := relay.listVersions("key"); len(versions) != 1 {
		t.Errorf("the relay has the versions %v, expected one", versions)
	}
}

// The tablet denies the format 1 blocks in its hole, which says nothing about their descendants.
func TestDiscoverySendsNoDescendantOfAnUnrecognizedBlock(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	source, sender := network.addNode("source", false), network.addNode("sender", false)
	for index := range 300 {
		source.writeLegacy(fmt.Sprint("key/", index), 10)
	}
	source.write("shared", 1)
	sender.copyLog(source)
	source.write("only here", 1)
	tablet := network.addNodeFromState("tablet", source)
	sender.write("new", 3000)
	sender.scheduler.PauseUntil(network.now.Add(time.Hour))
	before := tablet.Counters().BlocksReceived
	end := network.connect(tablet, sender)
	network.maintainUntil(time.Minute, "the tablet has the new blocks", func() bool { return tablet.hasKey("new/2999") })
	if count, openCount := tablet.Counters().BlocksReceived-before, end.peer.countSent(&wire.SnapshotOpen{}); count != 3000 || openCount > 0 {
		t.Errorf("the tablet has received %d blocks and opened %d snapshots, expected 3000 and 0", count, openCount)
	}
}

func TestStateMergeDoesNotReviveAVersionWhoseBlockIsKnown(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, stale := network.addNode("relay", true), network.addNode("stale", false)
	relay.writeLegacy("key", 10)
	stale.copyLog(relay)
	relay.writeLegacy("key", 11)
	stale.writeLegacy("other", 12)
	for _, node := range network.nodes {
		node.joinLegacyHeads()
		node.pruneLog()
	}
	stale.disableDownloads()
	network.connect(stale, relay)
	network.maintainUntil(time.Minute, "the relay has the state", func() bool { return relay.hasKey("other") })
	live, err := relay.store.FindVersions([]byte("key"))
	if requireNoError(t, err); len(live) != 1 {
		t.Errorf("the key has %d live versions, expected 1", len(live))
	}
}

// The parent of the branch is in the tablet's hole, and the relay stores it only in the fill of a hole.
func TestBranchWithAFilledFormat1ParentMerges(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	source, author := network.addNode("source", false), network.addNode("author", false)
	source.writeLegacy("parent", 10)
	author.copyLog(source)
	author.write("branch", 1)
	source.writeLegacy("head", 11)
	author.copyLog(source)
	tablet, relay := network.addNodeFromState("tablet", source), network.addNode("relay", true)
	source.pruneLog()
	end := network.connect(relay, source)
	network.maintainUntil(time.Minute, "the relay has the state", func() bool { return relay.hasKey("head") })
	end.close(errors.New("cut"))
	end = network.connect(relay, author)
	network.maintainUntil(time.Minute, "the relay has the branch, and has filled its hole", func() bool {
		return relay.hasKey("branch/0") && relay.store.View().CountUnstored() == 0
	})
	end.close(errors.New("cut"))
	network.connect(tablet, relay)
	network.maintainUntil(time.Minute, "the tablet has the branch", func() bool { return tablet.hasKey("branch/0") })
}

// The neighbour has pruned the blocks, and has overwritten one of their keys.
func TestFormat1OrphansReviveNoOverwrittenValue(t *testing.T) {
	t.Parallel()
	for _, overwrittenKey := range []string{"key/5", "key/19"} {
		network := newTestNetwork(t)
		neighbour, tablet := network.addNode("neighbour", false), network.addNode("tablet", false)
		for index := range 20 {
			neighbour.writeLegacy(fmt.Sprint("key/", index), 10)
		}
		tablet.copyLog(neighbour)
		tablet.writeLegacy("unsent", 11)
		tablet.damageLog(1)
		neighbour.writeForeign(overwrittenKey)
		neighbour.pruneLog()
		tablet.author = "writer"
		tablet.restartWithRebuild()
		tablet.restartWithRebuild()
		network.connect(tablet, neighbour)
		tablet.waitUntilReady()
		network.maintainUntil(time.Minute, "the tablet has no orphans", func() bool { return !tablet.hasRetiredStore() })
		network.converge(time.Minute, "unsent")
		tablet.requireStateOf(neighbour, "key/0", "key/19", overwrittenKey)
		result, err := tablet.store.Verify(t.Context())
		if count := tablet.countVersions(overwrittenKey); err != nil || result.ProblemCount > 0 || count != 1 || tablet.store.View().StagedCount > 0 {
			t.Errorf("Verify = %q, %v, key %q has %d versions and %d blocks are staged, expected no problem, 1 and 0",
				result.Problems, err, overwrittenKey, count, tablet.store.View().StagedCount)
		}
	}
}

// The peer merges the successor of the pruned block without that block, and so confirms the heads of the tablet's hole.
func TestRebuildKeepsAFormat1VersionThatThePeerLacks(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	tablet, lacking := network.addNode("tablet", false), network.addNode("lacking", false)
	tablet.writeLegacy("pruned", 10)
	tablet.joinLegacyHeads()
	lacking.write("other", 1)
	lacking.pruneLog()
	lacking.copyLog(tablet)
	tablet.pruneLog()
	if lacking.hasKey("pruned") {
		t.Fatal("the peer has merged a block of format 1, expected its hole to cover it")
	}
	tablet.restartWithRebuild()
	network.connect(tablet, lacking)
	network.maintainUntil(time.Minute, "the retained index is removed", func() bool { return !tablet.hasRetiredStore() })
	network.converge(time.Minute, "pruned", "other/0")
}

// The tablet's hole covers the child of its head.
func TestFormat1HeadInAHoleIsJoined(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	relay.writeLegacy("parent", 10)
	tablet.copyLog(relay)
	tablet.pruneLog()
	relay.writeLegacy("child", 11)
	relay.joinLegacyHeads()
	network.connect(tablet, relay)
	network.maintainFor(time.Minute)
	tablet.requireStateOf(relay, "parent", "child")
}

// The other relay has confirmed the late relay's write under the first release, so no carrier repeats it.
func TestPrunedTabletShowsNoWriteWithoutItsFormat1Ancestors(t *testing.T) {
	t.Parallel()
	for _, isAway := range []bool{false, true} {
		network := newTestNetwork(t)
		relay, late := network.addNode("relay", true), network.addNode("late", true)
		relay.writeLegacy("shared", 10)
		late.copyLog(relay)
		// A relay that prunes keeps 16 names of a key.
		overwriteCount := uint64(40)
		if isAway {
			overwriteCount = 16
		}
		for index := range overwriteCount {
			late.writeLegacy("shared", 11+index)
		}
		late.writeLegacy("late", 60)
		relay.joinLegacyHeads()
		late.write("above", 1)
		tablet := network.addNodeFromState("tablet", relay)
		if isAway {
			relay.copyLog(late)
			relay.pruneLog()
		}
		network.connect(tablet, relay)
		network.connect(late, relay)
		network.maintainUntil(time.Minute, "the tablet has the later write", func() bool {
			relay.write("busy", 1)
			return tablet.hasKey("above/0")
		})
		tablet.requireVersionsOf(late, "shared", "late")
	}
}

// The tablet knows the parent of the late tablet's write only as a part of a snapshot.
func TestOldFormat1ParentNeedsNoStateMerge(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, late := network.addNode("relay", true), network.addNode("late", false)
	relay.writeLegacy("first", 10)
	late.copyLog(relay)
	relay.writeLegacy("second", 11)
	relay.write("upgraded", 600)
	tablet := network.addNodeFromState("tablet", relay)
	late.write("above", 1)
	relay.copyLog(late)
	network.connect(tablet, relay)
	network.maintainUntil(time.Minute, "the tablet has the late write", func() bool { return tablet.hasKey("above/0") })
	if count := tablet.store.View().SnapshotCount; count != 1 {
		t.Errorf("the tablet has installed %d snapshots, expected only its first", count)
	}
}

func TestStagedFormat1BlocksWaitForTheirAncestorInAPrunedStore(t *testing.T) {
	t.Parallel()
	for _, hasPeerBranch := range []bool{false, true} {
		network := newTestNetwork(t)
		author, relay, tablet := network.addNode("author", false), network.addNode("relay", true), network.addNode("tablet", false)
		author.writeLegacy("shared", 10)
		tablet.copyLog(author)
		author.writeLegacy("gap", 11)
		relay.copyLog(author)
		end := author.store.View().End
		author.writeLegacy("branch", 12)
		tablet.copyBlocks(author, store.Range{First: end, End: end + 1})
		if hasPeerBranch {
			relay.copyLog(author)
		}
		relay.joinLegacyHeads()
		tablet.joinLegacyHeads()
		tablet.pruneLog()
		if network.maintainFor(10 * time.Second); tablet.hasKey("branch") {
			t.Fatal("the tablet shows a write without its ancestor")
		}
		network.connect(tablet, relay)
		network.maintainUntil(time.Minute, "both nodes have the branch, and nothing is staged", func() bool {
			if tablet.hasKey("branch") && !tablet.hasKey("gap") {
				t.Fatal("the tablet shows a write without its ancestor")
			}
			return tablet.hasKey("branch") && relay.hasKey("branch") && tablet.store.View().StagedCount == 0
		})
		tablet.requireVersionsOf(author, "gap", "branch")
	}
}

// The snapshot counts one block, so its hole could end at the position that stands for every unknown block.
func TestOnlyHeadOfAFirstSnapshotOutlastsAChildOfItsAncestor(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	source, author := network.addNode("source", false), network.addNode("author", false)
	source.writeLegacy("parent", 10)
	author.copyLog(source)
	author.write("branch", 1)
	source.writeLegacy("child", 11)
	source.joinLegacyHeads()
	tablet := network.addNodeFromState("tablet", source)
	requireNoError(t, tablet.store.MarkPruned([]block.ID{author.readLink(author.store.View().End - 2).Hash.ID()}))
	tablet.copyLog(author)
	if heads := tablet.store.View().Heads; len(heads) != 2 {
		t.Errorf("the tablet has %d heads, expected those of the snapshot and of the branch", len(heads))
	}
}

// The relay has pruned the overwrites, and has forgotten the name. It counts a descendant of the tablet's version.
func TestFormat1VersionIsRemovedWithoutItsName(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	source := network.addNode("source", false)
	source.writeLegacy("key", 10)
	source.joinLegacyHeads()
	tablet := network.addNodeFromState("tablet", source)
	for index := range uint64(40) {
		source.writeBlock(block.Dot{Writer: forkedWriter, Sequence: index + 1}, 11+index, "key")
	}
	source.write("last", 1)
	relay := network.addNodeFromStateWithRole("relay", true, source)
	network.connect(tablet, relay)
	network.maintainUntil(time.Minute, "the tablet has the last write", func() bool { return tablet.hasKey("last/0") })
	tablet.requireVersionsOf(source, "key")
}

// The snapshot has no name for the staged write of "key". Only a later staged block shows that it has that write.
func TestStagedFormat1WriteBelowAKnownOneIsNotCarried(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	relay.writeLegacy("shared", 10)
	tablet.copyLog(relay)
	relay.writeLegacy("gap", 11)
	for index, key := range []string{"first", "key", "last"} {
		end := relay.store.View().End
		relay.writeLegacy(key, 12+uint64(index))
		tablet.copyBlocks(relay, store.Range{First: end, End: end + 1})
	}
	for index := range uint64(40) {
		relay.writeLegacy("key", 20+index)
	}
	relay.joinLegacyHeads()
	tablet.joinLegacyHeads()
	tablet.pruneLog()
	network.connect(tablet, relay)
	network.maintainUntil(time.Minute, "nothing is staged", func() bool {
		if versions := tablet.listVersions("key"); len(versions) > 1 {
			t.Fatalf("the tablet has the versions %v, of which one supersedes the other", versions)
		}
		return tablet.hasKey("last") && tablet.store.View().StagedCount == 0
	})
	tablet.requireVersionsOf(relay, "gap", "first", "key", "last")
}

// countVersionsAfterAnOfflineUpgrade returns a tablet to a relay that has taken a snapshot in place of 40 overwrites of the tablet's version.
// Every descendant of that version with a dot is an unsent write. hadVersion says that the relay had merged it before the snapshot,
// and reachesSource that it is connected to a relay with all names.
func countVersionsAfterAnOfflineUpgrade(t *testing.T, hadVersion, reachesSource bool) int {
	network := newTestNetwork(t)
	source, relay, tablet := network.addNode("source", reachesSource), network.addNode("relay", true), network.addNode("tablet", false)
	relay.copyLog(source)
	source.writeLegacy("key", 10)
	tablet.copyLog(source)
	tablet.joinLegacyHeads()
	tablet.write("unsent", 1)
	tablet.pruneLog()
	if source.joinLegacyHeads(); hadVersion {
		relay.copyLog(source)
	}
	for index := range uint64(40) {
		source.writeBlock(block.Dot{Writer: forkedWriter, Sequence: index + 1}, 11+index, "key")
	}
	source.write("last", 1)
	end := network.connect(relay, network.addNodeFromState("nameless", source))
	network.maintainUntil(time.Minute, "the relay has the last write", func() bool { return relay.hasKey("last/0") })
	end.close(nil)
	if relay.requireVersionsOf(source, "key"); reachesSource {
		source.SetLostBlocks([]block.Hash{source.readLink(source.store.View().End - 2).Hash}) // The hole stays unfilled.
		network.connect(relay, source)
		network.maintainFor(10 * time.Second)
	}
	network.connect(tablet, relay)
	network.maintainUntil(time.Minute, "the tablet has the last write", func() bool { return tablet.hasKey("last/0") })
	return len(tablet.listVersions("key"))
}

func TestRelayNamesTheFormat1VersionThatASnapshotHasRemoved(t *testing.T) {
	t.Parallel()
	if count := countVersionsAfterAnOfflineUpgrade(t, true, false); count != 1 {
		t.Errorf("the tablet has %d versions, expected 1", count)
	}
}

func TestRelayAsksItsPeersForTheNameOfAFormat1VersionInItsHole(t *testing.T) {
	t.Parallel()
	if count := countVersionsAfterAnOfflineUpgrade(t, false, true); count != 1 {
		t.Errorf("the tablet has %d versions, expected 1", count)
	}
}

// Both nodes would have the same bytes if the overwrites were concurrent with the version, so docs/guarantees.md states this limit.
func TestFormat1VersionThatNoNodeInReachCanDecideIsKept(t *testing.T) {
	t.Parallel()
	if count := countVersionsAfterAnOfflineUpgrade(t, false, false); count != 2 {
		t.Errorf("the tablet has %d versions, expected the overwritten one as a conflict", count)
	}
}

// carryOverwrittenVersion returns a relay that has overwritten a version of "key" 40 times, a holder that has carried that
// version and written "marker", and a tablet with the relay's state. With isConcurrent the relay has never had the version.
func carryOverwrittenVersion(t *testing.T, isConcurrent bool) (relay, holder, tablet *testNode) {
	network := newTestNetwork(t)
	relay, holder = network.addNode("relay", true), network.addNode("holder", false)
	relay.writeLegacy("shared", 10)
	holder.copyLog(relay)
	relay.writeLegacy("gap", 11)
	end, author := relay.store.View().End, relay
	if isConcurrent {
		author = network.addNode("author", false)
		author.copyLog(relay)
	}
	author.writeLegacy("key", 12)
	holder.copyBlocks(author, store.Range{First: end, End: end + 1})
	for index := range uint64(40) {
		relay.writeLegacy("key", 20+index)
	}
	relay.joinLegacyHeads()
	holder.joinLegacyHeads()
	relay.copyLog(holder)
	holder.pruneLog()
	requireNoError(t, holder.store.MarkPruned([]block.ID{relay.readLink(end - 1).Hash.ID()}))
	network.maintainUntil(time.Minute, "the holder has carried its staged block", func() bool { return holder.hasKey("key") })
	holder.write("marker", 1)
	relay.write("filler", frontier.PrefixHeadsInterval) // Only then does a prefix of the log have known heads.
	return relay, holder, network.addNodeFromState("tablet", relay)
}

func (n *testNode) copyUnpruned(source *testNode) {
	n.copyBlocks(source, store.Range{First: source.store.View().GetPrunedEnd(), End: source.store.View().End})
}

// In each route a pruned node meets the carried version and the overwrites, and only the relay has the name.
func TestCarriedVersionIsDecidedBeforeItIsVisible(t *testing.T) {
	t.Parallel()
	routes := map[string]func(relay, holder, tablet *testNode) (observed *testNode){
		"pushed block": func(relay, holder, tablet *testNode) *testNode {
			tablet.network.connect(tablet, relay)
			tablet.network.maintainFor(10 * time.Second)
			relay.copyUnpruned(holder)
			return tablet
		},
		"block before a restart": func(relay, holder, tablet *testNode) *testNode {
			tablet.copyUnpruned(holder)
			tablet.network.maintainFor(time.Minute)
			tablet.close()
			tablet.open()
			tablet.network.connect(tablet, relay)
			return tablet
		},
		"block above a gap": func(relay, holder, tablet *testNode) *testNode {
			first := holder.store.View().End
			relay.copyUnpruned(holder)
			tablet.copyBlocks(holder, store.Range{First: first - 1, End: first})
			tablet.network.connect(tablet, relay)
			return tablet
		},
		"state with the overwrites": func(relay, holder, _ *testNode) *testNode {
			relay.write("last", 1)
			holder.network.connect(holder, relay)
			return holder
		},
		"state with the version": func(relay, holder, tablet *testNode) *testNode {
			holder.pruneLog()
			tablet.network.connect(tablet, relay)
			tablet.network.maintainFor(10 * time.Second)
			tablet.network.connect(tablet, holder)
			return tablet
		},
	}
	for name, route := range routes {
		for expectedCount, isConcurrent := range map[int]bool{1: false, 2: true} {
			t.Run(fmt.Sprint(name, "/", expectedCount), func(t *testing.T) {
				t.Parallel()
				observed := route(carryOverwrittenVersion(t, isConcurrent))
				observed.network.maintainUntil(time.Minute, "the node has both histories", func() bool {
					hasBoth := observed.hasKey("marker/0") && observed.hasKey("gap")
					if count := len(observed.listVersions("key")); hasBoth && count != expectedCount {
						t.Fatalf("%s has %d versions, expected %d", observed.name, count, expectedCount)
					}
					return hasBoth
				})
			})
		}
	}
}

// The relay has the name in either case, since it has deleted the key after the carrier. The tablet lacks that delete.
func TestNameFromAnUnmergedWriteHidesNoConflict(t *testing.T) {
	t.Parallel()
	for expectedCount, isConcurrent := range map[int]bool{1: false, 2: true} {
		relay, holder, tablet := carryOverwrittenVersion(t, isConcurrent)
		relay.copyUnpruned(holder)
		relay.deleteKey("key")
		tablet.copyUnpruned(holder)
		verdicts, err := relay.store.JudgeVersions(tablet.store.ListUndecided())
		requireNoError(t, errors.Join(err, tablet.store.Decide(verdicts)))
		tablet.network.maintainUntil(time.Minute, "the tablet has merged the carrier", func() bool { return tablet.hasKey("marker/0") })
		if count := len(tablet.listVersions("key")); count != expectedCount {
			t.Errorf("with isConcurrent = %t, the tablet has %d versions, expected %d", isConcurrent, count, expectedCount)
		}
	}
}

// No node has the original, so no context counts its dot. The tablet has the first carrier only as state.
func TestSecondCarrierOfALostBlockRevivesNothing(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, holder := network.addNode("relay", true), network.addNode("holder", false)
	for _, n := range []*testNode{relay, holder} {
		origin := &block.Origin{HashPrefix: 1, Dot: block.Dot{Writer: 2 * forkedWriter, Sequence: 1}}
		_, err := n.store.CarryForeign([]*block.Block{{Time: 1, Origin: origin, Operations: []block.Operation{{Key: []byte("key")}}}})
		requireNoError(t, err)
	}
	holder.write("marker", 1)
	for index := range uint64(20) {
		relay.writeBlock(block.Dot{Writer: forkedWriter, Sequence: index + 1}, 100+index, "key")
	}
	tablet := network.addNodeFromState("tablet", relay)
	tablet.copyUnpruned(holder)
	relay.deleteKey("key")
	verdicts, err := relay.store.JudgeVersions(tablet.store.ListUndecided())
	requireNoError(t, errors.Join(err, tablet.store.Decide(verdicts)))
	network.maintainUntil(time.Minute, "the tablet has merged the carrier", func() bool { return tablet.hasKey("marker/0") })
	if count := len(tablet.listVersions("key")); count != 1 {
		t.Errorf("the tablet has %d versions, expected 1", count)
	}
}

// One query per carrier would take a round trip and a sweep of all staged blocks for each.
func TestChainOfUndecidedCarriersIsDecidedAtOnce(t *testing.T) {
	t.Parallel()
	const carrierCount = 20
	network := newTestNetwork(t)
	relay := network.addNode("relay", true)
	for index := range uint64(20) {
		relay.writeBlock(block.Dot{Writer: forkedWriter, Sequence: index + 1}, 100+index, "key")
	}
	tablet := network.addNodeFromState("tablet", relay)
	end := relay.store.View().End
	for index := range uint64(carrierCount) {
		_, err := relay.store.CarryForeign([]*block.Block{{Time: 1 + index, Origin: &block.Origin{HashPrefix: index}, Operations: []block.Operation{{Key: []byte("key")}}}})
		requireNoError(t, err)
	}
	tablet.copyBlocks(relay, store.Range{First: end, End: relay.store.View().End})
	if count := len(tablet.store.ListUndecided()); count != carrierCount {
		t.Errorf("the tablet has %d undecided versions, expected %d", count, carrierCount)
	}
	network.connect(tablet, relay)
	network.maintainUntil(time.Minute, "the tablet has the conflicts", func() bool { return len(tablet.listVersions("key")) == carrierCount+1 })
}

func TestTabletWaitsForARelayToDecideAFormat1Carrier(t *testing.T) {
	t.Parallel()
	relay, holder, tablet := carryOverwrittenVersion(t, false)
	network := relay.network
	end := network.connect(tablet, holder).peer
	if network.maintainFor(time.Minute); len(tablet.listVersions("key")) != 1 || end.sentPredicates[wire.PredicateSuperseded] > 15 {
		t.Fatalf("the tablet has the versions %v after %d queries, expected 1 and at most 15", tablet.listVersions("key"), end.sentPredicates[wire.PredicateSuperseded])
	}
	network.connect(tablet, relay)
	network.maintainUntil(time.Minute, "the tablet has merged the carrier", func() bool { return tablet.hasKey("marker/0") })
	tablet.requireVersionsOf(relay, "key")
}

// The tablet has taken the version for a conflict while no peer had its name. The relay's writes never pause, so it announces no state digest.
func TestRelayAsksForAVerificationAfterAnObsoleteFormat1Carrier(t *testing.T) {
	t.Parallel()
	relay, holder, tablet := carryOverwrittenVersion(t, false)
	network := relay.network
	tablet.copyUnpruned(holder)
	requireNoError(t, tablet.store.Decide(make([]block.Verdict, len(tablet.store.ListUndecided()))))
	network.maintainUntil(time.Minute, "the tablet has a conflict", func() bool { return len(tablet.listVersions("key")) > 1 })
	network.connect(tablet, relay)
	network.maintainUntil(time.Minute, "the tablet has removed the carried version", func() bool {
		relay.write("load", 1)
		return len(tablet.listVersions("key")) == 1
	})
}

// The tablet's snapshot has the overwrites of its staged block, and no later staged block shows that.
func TestStagedFormat1WriteIsDecidedBeforeItIsCarried(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	relay.writeLegacy("shared", 10)
	tablet.copyLog(relay)
	relay.writeLegacy("gap", 11)
	end := relay.store.View().End
	relay.writeLegacy("key", 12)
	tablet.copyBlocks(relay, store.Range{First: end, End: end + 1})
	for index := range uint64(40) {
		relay.writeLegacy("key", 20+index)
	}
	relay.joinLegacyHeads()
	tablet.joinLegacyHeads()
	tablet.pruneLog()
	network.connect(tablet, relay)
	network.maintainUntil(time.Minute, "nothing is staged", func() bool {
		if versions := tablet.listVersions("key"); len(versions) > 1 {
			t.Fatalf("the tablet has the versions %v, of which one supersedes the other", versions)
		}
		return tablet.hasKey("key") && tablet.store.View().StagedCount == 0
	})
}
