package schedule

import (
	"maps"
	"time"

	"github.com/norvane/dagkv/internal/block"
)

const (
	// maxClaims, plus one claim's blocks, limits the blocks that shared fetches have reserved.
	maxClaims = 64 << 10
	// claimTimeout frees the claims of a fetch that makes no progress.
	claimTimeout = 3 * time.Second
)

// CheckClaim reports whether peer may deliver a block that is not stored, and otherwise records the conflict.
func (s *Scheduler) CheckClaim(peer *Peer, id block.ID) bool {
	if !s.allowsClaims(peer) {
		peer.fetch.hasLeaseConflict = true
		return false
	}
	if owner := s.claims[id]; owner != nil && owner != peer && !maySupersede(peer, owner) || len(s.claims) >= maxClaims {
		peer.fetch.hasClaimConflict, peer.claimOwner = true, owner
		return false
	}
	return true
}

// AddClaim reserves a block that CheckClaim has allowed, until the peer's catch-up ends.
func (s *Scheduler) AddClaim(peer *Peer, id block.ID) {
	if !peer.hasClaims {
		peer.fetch.reservedAt = peer.fetch.lastProgress
	}
	s.claims[id], peer.hasClaims, peer.claimOwner = peer, true, nil
}

// ExpireClaims frees the claims of the fetches that have made no progress for claimTimeout.
func (s *Scheduler) ExpireClaims(now time.Time) {
	for _, peer := range s.peers {
		if now.Sub(peer.fetch.lastProgress) > claimTimeout {
			s.releaseClaims(peer)
		}
	}
}

func (s *Scheduler) releaseClaims(peer *Peer) {
	if peer.hasClaims {
		peer.hasClaims = false
		maps.DeleteFunc(s.claims, func(_ block.ID, owner *Peer) bool { return owner == peer })
	}
}

// reviewClaims stops a fetch that package selection replaces with a peer whose claim was refused for it.
func (s *Scheduler) reviewClaims(now time.Time, owner *Peer) {
	if !owner.hasClaims || owner.phase.isStopping() {
		return
	}
	if successor := s.chooseSuccessor(now, owner, func(peer *Peer) bool { return peer.claimOwner == owner }); successor != nil {
		s.stopFetch(now, owner)
		owner.fetch.hasYielded, owner.replacedBy, successor.replacedBy = true, successor, nil
	}
}

// allowsClaims is false while an exclusive fetch may deliver the same blocks. The exception
// is a tablet's upload, which never holds up a stream between relays: the whole fleet depends on those.
func (s *Scheduler) allowsClaims(peer *Peer) bool {
	if s.isBehindTree && peer.isUpload {
		return false // See defersUpload.
	}
	owner := s.lease.getOwnerOrWaiter()
	return owner == nil || owner.isUpload && !peer.isUpload
}
