package topology

import "time"

// A tablet's search for relays starts a dial every relayDialInterval, since most addresses may be silent. If they all
// answer, their handshakes of about 2 kB each way would fill a slow link, so the search limits those and not the dials.
const (
	maxSearchHandshakes = 2 * relayLinkTarget
	// maxLostRelayHandshakes is the limit for redials of lost relays, which share the link with working connections.
	maxLostRelayHandshakes = 2
	// A handshake counts for handshakeDurationFactor times the duration of its TCP connect. A stopped
	// relay or a proxy accepts the connection and then stays silent, which must not delay the search.
	handshakeDurationFactor = 3
)

// StartHandshake records that dial has its TCP connection. It may cancel the dial.
func (p *Planner) StartHandshake(now time.Time, dial *Dial) {
	isOverLimit := dial.isSearch && p.countHandshakes(now) >= maxSearchHandshakes || dial.isForLostRelay && p.countHandshakes(now) >= maxLostRelayHandshakes
	if isOverLimit && !dial.isCancelled {
		dial.abort()
		dial.entry.isRedialQueued = dial.entry.isRedialQueued || dial.isForLostRelay
		dial.entry.lastDialTime = time.Time{} // The address answers, so it is the first of the failed ones to be dialled again.
		return
	}
	dial.handshakeDeadline = now.Add(handshakeDurationFactor * now.Sub(dial.startTime))
}

// countHandshakes counts the dials of relays that are between StartHandshake and their handshakeDeadline.
func (p *Planner) countHandshakes(now time.Time) int {
	return countMatching(p.dials, func(dial *Dial) bool {
		return dial.entry.isRelay() && !dial.isCancelled && !p.isDue(dial.handshakeDeadline, now)
	})
}

// cancelSearch cancels the remaining dials of a search that has found enough relays.
func (p *Planner) cancelSearch() {
	for _, dial := range p.dials {
		if dial.isSearch && !dial.isCancelled {
			dial.abort()
		}
	}
}
