package store

import (
	"errors"
	"strings"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

func TestLossOfTheLastWritesAfterAKillIsReported(t *testing.T) {
	for name, test := range map[string]struct {
		damage    func(f *sectorFixture, path string, last mergelog.Location) error
		lostCount uint64
	}{
		"missing segment": {func(f *sectorFixture, path string, _ mergelog.Location) error { return f.disk.Remove(path) }, 3},
		"zeroed copies": {func(f *sectorFixture, path string, last mergelog.Location) error {
			content, err := fileutil.ReadFile(f.disk, path)
			requireNoError(f.t, err)
			clear(content[last.Offset:][:last.Size])
			clear(content[last.CopyOffset:][:last.Size])
			return fileutil.WriteFile(f.disk, path, content)
		}, 1},
	} {
		t.Run(name, func(t *testing.T) {
			f, _ := newSwitchedFixture(t)
			f.put(10, 10, 10)
			last, err := f.store.findLocation(3)
			requireNoError(t, err)
			f.disk = cloneDurably(t, f.disk)
			requireNoError(t, test.damage(f, f.store.files.GetPath(last.File), last))
			s := openTestStore(t, makeTestOptions(f.disk, 1000))
			if !s.HasOrphans() || !s.IsRebuilt() {
				t.Fatalf("HasOrphans = %t and IsRebuilt = %t, expected both, so that the node recovers", s.HasOrphans(), s.IsRebuilt())
			}
			requireNoError(t, errors.Join(s.AcknowledgeRebuild(Setting{Name: "any"}), s.CarryOrphans(false)))
			if s.reopen(); s.GetLoss().LostCount != test.lostCount || s.HasOrphans() || s.IsRebuilt() {
				t.Fatalf("loss = %+v, HasOrphans = %t and IsRebuilt = %t, expected %d lost blocks and neither", s.GetLoss(), s.HasOrphans(), s.IsRebuilt(), test.lostCount)
			}
		})
	}
}

func TestWriteFailsOnlyIfNoLastWriteFileCanBeSaved(t *testing.T) {
	f, disk := newSwitchedFixture(t)
	disk.injectError(errorfs.OpFileWriteAt, "LASTWRITE", syscall.EIO)
	f.put(10)
	disk.failIf(func(operation errorfs.Op) bool {
		return operation.Path == "/data/LASTWRITE" || operation.Path == "/data/LASTWRITE.tmp"
	})
	if err := f.store.Write(makePut("key", "value")); !errors.Is(err, ErrStorage) {
		t.Fatalf("Write = %v, expected ErrStorage", err)
	}
	disk.intercept.Store(nil)
	requireNoError(t, f.store.Write(makePut("key", "value")))
}

func TestLossOfTheLastWritesOfSeveralWritersIsReported(t *testing.T) {
	const writerCount = 10
	f, _ := newSwitchedFixture(t)
	for range writerCount {
		f.store.hasClockJumped.Store(true)
		f.put(10, 10)
	}
	last, err := f.store.findLocation(2 * writerCount)
	requireNoError(t, err)
	f.disk = cloneDurably(t, f.disk)
	requireNoError(t, f.disk.Remove(f.store.files.GetPath(last.File)))
	s := openTestStore(t, makeTestOptions(f.disk, 1000))
	requireNoError(t, errors.Join(s.AcknowledgeRebuild(Setting{Name: "any"}), s.CarryOrphans(false)))
	if s.GetLoss().LostCount != 2*writerCount {
		t.Fatalf("loss = %+v, expected %d lost blocks", s.GetLoss(), 2*writerCount)
	}
}

func TestFirstWriteNeedsNoSpaceForTheLastWriteFile(t *testing.T) {
	memory := vfs.NewMem()
	disk := newSwitchedDisk(memory)
	s := openTestStore(t, makeTestOptions(disk, 1000))
	_, err := s.Ingest(buildPack(t, newHistory(t).blocks), nil, testTime)
	requireNoError(t, err)
	disk.failIf(func(operation errorfs.Op) bool {
		if !strings.Contains(operation.Path, "LASTWRITE") {
			return false
		}
		info, err := memory.Stat(operation.Path)
		return err != nil || operation.Offset >= info.Size()
	})
	deletion := makePut("key", "")
	deletion.Operations[0] = Operation{Key: []byte("key"), Deleted: true}
	requireNoError(t, s.Write(deletion))
}

func TestWriteWithoutSpaceForItsLastWriteSectorIsNotSaved(t *testing.T) {
	f, disk := newSwitchedFixture(t)
	for range sectorFileBytes/fileSectorBytes + 1 {
		f.store.hasClockJumped.Store(true)
		f.put(10)
	}
	info, err := f.disk.Stat("/data/LASTWRITE")
	requireNoError(t, err)
	disk.failIf(func(operation errorfs.Op) bool {
		return strings.Contains(operation.Path, "LASTWRITE") && (operation.Kind == errorfs.OpCreate || operation.Offset >= info.Size())
	})
	f.store.hasClockJumped.Store(true)
	if err := f.store.Write(makePut("refused", "value")); !errors.Is(err, ErrDiskFull) {
		t.Fatalf("Write = %v, expected ErrDiskFull", err)
	}
	f.store.requireVersionCount("refused", 0)
	if size := len(f.store.lastWrite.content); int64(size) != info.Size() {
		t.Fatalf("the next save would write %d bytes, expected the %d allocated ones", size, info.Size())
	}
	disk.intercept.Store(nil)
	requireNoError(t, f.store.Write(makePut("later", "value")))
	f.store.reopen()
	f.store.requireVersionCount("refused", 0)
	f.store.requireVersionCount("later", 1)
}

func TestWriteOfASecondWriterNeedsNoSpaceForItsLastWriteSector(t *testing.T) {
	f, disk := newSwitchedFixture(t)
	f.store.hasClockJumped.Store(true)
	f.put(10)
	disk.failIf(func(operation errorfs.Op) bool {
		return strings.Contains(operation.Path, "LASTWRITE") && (operation.Kind == errorfs.OpCreate || operation.Offset >= sectorFileBytes)
	})
	defer disk.intercept.Store(nil)
	f.store.hasClockJumped.Store(true)
	requireNoError(t, f.store.Write(makePut("second", "value")))
	f.store.requireVersionCount("second", 1)
}
