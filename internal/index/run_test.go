package index

import (
	"bytes"
	"errors"
	"log/slog"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestRunsWithLargeValuesOverlapWithinTheLimit(t *testing.T) {
	db, err := Open(Options{FS: vfs.NewMem(), Directory: "/", CacheBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	value, greatestDepth := bytes.Repeat([]byte("value"), 1<<20/5), 0
	for i := range byte(3 * minDepthLimit) {
		run := db.NewRun("test")
		run.Put([]byte{ValuePrefix, 'a', i, 0}, value)
		run.Put([]byte{ValuePrefix, 'z', i, 0}, nil)
		err, greatestDepth = errors.Join(err, run.Commit()), max(greatestDepth, db.getDepth())
	}
	if greatestDepth > minDepthLimit || db.GetLargestValueBytes() != int64(len(value)) {
		t.Errorf("%d runs overlapped with values of %d bytes, expected at most %d with %d", greatestDepth, db.GetLargestValueBytes(), minDepthLimit, len(value))
	}
	if err = errors.Join(err, db.Close()); err != nil {
		t.Fatal(err)
	}
}

// Pebble wants no compaction of runs that each overlap only the previous one, although each adds to the depth.
func TestChainOfRunsWithLargeValuesIsCompacted(t *testing.T) {
	db, err := Open(Options{FS: vfs.NewMem(), Directory: "/", CacheBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	value, greatestDepth := bytes.Repeat([]byte("value"), 1<<20/5), 0
	for i := range byte(3 * minDepthLimit) {
		run := db.NewRun("test")
		run.Put([]byte{ValuePrefix, i, 0}, value)
		run.Put([]byte{ValuePrefix, i + 1, 0}, []byte("placeholder"))
		err, greatestDepth = errors.Join(err, run.Commit()), max(greatestDepth, db.getDepth())
	}
	if greatestDepth > minDepthLimit {
		t.Errorf("the depth reached %d, expected at most %d", greatestDepth, minDepthLimit)
	}
	if err = errors.Join(err, db.Close()); err != nil {
		t.Fatal(err)
	}
}
