package tree

import (
	"cmp"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/wire"
)

const (
	// rootSettleTime is how long two roots must differ before a detour joins them. Relays that reach each other agree sooner.
	rootSettleTime = maxCandidateSilence
	// MaxRedialDelay is the longest backoff between two dials of a relay by another.
	MaxRedialDelay = 2 * time.Second
	// RoundTripMargin makes small differences between the round trips of two relays irrelevant.
	RoundTripMargin = 50 * time.Millisecond
)

// chooseUpstream takes the best edge that is responsive and feasible. It requests a sequence number for a better one
// that is not feasible, and probes and returns a better one that is silent, since its route may be stale.
func (t *Tree) chooseUpstream(now time.Time) (probed *Edge) {
	current, bestRelay := t.upstream, t.findBestRelay()
	isCurrentUsable := current != nil && t.isUsable(current) && !t.isAvoided(current)
	isCurrentSuspect := !t.isRelay && current != nil && current.GetLiveness(now) == LivenessSuspect
	t.hasSoundRelay = !t.isRelay && isCurrentUsable && current.isRelay && !isCurrentSuspect && !current.IsLagging()
	var best, bestInfeasible *Edge
	for _, e := range t.edges {
		e.request = sequenceRequest{}
		slot := &best
		switch {
		case !t.isUsable(e), t.isAvoided(e), e == current && isCurrentSuspect:
			continue
		case e == current:
		case t.isDetour(e) && !t.allowsDetour(now, e, bestRelay), t.awaitsRoot(now, e):
			continue
		case e.GetLiveness(now) != LivenessResponsive:
			slot = &probed
		case e.route.Sequence < t.getFeasibleSequence(e):
			slot = &bestInfeasible
		}
		if *slot == nil || t.compareCandidates(e, *slot) < 0 {
			*slot = e
		}
	}
	isBetter := func(e *Edge) bool { return e != nil && (best == nil || t.compareCandidates(e, best) < 0) }
	for _, e := range []*Edge{probed, bestInfeasible} {
		if isBetter(e) && e.route.Sequence < t.getFeasibleSequence(e) {
			e.request = sequenceRequest{e.route.Path[0], t.getFeasibleSequence(e)}
		}
	}
	if isBetter(probed) {
		probed.Probe(now)
	} else {
		probed = nil
	}
	if best != nil || !isCurrentUsable {
		t.upstream = best
	}
	return probed
}

// isDetour reports whether e joins two trees through a tablet: a relay would follow a tablet, or a tablet would leave its relay
// for another root. Tablets learn last of a root's death, so such a route needs a sequence number that the root has issued since.
func (t *Tree) isDetour(e *Edge) bool {
	return t.isRelay && !e.isRelay || t.hasSoundRelay && !e.route.hasRoot(t.upstream.route.Path[0])
}

// allowsDetour reports whether the relays have failed to join the two trees themselves. bestRelay may be nil.
func (t *Tree) allowsDetour(now time.Time, e, bestRelay *Edge) bool {
	if bestRelay != nil && compareReach(bestRelay, e) <= 0 {
		return false
	}
	// A slow root keeps its rank until it has read the votes. The relays have left it on purpose.
	current := t.upstream
	if current != nil && slices.Contains(current.peerAvoided, e.route.Path[0]&rankIdentityMask) {
		return false
	}
	// A route that was there before this node's root changed is probably about to change too.
	return min(now.Sub(t.rootSince), now.Sub(e.rootSince)) >= rootSettleTime &&
		(current == nil || !current.HasFailed && (current.SharesRoot() || current.route.hasRoot(assumedRoot)))
}

// findBestRelay returns a relay's best route through another relay, whether or not it can take it now. It is nil on a tablet.
func (t *Tree) findBestRelay() (best *Edge) {
	for _, e := range t.edges {
		if e.isBetweenRelays() && t.isUsable(e) && (best == nil || compareReach(e, best) < 0) {
			best = e
		}
	}
	return best
}

// awaitsRoot reports whether e is a new connection into a better tree, whose root may still connect itself. When a partition
// ends, the relays of one side have the same backlog. If it entered that tree at two nodes, each would push it to the other.
func (t *Tree) awaitsRoot(now time.Time, e *Edge) bool {
	return e.isBetweenRelays() && now.Sub(e.connectedAt) < MaxRedialDelay && len(e.route.Path) > 1 && !e.SharesRoot() &&
		slices.ContainsFunc(t.edges, func(other *Edge) bool { return other.isRelay && other.relation != RelationStandby })
}

// isUsable reports whether e has a loop-free route to a better root than this node.
func (t *Tree) isUsable(e *Edge) bool {
	path := e.route.Path
	return !e.HasFailed && !e.IsUploadOnly && !e.IsFull && len(path) > 0 && len(path) < wire.MaxRouteLength &&
		e.route.Cost <= (wire.MaxRouteLength-1)*tabletHopCost && path[0] < t.rank && !t.isOnPath(e)
}

// compareReach orders the better root first, and then the route with fewer tablets.
func compareReach(a, b *Edge) int {
	return cmp.Or(cmp.Compare(a.route.Path[0], b.route.Path[0]), cmp.Compare(a.route.countTablets(), b.route.countTablets()))
}

// getEntryRank returns the rank of the first relay after the last tablet on this relay's route through e.
func (t *Tree) getEntryRank(e *Edge) uint64 {
	entry := t.rank
	for _, rank := range slices.Backward(e.route.Path) {
		if rank&tabletRankBit != 0 {
			break
		}
		entry = rank
	}
	return entry
}

// compareCandidates orders the better upstream first. Every hop makes a route worse in this order, so the choices converge.
func (t *Tree) compareCandidates(a, b *Edge) int {
	preferIf := func(holds func(*Edge) bool) int {
		switch {
		case holds(a) == holds(b):
			return 0
		case holds(a):
			return -1
		default:
			return 1
		}
	}
	byCost := cmp.Compare(a.getCost(), b.getCost())
	switch {
	case t.isRelay:
		// Relays that have entered a tree through several tablets at once keep one of those cellular links.
		byCost = cmp.Or(cmp.Compare(t.getEntryRank(a), t.getEntryRank(b)), byCost)
	case a.isRelay || b.isRelay:
		// By cost, every tablet would follow the root.
		byCost = preferIf(func(e *Edge) bool { return e.isRelay })
	}
	return cmp.Or(
		preferIf(func(e *Edge) bool { return !e.IsLagging() }),
		compareReach(a, b),
		byCost,
		preferIf(func(e *Edge) bool { return e.Load != LoadExcess && (e == t.upstream || t.mayMoveTo(e)) }),
		preferIf(func(e *Edge) bool { return e.Load == LoadLow && t.isMuchNearer(e) && t.mayMoveTo(e) }),
		preferIf(func(e *Edge) bool { return e == t.upstream }),
	)
}

// isMuchNearer reports whether the round trip of e is well under that of the upstream.
func (t *Tree) isMuchNearer(e *Edge) bool {
	roundTrip := e.liveness.minRoundTrip
	return t.upstream != nil && roundTrip > 0 && roundTrip*3/2+RoundTripMargin/2 < t.upstream.liveness.minRoundTrip
}

// mayMoveTo postpones a voluntary change of upstream while this node or the new upstream is catching up.
func (t *Tree) mayMoveTo(e *Edge) bool {
	return (t.upstream == nil || !t.upstream.IsCatchingUp) && !e.IsBehind
}
