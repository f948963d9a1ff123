package topology

import (
	"errors"
	"time"

	"github.com/norvane/dagkv/internal/tree"
)

// The timeout that closes a silent connection grows to minutes on a link that has stalled before. A probe is a second
// handshake with the same address. If it succeeds while the connection stays silent, the path works and the connection is dead.

const (
	// probeInterval is the time between two probes. A standby is suspect for less than that between two keepalives, so it also precedes the first.
	probeInterval = 2 * ConnectTimeout
	// upstreamProbeDelay starts the first probe of an upstream when the ordinary timeout would have closed it.
	upstreamProbeDelay = tree.SilenceTimeout - tree.FailoverTimeout
)

var errProbe = errors.New("the connection only probed the path of a silent one")

func (p *Planner) probeSilentLinks(now time.Time) {
	for _, link := range p.links {
		if !link.report.IsSuspect || !link.IsOutbound() || link.state != linkOpen || link.entry.dial != nil {
			continue
		}
		if link.suspectTime.IsZero() {
			link.suspectTime = now
		}
		delay := probeInterval
		if link.report.IsUpstream {
			delay = upstreamProbeDelay
		}
		if p.isDue(link.suspectTime.Add(delay), now) && p.isDue(link.entry.lastDialTime.Add(probeInterval), now) {
			p.startDial(&Dial{Address: link.entry.address, ConnectTimeout: ConnectTimeout, entry: link.entry, probedLink: link}, now)
		}
	}
}

// finishProbe closes the probed link if it has been suspect throughout the successful dial. The ordinary redial replaces it.
func finishProbe(dial *Dial) {
	if link := dial.probedLink; link.state == linkOpen && !link.suspectTime.IsZero() {
		link.closeOnPurpose()
	}
}
