package store

import (
	"syscall"
	"testing"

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
