package store

import (
	"errors"
	"strings"
	"testing"

	"github.com/norvane/dagkv/internal/journal"
	"github.com/norvane/dagkv/internal/testkit/knownfault"
)

func TestKnownFaultUnreadableJournalSegmentIsRemovedAfterItsLossReport(t *testing.T) {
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
	disk.intercept.Store(nil)
	s.reopen()
	s.carry()
	live, err := s.FindVersions([]byte("key1"))
	requireNoError(t, err)
	knownfault.ExpectFailure(t, len(live) == 1, "the journal has removed the segment with the last copy")
}

// Confirm checks no hash up to the highest confirmation of a relay, and the count outlasts that confirmation.
func TestKnownFaultCountOfACloneReplacesARevokedConfirmation(t *testing.T) {
	f := newSectorFixture(t)
	s := f.store
	f.put(10, 10, 10)
	s.confirmBelow(s.View().End, true)
	cloneCount := journal.MakeCount(s.View().Replication.Last)
	cloneCount.Check++
	_, err := s.Confirm(journal.Peer{Name: "other", IsRelay: true}, []journal.Count{cloneCount})
	requireNoError(t, errors.Join(err, s.RemoveHolders(func(name string) bool { return name != "other" })))
	knownfault.ExpectFailure(t, s.View().Replication.UnreplicatedCount == 3, "a count with another hash confirms the writes")
}
