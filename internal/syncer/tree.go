package syncer

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"
)

// Live blocks flow along a spanning tree of the connections: each node follows
// its source, and is followed by it. A tree has one path between two nodes, so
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
	// maxCandidateSilence is the silence after which a standby must answer a ping to become the source.
	// Its route may be as old as standbySilenceTimeout. Under load it announces every second.
	maxCandidateSilence = 1500 * time.Millisecond
	// maxSourceSilence is the silence after which a tablet prefers a responsive standby to its source.
	maxSourceSilence = 3500 * time.Millisecond
	// maxSourceLagBlocks exceeds what a tenfold peak writes between two announcements.
	maxSourceLagBlocks = 4096
	// rankIdentityMask selects the bits of a relay's rank that do not depend on the time.
	rankIdentityMask = 1<<63 | 1<<31 - 1
)

// Relation is the role of a connection in the spanning tree.
type Relation uint8

// The relations of a peer to this node.
const (
	RelationStandby Relation = iota
	RelationSource
	RelationSubscriber
)

func (r Relation) String() string { return [...]string{"standby", "source", "subscriber"}[r] }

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
	// followsUs says that this node is the peer's source.
	followsUs bool

	sentRoute    route
	sentIsSource bool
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
	r.preferredSource = name
}

// assumeRoute lets a tablet without a source fetch from a relay in its first message, a round trip earlier.
func (s *Session) assumeRoute(now time.Time) {
	if s.peer.IsRelay && !s.replica.config.IsRelay && s.replica.parent == nil {
		s.handleRoute(now, route{path: []uint64{computeRank(s.peer.Name, true)}}, false)
	}
}

func (s *Session) handleRoute(now time.Time, received route, followsUs bool) {
	if len(s.tree.route.path) == 0 || s.tree.route.path[0] != received.path[0] {
		s.tree.rootSince = now
	}
	s.tree.route, s.tree.followsUs = received, followsUs
}

func (r *Replica) getHopCost(s *Session) uint64 {
	if r.config.IsRelay && s.peer.IsRelay {
		return 1
	}
	return tabletHopCost
}

// updateTree chooses the source, and tells the peers what has changed.
func (r *Replica) updateTree(now time.Time) {
	if parent := r.parent; parent != nil && !now.Before(r.holdDown.until) && (parent.failed ||
		parent.tree.route.path[0] > r.route.path[0] ||
		parent.tree.route.path[0] == r.route.path[0] && parent.tree.route.cost+r.getHopCost(parent) > r.route.cost) {
		r.holdDown = holdDown{r.route.path[0], r.route.cost, now.Add(holdDownTime)}
	}
	r.parent = r.chooseSource(now)
	previous := r.route
	r.route = route{path: []uint64{r.rank}}
	if r.parent != nil {
		r.route = route{append(slices.Clone(r.parent.tree.route.path), r.rank), r.parent.tree.route.cost + r.getHopCost(r.parent)}
	}
	if len(previous.path) == 0 || previous.path[0] != r.route.path[0] {
		r.rootSince = now
	}
	for _, s := range r.sessions {
		relation := RelationStandby
		if s == r.parent {
			relation = RelationSource
		} else if s.tree.followsUs {
			relation = RelationSubscriber
		}
		if relation != s.fetch.relation || s.keepalive.relationSince.IsZero() {
			s.fetch.relation, s.keepalive.relationSince = relation, now
		}
		s.fetch.isEligible = len(s.tree.route.path) > 0 && !s.failed && !s.isFetchUseless()
		s.fetch.cellularHopCount = 0
		if s.fetch.sharesRoot = len(s.tree.route.path) > 0 && s.tree.route.path[0] == r.route.path[0]; s.fetch.sharesRoot {
			s.fetch.cellularHopCount = (r.route.cost + s.tree.route.cost) / tabletHopCost
		}
		s.fetch.isSilent, s.fetch.isLost = !s.isResponsive(now, maxCandidateSilence), !s.isResponsive(now, maxSourceSilence)
		if s.fetch.isSilent && s.fetch.hasOffer && relation == RelationStandby && (s.fetch.fillsGap || now.Sub(s.fetch.offerSince) >= repairDelay) {
			s.probeLiveness(now)
		}
		if !s.tree.sentRoute.equals(r.route) || s.tree.sentIsSource != (s == r.parent) {
			s.tree.sentRoute, s.tree.sentIsSource, s.keepalive.lastUpdate = r.route, s == r.parent, now
			s.queue(&Message{kind: kindRoute, route: r.route, flag: s == r.parent})
		}
	}
}

func (r *Replica) chooseSource(now time.Time) *Session {
	var best, bestSilent *Session
	isSourceSilent := !r.config.IsRelay && r.parent != nil && !r.parent.isResponsive(now, maxSourceSilence)
	// A tablet stays with its relay while the relays elect a new root.
	staysWithRelay := !r.config.IsRelay && r.parent != nil && r.parent.peer.IsRelay && r.isUsableSource(now, r.parent) && !isSourceSilent
	// A route that was there before this node's root changed is probably about to change too.
	hasSettled := now.Sub(r.rootSince) >= rootSettleTime && (r.parent == nil || r.parent.tree.route.path[0] == r.route.path[0] && !r.parent.failed)
	for _, s := range r.sessions {
		if !r.isUsableSource(now, s) || s == r.parent && isSourceSilent {
			continue
		}
		mustSettle := r.config.IsRelay && !s.peer.IsRelay || staysWithRelay && s.tree.route.path[0] != r.parent.tree.route.path[0]
		if s != r.parent && mustSettle && (!hasSettled || now.Sub(s.tree.rootSince) < rootSettleTime) {
			continue
		}
		if r.awaitsRoot(now, s) {
			continue
		}
		slot := &best
		if s != r.parent && !s.isResponsive(now, maxCandidateSilence) {
			slot = &bestSilent
		}
		if *slot == nil || r.compareSources(s, *slot) < 0 {
			*slot = s
		}
	}
	if bestSilent != nil && (best == nil || r.compareSources(bestSilent, best) < 0) {
		bestSilent.probeLiveness(now)
	}
	if best == nil && isSourceSilent && r.isUsableSource(now, r.parent) {
		return r.parent
	}
	return best
}

// awaitsRoot reports whether s is a new connection into a better tree, whose root may still connect itself. When a partition
// ends, the relays of one side have the same backlog. If it entered that tree at two nodes, each would push it to the other.
func (r *Replica) awaitsRoot(now time.Time, s *Session) bool {
	return s.fetch.isBetweenRelays && s != r.parent && now.Sub(s.tree.connectedAt) < rootRedialWait &&
		len(s.tree.route.path) > 1 && s.tree.route.path[0] != r.route.path[0] &&
		slices.ContainsFunc(r.sessions, func(other *Session) bool {
			return other.fetch.isBetweenRelays && other.fetch.relation != RelationStandby
		})
}

func (r *Replica) isUsableSource(now time.Time, s *Session) bool {
	path, cost := s.tree.route.path, s.tree.route.cost
	if s.failed || len(path) == 0 || len(path) >= maxRouteLength || cost > (maxRouteLength-1)*tabletHopCost ||
		path[0] >= r.rank || slices.ContainsFunc(path, r.isOwnRank) {
		return false
	}
	if now.Before(r.holdDown.until) && path[0] == r.holdDown.root {
		return cost < r.holdDown.cost || cost == r.holdDown.cost && !r.config.IsRelay
	}
	return true
}

func (r *Replica) compareSources(a, b *Session) int {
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
		preferIf(func(s *Session) bool { return s.peer.Name == r.preferredSource && (s == r.parent || r.mayMoveTo(s)) }),
		preferIf(func(s *Session) bool { return s == r.parent }),
	)
}

// mayMoveTo postpones a voluntary change of source while this node or the new source is catching up.
func (r *Replica) mayMoveTo(s *Session) bool {
	return (r.parent == nil || !r.parent.fetch.isBulk) && s.offer.latest.end+maxSourceLagBlocks >= r.store.View().End
}

func (r *Replica) logSource() {
	name := ""
	if r.parent != nil {
		name = r.parent.peer.Name
	}
	r.logger.Debug("source changed", "source", name, "root_rank", r.route.path[0], "cost", r.route.cost)
}
