package overlay

import (
	"cmp"
	"math/rand/v2"
	"slices"
	"time"
)

const (
	// relayLinkTarget is a tablet's source and its standby.
	relayLinkTarget = 2
	// After maxRelaySilence on all its relay links, a tablet dials another relay without
	// waiting for their timeouts. An idle source sends a keepalive at least every 3 s.
	maxRelaySilence = 3500 * time.Millisecond
	// slowDialDuration is how long a dial counts as likely to succeed.
	slowDialDuration = time.Second
	// relayDialInterval spaces a tablet's dials to further relays. While it has
	// a source the interval doubles up to maxStandbyDialInterval, because all
	// advertised addresses may be unreachable.
	relayDialInterval      = 200 * time.Millisecond
	maxStandbyDialInterval = 30 * time.Second

	// A relay sheds tablets above overloadFactor*mean + overloadMargin.
	overloadFactor = 1.2
	overloadMargin = 2
	// minExcessDuration outlasts the delay of load reports. In a reconnect storm every
	// relay sees its own load rise first, and all of them would shed tablets to each other.
	minExcessDuration = 4 * time.Second
	// relayWarmUpDuration lets a relay that has returned catch up before tablets are shed to it.
	relayWarmUpDuration  = 10 * time.Second
	tabletWarmUpDuration = 5 * time.Second
	// A relay counts an asked tablet as gone for moveDuration, and asks it again
	// after rebalanceInterval. The tablet seeks a replacement until then.
	moveDuration      = 3 * time.Second
	rebalanceInterval = 30 * time.Second
	// A tablet obeys rebalanceBurst requests, then one per rebalanceCreditInterval.
	// Relays that tablets cannot reach would otherwise cause endless moves.
	rebalanceBurst          = 6
	rebalanceCreditInterval = 10 * time.Minute

	// defaultRoundTrip stands in for an unmeasured relay.
	defaultRoundTrip = 100 * time.Millisecond
	// roundTripMargin makes small differences in round trip irrelevant.
	roundTripMargin = 50 * time.Millisecond
)

// computeCost ranks a relay for a tablet. Lower is better.
func computeCost(load status, roundTrip time.Duration) float64 {
	return float64(int(load.tabletCount)+int(load.followerCount)+8) * (cmp.Or(roundTrip, defaultRoundTrip) + roundTripMargin).Seconds()
}

// isLeaving reports whether the tablet is trying to replace this relay link.
func (l *Link) isLeaving(now time.Time) bool { return now.Sub(l.rebalanceTime) < rebalanceInterval }

// sortRelayLinks puts the links that are most worth keeping first.
func sortRelayLinks(relays []*Link, now time.Time) {
	slices.SortFunc(relays, func(a, b *Link) int {
		return cmp.Or(
			cmp.Compare(encodeFlag(a.isLeaving(now)), encodeFlag(b.isLeaving(now))),
			cmp.Compare(encodeFlag(now.After(a.getSilenceDeadline(now))), encodeFlag(now.After(b.getSilenceDeadline(now)))),
			cmp.Compare(computeCost(a.status, a.getRoundTrip()), computeCost(b.status, b.getRoundTrip())),
		)
	})
}

// chooseSource keeps the source until it is lost, or is leaving and has a replacement.
func (o *Overlay) chooseSource(relays []*Link, now time.Time) {
	sortRelayLinks(relays, now)
	source, hasOlderLink := o.planner.source, false
	for _, link := range relays {
		hasOlderLink = hasOlderLink || !link.wasConsidered && source != nil && link.sequence < source.sequence
		link.wasConsidered = true
	}
	switch {
	case len(relays) == 0:
		o.planner.source = nil
	case !slices.Contains(relays, source), hasOlderLink:
		// Sync has already started on the oldest link, even if another hello arrived first.
		o.planner.source = slices.MinFunc(relays, func(a, b *Link) int { return cmp.Compare(a.sequence, b.sequence) })
	case source.isLeaving(now) && !relays[0].isLeaving(now):
		o.planner.source = relays[0]
	}
}

// planRelayLinks keeps a tablet at relayLinkTarget links. It retires a link
// only while that many others are up. relays is sorted by sortRelayLinks.
func (o *Overlay) planRelayLinks(relays []*Link, now time.Time) {
	stayingCount := countMatching(relays, func(link *Link) bool { return !link.isLeaving(now) })
	if stayingCount < relayLinkTarget {
		o.dialRelays(len(relays), relayLinkTarget-stayingCount, now)
		return
	}
	silentCount := countMatching(relays, func(link *Link) bool { return o.planner.isDue(link.getSilenceDeadline(now), now) })
	if silentCount == len(relays) && len(relays) == relayLinkTarget {
		o.dialRelays(0, 1, now)
		return
	}
	o.planner.relayDialCount = 0
	others := slices.DeleteFunc(slices.Clone(relays), func(link *Link) bool { return link == o.planner.source })
	for _, link := range others[relayLinkTarget-1:] {
		if link.Outbound() { // A relay that dialled this tablet has it as a seed.
			o.retireLink(link, now)
		}
	}
	for _, entry := range o.book.entries {
		if entry.isRelay() && !entry.connected {
			o.book.setKeep(entry, false)
		}
	}
}

// dialRelays redials the lost relays and, if that is slow or fails, tries others.
func (o *Overlay) dialRelays(linkCount, missingCount int, now time.Time) {
	state := &o.planner
	o.dialMatching(now, func(entry *addressEntry) bool {
		return entry.isRelay() && entry.keep || entry.seed && linkCount == 0 && (entry.isRelay() || entry.role == "")
	})
	if o.countPendingDials(now, (*addressEntry).isRelay) >= missingCount {
		return
	}
	interval := relayDialInterval
	if linkCount > 0 {
		interval = min(relayDialInterval<<min(state.relayDialCount/2, 20), maxStandbyDialInterval)
	}
	candidates := o.listDialable(now, (*addressEntry).isRelay)
	if len(candidates) > 0 && state.isDue(state.lastRelayDialTime.Add(interval), now) {
		o.dialEntry(chooseRelay(candidates), now)
		state.relayDialCount++
		state.lastRelayDialTime = now
		state.isDue(now.Add(interval), now)
	}
}

// countPendingDials counts recent dials, not yet confirmed, of matching addresses that have answered or were not failing.
func (o *Overlay) countPendingDials(now time.Time, match func(*addressEntry) bool) int {
	count := 0
	for _, entry := range o.book.entries {
		link := o.links[entry.name]
		pending := entry.dialing || entry.connected && link != nil && !link.confirmed
		isPromising := entry.connected || entry.failureCount == 0 && !entry.hasTimedOut
		if pending && match(entry) && isPromising && !o.planner.isDue(entry.dialTime.Add(slowDialDuration), now) {
			count++
		}
	}
	return count
}

// chooseRelay draws a relay with a probability inverse to its cost. Taking the
// cheapest would send every tablet with the same list to the same relay. Failing
// addresses come last, the least recently tried first.
func chooseRelay(candidates []*addressEntry) *addressEntry {
	var best *addressEntry
	var bestScore float64
	for _, entry := range candidates {
		if score := rand.ExpFloat64() * computeCost(entry.status, entry.roundTrip); entry.failureCount == 0 && (best == nil || score < bestScore) {
			best, bestScore = entry, score
		}
	}
	if best != nil {
		return best
	}
	return slices.MinFunc(candidates, func(a, b *addressEntry) int { return a.dialTime.Compare(b.dialTime) })
}

// preferNearerRelay makes a much nearer standby the source, unless it is above
// the mean load. It runs only on a fresh member list from the source.
func (o *Overlay) preferNearerRelay(members []member, now time.Time) {
	source := o.planner.source
	followerSum := int(source.status.followerCount)
	for _, listed := range members {
		followerSum += int(listed.status.followerCount)
	}
	for _, link := range o.listLinks().relays {
		roundTrip := link.getRoundTrip()
		isNearer := roundTrip > 0 && roundTrip*3/2+roundTripMargin/2 < source.getRoundTrip()
		if isNearer && !link.isLeaving(now) && int(link.status.followerCount) <= followerSum/(len(members)+1)+1 {
			o.planner.source = link
			return
		}
	}
}

func (o *Overlay) receiveRebalance(link *Link, now time.Time) {
	state := &o.planner
	if o.isRelay() || o.config.DisableDiscovery || !link.isRelay() || state.rebalanceCreditTime.After(now) {
		return
	}
	if full := now.Add(-(rebalanceBurst - 1) * rebalanceCreditInterval); state.rebalanceCreditTime.Before(full) {
		state.rebalanceCreditTime = full
	}
	state.rebalanceCreditTime = state.rebalanceCreditTime.Add(rebalanceCreditInterval)
	link.rebalanceTime = now
	state.relayDialCount = 0
	o.enqueueMessage(link, kindMemberRequest)
}

// shedLoad asks a relay's excess tablets to move. The relay knows its exact
// excess, so no more tablets move than necessary. Followers and standbys are
// balanced separately: standbys become followers when another relay fails.
func (o *Overlay) shedLoad(links linkSet, now time.Time) {
	followerSum, standbySum, relayCount := 0, 0, 1
	for _, link := range links.relays {
		if link.hello.address != "" && now.Sub(link.startTime) >= relayWarmUpDuration {
			followerSum += int(link.status.followerCount)
			standbySum += int(link.status.tabletCount) - int(link.status.followerCount)
			relayCount++
		}
	}
	var followers, standbys []*Link
	for _, link := range links.tablets {
		if link.status.following {
			followers = append(followers, link)
		} else {
			standbys = append(standbys, link)
		}
	}
	o.shedExcess(followers, float64(followerSum+len(followers))/float64(relayCount), &o.planner.followerExcessTime, now)
	o.shedExcess(standbys, float64(standbySum+len(standbys))/float64(relayCount), &o.planner.standbyExcessTime, now)
}

// shedExcess asks the most distant tablets first.
func (o *Overlay) shedExcess(tablets []*Link, mean float64, excessTime *time.Time, now time.Time) {
	limit := overloadFactor*mean + overloadMargin
	if float64(len(tablets)) <= limit {
		*excessTime = time.Time{}
	} else if excessTime.IsZero() {
		*excessTime = now
	}
	tablets = slices.DeleteFunc(tablets, func(link *Link) bool { return now.Sub(link.rebalanceTime) < moveDuration })
	if float64(len(tablets)) <= limit || now.Sub(*excessTime) < minExcessDuration {
		return
	}
	excessCount := len(tablets) - int(mean) - 1
	tablets = slices.DeleteFunc(tablets, func(link *Link) bool {
		// A new link is spared until its tablet has uploaded its writes, and the loads of a storm are known.
		return link.hello.static || link.Outbound() || link.isLeaving(now) || now.Sub(link.startTime) < tabletWarmUpDuration
	})
	slices.SortFunc(tablets, func(a, b *Link) int { return cmp.Compare(b.getRoundTrip(), a.getRoundTrip()) })
	for _, link := range tablets[:min(excessCount, len(tablets))] {
		link.rebalanceTime = now
		o.enqueueMessage(link, kindRebalance)
	}
}

func countMatching(links []*Link, match func(*Link) bool) int {
	count := 0
	for _, link := range links {
		if match(link) {
			count++
		}
	}
	return count
}
