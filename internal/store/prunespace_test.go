package store

import (
	"errors"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

// The disk has room for a log record, but not for the values of the rest of the prefix.
func TestReleasedFileIsPrunedBeforeTheRestOfItsPrefix(t *testing.T) {
	f, disk := newSwitchedFixture(t)
	f.receive(100)
	requireNoError(t, f.store.flushToIndex())
	f.receive(100)
	requireNoError(t, f.store.Checkpoint())
	prefix, err := f.store.ReadPrefix(f.store.View().End)
	requireNoError(t, err)
	disk.injectError(errorfs.OpCreate, ".sst", syscall.ENOSPC)
	requireNoError(t, f.store.ReleaseOldestFile(prefix))
	if _, err := f.store.Prune(prefix); err == nil || !f.store.IsReleased(1) {
		t.Fatalf("Prune = %v and IsReleased = %t, expected ENOSPC after the removal of a file", err, f.store.IsReleased(1))
	}
	for range 2 {
		requireNoError(t, f.store.CheckFiles(t.Context()))
		f.store.requireVerified()
		f.store.requireState(f.history.mergeBlocks(makeSet(f.history.blocks)))
		f.store.reopen()
	}
}

func TestReleasedFileIsNotDamageBeforeItsHoleIsCommitted(t *testing.T) {
	f, disk := newSwitchedFixture(t)
	f.receive(100)
	requireNoError(t, f.store.flushToIndex())
	prefix := Prefix{End: f.store.View().End, Heads: f.store.View().Heads}
	f.receive(100)
	requireNoError(t, f.store.Checkpoint())
	disk.intercept.Store(new(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt && strings.HasPrefix(operation.Path, "/data/log") {
			return syscall.ENOSPC
		}
		return nil
	}))
	requireNoError(t, f.store.ReleaseOldestFile(prefix))
	for range 2 {
		if _, err := f.store.Prune(prefix); err == nil || f.store.View().GetPrunedEnd() > 0 {
			t.Fatalf("Prune = %v with %d pruned blocks, expected ENOSPC and 0", err, f.store.View().GetPrunedEnd())
		}
		f.store.requireVerified()
		if err := f.store.CheckFiles(t.Context()); !errors.Is(err, ErrDiskFull) || f.store.CountDamaged() > 0 {
			t.Fatalf("CheckFiles = %v with %d damaged blocks, expected ErrDiskFull and 0", err, f.store.CountDamaged())
		}
		f.store.reopen()
	}
	restarted := openTestStore(t, makeTestOptions(f.disk.CrashClone(vfs.CrashCloneCfg{}), 1000))
	requireNoError(t, restarted.CheckFiles(t.Context()))
	restarted.requireVerified()
	restarted.requireState(f.history.mergeBlocks(makeSet(f.history.blocks)))
}
