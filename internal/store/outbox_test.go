package store

import (
	"bytes"
	"errors"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store/causal"
)

// confirmBelow confirms the local block at position end - 1, as the count of a peer does.
func (s *testStore) confirmBelow(end uint64, byRelay bool) {
	link, err := s.ReadLink(end - 1)
	requireNoError(s.t, err)
	entry, _ := s.View().Replication.Outbox.Find(link.Dot.Writer)
	confirmed, err := s.VerifyCount(entry, causal.NewEntry(link.Dot, link.Hash.ID().HashPrefix(), 0), byRelay)
	requireNoError(s.t, err)
	requireNoError(s.t, s.SaveConfirmation(confirmed))
	requireNoError(s.t, s.Sync())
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
}

// destroyEverywhere flips the byte at distance from each occurrence of marker outside the index.
func (f *sectorFixture) destroyEverywhere(marker []byte, distance int) {
	for _, path := range f.listFiles("/data/log", "/data/copies") {
		content, err := fileutil.ReadFile(f.disk, path)
		requireNoError(f.t, err)
		for offset := range content {
			if bytes.HasPrefix(content[offset:], marker) {
				flipByte(f.t, f.disk, path, int64(offset+distance))
			}
		}
	}
}

func TestDestroyedLastWriteIsReported(t *testing.T) {
	for name, test := range map[string]struct {
		// afterWrite leaves one trace of the write. isHeaderDestroyed excludes the record's own header.
		afterWrite        func(f *sectorFixture)
		isHeaderDestroyed bool
	}{
		"by its header":     {func(*sectorFixture) {}, false},
		"by a later record": {func(f *sectorFixture) { requireNoError(f.t, f.store.PutSettings(Setting{Name: "any"})) }, true},
		"by the outbox file": {func(f *sectorFixture) {
			requireNoError(f.t, f.store.Checkpoint())
		}, true},
	} {
		t.Run(name, func(t *testing.T) {
			f := newSectorFixture(t)
			f.put(100)
			f.store.confirmBelow(2, true)
			f.put(100, 2000)
			last := f.history.blocks[3]
			test.afterWrite(f)
			requireNoError(t, f.store.Sync())
			f.disk = cloneDurably(t, f.disk)
			if f.destroyEverywhere(last.Operations[0].Value[:32], 0); test.isHeaderDestroyed {
				f.destroyEverywhere(last.hash[:], 0)
			}
			requireNoError(t, f.disk.RemoveAll("/data/index"))
			s := openTestStore(t, makeTestOptions(f.disk, 1000))
			// A second rebuild must not forget the write either.
			s.close()
			requireNoError(t, f.disk.RemoveAll("/data/index"))
			s.open()
			requireNoError(t, s.CarryOrphans(false))
			// A checkpoint joins the records, so the damage costs the whole pack, of which a relay has one block.
			expected := Loss{LostCount: min(2, 4-s.View().End)}
			if hasUnmerged, err := s.HasUnmergedWrites(); s.GetLoss() != expected || expected.LostCount == 0 || hasUnmerged || err != nil {
				t.Fatalf("loss = %+v and HasUnmergedWrites = %t, %v, expected %+v and false", s.GetLoss(), hasUnmerged, err, expected)
			}
		})
	}
}

func TestDestroyedWriteIsReportedAfterTheRecordsOfItsSalvageAreDestroyed(t *testing.T) {
	f := newSectorFixture(t)
	f.put(100)
	destroyed := f.history.blocks[1]
	f.disk = cloneDurably(t, f.disk)
	f.destroyEverywhere(destroyed.Operations[0].Value[:32], 0)
	salvaged := openTestStore(t, makeTestOptions(f.disk, 1000))
	requireNoError(t, salvaged.PutSettings(Setting{Name: "any"}))
	requireNoError(t, salvaged.Sync())
	f.disk = cloneDurably(t, f.disk)
	id := destroyed.hash.ID()
	f.destroyEverywhere(id[:], 0)
	s := openTestStore(t, makeTestOptions(f.disk, 1000))
	requireNoError(t, s.CarryOrphans(false))
	if expected := (Loss{LostCount: 1}); s.GetLoss() != expected {
		t.Fatalf("loss = %+v, expected %+v", s.GetLoss(), expected)
	}
}

// The context counts a clone's blocks with the dots of the destroyed write and its child, but the child's link has the hash.
func TestDestroyedWriteIsReportedBesideTheBranchOfAClone(t *testing.T) {
	f := newSectorFixture(t)
	f.put(100, 100, 100, 100)
	f.store.close()
	parent, destroyed := f.history.blocks[1], f.history.blocks[2]
	f.destroyEverywhere(destroyed.Operations[0].Value[:32], 0)
	requireNoError(t, f.disk.RemoveAll("/data/index"))
	options := makeTestOptions(f.disk, 1000)
	options.Author = string(destroyed.Author)
	s := openTestStore(t, options)
	twin := f.history.addKeyedBlock(t, destroyed.Dot, "twin", parent.hash)
	s.deliver([]*testBlock{twin, f.history.addKeyedBlock(t, f.history.blocks[3].Dot, "child", twin.hash)}, 2)
	requireNoError(t, s.CarryOrphans(false))
	if expected := (Loss{LostCount: 1, ReissuedCount: 2}); s.GetLoss() != expected {
		t.Fatalf("loss = %+v, expected %+v", s.GetLoss(), expected)
	}
}

// Seed 8294 of caf0db8.
func TestWritesStayUnreplicatedThroughTwoSalvages(t *testing.T) {
	f := newSectorFixture(t)
	f.receive(20 << 10)
	f.put(100, 100, 100)
	f.store.confirmBelow(3, false)
	f.store.close()
	f.destroyEverywhere(f.history.blocks[1].Operations[0].Value[:32], 0)
	f.store.open()
	f.store.deliver(f.history.blocks[1:2], 1)
	f.store.settle()
	requireNoError(t, f.store.RemoveOrphans())
	for salvageCount := 1; salvageCount <= 3; salvageCount++ {
		if view := f.store.View(); view.End != 5 || view.Replication.CountUnreplicated() != 2 {
			t.Fatalf("after %d salvages, %d of %d blocks are unreplicated, expected 2 of 5", salvageCount, view.Replication.CountUnreplicated(), view.End)
		}
		f.store.close()
		requireNoError(t, f.disk.RemoveAll("/data/index"))
		f.store.open()
	}
}

func TestCountOfAnotherBranchIsAForkAfterPruning(t *testing.T) {
	f := newSectorFixture(t)
	f.put(10, 10, 10)
	f.store.confirmBelow(4, false)
	requireNoError(t, f.store.Checkpoint())
	f.store.pruneAll()
	second := f.history.blocks[2]
	own := causal.NewEntry(second.Dot, second.hash.ID().HashPrefix(), 0)
	other := own
	other.Check++
	for _, remote := range []ContextEntry{own, other} {
		entry, _ := f.store.View().Replication.Outbox.Find(own.Writer)
		verified, err := f.store.VerifyCount(entry, remote, true)
		if err != nil || (verified.Relay.Count == 2) != (remote == own) {
			t.Errorf("VerifyCount(%+v) = %+v, %v, expected the count 2 only for the own block", remote, verified.Relay, err)
		}
	}
}

// The originals are staged while their outbox entry is truncated, as after a salvage without a current outbox file.
func TestOriginalsOfReissuedWritesLeaveStagingWithTheOrphans(t *testing.T) {
	f := newSectorFixture(t)
	f.put(100)
	requireNoError(t, f.store.Checkpoint())
	f.put(100)
	f.disk = cloneDurably(t, f.disk)
	f.destroyEverywhere(f.history.blocks[1].Operations[0].Value[:32], 0)
	requireNoError(t, f.disk.RemoveAll("/data/index"))
	s := openTestStore(t, makeTestOptions(f.disk, 1000))
	original, err := s.ReadOrphans(&OrphanCursor{})
	requireNoError(t, errors.Join(err, s.CarryOrphans(false)))
	result, err := s.Ingest(original, nil, time.Time{})
	if requireNoError(t, errors.Join(err, s.Sync())); result.Staged != 1 {
		t.Fatalf("Ingest of the original = %+v, expected one staged block", result)
	}
	requireNoError(t, s.RemoveOrphans())
	if view := s.View(); view.StagedCount > 0 || view.MissingCount > 0 {
		t.Errorf("%d blocks are staged and %d missing, expected none", view.StagedCount, view.MissingCount)
	}
}

// A power loss has followed the reissue of the write, and a peer has superseded the new block before the second attempt.
func TestResumedReissueDoesNotReviveASupersededWrite(t *testing.T) {
	f := newSectorFixture(t)
	f.put(100)
	requireNoError(t, f.store.Checkpoint())
	requireNoError(t, f.store.Write(makePut("key", "value")))
	requireNoError(t, f.store.Sync())
	f.disk = cloneDurably(t, f.disk)
	f.destroyEverywhere(f.history.blocks[1].Operations[0].Value[:32], 0)
	requireNoError(t, f.disk.RemoveAll("/data/index"))
	s := openTestStore(t, makeTestOptions(f.disk, 1000))
	requireNoError(t, s.visitOwnOrphans(func(own *pack.Pack) error {
		return s.carryPack(own, s.View().Generation)
	}))
	requireNoError(t, s.Sync())
	if live, err := s.FindVersions([]byte("key")); err != nil || len(live) != 1 {
		t.Fatalf("versions after the first attempt = %v, %v, expected one", live, err)
	}
	foreign := makePut("key", "foreign")
	foreign.Author = "other"
	requireNoError(t, errors.Join(s.Write(foreign), s.CarryOrphans(false), s.Sync()))
	if live, err := s.FindVersions([]byte("key")); err != nil || len(live) != 1 {
		t.Errorf("versions after the second attempt = %v, %v, expected only the later write", live, err)
	}
}
