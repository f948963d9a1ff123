package syncer

import (
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

// offlineHistory separates the writes that a tablet has made without a connection from the rest of its history.
// A device that had lost its disk before the tablet's next connection cannot have shown those writes.
type offlineHistory struct {
	// disconnectView is the view at the end of the last session, or nil if that is unknown.
	disconnectView *store.View
	// sharedView may be nil. At offlineAt the tablet had no session, and only unsent own writes beyond that view.
	sharedView *store.View
	offlineAt  time.Time
	// hasEndedSession says that a session has ended since offlineAt.
	hasEndedSession bool
}

// hasOnlyLocalWritesSince reports whether view has gained no block or state from a peer since earlier.
func hasOnlyLocalWritesSince(view, earlier *store.View) bool {
	return view.MergedBytes-view.LocalBytes == earlier.MergedBytes-earlier.LocalBytes &&
		view.SnapshotCount == earlier.SnapshotCount && view.Generation == earlier.Generation
}

// saveSharedView runs before the session is removed.
func (s *Session) saveSharedView() {
	r, h := s.replica, &s.replica.readiness.offline
	h.disconnectView, h.hasEndedSession = nil, true
	if len(r.sessions) == 1 {
		h.disconnectView = r.store.View()
	}
}

// RecordExport says that the blocks merged so far may reach another device without a session, as in a backup.
func (r *Replica) RecordExport() {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.readiness.offline = offlineHistory{}
}

func (r *Replica) updateOfflineHistory(now time.Time) {
	switch h := &r.readiness.offline; {
	case r.config.IsRelay || r.State() != StateReady:
		*h = offlineHistory{}
	case len(r.sessions) == 0:
		// Received blocks can merge after the end of their session.
		view := r.store.View()
		if h.disconnectView != nil && hasOnlyLocalWritesSince(view, h.disconnectView) {
			view = h.disconnectView
		}
		*h = offlineHistory{disconnectView: view, sharedView: view, offlineAt: now}
	}
}

// listSharedHeads returns wire.Heads.SharedHeads and OnlineMilliseconds for an answer to the peer with the heads of view.
func (s *Session) listSharedHeads(view *store.View) (heads []block.Ref, onlineMilliseconds uint64) {
	r, h := s.replica, &s.replica.readiness.offline
	if h.sharedView == nil || len(h.sharedView.Heads) > wire.MaxSharedHeads || view.LocalBytes == h.sharedView.LocalBytes {
		return nil, 0
	}
	// The peer may not reach another tablet, and a relay may have answered it before that relay had the blocks.
	mayHaveOtherBlocks := h.hasEndedSession || h.sharedView.StagedCount > 0 || len(r.sessions) > 1
	heads = store.ListRefs(h.sharedView.Heads)
	if mayHaveOtherBlocks && !hasOnlyLocalWritesSince(view, h.sharedView) {
		heads = view.ListHeadsWithoutWritesSince(h.sharedView, wire.MaxSharedHeads)
	}
	// The monotonic clock stops while the tablet is suspended.
	now := r.getLastEventTime()
	onlineDuration := max(0, now.Sub(h.offlineAt), now.Round(0).Sub(h.offlineAt))
	return heads, uint64(onlineDuration.Milliseconds())
}
