package download

import (
	"slices"
	"time"
)

// A sender must replace the finished key ranges of a target that its own does not contain. Two such senders that take the download from each other
// at every cut never finish it. So each time one takes it back, the others must be connected for SenderReturnTimeout more before they may.
// The delay stops growing once it exceeds their connections, so it exceeds the convergence time only if those were that long, and too short for a state.

// maxSenderNames limits takeoverBackoff.senderNames.
const maxSenderNames = 16

// takeoverBackoff belongs to one download.
type takeoverBackoff struct {
	// senderNames have sent a target, the latest last.
	senderNames []string
	delay       time.Duration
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
			t.delay = max(t.delay, SenderReturnTimeout) + SenderReturnTimeout
		}
		t.senderNames = slices.Delete(t.senderNames, index, index+1)
	}
	t.senderNames = append(t.senderNames[max(0, len(t.senderNames)+1-maxSenderNames):], name)
}

// DelaysTakeover reports whether the peer name, which connected at connectedAt, must still leave the download to its current sender.
func (c *Client) DelaysTakeover(now time.Time, name string, connectedAt time.Time) bool {
	t := &c.takeovers
	switch {
	case t.delay == 0 || c.senderName == "" || name == c.senderName || !c.host.HasTarget():
		return false
	case c.sender != nil:
		return now.Sub(connectedAt) < t.delay
	case t.waits == nil || !t.silentSince.Equal(c.senderHeardAt):
		t.waits, t.silentSince = make(map[string]takeoverWait), c.senderHeardAt
	}
	wait := t.waits[name]
	wait.duration += max(0, min(now.Sub(wait.countedAt), now.Sub(connectedAt), now.Sub(t.silentSince)))
	t.waits[name] = takeoverWait{wait.duration, now}
	return wait.duration < t.delay
}
