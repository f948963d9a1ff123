package store

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestDeletedValuesAreFreedWithoutNewWrites(t *testing.T) {
	const keyCount, valueBytes = 64, 64 << 10
	s, err := Open(Options{FS: vfs.NewMem(), Directory: "data", ValueRunBytes: 1 << 20})
	requireNoError(t, err)
	defer func() { requireNoError(t, s.Close()) }()
	requireNoError(t, s.Write(&Write{Author: "writer", Now: testTime}))
	source, deletion := rand.NewChaCha8([32]byte{}), &Write{Author: "writer", Now: testTime}
	for i := range keyCount {
		key, value := fmt.Sprint("key/", i), make([]byte, valueBytes)
		_, _ = source.Read(value)
		requireNoError(t, s.Write(makePut(key, string(value))))
		deletion.Operations = append(deletion.Operations, Operation{Key: []byte(key), Deleted: true})
	}
	requireNoError(t, s.flushToIndex())
	if size := s.index.MeasureUsage().TotalBytes; size < keyCount*valueBytes {
		t.Fatalf("the index has %d bytes, expected all values", size)
	}
	requireNoError(t, s.Write(deletion))
	for now, start := testTime, time.Now(); s.index.MeasureUsage().TotalBytes > valueBytes; now = now.Add(time.Second) {
		_, err := s.FreeDeadBytes(t.Context(), now)
		if requireNoError(t, err); time.Since(start) > time.Minute {
			t.Fatalf("the index still has %d bytes", s.index.MeasureUsage().TotalBytes)
		}
		time.Sleep(time.Millisecond)
	}
}

func TestMostlyPrunedFileIsProposedForRemoval(t *testing.T) {
	s, err := Open(Options{FS: vfs.NewMem(), Directory: "data", ValueRunBytes: 1 << 20, Manual: true})
	requireNoError(t, err)
	defer func() { requireNoError(t, s.Close()) }()
	requireNoError(t, s.Write(&Write{Author: "writer", Now: testTime}))
	source, value := rand.NewChaCha8([32]byte{}), make([]byte, 64<<10)
	for range s.MeasureSpace().ReserveBytes/8/int64(len(value)) + 1 {
		_, _ = source.Read(value)
		requireNoError(t, s.Write(makePut("large", string(value))))
	}
	prefix, err := s.ReadPrefix(s.View().End)
	requireNoError(t, err)
	requireNoError(t, s.Write(makePut("small", "value")))
	for more := true; more; {
		more, err = s.Prune(prefix)
		requireNoError(t, err)
	}
	proposed, err := s.ProposeOldestFiles(s.View().End)
	if requireNoError(t, err); proposed.End != s.View().End {
		t.Fatalf("the proposed prefix ends at %d, expected %d, which frees the file", proposed.End, s.View().End)
	}
}
