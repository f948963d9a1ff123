package keyhistory

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/store"
)

func TestHistoryEndsAtAFileThatWasRemovedAheadOfPruning(t *testing.T) {
	requireSuccess := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	options := store.Options{FS: vfs.NewMem(), Directory: "/data", Manual: true}
	s, err := store.Open(options)
	requireSuccess(err)
	requireSuccess(s.Write(&store.Write{Author: "tablet", Now: time.Now()}))
	putValue := func(value string) {
		write := &store.Write{Author: "tablet", Now: time.Now(), Operations: []store.Operation{{Key: []byte("order"), Value: []byte(value)}}}
		requireSuccess(errors.Join(s.Write(write), s.Checkpoint()))
	}
	putValue("draft")
	prefix := store.Prefix{End: s.View().End}
	putValue("final")
	// The first step of Prune only copies the values.
	if more, err := s.Prune(prefix); !more || err != nil {
		t.Fatalf("Prune = %t, %v, expected a further step", more, err)
	}
	requireSuccess(s.Checkpoint())
	// A relay's confirmation would remove the second copies of the writes.
	requireSuccess(errors.Join(s.Close(), options.FS.RemoveAll("/data/copies")))
	s, err = store.Open(options)
	requireSuccess(err)
	defer s.Close()
	requireSuccess(s.ReleaseOldestFile(prefix))

	live, err := s.FindVersions([]byte("order"))
	requireSuccess(err)
	var walk Walk
	walk.Start(s, []byte("order"), live)
	latest, err := walk.ReadVersion(walk.RemoveNext())
	requireSuccess(err)
	if isTruncated, err := walk.isTruncatedAt(latest); err != nil || !isTruncated {
		t.Errorf("isTruncatedAt = %t, %v, expected true", isTruncated, err)
	}
	if step, err := walk.ReadVersion(latest.SupersededVersions[0]); err != nil || step.HasContent {
		t.Errorf("readVersion = %+v, %v, expected no content and no error", step, err)
	}
}
