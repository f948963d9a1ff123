package store

import (
	"errors"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/norvane/dagkv/internal/testkit/knownfault"
)

// The creation of a file fails, as it does without a free inode.
func TestFirstPruneNeedsNoNewFile(t *testing.T) {
	f, disk := newSwitchedFixture(t)
	f.receive(100)
	requireNoError(t, f.store.flushToIndex())
	prefix := Prefix{End: f.store.View().End, Heads: f.store.View().Heads}
	disk.intercept.Store(new(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpCreate {
			return syscall.ENOSPC
		}
		return nil
	}))
	_, pruneError := f.store.Prune(prefix)
	releaseError := f.store.ReleaseOldestFile(prefix)
	disk.intercept.Store(nil)
	f.store.pruneAll()
	if pruneError != nil && releaseError != nil {
		t.Fatalf("Prune = %v and ReleaseOldestFile = %v, expected that one frees space", pruneError, releaseError)
	}
}

func TestDamagedIndexPreventsNoStartOnAFullDisk(t *testing.T) {
	f, disk := newPrunedFixture(t)
	f.put(100)
	f.store.close()
	f.flipTables()
	disk.injectError(errorfs.OpFileWrite, "/data", syscall.ENOSPC)
	f.store.open()
	disk.intercept.Store(nil)
	f.store.deliver(f.history.blocks[:2], 1)
	f.store.carry()
	f.store.requireStored(f.history, makeSet(f.history.blocks))
}

func TestKnownFaultReleasedFileIsDamageOnAFullCopyOnWriteDisk(t *testing.T) {
	f, disk := newSwitchedFixture(t)
	f.receive(100)
	requireNoError(t, f.store.flushToIndex())
	prefix := Prefix{End: f.store.View().End, Heads: f.store.View().Heads}
	f.receive(100)
	requireNoError(t, f.store.Checkpoint())
	disk.intercept.Store(new(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt {
			return syscall.ENOSPC
		}
		return nil
	}))
	requireNoError(t, f.store.ReleaseOldestFile(prefix))
	f.store.reopen()
	err := f.store.CheckFiles(t.Context())
	disk.intercept.Store(nil)
	knownfault.ExpectFailure(t, !errors.Is(err, ErrDamaged) && f.store.CountDamaged() == 0, "the blocks of the released file count as damaged")
}
