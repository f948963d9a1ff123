package schedule

import (
	"sync/atomic"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/selection"
	"github.com/norvane/dagkv/internal/tree"
)

// Phase is the state of the fetch from one peer.
type Phase uint8

// A stopping fetch drains the packs in flight, so that the next one starts from exact tips.
const (
	PhaseIdle Phase = iota
	PhaseCatchingUp
	PhaseFollowing
	PhaseStoppingCatchUp
	PhaseStoppingFollow
)

func (p Phase) String() string {
	return [...]string{"idle", "catching up", "following", "stopping a catch-up", "stopping a follow"}[p]
}

func (p Phase) isStopping() bool { return p == PhaseStoppingCatchUp || p == PhaseStoppingFollow }

// Link is what the tree and the liveness checks know of a connection.
type Link struct {
	Relation tree.Relation
	// IsEligible allows a fetch to start.
	IsEligible bool
	// SharesRoot says that the peer is in the same tree, or will be once the relays have voted on this node's upstream.
	SharesRoot bool
	// CellularHopCount bounds the tablet links on the tree's path to the peer.
	CellularHopCount uint64
	// IsSilent postpones a fetch from a standby: if it is dead, that fetch would interrupt the upstream for nothing.
	IsSilent bool
	// Silence is the time since the last received byte. Unlike IsSilent, it does not depend on a round trip that a stall has inflated.
	Silence time.Duration
	// IsSlow says that the peer is a relay that is seconds behind this node, or that this relay avoids for late deliveries.
	IsSlow bool
	// IsLost follows a longer silence, or late deliveries. It shortens the wait of other fetches for this peer's: see isDraining.
	IsLost    bool
	RoundTrip time.Duration
	// ReplyDelay extends StopTimeout by the time that a request and its reply may spend in queues.
	ReplyDelay time.Duration
}

// Offer is what a peer has that this node lacks. Starting a fetch clears HasNewBlocks and FillsGap.
type Offer struct {
	// HasNewBlocks has been true since Since, and before that for PriorAge on earlier connections.
	HasNewBlocks bool
	Since        time.Time
	PriorAge     time.Duration
	// FillsGap says that the peer can read a missing block.
	FillsGap bool
	// IsFarAhead says that the new blocks are too many for a shared fetch.
	IsFarAhead bool
	// LeadBlocks is how many blocks more than this node the peer has merged.
	LeadBlocks uint64
}

// Peer is the scheduler's record of one connection. The caller keeps its exported fields up to date.
type Peer struct {
	Link
	Offer Offer
	// QueuedFragmentCount counts the fragments that have arrived and are not yet stored. It needs no lock.
	QueuedFragmentCount atomic.Int32

	// name differs among the open connections.
	name string
	// isUpload says that the peer is a tablet and this node a relay.
	isRelay, isUpload, isBetweenRelays bool

	phase Phase
	fetch fetch
	// lastDelivery is the last progress that the peer itself made. Starting or stopping a fetch does not count.
	lastDelivery time.Time
	// lastSilence is the last call of Decide that found Silence above stallTimeout, or the one after it.
	lastSilence time.Time
	wasSilent   bool
	// needsPing says that a fetch waits for further bytes from a peer that was silent.
	needsPing bool
	// notBefore delays the next fetch. retryDelay doubles with each fetch in a row that fails or brings only duplicates.
	notBefore  time.Time
	retryDelay time.Duration
	// extendedSlice grows while the time slices end before the first block, so that a slow discovery can finish.
	extendedSlice time.Duration

	claimCount int
	// claimOwnerName has the claims for which this peer's last one was refused, or is empty.
	claimOwnerName string
	// comparisonSubject is the peer whose offer this one is being asked about, or nil.
	comparisonSubject *Peer
}

// fetch is the running fetch, or in PhaseIdle the last one. Each start resets it.
type fetch struct {
	// isExclusive holds while the blocks of a catch-up under the lease arrive.
	isExclusive bool
	// isBacklog says that at the start the peer had too many new blocks for a shared fetch.
	isBacklog bool
	// interruptsUpstream is the result of Peer.interruptsUpstream at the start.
	interruptsUpstream      bool
	startedAt, lastProgress time.Time
	// drainDeadline ends the wait of other fetches for a stopping one.
	drainDeadline time.Time
	// storedBytes is the part of byteCount up to the last new block.
	byteCount, storedBytes     uint64
	blockCount, duplicateCount int
	// sender is measured while the fetch reserves blocks.
	sender selection.Sender
	// resumableBytes is the rest of the large block that is arriving, and resumableDigest names its payload.
	resumableBytes  int
	resumableDigest block.ID
	// hasYielded says that the fetch was stopped so that another peer can claim its blocks.
	// isSuperseded says that a relay has taken them before it had drained.
	hasYielded, isSuperseded bool
	// isOutdated says that the request no longer describes what this node has.
	isOutdated, isRestartRequested bool
	// isPreempted says that an exclusive fetch has started while this one could still deliver blocks.
	// isPreempting marks that other fetch, if this one was a catch-up.
	isPreempted, isPreempting bool
	// heads are those of RecordHeads.
	heads []block.Ref
	// yieldRequestedAt is when a relay first had to wait for the blocks that this upload has reserved, or zero.
	yieldRequestedAt time.Time
	// hasClaimConflict says that another fetch had claimed one of its blocks, and
	// hasLeaseConflict that it claimed while another fetch owned the lease or waited for it.
	hasClaimConflict, hasLeaseConflict bool
	// needsLease says that the sender has deferred the rest to an exclusive fetch.
	needsLease bool
	// comparison is the last one of this peer's offer since the start.
	comparison comparison
	review     backlogReview
}

// comparison records whether the peer asked has the blocks of another peer's offer too.
type comparison struct {
	asked     *Peer
	hasBlocks bool
	at        time.Time
}

// Phase returns the state of the fetch.
func (p *Peer) Phase() Phase { return p.phase }

// IsExclusive reports whether the blocks of an exclusive catch-up are arriving.
func (p *Peer) IsExclusive() bool { return p.fetch.isExclusive }

// IsDeliveringBacklog reports whether an exclusive catch-up is running that was too large for a shared fetch.
func (p *Peer) IsDeliveringBacklog() bool { return p.fetch.isExclusive && p.fetch.isBacklog }

// HasClaims reports whether blocks are reserved for the peer.
func (p *Peer) HasClaims() bool { return p.claimCount > 0 }

// NeedsPing reports whether a fetch waits for further bytes from the peer, which may have nothing to send by itself.
func (p *Peer) NeedsPing() bool { return p.needsPing }

// IsUpload reports whether the peer is a tablet and this node a relay.
func (p *Peer) IsUpload() bool { return p.isUpload }

// IsBetweenRelays reports whether the peer and this node are both relays.
func (p *Peer) IsBetweenRelays() bool { return p.isBetweenRelays }

// StartedAt returns when the last fetch started.
func (p *Peer) StartedAt() time.Time { return p.fetch.startedAt }

// GetLastDelivery returns the time of the last progress that the peer itself made.
func (p *Peer) GetLastDelivery() time.Time { return p.lastDelivery }

// HasUnfinishedCatchUp reports whether a cut now would interrupt a catch-up that is exclusive or has delivered data.
func (p *Peer) HasUnfinishedCatchUp() bool {
	return p.fetch.isExclusive || p.phase == PhaseCatchingUp && p.fetch.byteCount > 0
}

// DelayUntil starts no fetch from the peer before deadline.
func (p *Peer) DelayUntil(deadline time.Time) { p.notBefore = deadline }

// MarkOutdated restarts the running fetch once it follows, so that the peer gets a new request.
func (p *Peer) MarkOutdated() { p.fetch.isOutdated = true }

// RestartCatchUp stops the running fetch if it is still catching up, so that the peer gets a new request.
func (p *Peer) RestartCatchUp() { p.fetch.isRestartRequested = true }

// RecordProgress counts a received fragment, and the new and the duplicate blocks of the pack that it completes.
func (p *Peer) RecordProgress(now time.Time, byteCount uint64, blockCount, duplicateCount int) {
	p.fetch.byteCount += byteCount
	if p.fetch.blockCount += blockCount; blockCount > 0 {
		p.fetch.storedBytes = p.fetch.byteCount
	}
	p.fetch.duplicateCount += duplicateCount
	if !p.isOverlapping() {
		p.RecordWorking(now)
	}
}

// RecordResumableBytes takes the payload digest and the rest of the large block to which the last fragment belongs, or zeros.
func (p *Peer) RecordResumableBytes(digest block.ID, byteCount int) {
	p.fetch.resumableDigest, p.fetch.resumableBytes = digest, byteCount
}

// RecordWorking records that the sender is busy with the fetch, and has no pack yet.
func (p *Peer) RecordWorking(now time.Time) { p.fetch.lastProgress, p.lastDelivery = now, now }

// RecordGaps records that the sender has skipped blocks, which is progress but no delivery.
func (p *Peer) RecordGaps(now time.Time) { p.fetch.lastProgress = now }

// RecordQuery records a query of the sender. Each fetch from a standby restarts the upstream's,
// so a query within stallTimeout of a start is no delivery: it would postpone the next standby.
func (p *Peer) RecordQuery(now time.Time) {
	p.fetch.lastProgress = now
	if now.Sub(p.fetch.startedAt) >= stallTimeout {
		p.lastDelivery = now
	}
}

// IsRedundant reports whether the rest of the stream is what another fetch is delivering. Only
// closing the connection keeps that from being sent. A preempted catch-up may be the only one
// that has its blocks, so it goes on, and whichever of the two brings a duplicate is redundant.
func (p *Peer) IsRedundant() bool {
	f := &p.fetch
	return f.isSuperseded || f.isPreempted && p.phase == PhaseStoppingFollow || (f.isPreempted || f.isPreempting) && f.duplicateCount > 0
}

// isOverlapping reports whether the stream has more duplicates than EchoRatio explains.
func (p *Peer) isOverlapping() bool {
	limit := MaxDuplicates
	if p.isBetweenRelays && p.phase == PhaseFollowing {
		limit = maxRelayDuplicates
	}
	return p.fetch.duplicateCount >= limit+p.fetch.blockCount/(EchoRatio-1)
}

func (p *Peer) isStalled(now time.Time) bool {
	return now.Sub(p.fetch.lastProgress) > stallTimeout+4*p.RoundTrip
}

// isAbandoned reports whether no other fetch should wait for this one, although it may send just enough not to stall.
// A lost peer that is not slow may have recovered, and its blocks would then arrive twice.
func (p *Peer) isAbandoned() bool { return p.IsLost && p.IsSlow }

// isDraining reports whether the next fetch should wait for the end of this one.
// A tablet also waits for the catch-up of a lost peer until that stalls, since both would deliver the same backlog.
func (p *Peer) isDraining(now time.Time) bool {
	isAwaited := !p.IsLost || p.phase == PhaseStoppingCatchUp && p.isLocalTablet()
	return p.phase.isStopping() && isAwaited && !p.isStalled(now) && now.Before(p.fetch.drainDeadline)
}

// isLocalTablet reports whether this node is a tablet.
func (p *Peer) isLocalTablet() bool { return !p.isUpload && !p.isBetweenRelays }

// isBridgedRelay reports whether the peer is a relay that follows this tablet. Its backlog comes from another tree, and may
// reach the upstream by another path too. The upstream pushes to a tablet without claims, so the two must not run together.
func (p *Peer) isBridgedRelay() bool {
	return p.Relation == tree.RelationSubscriber && p.isRelay && !p.isBetweenRelays
}

func (p *Peer) canStart(now time.Time) bool {
	return p.phase == PhaseIdle && p.IsEligible && !now.Before(p.notBefore)
}

// getPriority is lowest for the peer whose stream carries the most. While a tree edge waits for
// the lease, every standby has an offer, so a tree edge that came after the standbys would starve.
func (p *Peer) getPriority() int {
	priority := 0
	switch p.Relation {
	case tree.RelationUpstream:
		return 0
	case tree.RelationSubscriber:
		priority = 1
	case tree.RelationStandby:
		priority = 3
	}
	if !p.isRelay {
		priority++
	}
	return priority
}

const priorityCount = 5
