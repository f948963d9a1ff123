package download

import (
	"errors"
	"time"

	"github.com/norvane/dagkv/internal/backoff"
)

// A slow download tries another sender, and then stays with the faster one. The chunks are kept,
// so a change costs one chunk in transfer and the new sender's pass over the finished keys.
const (
	// SenderSlice is the time over which the rate of a sender is measured.
	SenderSlice = backoff.ConvergenceTime / 6
	// maxTrialRate, in bytes per second, is 4 Mbit/s. A download that fills an ordinary cellular link tries no peer of the same role.
	maxTrialRate = 500_000
	// minSenderSpeedup keeps a download from alternating between senders that its own link limits.
	minSenderSpeedup = 2
	// holderWeight multiplies the rate of senderMeter.holderName, so the download returns to it from a sender that is under 1.5 times as fast.
	holderWeight = 1.5 * minSenderSpeedup
	// maxRatedSenders limits senderMeter.rates.
	maxRatedSenders = 256
)

var errSenderReplaced = errors.New("the snapshot download continues from another peer")

// senderMeter measures the senders of one download.
type senderMeter struct {
	// senderName has sent byteCount in its current slice, which began at start.
	senderName string
	start      time.Time
	byteCount  uint64
	// hasFullSlice says that an earlier slice has ended since that peer became the sender.
	hasFullSlice bool
	// rates has the bytes per second of each sender's last slice.
	rates map[string]float64
	// chosenName is the peer to which ReviewSender has last moved the download.
	chosenName string
	// holderName is the sender that ReviewSender has left for a peer behind the target, until it returns to it. The keys that the other lacks must come from it anyway.
	holderName string
}

// ReviewSender ends the sender's slice if that is due, and moves the download to a peer that was or may be faster.
// It reports whether it has.
func (c *Client) ReviewSender(now time.Time) bool {
	m := &c.meter
	if c.senderName != m.senderName || c.step == StepNone && !c.AwaitsSender(now) {
		m.senderName, m.start, m.byteCount, m.hasFullSlice = c.senderName, now, 0, false
		return false
	}
	if elapsed := now.Sub(m.start); elapsed >= SenderSlice {
		if m.rates == nil || len(m.rates) >= maxRatedSenders {
			m.rates = make(map[string]float64)
		}
		m.rates[m.senderName] = float64(m.byteCount) / elapsed.Seconds()
		m.start, m.byteCount, m.hasFullSlice = now, 0, true
	}
	if !m.hasFullSlice || !c.step.awaitsReply() || c.purpose == PurposeVerification {
		return false
	}
	next := c.findFasterSender(now, m.rates[m.senderName])
	if next == nil {
		return false
	}
	if _, isRated := m.rates[next.GetName()]; !isRated {
		m.rates[next.GetName()] = 0 // A peer that refuses is not tried again.
	}
	if next.GetName() == m.holderName {
		m.holderName = ""
	} else if m.holderName == "" && c.compareCandidate(now, next).isTrialConditional() {
		m.holderName = m.senderName
	}
	c.sender.Abort(errSenderReplaced) // Only that drops the chunks which are queued on its link.
	c.Leave()
	m.chosenName = next.GetName()
	c.Request(now, next.GetName(), c.purpose)
	return true
}

// findFasterSender returns the fastest peer that has clearly exceeded rate, or else a peer to try, a relay if there is one.
func (c *Client) findFasterSender(now time.Time, rate float64) (best Peer) {
	var untried Peer
	bestRate, isFromRelay := minSenderSpeedup*rate, c.sender.IsRelay()
	for peer := range c.host.ListPeers() {
		if peer.GetName() == c.sender.GetName() || !peer.CanResume(now) && !peer.IsStateNeeded(now) {
			continue
		}
		if !c.host.GetProgress().allowsTrial(c.compareCandidate(now, peer), rate) {
			continue
		}
		// All later blocks of a relay wait for its state, so it is tried against any tablet. A tablet is rarely faster than a relay.
		isPromising := rate < maxTrialRate/10 || rate < maxTrialRate && peer.IsRelay() == isFromRelay || peer.IsRelay() && !isFromRelay
		known, isRated := c.meter.rates[peer.GetName()]
		if peer.GetName() == c.meter.holderName {
			known *= holderWeight
		}
		switch {
		case known > bestRate:
			best, bestRate = peer, known
		case !isRated && isPromising && (untried == nil || peer.IsRelay() && !untried.IsRelay()):
			untried = peer
		}
	}
	if best == nil {
		return untried
	}
	return best
}
