package store

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/journal"
)

// confirmBelow confirms the local block at position end - 1, as the count of a peer does.
func (s *testStore) confirmBelow(end uint64, byRelay bool) {
	link, err := s.ReadLink(end - 1)
	requireNoError(s.t, err)
	var counts []journal.Count
	for _, run := range s.journal.ListRuns() {
		if run.GetWriter() == link.Dot.Writer {
			counts = append(counts, journal.MakeCount(link.Ref()))
			break
		}
		counts = append(counts, journal.MakeCount(run.Last))
	}
	_, err = s.Confirm(makeHolder(byRelay), counts)
	requireNoError(s.t, errors.Join(err, s.Sync()))
}

func makeHolder(isRelay bool) journal.Peer {
	return journal.Peer{Name: fmt.Sprint("holder-", isRelay), IsRelay: isRelay}
}

func TestConditionIgnoresAWriteThatFailed(t *testing.T) {
	var isFailing atomic.Bool
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if isFailing.Load() && operation.Kind == errorfs.OpFileWriteAt {
			return syscall.EIO
		}
		return nil
	}))
	s := openTestStore(t, makeTestOptions(disk, 1000))
	s.deliver(newHistory(t).blocks, 1)
	first, second := makePut("key", "1"), makePut("key", "2")
	second.Operations[0].Condition = func(live []Entry) bool { return len(live) == 0 }
	isFailing.Store(true)
	if err := s.Write(first, second); !errors.Is(err, ErrStorage) || !errors.Is(second.Err, ErrStorage) {
		t.Errorf("the writes returned %v and %v, expected ErrStorage for both: the key has never existed", err, second.Err)
	}
	isFailing.Store(false)
}

func TestClockJumpDrawsANewWriter(t *testing.T) {
	now, options := testTime, makeTestOptions(vfs.NewMem(), 1000)
	options.Now = func() time.Time { return now }
	s := openTestStore(t, options)
	s.deliver(newHistory(t).blocks, 1)
	writeAfter := func(step time.Duration) block.Writer {
		now = now.Add(step)
		write := makePut("key", "value")
		requireNoError(t, s.Write(write))
		return write.Dot.Writer
	}
	previous := writeAfter(0)
	if writeAfter(time.Hour) != previous {
		t.Fatal("a store that never calls ObserveClock drew a new writer")
	}
	s.ObserveClock()
	for _, step := range []time.Duration{time.Second, time.Minute, maxClockStep, -time.Minute} {
		writer := writeAfter(step)
		if isJump := step.Abs() > maxClockStep; isJump != (writer != previous) {
			t.Errorf("after a step of %v, new writer = %t, expected %t", step, writer != previous, isJump)
		}
		previous = writer
	}
	if now = now.Add(time.Minute); s.CountClockJumps() != 3 {
		t.Errorf("CountClockJumps = %d, expected 3", s.CountClockJumps())
	}
}

// destroyEverywhere flips the byte at distance from each occurrence of marker outside the index.
func (f *sectorFixture) destroyEverywhere(marker []byte, distance int) {
	for _, path := range f.listFiles("/data/log", "/data/journal") {
		content, err := fileutil.ReadFile(f.disk, path)
		requireNoError(f.t, err)
		for offset := range content {
			if bytes.HasPrefix(content[offset:], marker) {
				flipByte(f.t, f.disk, path, int64(offset+distance))
			}
		}
	}
}

// openBesideJournal opens an empty store with the journal of disk, as a recovery does, and delivers blocks.
func openBesideJournal(t *testing.T, disk vfs.FS, blocks ...*testBlock) *testStore {
	options := makeTestOptions(disk, 1000)
	options.Directory = "/empty"
	var err error
	options.Journal, err = journal.Open(disk, "/data")
	requireNoError(t, errors.Join(err, disk.RemoveAll(options.Directory)))
	s := openTestStore(t, options)
	s.deliver(blocks, 1)
	return s
}

func (s *testStore) requireJournal(unreplicatedCount uint64, loss Loss) {
	s.t.Helper()
	hasUnmerged, err := s.HasUnmergedWrites()
	missing := s.journal.ListMissing(s.View().Replication.PeerNumber)
	if count := s.View().Replication.UnreplicatedCount; hasUnmerged || err != nil || count != unreplicatedCount || s.GetLoss() != loss || missing != nil {
		s.t.Fatalf("HasUnmergedWrites = %t, %v with %d unreplicated blocks, the loss %+v and %v missing, expected false, %d, %+v and none",
			hasUnmerged, err, count, s.GetLoss(), missing, unreplicatedCount, loss)
	}
}

func TestStartTakesTheLastWritesFromTheJournal(t *testing.T) {
	for _, damage := range []string{"missing segment", "zeroed copies"} {
		t.Run(damage, func(t *testing.T) {
			f := newSectorFixture(t)
			requireNoError(t, f.store.Checkpoint())
			for range 10 {
				f.store.hasClockJumped.Store(true)
				f.put(10, 10)
			}
			last, err := f.store.findLocation(20)
			requireNoError(t, err)
			f.disk = cloneDurably(t, f.disk)
			path := f.store.files.GetPath(last.File)
			content, err := fileutil.ReadFile(f.disk, path)
			clear(content[last.Offset:][:last.Size])
			clear(content[last.CopyOffset:][:last.Size])
			if requireNoError(t, errors.Join(err, fileutil.WriteFile(f.disk, path, content))); damage == "missing segment" {
				requireNoError(t, f.disk.Remove(path))
			}
			s := openTestStore(t, makeTestOptions(f.disk, 1000))
			if s.requireJournal(20, Loss{}); s.View().Digest() != f.store.View().Digest() || !s.IsRebuilt() {
				t.Fatalf("the store has %d blocks and IsRebuilt is %t, expected %d and a recovery", s.View().End, s.IsRebuilt(), f.store.View().End)
			}
		})
	}
}

func TestStartTakesTheLastWritesFromTheLog(t *testing.T) {
	for _, isCheckpointed := range []bool{false, true} {
		t.Run(fmt.Sprint(isCheckpointed), func(t *testing.T) {
			f := newSectorFixture(t)
			f.put(10, 10)
			f.receive(100)
			if f.put(10); isCheckpointed {
				requireNoError(t, f.store.Checkpoint())
			}
			f.disk = cloneDurably(t, f.disk)
			requireNoError(t, errors.Join(f.disk.RemoveAll("/data/journal"), f.disk.RemoveAll("/data/control")))
			openTestStore(t, makeTestOptions(f.disk, 1000)).requireJournal(3, Loss{})
			s := openBesideJournal(t, f.disk, f.history.blocks[0])
			requireNoError(t, s.MergeJournal())
			s.deliver(f.history.blocks[3:4], 1)
			requireNoError(t, s.CarryJournal(false))
			s.requireJournal(3, Loss{})
		})
	}
}

func TestWritesWithoutAnAncestorAreCarriedAndDestroyedOnesReported(t *testing.T) {
	f := newSectorFixture(t)
	f.put(100)
	f.store.confirmBelow(2, true)
	f.put(100, 100, 100, 100)
	f.store.close()
	destroyed := f.history.blocks[2]
	f.destroyEverywhere(destroyed.Operations[0].Value[:32], 0)
	// The second recovery finds the carriers of the first.
	for range 2 {
		s := openBesideJournal(t, f.disk, f.history.blocks[0])
		if hasUnmerged, err := s.HasUnmergedWrites(); !hasUnmerged || err != nil {
			t.Fatalf("HasUnmergedWrites = %t, %v before the carriers", hasUnmerged, err)
		}
		requireNoError(t, errors.Join(s.CarryJournal(false), s.CarryJournal(false)))
		s.requireJournal(4, Loss{LostCount: 1, ReissuedCount: 3})
		for _, written := range f.history.blocks[1:] {
			if live, err := s.FindVersions(written.Operations[0].Key); err != nil || (len(live) == 0) != (written == destroyed) {
				t.Fatalf("FindVersions of block %s = %v, %v", written.Dot, live, err)
			}
		}
		s.close()
	}
}

func TestJournalKeepsConfirmedBlocksThatTheStoreLacks(t *testing.T) {
	f := newSectorFixture(t)
	f.put(100, 100)
	f.store.confirmBelow(3, true)
	f.store.close()
	s := openBesideJournal(t, f.disk)
	requireNoError(t, s.TrimJournal(true))
	s.deliver(f.history.blocks[:1], 1)
	if requireNoError(t, errors.Join(s.MergeJournal(), s.TrimJournal(false))); s.View().End != 3 || len(f.listFiles("/data/journal")) > 0 {
		t.Fatalf("the store has %d blocks and the journal %v, expected 3 and no file", s.View().End, f.listFiles("/data/journal"))
	}
}

// Each operation of a write fails in turn, once or until the write has returned, with a power loss or without.
func TestFailedWriteIsAbsentUnlessItsOutcomeIsUnknown(t *testing.T) {
	t.Parallel()
	var fullCount, unknownCount int
	for variant := range 8 {
		cause, isLasting, valueBytes := []error{syscall.ENOSPC, syscall.EIO}[variant&1], variant&2 > 0, []int{10, 300 << 10}[variant>>2]
		for failedIndex, hasFailed := 0, true; hasFailed; failedIndex++ {
			memory, operationCount, isArmed := vfs.NewCrashableMem(), 0, false
			s := openTestStore(t, makeTestOptions(errorfs.Wrap(memory, errorfs.InjectorFunc(func(operation errorfs.Op) error {
				if !isArmed || operation.Kind.ReadOrWrite() == errorfs.OpIsRead {
					return nil
				}
				if operationCount++; operationCount == failedIndex+1 || isLasting && operationCount > failedIndex {
					return cause
				}
				return nil
			})), 1000))
			requireNoError(t, s.Write(&Write{Now: testTime}))
			value := make([]byte, valueBytes)
			_, _ = rand.NewChaCha8([32]byte{}).Read(value)
			isArmed = true
			err := s.Write(makePut("key", string(value)))
			isArmed, hasFailed = false, operationCount > failedIndex
			isUnknown := errors.Is(err, ErrOutcomeUnknown)
			if isUnknown && errors.Is(err, syscall.ENOSPC) || err != nil && !errors.Is(err, ErrStorage) {
				t.Fatalf("Write = %v, expected ErrStorage, and not both ErrOutcomeUnknown and ErrDiskFull", err)
			}
			if isUnknown {
				unknownCount++
			} else if errors.Is(err, ErrDiskFull) {
				fullCount++
			}
			images := []vfs.FS{cloneDurably(t, memory), memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})}
			requireNoError(t, s.Write(makePut("later", "value")))
			for _, opened := range []*testStore{s, openTestStore(t, makeTestOptions(images[0], 1000)), openTestStore(t, makeTestOptions(images[1], 1000))} {
				live, findError := opened.FindVersions([]byte("key"))
				if findError != nil || !isUnknown && (len(live) == 1) != (err == nil) {
					t.Fatalf("variant %d, operation %d: Write = %v, and FindVersions = %v, %v", variant, failedIndex, err, live, findError)
				}
				opened.requireJournal(opened.View().End, Loss{})
				opened.close()
			}
		}
	}
	if fullCount == 0 || unknownCount == 0 {
		t.Fatalf("%d writes were refused for space and %d had an unknown outcome, expected both", fullCount, unknownCount)
	}
}

func TestWriteWithoutSpaceInTheJournalIsNotSaved(t *testing.T) {
	f, disk := newSwitchedFixture(t)
	f.store.reopen()
	disk.injectError(errorfs.OpFileWriteAt, ".own", syscall.ENOSPC)
	if err := f.store.Write(makePut("refused", "value")); !errors.Is(err, ErrDiskFull) {
		t.Fatalf("Write = %v, expected ErrDiskFull", err)
	}
	disk.intercept.Store(nil)
	requireNoError(t, f.store.Write(makePut("later", "value")))
	f.store.reopen()
	f.store.requireVersionCount("refused", 0)
	f.store.requireVersionCount("later", 1)
}

// A full disk that copies on write refuses the overwrite of the reserved space.
func TestWriteThatOnlyTheLogHasSavedHasAnUnknownOutcome(t *testing.T) {
	f, disk := newSwitchedFixture(t)
	f.put(10)
	disk.failIf(func(operation errorfs.Op) bool {
		return strings.HasSuffix(operation.Path, ".own") && operation.Kind.ReadOrWrite() == errorfs.OpIsWrite
	})
	if err := f.store.Write(makePut("unknown", "value")); !errors.Is(err, ErrOutcomeUnknown) || errors.Is(err, ErrDiskFull) {
		t.Fatalf("Write = %v, expected ErrOutcomeUnknown", err)
	}
	if err := f.store.Write(makePut("refused", "value")); !errors.Is(err, ErrStorage) || errors.Is(err, ErrOutcomeUnknown) {
		t.Fatalf("the next Write = %v, expected a refusal", err)
	}
	disk.intercept.Store(nil)
	f.store.settle()
	f.store.requireVersionCount("refused", 0)
	s := openBesideJournal(t, cloneDurably(t, f.disk), f.history.blocks[0])
	requireNoError(t, s.MergeJournal())
	s.requireVersionCount("unknown", 1)
}

func TestDamagedPackOfLocalWritesIsRepairedFromTheJournal(t *testing.T) {
	for _, inHeader := range []bool{false, true} {
		t.Run(fmt.Sprint(inHeader), func(t *testing.T) {
			f := newSectorFixture(t)
			requireNoError(t, f.store.Checkpoint())
			f.put(100, 100)
			requireNoError(t, f.store.Checkpoint())
			repair, err := f.store.StartRepair(f.store.damagePack(1, inHeader).Positions)
			if err != nil || len(repair.Needed) > 0 {
				t.Fatalf("StartRepair = %+v, %v, expected no needed block", repair, err)
			}
			requireNoError(t, f.store.FinishRepair(repair))
			f.store.requireVerified()
		})
	}
}

func TestVerificationScrubAndBackupRestoreTheJournalFromTheLog(t *testing.T) {
	for name, check := range map[string]func(t *testing.T, f *sectorFixture){
		"verification": func(_ *testing.T, f *sectorFixture) { f.store.requireVerified() },
		"backup":       func(t *testing.T, f *sectorFixture) { requireNoError(t, f.store.CheckFiles(t.Context())) },
		"scrub": func(t *testing.T, f *sectorFixture) {
			for step := range 3 {
				requireNoError(t, f.store.Scrub(testTime.Add(time.Duration(step)*time.Hour)))
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			f := newSectorFixture(t)
			f.put(100, 100)
			f.store.reopen()
			for _, path := range f.listFiles("/data/journal") {
				requireNoError(t, fileutil.WriteFile(f.disk, path, make([]byte, f.getFileSize(path))))
			}
			check(t, f)
			s := openBesideJournal(t, cloneDurably(t, f.disk), f.history.blocks[0])
			requireNoError(t, s.MergeJournal())
			s.requireJournal(2, Loss{})
		})
	}
}

func TestBackupKeepsTheJournalAndItsConfirmations(t *testing.T) {
	f := newSectorFixture(t)
	f.put(100, 100, 100)
	f.store.confirmBelow(2, true)
	f.restoreBackup(f.store).requireJournal(2, Loss{})
}

// On a full copy-on-write file system such as btrfs, even a write to allocated sectors fails.
func TestKilledStoreOpensOnADiskThatRefusesEveryWrite(t *testing.T) {
	f := newSectorFixture(t)
	f.put(100)
	f.receive(100)
	f.put(100)
	s := openTestStore(t, makeTestOptions(errorfs.Wrap(cloneDurably(t, f.disk), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite || operation.Kind == errorfs.OpFileWriteAt {
			return syscall.ENOSPC
		}
		return nil
	})), 1000))
	if s.requireJournal(2, Loss{}); s.View().Digest() != f.store.View().Digest() {
		t.Fatalf("the store has %d blocks, expected %d", s.View().End, f.store.View().End)
	}
	if err := s.Write(makePut("refused", "value")); !errors.Is(err, ErrDiskFull) {
		t.Fatalf("Write = %v, expected ErrDiskFull", err)
	}
}

// The context counts a clone's blocks with the dots of the destroyed write and of its descendants.
func TestDestroyedWriteIsReportedBesideTheBranchOfAClone(t *testing.T) {
	for _, cloneCount := range []int{2, 3, 5} {
		t.Run(fmt.Sprint(cloneCount), func(t *testing.T) {
			f := newSectorFixture(t)
			f.put(100, 100, 100, 100)
			f.store.close()
			intact, destroyed := f.history.blocks[3:5], f.history.blocks[2]
			f.destroyEverywhere(destroyed.Operations[0].Value[:32], 0)
			branch := slices.Clone(f.history.blocks[:2])
			for index := range cloneCount {
				dot := block.Dot{Writer: destroyed.Dot.Writer, Sequence: destroyed.Dot.Sequence + uint64(index)}
				branch = append(branch, f.history.addKeyedBlock(t, dot, fmt.Sprint("clone/", index), branch[len(branch)-1].hash))
			}
			s := openBesideJournal(t, f.disk, branch...)
			requireNoError(t, s.CarryJournal(false))
			s.requireJournal(3, Loss{LostCount: 1, ReissuedCount: 2})
			for _, written := range intact {
				s.requireVersionCount(string(written.Operations[0].Key), 1)
			}
		})
	}
}

// The log has a clone's block with the dot of the destroyed one, which is no copy of it.
func TestJournalIsNotRefilledWithTheBlockOfAClone(t *testing.T) {
	f := newSectorFixture(t)
	f.put(100, 100)
	f.store.close()
	destroyed, branch := f.history.blocks[2], slices.Clone(f.history.blocks[:2])
	f.destroyEverywhere(destroyed.Operations[0].Value[:32], 0)
	branch = append(branch, f.history.addKeyedBlock(t, destroyed.Dot, "clone", branch[1].hash))
	s := openBesideJournal(t, f.disk, branch...)
	requireNoError(t, s.refillJournal(SpaceCritical))
	requireNoError(t, s.CarryUnverifiable(journal.Span{Writer: destroyed.Dot.Writer, First: destroyed.Dot.Sequence}))
	if requireNoError(t, s.CarryJournal(false)); s.GetLoss().LostCount != 1 {
		t.Errorf("the loss is %+v, expected 1 block", s.GetLoss())
	}
}

// A store with a hole cannot look the destroyed block up, and its context counts a clone's block with that dot.
func TestDestroyedLastWriteIsReportedUnderThePrunedBranchOfAClone(t *testing.T) {
	for cloneCount := 1; cloneCount <= 2; cloneCount++ {
		t.Run(fmt.Sprint(cloneCount), func(t *testing.T) {
			f := newSectorFixture(t)
			f.put(100, 100)
			f.store.close()
			destroyed, branch := f.history.blocks[2], slices.Clone(f.history.blocks[:2])
			f.destroyEverywhere(destroyed.Operations[0].Value[:32], 0)
			for index := range cloneCount {
				dot := block.Dot{Writer: destroyed.Dot.Writer, Sequence: destroyed.Dot.Sequence + uint64(index)}
				branch = append(branch, f.history.addKeyedBlock(t, dot, fmt.Sprint("clone/", index), branch[len(branch)-1].hash))
			}
			s := openBesideJournal(t, f.disk, branch...)
			s.pruneAll()
			requireNoError(t, s.CarryUnverifiable(journal.Span{Writer: destroyed.Dot.Writer, First: destroyed.Dot.Sequence}))
			if requireNoError(t, s.CarryJournal(false)); s.GetLoss().LostCount != 1 {
				t.Errorf("the loss is %+v, expected 1 block", s.GetLoss())
			}
		})
	}
}

// Only the link of the next block has the hash of a destroyed write that is not the last.
func TestDestroyedEarlierWriteIsReportedBesideTheLongerBranchOfAClone(t *testing.T) {
	for variant := range 10 {
		cloneCount, isPruned := 1+variant/2, variant%2 == 1
		t.Run(fmt.Sprint("count=", cloneCount, ",pruned=", isPruned), func(t *testing.T) {
			f := newSectorFixture(t)
			f.put(100, 100, 100, 100)
			f.store.close()
			intact, destroyed, branch := f.history.blocks[3:5], f.history.blocks[2], slices.Clone(f.history.blocks[:2])
			f.destroyEverywhere(destroyed.Operations[0].Value[:32], 0)
			for index := range cloneCount {
				dot := block.Dot{Writer: destroyed.Dot.Writer, Sequence: destroyed.Dot.Sequence + uint64(index)}
				branch = append(branch, f.history.addKeyedBlock(t, dot, fmt.Sprint("clone/", index), branch[len(branch)-1].hash))
			}
			s := openBesideJournal(t, f.disk, branch...)
			if isPruned {
				s.pruneAll()
			}
			requireNoError(t, s.refillJournal(SpaceCritical))
			requireNoError(t, s.CarryUnverifiable(journal.Span{Writer: destroyed.Dot.Writer, First: destroyed.Dot.Sequence}))
			if cloneCount > len(intact) {
				s.requireVersionCount(string(intact[1].Operations[0].Key), 1)
			}
			if requireNoError(t, s.CarryJournal(false)); s.GetLoss().LostCount != 1 {
				t.Errorf("the loss is %+v, expected 1 block", s.GetLoss())
			}
			for _, written := range intact {
				s.requireVersionCount(string(written.Operations[0].Key), 1)
			}
		})
	}
}
