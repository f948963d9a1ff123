package tree

import (
	"slices"
	"time"
)

// When a NAT drops a tablet's connections, its standby dies with its upstream, and only a new connection helps. A live
// stream shows that long before FailoverTimeout: it pauses, and a ping is overdue. If that holds for every relay, the
// overlay dials a spare one. The tablet fails over early to a connection that was opened after the ping, which proves that
// the link works, or to a standby that has answered well before the upstream. After a mere stall both resume together.
const (
	// maxStreamPause is twice the interval at which a relay pushes to a distant tablet.
	maxStreamPause = 600 * time.Millisecond
	// overdueMargin, plus the round trip, is how long the answer to that ping may take.
	overdueMargin = maxStreamPause / 3
	// maxPongSkew, plus the round trip, is how much later than a standby the upstream may answer that ping. It covers a retransmission.
	maxPongSkew = maxStreamPause
)

// getPauseDeadline returns when a tablet pings its relays if its upstream sends nothing more. That happens once after each
// activity, and at most once per keepaliveInterval, so that sparse writes do not cost a ping each.
func (t *Tree) getPauseDeadline() (deadline time.Time, isPending bool) {
	e := t.upstream
	if t.isRelay || e == nil || !e.isRelay || e.IsMetered || e.isIdle() || e.isPausePingOpen() ||
		!e.LastActivity.After(e.liveness.pausePingAt) || !e.LastReceived.After(e.idle.since) {
		return time.Time{}, false
	}
	pause := maxStreamPause
	if e.IsSparse {
		pause = maxCandidateSilence
	}
	return slices.MaxFunc([]time.Time{e.LastReceived.Add(pause), e.liveness.pausePingAt.Add(keepaliveInterval)}, time.Time.Compare), true
}

// GetCheckDeadline returns limit, or an earlier time by which Check must run to notice a paused stream.
func (t *Tree) GetCheckDeadline(now, limit time.Time) time.Time {
	if t.upstream != nil && t.upstream.isPausePingOpen() {
		return now
	}
	if deadline, isPending := t.getPauseDeadline(); isPending && deadline.Before(limit) {
		return deadline
	}
	return limit
}

func (t *Tree) checkStreamPause(now time.Time) {
	if deadline, isPending := t.getPauseDeadline(); !isPending || now.Before(deadline) {
		return
	}
	for _, e := range t.edges {
		if e.isRelay && !e.isIdle() && !e.isPausePingOpen() {
			e.liveness.pausePingAt = now
			e.sendPing(now)
		}
	}
}

func (e *Edge) isPausePingOpen() bool { return e.liveness.pausePingAt.After(e.LastReceived) }

func (e *Edge) isOverdue(now time.Time) bool {
	return e.isPausePingOpen() && now.Sub(e.liveness.pausePingAt) > overdueMargin+e.liveness.roundTrip
}

// isSuperseded reports whether e is overdue, while a relay that connected after the ping has answered.
func (e *Edge) isSuperseded(now time.Time) bool {
	return e.isOverdue(now) && slices.ContainsFunc(e.tree.edges, func(other *Edge) bool {
		return other.isRelay && other.connectedAt.After(e.liveness.pausePingAt) && other.LastReceived.After(other.connectedAt)
	})
}

// isUpstreamUnresponsive reports whether a tablet's upstream has left the ping unanswered for maxPongSkew since a standby answered it.
// The stream must be live, and that standby must have more blocks. Otherwise the ping or its answer may only be queued behind a transfer.
// The limit doubles with lagTolerance.
func (t *Tree) isUpstreamUnresponsive(now time.Time) bool {
	upstream := t.upstream
	if upstream == nil || !upstream.isOverdue(now) || !upstream.IsStreamDrained || upstream.IsLagging() {
		return false
	}
	return slices.ContainsFunc(t.edges, func(e *Edge) bool {
		pongAt := e.liveness.pausePongAt
		return pongAt.After(upstream.liveness.pausePingAt) && now.Sub(pongAt) >= maxPongSkew<<t.lag.doublings+upstream.liveness.roundTrip &&
			e.OfferAge > 0 && e.LeadBlocks > 0 && t.isUsable(e) && e.GetLiveness(now) == LivenessResponsive
	})
}
