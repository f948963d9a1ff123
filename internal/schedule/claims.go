package schedule

import (
	"maps"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/block"
)

const (
	// maxClaims, plus one claim's blocks, limits the blocks that shared fetches have reserved.
	maxClaims = 64 << 10
	// MinRelayBacklogBlocks is half a second of peak load, more than a tablet carries to its standby when it changes its relay.
	MinRelayBacklogBlocks = 128
	// yieldTimeout is how long a stream between relays waits for a tablet's upload of the same blocks, since the fleet's writes are behind those.
	// It covers the drain of a send window.
	yieldTimeout = stallTimeout
)

// Claim reserves refs, which are not stored, until the peer's catch-up ends. It reserves none, and reports false, if another fetch may deliver one.
func (s *Scheduler) Claim(now time.Time, peer *Peer, refs []block.Ref) (isGranted bool) {
	f := &peer.fetch
	if len(refs) > 0 && !s.allowsClaims(peer) {
		f.hasLeaseConflict = true
		return false
	}
	// Only an upload can own the lease now. Its heads do not name every writer, so it is taken to have any backlog.
	upload := s.lease.owner
	isSameBacklog := upload != nil && len(refs) >= MinRelayBacklogBlocks && s.takesPriority(now, peer, upload)
	for _, ref := range refs {
		owner := s.claims[ref.ID]
		if isSameBacklog || upload != nil && upload.leadsToHead(ref) {
			owner = upload
		}
		if owner != nil && owner != peer && (!s.takesPriority(now, peer, owner) || !owner.requestYield(now)) {
			f.hasClaimConflict, peer.claimOwnerName = true, owner.name
			return false
		}
	}
	if len(refs) > 0 && len(s.claims) >= maxClaims {
		f.hasClaimConflict = true
		return false
	}
	for _, ref := range refs {
		s.claims[ref.ID], peer.claimCount, peer.claimOwnerName = peer, peer.claimCount+1, ""
	}
	return true
}

// RecordHeads takes the new heads of a peer whose exclusive catch-up starts. Its blocks have no claims, and are known only by their writers.
func (p *Peer) RecordHeads(heads []block.Ref) { p.fetch.heads = slices.Clone(heads) }

// leadsToHead reports whether ref is one of the heads, or an earlier block of the same writer.
func (p *Peer) leadsToHead(ref block.Ref) bool {
	return slices.ContainsFunc(p.fetch.heads, func(head block.Ref) bool {
		return ref.ID == head.ID || !ref.Dot.IsLegacy() && ref.Dot.Writer == head.Dot.Writer && ref.Dot.Sequence < head.Dot.Sequence
	})
}

// takesPriority reports whether peer is a relay to which the upload of other must yield, which is any that is not known to be slower.
func (s *Scheduler) takesPriority(now time.Time, peer, other *Peer) bool {
	return peer.isBetweenRelays && other.isUpload && !s.selector.IsSlower(now, peer.name, other.name)
}

// requestYield asks an upload to leave its blocks to a relay, and reports whether yieldTimeout has passed since the first request.
// An upload that was stopped for that and is still delivering then becomes redundant.
func (p *Peer) requestYield(now time.Time) (isOverdue bool) {
	f := &p.fetch
	if f.yieldRequestedAt.IsZero() {
		f.yieldRequestedAt = now
	}
	isOverdue = now.Sub(f.yieldRequestedAt) >= yieldTimeout
	f.isSuperseded = isOverdue && f.hasYielded
	return isOverdue
}

// isLarge reports whether the reserved blocks cost more than a restart of the fetch.
func (p *Peer) isLarge() bool { return p.fetch.isExclusive || p.claimCount >= MinRelayBacklogBlocks }

// reviewClaims frees the claims of a stalled fetch. It stops a large upload whose blocks a
// relay has asked for, and a fetch that package selection replaces with a peer whose claim it blocks.
func (s *Scheduler) reviewClaims(now time.Time, owner *Peer) {
	f := &owner.fetch
	if now.Sub(f.lastProgress) > DrainTimeout || f.hasYielded && !owner.isDraining(now) {
		s.releaseClaims(owner)
	}
	if !owner.isReserving() || owner.phase.isStopping() {
		return
	}
	isBlocked := func(peer *Peer) bool { return peer.claimOwnerName == owner.name }
	if !f.yieldRequestedAt.IsZero() && owner.isLarge() || owner.HasClaims() && s.chooseSuccessor(now, owner, isBlocked) != nil {
		f.hasYielded = true
		s.stopFetch(now, owner)
	}
}

func (s *Scheduler) releaseClaims(peer *Peer) {
	if peer.HasClaims() {
		peer.claimCount = 0
		maps.DeleteFunc(s.claims, func(_ block.ID, owner *Peer) bool { return owner == peer })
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
