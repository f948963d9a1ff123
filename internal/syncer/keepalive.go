package syncer

import (
	"fmt"
	"time"
)

// An idle connection sends one byte per interval. A tree edge carries the live
// traffic, so its silence must be noticed soon; the others are kept cheap.
const (
	treeKeepaliveInterval    = 2 * time.Second
	treeSilenceTimeout       = 5500 * time.Millisecond
	standbyKeepaliveInterval = 10 * time.Second
	standbySilenceTimeout    = 25 * time.Second
	pingInterval             = 30 * time.Second
)

type keepaliveState struct {
	lastSent, lastPing time.Time
	// relationSince restarts the silence timeout, since the peer learns of a new relation later.
	relationSince time.Time
	pingNumber    uint64
	roundTrip     time.Duration
}

func (s *Session) sendPing(now time.Time) {
	s.keepalive.pingNumber++
	s.keepalive.lastPing = now
	s.queue(&Message{kind: kindPing, number: s.keepalive.pingNumber})
}

func (s *Session) handlePong(now time.Time, number uint64) {
	if number == s.keepalive.pingNumber {
		s.keepalive.roundTrip = max(now.Sub(s.keepalive.lastPing), time.Microsecond)
		s.fetch.roundTrip = s.keepalive.roundTrip
		s.send.flow.recordRoundTrip(s.keepalive.roundTrip)
		s.driver.Wake() // The round trip selects the pacer.
	}
}

func (s *Session) checkKeepalive(now time.Time) {
	interval, timeout := standbyKeepaliveInterval, standbySilenceTimeout
	if s.fetch.relation != RelationStandby {
		interval, timeout = treeKeepaliveInterval, treeSilenceTimeout
	}
	timeout += 2 * s.keepalive.roundTrip
	switch {
	case min(now.Sub(s.getLastReceived()), now.Sub(s.keepalive.relationSince)) > timeout:
		s.abort(fmt.Errorf("peer was silent for %v", timeout.Round(time.Millisecond)))
	case now.Sub(s.keepalive.lastPing) >= pingInterval:
		s.sendPing(now)
	case now.Sub(s.keepalive.lastSent) >= interval && len(s.outbox) == 0:
		s.queue(&Message{kind: kindKeepalive})
	}
}

// recordReceived stores an offset rather than a wall time, so that a clock change cannot end a session.
func (s *Session) recordReceived(now time.Time) {
	s.lastReceived.Store(int64(now.Sub(s.replica.startedAt)))
}

func (s *Session) getLastReceived() time.Time {
	return s.replica.startedAt.Add(time.Duration(s.lastReceived.Load()))
}
