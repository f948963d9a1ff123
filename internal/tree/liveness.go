package tree

import (
	"fmt"
	"os"
	"time"

	"github.com/norvane/dagkv/internal/wire"
)

// A tree edge carries the live traffic, so its silence must be noticed soon; standbys are kept cheap.
// Each timeout also allows for the connection's round trip.
const (
	keepaliveInterval = 2 * time.Second
	// maxCandidateSilence is the silence after which a standby must answer a ping to become the
	// upstream, since its route may be stale. Under load it announces every second.
	maxCandidateSilence = 1500 * time.Millisecond
	// FailoverTimeout is the silence after which a tablet prefers a responsive standby to its upstream.
	FailoverTimeout = keepaliveInterval + maxCandidateSilence
	// probeTimeout closes a standby that does not answer a ping when it is needed.
	probeTimeout = keepaliveInterval
	// SilenceTimeout closes a tree edge.
	SilenceTimeout = FailoverTimeout + probeTimeout
	// Bytes between relays are cheap, and a silent relay there stalls many tablets.
	relayKeepaliveInterval   = keepaliveInterval / 4
	relaySilenceTimeout      = 6 * relayKeepaliveInterval
	standbyKeepaliveInterval = 5 * keepaliveInterval
	standbySilenceTimeout    = standbyKeepaliveInterval * 5 / 2
	pingInterval             = 3 * standbyKeepaliveInterval
	// MeteredInterval spaces the pushes and announcements of a metered connection, and extends its keepalive interval and its timeouts.
	MeteredInterval = 2 * keepaliveInterval
	// KeepaliveInterval and StandbyKeepaliveInterval let a caller send its own messages in place of keepalives.
	KeepaliveInterval        = keepaliveInterval
	StandbyKeepaliveInterval = standbyKeepaliveInterval
	// A round trip above maxTrustedRoundTrip may include a stall, so it is measured again after twice that time.
	maxTrustedRoundTrip = 500 * time.Millisecond
)

// Liveness is the state of the silence detector. Any received byte makes a peer responsive again.
type Liveness uint8

const (
	// LivenessResponsive has sent something within maxCandidateSilence.
	LivenessResponsive Liveness = iota
	// LivenessSilent stays the upstream, but must answer a ping to become it.
	LivenessSilent
	// LivenessSuspect has been silent for FailoverTimeout, or is superseded. Other connections take over, and this one stays open until Check fails.
	LivenessSuspect
)

type liveness struct {
	lastSent, lastPing time.Time
	// lastUpdate is when an announcement or a route was last queued.
	lastUpdate time.Time
	// probedAt is the time of the last ping that the peer had to answer within probeTimeout.
	probedAt time.Time
	// pausePingAt is the time of the last ping that followed a pause of the upstream's stream.
	pausePingAt time.Time
	// pausePongAt is the time of the first pong after such a ping.
	pausePongAt time.Time
	pingNumber  uint64
	// timedPing is the number of the oldest unanswered ping, or 0. It was queued at timedPingAt.
	timedPing   uint64
	timedPingAt time.Time
	// roundTrip is the handshake's until minRoundTrip has its first sample.
	roundTrip, minRoundTrip, lastSample time.Duration
	// needsReping says that the last sample was long, and that no earlier one confirms it.
	needsReping bool
}

// GetLiveness returns the peer's state at now.
func (e *Edge) GetLiveness(now time.Time) Liveness {
	switch {
	case e.isSuperseded(now):
		return LivenessSuspect
	case e.hasReceivedWithin(now, maxCandidateSilence):
		return LivenessResponsive
	case !e.HasFailed && e.getSilence(now) <= FailoverTimeout+2*e.liveness.roundTrip:
		return LivenessSilent
	default:
		return LivenessSuspect
	}
}

func (e *Edge) hasReceivedWithin(now time.Time, maxSilence time.Duration) bool {
	return !e.HasFailed && now.Sub(e.LastReceived) <= maxSilence+2*e.liveness.roundTrip+e.getMeteredDelay()
}

// getMeteredDelay returns how much longer than on other connections both ends may be silent.
func (e *Edge) getMeteredDelay() time.Duration {
	if e.IsMetered && !e.isIdle() {
		return MeteredInterval
	}
	return 0
}

// GetRoundTrip returns the current estimate, or 0.
func (e *Edge) GetRoundTrip() time.Duration { return e.liveness.roundTrip }

// GetReplyDelay returns what a caller adds to its own timeout for a reply. It includes the wait of the latest ping,
// answered or not: on a slow link a request waits behind this node's upload, while keepalives still arrive.
func (e *Edge) GetReplyDelay(now time.Time) time.Duration {
	l := &e.liveness
	wait := l.lastSample
	if l.timedPing != 0 {
		wait = max(wait, now.Sub(l.timedPingAt))
	}
	return 4*l.roundTrip + min(wait, SilenceTimeout<<maxTimeoutDoublings*2)
}

// RecordSent records that frames of any kind have been passed to the connection.
func (e *Edge) RecordSent(now time.Time) { e.liveness.lastSent = now }

// RecordUpdate records a queued message whose loss must be noticed soon, also on a standby.
func (e *Edge) RecordUpdate(now time.Time) { e.liveness.lastUpdate = now }

func (e *Edge) sendPing(now time.Time) {
	l := &e.liveness
	l.pingNumber++
	l.lastPing, l.needsReping = now, false
	if l.timedPing == 0 {
		l.timedPing, l.timedPingAt = l.pingNumber, now
	}
	ping := &wire.Ping{Number: l.pingNumber, TimeoutDoublings: uint8(e.backoff.own)}
	if e.idle.sendsPings {
		ping.IdleSeconds = uint64(e.idle.interval / time.Second)
	}
	e.outbox = append(e.outbox, ping)
}

// HandlePing queues the answer to m.
func (e *Edge) HandlePing(now time.Time, m *wire.Ping) {
	e.handleIdleInterval(now, time.Duration(min(m.IdleSeconds, uint64(maxUploadOnlyInterval/time.Second)))*time.Second)
	e.backoff.peer = min(int(m.TimeoutDoublings), maxTimeoutDoublings)
	e.outbox = append(e.outbox, &wire.Pong{Number: m.Number})
}

// HandlePong reports whether m has given a sample of the round trip. A sample at most doubles the estimate:
// every timeout adds a multiple of it, so a ping that met one stall of 4 s would otherwise add 16 s to them.
func (e *Edge) HandlePong(now time.Time, m *wire.Pong) bool {
	l := &e.liveness
	if l.pausePongAt.Before(l.pausePingAt) {
		l.pausePongAt = now
	}
	if l.timedPing == 0 || m.Number != l.timedPing {
		return false
	}
	sample := max(now.Sub(l.timedPingAt), time.Microsecond)
	if l.minRoundTrip == 0 {
		l.roundTrip, l.minRoundTrip, l.needsReping = sample, sample, sample > maxTrustedRoundTrip
	} else {
		l.needsReping = sample > max(maxTrustedRoundTrip, 2*l.roundTrip)
		l.roundTrip, l.minRoundTrip = min(sample, 2*l.roundTrip), min(sample, l.minRoundTrip)
	}
	l.timedPing, l.lastSample = 0, sample
	return true
}

// Probe pings the peer, and makes Check fail unless something arrives within probeTimeout.
func (e *Edge) Probe(now time.Time) {
	if !e.isProbeOpen() {
		e.liveness.probedAt = now
		e.sendPing(now)
	}
}

func (e *Edge) isProbeOpen() bool { return e.liveness.probedAt.After(e.LastReceived) }

// Check queues the ping or keepalive that is due. An error, which wraps os.ErrDeadlineExceeded, ends the connection.
func (e *Edge) Check(now time.Time) error {
	l := &e.liveness
	e.wakeIfActive(now)
	interval, timeout := keepaliveInterval, SilenceTimeout
	switch {
	case e.isIdle() && e.tree.isRelay:
		timeout = standbySilenceTimeout // A tablet that sleeps pings late, and it is the tablet that redials.
	case e.relation == RelationStandby && !e.isIdle():
		interval, timeout = standbyKeepaliveInterval, standbySilenceTimeout
		if e.isInUse() && e.GetLiveness(now) == LivenessSuspect {
			e.Probe(now)
		}
	case e.isBetweenRelays():
		interval, timeout = relayKeepaliveInterval, relaySilenceTimeout
	}
	// The sender of a transfer hears nothing else, and its own pings wait behind the data.
	if e.IsFetching || e.IsMidFrame {
		interval = min(interval, keepaliveInterval)
	}
	// A new relation restarts the timeout, since the peer learns of it later.
	silence, probeAge := min(e.getSilence(now), now.Sub(e.relationSince)-e.getMeteredDelay()), time.Duration(0)
	if e.isProbeOpen() {
		probeAge = now.Sub(l.probedAt)
	}
	timeout += 2 * l.roundTrip
	maxProbeAge := probeTimeout + 4*l.roundTrip
	e.updateBackoff(now, silence > timeout || probeAge > maxProbeAge)
	switch {
	case silence > e.backoff.extendTimeout(timeout), probeAge > e.backoff.extendTimeout(maxProbeAge):
		e.recordTimeout(now)
		return fmt.Errorf("peer was silent for %v: %w", now.Sub(e.LastReceived).Round(100*time.Millisecond), os.ErrDeadlineExceeded)
	case e.NeedsPing, e.AwaitsReply && now.Sub(l.lastPing) >= standbyKeepaliveInterval:
		e.sendPing(now)
	case e.isIdle() && !e.IsMidFrame:
	case now.Sub(l.lastPing) >= e.getPingInterval(), l.needsReping && now.Sub(l.lastPing) >= 2*maxTrustedRoundTrip:
		e.sendPing(now)
	case now.Sub(l.lastSent) >= interval+e.getMeteredDelay() && !e.HasQueuedMessages && len(e.outbox) == 0:
		e.outbox = append(e.outbox, &wire.Keepalive{})
	}
	return nil
}

// getPingInterval returns the time between two samples of the round trip, which are rare where they would be much of the traffic.
func (e *Edge) getPingInterval() time.Duration {
	if e.IsSparse || e.IsMetered {
		return 4 * pingInterval
	}
	return pingInterval
}

// isInUse reports whether the loss of a standby must be noticed as soon as that of a tree edge:
// it is sending a fetch or a snapshot, it leads to another tree, or it may have missed the latest update.
func (e *Edge) isInUse() bool {
	return e.IsFetching || !e.SharesRoot() || e.liveness.lastUpdate.Add(e.liveness.roundTrip).After(e.LastReceived)
}
