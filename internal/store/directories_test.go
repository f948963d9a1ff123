package store

import (
	"errors"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/store/layout"
	"github.com/norvane/dagkv/internal/store/recovery"
)

// failDirectory makes every operation on and below directory fail, as with a bad sector in its entries.
func (d *switchedDisk) failDirectory(directory string) {
	d.intercept.Store(new(func(operation errorfs.Op) error {
		if operation.Path == directory || strings.HasPrefix(operation.Path, directory+"/") {
			return syscall.EIO
		}
		return nil
	}))
}

func (f *sectorFixture) requireNoReplacement() {
	f.t.Helper()
	if names := strings.Join(f.listFiles("/data"), " "); strings.Contains(names, recovery.ReplacedSuffix) {
		f.t.Fatalf("the entries are %s, expected no replaced directory", names)
	}
}

func TestStartReplacesAnUnreadableDirectory(t *testing.T) {
	t.Parallel()
	for _, name := range []string{layout.IndexDirectoryName, layout.LogDirectoryName, layout.ValueDirectoryName, layout.BackupDirectoryName} {
		t.Run(name, func(t *testing.T) {
			f, disk := newSwitchedFixture(t)
			f.put(100, 100)
			requireNoError(t, f.store.flushToIndex())
			f.store.close()
			disk.failDirectory("/data/" + name)
			f.store.open()
			f.store.deliver(f.history.blocks[:1], 1)
			f.store.carry()
			for _, step := range []func(){
				f.store.reopen,
				func() { requireNoError(t, f.store.rebuildIndex()) },
				func() { disk.intercept.Store(nil); f.store.reopen() },
			} {
				f.put(100)
				requireNoError(t, f.store.flushToIndex())
				backup, err := f.store.StartBackup()
				requireNoError(t, err)
				requireNoError(t, backup.Close())
				step()
				f.store.carry()
				f.store.requireStored(f.history, makeSet(f.history.blocks))
			}
			if paths := f.listFiles("/data/" + name); len(paths) > 0 {
				t.Errorf("the files %v remain, although they are readable again", paths)
			}
		})
	}
}

func TestReadOutageReplacesNoDirectory(t *testing.T) {
	f, disk := newSwitchedFixture(t)
	disk.intercept.Store(new(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpList || operation.Kind == errorfs.OpFileReadAt {
			return syscall.EIO
		}
		return nil
	}))
	if _, err := f.store.OpenDisposableDirectory("partial"); !errors.Is(err, fileutil.ErrReadOutage) {
		t.Errorf("OpenDisposableDirectory = %v, expected ErrReadOutage", err)
	}
	disk.intercept.Store(nil)
	f.requireNoReplacement()
}

func TestStartRetriesAFailedListing(t *testing.T) {
	f, disk := newSwitchedFixture(t)
	f.store.close()
	listCounts := map[string]*atomic.Int64{"/data/index": {}, "/data/partial": {}}
	disk.intercept.Store(new(func(operation errorfs.Op) error {
		if count := listCounts[operation.Path]; operation.Kind == errorfs.OpList && count != nil && count.Add(1) <= 3 {
			return syscall.EIO
		}
		return nil
	}))
	f.store.options.Manual = false
	f.store.open()
	_, err := f.store.OpenDisposableDirectory("partial")
	requireNoError(t, err)
	f.requireNoReplacement()
}

func TestUnreadableSubdirectoryReplacesItsParent(t *testing.T) {
	f, disk := newSwitchedFixture(t)
	requireNoError(t, f.disk.MkdirAll("/data/partial/blocks", 0o700))
	disk.failDirectory("/data/partial/blocks")
	if path, err := f.store.OpenDisposableDirectory("partial"); path != "/data/partial.1" || err != nil || len(f.listFiles("/data/partial")) == 0 {
		t.Errorf("OpenDisposableDirectory = %q, %v, expected /data/partial.1 and no removal", path, err)
	}
}

func TestRetainedDirectoryIsReplacedOnlyIfAllowedAndNeverRemoved(t *testing.T) {
	f, disk := newSwitchedFixture(t)
	requireNoError(t, errors.Join(f.disk.MkdirAll("/data/network", 0o700), fileutil.WriteFile(f.disk, "/data/network/file", nil)))
	disk.failDirectory("/data/network")
	if _, _, err := f.store.OpenRetainedDirectory("network", false); !errors.Is(err, ErrUnreadableDirectory) || !strings.HasSuffix(err.Error(), " /data/network.replaced") {
		t.Fatalf("OpenRetainedDirectory = %v, expected ErrUnreadableDirectory with the marker's path", err)
	}
	f.requireNoReplacement()
	for _, mayReplace := range []bool{true, false} {
		path, replacedPaths, err := f.store.OpenRetainedDirectory("network", mayReplace)
		if path != "/data/network.1" || err != nil || len(f.listFiles(replacedPaths...)) != 1 {
			t.Fatalf("OpenRetainedDirectory = %q, %q, %v, expected /data/network.1 and the earlier file", path, replacedPaths, err)
		}
		disk.intercept.Store(nil)
	}
}

func TestUnreadableInodeDoesNotRefuseARetainedDirectory(t *testing.T) {
	f, disk := newSwitchedFixture(t)
	requireNoError(t, errors.Join(f.disk.MkdirAll("/data/network", 0o700), fileutil.WriteFile(f.disk, "/data/network/file", nil)))
	disk.failDirectory("/data/network/file")
	if path, _, err := f.store.OpenRetainedDirectory("network", false); path != "/data/network" || err != nil {
		t.Fatalf("OpenRetainedDirectory = %q, %v, expected /data/network", path, err)
	}
}

func TestErasureRemovesOrReportsAReplacedDirectory(t *testing.T) {
	f, disk := newSwitchedFixture(t)
	f.put(100)
	f.store.close()
	disk.failDirectory("/data/index")
	f.store.open()
	for _, isReadable := range []bool{false, true} {
		if isReadable {
			disk.intercept.Store(nil)
		}
		f.store.carry()
		var progress Erasure
		for more := true; more; {
			var err error
			more, err = f.store.Erase(t.Context(), &progress)
			requireNoError(t, err)
		}
		if isComplete, paths := f.store.RetryErasure(), f.listFiles("/data/index"); isComplete != isReadable || isComplete && len(paths) > 0 {
			t.Fatalf("RetryErasure = %t with the files %v, expected %t", isComplete, paths, isReadable)
		}
	}
}

func TestUnreadableIndexOfAPrunedStoreIsKept(t *testing.T) {
	for _, path := range []string{"/data/index", "/data/index/CATALOG"} {
		t.Run(path, func(t *testing.T) {
			f, disk := newPrunedFixture(t)
			f.store.close()
			disk.intercept.Store(new(func(operation errorfs.Op) error {
				if strings.HasPrefix(operation.Path, path) {
					return syscall.EIO
				}
				return nil
			}))
			f.store.open()
			f.store.deliver(f.history.blocks[:1], 1)
			f.store.carry()
			disk.intercept.Store(nil)
			f.store.carry()
			f.store.requireVersionCount("key1", 1)
			f.store.requireRetiredFiles(false)
		})
	}
}

func TestErasureOfAReplacedDirectoryContinuesAfterARebuild(t *testing.T) {
	f, disk := newSwitchedFixture(t)
	requireNoError(t, errors.Join(f.disk.MkdirAll("/data/partial", 0o700), fileutil.WriteFile(f.disk, "/data/partial/file", nil)))
	disk.failDirectory("/data/partial")
	_, err := f.store.OpenDisposableDirectory("partial")
	requireNoError(t, errors.Join(err, f.store.rebuildIndex()))
	var progress Erasure
	for more := true; more; {
		more, err = f.store.Erase(t.Context(), &progress)
		requireNoError(t, err)
	}
	if requireNoError(t, errors.Join(f.store.rebuildIndex(), f.store.tryCarry())); f.store.RetryErasure() {
		t.Fatal("RetryErasure = true while /data/partial is unreadable")
	}
	disk.intercept.Store(nil)
	if isComplete, paths := f.store.RetryErasure(), f.listFiles("/data/partial"); !isComplete || len(paths) > 0 {
		t.Fatalf("RetryErasure = %t with the files %v, expected true and none", isComplete, paths)
	}
}
