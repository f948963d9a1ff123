package topology

import (
	"cmp"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/tree"
)

const (
	// relayLinkTarget is a tablet's upstream relay and its standby.
	relayLinkTarget = 2
	// relayDialInterval spaces a tablet's dials to further relays. While it has a relay the
	// interval doubles up to slowRedialDelay, because all advertised addresses may be unreachable.
	relayDialInterval = maxRedialDelay / 10

	// A relay sheds tablets above overloadFactor*mean + overloadMargin.
	overloadFactor = 1.2
	overloadMargin = 2
	// minExcessDuration outlasts the delay of load reports. In a reconnect storm every
	// relay sees its own load rise first, and all of them would shed tablets to each other.
	minExcessDuration = 4 * planInterval
	// relayWarmUpDuration lets a relay that has returned catch up before tablets are shed to it.
	// A tablet's link is not shed in the first half of that time, in which it uploads its writes.
	relayWarmUpDuration = 10 * time.Second
	// A relay asks a tablet to move again after rebalanceInterval, and the tablet seeks a replacement
	// until then. For the first tenth of it, the relay counts the tablet as gone.
	rebalanceInterval = 30 * time.Second
	// A tablet obeys rebalanceBurst requests, then one per rebalanceCreditInterval.
	// Relays that tablets cannot reach would otherwise cause endless moves.
	rebalanceBurst          = 6
	rebalanceCreditInterval = 20 * rebalanceInterval
)

type relaySchedule struct {
	// isMetered is this tablet's mode, as of the last report about a relay.
	isMetered bool
	// dialCount counts a tablet's dials since it last had enough relays.
	dialCount    int
	lastDialTime time.Time
	// lossExpiryTimes has the lost relays that the tablet has replaced or was asked to dial, by name. A round of their dials starts at nextLostDialTime.
	lossExpiryTimes  map[string]time.Time
	nextLostDialTime time.Time
	// nextQueuedDialTime spaces the dials within that round.
	nextQueuedDialTime time.Time
	// nextDialRequestTime is the earliest time of a relay's next round of dial requests.
	nextDialRequestTime time.Time
	// rebalanceCreditTime implements the token bucket in handleRebalance.
	rebalanceCreditTime time.Time
	// These are the times since which a relay has had too many followers and standbys, or zero.
	followerExcessTime, standbyExcessTime time.Time
}

// computeCost ranks a relay for a tablet. Lower is better. An unmeasured roundTrip counts as two margins.
func computeCost(load status, roundTrip time.Duration) float64 {
	return float64(int(load.tabletCount)+int(load.followerCount)+8) * (cmp.Or(roundTrip, 2*tree.RoundTripMargin) + tree.RoundTripMargin).Seconds()
}

// isLeaving reports whether the tablet is trying to replace this relay link.
func (l *Link) isLeaving(now time.Time) bool {
	return l.report.IsUnfit || now.Sub(l.rebalanceTime) < rebalanceInterval
}

func (l *Link) getLoad(now time.Time) tree.Load {
	switch {
	case l.isLeaving(now):
		return tree.LoadExcess
	case l.hasCapacity:
		return tree.LoadLow
	default:
		return tree.LoadUnknown
	}
}

// planRelayLinks keeps a tablet at the links of getRelayTarget. It disconnects one only while that many others are up.
func (p *Planner) planRelayLinks(relays []*Link, now time.Time) {
	for _, link := range relays {
		link.driver.SetLoad(link.getLoad(now))
	}
	p.redialLostRelays(relays, now)
	target := p.getRelayTarget(relays, now)
	stayingCount := countMatching(relays, func(link *Link) bool { return !link.isLeaving(now) })
	if len(relays) <= target && !slices.ContainsFunc(relays, func(link *Link) bool { return !link.report.IsSuspect }) {
		p.dialRelays(0, max(1, target-stayingCount), now)
		return
	}
	if len(relays) <= target && !slices.ContainsFunc(relays, func(link *Link) bool { return !link.report.IsOverdue && !link.report.IsSuspect }) {
		p.dialSpareRelay(now)
	}
	if stayingCount < target {
		p.dialRelays(len(relays), target-stayingCount, now)
		return
	}
	p.cancelSearch()
	// A new link may still turn out to be unfit, so the search for a replacement keeps its backoff.
	if !slices.ContainsFunc(relays, func(link *Link) bool { return now.Sub(link.startTime) < relayWarmUpDuration }) {
		p.relays.dialCount = 0
	}
	slices.SortStableFunc(relays, func(a, b *Link) int {
		return cmp.Or(
			cmp.Compare(encodeFlag(a.isLeaving(now)), encodeFlag(b.isLeaving(now))),
			cmp.Compare(encodeFlag(b.report.IsUpstream), encodeFlag(a.report.IsUpstream)),
			cmp.Compare(encodeFlag(a.report.IsSuspect || a.report.IsOverdue), encodeFlag(b.report.IsSuspect || b.report.IsOverdue)),
			cmp.Compare(computeCost(a.status, a.report.MinRoundTrip), computeCost(b.status, b.report.MinRoundTrip)),
		)
	})
	for _, link := range relays[target:] {
		// A relay that dialled this tablet has it as a seed. One that knows no other relay learns of them from this tablet.
		if link.IsOutbound() && !link.report.IsBridge && !p.isLost(link.peer.Name) {
			p.disconnectLink(link, now)
			if link.report.IsSuspect || link.report.IsOverdue {
				p.markLost(link.entry, now)
			}
		}
	}
	for _, entry := range p.book.entries {
		if entry.isRelay() && !entry.isConnected {
			// A seed is a neighbour before its first link.
			if entry.isNeighbour && (entry.isVerified || !entry.isSeed) && p.linksByName[entry.name] == nil {
				p.markLost(entry, now)
			}
			p.book.setNeighbour(entry, false)
		}
	}
}

// dialRelays redials the lost relays and, if that is slow or fails, tries others.
func (p *Planner) dialRelays(linkCount, missingCount int, now time.Time) {
	schedule := &p.relays
	p.dialMatching(now, func(entry *addressEntry) bool {
		return entry.isRelay() && entry.isNeighbour || entry.isSeed && linkCount == 0 && (entry.isRelay() || entry.role == "")
	})
	if p.countPendingDials(now, (*addressEntry).isRelay) >= missingCount || p.countHandshakes(now) >= maxSearchHandshakes {
		return
	}
	interval := relayDialInterval
	if linkCount > 0 {
		interval = min(relayDialInterval<<min(schedule.dialCount/2, 20), slowRedialDelay)
	}
	candidates := p.listDialable(now, (*addressEntry).isRelay)
	if len(candidates) > 0 && p.isDue(schedule.lastDialTime.Add(interval), now) {
		if dial := p.dialEntry(p.chooseRelay(candidates), now); dial != nil {
			dial.isSearch = true
		}
		schedule.dialCount++
		schedule.lastDialTime = now
		p.isDue(now.Add(interval), now)
	}
}

// dialSpareRelay dials one relay, unless another dial will probably give a link soon. It also waits for its own previous dial
// while that has no TCP connection, since the link may only have stalled. It does not wait for a relay that accepts and stays silent.
func (p *Planner) dialSpareRelay(now time.Time) {
	if p.countPendingDials(now, (*addressEntry).isRelay) > 0 || p.countHandshakes(now) > 0 ||
		slices.ContainsFunc(p.dials, func(dial *Dial) bool { return dial.isSpare && dial.handshakeDeadline.IsZero() }) {
		return
	}
	if candidates := p.listDialable(now, (*addressEntry).isRelay); len(candidates) > 0 && p.isDue(p.relays.lastDialTime.Add(relayDialInterval), now) {
		if dial := p.dialEntry(p.chooseRelay(candidates), now); dial != nil {
			dial.isSpare = true
		}
		p.relays.lastDialTime = now
	}
}

// chooseRelay draws a relay with a probability inverse to its cost. Taking the
// cheapest would send every tablet with the same list to the same relay. Failing
// addresses come last, the least recently tried first.
func (p *Planner) chooseRelay(candidates []*addressEntry) *addressEntry {
	var best *addressEntry
	var bestScore float64
	for _, entry := range candidates {
		score := p.config.Random.ExpFloat64() * computeCost(entry.status, entry.roundTrip)
		if entry.failureCount == 0 && (best == nil || score < bestScore) {
			best, bestScore = entry, score
		}
	}
	if best != nil {
		return best
	}
	return slices.MinFunc(candidates, compareDialTimes)
}

func compareDialTimes(a, b *addressEntry) int { return a.lastDialTime.Compare(b.lastDialTime) }

// updateCapacities compares each relay link with the mean of a fresh member list from upstream.
func (p *Planner) updateCapacities(upstream *Link, members []Member) {
	followerSum := int(upstream.status.followerCount)
	for _, listed := range members {
		followerSum += int(listed.status.followerCount)
	}
	for _, link := range p.listOpenLinks().relays {
		link.hasCapacity = int(link.status.followerCount) <= followerSum/(len(members)+1)+1
	}
}

func (p *Planner) handleRebalance(link *Link, now time.Time) {
	schedule := &p.relays
	if p.isRelay() || p.config.IsStatic || !link.isRelay() || schedule.rebalanceCreditTime.After(now) {
		return
	}
	if full := now.Add(-(rebalanceBurst - 1) * rebalanceCreditInterval); schedule.rebalanceCreditTime.Before(full) {
		schedule.rebalanceCreditTime = full
	}
	schedule.rebalanceCreditTime = schedule.rebalanceCreditTime.Add(rebalanceCreditInterval)
	link.rebalanceTime, link.hasCapacity, schedule.dialCount = now, false, 0
	p.enqueueMessage(link, kindMemberRequest)
}

// shedLoad asks a relay's excess tablets to move. The relay knows its exact
// excess, so no more tablets move than necessary. Followers and standbys are
// balanced separately: standbys become followers when another relay fails.
func (p *Planner) shedLoad(links linkSet, now time.Time) {
	followerSum, standbySum, relayCount := 0, 0, 1
	for _, link := range links.relays {
		if link.hello.address != "" && now.Sub(link.startTime) >= relayWarmUpDuration {
			followerSum += int(link.status.followerCount)
			standbySum += int(link.status.tabletCount) - int(link.status.followerCount)
			relayCount++
		}
	}
	followers := filterSlice(links.tablets, func(link *Link) bool { return link.status.isFollowing })
	standbys := filterSlice(links.tablets, func(link *Link) bool { return !link.status.isFollowing })
	p.shedExcess(followers, float64(followerSum+len(followers))/float64(relayCount), &p.relays.followerExcessTime, now)
	p.shedExcess(standbys, float64(standbySum+len(standbys))/float64(relayCount), &p.relays.standbyExcessTime, now)
}

// shedExcess asks the most distant tablets first.
func (p *Planner) shedExcess(tablets []*Link, mean float64, excessTime *time.Time, now time.Time) {
	limit := overloadFactor*mean + overloadMargin
	if float64(len(tablets)) <= limit {
		*excessTime = time.Time{}
	} else if excessTime.IsZero() {
		*excessTime = now
	}
	tablets = filterSlice(tablets, func(link *Link) bool { return now.Sub(link.rebalanceTime) >= rebalanceInterval/10 })
	if float64(len(tablets)) <= limit || now.Sub(*excessTime) < minExcessDuration {
		return
	}
	excessCount := len(tablets) - int(mean) - 1
	tablets = slices.DeleteFunc(tablets, func(link *Link) bool {
		return link.hello.isStatic || link.IsOutbound() || link.isLeaving(now) || now.Sub(link.startTime) < relayWarmUpDuration/2
	})
	slices.SortStableFunc(tablets, func(a, b *Link) int { return cmp.Compare(b.report.MinRoundTrip, a.report.MinRoundTrip) })
	for _, link := range tablets[:min(excessCount, len(tablets))] {
		link.rebalanceTime = now
		p.enqueueMessage(link, kindRebalance)
	}
}
