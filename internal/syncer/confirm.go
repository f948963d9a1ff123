package syncer

import (
	"errors"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/defect"
	"github.com/norvane/dagkv/internal/wire"
)

// confirmState tracks the acknowledgement of local writes. The writer names one
// of its blocks, and the peer replies when that block is merged and durable there.
type confirmState struct {
	// requestedEnd follows the block of the open request, or is 0. confirmedEnd follows that of the last reply.
	requestedEnd, confirmedEnd uint64
	// awaited is the block of the peer's open request.
	awaited []block.ID
	// hasRelayQuery says that a relay query of the peer has been forwarded.
	hasRelayQuery bool
}

// requestConfirmation asks about the newest local write that the peer has been sent.
func (s *Session) requestConfirmation() {
	r, replication := s.replica, &s.replica.store.View().Replication
	if s.confirm.requestedEnd != 0 {
		return
	}
	end := replication.FindLocalEnd(s.sender.Status().Cursor)
	// A peer with the same history starts no fetch, and an earlier confirmation may have been cut off.
	if view := r.store.View(); (len(replication.Unreplicated) > 0 || replication.RelayEnd < replication.PeerEnd) && s.offer.latest.End == view.End && s.offer.latest.Digest == view.Digest() {
		end = replication.FindLocalEnd(view.End)
	}
	isNeeded := end > replication.PeerEnd || s.peer.IsRelay && end > replication.RelayEnd
	if !isNeeded || end <= s.confirm.confirmedEnd {
		return
	}
	// A relay with hundreds of subscribers needs the reply of one peer in each role.
	const maxOpenRequests = 3
	openCount := 0
	for _, other := range r.sessions {
		if other.confirm.requestedEnd != 0 && other.peer.IsRelay == s.peer.IsRelay {
			openCount++
		}
	}
	if openCount >= maxOpenRequests && r.upstream != s {
		return
	}
	if hash, err := r.store.ReadHash(end - 1); err == nil {
		s.confirm.requestedEnd = end
		s.queue(&wire.Confirm{IDs: []block.ID{hash.ID()}})
	}
}

func (s *Session) answerConfirmation() {
	if len(s.confirm.awaited) == 0 {
		return
	}
	if _, merged, _ := s.replica.store.FindPosition(s.confirm.awaited[0]); merged || defect.IsEnabled(defect.ConfirmBeforeMerge) {
		s.confirm.awaited = nil
		s.queue(&wire.Confirmed{})
	}
}

func (s *Session) handleConfirmed() error {
	r := s.replica
	r.mutex.Lock()
	end := s.confirm.requestedEnd
	r.mutex.Unlock()
	if end == 0 {
		return errors.New("peer confirmed a block that it was not asked about")
	}
	err := r.store.ConfirmReplicated(end, s.peer.IsRelay)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	// After a storage failure, the next periodic check asks again.
	if s.confirm.requestedEnd = 0; err == nil {
		s.confirm.confirmedEnd = end
		s.requestConfirmation()
	}
	return nil
}
