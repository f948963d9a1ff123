package download

import (
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/backoff"
)

// A sender must replace the finished key ranges of a target that its own does not contain. Two such senders that take the download
// from each other at every cut never finish it. The wait for the current sender therefore doubles until it exceeds that sender's outages.
const (
	minTakeoverDelay = 4 * SenderReturnTimeout
	// maxTakeoverDelay is the longest time for which any sender keeps its view.
	maxTakeoverDelay = 15 * time.Minute
	// stableConnectionAge exempts a peer from the delay, so that a sender which never returns does not prevent convergence in time.
	// For the download's earlier senders it doubles once they alternate through that exemption.
	stableConnectionAge = backoff.ConvergenceTime / 2
)

// takeoverBackoff belongs to one download.
type takeoverBackoff struct {
	// senderNames have sent a target, the latest last.
	senderNames []string
	delay       time.Duration
	// exemptionAge replaces stableConnectionAge for senderNames, if it is longer. It doubles with each takeover within delay of lastReplyAt.
	exemptionAge time.Duration
	lastReplyAt  time.Time
	// waits are those of the other peers since silentSince, when the sender was last heard.
	waits       map[string]takeoverWait
	silentSince time.Time
}

// takeoverWait is the time for which a peer has been connected up to countedAt, over all its connections.
type takeoverWait struct {
	duration  time.Duration
	countedAt time.Time
}

// RecordTarget takes a target of the sender. hasDiverged says that the previous target lacked part of an earlier one.
func (c *Client) RecordTarget(hasDiverged bool) {
	t, name := &c.takeovers, c.sender.GetName()
	if index := slices.Index(t.senderNames, name); index >= 0 {
		if hasDiverged && index < len(t.senderNames)-1 {
			if c.senderHeardAt.Sub(t.lastReplyAt) < t.delay {
				t.exemptionAge = min(max(2*t.exemptionAge, stableConnectionAge), maxTakeoverDelay)
			}
			t.delay = min(max(2*t.delay, minTakeoverDelay), maxTakeoverDelay)
		}
		t.senderNames = slices.Delete(t.senderNames, index, index+1)
	}
	t.senderNames = append(t.senderNames[max(0, len(t.senderNames)+1-maxRatedSenders):], name)
}

// DelaysTakeover reports whether the peer name, which connected at connectedAt, must still leave the download to its current sender.
func (c *Client) DelaysTakeover(now time.Time, name string, connectedAt time.Time) bool {
	t := &c.takeovers
	if t.delay == 0 || c.senderName == "" || name == c.senderName || !c.host.HasTarget() || now.Sub(c.senderHeardAt) >= t.delay {
		return false
	}
	if t.waits == nil || !t.silentSince.Equal(c.senderHeardAt) {
		t.waits, t.silentSince = make(map[string]takeoverWait), c.senderHeardAt
	}
	wait := t.waits[name]
	wait.duration += max(0, min(now.Sub(wait.countedAt), now.Sub(connectedAt), now.Sub(t.silentSince)))
	t.waits[name] = takeoverWait{wait.duration, now}
	age := max(wait.duration, now.Sub(connectedAt))
	return age < stableConnectionAge || age < t.exemptionAge && slices.Contains(t.senderNames, name)
}
