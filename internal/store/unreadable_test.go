package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/store/layout"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// injectReadErrors fails each read for which isBad reports true. It leaves the format file readable, as the page cache does.
func (d *switchedDisk) injectReadErrors(isBad func(path string, offset int64) bool) {
	d.intercept.Store(new(func(operation errorfs.Op) error {
		isRead := operation.Kind == errorfs.OpFileReadAt || operation.Kind == errorfs.OpFileRead
		if isRead && !strings.HasSuffix(operation.Path, "FORMAT") && isBad(operation.Path, operation.Offset) {
			return syscall.EIO
		}
		return nil
	}))
}

// secondSegmentPath has the writes of a switched fixture.
const secondSegmentPath = "/data/log/0000000001.log"

// retireWithoutJournal opens the successor of a store that has lost its index and its journal's segments, and whose reads fail at the blocks at positions.
func (d *switchedDisk) retireWithoutJournal(s *testStore, positions ...uint64) {
	s.t.Helper()
	isBad := make(map[int64]bool)
	for _, position := range positions {
		at, err := s.findLocation(position)
		requireNoError(s.t, err)
		isBad[at.Offset], isBad[at.CopyOffset] = true, true
	}
	s.close()
	requireNoError(s.t, errors.Join(d.RemoveAll("/data/journal"), d.RemoveAll("/data/index")))
	d.injectReadErrors(func(path string, offset int64) bool { return path == secondSegmentPath && isBad[offset] })
	s.open()
}

// carry does what the syncer does after a catch-up. Each call is late enough to read the unreadable files again.
func (s *testStore) carry() {
	s.t.Helper()
	requireNoError(s.t, s.tryCarry())
}

func (s *testStore) tryCarry() error {
	if s.IsRebuilt() {
		if err := s.AcknowledgeRebuild(); err != nil {
			return err
		}
	}
	s.carryCount++
	return s.CarryRetired(context.Background(), testTime.Add(time.Duration(s.carryCount)*time.Hour))
}

func (s *testStore) requireRetiredFiles(expected bool) {
	s.t.Helper()
	if hasLog, err := s.directory.Contains(layout.LogDirectoryName); err != nil || s.retired.IsEmpty() == expected || hasLog != expected {
		s.t.Fatalf("IsEmpty = %t, and the first log exists: %t, %v, expected retired files: %t", s.retired.IsEmpty(), hasLog, err, expected)
	}
}

func TestReadOutageIsDetectedWithACachedFormatFile(t *testing.T) {
	f, disk := newSwitchedFixture(t)
	for range 2 {
		f.put(100)
		f.store.reopen()
	}
	disk.injectReadErrors(func(string, int64) bool { return true })
	if _, _, err := f.store.log.ReadUncached(1, mergelog.DecodeValues); !errors.Is(err, fileutil.ErrReadOutage) || f.store.CountDamaged() > 0 {
		t.Fatalf("ReadUncached = %v with %d damaged blocks, expected ErrReadOutage and 0", err, f.store.CountDamaged())
	}
}

func TestLostWritesReturnOnceTheirFileIsReadable(t *testing.T) {
	f, disk := newSwitchedFixture(t)
	s := f.store
	f.put(100, 100)
	disk.retireWithoutJournal(s, 1, 2)
	if s.carry(); s.GetLoss().LostCount != 2 {
		t.Fatalf("loss = %+v, expected both writes", s.GetLoss())
	}
	s.requireRetiredFiles(true)
	disk.intercept.Store(nil)
	s.reopen()
	s.carry()
	s.requireVersionCount("key1", 1)
	s.requireVersionCount("key2", 1)
	s.requireRetiredFiles(false)
}

func TestFileThatBecomesReadableRepeatsNoCarriedWrite(t *testing.T) {
	f, disk := newSwitchedFixture(t)
	s := f.store
	f.put(100, 100, 100)
	disk.retireWithoutJournal(s, 1)
	s.carry()
	if loss, expected := s.GetLoss(), (Loss{LostCount: 1, ReissuedCount: 2}); loss != expected {
		t.Fatalf("loss = %+v, expected %+v", loss, expected)
	}
	lastNumber := s.View().Replication.LastNumber
	disk.intercept.Store(nil)
	s.carry()
	for _, key := range []string{"key1", "key2", "key3"} {
		s.requireVersionCount(key, 1)
	}
	if number := s.View().Replication.LastNumber; number != lastNumber {
		t.Fatalf("the last own block has the number %d, expected %d", number, lastNumber)
	}
	s.requireRetiredFiles(false)
}

// overwriteByPeer merges a block of another device that supersedes the live version of key.
func (s *testStore) overwriteByPeer(key string) {
	live, err := s.FindVersions([]byte(key))
	requireNoError(s.t, err)
	peer := newHistory(s.t)
	s.copyLog(peer, 1)
	operation := block.Operation{Key: []byte(key), Value: []byte("peer"), Supersedes: []block.Version{live[0].Version}}
	content := block.Block{Time: live[0].Version.Time + 1, Author: []byte("peer"), Operations: []block.Operation{operation}}
	built := buildPack(s.t, []*testBlock{peer.add(s.t, content, peer.blocks[len(peer.blocks)-1].hash)})
	_, err = s.Ingest(built, nil, testTime)
	requireNoError(s.t, errors.Join(err, s.Sync()))
}

func TestLateMergeOmitsAWriteThatTheDeviceHadSuperseded(t *testing.T) {
	f, disk := newSwitchedFixture(t)
	s := f.store
	requireNoError(t, s.Write(&Write{Author: s.options.Author, Now: testTime, Operations: slices.Concat(makePut("edited", "draft").Operations, makePut("other", "value").Operations)}))
	requireNoError(t, s.Write(makePut("edited", "final")))
	disk.retireWithoutJournal(s, 1)
	s.carry()
	s.overwriteByPeer("edited")
	s.requireVersionCount("other", 0)
	disk.intercept.Store(nil)
	requireNoError(t, s.rebuildIndex())
	s.carry()
	s.requireVersionCount("other", 1)
	s.requireVersionCount("edited", 1)
}

func TestKeptFileIsNeitherCarriedNorReportedAgain(t *testing.T) {
	for _, isOwn := range []bool{false, true} {
		t.Run(fmt.Sprint("isOwn=", isOwn), func(t *testing.T) {
			f, disk := newSwitchedFixture(t)
			s := f.store
			for range 2 {
				if isOwn {
					f.put(100)
				} else {
					f.receive(100)
				}
			}
			disk.retireWithoutJournal(s, 1)
			if s.carry(); s.GetLoss().LostCount == 0 {
				t.Fatal("LostCount = 0 without the first block")
			}
			s.requireVersionCount("key2", 1)
			requireNoError(t, s.AcknowledgeLoss())
			end := s.View().End
			for _, step := range []func(){func() {}, s.reopen, func() { requireNoError(t, s.rebuildIndex()) }} {
				step()
				if s.carry(); s.GetLoss() != (Loss{}) || s.View().End != end {
					t.Fatalf("loss = %+v with %d blocks, expected none with %d", s.GetLoss(), s.View().End, end)
				}
			}
		})
	}
}

func TestFailedOpenInAReadOutageIsNoDamage(t *testing.T) {
	f, disk := newSwitchedFixture(t)
	f.put(100)
	disk.injectError(errorfs.OpOpen, "/data", syscall.EIO)
	if _, _, err := f.store.log.ReadUncached(1, mergelog.DecodeValues); !errors.Is(err, fileutil.ErrReadOutage) || f.store.CountDamaged() > 0 {
		t.Fatalf("ReadUncached = %v with %d damaged blocks, expected ErrReadOutage and 0", err, f.store.CountDamaged())
	}
	disk.intercept.Store(nil)
}

func TestStartFailsIfARecordFileCannotBeOpened(t *testing.T) {
	for _, name := range []string{layout.FleetFileName} {
		t.Run(name, func(t *testing.T) {
			f, disk := newSwitchedFixture(t)
			requireNoError(t, f.store.writeRecordFile(name, []byte("record")))
			f.store.close()
			disk.injectError(errorfs.OpOpen, name, syscall.ENOMEM)
			if _, err := Open(f.store.options); !errors.Is(err, syscall.ENOMEM) {
				t.Fatalf("Open = %v, expected ENOMEM", err)
			}
			disk.intercept.Store(nil)
			f.store.open()
			disk.injectError(errorfs.OpOpen, name, syscall.EIO)
			if record := f.store.readRecordFile(name); string(record) != "record" {
				t.Fatalf("record = %q, expected %q", record, "record")
			}
		})
	}
}

func TestReadOutageKeepsALaterFormat(t *testing.T) {
	f, disk := newSwitchedFixture(t)
	f.store.close()
	const laterFormat = "dagkv store 9\n"
	requireNoError(t, fileutil.WriteFile(f.disk, "/data/FORMAT", []byte(laterFormat)))
	disk.intercept.Store(new(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileReadAt || operation.Kind == errorfs.OpFileRead {
			return syscall.EIO
		}
		return nil
	}))
	if _, err := Open(f.store.options); !errors.Is(err, fileutil.ErrReadOutage) {
		t.Errorf("Open = %v, expected ErrReadOutage", err)
	}
	if text, err := fileutil.ReadFile(f.disk, "/data/FORMAT"); string(text) != laterFormat {
		t.Fatalf("FORMAT = %q, %v, expected %q", text, err, laterFormat)
	}
}

func TestIncompleteErasureOfAKeptFileSurvivesARestart(t *testing.T) {
	f, disk := newSwitchedFixture(t)
	s := f.store
	f.put(100, 100)
	disk.retireWithoutJournal(s, 1)
	s.carry()
	if s.reopen(); s.RetryErasure() {
		t.Fatal("RetryErasure = true after a restart, expected false")
	}
	disk.intercept.Store(nil)
	s.carry()
	if s.reopen(); !s.RetryErasure() {
		t.Fatal("RetryErasure = false after the removal of the kept file, expected true")
	}
}

// The journal carries a run once, so it does not carry a block that was unreadable then.
func TestWriteWithoutAnAncestorReturnsOnceItsFilesAreReadable(t *testing.T) {
	f, disk := newSwitchedFixture(t)
	s := f.store
	f.separateGenesis()
	f.receive(100)
	requireNoError(t, errors.Join(s.Sync(), s.Checkpoint()))
	f.put(100)
	s.close()
	requireNoError(t, errors.Join(disk.RemoveAll("/data/index"), disk.Remove("/data/log/0000000001.pack")))
	disk.injectReadErrors(func(path string, _ int64) bool {
		return path == "/data/log/0000000002.log" || strings.HasPrefix(path, "/data/journal/0000000001")
	})
	s.open()
	s.carry()
	s.requireVersionCount("key2", 0)
	disk.intercept.Store(nil)
	s.reopen()
	s.carry()
	s.requireVersionCount("key2", 1)
	s.requireRetiredFiles(false)
}

func TestBadFirstPagesAreNoReadOutage(t *testing.T) {
	f, disk := newSwitchedFixture(t)
	for range 2 {
		f.put(100)
		f.store.reopen()
	}
	// Both copies of the record are in one bad file. The other files have a bad first page only.
	disk.injectReadErrors(func(path string, offset int64) bool {
		return offset < fileutil.PageBytes || path == "/data/log/0000000001.log"
	})
	if _, _, err := f.store.log.ReadUncached(1, mergelog.DecodeValues); err == nil || f.store.CountDamaged() == 0 {
		t.Fatalf("ReadUncached = %v with %d damaged blocks, expected a record in a bad page", err, f.store.CountDamaged())
	}
}
