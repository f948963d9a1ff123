package syncer

import "slices"

// A replica with a hole merges no block of format 1, so its heads do not say that it has their versions.
// Until it has verified its state with a relay, it is neither ready nor current without a verification.

// awaitsDotlessVerification reports whether the state must be verified with the peer. It needs Replica.mutex.
func (s *Session) awaitsDotlessVerification() bool {
	r := s.replica
	if !r.store.View().MayLackDotlessVersions() || r.verifier.hasVerifiedRelay || s.hasFailed || s.offer.latest.HeadCount == 0 || r.isUploadOnly {
		return false
	}
	if peer := r.verifier.peers[s.peer.Name]; peer != nil && !peer.last.Time.IsZero() {
		return false
	}
	return s == r.upstream || s.peer.IsRelay && s.isTreeEdge() || r.State() != StateReady && r.upstream == nil
}

// awaitsDotlessVerification needs Replica.mutex.
func (r *Replica) awaitsDotlessVerification() bool {
	return r.store.View().MayLackDotlessVersions() && slices.ContainsFunc(r.sessions, (*Session).awaitsDotlessVerification)
}
