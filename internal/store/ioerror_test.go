package store

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// newSwitchedFixture returns a fixture whose store runs on the returned disk.
func newSwitchedFixture(t *testing.T) (*sectorFixture, *switchedDisk) {
	f := newSectorFixture(t)
	disk := newSwitchedDisk(f.disk)
	f.store.options.FS, f.store.options.MemtableEntries = disk, 100_000
	f.store.reopen()
	return f, disk
}

// injectError makes the operations of kind return err for each path that contains pathPart.
func (d *switchedDisk) injectError(kind errorfs.OpKind, pathPart string, err error) {
	d.intercept.Store(new(func(operation errorfs.Op) error {
		if operation.Kind == kind && strings.Contains(operation.Path, pathPart) {
			return err
		}
		return nil
	}))
}

func (s *testStore) rebuildIndex() error {
	return s.Rebuild(s.t.Context(), func(rebuilt *Store) error {
		s.Store = rebuilt
		return nil
	})
}

func (s *testStore) requireVersionCount(key string, expected int) {
	s.t.Helper()
	if live, err := s.FindVersions([]byte(key)); err != nil || len(live) != expected {
		s.t.Fatalf("key %q has %d versions and the error %v, expected %d versions", key, len(live), err, expected)
	}
}

func TestRebuildResumesAfterAReadOutage(t *testing.T) {
	f, disk := newSwitchedFixture(t)
	f.put(100, 100)
	disk.injectError(errorfs.OpFileReadAt, "/data", syscall.EIO)
	if f.store.rebuildIndex() == nil {
		t.Fatal("Rebuild succeeded while every read failed")
	}
	disk.intercept.Store(nil)
	requireNoError(t, f.store.rebuildIndex())
	f.store.requireStored(f.history, makeSet(f.history.blocks))
}

func TestStartRetriesFailedReads(t *testing.T) {
	f, disk := newSwitchedFixture(t)
	f.put(100)
	f.store.close()
	var readCount atomic.Int64
	disk.intercept.Store(new(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt && strings.HasSuffix(operation.Path, ".log") && readCount.Add(1) <= 9 {
			return syscall.EIO
		}
		return nil
	}))
	f.store.options.Manual = false
	f.store.open()
	f.requireNothingLost(f.store, "9 failed reads")
}

func TestRebuildKeepsAnUnreadableFileUntilItIsReadable(t *testing.T) {
	f, disk := newSwitchedFixture(t)
	f.put(100, 100)
	disk.injectError(errorfs.OpFileReadAt, secondSegmentPath, syscall.EIO)
	requireNoError(t, f.store.rebuildIndex())
	f.store.carry()
	f.store.requireRetiredFiles(true)
	disk.intercept.Store(nil)
	f.store.reopen()
	f.store.carry()
	f.store.requireStored(f.history, makeSet(f.history.blocks))
	if f.store.requireRetiredFiles(false); f.store.View().Replication.UnreplicatedCount < 2 {
		t.Fatalf("UnreplicatedCount = %d, expected both writes", f.store.View().Replication.UnreplicatedCount)
	}
}

func TestOpenFileLimitIsNotDamage(t *testing.T) {
	f, disk := newSwitchedFixture(t)
	disk.injectError(errorfs.OpOpen, "/data/log", syscall.EMFILE)
	if _, _, err := f.store.log.ReadUncached(0, mergelog.DecodeValues); !errors.Is(err, syscall.EMFILE) || f.store.CountDamaged() > 0 {
		t.Fatalf("ReadUncached = %v with %d damaged blocks, expected EMFILE and 0", err, f.store.CountDamaged())
	}
}

func TestRebuildDoesNotReviveAWriteWhoseFsyncFailed(t *testing.T) {
	f, disk := newSwitchedFixture(t)
	f.put(100)
	disk.injectError(errorfs.OpFileSyncData, "/data/log", syscall.EIO)
	if err := f.store.Write(makePut("failed", "value")); !errors.Is(err, ErrStorage) {
		t.Fatalf("Write = %v, expected ErrStorage", err)
	}
	disk.intercept.Store(nil)
	f.put(100)
	requireNoError(t, f.store.rebuildIndex())
	f.store.requireVersionCount("failed", 0)
	f.store.requireStored(f.history, makeSet(f.history.blocks))
}

// writebackFS applies each later write of the file at path to durable too. Like Linux, it does not write the pages of a failed fsync again.
type writebackFS struct {
	vfs.FS
	path    string
	durable []byte
}

type writebackFile struct {
	vfs.File
	durable []byte
}

func (w *writebackFS) OpenReadWrite(path string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := w.FS.OpenReadWrite(path, category, options...)
	if err == nil && path == w.path {
		file = writebackFile{file, w.durable}
	}
	return file, err
}

func (w writebackFile) WriteAt(data []byte, offset int64) (int, error) {
	copy(w.durable[offset:], data)
	return w.File.WriteAt(data, offset)
}

func TestStartRewritesTheRecordsOfAFailedFsync(t *testing.T) {
	f := newSectorFixture(t)
	path := f.listFiles("/data/log")[0]
	durable, err := fileutil.ReadFile(f.disk, path)
	requireNoError(t, err)
	f.receive(1000)
	f.receive(20 << 10)
	cached, err := fileutil.ReadFile(f.disk, path)
	requireNoError(t, err)
	durable = append(durable, make([]byte, len(cached)-len(durable))...)
	f.requireNothingLost(openTestStore(t, makeTestOptions(&writebackFS{cloneDurably(t, f.disk), path, durable}, 1000)), "a restart")
	f.requireNothingLost(f.openChanged(path, durable), "a reboot after that restart")
}

// writeAboveDestroyedBlock leaves a closed store with writes of the keys 0 to writeCount-1, whose ancestor is destroyed.
func (f *sectorFixture) writeAboveDestroyedBlock(writeCount int) {
	f.put(100)
	var writes []*Write
	for i := range writeCount {
		writes = append(writes, makePut(fmt.Sprint(i), "value"))
	}
	requireNoError(f.t, f.store.Write(writes...))
	f.store.close()
	f.destroyEverywhere(f.history.blocks[1].Operations[0].Value[:32], 0)
}

func TestRenamedDeviceReissuesItsWrites(t *testing.T) {
	f := newSectorFixture(t)
	f.writeAboveDestroyedBlock(2)
	f.store.options.Author = "renamed"
	f.store.open()
	f.store.carry()
	f.store.requireVersionCount("1", 1)
	if loss, expected := f.store.GetLoss(), (Loss{LostCount: 1, ReissuedCount: 2}); loss != expected {
		t.Fatalf("loss = %+v, expected %+v", loss, expected)
	}
}

func TestMissingLastSegmentIsRestoredFromTheJournal(t *testing.T) {
	f, _ := newSwitchedFixture(t)
	f.put(10, 10, 10)
	f.store.close()
	requireNoError(t, f.disk.Remove(f.listFiles("/data/log")[1]))
	f.store.open()
	if !f.store.IsRebuilt() {
		t.Fatal("IsRebuilt is false, although the segment may have had received blocks too")
	}
	requireNoError(t, f.store.AcknowledgeRebuild())
	f.requireNothingLost(f.store, "a missing segment")
}

func TestMissingPackFileIsRestoredFromItsCopy(t *testing.T) {
	f := newSectorFixture(t)
	requireNoError(t, f.store.Checkpoint())
	f.put(2000)
	requireNoError(t, f.store.Checkpoint())
	at, err := f.store.findLocation(1)
	requireNoError(t, errors.Join(err, f.disk.Remove(f.store.files.GetPath(at.File))))
	f.requireNothingLost(f.store, "a missing pack file")
	requireNoError(t, f.disk.RemoveAll("/data/journal"))
	f.requireNothingLost(f.store, "a missing journal")
}

func TestDamagedMetadataDoesNotPreventAStart(t *testing.T) {
	f, disk := newSwitchedFixture(t)
	f.put(100)
	requireNoError(t, f.store.recordLoss(Loss{LostCount: 1}))
	for _, text := range []string{"", "dagov store 3\n", string(make([]byte, 14))} {
		f.requireNothingLost(f.openChanged("/data/FORMAT", []byte(text)), fmt.Sprintf("the format %q", text))
	}
	for _, name := range []string{"FORMAT", "LOSS", "OUTBOX", "CATALOG"} {
		disk.injectError(errorfs.OpFileRead, name, syscall.EIO)
		f.store.reopen()
		f.store.requireStored(f.history, makeSet(f.history.blocks))
	}
}

func TestTruncatedTableRequestsARebuild(t *testing.T) {
	f := newSectorFixture(t)
	f.store.options.FS, f.store.options.Directory, f.store.options.CacheBytes = fileutil.Disk, t.TempDir(), 1
	s := f.store
	s.reopen()
	s.deliver(generateChain(t, 50, 100).blocks, 50)
	requireNoError(t, s.flushToIndex())
	s.requireVerified() // It opens every table.
	paths, err := filepath.Glob(filepath.Join(s.options.Directory, "index", "*.sst"))
	requireNoError(t, err)
	for _, path := range paths {
		requireNoError(t, os.Truncate(path, 1))
	}
	if _, err := s.Verify(t.Context()); !s.HasDamagedIndex() {
		t.Fatalf("HasDamagedIndex = false after Verify returned %v", err)
	}
}
