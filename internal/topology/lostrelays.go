package topology

import (
	"maps"
	"slices"
	"time"
)

// A tablet redials a relay that it has lost, even after it has replaced it. The relays may be split into two
// groups that only tablets can join. The tree then reports the link as a bridge, which planRelayLinks keeps.

// markLost starts the redials of the relay at entry. A load balancer's address does not lead to a particular relay.
func (p *Planner) markLost(entry *addressEntry, now time.Time) {
	if entry.isShared {
		return
	}
	if len(p.relays.lossExpiryTimes) == 0 {
		p.relays.nextLostDialTime = now.Add(p.addJitter(slowRedialDelay))
	}
	p.relays.lossExpiryTimes[entry.name] = now.Add(addressRetention)
}

// redialLostRelays dials all lost relays together, so that the radio wakes once. A relay
// stays lost until the tree has reported on a new link to it, or until its expiry time.
func (p *Planner) redialLostRelays(relays []*Link, now time.Time) {
	schedule := &p.relays
	maps.DeleteFunc(schedule.lossExpiryTimes, func(name string, expiryTime time.Time) bool {
		link := p.linksByName[name]
		isBack := link != nil && link.state == linkOpen && (link.hasReport || now.Sub(link.startTime) >= relayWarmUpDuration)
		return isBack || !now.Before(expiryTime)
	})
	canBridge := slices.ContainsFunc(relays, func(link *Link) bool { return !link.report.IsLocalUploadOnly })
	if len(schedule.lossExpiryTimes) > 0 && canBridge && p.isDue(schedule.nextLostDialTime, now) {
		schedule.nextLostDialTime = now.Add(slowRedialDelay)
		p.dialMatching(now, func(entry *addressEntry) bool { return entry.isRelay() && p.isLost(entry.name) })
	}
}

func (p *Planner) isLost(name string) bool {
	_, isLost := p.relays.lossExpiryTimes[name]
	return isLost
}
