package syncer

import (
	"slices"
	"sync/atomic"
	"time"
)

// The scheduler decides what is fetched from whom. It is a state machine without I/O.
//
// Catch-ups that may overlap never run together: one holds the token, and the
// others wait for a time slice. Two kinds of fetch need no token. A tree
// neighbour follows once it has caught up, since the tree delivers each block
// once. And a small catch-up from a tree neighbour claims its blocks by ID first.
const (
	// repairDelay is how long the tree gets to deliver what a standby has announced.
	repairDelay = 2 * time.Second
	// crossRoleRepairDelay applies between a tablet and a relay. It outlasts the failover
	// among relays, during which every tablet's standby has blocks that its source lacks.
	crossRoleRepairDelay = 5 * time.Second
	// hopDelay extends repairDelay in a deep tree of tablets. It covers a push interval and a slow link.
	hopDelay = 500 * time.Millisecond
	// maxRepairDelay ends the wait for a source that has those blocks and is slow to send them.
	maxRepairDelay = 8 * time.Second
	// busyTreeRepairDelay precedes, and spaces, the fetches from standbys in the same tree, as long as
	// the tree has made progress within treeProgressTimeout. A busy tree is late everywhere, and
	// each such fetch restarts streams and adds to the load.
	busyTreeRepairDelay = 20 * time.Second
	treeProgressTimeout = 4 * time.Second
	timeSlice           = 2 * time.Second
	maxTimeSlice        = 8 * time.Second
	// stallTimeout, plus four round trips, is the silence after which a fetch gives way.
	stallTimeout = 1500 * time.Millisecond
	// stopTimeout is the silence after which a fetch that was asked to stop ends its connection.
	stopTimeout = 20 * time.Second
	// drainTimeout, plus four round trips, is how long a slow stream may keep other history waiting.
	// The trial of a peer that may have the same history waits up to stopTimeout, since that wait delays no other block.
	drainTimeout = 3 * time.Second
	// firstTrialDelay precedes the first trial of another peer with the same history. It doubles with each trial.
	firstTrialDelay = 3 * time.Second
	coverLifetime   = 2 * time.Second
	// emptyFetchInterval spaces the fetches from one peer that bring nothing.
	emptyFetchInterval = 500 * time.Millisecond
	claimRetryDelay    = 100 * time.Millisecond
	failureDelay       = 2 * time.Second
	// maxDuplicates stops a fetch that overlaps with another, so that it starts again from the current tips.
	maxDuplicates = 256
	// maxRelayDuplicates applies to a live stream between relays. A tablet that changes its
	// source uploads to both, and in a storm a restart costs far more than those blocks.
	maxRelayDuplicates = 4096
)

type fetchPhase uint8

const (
	phaseIdle fetchPhase = iota
	phaseCatchingUp
	phaseFollowing
	// phaseStopping drains the packs in flight, so that the next fetch starts from exact tips.
	phaseStopping
)

// fetchState is the scheduler's record of one peer.
type fetchState struct {
	owner *Session

	// The replica sets these inputs.
	relation                    Relation
	isEligible, isBetweenRelays bool
	// sharesRoot says that the peer is in the same tree.
	sharesRoot bool
	// cellularHopCount bounds the tablet links on the tree's path to the peer.
	cellularHopCount uint64
	// isSilent says that nothing has arrived lately. A fetch from a dead standby would interrupt the source for nothing.
	isSilent bool
	// isLost says that the peer has been silent for so long that nothing waits for the end of its fetch.
	isLost    bool
	roundTrip time.Duration
	// hasOffer says that the peer has had something new since offerSince. fillsGap says that it can read a missing block.
	hasOffer, fillsGap, isFarAhead bool
	offerSince                     time.Time
	hasClaims, lostClaim           bool
	// priorOfferAge is how long the offer had waited before offerSince, on earlier connections.
	priorOfferAge time.Duration
	// wasRefused says that a claim arrived while another fetch held the token or waited for it.
	wasRefused bool
	// isOutdated says that the replica has pruned since the fetch started.
	isOutdated bool
	// predatesStaging says that another peer's blocks have been staged since then.
	predatesStaging bool

	// queuedFragmentCount counts the fragments that have arrived and wait for this node. It needs no lock.
	queuedFragmentCount atomic.Int32

	phase fetchPhase
	// isBulk holds while the blocks of an exclusive catch-up arrive.
	isBulk                             bool
	needsToken                         bool
	startedAt, lastProgress, notBefore time.Time
	// lastDelivery is the last progress that the peer itself made. Starting or stopping a fetch does not count.
	lastDelivery time.Time
	// drainDeadline ends the wait for a stopping fetch. wasFollowing says that it was a live stream.
	drainDeadline time.Time
	wasFollowing  bool
	// isOvertaken says that an exclusive fetch has started while this one could still deliver blocks.
	// isOvertaking marks that other fetch, if this one was a catch-up.
	isOvertaken, isOvertaking  bool
	byteCount                  uint64
	blockCount, duplicateCount int
	// foreignBlockCount counts the merged blocks of a catch-up that the peer did not write.
	foreignBlockCount int
	// retryDelay doubles with each fetch in a row that fails or brings only duplicates.
	retryDelay time.Duration
	// extendedSlice grows while the time slices end before the first block, so that a slow discovery can finish.
	extendedSlice time.Duration
	// rate is the bytes per second of the last full time slice, or 0.
	rate float64

	// coveredBy is the peer that was asked at coverCheckedAt whether it has this one's offer too.
	coveredBy      *fetchState
	isCovered      bool
	coverCheckedAt time.Time
	// coverQuery is the peer whose offer this one is being asked about.
	coverQuery *fetchState
}

type actionKind uint8

const (
	actionStartExclusive actionKind = iota
	actionStartShared
	actionStop
	// actionCheckCover asks peer whether it has the offer of subject.
	actionCheckCover
	actionAbort
)

func (k actionKind) String() string {
	return [...]string{"start exclusive", "start shared", "stop", "check cover", "abort"}[k]
}

type action struct {
	kind          actionKind
	peer, subject *fetchState
}

type scheduler struct {
	isRelay bool
	peers   []*fetchState
	// nextRepair lets the tree run between two fetches from standbys, each of which interrupts the source.
	nextRepair time.Time
	// lastTreeProgress is the latest progress of a tree edge other than an upload.
	lastTreeProgress time.Time
	// isBehindTree says that this relay is working off the backlog of another.
	isBehindTree bool
	// holder has the token. successor gets it next, if it still needs it.
	holder, successor *fetchState
	// isWaiting says that a catch-up has waited since waitingSince for claimed blocks or a stopping fetch.
	isWaiting    bool
	waitingSince time.Time
	// isSuspended stops all fetches, for a snapshot download or a new horizon.
	isSuspended bool
	trialDelay  time.Duration
	pausedUntil time.Time
	actions     []action
}

func (s *scheduler) add(peer *fetchState) { s.peers = append(s.peers, peer) }

func (s *scheduler) remove(peer *fetchState) {
	s.peers = slices.DeleteFunc(s.peers, func(other *fetchState) bool { return other == peer })
	s.release(peer)
	if s.successor == peer {
		s.successor = nil
	}
}

func (s *scheduler) pause(now time.Time) { s.pausedUntil = now.Add(failureDelay) }

// findTokenOwner returns the peer that holds the token or waits for it, or nil.
func (s *scheduler) findTokenOwner() *fetchState {
	if s.holder == nil && s.isWaiting {
		return s.successor
	}
	return s.holder
}

// allowsClaims never lets a tablet's upload hold up a stream between relays, on which the whole fleet depends.
func (s *scheduler) allowsClaims(peer *fetchState) bool {
	if s.isBehindTree && s.isUpload(peer) {
		return false // See defersUpload.
	}
	owner := s.findTokenOwner()
	return owner == nil || s.isUpload(owner) && !s.isUpload(peer)
}

// isDrained reports whether no fetch is delivering blocks.
func (s *scheduler) isDrained(now time.Time) bool {
	return !slices.ContainsFunc(s.peers, func(peer *fetchState) bool {
		return peer.phase != phaseIdle && (peer.phase != phaseStopping || peer.isDraining(now))
	})
}

func (s *scheduler) release(peer *fetchState) {
	if s.holder == peer {
		s.holder = nil
	}
}

func (f *fetchState) recordProgress(now time.Time, byteCount uint64, blockCount, duplicateCount int) {
	f.byteCount += byteCount
	f.blockCount += blockCount
	if f.duplicateCount += duplicateCount; !f.isOverlapping() {
		f.lastProgress, f.lastDelivery = now, now
	}
}

// isOverlapping reports whether the stream has more duplicates than a relay's tolerated echo explains.
func (f *fetchState) isOverlapping() bool {
	limit := maxDuplicates
	if f.isBetweenRelays && f.phase == phaseFollowing {
		limit = maxRelayDuplicates
	}
	return f.duplicateCount >= limit+f.blockCount/(echoRatio-1)
}

func (f *fetchState) isStalled(now time.Time) bool {
	return now.Sub(f.lastProgress) > stallTimeout+4*f.roundTrip
}

// isDraining reports whether the next fetch should wait for the end of this one.
func (f *fetchState) isDraining(now time.Time) bool {
	return f.phase == phaseStopping && !f.isLost && !f.isStalled(now) && now.Before(f.drainDeadline)
}

// isRedundant reports whether the rest of the stream is what another fetch is
// delivering. Only closing the connection keeps that from being sent again. A
// catch-up may be the only source of its blocks, so it goes on, and whichever of the two brings a duplicate ends.
func (f *fetchState) isRedundant() bool {
	return f.isOvertaken && f.wasFollowing || (f.isOvertaken || f.isOvertaking) && f.duplicateCount > 0
}

func (f *fetchState) computeRate(now time.Time) float64 {
	return float64(f.byteCount+1) / max(now.Sub(f.startedAt), time.Millisecond).Seconds()
}

func (s *scheduler) recordCaughtUp(now time.Time, peer *fetchState) {
	if peer.phase == phaseCatchingUp {
		peer.phase = phaseFollowing
	}
	s.finishCatchUp(now, peer, true)
}

func (s *scheduler) recordEnd(now time.Time, peer *fetchState, reason endReason) {
	s.finishCatchUp(now, peer, peer.phase == phaseCatchingUp && reason == endDone)
	peer.phase = phaseIdle
	switch {
	case reason == endDeferred && (peer.lostClaim || peer.wasRefused && s.allowsClaims(peer)):
		peer.notBefore = now.Add(claimRetryDelay)
	case reason == endDeferred:
		peer.needsToken = true
	case reason == endSnapshot:
		peer.notBefore = now.Add(claimRetryDelay)
	case reason != endDone:
		peer.retryDelay = min(max(2*peer.retryDelay, failureDelay), maxRepairDelay)
		peer.notBefore = now.Add(peer.retryDelay)
	case peer.blockCount == 0 && peer.duplicateCount > 0:
		// The same request would bring the same blocks.
		peer.retryDelay = min(max(2*peer.retryDelay, emptyFetchInterval), stopTimeout)
		peer.notBefore = now.Add(peer.retryDelay)
	case peer.blockCount > 0:
		peer.retryDelay = 0
	case peer.notBefore.Before(now):
		peer.notBefore = peer.startedAt.Add(emptyFetchInterval)
	}
}

func (s *scheduler) finishCatchUp(now time.Time, peer *fetchState, isComplete bool) {
	if peer.isBulk && now.Sub(peer.startedAt) >= timeSlice {
		peer.rate = peer.computeRate(now)
	}
	if peer.isBulk && peer.relation == RelationStandby {
		s.nextRepair = now.Add(repairDelay)
	}
	if peer.isBulk && isComplete {
		// What the others had in common with this peer is here now, so the rest may be small enough to claim.
		for _, other := range s.peers {
			other.needsToken = false
		}
		s.trialDelay = 0
	}
	peer.isBulk, peer.isOvertaking = false, false
	s.release(peer)
}

func (s *scheduler) recordCover(now time.Time, asked *fetchState, isCovered bool) {
	if subject := asked.coverQuery; subject != nil {
		subject.coveredBy, subject.isCovered, subject.coverCheckedAt = asked, isCovered, now
		if asked.coverQuery = nil; !isCovered && asked.drainDeadline.Sub(now) > drainTimeout {
			asked.drainDeadline = now.Add(drainTimeout)
		}
	}
}

// decide returns the actions to take now. The result is valid until the next call.
func (s *scheduler) decide(now time.Time) []action {
	s.actions = s.actions[:0]
	s.lastTreeProgress, s.isBehindTree = time.Time{}, false
	for _, peer := range s.peers {
		// A node that is slow to store blocks must not blame their sender: each restart would add to its load.
		if peer.queuedFragmentCount.Load() > 0 {
			peer.recordProgress(now, 0, 0, 0)
		}
		if peer.relation != RelationStandby && !s.isUpload(peer) && peer.lastDelivery.After(s.lastTreeProgress) {
			s.lastTreeProgress = peer.lastDelivery
		}
		if peer.relation != RelationStandby && peer.isBetweenRelays && peer.isFarAhead && now.Sub(peer.lastDelivery) < treeProgressTimeout {
			s.isBehindTree = true
		}
		s.checkRunning(now, peer)
	}
	if s.isSuspended || now.Before(s.pausedUntil) {
		return s.actions
	}
	if s.holder != nil {
		s.considerPreemption(now)
	} else {
		s.grantToken(now)
	}
	for _, peer := range s.peers {
		if peer.relation != RelationStandby && peer.canStart(now) && !s.requiresToken(peer) {
			s.start(now, peer, actionStartShared)
		}
	}
	return s.actions
}

func (s *scheduler) checkRunning(now time.Time, peer *fetchState) {
	switch peer.phase {
	case phaseFollowing:
		// An offer that outlives a quiet stream was left out of it.
		isQuiet := peer.isStalled(now) && (!peer.isBetweenRelays || now.Sub(peer.lastProgress) > treeProgressTimeout)
		isIncomplete := peer.fillsGap || peer.hasOffer && now.Sub(peer.offerSince) > repairDelay && isQuiet
		if peer.relation == RelationStandby || isIncomplete || peer.isOutdated || peer.predatesStaging || s.isSuspended || peer.isOverlapping() {
			s.stop(now, peer)
		}
	case phaseCatchingUp:
		if s.isSuspended || peer.isOverlapping() || now.Sub(peer.lastProgress) > stopTimeout {
			s.stop(now, peer)
		}
	case phaseStopping:
		if !peer.isDraining(now) {
			s.release(peer)
		}
		if now.Sub(peer.lastProgress) > stopTimeout {
			s.actions = append(s.actions, action{kind: actionAbort, peer: peer})
		}
	case phaseIdle:
	}
}

func (f *fetchState) canStart(now time.Time) bool {
	return f.phase == phaseIdle && f.isEligible && !now.Before(f.notBefore)
}

// requiresToken reports whether an idle peer's next fetch must be exclusive.
func (s *scheduler) requiresToken(peer *fetchState) bool {
	switch peer.relation {
	case RelationSource:
		// The source is the likeliest to have much to send. It only shares with a subscriber or an upload.
		owner := s.findTokenOwner()
		mayShare := owner != nil && (s.allowsClaims(peer) || owner == s.holder && owner.relation == RelationSubscriber)
		return peer.needsToken || !mayShare
	case RelationSubscriber:
		return peer.needsToken || peer.isFarAhead
	default:
		return peer.hasOffer
	}
}

func (s *scheduler) start(now time.Time, peer *fetchState, kind actionKind) {
	peer.phase, peer.isBulk, peer.startedAt, peer.lastProgress = phaseCatchingUp, kind == actionStartExclusive, now, now
	peer.needsToken, peer.lostClaim, peer.hasOffer, peer.fillsGap, peer.coveredBy = false, false, false, false, nil
	peer.byteCount, peer.blockCount, peer.duplicateCount, peer.isOvertaken, peer.wasRefused, peer.predatesStaging = 0, 0, 0, false, false, false
	peer.foreignBlockCount = 0
	s.actions = append(s.actions, action{kind: kind, peer: peer})
}

func (s *scheduler) stop(now time.Time, peer *fetchState) {
	if peer.wasFollowing = peer.phase == phaseFollowing; peer.wasFollowing {
		peer.lastProgress = now
	}
	peer.phase, peer.drainDeadline = phaseStopping, now.Add(drainTimeout+4*peer.roundTrip)
	s.actions = append(s.actions, action{kind: actionStop, peer: peer})
}
