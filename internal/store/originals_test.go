package store

import (
	"errors"
	"testing"
	"time"
)

func TestReissueKeepsAWriteThatALaterOneHasNotSeen(t *testing.T) {
	for _, clockOffset := range []time.Duration{time.Hour, -time.Hour} {
		t.Run(clockOffset.String(), func(t *testing.T) {
			f, disk := newSwitchedFixture(t)
			s := f.store
			requireNoError(t, errors.Join(s.Write(makePut("ancestor", "value")), s.Write(makePut("key", "hidden"))))
			disk.makeBlockUnreadable(s, 1)
			requireNoError(t, s.rebuildIndex())
			later := makePut("key", "later")
			later.Now = testTime.Add(clockOffset)
			requireNoError(t, errors.Join(s.Write(later), s.CarryOrphans(false)))
			s.requireVersionCount("key", 2)
		})
	}
}

func TestLateSalvageKeepsAWriteThatWasMadeAfterTheLoss(t *testing.T) {
	requireLateSalvageKeepsWrite(t, makePut("key", "final"))
}

func TestLateSalvageKeepsALaterWriteThatEqualsADraft(t *testing.T) {
	later := makePut("key", "first draft")
	later.Now = testTime.Add(time.Minute)
	requireLateSalvageKeepsWrite(t, later)
}

// requireLateSalvageKeepsWrite writes later after the loss of two drafts. A version from a fast clock gives it the time of the first.
func requireLateSalvageKeepsWrite(t *testing.T, later *Write) {
	t.Helper()
	f, disk := newSwitchedFixture(t)
	s := f.store
	ahead := makePut("key", "open")
	ahead.Now = testTime.Add(time.Hour)
	requireNoError(t, s.Write(ahead))
	requireNoError(t, errors.Join(s.Write(makePut("key", "first draft"), makePut("key", "second draft")), s.Write(makePut("other", "value"))))
	disk.makeBlockUnreadable(s, 2)
	requireNoError(t, s.rebuildIndex())
	requireNoError(t, errors.Join(s.CarryOrphans(false), s.RemoveOrphans()))
	if live, err := s.FindVersions([]byte("key")); err != nil || len(live) != 1 || live[0].Version != ahead.Version {
		t.Fatalf("the key has the versions %v and the error %v, expected the loss of both drafts", live, err)
	}
	requireNoError(t, s.Write(later))
	s.requireVersionCount("key", 1)
	disk.intercept.Store(nil)
	requireNoError(t, s.Scrub(testTime.Add(time.Hour)))
	s.requireVersionCount("key", 2)
}

func TestLateSalvageSupersedesTheReissueOfItsPredecessor(t *testing.T) {
	f, disk := newSwitchedFixture(t)
	s := f.store
	unreadableOffsets := make(map[int64]bool)
	for _, write := range []*Write{makePut("ancestor", "lost"), makePut("key", "draft"), makePut("key", "lost"), makePut("other", "value")} {
		requireNoError(t, s.Write(write))
		at, err := s.findLocation(write.Position)
		if requireNoError(t, err); string(write.Operations[0].Value) == "lost" {
			unreadableOffsets[at.Offset], unreadableOffsets[at.CopyOffset] = true, true
		}
	}
	disk.injectReadErrors(func(path string, offset int64) bool { return isLogOrOutbox(path, offset) && unreadableOffsets[offset] })
	requireNoError(t, s.rebuildIndex())
	requireNoError(t, errors.Join(s.CarryOrphans(false), s.RemoveOrphans()))
	s.requireVersionCount("ancestor", 0)
	disk.intercept.Store(nil)
	requireNoError(t, s.Scrub(testTime.Add(time.Hour)))
	s.requireVersionCount("ancestor", 1)
	s.requireVersionCount("key", 1)
}
