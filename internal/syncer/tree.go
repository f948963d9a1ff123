package syncer

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/schedule"
	"github.com/norvane/dagkv/internal/wire"
)

// Live blocks flow along a spanning tree of the connections: each node follows
// its upstream, and is followed by it. A tree has one path between two nodes, so
// no block arrives twice or before its parents. The tree comes from a path-vector
// protocol whose root is the node of lowest rank. The root is no leader: it
// decides nothing, and announcements repair whatever a changing tree misses.
const (
	// tabletHopCost steers relays away from routes over cellular links.
	tabletHopCost = 8
	// holdDownTime is how long a node refuses longer routes to a root after losing
	// its own, since those may be stale routes to a root that has died.
	holdDownTime = 1500 * time.Millisecond
	// rootSettleTime is how long a better root must last before a tablet leaves its relay or carries a relay's traffic.
	// With relaySilenceTimeout it exceeds treeSilenceTimeout, so that by then no tablet advertises a dead root.
	rootSettleTime = 4 * time.Second
	// rootRedialWait is the longest backoff between two dials.
	rootRedialWait = 2 * time.Second
	// maxCandidateSilence is the silence after which a standby must answer a ping to become the upstream.
	// Its route may be as old as standbySilenceTimeout. Under load it announces every second.
	maxCandidateSilence = 1500 * time.Millisecond
	// maxUpstreamSilence is the silence after which a tablet prefers a responsive standby to its upstream.
	maxUpstreamSilence = 3500 * time.Millisecond
	// maxUpstreamLagBlocks exceeds what a tenfold peak writes between two announcements.
	maxUpstreamLagBlocks = 4096
	// rankIdentityMask selects the bits of a relay's rank that do not depend on the time.
	rankIdentityMask = 1<<63 | 1<<31 - 1
)

// Relation is the role of a connection in the spanning tree.
type Relation = schedule.Relation

// The relations of a peer to this node. The API calls the upstream the source.
const (
	RelationStandby    = schedule.RelationStandby
	RelationSource     = schedule.RelationUpstream
	RelationSubscriber = schedule.RelationSubscriber
)

// route leads from the root, path[0], to the node that advertises it.
type route struct {
	path []uint64
	cost uint64
}

func (r route) equals(other route) bool {
	return r.cost == other.cost && slices.Equal(r.path, other.path)
}

type treeState struct {
	connectedAt time.Time
	// route is empty until the peer has sent one. rootSince is when its root last changed.
	route     route
	rootSince time.Time
	// isSubscribed says that this node is the peer's upstream.
	isSubscribed bool

	sentRoute        route
	sentIsSubscribed bool
}

type holdDown struct {
	root, cost uint64
	until      time.Time
}

// computeRank orders every relay before every tablet.
func computeRank(name string, isRelay bool) uint64 {
	hash := sha256.Sum256([]byte(name))
	rank := binary.BigEndian.Uint64(hash[:]) >> 1
	if !isRelay {
		rank |= 1 << 63
	}
	return rank
}

// renewRank puts a relay that starts, or that reconnects to the other relays, behind
// all of them. It lacks their recent blocks, and as the root it would stall the fleet.
func (r *Replica) renewRank(now time.Time) {
	if r.rank = computeRank(r.config.Name, r.config.IsRelay); r.config.IsRelay {
		r.rank = r.rank&rankIdentityMask | uint64(uint32(now.Unix()))<<31
	}
}

// isOwnRank reports whether rank is this node's, also from before renewRank.
func (r *Replica) isOwnRank(rank uint64) bool {
	return rank == r.rank || r.config.IsRelay && (rank^r.rank)&rankIdentityMask == 0
}

// PreferSource names the relay that a tablet should follow when it has a choice.
func (r *Replica) PreferSource(name string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.preferredUpstream = name
}

// assumeRoute lets a tablet without an upstream fetch from a relay in its first message, a round trip earlier.
func (s *Session) assumeRoute(now time.Time) {
	if s.peer.IsRelay && !s.replica.config.IsRelay && s.replica.upstream == nil {
		s.handleRoute(now, route{path: []uint64{computeRank(s.peer.Name, true)}}, false)
	}
}

func (s *Session) handleRoute(now time.Time, received route, isSubscribed bool) {
	if len(s.tree.route.path) == 0 || s.tree.route.path[0] != received.path[0] {
		s.tree.rootSince = now
	}
	s.tree.route, s.tree.isSubscribed = received, isSubscribed
}

func (r *Replica) getHopCost(s *Session) uint64 {
	if r.config.IsRelay && s.peer.IsRelay {
		return 1
	}
	return tabletHopCost
}

// updateTree chooses the upstream, and tells the peers what has changed.
func (r *Replica) updateTree(now time.Time) {
	if upstream := r.upstream; upstream != nil && !now.Before(r.holdDown.until) && (upstream.hasFailed ||
		upstream.tree.route.path[0] > r.route.path[0] ||
		upstream.tree.route.path[0] == r.route.path[0] && upstream.tree.route.cost+r.getHopCost(upstream) > r.route.cost) {
		r.holdDown = holdDown{r.route.path[0], r.route.cost, now.Add(holdDownTime)}
	}
	r.upstream = r.chooseUpstream(now)
	previous := r.route
	r.route = route{path: []uint64{r.rank}}
	if r.upstream != nil {
		r.route = route{append(slices.Clone(r.upstream.tree.route.path), r.rank), r.upstream.tree.route.cost + r.getHopCost(r.upstream)}
	}
	if len(previous.path) == 0 || previous.path[0] != r.route.path[0] {
		r.rootSince = now
	}
	for _, s := range r.sessions {
		relation := RelationStandby
		if s == r.upstream {
			relation = RelationSource
		} else if s.tree.isSubscribed {
			relation = RelationSubscriber
		}
		if relation != s.fetch.Relation || s.keepalive.relationSince.IsZero() {
			s.fetch.Relation, s.keepalive.relationSince = relation, now
		}
		s.fetch.IsEligible = len(s.tree.route.path) > 0 && !s.hasFailed && !s.isFetchUseless()
		s.fetch.CellularHopCount = 0
		if s.fetch.SharesRoot = len(s.tree.route.path) > 0 && s.tree.route.path[0] == r.route.path[0]; s.fetch.SharesRoot {
			s.fetch.CellularHopCount = (r.route.cost + s.tree.route.cost) / tabletHopCost
		}
		s.fetch.IsSilent, s.fetch.IsLost = !s.isResponsive(now, maxCandidateSilence), !s.isResponsive(now, maxUpstreamSilence)
		if s.fetch.IsSilent && s.fetch.Offer.HasNewBlocks && relation == RelationStandby && (s.fetch.Offer.FillsGap || now.Sub(s.fetch.Offer.Since) >= schedule.AntiEntropyDelay) {
			s.probeLiveness(now)
		}
		if !s.tree.sentRoute.equals(r.route) || s.tree.sentIsSubscribed != (s == r.upstream) {
			s.tree.sentRoute, s.tree.sentIsSubscribed, s.keepalive.lastUpdate = r.route, s == r.upstream, now
			s.queue(&wire.Route{Path: r.route.path, Cost: r.route.cost, IsSubscribed: s == r.upstream})
		}
	}
}

func (r *Replica) chooseUpstream(now time.Time) *Session {
	var best, bestSilent *Session
	isUpstreamSilent := !r.config.IsRelay && r.upstream != nil && !r.upstream.isResponsive(now, maxUpstreamSilence)
	// A tablet stays with its relay while the relays elect a new root.
	staysWithRelay := !r.config.IsRelay && r.upstream != nil && r.upstream.peer.IsRelay && r.isUsableUpstream(now, r.upstream) && !isUpstreamSilent
	// A route that was there before this node's root changed is probably about to change too.
	hasSettled := now.Sub(r.rootSince) >= rootSettleTime && (r.upstream == nil || r.upstream.tree.route.path[0] == r.route.path[0] && !r.upstream.hasFailed)
	for _, s := range r.sessions {
		if !r.isUsableUpstream(now, s) || s == r.upstream && isUpstreamSilent {
			continue
		}
		mustSettle := r.config.IsRelay && !s.peer.IsRelay || staysWithRelay && s.tree.route.path[0] != r.upstream.tree.route.path[0]
		if s != r.upstream && mustSettle && (!hasSettled || now.Sub(s.tree.rootSince) < rootSettleTime) {
			continue
		}
		if r.awaitsRoot(now, s) {
			continue
		}
		slot := &best
		if s != r.upstream && !s.isResponsive(now, maxCandidateSilence) {
			slot = &bestSilent
		}
		if *slot == nil || r.compareUpstreams(s, *slot) < 0 {
			*slot = s
		}
	}
	if bestSilent != nil && (best == nil || r.compareUpstreams(bestSilent, best) < 0) {
		bestSilent.probeLiveness(now)
	}
	if best == nil && isUpstreamSilent && r.isUsableUpstream(now, r.upstream) {
		return r.upstream
	}
	return best
}

// awaitsRoot reports whether s is a new connection into a better tree, whose root may still connect itself. When a partition
// ends, the relays of one side have the same backlog. If it entered that tree at two nodes, each would push it to the other.
func (r *Replica) awaitsRoot(now time.Time, s *Session) bool {
	return s.fetch.IsBetweenRelays() && s != r.upstream && now.Sub(s.tree.connectedAt) < rootRedialWait &&
		len(s.tree.route.path) > 1 && s.tree.route.path[0] != r.route.path[0] &&
		slices.ContainsFunc(r.sessions, func(other *Session) bool {
			return other.fetch.IsBetweenRelays() && other.fetch.Relation != RelationStandby
		})
}

func (r *Replica) isUsableUpstream(now time.Time, s *Session) bool {
	path, cost := s.tree.route.path, s.tree.route.cost
	if s.hasFailed || len(path) == 0 || len(path) >= wire.MaxRouteLength || cost > (wire.MaxRouteLength-1)*tabletHopCost ||
		path[0] >= r.rank || slices.ContainsFunc(path, r.isOwnRank) {
		return false
	}
	if now.Before(r.holdDown.until) && path[0] == r.holdDown.root {
		return cost < r.holdDown.cost || cost == r.holdDown.cost && !r.config.IsRelay
	}
	return true
}

func (r *Replica) compareUpstreams(a, b *Session) int {
	preferIf := func(holds func(*Session) bool) int {
		switch {
		case holds(a) == holds(b):
			return 0
		case holds(a):
			return -1
		default:
			return 1
		}
	}
	byCost := cmp.Compare(a.tree.route.cost+r.getHopCost(a), b.tree.route.cost+r.getHopCost(b))
	if !r.config.IsRelay && a.peer.IsRelay && b.peer.IsRelay {
		byCost = 0 // Otherwise every tablet would follow the root.
	}
	return cmp.Or(
		cmp.Compare(a.tree.route.path[0], b.tree.route.path[0]),
		preferIf(func(s *Session) bool { return s.peer.IsRelay }),
		byCost,
		preferIf(func(s *Session) bool {
			return s.peer.Name == r.preferredUpstream && (s == r.upstream || r.mayMoveTo(s))
		}),
		preferIf(func(s *Session) bool { return s == r.upstream }),
	)
}

// mayMoveTo postpones a voluntary change of upstream while this node or the new upstream is catching up.
func (r *Replica) mayMoveTo(s *Session) bool {
	return (r.upstream == nil || !r.upstream.fetch.IsExclusive()) && s.offer.latest.End+maxUpstreamLagBlocks >= r.store.View().End
}

func (r *Replica) logUpstream() {
	name := ""
	if r.upstream != nil {
		name = r.upstream.peer.Name
	}
	r.logger.Debug("source changed", "source", name, "root_rank", r.route.path[0], "cost", r.route.cost)
}
