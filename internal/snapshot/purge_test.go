package snapshot

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/store"
)

const purgeTestKeyCount = 200

// writeKeys writes or deletes every step-th of the first purgeTestKeyCount keys in one block.
func (r *replica) writeKeys(step int, isDeleted bool, clockMillis int64) {
	r.t.Helper()
	write := &store.Write{Author: r.name, Now: time.UnixMilli(clockMillis)}
	for index := 0; index < purgeTestKeyCount; index += step {
		operation := store.Operation{Key: fmt.Appendf(nil, "key/%03d", index), Deleted: isDeleted}
		if !isDeleted {
			operation.Value = []byte("value of " + r.name)
		}
		write.Operations = append(write.Operations, operation)
	}
	requireNoError(r.t, r.Write(write))
}

func (r *replica) purgeAll() {
	r.t.Helper()
	operations, _, err := r.FindPurges(nil, math.MaxUint64)
	requireNoError(r.t, errors.Join(err, r.Write(&store.Write{Author: r.name, Operations: operations})))
}

func (r *replica) collectAll() {
	r.t.Helper()
	prefix, err := r.ReadPrefix(r.View().End)
	requireNoError(r.t, errors.Join(err, r.CollectMarkers(prefix)))
	r.forgetSuperseded()
}

func (r *replica) clone(name string) *replica {
	r.t.Helper()
	cloned := openReplica(r.t, name, vfs.NewMem())
	cloned.pull(r)
	return cloned
}

func TestStateMergeShowsAPurge(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name         string
		isCollected  bool
		versionCount int
	}{{"markers", false, purgeTestKeyCount / 10}, {"verification", true, 0}} {
		t.Run(test.name, func(t *testing.T) {
			t.Parallel()
			relay := openFounder(t, "relay")
			relay.writeKeys(1, false, 100)
			away, neighbour, editor := relay.clone("away"), relay.clone("neighbour"), relay.clone("editor")
			editor.writeKeys(purgeTestKeyCount, false, 150)
			relay.writeKeys(10, true, 200)
			if relay.purgeAll(); test.isCollected {
				relay.collectAll()
			}
			if count := away.mergeState(relay, true); count != test.versionCount {
				t.Fatalf("the transfer has %d versions and markers, expected %d", count, test.versionCount)
			}
			// The purge also passes through a replica that has only taken state.
			neighbour.mergeState(away, false)
			requireEqualLines(t, "neighbour", neighbour.describe(), relay.describe())

			// The editor has every deleted value, and one late edit that is older than the tombstones.
			neighbour.mergeState(editor, false)
			editor.mergeState(away, false)
			relay.pull(editor)
			lines := relay.listVersions()
			if len(lines) != purgeTestKeyCount*9/10+1 || !strings.HasSuffix(lines[0], "value of editor") {
				t.Fatalf("the relay has %d versions, the first %q, expected the undeleted keys and the late edit", len(lines), lines[0])
			}
			requireEqualLines(t, "neighbour", neighbour.describe(), relay.describe())
			requireEqualLines(t, "editor", editor.describe(), relay.describe())
		})
	}
}

func TestEmptyReceiverGetsNoMarkers(t *testing.T) {
	t.Parallel()
	relay, tablet := openFounder(t, "relay"), openReplica(t, "tablet", vfs.NewMem())
	relay.writeKeys(1, false, 100)
	away := relay.clone("away")
	relay.writeKeys(2, true, 200)
	relay.purgeAll()
	if count := tablet.mergeState(relay, true); count != purgeTestKeyCount/2 {
		t.Fatalf("the transfer has %d versions and markers, expected the %d live keys", count, purgeTestKeyCount/2)
	}
	away.mergeState(tablet, false)
	requireEqualLines(t, "away", away.describe(), relay.describe())
}

// The finished ranges of a download show a purge that the next sender lacks, or lack one whose marker it has collected.
func TestChangeOfSenderAcrossAPurge(t *testing.T) {
	t.Parallel()
	for mask := range 8 {
		isEmpty, isCollected, isPurgedFirst := mask&1 != 0, mask&2 != 0, mask&4 != 0
		t.Run(fmt.Sprintf("isEmpty=%v,isCollected=%v,isPurgedFirst=%v", isEmpty, isCollected, isPurgedFirst), func(t *testing.T) {
			t.Parallel()
			relay, tablet := openFounder(t, "relay"), openReplica(t, "tablet", vfs.NewMem())
			if relay.writeKeys(1, false, 100); !isEmpty {
				tablet.pull(relay)
			}
			// An earlier purge makes the first download a listing too.
			relay.writeKeys(7, true, 200)
			relay.purgeAll()
			relay.writeKeys(2, false, 300)
			first, second := relay.clone("first"), relay
			relay.writeKeys(3, true, 400)
			if relay.purgeAll(); isCollected {
				first.collectAll()
				second.collectAll()
			}
			if isPurgedFirst {
				first, second = second, first
			}
			d := tablet.startDownload()
			c := first.openSender().connect(d)
			if c.remainingChunks = 5; !errors.Is(c.run(), errDisconnected) || !d.hasKeys() {
				t.Fatal("the first connection has not ended within the keys")
			}
			requireNoError(t, d.Close())
			d, err := Resume(tablet.fs, downloadDirectory, tablet.Store)
			requireNoError(t, err)
			requireNoError(t, second.openSender().connect(d).run())
			tablet.install(d)
			requireEqualLines(t, "tablet", tablet.describe(), second.describe())
		})
	}
}

// A download that had nothing to fetch from its first sender has listed no key, so no key may count as absent.
func TestListingFollowsAnAlreadyMergedTarget(t *testing.T) {
	t.Parallel()
	relay, tablet := openFounder(t, "relay"), openReplica(t, "tablet", vfs.NewMem())
	relay.writeKeys(1, false, 100)
	relay.writeKeys(2, true, 200)
	relay.purgeAll()
	d := tablet.startDownload()
	c := relay.openSender().connect(d)
	if c.remainingChunks = 0; !errors.Is(c.run(), errDisconnected) {
		t.Fatal("the first connection has not ended after the target")
	}
	tablet.pull(relay)
	requireNoError(t, c.sender.connect(d).run())
	relay.writeKeys(purgeTestKeyCount, false, 300)
	requireNoError(t, relay.openSender().connect(d).run())
	tablet.install(d)
	requireEqualLines(t, "tablet", tablet.describe(), relay.describe())
}

func TestCollectionRemovesMarkersFromTheIndex(t *testing.T) {
	t.Parallel()
	relay := openFounder(t, "relay")
	relay.writeKeys(1, true, 100)
	relay.purgeAll()
	relay.collectAll()
	scanner, err := relay.NewScanner(nil, nil)
	requireNoError(t, err)
	defer scanner.Close()
	scanner.IncludeMarkers(0)
	if key, entries, err := scanner.Next(); key != nil || err != nil {
		t.Fatalf("the index has %+v for key %q, %v, expected nothing", entries, key, err)
	}
	result, err := relay.Verify(t.Context())
	if requireNoError(t, err); result.ProblemCount > 0 {
		t.Fatalf("Verify finds: %s", result.Problems[0])
	}
}
