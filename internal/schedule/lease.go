package schedule

import (
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/tree"
)

// lease is the right to run an exclusive catch-up. It is free, awaited by successor, or owned.
type lease struct {
	// successor gets the lease next, if it still needs it.
	owner, successor *Peer
	// waitingSince is when a catch-up began to wait for claimed blocks or a stopping fetch, or zero.
	waitingSince time.Time
}

func (l *lease) release(peer *Peer) {
	if l.owner == peer {
		l.owner = nil
	}
}

// getOwnerOrWaiter returns nil if the lease is free.
func (l *lease) getOwnerOrWaiter() *Peer {
	if l.owner == nil && !l.waitingSince.IsZero() {
		return l.successor
	}
	return l.owner
}

// requiresLease reports whether an idle peer's next fetch must be exclusive.
func (s *Scheduler) requiresLease(peer *Peer) bool {
	switch peer.Relation {
	case tree.RelationUpstream:
		// The upstream is the likeliest to have much to send. It only shares with a subscriber or an upload.
		owner := s.lease.getOwnerOrWaiter()
		mayShare := owner != nil &&
			(s.allowsClaims(peer) || owner == s.lease.owner && owner.Relation == tree.RelationSubscriber && !owner.isBridgedRelay())
		return peer.fetch.needsLease || !mayShare
	case tree.RelationSubscriber:
		return peer.fetch.needsLease || peer.Offer.IsFarAhead || peer.isBridgedRelay() && peer.Offer.HasNewBlocks
	default:
		return peer.Offer.HasNewBlocks
	}
}

// findTreeFetches returns the upstream if it is catching up or following, and whether any tree edge has a fetch.
func (s *Scheduler) findTreeFetches() (upstream *Peer, isTreeActive bool) {
	for _, peer := range s.peers {
		if peer.Relation == tree.RelationStandby || peer.phase == PhaseIdle {
			continue
		}
		isTreeActive = true
		if peer.Relation == tree.RelationUpstream && !peer.phase.isStopping() {
			upstream = peer
		}
	}
	return upstream, isTreeActive
}

// grantLease starts the next exclusive catch-up, once nothing that may overlap with it is in flight.
func (s *Scheduler) grantLease(now time.Time) {
	l := &s.lease
	upstream, isTreeActive := s.findTreeFetches()
	if l.successor == nil || !s.awaitsLease(now, l.successor) {
		l.successor = s.findByPriority(now, func(peer *Peer) bool {
			return peer.Relation != tree.RelationStandby || !isTreeActive || s.isAntiEntropyDue(now, peer, upstream)
		})
	}
	next := l.successor
	if next == nil {
		l.waitingSince = time.Time{}
		return
	}
	if l.waitingSince.IsZero() {
		l.waitingSince = now
	}
	if upstream != nil && next.interruptsUpstream() {
		s.stopFetch(now, upstream)
	}
	isAwaited := false
	for _, peer := range s.peers {
		if mayOverlap(peer, next) {
			isAwaited = peer.isLarge() && s.takesPriority(now, next, peer) && !peer.requestYield(now) || isAwaited
		} else if peer.isDraining(now) || peer.HasClaims() && !peer.isAbandoned() && !peer.isStalled(now) && now.Sub(l.waitingSince) < DrainTimeout {
			isAwaited = true
		}
	}
	if isAwaited || s.cutReplacedBlocks() {
		return
	}
	l.owner, l.successor, l.waitingSince = next, nil, time.Time{}
	s.startFetch(now, next, ActionStartExclusive)
	for _, peer := range s.peers {
		peer.fetch.isPreempted = peer.phase.isStopping() && !mayOverlap(peer, next)
		if peer.fetch.isPreempted && peer.phase == PhaseStoppingCatchUp {
			next.fetch.isPreempting = true
		}
	}
}

// cutReplacedBlocks ends the connections that are still delivering a large block, and reports whether there is one.
// The next fetch starts once they are removed, and so continues from their saved prefixes.
func (s *Scheduler) cutReplacedBlocks() (isPending bool) {
	for _, peer := range s.peers {
		if peer.phase == PhaseStoppingCatchUp && peer.fetch.isReplaced && peer.fetch.resumableBytes > maxOverlapBytes {
			s.actions, isPending = append(s.actions, Action{Kind: ActionCut, Peer: peer}), true
		}
	}
	return isPending
}

// isRepeatingBlock reports whether another fetch is delivering the same large block as peer, and has preempted or overtaken it.
// cutReplacedBlocks knows of no block before its first fragment, and of none that arrives without the lease.
func (s *Scheduler) isRepeatingBlock(now time.Time, peer *Peer) bool {
	f := &peer.fetch
	return f.resumableBytes > maxOverlapBytes && slices.ContainsFunc(s.peers, func(other *Peer) bool {
		return other.fetch.resumableDigest == f.resumableDigest && other.fetch.resumableBytes > 0 && !other.isStalled(now) &&
			(f.isPreempted && other == s.lease.owner || !other.fetch.isPreempted && other.fetch.resumableBytes+maxOverlapBytes < f.resumableBytes)
	})
}

// interruptsUpstream reports whether a fetch from the peer first stops the upstream, which may be about to push the same blocks.
// Every relay has the offer that an overloaded relay has failed to pass on, so all of them would stop together, and wait for it.
func (p *Peer) interruptsUpstream() bool {
	return p.isBridgedRelay() ||
		p.Relation == tree.RelationStandby && !p.isUpload && (!p.IsSlow || p.Offer.FillsGap || p.isLocalTablet())
}

// mayOverlap reports whether next waits for running only if that is large, and then briefly. A few blocks that
// a relay receives twice cost less than a cellular stall that holds up all of its tablets.
func mayOverlap(running, next *Peer) bool {
	return running.isUpload && !running.fetch.isExclusive && !next.isUpload
}

// findByPriority is findCandidate among the accepted peers of the lowest priority value.
func (s *Scheduler) findByPriority(now time.Time, accept func(*Peer) bool) *Peer {
	for priority := range priorityCount {
		if found := s.findCandidate(now, func(peer *Peer) bool { return peer.getPriority() == priority && accept(peer) }); found != nil {
			return found
		}
	}
	return nil
}

// findCandidate returns the accepted peer that has waited longest for the lease, the upstream first among equals.
func (s *Scheduler) findCandidate(now time.Time, accept func(*Peer) bool) *Peer {
	var best *Peer
	for _, peer := range s.peers {
		if !s.awaitsLease(now, peer) || s.defersUpload(now, peer) {
			continue
		}
		isBetter := best == nil || peer.fetch.startedAt.Before(best.fetch.startedAt) ||
			peer.fetch.startedAt.Equal(best.fetch.startedAt) && peer.Relation == tree.RelationUpstream
		if isBetter && accept(peer) {
			best = peer
		}
	}
	return best
}

// awaitsLease reports whether peer could start an exclusive fetch now.
func (s *Scheduler) awaitsLease(now time.Time, peer *Peer) bool {
	isPaused := peer.Relation == tree.RelationStandby && now.Before(s.standbysPausedUntil)
	return peer.canStart(now) && s.requiresLease(peer) && !isPaused && !s.sharesStall(now, peer)
}

// sharesStall reports whether a tablet has another catch-up open, and has not yet heard peer for a round trip since it was last silent,
// or for retransmissionMargin during a stall of that catch-up.
// The tablet's own link has then probably stalled. Both fetches would resume together, and deliver the same blocks.
func (s *Scheduler) sharesStall(now time.Time, peer *Peer) bool {
	heardFor := now.Sub(peer.lastSilence) - peer.Silence
	isShared := !s.isRelay && slices.ContainsFunc(s.peers, func(other *Peer) bool {
		isCatchingUp := other.phase == PhaseCatchingUp || other.phase == PhaseStoppingCatchUp
		stalledFor := now.Sub(other.fetch.lastProgress) - stallTimeout
		isResuming := !other.IsLost && stalledFor > 0 && min(heardFor, stalledFor) < retransmissionMargin
		return isCatchingUp && (isResuming || heardFor < min(other.RoundTrip+resumeMargin, maxResumeDelay))
	})
	peer.needsPing = isShared && !peer.wasSilent
	return isShared
}

// considerPreemption takes the lease from an owner that has stalled, that keeps
// another branch waiting, or that package selection replaces.
func (s *Scheduler) considerPreemption(now time.Time) {
	l, owner := &s.lease, s.lease.owner
	if owner.phase != PhaseCatchingUp {
		return
	}
	if owner.isStalled(now) || s.delaysUpstream(now, owner) {
		l.successor = s.findByPriority(now, func(*Peer) bool { return true })
		if l.successor != nil {
			owner.DelayUntil(now.Add(failureDelay))
			s.stopFetch(now, owner)
			owner.fetch.isReplaced = owner.isRelay && l.successor.isRelay
			l.release(owner)
		}
		return
	}
	elapsed := now.Sub(owner.fetch.startedAt)
	if elapsed < max(timeSlice, owner.extendedSlice) {
		return
	}
	l.successor = s.findOtherBranch(now, elapsed)
	hasSameBlocks := l.successor == nil
	if hasSameBlocks {
		// In a reconnect storm every catch-up starts slowly, and a change costs both relays a plan.
		l.successor = s.chooseSuccessor(now, owner, func(peer *Peer) bool {
			return s.awaitsLease(now, peer) && !s.defersUpload(now, peer) && peer.Offer.HasNewBlocks && (elapsed >= maxTimeSlice || !s.defersToTree(now, peer))
		})
	}
	if l.successor == nil {
		return
	}
	owner.extendedSlice = 0
	if owner.fetch.byteCount == 0 {
		owner.extendedSlice = min(2*elapsed, maxTimeSlice)
	}
	f := &owner.fetch
	s.stopFetch(now, owner)
	f.isReplaced = hasSameBlocks
	if hasSameBlocks && f.blockCount+f.resumableBytes > 0 {
		f.drainDeadline = now.Add(StopTimeout)
	}
	if hasSameBlocks && f.sender.ExceedsDuration(float64(f.resumableBytes), DrainTimeout) {
		s.actions = append(s.actions, Action{Kind: ActionCut, Peer: owner})
	}
}

// delaysUpstream reports whether the upstream waits for an abandoned owner.
// A fetch that has stopped the upstream for blocks that only the owner has keeps its time slice.
func (s *Scheduler) delaysUpstream(now time.Time, owner *Peer) bool {
	return owner.isAbandoned() && !owner.fetch.interruptsUpstream && slices.ContainsFunc(s.peers, func(peer *Peer) bool {
		return peer.Relation == tree.RelationUpstream && peer.canStart(now) && s.requiresLease(peer)
	})
}

// findOtherBranch returns a waiting peer with blocks that the lease's owner, which has run for elapsed, will not deliver.
func (s *Scheduler) findOtherBranch(now time.Time, elapsed time.Duration) *Peer {
	owner := s.lease.owner
	// Time slices rotate among all peers, but after a standby the tree edges come first.
	find := s.findCandidate
	if owner.Relation == tree.RelationStandby {
		find = s.findByPriority
	}
	return find(now, func(peer *Peer) bool {
		if peer.isUpload && owner.isBetweenRelays && elapsed < maxTimeSlice {
			return false // A tablet's own writes need no lease.
		}
		if peer.Relation == tree.RelationSubscriber && peer.fetch.needsLease && !peer.Offer.HasNewBlocks {
			return true
		}
		// The upstream probably gets a standby's newest blocks before its catch-up ends.
		isRecent := owner.Relation == tree.RelationUpstream && peer.Relation == tree.RelationStandby && !peer.Offer.FillsGap &&
			now.Sub(peer.Offer.Since) < s.getAntiEntropyDelay(peer)
		return peer.Offer.HasNewBlocks && !isRecent && !s.defersToTree(now, peer) && s.lacksOffer(now, owner, peer)
	})
}
