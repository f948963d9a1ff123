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
	if len(p.relays.lossTimes) == 0 {
		p.relays.nextLostDialTime = now.Add(p.addJitter(slowRedialDelay))
	}
	p.relays.lossTimes[entry.name] = now
}

// redialLostRelays dials all lost relays together, so that the radio wakes once. A relay
// stays lost until the tree has reported on a new link to it, or for addressRetention.
func (p *Planner) redialLostRelays(relays []*Link, now time.Time) {
	schedule := &p.relays
	maps.DeleteFunc(schedule.lossTimes, func(name string, lossTime time.Time) bool {
		link := p.linksByName[name]
		isBack := link != nil && link.state == linkOpen && (link.hasReport || now.Sub(link.startTime) >= relayWarmUpDuration)
		return isBack || now.Sub(lossTime) > addressRetention
	})
	canBridge := slices.ContainsFunc(relays, func(link *Link) bool { return !link.report.IsLocalUploadOnly })
	if len(schedule.lossTimes) > 0 && canBridge && p.isDue(schedule.nextLostDialTime, now) {
		schedule.nextLostDialTime = now.Add(slowRedialDelay)
		p.dialMatching(now, func(entry *addressEntry) bool { return entry.isRelay() && p.isLost(entry.name) })
	}
}

func (p *Planner) isLost(name string) bool {
	_, isLost := p.relays.lossTimes[name]
	return isLost
}
