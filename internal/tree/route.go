package tree

import (
	"maps"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/wire"
)

// Routes to a root that has died outlive it at the nodes that have not noticed yet, and a node that tried each in turn would
// spread them further. So a node only changes to a feasible route, as in Babel (RFC 8966): one that is cheaper than
// any that it has had itself, or that has a newer sequence number. Only the root raises that number, and only on request.
// Requests are part of the routes, so they need no retry, and an answer travels only along the path of its request.

const (
	// maxDistances bounds Tree.distances.
	maxDistances = 256
	// distanceLifetime is how long a distance outlasts the use of its root. Routes to a dead root disappear within seconds.
	distanceLifetime = 30 * time.Second
)

// Route leads from the root, Path[0], to the node that advertises it.
type Route struct {
	Path []uint64
	Cost uint64
	// Sequence is the latest sequence number of the root that has arrived along Path.
	Sequence uint64
}

func (r Route) hasRoot(root uint64) bool { return len(r.Path) > 0 && r.Path[0] == root }

func (r Route) countTablets() (count int) {
	for _, rank := range r.Path {
		if rank&tabletRankBit != 0 {
			count++
		}
	}
	return count
}

// distance is a node's feasibility distance from one root: the newest sequence number that it has seen, and its least cost since.
type distance struct {
	sequence, cost uint64
	// usedAt is the last call of Update before or after which this node followed the root.
	usedAt time.Time
}

// sequenceRequest asks for a route to root with at least this sequence number. The zero value asks for nothing.
type sequenceRequest struct{ root, sequence uint64 }

// isOpen reports whether route leads to the requested root, and is too old.
func (q sequenceRequest) isOpen(route Route) bool {
	return route.hasRoot(q.root) && route.Sequence < q.sequence
}

// getFeasibleSequence returns the least sequence number with which the route of e is feasible.
func (t *Tree) getFeasibleSequence(e *Edge) uint64 {
	known, isKnown := t.distances[e.route.Path[0]]
	switch {
	case t.isDetour(e):
		return max(known.sequence, e.firstSequence) + 1
	case !isKnown, len(e.route.Path) == 1, e.isRelay && !t.isRelay:
		// A root is the proof of its own route. A tablet cannot spread a relay's route to another relay, for which it is a detour.
		return 0
	case e.route.Cost < known.cost:
		return known.sequence
	default:
		return known.sequence + 1
	}
}

// updateDistance follows a change of any route. It also counts the sequence numbers of
// the standbys, so that none of them is feasible by its number alone once the root has died.
func (t *Tree) updateDistance(now time.Time, previousRoot uint64) {
	if previous, isKnown := t.distances[previousRoot]; isKnown {
		previous.usedAt = now
		t.distances[previousRoot] = previous
	}
	root, sequence := t.route.Path[0], t.route.Sequence
	if root == t.rank {
		return
	}
	for _, e := range t.edges {
		if e.route.hasRoot(root) {
			sequence = max(sequence, e.route.Sequence)
		}
	}
	known, isKnown := t.distances[root]
	if !isKnown || sequence > known.sequence {
		known = distance{sequence: sequence, cost: t.route.Cost}
	}
	t.distances[root] = distance{known.sequence, min(known.cost, t.route.Cost), now}
	if len(t.distances) > maxDistances {
		oldest := slices.MinFunc(slices.Collect(maps.Values(t.distances)), func(a, b distance) int { return a.usedAt.Compare(b.usedAt) })
		maps.DeleteFunc(t.distances, func(_ uint64, d distance) bool { return d.usedAt.Equal(oldest.usedAt) })
	}
}

// expireDistances forgets the roots that this node has not followed for distanceLifetime, and that no peer advertises.
// Each renewal of a relay's rank may add a root.
func (t *Tree) expireDistances(now time.Time) {
	maps.DeleteFunc(t.distances, func(root uint64, d distance) bool {
		return now.Sub(d.usedAt) >= distanceLifetime && !t.route.hasRoot(root) &&
			!slices.ContainsFunc(t.edges, func(e *Edge) bool { return e.route.hasRoot(root) })
	})
}

// forwardRequests passes the peers' open requests to the upstream. The root answers them.
func (t *Tree) forwardRequests() {
	var sequence uint64
	for _, e := range t.edges {
		if e.peerRequest.isOpen(t.route) {
			sequence = max(sequence, e.peerRequest.sequence)
		}
	}
	switch {
	case sequence == 0:
	case t.route.hasRoot(t.rank):
		t.sequence, t.route.Sequence = sequence, sequence
	default:
		t.upstream.request = sequenceRequest{t.route.Path[0], sequence}
	}
}

// QueueRoute tells the peer of a change in this node's route, its subscription or its request. A new sequence number
// alone is sent only to a peer that has requested it, or else each request would cost a message to every node.
func (e *Edge) QueueRoute(now time.Time) {
	route, sent := e.tree.route, &e.sentRoute
	next := wire.Route{
		Path: route.Path, Cost: route.Cost, Sequence: route.Sequence, IsSubscribed: e.relation == RelationUpstream,
		RequestedRoot: e.request.root, RequestedSequence: e.request.sequence, Avoided: e.listAvoided(),
	}
	isAnswer := e.peerRequest.isOpen(Route{Path: sent.Path, Sequence: sent.Sequence}) && !e.peerRequest.isOpen(route)
	if isAnswer || next.Cost != sent.Cost || next.IsSubscribed != sent.IsSubscribed || !slices.Equal(next.Path, sent.Path) ||
		!slices.Equal(next.Avoided, sent.Avoided) || e.request != (sequenceRequest{sent.RequestedRoot, sent.RequestedSequence}) {
		message := next
		e.sentRoute, e.outbox = next, append(e.outbox, &message)
		e.RecordUpdate(now)
	}
}

// HandleRoute records the peer's route, which replaces its last one. Update must follow.
func (e *Edge) HandleRoute(now time.Time, m *wire.Route) {
	if !e.route.hasRoot(m.Path[0]) {
		e.rootSince, e.firstSequence = now, m.Sequence
	}
	e.route, e.isSubscribed = Route{m.Path, m.Cost, m.Sequence}, m.IsSubscribed
	e.peerRequest, e.peerAvoided = sequenceRequest{m.RequestedRoot, m.RequestedSequence}, m.Avoided
}
