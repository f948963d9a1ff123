package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"path"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/norvane/dagkv/internal/fileutil"
)

// badPageFS fails the reads of bad pages, also through a hard link. Like Linux, it also fails a write of part of such a page.
type badPageFS struct {
	vfs.FS
	// pages has keys of the type filePage.
	pages sync.Map
}

type filePage struct {
	name  string
	index int64
}

type badPageFile struct {
	vfs.File
	disk *badPageFS
	name string
	// readOffset is the offset of the next Read.
	readOffset int64
}

func (d *badPageFS) addBadPage(filePath string, offset int64) {
	d.pages.Store(filePage{path.Base(filePath), offset / fileutil.PageBytes}, true)
}

func (d *badPageFS) wrapFile(filePath string, file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &badPageFile{File: file, disk: d, name: path.Base(filePath)}, nil
}

func (d *badPageFS) Create(filePath string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := d.FS.Create(filePath, category)
	return d.wrapFile(filePath, file, err)
}

func (d *badPageFS) Open(filePath string, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.Open(filePath, options...)
	return d.wrapFile(filePath, file, err)
}

func (d *badPageFS) OpenReadWrite(filePath string, category vfs.DiskWriteCategory, options ...vfs.OpenOption) (vfs.File, error) {
	file, err := d.FS.OpenReadWrite(filePath, category, options...)
	return d.wrapFile(filePath, file, err)
}

// Rename replaces the file at newPath, and so its bad pages.
func (d *badPageFS) Rename(oldPath, newPath string) error {
	for page := range d.pages.Range {
		if name := page.(filePage).name; name == path.Base(newPath) && name != path.Base(oldPath) {
			d.pages.Delete(page)
		}
	}
	return d.FS.Rename(oldPath, newPath)
}

// countIntactBytes returns how many of the size bytes at offset precede the first bad page.
func (f *badPageFile) countIntactBytes(offset int64, size int) int {
	for index := offset / fileutil.PageBytes; index*fileutil.PageBytes < offset+int64(size); index++ {
		if _, isBad := f.disk.pages.Load(filePage{f.name, index}); isBad {
			return int(max(0, index*fileutil.PageBytes-offset))
		}
	}
	return size
}

func (f *badPageFile) ReadAt(buffer []byte, offset int64) (int, error) {
	count, err := f.File.ReadAt(buffer[:f.countIntactBytes(offset, len(buffer))], offset)
	if err == nil && count < len(buffer) {
		err = syscall.EIO
	}
	return count, err
}

func (f *badPageFile) Read(buffer []byte) (int, error) {
	count, err := f.ReadAt(buffer, f.readOffset)
	if f.readOffset += int64(count); count > 0 {
		err = nil
	}
	return count, err
}

func (f *badPageFile) WriteAt(data []byte, offset int64) (int, error) {
	count := f.countIntactBytes(offset, len(data))
	if count == len(data) {
		return f.File.WriteAt(data, offset)
	}
	_, err := f.File.WriteAt(data[:count], offset)
	return count, errors.Join(err, syscall.EIO)
}

// newBadPageFixture returns a fixture whose store runs on the returned disk.
func newBadPageFixture(t *testing.T) (*sectorFixture, *badPageFS) {
	f := newSectorFixture(t)
	disk := &badPageFS{FS: f.disk}
	f.store.options.FS = disk
	f.store.reopen()
	return f, disk
}

// openWithBadPages opens the disk as a power loss leaves it, with a bad page at each of offsets in the file at filePath.
func (f *sectorFixture) openWithBadPages(filePath string, offsets ...int64) *testStore {
	disk := &badPageFS{FS: f.disk.CrashClone(vfs.CrashCloneCfg{})}
	for _, offset := range offsets {
		disk.addBadPage(filePath, offset)
	}
	return openTestStore(f.t, makeTestOptions(disk, 1000))
}

func (f *sectorFixture) getFileSize(filePath string) int64 {
	info, err := f.disk.Stat(filePath)
	requireNoError(f.t, err)
	return info.Size()
}

func TestOneBadPageOfTheLastSegmentCausesNoSalvage(t *testing.T) {
	f, _ := newBadPageFixture(t)
	for range 25 {
		f.put(700)
		filePath := f.store.files.GetPath(f.store.writer.ID())
		for offset := int64(0); offset < f.getFileSize(filePath); offset += fileutil.PageBytes {
			s, fault := f.openWithBadPages(filePath, offset), fmt.Sprint("a bad page at offset ", offset)
			f.requireNothingLost(s, fault)
			requireNoError(t, s.Write(makePut("next", "value")))
			if s.reopen(); s.isSalvaged() {
				t.Fatalf("%s causes a salvage at the second start", fault)
			}
			s.requireVersionCount("next", 1)
			s.close()
		}
	}
}

// The last record is from a peer, so LASTWRITE does not name it. It has a copy in the current extent, or in a new one, or is sealed.
func TestBadPagesNeverHideAVisibleRecord(t *testing.T) {
	for name, valueSize := range map[string]int{"copy": 10, "extent": 6000, "seal": 20 << 10} {
		t.Run(name, func(t *testing.T) {
			f, _ := newBadPageFixture(t)
			f.receive(10)
			filePath, recordOffset := f.store.files.GetPath(f.store.writer.ID()), f.store.writer.Offset()
			f.receive(valueSize)
			requireNoError(t, f.store.Sync())
			for offset := int64(0); offset < f.getFileSize(filePath); offset += fileutil.PageBytes {
				s := f.openWithBadPages(filePath, recordOffset, offset)
				if !s.isSalvaged() && s.View().End != f.store.View().End {
					t.Fatalf("bad pages at offsets %d and %d leave %d of %d blocks without a salvage", recordOffset, offset, s.View().End, f.store.View().End)
				}
				s.close()
			}
		})
	}
}

func TestWritesContinueAfterABadPageAtTheEndOfTheLog(t *testing.T) {
	for _, name := range []string{"record", "copy"} {
		t.Run(name, func(t *testing.T) {
			f, disk := newBadPageFixture(t)
			f.put(10, 10)
			f.receive(10)
			at, err := f.store.findLocation(3)
			requireNoError(t, err)
			disk.addBadPage(at.File.GetName(), map[string]int64{"record": at.Offset, "copy": at.CopyOffset}[name])
			if err := f.store.Write(makePut("failed", "value")); !errors.Is(err, ErrStorage) {
				t.Fatalf("Write = %v, expected ErrStorage", err)
			}
			f.requireNothingLost(f.openWithBadPages(""), "a power loss after the failed write")
			f.put(10, 10)
			f.store.settle()
			f.requireNothingLost(f.store, "a failed write")
			f.store.reopen()
			f.requireNothingLost(f.store, "a restart")
			disk.pages.Clear()
			requireNoError(t, f.store.rebuildIndex())
			f.store.requireVersionCount("failed", 0)
			f.store.requireStored(f.history, makeSet(f.history.blocks))
		})
	}
}

// If the start of the failed record is readable, only the header of the next segment proves that it was never visible.
func TestWriteIntoABadPageCausesNoSalvageAtTheNextStart(t *testing.T) {
	for putCount := 1; putCount <= 25; putCount++ {
		t.Run(fmt.Sprint(putCount), func(t *testing.T) {
			f, disk := newBadPageFixture(t)
			f.put(700)
			f.store.writer.LimitPreallocation(256 << 10) // With the limit of a small disk, a new extent precedes each page of records.
			f.put(slices.Repeat([]int{700}, putCount)...)
			name, badOffset := f.store.writer.ID().GetName(), f.store.writer.Offset()+700
			disk.addBadPage(name, badOffset)
			if err := f.store.Write(makePut("failed", string(f.drawValue(700)))); !errors.Is(err, ErrStorage) {
				t.Fatalf("Write = %v, expected ErrStorage", err)
			}
			f.requireNothingLost(f.openWithBadPages(name, badOffset), "a power loss after the failed write")
		})
	}
}

func TestFailingWritesStartOnlyOneSegment(t *testing.T) {
	f, disk := newSwitchedFixture(t)
	f.put(10)
	fileCount := len(f.listFiles("/data/log"))
	disk.injectError(errorfs.OpFileWriteAt, "/data/log", syscall.EIO)
	for range 5 {
		if err := f.store.Write(makePut("failed", "value")); !errors.Is(err, ErrStorage) {
			t.Fatalf("Write = %v, expected ErrStorage", err)
		}
	}
	if paths := f.listFiles("/data/log"); len(paths) != fileCount+1 {
		t.Fatalf("the log has the files %v, expected %d files", paths, fileCount+1)
	}
	disk.intercept.Store(nil)
	f.put(10)
	f.store.settle()
	f.requireNothingLost(f.store, "failed writes")
}

func (f *sectorFixture) restoreBackup(s *testStore) *testStore {
	backup, err := s.StartCheckedBackup(f.t.Context())
	requireNoError(f.t, err)
	var content bytes.Buffer
	disk := vfs.NewMem()
	requireNoError(f.t, errors.Join(backup.WriteArchive(&content), backup.Close(), Restore(disk, "/data", &content)))
	return openTestStore(f.t, makeTestOptions(disk, 1000))
}

// The writes are in a pack file with a copy file, which a backup omits, in a closed segment, and in the open one.
func TestBackupWithOneBadPageIsComplete(t *testing.T) {
	f, _ := newBadPageFixture(t)
	f.separateGenesis()
	f.put(10, 700, 6000, 10)
	requireNoError(t, f.store.Checkpoint())
	f.put(700, 5000)
	f.store.reopen()
	f.put(10, 3000, 700)
	for _, filePath := range f.listFiles("/data/log", "/data/journal")[1:] {
		for offset := int64(0); offset < f.getFileSize(filePath); offset += fileutil.PageBytes {
			s, fault := f.openWithBadPages(filePath, offset), fmt.Sprintf("a bad page at offset %d of %s", offset, filePath)
			restored := f.restoreBackup(s)
			f.requireNothingLost(restored, fault)
			s.close()
			restored.close()
		}
	}
}

func TestBackupOmitsABadPageOnlyAfterItsRepair(t *testing.T) {
	f, disk := newBadPageFixture(t)
	f.receive(20 << 10)
	requireNoError(t, f.store.Checkpoint())
	at, err := f.store.findLocation(1)
	requireNoError(t, err)
	disk.addBadPage(at.File.GetName(), at.Offset+10_000)
	if _, err := f.store.StartCheckedBackup(t.Context()); !errors.Is(err, ErrDamaged) {
		t.Fatalf("StartCheckedBackup = %v, expected ErrDamaged", err)
	}
	f.store.repairFrom(f.history)
	f.store.settle()
	f.requireNothingLost(f.restoreBackup(f.store), "a repaired record")
}

func TestBackupFailsIfAPageBecomesBadAfterItsCheck(t *testing.T) {
	f, disk := newBadPageFixture(t)
	f.put(20 << 10)
	requireNoError(t, f.store.Checkpoint())
	at, err := f.store.findLocation(1)
	requireNoError(t, err)
	disk.addBadPage(at.File.GetName(), at.Offset+5000)
	backup, err := f.store.StartCheckedBackup(t.Context())
	requireNoError(t, err)
	disk.addBadPage(at.File.GetName(), at.Offset+15_000)
	if err := backup.WriteArchive(io.Discard); !fileutil.IsUnreadable(err) {
		t.Fatalf("WriteArchive = %v, expected EIO", err)
	}
}

func TestLogOfARetirementOmitsTheDetailCarrier(t *testing.T) {
	f, _ := newPrunedFixture(t)
	f.store.close()
	var output bytes.Buffer
	f.store.options.Logger = slog.New(slog.NewTextHandler(&output, nil))
	f.flipTables()
	if f.store.open(); !f.store.IsRebuilt() || strings.Contains(output.String(), "detail carrier") || strings.Contains(output.String(), ".go:") {
		t.Errorf("IsRebuilt = %t with the log %q, expected true, and neither a detail carrier nor a stack trace", f.store.IsRebuilt(), output.String())
	}
}
