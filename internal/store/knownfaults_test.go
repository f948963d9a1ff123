package store

import (
	"errors"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/store/mergelog"
	"github.com/norvane/dagkv/internal/testkit/knownfault"
)

// On a full copy-on-write file system such as btrfs, even a write to allocated sectors fails.
func TestKnownFaultKilledStoreDoesNotOpenOnAFullCopyOnWriteDisk(t *testing.T) {
	f := newSectorFixture(t)
	f.put(100)
	fullDisk := newSwitchedDisk(cloneDurably(t, f.disk))
	fullDisk.injectError(errorfs.OpFileWriteAt, "/data/log", syscall.ENOSPC)
	s, err := Open(makeTestOptions(fullDisk, 1000))
	if !errors.Is(err, syscall.ENOSPC) {
		requireNoError(t, err)
		_ = s.Close() // The disk is still full.
	}
	knownfault.ExpectFailure(t, err == nil, "the store does not open")
}

func TestKnownFaultBadFirstPagesPassForAReadOutage(t *testing.T) {
	f, disk := newSwitchedFixture(t)
	for range 2 {
		f.put(100)
		f.store.reopen()
	}
	// Both copies of the record are in one bad file. The other files have a bad first page only.
	disk.injectReadErrors(func(path string, offset int64) bool {
		return offset < fileutil.PageBytes || path == "/data/log/0000000001.log"
	})
	if _, _, err := f.store.log.ReadUncached(1, mergelog.DecodeValues); err == nil {
		t.Fatal("ReadUncached succeeded, expected a record in a bad page")
	}
	knownfault.ExpectFailure(t, f.store.CountDamaged() > 0, "a bad sector starts no repair")
}
