package topology

import (
	"slices"
	"time"
)

// getRelayTarget returns how many of its links to relays a tablet keeps. A metered tablet has a standby only while it may need one.
func (p *Planner) getRelayTarget(relays []*Link, now time.Time) int {
	needsStandby := slices.ContainsFunc(relays, func(link *Link) bool {
		return (link.report.IsUpstream || len(relays) == 1) && (link.report.IsSuspect || link.report.IsLate || link.isLeaving(now))
	})
	if !p.relays.isMetered || needsStandby || len(relays) > 1 && p.findUpstreamRelay() == nil {
		return relayLinkTarget
	}
	return 1
}

// planSeedLinks keeps a link to every seed, except to the relays that a metered tablet does not need.
func (p *Planner) planSeedLinks(relays []*Link, now time.Time) {
	hasEnoughRelays := len(relays) > 0 && p.getRelayTarget(relays, now) == 1
	p.dialMatching(now, func(entry *addressEntry) bool { return entry.isSeed && (!hasEnoughRelays || !entry.isRelay()) })
	for _, link := range relays {
		if hasEnoughRelays && len(relays) > 1 && link.IsOutbound() && link.hasReport && !link.report.IsUpstream && !link.report.IsBridge {
			p.disconnectLink(link, now)
		}
	}
}
