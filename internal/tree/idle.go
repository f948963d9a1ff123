package tree

import (
	"time"

	"github.com/norvane/dagkv/internal/backoff"
)

// Keepalives every few seconds keep a cellular radio awake. Once a tablet has exchanged nothing else for idleDelay,
// it makes its connections idle: it pings them all together at growing intervals, and their peers only answer. Any
// other message wakes a connection, and restarts its timeouts. Between two tablets the one with the lower name pings.
const (
	idleDelay = 2 * standbyKeepaliveInterval
	// The interval doubles from standbyKeepaliveInterval. A dead connection is noticed within maxIdleInterval, keepaliveInterval
	// and SilenceTimeout, which leaves a fifth of the convergence time for the dial and for the writes that were missed.
	maxIdleInterval = backoff.ConvergenceTime * 2 / 3
	// maxUploadOnlyInterval applies instead to a tablet that downloads nothing. Its next write wakes the connection.
	maxUploadOnlyInterval = 8 * maxIdleInterval
	// natLimitLifetime is how long a failed interval is avoided. An outage looks like a NAT's timeout, so the limit must expire.
	natLimitLifetime = time.Hour
)

// idleSchedule is a tablet's sequence of idle pings.
type idleSchedule struct {
	// lastActivity is the latest Input.LastActivity of any edge.
	lastActivity time.Time
	// interval is the time from the last idle ping to nextPing, or 0 while the tablet is active.
	interval time.Duration
	nextPing time.Time
	// natLimit bounds interval until natLimitEnd. It is half of an interval after which a connection was lost.
	natLimit    time.Duration
	natLimitEnd time.Time
}

type edgeIdleState struct {
	// sendsPings says that this end makes the connection idle.
	sendsPings bool
	// interval is the time until the next idle ping, or 0 while the connection is active.
	interval time.Duration
	// since is when the connection last became idle or active.
	since time.Time
	// pingedAt is the time of the oldest idle ping that may be unanswered. testedInterval preceded it.
	pingedAt       time.Time
	testedInterval time.Duration
	// survivedSilence is the longest idle interval after which the peer has answered on this connection.
	survivedSilence time.Duration
	isClosedLocally bool
}

// SetUploadOnly says whether this node downloads nothing.
func (t *Tree) SetUploadOnly(isUploadOnly bool) { t.isUploadOnly = isUploadOnly }

// MarkClosedLocally says that this node has chosen to close the connection, so that its end shows nothing about the path.
func (e *Edge) MarkClosedLocally() { e.idle.isClosedLocally = true }

// ForgetNetwork discards what the tree has learned about the node's link: its NAT's timeout, and doubled timeouts.
func (t *Tree) ForgetNetwork() {
	t.idle.natLimitEnd = time.Time{}
	clear(t.backoffs)
}

// Check judges the upstream, and queues the pings that a tablet sends on several edges together. It precedes the calls of Edge.Check.
func (t *Tree) Check(now time.Time) {
	t.checkLag(now)
	t.expireDistances(now)
	if !t.isRelay {
		t.checkStreamPause(now)
		t.checkIdle(now)
	}
}

func (t *Tree) checkIdle(now time.Time) {
	s := &t.idle
	for _, e := range t.edges {
		if e.LastActivity.After(s.lastActivity) {
			s.lastActivity = e.LastActivity
		}
	}
	if now.Sub(s.lastActivity) < idleDelay {
		s.interval, s.nextPing = 0, time.Time{}
		return
	}
	if now.Before(s.nextPing) {
		return
	}
	limit := maxIdleInterval
	if t.isUploadOnly {
		limit = maxUploadOnlyInterval
	}
	if now.Before(s.natLimitEnd) {
		limit = min(limit, s.natLimit)
	}
	s.interval = min(max(2*s.interval, standbyKeepaliveInterval), limit)
	s.nextPing = now.Add(s.interval)
	for _, e := range t.edges {
		if e.idle.sendsPings {
			e.sendIdlePing(now)
		}
	}
}

func (e *Edge) sendIdlePing(now time.Time) {
	if !e.awaitsIdlePong() {
		e.idle.survivedSilence = max(e.idle.survivedSilence, e.idle.testedInterval)
		e.idle.pingedAt, e.idle.testedInterval = now, e.idle.interval
	}
	e.idle.interval, e.idle.since = e.tree.idle.interval, now
	e.sendPing(now)
}

func (e *Edge) isIdle() bool { return e.idle.interval > 0 }

func (e *Edge) awaitsIdlePong() bool { return e.isIdle() && e.idle.pingedAt.After(e.LastReceived) }

// handleIdleInterval applies the interval in a peer's ping. 0 means that the peer is active.
func (e *Edge) handleIdleInterval(now time.Time, interval time.Duration) {
	switch {
	case !e.idle.sendsPings && !e.isBetweenRelays() && (interval > 0 || e.isIdle()):
		e.idle.interval, e.idle.since = interval, now
	case e.idle.sendsPings && e.isIdle():
		e.tree.idle.lastActivity = now
	}
}

// wakeIfActive ends the idle state after any activity. On a tablet that includes the other edges:
// an announcement from a standby is the only sign that an idle upstream may be dead.
func (e *Edge) wakeIfActive(now time.Time) {
	if e.isIdle() && (e.LastActivity.After(e.idle.since) || e.tree.idle.lastActivity.After(e.idle.since)) {
		e.idle.interval, e.idle.since = 0, now
		e.sendPing(now)
	}
}

// getSilence returns how long the peer has been silent while it was due to send.
func (e *Edge) getSilence(now time.Time) time.Duration {
	switch {
	case !e.isIdle():
		return min(now.Sub(e.LastReceived)-e.getMeteredDelay(), now.Sub(e.idle.since))
	case e.awaitsIdlePong():
		return now.Sub(e.idle.pingedAt)
	case e.idle.sendsPings:
		return 0
	default:
		return now.Sub(e.LastReceived) - e.idle.interval - keepaliveInterval
	}
}

// learnNATLimit halves the interval that e has not survived. A NAT drops a connection silently, so the loss shows at the next
// ping. A load balancer closes it before that ping. So does a peer that restarts, but mostly within a silence that has been survived.
func (e *Edge) learnNATLimit(now time.Time) {
	failedInterval := e.idle.testedInterval
	if !e.awaitsIdlePong() {
		// The silence counts from the last ping, since a TLS alert arrives just before the close.
		survived := max(e.idle.survivedSilence, e.idle.testedInterval, standbyKeepaliveInterval)
		if failedInterval = e.idle.interval; e.idle.isClosedLocally || now.Sub(e.idle.since) < survived-time.Second {
			return
		}
	}
	if e.idle.sendsPings && failedInterval > 0 {
		s := &e.tree.idle
		s.natLimit, s.natLimitEnd = max(failedInterval/2, standbyKeepaliveInterval/2), now.Add(natLimitLifetime)
	}
}
