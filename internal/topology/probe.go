package topology

import (
	"errors"
	"time"
)

// The timeout that closes a silent connection grows to minutes on a link that has stalled before. A probe is a second
// handshake with the same address. If it succeeds while the connection stays silent, the path works and the connection is dead.

// probeInterval is how long a link is suspect before its first probe, and the time between two probes.
const probeInterval = 2 * ConnectTimeout

var errProbe = errors.New("the connection only probed the path of a silent one")

func (p *Planner) probeSilentLinks(now time.Time) {
	for _, link := range p.links {
		if !link.report.IsSuspect || !link.IsOutbound() || link.state != linkOpen || link.entry.dial != nil {
			continue
		}
		if link.suspectTime.IsZero() {
			link.suspectTime = now
		}
		if p.isDue(link.suspectTime.Add(probeInterval), now) && p.isDue(link.entry.lastDialTime.Add(probeInterval), now) {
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
