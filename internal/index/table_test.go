package index

import (
	"bytes"
	"crypto/rand"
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

// Pebble must not get the bytes of a damaged block, since its search for the flipped bit takes seconds per MiB and cannot be cancelled.
func TestDamagedLargeBlockFailsBeforePebbleChecksIt(t *testing.T) {
	memory, key, value := vfs.NewMem(), []byte("akey"), make([]byte, 1<<20)
	_, _ = rand.Read(value) // It never fails.
	var reportCount atomic.Int64
	options := Options{
		FS: memory, Directory: "/", CacheBytes: 1 << 20, DisableCompactions: true, Logger: slog.New(slog.DiscardHandler),
		OnCorruption: func(error) { reportCount.Add(1) },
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
	requireSuccess(run.Commit())
	names, err := db.listTableNames()
	requireSuccess(err, db.Close())
	content, err := fileutil.ReadFile(memory, names[0])
	requireSuccess(err)
	content[len(value)/2] ^= 1
	requireSuccess(fileutil.WriteFile(memory, names[0], content))

	for name, read := range map[string]func(*DB) error{
		"Get":         func(db *DB) error { _, err := db.Get(key); return err },
		"Visit":       func(db *DB) error { return db.Visit(key, func(_, _ []byte) error { return nil }) },
		"CheckTables": func(db *DB) error { return db.CheckTables(t.Context()) },
	} {
		reportCount.Store(0)
		db, err := Open(options)
		requireSuccess(err)
		if err := read(db); !errors.Is(err, errBlockChecksum) || !IsCorruption(err) || reportCount.Load() == 0 {
			t.Errorf("%s = %v with %d reports, expected reported corruption that matches errBlockChecksum", name, err, reportCount.Load())
		}
		requireSuccess(db.Close())
	}
}
