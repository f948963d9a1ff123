package syncer

import (
	"slices"
	"sync/atomic"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/wire"
)

// announcement is a received wire.Announce. Looking up its heads may read the index, so lookUpHeads
// does that before Replica.mutex is taken, and the code under the mutex uses the latest result.
type announcement struct {
	wire.Announce
	// status is shared by all copies. It is nil before the peer's first announcement.
	status *atomic.Pointer[headStatus]
}

// headStatus is the result of one lookup. It is replaced, never modified.
type headStatus struct {
	unstored  []block.Ref
	areMerged bool
}

// newAnnouncement returns an announcement whose heads count as absent until the first lookup.
func newAnnouncement(message *wire.Announce) announcement {
	a := announcement{*message, new(atomic.Pointer[headStatus])}
	a.status.Store(&headStatus{unstored: a.Heads})
	return a
}

func (a *announcement) listUnstoredHeads() []block.Ref {
	if a.status == nil {
		return nil
	}
	return slices.Clone(a.status.Load().unstored)
}

func (a *announcement) areHeadsMerged() bool { return a.status.Load().areMerged }

// hasUnlistedHeads reports whether a.Heads is only a sample of the heads.
func hasUnlistedHeads(a *announcement) bool { return a.HeadCount > uint64(len(a.Heads)) }

// appendAnnouncements adds those that evaluateOffer and updateLag may use, also from the peer's previous connection.
func (s *Session) appendAnnouncements(list []announcement) []announcement {
	start := len(list)
	add := func(a *announcement) {
		if a.status != nil && !slices.ContainsFunc(list[start:], func(other announcement) bool { return other.status == a.status }) {
			list = append(list, *a)
		}
	}
	if !s.offer.hasAnnouncement {
		if index := s.findUnservedOffer(); index >= 0 {
			add(&s.replica.carryover.unservedOffers[index].pending)
		}
		return list
	}
	if add(&s.offer.latest); !s.offer.pendingSince.IsZero() {
		add(&s.offer.pending)
	}
	for index := range s.lag.unmerged {
		add(&s.lag.unmerged[index].announcement)
	}
	return list
}

// lookUpHeads updates the status of the announcements that list returns. Only list runs under the mutex, which the caller must not hold.
func (r *Replica) lookUpHeads(list func() []announcement) {
	r.mutex.Lock()
	announcements := list()
	r.mutex.Unlock()
	for index := range announcements {
		a, view := &announcements[index], r.store.View()
		status := &headStatus{areMerged: true}
		if a.Digest != view.Digest() {
			status.unstored = slices.DeleteFunc(slices.Clone(a.Heads), r.isStored)
			status.areMerged = len(status.unstored) == 0 && r.areMerged(a.Heads)
		}
		a.status.Store(status)
	}
}

// listAnnouncements returns those of the selected sessions.
func (r *Replica) listAnnouncements(isSelected func(*Session) bool) (list []announcement) {
	for _, s := range r.sessions {
		if isSelected(s) {
			list = s.appendAnnouncements(list)
		}
	}
	return list
}
