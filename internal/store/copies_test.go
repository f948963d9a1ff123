package store

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// copyFixture is a store whose reads fail in the files with a name that ends with unreadableSuffix, unless that is nil.
// With isSpaceLow, its disk has room for either the copy files or the tables of a checkpoint.
type copyFixture struct {
	*testStore
	disk             *vfs.MemFS
	unreadableSuffix atomic.Pointer[string]
	isSpaceLow       atomic.Bool
}

func newCopyFixture(t *testing.T) *copyFixture {
	t.Parallel()
	f := &copyFixture{disk: vfs.NewCrashableMem()}
	f.testStore = openTestStore(t, makeTestOptions(errorfs.Wrap(f.disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if suffix := f.unreadableSuffix.Load(); suffix != nil && operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, *suffix) {
			return syscall.EIO
		}
		if f.isSpaceLow.Load() && operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, ".sst") {
			if names, _ := f.disk.List("/data/copies"); len(names) > 0 {
				return syscall.ENOSPC
			}
		}
		return nil
	})), 1000))
	f.deliver(newHistory(t).blocks, 1)
	return f
}

func (f *copyFixture) failReads(suffix string) { f.unreadableSuffix.Store(&suffix) }

// writePack checkpoints a local write, and returns its location.
func (f *copyFixture) writePack(key string) mergelog.Location {
	write := makePut(key, "value")
	requireNoError(f.t, errors.Join(f.Write(write), f.Sync(), f.Checkpoint()))
	at, err := f.state.FindLocation(write.Position)
	requireNoError(f.t, err)
	return at
}

func (f *copyFixture) requireSecondCopy(t *testing.T, at mergelog.Location) {
	t.Helper()
	flipByte(t, f.disk, f.files.GetPath(at.File), at.Offset+int64(at.Size)-1)
	if _, _, err := f.log.ReadUncached(at.Positions.First, mergelog.DecodeKeys); err != nil {
		t.Errorf("read the damaged pack at %v: %v, expected its copy", at.Positions, err)
	}
}

func TestCheckpointKeepsTheSegmentsIfItCannotReadTheirRepack(t *testing.T) {
	f := newCopyFixture(t)
	f.failReads(".pack")
	at := f.writePack("key")
	f.unreadableSuffix.Store(nil)
	f.requireSecondCopy(t, at)
}

// The copy files are absent, as in a restored backup. The second one must not stand for the first.
func TestPackThatWasUnreadableGetsItsCopyLater(t *testing.T) {
	f := newCopyFixture(t)
	first, second := f.writePack("first"), f.writePack("second")
	f.close()
	requireNoError(t, f.disk.RemoveAll("/data/copies"))
	f.open()
	f.failReads(first.File.GetName())
	_, err := f.Maintain()
	if requireNoError(t, err); f.CountDamaged() == 0 {
		t.Fatal("CountDamaged is 0, expected that the first pack was unreadable")
	}
	f.close()
	f.unreadableSuffix.Store(nil)
	f.open()
	for _, at := range []mergelog.Location{first, second, f.writePack("third")} {
		f.requireSecondCopy(t, at)
	}
}

func TestCopyFilesDoNotKeepACheckpointFromFitting(t *testing.T) {
	f := newCopyFixture(t)
	f.isSpaceLow.Store(true)
	write := makePut("key", "value")
	requireNoError(t, errors.Join(f.Write(write), f.Sync()))
	if err := f.Checkpoint(); !errors.Is(err, syscall.ENOSPC) {
		t.Fatalf("the first Checkpoint returns %v, expected ENOSPC", err)
	}
	requireNoError(t, f.Checkpoint())
	at, err := f.state.FindLocation(write.Position)
	requireNoError(t, err)
	f.requireSecondCopy(t, at)
}

// A rebuild ingests the repacked write in a record that is too large to have a copy for its size alone.
func TestSalvagedWriteKeepsItsSecondCopy(t *testing.T) {
	f := newSectorFixture(t)
	f.put(100)
	f.receive(20 << 10)
	requireNoError(t, errors.Join(f.store.Sync(), f.store.Checkpoint()))
	f.store.close()
	requireNoError(t, f.disk.RemoveAll("/data/index"))
	f.store.open()
	requireNoError(t, f.store.AcknowledgeRebuild())
	at, err := f.store.state.FindLocation(1)
	if requireNoError(t, err); at.Size < 20<<10 {
		t.Fatalf("the record of the write has %d bytes, expected that it includes the received block", at.Size)
	}
	path := f.store.files.GetPath(at.File)
	content, err := fileutil.ReadFile(f.disk, path)
	requireNoError(t, err)
	content[at.Offset+int64(at.Size)-1] ^= 1
	f.requireNothingLost(f.openChanged(path, content), "a flipped bit in the salvaged record")
}
