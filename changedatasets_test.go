package dagkv_test

import (
	"errors"
	"fmt"
	"slices"
	"testing"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
)

// readDatasetFeed returns the sorted "dataset/key" of each operation, the last cursor and the error.
func readDatasetFeed(t *testing.T, node *dagkv.Node, options dagkv.ChangeOptions) (keys []string, cursor string, failure error) {
	t.Helper()
	changes, err := node.Changes(newTestContext(t), options)
	if err != nil {
		return nil, "", err
	}
	for change, err := range changes {
		for _, operation := range change.Operations {
			keys = append(keys, change.Dataset+"/"+operation.Key)
		}
		if failure = err; err == nil {
			cursor = change.Cursor
		}
	}
	slices.Sort(keys)
	return keys, cursor, failure
}

func TestFeedOfAllDatasetsReportsEachWriteOnce(t *testing.T) {
	fleet := newTestFleet(t)
	relay := fleet.open("relay", identity.RoleRelay)
	var expected, actual []string
	// There are more datasets than turns.
	for i := range 10 {
		name := fmt.Sprint("depot-", i)
		importChain(t, fleet.createDataset(name, relay), "", 5)
		for key := range 5 {
			expected = append(expected, fmt.Sprintf("%s/%07d", name, key))
		}
	}
	options := dagkv.ChangeOptions{Datasets: []string{dagkv.AllDatasets}, Limit: 2}
	for range 4 {
		keys, cursor, err := readDatasetFeed(t, relay, options)
		requireNoError(t, err)
		actual, options.Since = append(actual, keys...), cursor
	}
	if slices.Sort(actual); !slices.Equal(actual, expected) {
		t.Errorf("the pages have %q, expected %q", actual, expected)
	}
	if keys, _, err := readDatasetFeed(t, relay, dagkv.ChangeOptions{Datasets: []string{"depot-3", "absent"}}); err != nil || !slices.Equal(keys, expected[15:20]) {
		t.Errorf("the feed of one dataset has %q and the error %v", keys, err)
	}
	cursors, err := dagkv.ParseDatasetCursors(options.Since)
	requireNoError(t, err)
	for since, expected := range map[string]error{cursors["depot-1"]: dagkv.ErrInvalid, "depot-2:" + cursors["depot-1"]: dagkv.ErrCursorExpired} {
		for _, follows := range []bool{false, true} {
			if _, _, err := readDatasetFeed(t, relay, dagkv.ChangeOptions{Datasets: options.Datasets, Since: since, Follow: follows}); !errors.Is(err, expected) {
				t.Errorf("the feed since %s has ended with %v, expected %v", since, err, expected)
			}
		}
	}
}

func TestFollowedFeedOutlastsAJoiningDatasetAndAddsANewOne(t *testing.T) {
	fleet := newTestFleet(t)
	relay := fleet.open("relay", identity.RoleRelay)
	north, depot := fleet.createDataset("north", relay), fleet.openReady("depot", identity.RoleRelay, relay)
	putValue(t, north, "earlier", "")
	requireNoError(t, depot.SetSyncMode(dagkv.SyncOff))
	descriptor := fleet.signDescriptor("south", depot, relay)
	requireNoError(t, errors.Join(depot.AddStatement(descriptor), relay.AddStatement(descriptor)))
	putValue(t, waitForDataset(t, depot, "south"), "2", "")
	if _, _, err := readDatasetFeed(t, relay, dagkv.ChangeOptions{Datasets: []string{dagkv.AllDatasets}}); !errors.Is(err, dagkv.ErrNotReady) {
		t.Errorf("a feed that omits a joining dataset has ended with %v", err)
	}

	changes, err := relay.Changes(newTestContext(t), dagkv.ChangeOptions{Datasets: []string{dagkv.AllDatasets}, Since: dagkv.CursorNow, Follow: true})
	requireNoError(t, err)
	putValue(t, north, "1", "")
	var keys []string
	for change, err := range changes {
		if err != nil {
			if !errors.Is(err, dagkv.ErrClosed) || fmt.Sprint(keys) != "[north/1 south/2 west/3]" {
				t.Errorf("the feed has ended with %v after %q", err, keys)
			}
			return
		}
		for _, operation := range change.Operations {
			switch keys = append(keys, change.Dataset+"/"+operation.Key); len(keys) {
			case 1:
				requireNoError(t, depot.SetSyncMode(dagkv.SyncFull))
			case 2:
				putValue(t, fleet.createDataset("west", relay), "3", "")
			default:
				requireNoError(t, relay.Close())
			}
		}
	}
	t.Error("the feed has ended without an error")
}
