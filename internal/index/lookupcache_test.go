package index

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestLookupsSeeCommitsAndReleaseTables(t *testing.T) {
	disk := vfs.NewMem()
	db, err := Open(Options{FS: disk, Directory: "/", CacheBytes: 1 << 20, Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	// Pebble compacts at half of its random threshold, and the first run goes to the last level.
	const runCount = (minCompactionThreshold+compactionThresholdSpread)/2 + 1
	key := []byte{VersionedPrefix, 'k', 0}
	for value := range byte(runCount) {
		run := db.NewRun("test")
		run.Put(key, []byte{value})
		if err := run.Commit(); err != nil {
			t.Fatal(err)
		}
		iterator, err := db.BorrowIterator()
		if err != nil || !iterator.SeekPrefixGE(key) || iterator.Value()[0] != value || iterator.Release() != nil {
			t.Fatalf("the iterator misses run %d (error %v)", value, err)
		}
		for range 2 {
			if cached, err := db.GetCached(string(key)); err != nil || cached[0] != value {
				t.Fatalf("GetCached returns %v after run %d (error %v)", cached, value, err)
			}
		}
	}
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(20 * time.Millisecond) {
		names, err := disk.List("/")
		if err != nil || time.Now().After(deadline) {
			t.Fatalf("files = %v (error %v), expected the catalog, its copy and one table", names, err)
		}
		if len(names) == 3 {
			break
		}
	}
	newKey := []byte("new")
	before, beforeError := db.Get(newKey)
	run := db.NewRun("test")
	run.Put(newKey, newKey)
	commitError := run.Commit()
	after, afterError := db.Get(newKey)
	if err := errors.Join(beforeError, commitError, afterError); err != nil || before != nil || string(after) != "new" {
		t.Fatalf("the key has value %q before its run and %q after it (error %v)", before, after, err)
	}
	if err := db.Close(); err != nil {
		t.Fatal(err)
	}
}

// removalHookFS calls hook before it removes the table of a run.
type removalHookFS struct {
	vfs.FS
	hook func()
}

func (fs removalHookFS) Remove(name string) error {
	if isRunTable(name) {
		fs.hook()
	}
	return fs.FS.Remove(name)
}

func TestLookupsSeeRunBeforeItsCommitReturns(t *testing.T) {
	key := []byte{VersionedPrefix, 'k', 0}
	var db *DB
	var foundCount int
	checkLookups := func() {
		fresh, freshError := db.NewIterator(key)
		borrowed, borrowError := db.BorrowIterator()
		value, getError := db.Get(key)
		if err := errors.Join(freshError, borrowError, getError); err != nil {
			t.Fatal(err)
		}
		expected, isFound := fresh.First(), borrowed.SeekPrefixGE(key)
		if err := errors.Join(fresh.Close(), borrowed.Release()); err != nil || isFound != expected || (value != nil) != expected {
			t.Errorf("found by a new iterator: %t, by a borrowed one: %t, by Get: %t (error %v)", expected, isFound, value != nil, err)
		}
		if expected {
			foundCount++
		}
	}
	// Pebble removes the table of a run after it has published it.
	disk := removalHookFS{vfs.NewMem(), checkLookups}
	db, err := Open(Options{FS: disk, Directory: "/", CacheBytes: 1 << 20, DisableCompactions: true, Logger: slog.New(slog.DiscardHandler)})
	if err != nil {
		t.Fatal(err)
	}
	checkLookups()
	run := db.NewRun("test")
	run.Put(key, key)
	if err := errors.Join(run.Commit(), db.Close()); err != nil || foundCount == 0 {
		t.Fatalf("%d lookups saw the run during its commit (error %v), expected at least 1", foundCount, err)
	}
}
