package syncer

import (
	"errors"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/snapshot"
	"github.com/norvane/dagkv/internal/store"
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

// requireStateOf requires the heads of other, and its versions of keys, which exist.
func (n *testNode) requireStateOf(other *testNode, keys ...string) {
	n.network.t.Helper()
	for _, key := range keys {
		if actual, expected := n.listVersions(key), other.listVersions(key); !slices.Equal(actual, expected) || len(actual) == 0 {
			n.network.t.Errorf("%s has the versions %v of key %q, and %s has %v", n.name, actual, key, other.name, expected)
		}
	}
	if n.store.View().Digest() != other.store.View().Digest() {
		n.network.t.Errorf("%s and %s have different heads", n.name, other.name)
	}
}

// addNodeFromState returns a tablet that has the history of source behind its legacy horizon.
func (n *testNetwork) addNodeFromState(name string, source *testNode) *testNode {
	return n.addNodeFromStateWithRole(name, false, source)
}

func (n *testNetwork) addNodeFromStateWithRole(name string, isRelay bool, source *testNode) *testNode {
	pruned, tablet := n.addNode("pruned for "+name, false), n.addNode(name, isRelay)
	pruned.copyLog(source)
	pruned.pruneLog()
	end := n.connect(tablet, pruned)
	n.maintainUntil(time.Minute, name+" has the state", func() bool { return tablet.store.View().LegacyHorizon.End > 0 })
	end.close(errors.New("the tablet has left"))
	return tablet
}

// startUpgradedSite returns a relay with all history, and two connected tablets that have taken its state at different times.
// Only ahead has the block that supersedes the first version of "key". Each has a format 1 block that the other lacks.
func startUpgradedSite(network *testNetwork) (relay, behind, ahead *testNode) {
	relay = network.addNode("relay", true)
	relay.writeLegacy("key", 10)
	behind = network.addNodeFromState("behind", relay)
	relay.writeLegacy("key", 11)
	relay.writeLegacy("later", 12)
	ahead = network.addNodeFromState("ahead", relay)
	behind.writeLegacy("unsent", 13)
	ahead.write("upgraded", 1)
	network.connect(behind, ahead)
	network.maintainFor(30 * time.Second)
	if peers := behind.Status(0).UnmergeablePeers; !slices.Equal(peers, []string{"ahead"}) || behind.hasKey("later") {
		network.t.Fatalf("the tablet that is behind cannot merge %q, expected that it refuses the state of the other", peers)
	}
	return relay, behind, ahead
}

func TestTabletsWaitForARelayInsteadOfAnInexactMerge(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, behind, ahead := startUpgradedSite(network)
	network.connect(behind, relay)
	network.maintainFor(time.Minute)
	for _, tablet := range []*testNode{behind, ahead} {
		tablet.requireStateOf(relay, "key", "later", "unsent", "upgraded/0")
		view, peers := tablet.store.View(), tablet.Status(0).UnmergeablePeers
		if view.IsInexact() || view.End != relay.store.View().End || len(peers) > 0 {
			t.Errorf("%s has lineage %x and %d blocks, and cannot merge %q, expected 0, %d and none",
				tablet.name, view.Lineage, view.End, peers, relay.store.View().End)
		}
	}
}

func TestForcedMergeIsRepairedByAnExactPeer(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, behind, ahead := startUpgradedSite(network)
	relay.copyLog(behind)
	if peers, err := behind.FinishUpgrade(); !slices.Equal(peers, []string{"ahead"}) || err != nil {
		t.Fatalf("FinishUpgrade = %q, %v, expected the other tablet", peers, err)
	}
	network.maintainFor(time.Minute)
	ahead.requireStateOf(behind, "key", "later", "unsent", "upgraded/0")
	if view := behind.store.View(); !view.IsInexact() || len(behind.Status(0).UnmergeablePeers) > 0 {
		t.Errorf("the tablet has lineage %x and cannot merge %q, expected an inexact merge",
			view.Lineage, behind.Status(0).UnmergeablePeers)
	}

	network.connect(ahead, relay)
	network.maintainFor(time.Minute)
	for _, tablet := range []*testNode{behind, ahead} {
		if tablet.requireStateOf(relay, "key"); tablet.store.View().IsInexact() || len(tablet.listVersions("key")) != 1 {
			t.Errorf("%s has lineage %x and the versions %v, expected 0 and one",
				tablet.name, tablet.store.View().Lineage, tablet.listVersions("key"))
		}
	}
}

// The peer's format 1 blocks may be behind the tablet's legacy horizon, which the peer lacks.
func TestRefusedPeerSendsNeitherBlocksNorStateAgain(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	source, peer := network.addNode("source", false), network.addNode("peer", false)
	source.writeLegacy("shared", 10)
	peer.copyLog(source)
	source.writeLegacy("only there", 11)
	tablet := network.addNodeFromState("tablet", source)
	peer.writeLegacy("unplaced", 12)
	peer.write("above", 1)
	tablet.writeLegacy("unsent", 12)
	tablet.pruneLog()
	end := network.connect(peer, tablet)
	network.maintainFor(time.Minute)
	receivedCount, openCount := tablet.Counters().BlocksReceived, end.countSent(&wire.SnapshotOpen{})
	network.maintainFor(time.Minute)
	if peers := tablet.Status(0).UnmergeablePeers; len(peers) != 1 || tablet.hasKey("unplaced") {
		t.Fatalf("the tablet cannot merge %q, expected that it refuses the blocks and the state of the peer", peers)
	}
	if tablet.Counters().BlocksReceived > receivedCount || end.countSent(&wire.SnapshotOpen{}) > openCount {
		t.Errorf("the tablet has received %d more blocks and opened %d more snapshots, expected none",
			tablet.Counters().BlocksReceived-receivedCount, end.countSent(&wire.SnapshotOpen{})-openCount)
	}
}

func TestFetchThatNeedsARefusedStateIsRarelyRepeated(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, behind, ahead := startUpgradedSite(network)
	network.maintainFor(time.Minute)
	countFetches := func() uint64 { return behind.Counters().WalksStarted + ahead.Counters().WalksStarted }
	startCount := countFetches()
	if network.maintainFor(2 * time.Minute); countFetches()-startCount > 4 {
		t.Errorf("the tablets started %d fetches in 2 minutes, expected at most 4", countFetches()-startCount)
	}
	network.connect(behind, relay)
	network.maintainUntil(20*time.Second, "the tablets converge", func() bool { return ahead.hasKey("unsent") && behind.hasKey("upgraded/0") })
}

// The tablet cannot say which of the relay's blocks it has. The relay derives that from the tablet's legacy horizon.
func TestRelayMergesTheStateOfATabletThatLacksFormat1Blocks(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay := network.addNode("relay", true)
	relay.writeLegacy("key", 10)
	relay.writeLegacy("other", 10)
	tablet := network.addNodeFromState("tablet", relay)
	relay.writeLegacy("later", 11)
	tablet.writeLegacy("key", 12)
	tablet.pruneLog()
	network.connect(tablet, relay)
	network.maintainFor(time.Minute)
	tablet.requireStateOf(relay, "key", "later")
	if view := relay.store.View(); view.IsInexact() || view.End != 5 || len(relay.listVersions("key")) != 1 {
		t.Errorf("the relay has lineage %x, %d blocks and the versions %v, expected 0, 5 and one",
			view.Lineage, view.End, relay.listVersions("key"))
	}
}

func TestRelayKeepsFormat1HistoryUntilEveryKnownDeviceHasUpgraded(t *testing.T) {
	t.Parallel()
	for _, isForced := range []bool{false, true} {
		t.Run(fmt.Sprint("isForced=", isForced), func(t *testing.T) {
			network := newTestNetwork(t)
			relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
			for index := range 600 {
				relay.writeLegacy(fmt.Sprint("key/", index), 10)
			}
			requireNoError(t, relay.store.PutSettings(store.Setting{Name: version1CounterPrefix + "tablet", Value: []byte{1, 1}}))
			requireNoError(t, errors.Join(relay.store.Sync(), relay.store.Checkpoint()))
			relay.close()
			relay.open()
			relay.config.RetentionBytes = 1
			network.connect(network.addNode("upgraded", false), relay)
			if network.maintainFor(10 * time.Second); relay.store.View().GetPrunedEnd() > 0 {
				t.Fatal("the relay has pruned before the tablet has upgraded")
			}
			if isForced {
				_, err := relay.FinishUpgrade()
				requireNoError(t, err)
			} else {
				network.connect(tablet, relay)
			}
			network.maintainUntil(time.Minute, "the relay prunes", func() bool { return relay.store.View().GetPrunedEnd() > 0 })
		})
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

// A count that is too low would keep the tablet from ever being current while the fleet writes.
func TestStateMergeCountsUnsentFormat1Blocks(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	for index := range 20 {
		relay.writeLegacy(fmt.Sprint("relay/", index), 10)
		tablet.writeLegacy(fmt.Sprint("tablet/", index), 10)
	}
	relay.pruneLog()
	relay.scheduler.PauseUntil(network.now.Add(time.Hour))
	network.connect(tablet, relay)
	network.maintainUntil(time.Minute, "the tablet has the relay's state", func() bool { return tablet.hasKey("relay/19") })
	if end := tablet.store.View().End; end != 41 {
		t.Errorf("the tablet counts %d merged blocks, expected 41", end)
	}
}

func TestForcedMergeDoesNotReviveAVersionWhoseBlockIsKnown(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, stale := network.addNode("relay", true), network.addNode("stale", false)
	relay.writeLegacy("key", 10)
	stale.copyLog(relay)
	relay.writeLegacy("key", 11)
	stale.writeLegacy("other", 12)
	stale.pruneLog()
	relay.pruneLog()
	stale.disableDownloads()
	network.connect(stale, relay)
	network.maintainUntil(time.Minute, "the relay refuses the state", func() bool { return len(relay.Status(0).UnmergeablePeers) > 0 })
	_, err := relay.FinishUpgrade()
	requireNoError(t, err)
	network.maintainUntil(time.Minute, "the relay has the state", func() bool { return relay.hasKey("other") })
	live, err := relay.store.FindVersions([]byte("key"))
	if requireNoError(t, err); len(live) != 1 {
		t.Errorf("the key has %d live versions, expected 1", len(live))
	}
}

// The parent of the branch is behind the tablet's legacy horizon, and the relay stores it only in the fill of a hole.
func TestFilledFormat1ParentIsReportedAsBehindTheHorizon(t *testing.T) {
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

func TestRefusalDoesNotAskAboutEveryFormat1Block(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay := network.addNode("relay", true)
	for index := range 2 * snapshot.MaxAskedBlocks {
		relay.writeLegacy(fmt.Sprint("key/", index), 10)
	}
	behind := network.addNode("behind", false)
	behind.copyLog(relay)
	behind.writeLegacy("unsent", 11)
	behind.write("upgraded", 1)
	relay.writeLegacy("later", 12)
	ahead := network.addNodeFromState("ahead", relay)
	askedCount := 0
	network.onMessage = func(receiver *testEnd, m *Message) {
		if query, isQuery := m.control.(*wire.Query); isQuery && receiver.node == ahead && query.Predicate == wire.PredicateInSnapshot {
			askedCount += len(query.Refs)
		}
	}
	network.connect(behind, ahead)
	network.maintainUntil(time.Minute, "the state is refused", func() bool { return len(behind.Status(0).UnmergeablePeers) > 0 })
	if askedCount > 64 {
		t.Errorf("the refusal has taken questions about %d blocks, limit 64", askedCount)
	}
}
