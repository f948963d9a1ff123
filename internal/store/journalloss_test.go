package store

import (
	"errors"
	"strings"
	"testing"

	"github.com/norvane/dagkv/internal/journal"
)

func TestUnreadableJournalSegmentIsKeptUntilItsWritesAreCarried(t *testing.T) {
	f, disk := newSwitchedFixture(t)
	s := f.store
	f.put(100)
	s.close()
	requireNoError(t, errors.Join(disk.RemoveAll("/data/index"), disk.RemoveAll("/data/log")))
	disk.injectReadErrors(func(path string, _ int64) bool { return strings.HasPrefix(path, "/data/journal/0000000001") })
	s.open()
	s.deliver(f.history.blocks[:1], 1)
	if s.carry(); s.GetLoss().LostCount != 1 {
		t.Fatalf("loss = %+v, expected 1 lost block", s.GetLoss())
	}
	s.confirmBelow(s.View().End, true)
	requireNoError(t, s.TrimJournal(false))
	if s.carry(); s.RetryErasure() {
		t.Fatal("RetryErasure = true, expected false while the segment is held")
	}
	disk.intercept.Store(nil)
	s.reopen()
	requireNoError(t, s.TrimJournal(false))
	s.carry()
	s.requireVersionCount("key1", 1)
	if count := s.View().Replication.UnreplicatedCount; count != 1 || s.HasRetiredFiles() {
		t.Fatalf("UnreplicatedCount = %d and HasRetiredFiles = %t, expected the carrier of the write and false", count, s.HasRetiredFiles())
	}
}

func TestRestartBeforeTheCarryReportsNoSecondRebuild(t *testing.T) {
	f, disk := newSwitchedFixture(t)
	s := f.store
	f.receive(100)
	f.put(100)
	s.close()
	requireNoError(t, errors.Join(disk.RemoveAll("/data/index"), disk.RemoveAll("/data/log")))
	if s.open(); !s.IsRebuilt() {
		t.Fatal("IsRebuilt = false after the loss of the store, expected true")
	}
	requireNoError(t, s.AcknowledgeRebuild())
	if s.reopen(); s.IsRebuilt() || !s.NeedsCarry() {
		t.Fatalf("IsRebuilt = %t and NeedsCarry = %t after a restart, expected false and true", s.IsRebuilt(), s.NeedsCarry())
	}
}

func TestCountOfACloneEndsWithTheConfirmationThatItDependsOn(t *testing.T) {
	f := newSectorFixture(t)
	s := f.store
	f.put(10, 10, 10)
	s.confirmBelow(s.View().End, true)
	cloneCount := journal.MakeCount(s.View().Replication.Last)
	cloneCount.Check++
	_, err := s.Confirm(journal.Peer{Name: "other", IsRelay: true}, []journal.Count{cloneCount})
	requireNoError(t, err)
	s.reopen()
	requireNoError(t, s.RemoveHolders(func(name string) bool { return name != "other" }))
	unverifiable, err := s.Confirm(journal.Peer{Name: "other", IsRelay: true}, []journal.Count{cloneCount})
	if count := s.View().Replication.UnreplicatedCount; count != 3 || unverifiable.Len() != 3 || err != nil {
		t.Fatalf("UnreplicatedCount = %d and Confirm = %+v, %v, expected 3 blocks that need carriers", count, unverifiable, err)
	}
}
