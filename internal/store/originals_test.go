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
			disk.retireWithoutJournal(s, 1)
			later := makePut("key", "later")
			later.Now = testTime.Add(clockOffset)
			requireNoError(t, errors.Join(s.Write(later), s.tryCarry()))
			s.requireVersionCount("key", 2)
		})
	}
}

func TestLateMergeKeepsAWriteThatWasMadeAfterTheLoss(t *testing.T) {
	requireLateMergeKeepsWrite(t, makePut("key", "final"))
}

func TestLateMergeKeepsALaterWriteThatEqualsADraft(t *testing.T) {
	later := makePut("key", "first draft")
	later.Now = testTime.Add(time.Minute)
	requireLateMergeKeepsWrite(t, later)
}

// requireLateMergeKeepsWrite writes later after the loss of two drafts. A version from a fast clock gives it the time of the first.
func requireLateMergeKeepsWrite(t *testing.T, later *Write) {
	t.Helper()
	f, disk := newSwitchedFixture(t)
	s := f.store
	ahead := makePut("key", "open")
	ahead.Now = testTime.Add(time.Hour)
	requireNoError(t, s.Write(ahead))
	requireNoError(t, errors.Join(s.Write(makePut("key", "first draft"), makePut("key", "second draft")), s.Write(makePut("other", "value"))))
	disk.retireWithoutJournal(s, 2)
	s.carry()
	if live, err := s.FindVersions([]byte("key")); err != nil || len(live) != 1 || live[0].Version != ahead.Version {
		t.Fatalf("the key has the versions %v and the error %v, expected the loss of both drafts", live, err)
	}
	requireNoError(t, s.Write(later))
	s.requireVersionCount("key", 1)
	disk.intercept.Store(nil)
	s.carry()
	s.requireVersionCount("key", 2)
}

func TestLateMergeSupersedesTheReissueOfItsPredecessor(t *testing.T) {
	f, disk := newSwitchedFixture(t)
	s := f.store
	for _, write := range []*Write{makePut("ancestor", "lost"), makePut("key", "draft"), makePut("key", "lost"), makePut("other", "value")} {
		requireNoError(t, s.Write(write))
	}
	disk.retireWithoutJournal(s, 1, 3)
	s.carry()
	s.requireVersionCount("ancestor", 0)
	disk.intercept.Store(nil)
	s.carry()
	s.requireVersionCount("ancestor", 1)
	s.requireVersionCount("key", 1)
}
