package tree

import (
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/wire"
)

// A relay that answers pings may still merge or send too slowly, and hold back its whole subtree. So a node compares what
// its upstream delivers with what its standby relays announce, and avoids an upstream that lags behind them. The root is no
// exception: once most relays avoid it, all elect another. A fleet that is merely busy lags under any upstream, so each
// change doubles the tolerance, until nothing has lagged for lagRecoveryTime.
const (
	// lagTolerance is how long a node may lack a block that a standby has announced. Its second half is spent confirming that.
	lagTolerance    = 2 * time.Second
	maxLagDoublings = 4
	lagRecoveryTime = 10 * time.Second
	// minAvoidanceTime outlasts that, since a slow root needs long to resign.
	minAvoidanceTime = 3 * lagRecoveryTime
	// minConfirmingVotes exceeds the one vote of a relay whose own link is at fault.
	minConfirmingVotes = 2
	// LagMarginBlocks exceeds the difference between two relays that merge only their own tablets' writes while the root fails.
	LagMarginBlocks = 32
)

// Delivery is what a peer has delivered and announced. It must be current at each call of Tree.Check.
type Delivery struct {
	// IsStreamDrained says that this node has caught up with the peer, and has stored all that it has received from it.
	IsStreamDrained bool
	// OfferAge is how long this node has lacked a block that the peer has announced.
	OfferAge time.Duration
	// LeadBlocks is how many more blocks than this node the peer has merged.
	LeadBlocks int64
	// HasMostWrites says that LeadBlocks exceeds what this node has merged lately, and that this is too little for a bulk transfer.
	HasMostWrites bool
	// IsAnnouncing says that the peer has merged blocks since its previous announcement was due.
	IsAnnouncing bool
	// IsSparse says that writes have lately been so rare that a pause is normal.
	IsSparse bool
	// IsSlow says that the peer is seconds behind this node.
	IsSlow bool
}

type lagDetector struct {
	// since is when the standbys began to be ahead of upstream, or zero. lastLag is when that last exceeded lagTolerance.
	upstream       *Edge
	since, lastLag time.Time
	doublings      int
	// avoided has the identities of the lagging relays, which outlast their connections. Queued routes share it, so it is copied on write.
	avoided []uint64
	// outvoted has the identities that most of a relay's neighbours avoid, sorted. Relays pass on only avoided, so that a vote expires.
	outvoted []uint64
}

// IsLagging reports whether this node, or most relays, have left the peer for delivering late.
func (e *Edge) IsLagging() bool {
	return slices.Contains(e.tree.lag.avoided, e.identity) || slices.Contains(e.tree.lag.outvoted, e.identity)
}

// avoids reports whether the peer has left other for delivering late, or has told this tablet that most relays have.
func (e *Edge) avoids(other *Edge) bool { return slices.Contains(e.peerAvoided, other.identity) }

// HasLeftUpstream reports whether the peer is a relay that has left this relay's upstream for delivering late.
func (e *Edge) HasLeftUpstream() bool {
	return e.isBetweenRelays() && e.tree.upstream != nil && e.avoids(e.tree.upstream)
}

// isAvoided reports whether a relay prefers having no upstream to e. It then forms a tree
// with the others that have left e or its root, and so needs nothing from the slow relay.
func (t *Tree) isAvoided(e *Edge) bool {
	return t.isRelay && (e.IsLagging() || slices.Contains(t.lag.outvoted, e.route.Path[0]&rankIdentityMask))
}

// listAvoided returns the identities for the route that is sent on e. A relay gets this relay's votes, and a tablet the result.
func (e *Edge) listAvoided() []uint64 {
	switch d := &e.tree.lag; {
	case !e.tree.isRelay:
		return nil
	case e.isRelay:
		return d.avoided
	default:
		return d.outvoted[:min(len(d.outvoted), wire.MaxAvoidedRelays)]
	}
}

// checkLag marks the upstream as lagging once the standbys have been ahead of it without a break.
func (t *Tree) checkLag(now time.Time) {
	d := &t.lag
	if now.Sub(d.lastLag) >= lagRecoveryTime {
		d.doublings = 0
	}
	if now.Sub(d.lastLag) >= minAvoidanceTime {
		d.avoided = nil
	}
	if t.hasElectedRoot() && now.Sub(t.rootSince) < lagRecoveryTime {
		d.doublings = max(d.doublings, 1)
	}
	ahead := t.listRelaysAhead(now)
	if len(ahead) == 0 || d.upstream != t.upstream {
		d.upstream, d.since = t.upstream, now
	}
	// Bytes that have arrived since show that this node's own link has not stalled.
	lag, isLinkUp := lagTolerance/2+now.Sub(d.since), false
	for _, e := range ahead {
		isLinkUp = isLinkUp || e.LastReceived.After(d.since.Add(lagTolerance/4))
		if t.confirmsLag(e) {
			lag, isLinkUp = max(lag, e.OfferAge, lagTolerance), true
			// The relays have applied their own doubled tolerances. The tablet's only keeps it from alternating between two slow relays.
			if !e.avoids(e) && !e.IsLagging() {
				lag = max(lag, lagTolerance<<d.doublings)
			}
		}
	}
	if age := t.getConfirmedOfferAge(now, ahead); age >= lagTolerance {
		lag, isLinkUp = max(lag, age), true
	}
	if silence := t.getConfirmedSilence(now); silence >= lagTolerance {
		lag, isLinkUp = max(lag, silence), true
	}
	if t.isUpstreamUnresponsive(now) {
		lag, isLinkUp = max(lag, lagTolerance<<d.doublings), true
	}
	if len(ahead) > 0 && t.hasConfirmingVotes() {
		lag, isLinkUp = max(lag, lagTolerance), true
	}
	if lag < lagTolerance || !isLinkUp {
		return
	}
	if d.lastLag = now; lag >= lagTolerance<<d.doublings {
		d.since, d.doublings = now, min(d.doublings+1, maxLagDoublings)
		others := slices.DeleteFunc(slices.Clone(d.avoided), func(identity uint64) bool {
			return identity == t.upstream.identity || slices.ContainsFunc(ahead, func(e *Edge) bool { return e.identity == identity })
		})
		others = append(others, t.upstream.identity)
		d.avoided = others[max(0, len(others)-wire.MaxAvoidedRelays):]
	}
}

// hasElectedRoot reports whether this node's tree has replaced that of an outvoted relay. The election counts as a change of upstream
// for every node: the new root serves all catch-ups at once, and a node that left a late relay meanwhile would add to that load.
func (t *Tree) hasElectedRoot() bool {
	if t.isRelay {
		return len(t.lag.outvoted) > 0
	}
	return t.upstream != nil && len(t.upstream.peerAvoided) > 0 &&
		!slices.ContainsFunc(t.edges, func(e *Edge) bool { return e.avoids(t.upstream) })
}

// getConfirmedOfferAge returns how long a relay has lacked the offers of a quarter of the standbys in ahead, and of at least two.
// Most standbys are ahead only once the last of them has announced, and the first ones have by then confirmed the lag.
// An offer counts from the last change of upstream or root, once a standby has been heard since the lag was first seen.
// A relay that has left the upstream counts as an offer of lagTolerance, since it has measured that lag itself.
func (t *Tree) getConfirmedOfferAge(now time.Time, ahead []*Edge) time.Duration {
	if !t.isRelay || !slices.ContainsFunc(ahead, func(e *Edge) bool { return e.LastReceived.After(t.lag.since) }) {
		return 0
	}
	var ages []time.Duration
	for _, e := range t.edges {
		var age time.Duration
		if slices.Contains(ahead, e) {
			age = e.OfferAge
		}
		if e.HasLeftUpstream() {
			age = max(age, lagTolerance)
		}
		if age > 0 {
			ages = append(ages, min(age, now.Sub(t.rootSince), now.Sub(t.upstream.relationSince)))
		}
	}
	count := max(minConfirmingVotes, len(ahead)/4)
	if len(ages) < count {
		return 0
	}
	slices.Sort(ages)
	return ages[len(ages)-count]
}

// getConfirmedSilence returns how long a relay has heard other relays, and not its upstream. A vote then
// moves the tablets of a paused root too, which the mere timeout of the connection would not.
func (t *Tree) getConfirmedSilence(now time.Time) time.Duration {
	upstream := t.upstream
	if upstream == nil || !upstream.isBetweenRelays() || !slices.ContainsFunc(t.edges, func(e *Edge) bool {
		return e.isRelay && e.LastReceived.Sub(upstream.LastReceived) >= lagTolerance*3/4
	}) {
		return 0
	}
	return min(now.Sub(upstream.LastReceived), now.Sub(upstream.relationSince)) - 2*upstream.liveness.roundTrip
}

// hasConfirmingVotes reports whether enough relays have left this relay's upstream that it need not confirm a lag itself.
// The relays then leave together. While only some have left, blocks reach the slow relay on several paths.
func (t *Tree) hasConfirmingVotes() bool {
	voteCount := 0
	for _, e := range t.edges {
		if e.HasLeftUpstream() {
			voteCount++
		}
	}
	return voteCount >= minConfirmingVotes
}

// confirmsLag reports whether a tablet's standby e says that most relays avoid the tablet's upstream.
// The tablets of a slow root would otherwise wait for the new tree, and then for its next announcement.
func (t *Tree) confirmsLag(e *Edge) bool {
	// If they avoid both, each would send the tablet to the other, so e must also have what the tablet lacks.
	return !t.isRelay && e.avoids(t.upstream) &&
		(!e.avoids(e) || e.OfferAge >= lagTolerance || e.OfferAge > 0 && e.LeadBlocks > LagMarginBlocks)
}

// listRelaysAhead returns the standbys with blocks that the upstream should have delivered.
func (t *Tree) listRelaysAhead(now time.Time) (ahead []*Edge) {
	// A new root is not to blame for the age of the backlog that it collects.
	if t.upstream == nil || !t.upstream.isRelay || t.isRelay && now.Sub(t.rootSince) < lagTolerance/2 {
		return nil
	}
	var standbyCount, voteCount, timelyCount int
	for _, e := range t.edges {
		// A slow relay holds back its own tablets' writes, and a tree with a better root is about to be joined.
		if !e.isRelay || e == t.upstream || e.IsSlow || e.IsFull || !e.HasRoute() || t.isRelay && e.route.Path[0] < t.route.Path[0] {
			continue
		}
		isStandby := e.relation == RelationStandby && !t.isOnPath(e)
		if isStandby {
			standbyCount++
		}
		// While the root fails, every relay has blocks that the others lack. A tablet gains only from one that has more.
		hasLead := t.isRelay || e.hasClearLead()
		isAhead := hasLead && e.OfferAge >= lagTolerance/2 && t.upstream.IsStreamDrained
		switch {
		case isStandby && (isAhead || t.confirmsLag(e)) && e.GetLiveness(now) == LivenessResponsive:
			ahead = append(ahead, e)
		case e.avoids(t.upstream):
			voteCount++
		case isStandby && e.IsAnnouncing:
			timelyCount++
		}
	}
	// One standby may itself be the one that sends late. So a relay needs two if it has
	// them, and more than those whose blocks do arrive. A relay without new blocks abstains.
	// If most writes enter at one standby, no second one can be ahead, and the others merge only what the upstream still passes on.
	hasMostWrites := slices.ContainsFunc(ahead, func(e *Edge) bool { return e.HasMostWrites && e.hasClearLead() })
	if voteCount += len(ahead); t.isRelay && !hasMostWrites && (voteCount < min(2, standbyCount) || voteCount <= timelyCount) {
		return nil
	}
	return ahead
}

func (e *Edge) hasClearLead() bool {
	return e.LeadBlocks > LagMarginBlocks || e.LeadBlocks > 0 && e.OfferAge >= 2*lagTolerance
}

// countVotes updates outvoted. A relay in it ranks itself behind its neighbours, whatever the clocks say, or it would stay a root.
func (t *Tree) countVotes() {
	if !t.isRelay {
		return
	}
	votes, lastRank := slices.Clone(t.lag.avoided), t.rank
	// The neighbours of a distant relay may be content with it. A slow neighbour stays a candidate when its connection ends.
	candidates, neighbourCount := slices.Concat(t.lag.avoided, t.lag.outvoted, []uint64{t.rank & rankIdentityMask}), 0
	for _, e := range t.edges {
		if e.isRelay && e.HasRoute() {
			votes, candidates, neighbourCount = append(votes, e.peerAvoided...), append(candidates, e.identity), neighbourCount+1
			lastRank = max(lastRank, e.route.Path[len(e.route.Path)-1])
		}
	}
	t.lag.outvoted = nil
	if len(votes) == 0 {
		return
	}
	voteCounts := map[uint64]int{}
	for _, identity := range votes {
		if voteCounts[identity]++; voteCounts[identity] == max(1, neighbourCount/2)+1 && slices.Contains(candidates, identity) {
			t.lag.outvoted = append(t.lag.outvoted, identity)
		}
	}
	slices.Sort(t.lag.outvoted)
	if t.upstream == nil && lastRank > t.rank && slices.Contains(t.lag.outvoted, t.rank&rankIdentityMask) {
		t.setRankTime(uint32(lastRank>>rankTimeShift) + 1)
	}
}
