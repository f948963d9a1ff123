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
