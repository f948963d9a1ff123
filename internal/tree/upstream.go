package tree

import (
	"cmp"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/wire"
)

const (
	// holdDownTime is how long a node refuses longer routes to a root after losing its own, since those may
	// be stale routes to a root that has died. After it, a peer with such a route counts as silent.
	holdDownTime = maxCandidateSilence
	// rootSettleTime is how long a better root must last before a tablet leaves its relay or carries
	// a relay's traffic. By then every tablet has closed its connection to a dead root.
	rootSettleTime = SilenceTimeout - relaySilenceTimeout + holdDownTime
	// MaxRedialDelay is the longest backoff between two dials of a relay by another.
	MaxRedialDelay = 2 * time.Second
	// RoundTripMargin makes small differences between the round trips of two relays irrelevant.
	RoundTripMargin = 50 * time.Millisecond
)

// holdDown refuses routes to root that cost more than cost.
type holdDown struct {
	root, cost uint64
	until      time.Time
}

// startHoldDown starts a hold-down if the route through the upstream has failed or become worse.
func (t *Tree) startHoldDown(now time.Time) {
	upstream, root := t.upstream, t.route.Path[0]
	if upstream == nil || now.Before(t.holdDown.until) {
		return
	}
	if upstream.HasFailed || upstream.route.Path[0] > root || upstream.route.hasRoot(root) && upstream.getCost() > t.route.Cost {
		t.holdDown = holdDown{root, t.route.Cost, now.Add(holdDownTime)}
	}
}

// chooseUpstream returns the best responsive edge, and the best silent one if that is better.
func (t *Tree) chooseUpstream(now time.Time) (best, bestSilent *Edge) {
	current := t.upstream
	isCurrentUsable := current != nil && t.isUsable(now, current)
	isCurrentSuspect := !t.isRelay && current != nil && current.GetLiveness(now) == LivenessSuspect
	// A tablet stays with its relay while the relays elect a new root.
	staysWithRelay := !t.isRelay && isCurrentUsable && current.isRelay && !isCurrentSuspect
	// A route that was there before this node's root changed is probably about to change too.
	hasSettled := now.Sub(t.rootSince) >= rootSettleTime && (current == nil || current.SharesRoot() && !current.HasFailed)
	for _, e := range t.edges {
		if !t.isUsable(now, e) || e == current && isCurrentSuspect {
			continue
		}
		mustSettle := t.isRelay && !e.isRelay || staysWithRelay && !e.route.hasRoot(current.route.Path[0])
		if e != current && (mustSettle && (!hasSettled || now.Sub(e.rootSince) < rootSettleTime) || t.awaitsRoot(now, e)) {
			continue
		}
		slot := &best
		if e != current && e.GetLiveness(now) != LivenessResponsive {
			slot = &bestSilent
		}
		if *slot == nil || t.compareCandidates(e, *slot) < 0 {
			*slot = e
		}
	}
	if bestSilent != nil && best != nil && t.compareCandidates(bestSilent, best) >= 0 {
		bestSilent = nil
	}
	if best == nil && isCurrentSuspect && isCurrentUsable {
		best = current
	}
	return best, bestSilent
}

// awaitsRoot reports whether e is a new connection into a better tree, whose root may still connect itself. When a partition
// ends, the relays of one side have the same backlog. If it entered that tree at two nodes, each would push it to the other.
func (t *Tree) awaitsRoot(now time.Time, e *Edge) bool {
	return e.isBetweenRelays() && now.Sub(e.connectedAt) < MaxRedialDelay && len(e.route.Path) > 1 && !e.SharesRoot() &&
		slices.ContainsFunc(t.edges, func(other *Edge) bool { return other.isRelay && other.relation != RelationStandby })
}

// isUsable reports whether e has a loop-free route to a better root than this node, which no hold-down refuses.
func (t *Tree) isUsable(now time.Time, e *Edge) bool {
	path, cost := e.route.Path, e.route.Cost
	if e.HasFailed || e.IsUploadOnly || e.IsFull || len(path) == 0 || len(path) >= wire.MaxRouteLength || cost > (wire.MaxRouteLength-1)*tabletHopCost ||
		path[0] >= t.rank || slices.ContainsFunc(path, t.isOwnRank) {
		return false
	}
	if now.Before(t.holdDown.until) && path[0] == t.holdDown.root {
		return cost < t.holdDown.cost || cost == t.holdDown.cost && !t.isRelay
	}
	return true
}

// compareCandidates orders the better upstream first.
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
	if !t.isRelay && a.isRelay && b.isRelay {
		byCost = 0 // Otherwise every tablet would follow the root.
	}
	return cmp.Or(
		cmp.Compare(a.route.Path[0], b.route.Path[0]),
		preferIf(func(e *Edge) bool { return e.isRelay }),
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
