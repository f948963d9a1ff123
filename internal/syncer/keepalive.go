package syncer

import (
	"cmp"
	"fmt"
	"os"
	"time"

	"github.com/norvane/dagkv/internal/schedule"
	"github.com/norvane/dagkv/internal/wire"
)

// An idle connection sends one byte per interval. A tree edge carries the live
// traffic, so its silence must be noticed soon; the others are kept cheap.
const (
	treeKeepaliveInterval = 2 * time.Second
	treeSilenceTimeout    = 5500 * time.Millisecond
	// Bytes between relays are cheap, and a silent relay there stalls many tablets.
	relayKeepaliveInterval = 500 * time.Millisecond
	relaySilenceTimeout    = 3 * time.Second
	// pingTimeout ends a standby that does not answer when it is needed as an upstream.
	pingTimeout              = 2 * time.Second
	standbyKeepaliveInterval = 10 * time.Second
	standbySilenceTimeout    = 25 * time.Second
	pingInterval             = 30 * time.Second
	// A round trip above maxTrustedRoundTrip may include a stall, so it is measured again after repingInterval.
	maxTrustedRoundTrip = 500 * time.Millisecond
	repingInterval      = time.Second
)

type keepaliveState struct {
	lastSent, lastPing time.Time
	// lastUpdate is when an announcement or a route was last queued.
	lastUpdate time.Time
	// relationSince restarts the silence timeout, since the peer learns of a new relation later.
	relationSince time.Time
	// probedAt is when the peer was last pinged by probeLiveness.
	probedAt   time.Time
	pingNumber uint64
	roundTrip  time.Duration
	// needsReping says that the last sample was long, and that no earlier one confirms it.
	needsReping bool
}

// recordSample lets the estimate at most double. Every timeout adds a multiple
// of it, so a ping that met one stall of 4 s would otherwise add 16 s to them.
func (k *keepaliveState) recordSample(sample time.Duration) {
	k.needsReping = sample > max(maxTrustedRoundTrip, 2*k.roundTrip)
	k.roundTrip = min(sample, cmp.Or(2*k.roundTrip, sample))
}

func (s *Session) sendPing(now time.Time) {
	s.keepalive.pingNumber++
	s.keepalive.lastPing, s.keepalive.needsReping = now, false
	s.queue(&wire.Ping{Number: s.keepalive.pingNumber})
}

func (s *Session) handlePong(now time.Time, number uint64) {
	if number == s.keepalive.pingNumber {
		s.keepalive.recordSample(max(now.Sub(s.keepalive.lastPing), time.Microsecond))
		s.fetch.RoundTrip = s.keepalive.roundTrip
		s.sender.RecordRoundTrip(s.keepalive.roundTrip)
		s.driver.Wake() // The round trip selects the pacer.
	}
}

func (s *Session) checkKeepalive(now time.Time) {
	interval, timeout := standbyKeepaliveInterval, standbySilenceTimeout
	if s.fetch.Relation != RelationStandby {
		interval, timeout = treeKeepaliveInterval, treeSilenceTimeout
		if s.peer.IsRelay && s.replica.config.IsRelay {
			interval, timeout = relayKeepaliveInterval, relaySilenceTimeout
		}
	}
	if s.fetch.Relation == RelationStandby && s.isInUse() && !s.isResponsive(now, treeSilenceTimeout-pingTimeout) {
		s.probeLiveness(now)
	}
	timeout += 2 * s.keepalive.roundTrip
	switch {
	case min(now.Sub(s.getLastReceived()), now.Sub(s.keepalive.relationSince)) > timeout:
		s.abort(fmt.Errorf("peer was silent for %v: %w", timeout.Round(time.Millisecond), os.ErrDeadlineExceeded))
	case s.isProbeOpen() && now.Sub(s.keepalive.probedAt) > pingTimeout+4*s.keepalive.roundTrip:
		s.abort(fmt.Errorf("peer did not answer a ping within %v: %w", pingTimeout, os.ErrDeadlineExceeded))
	case now.Sub(s.keepalive.lastPing) >= pingInterval, s.keepalive.needsReping && now.Sub(s.keepalive.lastPing) >= repingInterval:
		s.sendPing(now)
	case now.Sub(s.keepalive.lastSent) >= interval && len(s.outbox) == 0:
		s.queue(&wire.Keepalive{})
	}
}

// isInUse reports whether the loss of a standby must be noticed as soon as that of a tree edge:
// it is sending a fetch or a snapshot, it leads to another tree, or it may have missed the latest announcement or route.
func (s *Session) isInUse() bool {
	return s.fetch.Phase() != schedule.PhaseIdle || s.replica.snapshotClient.session == s || !s.fetch.SharesRoot ||
		s.keepalive.lastUpdate.Add(s.keepalive.roundTrip).After(s.getLastReceived())
}

// isResponsive reports whether the peer has sent anything within maxSilence, plus two round trips.
func (s *Session) isResponsive(now time.Time, maxSilence time.Duration) bool {
	return !s.hasFailed && now.Sub(s.getLastReceived()) <= maxSilence+2*s.keepalive.roundTrip
}

func (s *Session) isProbeOpen() bool { return s.keepalive.probedAt.After(s.getLastReceived()) }

// probeLiveness makes a live peer send something, and ends the session of a dead one soon.
func (s *Session) probeLiveness(now time.Time) {
	if !s.isProbeOpen() {
		s.keepalive.probedAt = now
		s.sendPing(now)
	}
}

// recordReceived stores an offset rather than a wall time, so that a clock change cannot end a session.
func (s *Session) recordReceived(now time.Time) {
	s.lastReceived.Store(int64(now.Sub(s.replica.startedAt)))
}

func (s *Session) getLastReceived() time.Time {
	return s.replica.startedAt.Add(time.Duration(s.lastReceived.Load()))
}
