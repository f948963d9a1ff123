package changefeed

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/norvane/dagkv/internal/instance"
	"github.com/norvane/dagkv/internal/keyvalue"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/syncer"
)

// The prune runs within the feed's first read of the log, which then fails as it does for a removed file.
func TestFeedWithGapsContinuesAfterAPruneDuringItsRead(t *testing.T) {
	requireSuccess := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	table := keyvalue.NewTable(&instance.Gate{Run: &instance.Run{Running: t.Context()}, Closing: t.Context()}, keyvalue.NewScanGroups())
	isPruneDue := false
	options := store.Options{Directory: "/data", Manual: true, FS: errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if !isPruneDue || operation.Kind != errorfs.OpFileReadAt || !strings.HasPrefix(operation.Path, "/data/log") {
			return nil
		}
		isPruneDue = false
		prefix, err := table.Store.ReadPrefix(table.Store.View().End)
		requireSuccess(errors.Join(err, table.Store.Checkpoint()))
		for hasMore := true; hasMore; requireSuccess(err) {
			hasMore, err = table.Store.Prune(prefix)
		}
		requireSuccess(table.Store.Sync())
		return fs.ErrNotExist
	}))}
	s, err := store.Open(options)
	requireSuccess(err)
	requireSuccess(syncer.CreateDataset(s, "tablet", time.Now()))
	expectedKeys := []string{"a", "b", "c"}
	for _, key := range expectedKeys {
		requireSuccess(s.Write(&store.Write{Author: "tablet", Now: time.Now(), Operations: []store.Operation{{Key: []byte(key), Value: fmt.Append(nil, "value of ", key)}}}))
	}
	requireSuccess(errors.Join(s.Checkpoint(), s.Close())) // This empties the cache of packs.
	table.Store, err = store.Open(options)
	requireSuccess(err)
	defer table.Store.Close()
	table.Replica, err = syncer.New(time.Now(), syncer.Config{
		Name: "tablet", RetentionBytes: 1, Store: table.Store, FS: options.FS, Directory: "/transfers", SegmentDirectory: "/segments", Synchronous: true,
	})
	requireSuccess(err)
	defer table.Replica.Close()

	var keys []string
	feed := changeFeed{table: table, run: table.Run, options: ChangeOptions{Gaps: true}, yield: func(change Change, _ error) bool {
		for _, operation := range change.Operations {
			keys = append(keys, operation.Key)
		}
		return true
	}}
	feed.cursor, err = parseChangeCursor("", table.Store.View())
	requireSuccess(errors.Join(err, feed.startTraversal(t.Context())))
	isPruneDue = true
	if err := feed.stream(t.Context()); err != nil || isPruneDue || !slices.Equal(keys, expectedKeys) {
		t.Errorf("stream = %v with the keys %q and isPruneDue = %t, expected a prune and the keys %q", err, keys, isPruneDue, expectedKeys)
	}
}
