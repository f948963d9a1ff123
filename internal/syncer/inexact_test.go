package syncer

import (
	"errors"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

// writeLegacy merges a format 1 block that links all heads and supersedes the versions of key.
func (n *testNode) writeLegacy(key string, time uint64) {
	t := n.network.t
	live, err := n.store.FindVersions([]byte(key))
	requireNoError(t, err)
	content := block.Block{Time: time, Author: []byte("writer"), Operations: []block.Operation{{Key: []byte(key)}}}
	for _, entry := range live {
		content.Operations[0].Supersedes = append(content.Operations[0].Supersedes, entry.Version)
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

func (n *testNode) pruneWholeLog() {
	prefix, err := n.store.ReadPrefix(n.store.View().End)
	for more := true; more && err == nil; {
		more, err = n.store.Prune(prefix)
	}
	requireNoError(n.network.t, err)
}

func TestInexactReplicaTakesStateFromAPeerWithEqualHeads(t *testing.T) {
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	runUntil := func(description string, holds func() bool) {
		t.Helper()
		network.runUntil(time.Minute, description, func() bool {
			tablet.Maintain(t.Context(), network.now)
			return holds()
		})
	}
	older, newer := network.addNode("older", false), network.addNode("newer", false)
	older.writeLegacy("key", 10)
	newer.copyLog(older)
	newer.writeLegacy("key", 11)
	older.writeLegacy("other", 12)
	for index, source := range []*testNode{newer, older} {
		relay.copyLog(source)
		source.pruneWholeLog()
		source.config.SnapshotMinBytes, source.snapshotClient.backoff.notBefore = 0, network.now.Add(time.Hour) // It takes no state itself.
		end := network.connect(tablet, source)
		runUntil("the tablet has installed the state", func() bool { return tablet.store.View().SnapshotCount > uint64(index) })
		end.close(errors.New("the tablet has left"))
	}
	countVersions := func() int {
		live, err := tablet.store.FindVersions([]byte("key"))
		requireNoError(t, err)
		return len(live)
	}
	view := tablet.store.View()
	if !view.IsInexact || countVersions() != 2 || view.Digest() != relay.store.View().Digest() {
		t.Fatalf("IsInexact = %v with %d versions, expected a superseded version under the relay's heads", view.IsInexact, countVersions())
	}

	// An inexact peer has nothing to add, and passes the correction on.
	follower := network.addNode("follower", false)
	end := network.connect(follower, tablet)
	runFor := func(duration time.Duration) {
		deadline := network.now.Add(duration)
		runUntil("the time has passed", func() bool {
			follower.Maintain(t.Context(), network.now)
			return network.now.After(deadline)
		})
	}
	runFor(20 * time.Second)
	openCount := end.countSent(&wire.SnapshotOpen{})
	if runFor(40 * time.Second); !follower.store.View().IsInexact || end.countSent(&wire.SnapshotOpen{}) > openCount {
		t.Fatalf("the follower has IsInexact = %v, and has opened %d snapshots after the first %d", follower.store.View().IsInexact, end.countSent(&wire.SnapshotOpen{})-openCount, openCount)
	}

	network.connect(tablet, relay)
	runUntil("the tablet is exact", func() bool { return !tablet.store.View().IsInexact })
	if count, end := countVersions(), tablet.store.View().End; count != 1 || end != view.End {
		t.Errorf("the tablet has %d versions and %d blocks, expected 1 and no new hole after %d", count, end, view.End)
	}
	if runFor(20 * time.Second); follower.store.View().IsInexact {
		t.Error("the follower is still inexact")
	}
}
