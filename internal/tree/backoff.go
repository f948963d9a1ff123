package tree

import "time"

// A link may pause for longer than SilenceTimeout and still deliver, say while TCP retransmits through a full queue.
// Fixed timeouts would then close every connection. So the timeouts that close a connection double whenever one of
// them has probably hit a live link, at both ends. FailoverTimeout never changes, since a failover closes nothing.
const (
	// maxTimeoutDoublings limits SilenceTimeout to about 3 minutes.
	maxTimeoutDoublings = 5
	// stableDuration is how long a connection must meet the ordinary timeout to return to it.
	stableDuration = pingInterval
	// maxBackoffs bounds Tree.backoffs. A peer that is forgotten still sends its own count in its pings.
	maxBackoffs = 256
)

// timeoutBackoff outlasts a connection that has timed out.
type timeoutBackoff struct {
	doublings int
	// timeoutTime is set while the duration of the reconnect has yet to decide on another doubling.
	timeoutTime time.Time
}

type edgeBackoff struct {
	// key is the peer's name. It is empty for all relays of a tablet, which share the tablet's link.
	key string
	// own and peer count the doublings at the two ends. The greater one applies.
	own, peer int
	// stableSince is when the silence last exceeded the ordinary timeout, or the connection was opened.
	stableSince time.Time
}

func (b *edgeBackoff) extendTimeout(timeout time.Duration) time.Duration {
	return timeout << max(b.own, b.peer)
}

// loadBackoff doubles the timeouts if the reconnect was slow: the link itself had stalled. After
// a quick one only the old connection was dead, as when a NAT drops its mapping.
func (e *Edge) loadBackoff(now time.Time, peerName string) {
	t := e.tree
	if e.isRelay && !t.isRelay {
		peerName = ""
	}
	saved := t.backoffs[peerName]
	if !saved.timeoutTime.IsZero() && now.Sub(saved.timeoutTime) > probeTimeout/2 {
		saved.doublings = min(saved.doublings+1, maxTimeoutDoublings)
	}
	if saved.doublings == 0 {
		delete(t.backoffs, peerName)
	} else {
		t.backoffs[peerName] = timeoutBackoff{doublings: saved.doublings}
	}
	e.backoff = edgeBackoff{key: peerName, own: saved.doublings, stableSince: now}
}

// recordTimeout doubles the next connection's timeouts at once if this one went silent within FailoverTimeout of its start.
func (e *Edge) recordTimeout(now time.Time) {
	t, saved := e.tree, timeoutBackoff{doublings: e.backoff.own, timeoutTime: now}
	if e.LastReceived.Sub(e.connectedAt) < FailoverTimeout {
		saved = timeoutBackoff{doublings: min(e.backoff.own+1, maxTimeoutDoublings)}
	}
	if len(t.backoffs) >= maxBackoffs {
		clear(t.backoffs)
	}
	t.backoffs[e.backoff.key] = saved
}

// updateBackoff returns to the ordinary timeouts after stableDuration, and tells the peer.
func (e *Edge) updateBackoff(now time.Time, exceedsOrdinaryTimeout bool) {
	b := &e.backoff
	if exceedsOrdinaryTimeout {
		b.stableSince = now
	} else if b.own > 0 && now.Sub(b.stableSince) >= stableDuration {
		b.own = 0
		delete(e.tree.backoffs, b.key)
		e.sendPing(now)
	}
}
