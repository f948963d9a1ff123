package syncer

import (
	"slices"
	"time"
)

// grantToken starts the next exclusive catch-up, once nothing that may overlap with it is in flight.
func (s *scheduler) grantToken(now time.Time) {
	var source *fetchState
	isTreeActive := false
	for _, peer := range s.peers {
		if peer.relation != RelationStandby && peer.phase != phaseIdle {
			if isTreeActive = true; peer.relation == RelationSource && peer.phase != phaseStopping {
				source = peer
			}
		}
	}
	next := s.successor
	if next == nil || !next.canStart(now) || !s.requiresToken(next) {
		next = s.findByPriority(now, func(peer *fetchState) bool {
			return peer.relation != RelationStandby || s.isRepairDue(now, peer, source, isTreeActive)
		})
	}
	if !s.isWaiting {
		s.waitingSince = now
	}
	if s.successor, s.isWaiting = next, next != nil; next == nil {
		return
	}
	// A standby may have what the source is about to push.
	if next.relation == RelationStandby && source != nil && !s.isUpload(next) {
		s.stop(now, source)
	}
	if slices.ContainsFunc(s.peers, func(peer *fetchState) bool {
		isInFlight := peer.isDraining(now) || peer.hasClaims && !peer.isStalled(now) && now.Sub(s.waitingSince) < drainTimeout
		return isInFlight && !s.mayOverlap(peer, next)
	}) {
		return
	}
	for _, peer := range s.peers {
		peer.isOvertaken = peer.phase == phaseStopping && !s.mayOverlap(peer, next)
		next.isOvertaking = next.isOvertaking || peer.isOvertaken && !peer.wasFollowing
	}
	s.holder, s.successor, s.isWaiting = next, nil, false
	s.start(now, next, actionStartExclusive)
}

// isUpload reports whether peer is a tablet and this node a relay.
func (s *scheduler) isUpload(peer *fetchState) bool { return s.isRelay && !peer.owner.peer.IsRelay }

// mayOverlap reports whether next starts without waiting for running. A few blocks that
// a relay receives twice cost less than a cellular stall that holds up all of its tablets.
func (s *scheduler) mayOverlap(running, next *fetchState) bool {
	return s.isUpload(running) && !running.isBulk && !s.isUpload(next)
}

// getPriority is lowest for the peer whose stream carries the most. While a tree edge
// waits for the token, every standby has an offer, so serving those first never ends.
func (f *fetchState) getPriority() int {
	priority := 0
	switch f.relation {
	case RelationSource:
		return 0
	case RelationSubscriber:
		priority = 1
	case RelationStandby:
		priority = 3
	}
	if !f.owner.peer.IsRelay {
		priority++
	}
	return priority
}

const priorityCount = 5

// findByPriority is findCandidate among the accepted peers of the lowest priority value.
func (s *scheduler) findByPriority(now time.Time, accept func(*fetchState) bool) *fetchState {
	for priority := range priorityCount {
		if found := s.findCandidate(now, func(peer *fetchState) bool { return peer.getPriority() == priority && accept(peer) }); found != nil {
			return found
		}
	}
	return nil
}

// findCandidate returns the accepted peer that has waited longest for the token, the source first among equals.
func (s *scheduler) findCandidate(now time.Time, accept func(*fetchState) bool) *fetchState {
	var best *fetchState
	for _, peer := range s.peers {
		if !peer.canStart(now) || !s.requiresToken(peer) || s.defersUpload(now, peer) {
			continue
		}
		isBetter := best == nil || peer.startedAt.Before(best.startedAt) ||
			peer.startedAt.Equal(best.startedAt) && peer.relation == RelationSource
		if isBetter && accept(peer) {
			best = peer
		}
	}
	return best
}

// getRepairDelay returns how long the tree may take to deliver what standby has.
func (s *scheduler) getRepairDelay(standby *fetchState) time.Duration {
	if standby.owner.peer.IsRelay != s.isRelay {
		return crossRoleRepairDelay
	}
	return max(repairDelay, time.Duration(standby.cellularHopCount)*hopDelay)
}

// defersToTree reports whether peer is a standby whose offer the tree will probably still deliver.
func (s *scheduler) defersToTree(now time.Time, peer *fetchState) bool {
	return peer.relation == RelationStandby && peer.sharesRoot && !peer.fillsGap && now.Sub(s.lastTreeProgress) < treeProgressTimeout &&
		min(now.Sub(peer.offerSince)+peer.priorOfferAge, now.Sub(s.nextRepair)) < busyTreeRepairDelay
}

// defersUpload reports whether peer is a tablet whose blocks of other authors are probably in the
// backlog that the tree is delivering. They would arrive twice, here and at the root.
func (s *scheduler) defersUpload(now time.Time, peer *fetchState) bool {
	return s.isBehindTree && s.isUpload(peer) && !peer.fillsGap && min(now.Sub(peer.offerSince), now.Sub(peer.startedAt)) < busyTreeRepairDelay
}

// isRepairDue reports whether the tree has failed to deliver the offer of a standby.
func (s *scheduler) isRepairDue(now time.Time, standby, source *fetchState, isTreeActive bool) bool {
	age, delay := now.Sub(standby.offerSince), s.getRepairDelay(standby)
	switch {
	case !isTreeActive:
		return true
	case standby.isSilent, s.defersToTree(now, standby):
		return false
	case !standby.fillsGap && (age < delay || now.Before(s.nextRepair)):
		return false
	case age >= max(maxRepairDelay, 2*delay):
		return true
	case source == nil:
		return true
	default:
		isCovered, isKnown := s.checkCover(now, source, standby)
		return isKnown && !isCovered
	}
}

// checkCover reports whether asked has the offer of subject too, and asks if that is not known.
func (s *scheduler) checkCover(now time.Time, asked, subject *fetchState) (isCovered, isKnown bool) {
	isKnown = subject.coveredBy == asked
	isFresh := isKnown && now.Sub(subject.coverCheckedAt) < coverLifetime
	if !isFresh && asked.coverQuery == nil {
		asked.coverQuery = subject
		s.actions = append(s.actions, action{kind: actionCheckCover, peer: asked, subject: subject})
	}
	// A stale "no" must not start a fetch.
	return isKnown && subject.isCovered, isFresh || isKnown && subject.isCovered
}

// considerPreemption takes the token from a holder that has stalled, that keeps
// another branch waiting, or that may be slower than a peer with the same history.
func (s *scheduler) considerPreemption(now time.Time) {
	holder := s.holder
	if holder.phase != phaseCatchingUp {
		return
	}
	if holder.isStalled(now) {
		if s.successor = s.findByPriority(now, func(*fetchState) bool { return true }); s.successor != nil {
			holder.notBefore = now.Add(failureDelay)
			s.stop(now, holder)
			s.release(holder)
		}
		return
	}
	elapsed := now.Sub(holder.startedAt)
	if elapsed < max(timeSlice, holder.extendedSlice) {
		return
	}
	// Time slices rotate among all peers, but a standby hands back to the tree first.
	find := s.findCandidate
	if holder.relation == RelationStandby {
		find = s.findByPriority
	}
	s.successor = find(now, func(peer *fetchState) bool {
		if s.isUpload(peer) && holder.isBetweenRelays && elapsed < maxTimeSlice {
			return false // A tablet's own writes need no token.
		}
		if peer.relation == RelationSubscriber && peer.needsToken && !peer.hasOffer {
			return true
		}
		// The source probably gets a standby's newest blocks before its catch-up ends.
		isRecent := holder.relation == RelationSource && peer.relation == RelationStandby && !peer.fillsGap &&
			now.Sub(peer.offerSince) < s.getRepairDelay(peer)
		if !peer.hasOffer || isRecent || s.defersToTree(now, peer) {
			return false
		}
		isCovered, isKnown := s.checkCover(now, holder, peer)
		return isKnown && !isCovered
	})
	isTrial := s.successor == nil
	if isTrial {
		const minSpeedup = 1.5
		// A trial costs both relays a plan. In a reconnect storm all tablets would start one together.
		const maxTrialRate = 64 << 10
		isSlow := elapsed >= maxTimeSlice && holder.computeRate(now) < maxTrialRate
		isTrialDue := elapsed >= max(s.trialDelay, firstTrialDelay)
		s.successor = s.findCandidate(now, func(peer *fetchState) bool {
			isCellularDetour := s.isUpload(peer) && !s.isUpload(holder)
			return peer.hasOffer && !isCellularDetour && (isSlow || !s.defersToTree(now, peer)) &&
				(peer.rate > minSpeedup*holder.computeRate(now) || peer.rate == 0 && isTrialDue)
		})
		if s.successor != nil && s.successor.rate == 0 {
			s.trialDelay = 2 * max(s.trialDelay, firstTrialDelay)
		}
	}
	if s.successor != nil {
		if holder.extendedSlice = 0; holder.byteCount == 0 {
			holder.extendedSlice = min(2*elapsed, maxTimeSlice)
		}
		if s.stop(now, holder); isTrial && holder.blockCount > 0 {
			holder.drainDeadline = now.Add(stopTimeout)
		}
	}
}
