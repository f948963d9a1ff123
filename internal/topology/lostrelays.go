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

// redialLostRelays dials all lost relays in one round, so that the radio wakes once. A relay
// stays lost until the tree has reported on a new link to it, or until its expiry time.
func (p *Planner) redialLostRelays(relays []*Link, now time.Time) {
	schedule := &p.relays
	maps.DeleteFunc(schedule.lossExpiryTimes, func(name string, expiryTime time.Time) bool {
		link := p.linksByName[name]
		isBack := link != nil && link.state == linkOpen && (link.hasReport || now.Sub(link.startTime) >= relayWarmUpDuration)
		return isBack || !now.Before(expiryTime)
	})
	canBridge := p.getRelayTarget(relays, now) > 1 && slices.ContainsFunc(relays, func(link *Link) bool { return !link.report.IsLocalUploadOnly })
	isNewRound := len(schedule.lossExpiryTimes) > 0 && canBridge && p.isDue(schedule.nextLostDialTime, now)
	if isNewRound {
		schedule.nextLostDialTime = now.Add(slowRedialDelay)
	}
	for _, entry := range p.book.entries {
		entry.isRedialQueued = (entry.isRedialQueued || isNewRound) && canBridge && entry.isRelay() && p.isLost(entry.name)
	}
	p.dialQueuedRelay(now)
	for _, dial := range p.dials {
		if dial.briefTimeout > 0 && dial.handshakeDeadline.IsZero() && !dial.isCancelled && p.isDue(dial.startTime.Add(dial.briefTimeout), now) {
			dial.abort()
		}
	}
}

// dialQueuedRelay starts the next dial of the round. The least recently dialled
// address comes first, since on a slow link a round may not end before the next.
func (p *Planner) dialQueuedRelay(now time.Time) {
	queued := p.listDialable(now, func(entry *addressEntry) bool { return entry.isRedialQueued })
	if len(queued) == 0 || p.countHandshakes(now) >= maxLostRelayHandshakes || !p.isDue(p.relays.nextQueuedDialTime, now) {
		return
	}
	if dial := p.dialEntry(slices.MinFunc(queued, compareDialTimes), now); dial != nil {
		dial.isForLostRelay, dial.entry.isRedialQueued = true, false
		dial.briefTimeout, dial.entry.briefTimeout = dial.entry.briefTimeout, 0
		p.relays.nextQueuedDialTime = now.Add(relayDialInterval)
		p.isDue(p.relays.nextQueuedDialTime, now)
	}
}

func (p *Planner) isLost(name string) bool {
	_, isLost := p.relays.lossExpiryTimes[name]
	return isLost
}
