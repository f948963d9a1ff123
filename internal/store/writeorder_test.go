package store

import (
	"errors"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestRefusedWriteFailsTheLaterWritesOfItsCall(t *testing.T) {
	t.Parallel()
	disk := vfs.NewMem()
	s, err := Open(Options{FS: disk, Directory: "data"})
	requireNoError(t, err)
	defer func() { requireNoError(t, s.Close()) }()
	requireNoError(t, s.Write(&Write{Author: "writer", Now: testTime}, makePut("old", "value")))
	disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 50 << 20, TotalBytes: 1 << 30})
	s.MeasureSpace()
	makeDelete := func() *Write {
		return &Write{Now: testTime, Operations: []Operation{{Key: []byte("old"), Deleted: true}}}
	}
	end := s.View().End
	if err := s.Write(makePut("new", "value"), makeDelete()); !errors.Is(err, ErrDiskFull) || s.View().End != end {
		t.Fatalf("Write = %v with %d new blocks, expected ErrDiskFull and none", err, s.View().End-end)
	}
	requireNoError(t, s.Write(makeDelete()))
}
