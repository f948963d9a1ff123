package syncer

import (
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/backoff"
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/defect"
	"github.com/norvane/dagkv/internal/download"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

// One rule crosses gaps and holes: if a peer has merged a block that it cannot send, and no peer delivers that block
// within a grace period, this node takes that peer's state. It waits first because the merge ends its watches,
// and leaves a hole for which its own peers need state too. TestWaitsFitTheConvergenceTime adds the waits up.
const (
	// blockGracePeriod applies to a block in a peer's hole. It outlasts a failover in the tree.
	blockGracePeriod = backoff.ConvergenceTime / 12
	// unreadableGracePeriod applies to a block that a peer stores and cannot read, since the peer may be repairing it.
	unreadableGracePeriod = backoff.ConvergenceTime / 4
	// deliveryTimeout is how long a peer that may have the block can delay the merge without answering or delivering.
	deliveryTimeout = backoff.ConvergenceTime / 6
	// relayBacklogTimeout is how long a ready relay waits for another relay's backlog without evidence that it overlaps a peer's hole.
	relayBacklogTimeout = 2 * deliveryTimeout
	// overlappingBacklogTimeout applies with that evidence, since no state must follow. Both also limit any node's wait for a slow sender.
	overlappingBacklogTimeout = backoff.ConvergenceTime - deliveryTimeout
	// gapSettleTime is how long a peer must fail to read a block before its target is unreachable. It covers several probes.
	gapSettleTime = backoff.ConvergenceTime / 20
	// minRefusalDuration is how long refusals of state must recur before a node stops waiting for it. It is below download.MaxRetryDelay.
	minRefusalDuration = deliveryTimeout
)

// crossGaps requests the state of one peer for which the rule holds, a relay if there is one.
func (r *Replica) crossGaps(now time.Time) {
	if len(r.gaps.awaited) == 0 || r.isDownloading() || r.snapshotClient.AwaitsSender(now) {
		return
	}
	var best *Session
	for _, s := range r.sessions {
		if (best == nil || s.precedesForState(best)) && s.isStateNeeded(now) {
			best = s
		}
	}
	if best != nil {
		best.requestGapState(now)
	}
}

// requestGapState requests the state of a peer for which the rule holds.
func (s *Session) requestGapState(now time.Time) {
	r, purpose := s.replica, download.PurposeCatchUp
	if len(s.gaps.pruned) == 0 {
		purpose = download.PurposeGap
		r.gaps.unreadable = slices.Clone(s.gaps.reported)
	}
	s.requestState(now, purpose)
	r.gaps.hasWaited = purpose == download.PurposeGap || s.offer.latest.HasWaited || s.getHoleGracePeriod() > 0
}

// isStateNeeded reports whether the rule holds for the peer, and the peer may be asked for its state.
func (s *Session) isStateNeeded(now time.Time) bool {
	g := &s.gaps
	if len(g.pruned)+len(g.reported) == 0 || !s.canSendSnapshot(now) || s.awaitsProbeAfterRefusal() || s.replica.store.View().IsSweeping {
		return false
	}
	isOverdue := func(gracePeriod time.Duration) func(block.Ref) bool {
		return func(ref block.Ref) bool { return s.isUndelivered(now, ref, s.getReportTime(ref).Add(gracePeriod)) }
	}
	// No peer can deliver a parent of format 1 to a hole.
	isUndeliverable := func(ref block.Ref) bool { return s.replica.needsStateFor(ref) && s.replica.isAbsent(ref) }
	return slices.ContainsFunc(g.pruned, isUndeliverable) || slices.ContainsFunc(g.pruned, isOverdue(s.getHoleGracePeriod())) ||
		!defect.IsEnabled(defect.NoGapCrossing) && slices.ContainsFunc(g.reported, isOverdue(unreadableGracePeriod))
}

// awaitsProbeAfterRefusal holds until a probe follows the backoff of a refusal, whose cause may have ended for the blocks too.
func (s *Session) awaitsProbeAfterRefusal() bool {
	return s.gaps.answeredProbeAt.Before(s.snapshot.refusals.GetDeadline())
}

// getHoleGracePeriod is 0 if the peer has already waited for the blocks of its hole, so that a path of any length waits once.
// It is also 0 on a node that prunes anyway, unless another peer is a relay, which may be about to get the blocks.
func (s *Session) getHoleGracePeriod() time.Duration {
	r := s.replica
	keepsHistory := r.config.IsRelay || r.config.SnapshotMinBytes == 0
	mayGetBlocks := func(other *Session) bool { return other != s && (other.peer.IsRelay || !other.offer.hasAnnouncement) }
	if s.offer.latest.HasWaited || !keepsHistory && !slices.ContainsFunc(r.sessions, mayGetBlocks) {
		return 0
	}
	return blockGracePeriod
}

// isUndelivered reports whether deadline has passed, and no peer may still deliver ref. It has all peers probed once more after deadline.
func (s *Session) isUndelivered(now time.Time, ref block.Ref, deadline time.Time) bool {
	r := s.replica
	if now.Before(deadline) {
		return false
	}
	r.gaps.probeAfter = getLatest(r.gaps.probeAfter, deadline)
	if r.awaitsRelayBacklog(now, deadline) && now.Sub(r.gaps.interruptedDeliveryAt) < deliveryTimeout {
		return false
	}
	// The peer's report of a block that has arrived lasts until the next updateAwaited.
	return !slices.ContainsFunc(r.sessions, func(other *Session) bool { return other.mayDeliver(now, ref, deadline) }) && r.isAbsent(ref)
}

// isAbsent reports whether ref is not stored. A missing block can count as stored once this node has pruned a clone's block with a
// later dot. Only the state merge then merges the staged blocks above it.
func (r *Replica) isAbsent(ref block.Ref) bool {
	return !r.isStored(ref) || slices.ContainsFunc(r.store.Tips().Missing, func(missing store.MissingBlock) bool { return missing.Hash.ID() == ref.ID })
}

// awaitsRelayBacklog reports whether another relay's backlog may still delay a state merge whose grace period ended at deadline.
// A relay that is not ready has no timeout: it lacks the history in the peer's hole, and the backlog has that history.
func (r *Replica) awaitsRelayBacklog(now, deadline time.Time) bool {
	return r.State() != StateReady || now.Sub(getLatest(deadline, r.gaps.overlapAt)) < relayBacklogTimeout
}

// probeOverlap asks a peer with a hole whether it has pruned this relay's newest head. If so, the arriving blocks are those of that hole.
func (s *Session) probeOverlap() {
	r, heads := s.replica, s.replica.store.View().Heads
	if len(s.gaps.pruned) == 0 || len(heads) == 0 || !slices.ContainsFunc(r.sessions, (*Session).hasRelayBacklog) {
		return
	}
	head := heads[len(heads)-1].Ref()
	if head == s.gaps.probedHead {
		return
	}
	s.gaps.probedHead = head
	s.sendQuery(&wire.Query{Predicate: wire.PredicateReadable, Refs: []block.Ref{head}}, r.makeLockedHandler(func(now time.Time, answer *wire.Answer) {
		if slices.Contains(answer.PrunedBits, true) {
			r.gaps.overlapAt = now
		}
	}))
}

func (s *Session) hasRelayBacklog() bool {
	return s.isBetweenRelays() && len(s.gaps.pruned) == 0 && len(s.lag.unmerged) > 0
}

// mayDeliver reports whether the peer has yet to answer a probe from deadline or later, or is about to deliver ref or its backlog.
func (s *Session) mayDeliver(now time.Time, ref block.Ref, deadline time.Time) bool {
	g, connectedAt := &s.gaps, s.edge.GetConnectTime()
	if s.needsProbe() && g.answeredProbeAt.Before(deadline) && now.Sub(getLatest(deadline, connectedAt)) < deliveryTimeout {
		return true
	}
	// A relay that can read ref sends it in log order, so after any amount of unrelated blocks.
	if s.isBetweenRelays() && !s.replica.awaitsRelayBacklog(now, deadline) {
		return false
	}
	timeout := relayBacklogTimeout
	if now.Sub(s.replica.gaps.overlapAt) < relayBacklogTimeout {
		timeout = overlappingBacklogTimeout
	}
	if s.fetch.IsLate(now, deadline.Add(timeout)) {
		return false
	}
	return !s.hasFailed && len(g.pruned) == 0 && (s.hasBacklog(deadline) || slices.Contains(g.readable, ref)) &&
		now.Sub(getLatest(connectedAt, g.offeredAt, s.fetch.GetLastDelivery())) < deliveryTimeout
}

// hasBacklog reports whether the peer can send blocks that a state merge would otherwise turn into a hole.
// Between relays those are the ancestors of the heads that it had announced at deadline, or first, so later writes do not extend the wait.
func (s *Session) hasBacklog(deadline time.Time) bool {
	// A fetch from a peer with a hole ends there, and one from a peer with an unreadable block may only add staged blocks.
	if len(s.gaps.pruned)+len(s.gaps.reported) > 0 || len(s.offer.newRefs) == 0 {
		return false
	}
	if s.hasRelayBacklog() && !s.lag.unmerged[0].receivedAt.After(getLatest(deadline, s.lag.firstReceivedAt)) {
		return true
	}
	return s.offer.latest.End > s.replica.store.View().BlockCount+maxUpstreamLagBlocks
}

func (s *Session) isBetweenRelays() bool { return s.peer.IsRelay && s.replica.config.IsRelay }

// recordInterruptedDelivery runs in Close. It gives a relay that was delivering its backlog deliveryTimeout to reconnect.
func (s *Session) recordInterruptedDelivery(now time.Time) {
	if t := &s.replica.gaps; s.isBetweenRelays() && s.fetch.HasUnfinishedCatchUp() && s.hasBacklog(now) {
		t.interruptedDeliveryAt = getLatest(t.interruptedDeliveryAt, s.fetch.GetLastDelivery())
	}
}

func getLatest(times ...time.Time) time.Time { return slices.MaxFunc(times, time.Time.Compare) }

// isBlockedByGap reports whether, by the peer's own word, only blocks that it cannot send keep its heads from being merged.
// Each head is stored or is such a block, no peer offers an awaited block, and the peer has refused the state that its holes need.
// If awaitsState is set, a block that it cannot read needs that refusal too. The refusals must span minRefusalDuration.
// A single one proves nothing: the peer also refuses if it can read the block again, or has lost the view of the download.
func (s *Session) isBlockedByGap(now time.Time, heads []block.Ref, awaitsState bool) bool {
	r, g := s.replica, &s.gaps
	awaitsState = awaitsState || len(g.pruned) > 0
	isSettled := func(ref block.Ref) bool {
		record := r.gaps.records[ref]
		return record.attempts > 0 && now.Sub(record.since) >= gapSettleTime &&
			(!awaitsState || record.refusalDuration >= minRefusalDuration)
	}
	if !slices.ContainsFunc(g.reported, isSettled) && !slices.ContainsFunc(g.pruned, isSettled) {
		return false
	}
	if awaitsState && !s.snapshot.refusals.HasFailed() || g.answeredProbeAt.Before(r.gaps.changedAt) || r.store.View().IsSweeping {
		return false
	}
	isOffering := func(other *Session) bool { return len(other.gaps.readable) > 0 && len(other.gaps.pruned) == 0 }
	return !slices.ContainsFunc(r.sessions, isOffering) &&
		!slices.ContainsFunc(heads, func(ref block.Ref) bool { return !slices.Contains(g.reported, ref) && !r.isStored(ref) })
}

// mayHaveMissingBlock reports whether the peer has merged an awaited block, so that its blocks or its state will supply it.
func (s *Session) mayHaveMissingBlock() bool {
	return len(s.gaps.reported)+len(s.gaps.pruned)+len(s.gaps.readable) > 0
}
