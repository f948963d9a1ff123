package syncer

import (
	"errors"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/backoff"
	"github.com/norvane/dagkv/internal/readiness"
)

// Packet headers cost more than a few writes do. So a metered tablet gets its blocks in batches, and keeps no standby.
// It then cannot tell that its relay is late, so the relay says so.
const (
	// maxMeteredBatchBlocks ends a batch early, so that the tablet stays current by its own measure.
	maxMeteredBatchBlocks = readiness.MaxInFlightBlocks * 4 / 5
	// lateRelayAge is how long a relay lacks an announced block before its metered tablets seek a standby.
	lateRelayAge = backoff.ConvergenceTime / 6
	// standbyRequestDuration is how long a metered tablet has a standby after its relay has refused to ask a second one for a CopyCheck.
	standbyRequestDuration = 5 * confirmationRetryDelay
)

// SetMetered says whether this tablet asks its relays for batches. The mode is part of the hello, so a change ends every session.
func (r *Replica) SetMetered(isMetered bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if isMetered != r.isMetered {
		r.isMetered = isMetered
		r.abortForSyncMode()
	}
}

func (r *Replica) abortForSyncMode() {
	for _, s := range r.sessions {
		s.abort(errors.New("reconnecting in another sync mode"))
	}
}

// isMetered reports whether the session joins a metered tablet and a relay.
func (s *Session) isMetered() bool {
	return s.replica.isMetered && s.peer.IsRelay || s.servesMeteredTablet()
}

func (s *Session) servesMeteredTablet() bool { return s.replica.config.IsRelay && s.hello.IsMetered }

func (r *Replica) expireStandbyRequests(now time.Time) {
	if !r.isMetered {
		return
	}
	for _, s := range r.sessions {
		if now.Sub(s.secondRelayRefusedAt) >= standbyRequestDuration {
			s.secondRelayRefusedAt = time.Time{}
		}
	}
}

// isLate returns wire.Announce.IsLate.
func (s *Session) isLate(now time.Time) bool {
	if !s.servesMeteredTablet() {
		return false
	}
	r, hasRelay := s.replica, false
	isBehind := slices.ContainsFunc(r.sessions, func(other *Session) bool {
		hasRelay = hasRelay || other.peer.IsRelay
		return (other.peer.IsRelay || other == s) && len(other.lag.unmerged) > 0 && now.Sub(other.lag.unmerged[0].receivedAt) >= lateRelayAge
	})
	_, knowsRelay := r.devices.table.FindOtherRelay()
	return isBehind || knowsRelay && !hasRelay
}
