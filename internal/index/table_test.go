package index

import (
	"bytes"
	"errors"
	"log/slog"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/norvane/dagkv/internal/fileutil"
)

// TestAnyFlippedBitIsHarmlessOrReported also requires that Pebble reads a damaged data block only once.
func TestAnyFlippedBitIsHarmlessOrReported(t *testing.T) {
	memory, key, value := vfs.NewMem(), []byte("akey"), []byte("the value")
	var readCount, reportCount atomic.Int64
	options := Options{
		Directory: "/", CacheBytes: 1 << 20, DisableCompactions: true, Logger: slog.New(slog.DiscardHandler),
		OnCorruption: func(error) { reportCount.Add(1) },
		FS: errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpFileReadAt {
				readCount.Add(1)
			}
			return nil
		})),
	}
	requireSuccess := func(errs ...error) {
		if t.Helper(); errors.Join(errs...) != nil {
			t.Fatal(errs)
		}
	}
	db, err := Open(options)
	requireSuccess(err)
	run := db.NewRun("test")
	run.Put(key, value)
	requireSuccess(run.Commit(), db.Close())
	names, err := memory.List("/")
	table := "/" + names[slices.IndexFunc(names, isTable)]
	original, readError := fileutil.ReadFile(memory, table)
	requireSuccess(err, readError)

	for bit := range 8 * len(original) {
		content := bytes.Clone(original)
		content[bit/8] ^= 1 << (bit % 8)
		requireSuccess(fileutil.WriteFile(memory, table, content))
		reportCount.Store(0)
		db, err := Open(options)
		requireSuccess(err)
		if actual, err := db.Get(key); !bytes.Equal(actual, value) && (!IsCorruption(err) || reportCount.Load() == 0) {
			t.Fatalf("bit %d of %d bytes: Get = %q, %v, expected the value or reported corruption", bit, len(original), actual, err)
		}
		if readCount.Store(0); bit/8 == bytes.Index(original, value) {
			if _, err := db.Get(key); !IsCorruption(err) || readCount.Load() > 0 {
				t.Fatalf("bit %d: the second Get = %v after %d reads, expected corruption without a read", bit, err, readCount.Load())
			}
		}
		requireSuccess(db.Close())
	}
}
