package store

import (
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

// isLogOrOutbox matches the second segment of a switched fixture, and the outbox file.
func isLogOrOutbox(path string, _ int64) bool {
	return strings.Contains(path, "0000000001.log") && !strings.HasPrefix(path, "/data/log") || strings.HasSuffix(path, "OUTBOX")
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

func TestLateSalvageReissuesWritesThatWereReportedAsLost(t *testing.T) {
	f, disk := newSwitchedFixture(t)
	s := f.store
	f.put(100, 100)
	disk.injectReadErrors(isLogOrOutbox)
	requireNoError(t, s.rebuildIndex())
	requireNoError(t, errors.Join(s.CarryOrphans(false), s.RemoveOrphans(), s.Scrub(testTime)))
	if loss := s.GetLoss(); loss.LostCount != 2 {
		t.Fatalf("loss = %+v, expected the 2 blocks in the outbox of the previous store", loss)
	}
	disk.intercept.Store(nil)
	s.reopen()
	requireNoError(t, s.Scrub(testTime))
	s.requireVersionCount("key1", 1)
	s.requireVersionCount("key2", 1)
	if paths := f.listFiles("/data/unreadable"); len(paths) > 0 {
		t.Fatalf("kept files = %v, expected none", paths)
	}
}

func TestLateSalvageRepeatsNoReissuedWrite(t *testing.T) {
	f, disk := newSwitchedFixture(t)
	s := f.store
	f.put(100, 100, 100)
	at, err := s.findLocation(1)
	requireNoError(t, err)
	disk.injectReadErrors(func(path string, offset int64) bool {
		return isLogOrOutbox(path, offset) && (offset == at.Offset || offset == at.CopyOffset)
	})
	requireNoError(t, s.rebuildIndex())
	requireNoError(t, errors.Join(s.CarryOrphans(false), s.RemoveOrphans()))
	lost, err := s.rebuild.ListLostBlocks()
	requireNoError(t, err)
	for position, expected := range map[int]bool{1: true, 2: false, 3: false} {
		if dot := f.history.blocks[position].getRef().Dot; lost.Contains(dot) != expected {
			t.Fatalf("lost blocks = %v, expected Contains(%v) = %t", lost, dot, expected)
		}
	}
	disk.intercept.Store(nil)
	requireNoError(t, s.Scrub(testTime))
	if s.requireVersionCount("key1", 1); s.View().End != 4 {
		t.Fatalf("the log has %d blocks, expected 4", s.View().End)
	}
}

func TestUnreadableLogAndOutboxAreReportedAtAStart(t *testing.T) {
	f, disk := newSwitchedFixture(t)
	f.put(100)
	f.store.SaveOutbox()
	f.store.close()
	requireNoError(t, f.disk.RemoveAll("/data/index"))
	disk.injectReadErrors(isLogOrOutbox)
	if f.store.open(); f.store.GetLoss().LostCount == 0 {
		t.Fatal("LostCount = 0 although neither the log nor the outbox file was readable")
	}
}

func TestWritesInUnreadableOrphanFilesAreReissuedLater(t *testing.T) {
	f, disk := newSwitchedFixture(t)
	s := f.store
	f.writeAboveDestroyedBlock(2)
	s.open()
	disk.injectError(errorfs.OpFileReadAt, "/data/orphans", syscall.EIO)
	requireNoError(t, s.CarryOrphans(false))
	disk.intercept.Store(nil)
	requireNoError(t, s.RemoveOrphans())
	for i := range 2 {
		s.requireVersionCount(fmt.Sprint(i), 1)
	}
}

func TestLateSalvageAfterAReissueKeepsItsOrphansVisible(t *testing.T) {
	f, disk := newSwitchedFixture(t)
	s := f.store
	f.receive(100)
	s.reopen()
	f.put(100)
	s.close()
	f.destroyEverywhere(f.history.blocks[1].Operations[0].Value[:32], 0)
	requireNoError(t, errors.Join(f.disk.RemoveAll("/data/index"), f.disk.RemoveAll("/data/OUTBOX")))
	disk.injectError(errorfs.OpFileReadAt, "/data/salvage/0000000002.log", syscall.EIO)
	s.open()
	requireNoError(t, s.PutSettings(Setting{Name: reissuedSetting, Value: []byte{1}}))
	requireNoError(t, errors.Join(s.Scrub(testTime.Add(time.Hour)), s.CarryOrphans(false)))
	s.requireVersionCount("key2", 1)
}

// makeBlockUnreadable fails the reads of both instances of the block at position in the files that a rebuild salvages.
func (d *switchedDisk) makeBlockUnreadable(s *testStore, position uint64) {
	at, err := s.findLocation(position)
	requireNoError(s.t, err)
	d.injectReadErrors(func(path string, offset int64) bool {
		return isLogOrOutbox(path, offset) && (offset == at.Offset || offset == at.CopyOffset)
	})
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

func TestLateSalvageOmitsAWriteThatTheDeviceHadSuperseded(t *testing.T) {
	f, disk := newSwitchedFixture(t)
	s := f.store
	requireNoError(t, s.Write(&Write{Author: s.options.Author, Now: testTime, Operations: slices.Concat(makePut("edited", "draft").Operations, makePut("other", "value").Operations)}))
	requireNoError(t, s.Write(makePut("edited", "final")))
	disk.makeBlockUnreadable(s, 1)
	requireNoError(t, s.rebuildIndex())
	requireNoError(t, errors.Join(s.CarryOrphans(false), s.RemoveOrphans()))
	s.overwriteByPeer("edited")
	s.requireVersionCount("other", 0)
	disk.intercept.Store(nil)
	requireNoError(t, errors.Join(s.rebuildIndex(), s.Scrub(testTime)))
	s.requireVersionCount("other", 1)
	s.requireVersionCount("edited", 1)
}

func TestKeptFileIsNotReissuedAgainAfterItsWriterIsEvicted(t *testing.T) {
	for _, rebuildsIndex := range []bool{false, true} {
		t.Run(fmt.Sprint("rebuildsIndex=", rebuildsIndex), func(t *testing.T) {
			f, disk := newSwitchedFixture(t)
			s := f.store
			f.put(100, 100)
			writer := f.history.blocks[1].Dot.Writer
			disk.makeBlockUnreadable(s, 1)
			requireNoError(t, s.rebuildIndex())
			requireNoError(t, errors.Join(s.CarryOrphans(false), s.RemoveOrphans(), s.AcknowledgeLoss(), s.AcknowledgeRebuild()))
			var later []OutboxEntry
			for i := range block.Writer(20) {
				later = append(later, OutboxEntry{Last: block.Ref{Dot: block.Dot{Writer: 1<<40 + i}}, IsTruncated: true})
			}
			requireNoError(t, errors.Join(s.salvageOutbox(later), s.Checkpoint()))
			if _, found := s.View().Replication.Outbox.Find(writer); found {
				t.Fatalf("writer %x is in the outbox, expected its eviction", writer)
			}
			if s.reopen(); rebuildsIndex {
				requireNoError(t, s.rebuildIndex())
			}
			requireNoError(t, s.Scrub(testTime))
			if loss, err := s.AssessLoss(); err != nil || loss != (Loss{}) {
				t.Fatalf("AssessLoss = %+v, %v, expected no loss", loss, err)
			}
		})
	}
}

func TestReissuedCountIgnoresRepeatedOrphans(t *testing.T) {
	f, disk := newSwitchedFixture(t)
	s := f.store
	f.put(100, 100, 100)
	disk.makeBlockUnreadable(s, 1)
	requireNoError(t, s.rebuildIndex())
	requireNoError(t, errors.Join(s.Scrub(testTime), s.CarryOrphans(false)))
	if loss, expected := s.GetLoss(), (Loss{LostCount: 1, ReissuedCount: 2}); loss != expected {
		t.Fatalf("loss = %+v, expected %+v", loss, expected)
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
	for _, name := range []string{layout.FleetFileName, layout.HolesFileName} {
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
	disk.makeBlockUnreadable(s, 1)
	requireNoError(t, s.rebuildIndex())
	s.eraseUnreadable()
	if s.reopen(); s.RetryErasure() || s.GetUnerasedTime().IsZero() {
		t.Fatalf("RetryErasure = %t and GetUnerasedTime = %v after a restart, expected false and a time", s.RetryErasure(), s.GetUnerasedTime())
	}
	disk.intercept.Store(nil)
	requireNoError(t, s.Scrub(testTime))
	if s.reopen(); !s.RetryErasure() {
		t.Fatal("RetryErasure = false after the removal of the kept file, expected true")
	}
}
