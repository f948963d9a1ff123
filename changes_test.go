package dagkv_test

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/store"
)

func collectAll[Element any](t *testing.T, elements iter.Seq2[Element, error]) (collected []Element) {
	t.Helper()
	for element, err := range elements {
		requireNoError(t, err)
		collected = append(collected, element)
	}
	return collected
}

// readChanges returns the error of the start only.
func readChanges(t *testing.T, node *dagkv.Node, options dagkv.ChangeOptions) (blocks []dagkv.Change, cursor string, err error) {
	t.Helper()
	feed, err := node.Changes(newTestContext(t), options)
	if err != nil {
		return nil, options.Since, err
	}
	changes := collectAll(t, feed)
	return changes[:len(changes)-1], changes[len(changes)-1].Cursor, nil
}

// openOfflineNodes returns a relay and two tablets that have the same dataset and no connection.
func openOfflineNodes(t *testing.T, fleet *testFleet) []*dagkv.Node {
	t.Helper()
	nodes := []*dagkv.Node{fleet.openReady("relay", identity.RoleRelay)}
	for _, name := range []string{"left", "right"} {
		requireNoError(t, fleet.openReady(name, identity.RoleTablet, nodes[0]).Close())
		nodes = append(nodes, fleet.open(name, identity.RoleTablet))
	}
	return nodes
}

func copyHistory(t *testing.T, source, target *dagkv.Node) {
	t.Helper()
	_, err := target.ImportHistory(t.Context(), bytes.NewReader(exportHistory(t, source)))
	requireNoError(t, err)
}

func TestChangeFeedMovesBetweenReplicas(t *testing.T) {
	fleet, random := newTestFleet(t), rand.New(rand.NewPCG(1, 2))
	nodes := openOfflineNodes(t, fleet)
	var cursor string
	versions, isSeen, writeCount, behindCount := make(map[string][]dagkv.KeyVersion), make(map[dagkv.Version]bool), 0, 0
	readPage := func(node *dagkv.Node, limit int) {
		blocks, next, err := readChanges(t, node, dagkv.ChangeOptions{Since: cursor, Limit: limit, WaitTimeout: time.Nanosecond})
		if errors.Is(err, context.DeadlineExceeded) {
			behindCount++
		} else if err != nil || limit > 0 && len(blocks) > limit {
			t.Fatalf("Changes with limit %d gave %d blocks and %v", limit, len(blocks), err)
		}
		cursor = next
		for _, change := range blocks {
			o := change.Operations[0]
			if isSeen[o.Version] || slices.ContainsFunc(o.Supersedes, func(version dagkv.Version) bool { return !isSeen[version] }) {
				t.Fatalf("%+v is repeated, or precedes a version that it supersedes", change)
			}
			isSeen[o.Version] = true
			versions[o.Key] = append(versions[o.Key], dagkv.KeyVersion{Version: o.Version, Value: o.Value, Deleted: o.Deleted, Author: change.Author, Time: change.Time,
				Supersedes: dagkv.JoinVersions(o.Supersedes)})
		}
	}
	for round := range 60 {
		count := 1 + random.IntN(5)
		if round%10 == 0 {
			count = 1500 // A walk then ends at recorded prefix heads.
		}
		overwriteKeys(t, nodes[random.IntN(3)], byte(round), 20, count)
		writeCount += count
		copyHistory(t, nodes[random.IntN(3)], nodes[random.IntN(3)])
		readPage(nodes[random.IntN(3)], 1+random.IntN(400))
	}
	copyHistory(t, nodes[0], nodes[1])
	copyHistory(t, nodes[2], nodes[1])
	if readPage(nodes[1], 0); len(isSeen) != writeCount || behindCount == 0 || behindCount > 50 {
		t.Fatalf("the feed had %d of %d writes, and %d replicas were behind their cursor", len(isSeen), writeCount, behindCount)
	}

	// The history of each key is the same from the memtable and from the index.
	for _, isCheckpointed := range []bool{false, true} {
		if isCheckpointed {
			requireNoError(t, nodes[1].Close())
			replicaStore, err := store.Open(store.Options{Directory: fleet.options["left"].DataDirectory})
			requireNoError(t, err)
			requireNoError(t, errors.Join(replicaStore.Checkpoint(), replicaStore.Close()))
			nodes[1] = fleet.open("left", identity.RoleTablet)
		}
		for key, expected := range versions {
			slices.SortFunc(expected, func(a, b dagkv.KeyVersion) int { return cmp.Compare(b.Version, a.Version) })
			if actual := collectAll(t, nodes[1].History(t.Context(), key, dagkv.VersionOptions{})); !reflect.DeepEqual(actual, expected) {
				t.Fatalf("the history of %s has %d versions, and differs from the %d of the feed", key, len(actual), len(expected))
			}
			if page := collectAll(t, nodes[1].History(t.Context(), key, dagkv.VersionOptions{StartAfter: expected[20].Version, Limit: 3})); !reflect.DeepEqual(page, expected[21:24]) {
				t.Fatalf("the page of %s is %+v, expected %+v", key, page, expected[21:24])
			}
		}
	}
}

func TestChangeCursorExpiresOnlyBeforeAHole(t *testing.T) {
	fleet := newTestFleet(t)
	fleet.configure = enableSmallSnapshots
	relay := fleet.openReady("relay", identity.RoleRelay)
	requireNoError(t, fleet.openReady("tablet", identity.RoleTablet, relay).Close())
	overwriteKeys(t, relay, 1, 100, 5000)
	putValue(t, relay, "order", "superseded")
	putValue(t, relay, "order", "in the snapshot")
	_, inHole, firstError := readChanges(t, relay, dagkv.ChangeOptions{Limit: 100})
	_, atEnd, err := readChanges(t, relay, dagkv.ChangeOptions{Since: dagkv.CursorNow})
	requireNoError(t, errors.Join(firstError, err))
	tablet := fleet.open("tablet", identity.RoleTablet, relay)
	waitForConvergence(t, relay, tablet)
	written := putValue(t, tablet, "order", "later")
	for _, since := range []string{"", inHole} {
		if _, _, err := readChanges(t, tablet, dagkv.ChangeOptions{Since: since}); !errors.Is(err, dagkv.ErrCursorExpired) {
			t.Fatalf("Changes since %q = %v, expected ErrCursorExpired", since, err)
		}
	}
	if blocks, _, err := readChanges(t, tablet, dagkv.ChangeOptions{Since: atEnd}); err != nil || len(blocks) != 1 || blocks[0].Block != written.Block {
		t.Fatalf("Changes after the hole = %+v, %v, expected block %s", blocks, err, written.Block)
	}
	if history := collectAll(t, tablet.History(t.Context(), "order", dagkv.VersionOptions{})); len(history) != 1 || history[0].Version != written.Version {
		t.Fatalf("History = %+v, expected the one retained version", history)
	}
	for _, since := range []string{"x", "c1", atEnd[:len(atEnd)-2], atEnd + "AA", string(written.Position)} {
		if _, _, err := readChanges(t, tablet, dagkv.ChangeOptions{Since: since}); !errors.Is(err, dagkv.ErrInvalid) {
			t.Errorf("Changes since %q = %v, expected ErrInvalid", since, err)
		}
	}

	// Neither a write in the hole nor one that superseded such a version can be undone here.
	live := scanAll(t, tablet, dagkv.ScanOptions{Prefix: "key/", Limit: 1})[0]
	if history := collectAll(t, tablet.History(t.Context(), live.Key, dagkv.VersionOptions{})); len(history) != 1 || !bytes.Equal(history[0].Value, live.Value) {
		t.Fatalf("History = %+v, expected the live version", history)
	}
	for author, key := range map[string]string{"relay": live.Key, "tablet": "order"} {
		results := collectAll(t, tablet.Revert(t.Context(), dagkv.RevertOptions{Author: author, Since: time.Unix(1, 0), Prefix: key}))
		if !slices.Equal(results, []dagkv.RevertResult{{Key: key, Outcome: dagkv.RevertPruned}}) {
			t.Errorf("Revert of %s = %+v, expected that %s is pruned", author, results, key)
		}
	}
}

func TestFollowedFeedEndsWithACursor(t *testing.T) {
	relay := newTestFleet(t).openReady("relay", identity.RoleRelay)
	ctx, cancel := context.WithCancel(newTestContext(t))
	defer cancel()
	feed, err := relay.Changes(ctx, dagkv.ChangeOptions{Prefix: "a", Follow: true})
	requireNoError(t, err)
	readNext, stop := iter.Pull2(feed)
	defer stop()
	var cursor string
	for round := range 3 {
		if change, err, _ := readNext(); err != nil || change.Cursor == "" || change.Cursor == cursor {
			t.Fatalf("round %d: the feed gave %+v, %v, expected a new cursor", round, change, err)
		} else {
			cursor = change.Cursor
		}
		written, err := relay.Apply(t.Context(), []dagkv.Operation{{Key: "b"}, {Key: fmt.Sprint("a", round)}})
		requireNoError(t, err)
		if change, err, _ := readNext(); err != nil || change.Block != written.Block || len(change.Operations) != 1 {
			t.Fatalf("round %d: the feed gave %+v, %v, expected one operation of %s", round, change, err, written.Block)
		}
	}
	cancel()
	for change, err, _ := readNext(); !errors.Is(err, context.Canceled); change, err, _ = readNext() {
		if cursor = change.Cursor; cursor == "" {
			t.Fatalf("the feed gave %+v, %v, expected a cursor", change, err)
		}
	}
	if blocks, _, err := readChanges(t, relay, dagkv.ChangeOptions{Since: cursor}); len(blocks) > 0 || err != nil {
		t.Fatalf("the last cursor leaves %+v, %v", blocks, err)
	}
}

func TestOpenChangeFeedsAreLimited(t *testing.T) {
	tablet := openOfflineNodes(t, newTestFleet(t))[1]
	feed, err := tablet.Changes(newTestContext(t), dagkv.ChangeOptions{Follow: true})
	requireNoError(t, err)
	startFeed := func() (stop func(), err error) {
		readNext, stop := iter.Pull2(feed)
		t.Cleanup(stop)
		_, err, _ = readNext()
		return stop, err
	}
	var stopLast func()
	for range 4 {
		stopLast, err = startFeed()
		requireNoError(t, err)
	}
	if _, err := startFeed(); !errors.Is(err, dagkv.ErrBusy) {
		t.Fatalf("a fifth feed gave %v, expected ErrBusy", err)
	}
	stopLast()
	_, err = startFeed()
	requireNoError(t, err)
}

func TestFollowedFeedExpiresAtASnapshot(t *testing.T) {
	fleet := newTestFleet(t)
	fleet.configure = enableSmallSnapshots
	nodes := openOfflineNodes(t, fleet)
	overwriteKeys(t, nodes[0], 1, 100, 5000)
	requireNoError(t, nodes[0].Close())
	feed, err := nodes[1].Changes(newTestContext(t), dagkv.ChangeOptions{Follow: true})
	requireNoError(t, err)
	relay := fleet.open("relay", identity.RoleRelay, nodes[1])
	var cursor string
	for change, err := range feed {
		if cursor = cmp.Or(change.Cursor, cursor); change.Cursor == "" && !errors.Is(err, dagkv.ErrCursorExpired) {
			t.Fatalf("the feed gave %+v, %v, expected cursors and ErrCursorExpired", change, err)
		}
	}
	if blocks, _, err := readChanges(t, relay, dagkv.ChangeOptions{Since: cursor}); len(blocks) != 5000 || err != nil {
		t.Fatalf("the relay continued with %d blocks and %v, expected 5000", len(blocks), err)
	}
}

// A consumer that acts on each write has handled the delete before it takes the cursor, so a repeat would be its second.
func TestChangeFeedDoesNotRepeatTheTombstoneOfALosingEdit(t *testing.T) {
	nodes := openOfflineNodes(t, newTestFleet(t))
	relay, technician := nodes[0], nodes[1]
	edit := putValue(t, technician, "order", "late")
	waitForLaterClock(t, technician, "order")
	deleteKey(t, relay, "order")
	_, cursor, err := readChanges(t, relay, dagkv.ChangeOptions{Since: dagkv.CursorNow})
	requireNoError(t, err)
	copyHistory(t, technician, relay)
	changes, _, err := readChanges(t, relay, dagkv.ChangeOptions{Since: cursor})
	if err != nil || len(changes) != 1 || len(changes[0].Operations) != 1 || changes[0].Operations[0].Version != edit.Version {
		t.Fatalf("Changes gives %+v, %v, expected only version %s", changes, err, edit.Version)
	}
}
