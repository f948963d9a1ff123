// Package tree decides what each connection carries, and whether its peer is alive.
//
// Live blocks flow along a spanning tree of the connections: each node follows
// its upstream, and is followed by it. A tree has one path between two nodes, so
// no block arrives twice or before its parents. The tree comes from a path-vector
// protocol whose root is the node of lowest rank. The root is no leader: it
// decides nothing, and announcements repair whatever a changing tree misses.
//
// A Tree is a state machine without I/O. The caller sets each Edge's Input,
// passes in messages and the time, and sends what TakeMessages returns.
package tree

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/wire"
)

const (
	// tabletHopCost steers relays away from routes over cellular links.
	tabletHopCost = 8
	// rankIdentityMask selects the bits of a relay's rank that do not depend on the time.
	rankIdentityMask = tabletRankBit | 1<<rankTimeShift - 1
	rankTimeShift    = 31
	tabletRankBit    = 1 << 63
	// assumedRoot stands for the root of a relay whose route has not arrived. It ranks after every relay, and is never advertised.
	assumedRoot = tabletRankBit - 1
)

// Relation is the role of a connection in the spanning tree.
type Relation uint8

// The relations of a peer to this node.
const (
	RelationStandby Relation = iota
	RelationUpstream
	RelationSubscriber
)

// String returns the name in the API, which calls the upstream the source.
func (r Relation) String() string { return [...]string{"standby", "source", "subscriber"}[r] }

// Tree is one node's part of the spanning tree.
type Tree struct {
	name    string
	isRelay bool
	edges   []*Edge

	rank     uint64
	upstream *Edge
	// hasSoundRelay says that this tablet follows a usable relay that is neither suspect nor lagging.
	hasSoundRelay bool
	// route leads through upstream to this node. rootSince is when its root last changed.
	route     Route
	rootSince time.Time
	// sequence is this node's sequence number as a root. distances has the roots that it has followed, by rank.
	sequence  uint64
	distances map[uint64]distance
	// backoffs has the peers whose last connection timed out, by Edge.backoffKey.
	backoffs     map[string]timeoutBackoff
	idle         idleSchedule
	lag          lagDetector
	isUploadOnly bool
}

// Input is what the caller knows of a connection. It must be current at each call of Update and Check.
type Input struct {
	// LastReceived is when the peer's last bytes arrived, or when the connection was opened.
	LastReceived time.Time
	HasFailed    bool
	// LastActivity is when a message other than a ping, pong or keepalive was last sent or received.
	LastActivity time.Time
	// IsUploadOnly says that the peer downloads nothing, so it cannot be an upstream.
	IsUploadOnly bool
	// IsFull says the same of a peer whose disk is full.
	IsFull bool
	// IsMetered says that the connection joins a metered tablet and a relay. IsLate is that relay's wire.Announce.IsLate, or another need for a standby.
	IsMetered, IsLate bool
	// IsMidFrame says that those bytes belong to a frame that is not yet complete.
	IsMidFrame bool
	// IsFetching says that this node has a fetch or a snapshot download open on the connection.
	IsFetching bool
	// AwaitsReply says that a caller's timeout, of twice standbyKeepaliveInterval or more, depends on GetReplyDelay.
	AwaitsReply bool
	// NeedsPing says that a fetch waits for further bytes from the peer. Each Check then sends a ping, which closes nothing.
	NeedsPing bool
	// IsCatchingUp says that the fetch is an exclusive catch-up, which a change of upstream would interrupt.
	IsCatchingUp bool
	// IsBehind says that the peer lacks so many of this node's blocks that it is catching up itself.
	IsBehind bool
	// HasQueuedMessages makes a keepalive unnecessary.
	HasQueuedMessages bool
	Load              Load
}

// Edge is the tree's record of one connection.
type Edge struct {
	Input
	Delivery

	// identity is the part of the peer's rank that never changes.
	identity    uint64
	tree        *Tree
	isRelay     bool
	connectedAt time.Time
	// route is empty until the peer has sent one. rootSince is when its root last changed.
	route     Route
	rootSince time.Time
	// firstSequence is the sequence number that route had at rootSince.
	firstSequence uint64
	// request is this node's to the peer.
	request, peerRequest sequenceRequest
	peerAvoided          []uint64
	// isSubscribed says that this node is the peer's upstream.
	isSubscribed  bool
	relation      Relation
	relationSince time.Time

	sentRoute wire.Route
	liveness  liveness
	backoff   edgeBackoff
	idle      edgeIdleState
	outbox    []wire.Message
}

// New returns the tree of a node without connections.
func New(now time.Time, name string, isRelay bool) *Tree {
	t := &Tree{name: name, isRelay: isRelay, distances: map[uint64]distance{}, backoffs: map[string]timeoutBackoff{}}
	t.RenewRank(now)
	t.route = Route{Path: []uint64{t.rank}}
	t.rootSince = now
	return t
}

// AddEdge records a new connection, and queues its first ping. handshakeRoundTrip, if
// not 0, is the estimate of the round trip until that ping is answered.
func (t *Tree) AddEdge(now time.Time, peerName string, isRelay bool, handshakeRoundTrip time.Duration) *Edge {
	if isRelay && !slices.ContainsFunc(t.edges, func(other *Edge) bool { return other.isRelay && other.hasReceivedWithin(now, standbySilenceTimeout) }) {
		t.RenewRank(now)
	}
	e := &Edge{Input: Input{LastReceived: now, LastActivity: now}, tree: t, isRelay: isRelay, connectedAt: now, relationSince: now}
	e.liveness = liveness{lastSent: now, roundTrip: handshakeRoundTrip}
	e.idle = edgeIdleState{sendsPings: !t.isRelay && (isRelay || t.name < peerName), since: now}
	e.identity = ComputeRank(peerName, isRelay) & rankIdentityMask
	e.loadBackoff(now, peerName)
	t.edges = append(t.edges, e)
	e.sendPing(now)
	// Assuming the relay's route lets a tablet without an upstream fetch in its first message, a round trip earlier.
	// It would leave an avoided relay for the next one to connect, and upload its offline writes to both.
	if isRelay && !t.isRelay && t.upstream == nil && !e.IsLagging() {
		e.HandleRoute(now, &wire.Route{Path: []uint64{assumedRoot}})
	}
	return e
}

// RemoveEdge forgets a connection that has ended. Update must follow.
func (t *Tree) RemoveEdge(now time.Time, e *Edge) {
	e.learnNATLimit(now)
	e.HasFailed = true
	t.edges = slices.DeleteFunc(t.edges, func(other *Edge) bool { return other == e })
}

// ReachesRelay reports whether the root is a relay.
func (t *Tree) ReachesRelay() bool { return t.route.Path[0]&tabletRankBit == 0 }

// GetRoute returns this node's route. Its last rank is the node's own.
func (t *Tree) GetRoute() Route { return t.route }

// ComputeRank orders every relay before every tablet.
func ComputeRank(name string, isRelay bool) uint64 {
	hash := sha256.Sum256([]byte(name))
	rank := binary.BigEndian.Uint64(hash[:]) >> 1
	if !isRelay {
		rank |= tabletRankBit
	}
	return rank
}

// RenewRank puts a relay that starts, resumes fetching or reconnects to the other relays behind
// all of them. It lacks their recent blocks, and as the root it would stall the fleet.
func (t *Tree) RenewRank(now time.Time) { t.setRankTime(uint32(now.Unix())) }

func (t *Tree) setRankTime(seconds uint32) {
	t.rank = ComputeRank(t.name, t.isRelay)
	if t.isRelay {
		t.rank = t.rank&rankIdentityMask | uint64(seconds)<<rankTimeShift
	}
}

// isOnPath reports whether the route of e leads through this node.
func (t *Tree) isOnPath(e *Edge) bool { return slices.ContainsFunc(e.route.Path, t.isOwnRank) }

// isOwnRank reports whether rank is this node's, also from before RenewRank.
func (t *Tree) isOwnRank(rank uint64) bool {
	return rank == t.rank || t.isRelay && (rank^t.rank)&rankIdentityMask == 0
}

// Update chooses the upstream and sets the relations. If a silent standby would be
// a better upstream, Update probes it and returns it. QueueRoute must follow for each edge.
func (t *Tree) Update(now time.Time) (probed *Edge) {
	t.countVotes()
	probed = t.chooseUpstream(now)
	previous := t.route
	t.route = Route{Path: []uint64{t.rank}, Sequence: t.sequence}
	if e := t.upstream; e != nil && !e.route.hasRoot(assumedRoot) {
		t.route = Route{append(slices.Clone(e.route.Path), t.rank), e.getCost(), e.route.Sequence}
	}
	t.updateDistance(now, previous.Path[0])
	t.forwardRequests()
	if !previous.hasRoot(t.route.Path[0]) {
		t.rootSince = now
	}
	for _, e := range t.edges {
		relation := RelationStandby
		if e == t.upstream {
			relation = RelationUpstream
		} else if e.isSubscribed {
			relation = RelationSubscriber
		}
		if relation != e.relation {
			e.relation, e.relationSince = relation, now
		}
	}
	return probed
}

// TakeMessages returns the messages that are queued for the peer.
func (e *Edge) TakeMessages() (messages []wire.Message) {
	messages, e.outbox = e.outbox, nil
	return messages
}

// GetReport returns what the overlay needs to know of the connection.
func (e *Edge) GetReport(now time.Time) Report {
	return Report{
		IsUpstream: e.relation == RelationUpstream, IsSuspect: e.GetLiveness(now) == LivenessSuspect,
		IsOverdue: e.isOverdue(now), IsUnfit: e.IsFull || e.IsLagging(), MinRoundTrip: e.liveness.minRoundTrip,
		IsBridge: !e.SharesRoot() || e.isSubscribed, IsLeaf: e.IsUploadOnly || e.IsFull, IsLocalUploadOnly: e.tree.isUploadOnly,
		IsMetered: e.IsMetered, IsLate: e.IsLate,
	}
}

// GetRelation returns the result of the last Update.
func (e *Edge) GetRelation() Relation { return e.relation }

// GetRelationTime returns when the relation last changed.
func (e *Edge) GetRelationTime() time.Time { return e.relationSince }

// GetConnectTime returns the time of AddEdge.
func (e *Edge) GetConnectTime() time.Time { return e.connectedAt }

// HasRoute reports whether the peer's route is known.
func (e *Edge) HasRoute() bool { return len(e.route.Path) > 0 }

// SharesRoot reports whether the peer is in this node's tree.
func (e *Edge) SharesRoot() bool { return e.route.hasRoot(e.tree.route.Path[0]) }

// HasOtherRelayRoot reports whether the peer is in another tree, whose root is a relay.
func (e *Edge) HasOtherRelayRoot() bool {
	return e.HasRoute() && !e.SharesRoot() && e.route.Path[0]&tabletRankBit == 0
}

// CountCellularHops bounds the tablet links on the tree's path to the peer. It is 0 for another tree.
func (e *Edge) CountCellularHops() uint64 {
	if !e.SharesRoot() {
		return 0
	}
	return (e.tree.route.Cost + e.route.Cost) / tabletHopCost
}

func (e *Edge) isBetweenRelays() bool { return e.isRelay && e.tree.isRelay }

// getCost returns the cost of this node's route through e.
func (e *Edge) getCost() uint64 {
	if e.isBetweenRelays() {
		return e.route.Cost + 1
	}
	return e.route.Cost + tabletHopCost
}
