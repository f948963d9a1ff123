package dagkv

import (
	"errors"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/document"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/testkit/knownfault"
)

func TestKnownFaultGuardTakesAnIdenticalPutForAPatch(t *testing.T) {
	requireNoError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	s, err := store.Open(store.Options{FS: vfs.NewMem(), Directory: "/data", Author: "local", Manual: true, CacheBytes: 1 << 20})
	requireNoError(err)
	defer func() { requireNoError(s.Close()) }()
	startTime := time.Unix(1_700_000_000, 0)
	stampTime := startTime.Add(2 * time.Second)
	requireNoError(s.Write(&store.Write{Now: startTime})) // The first block has no operations.
	isPutFound := func(key string, putTime time.Time) bool {
		value := []byte(`{"status":"open"}`)
		first := &store.Write{Now: startTime, Operations: []store.Operation{{Key: []byte(key), Value: value}}}
		requireNoError(s.Write(first))
		finder := putFinder{guard: store.NewRaceGuard(s.View().End, startTime.Add(time.Second)), queue: new(patchQueue)}
		var stamped document.Document
		patch, err := document.ParsePatch([]byte(`{"note":"newer"}`), nil)
		requireNoError(errors.Join(err, stamped.Parse(value, first.Version.Time)))
		requireNoError(stamped.Apply(patch, stampTime.UnixMilli()))
		requireNoError(s.Write(&store.Write{Now: putTime, Operations: []store.Operation{{Key: []byte(key), Value: stamped.EncodeStored()}}}))
		live, err := s.FindVersions([]byte(key))
		requireNoError(err)
		found, err := finder.findPut(s, key, live)
		requireNoError(err)
		return found
	}
	isIdenticalPutFound := isPutFound("identical", stampTime)
	if !isPutFound("control", stampTime.Add(time.Millisecond)) {
		t.Fatal("findPut = false for a put 1 ms after its stamp, expected true")
	}
	knownfault.ExpectFailure(t, isIdenticalPutFound, "the guard does not protect the unchanged members of a newer put")
}
