package store

import (
	"errors"
	"strings"
	"testing"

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
