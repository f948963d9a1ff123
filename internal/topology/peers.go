package topology

import (
	"cmp"
	"slices"
	"time"
)

// Without a relay, each tablet dials a few random peers. A random graph with
// three edges out of each node is connected with high probability and has a
// logarithmic diameter.
const (
	outboundPeerTarget = 3
	// A tablet stops dialling at sufficientDegree and disconnects links above maxDegree.
	sufficientDegree = 7
	maxDegree        = 10
	// minRemainingDegree spares a peer that has too few other links. The degree
	// exceeds maxDegree rather than cut off a peer that can reach nobody else.
	minRemainingDegree = 3
	// maxNeighbourDials bounds the repeated dials of lost neighbours. Each silent one holds a dial all the time,
	// and they must leave some of maxConcurrentDials to the searches for relays and for other peers.
	maxNeighbourDials = maxConcurrentDials * 3 / 8

	// relayGracePeriod is how long a tablet waits for a relay before it seeks peers.
	relayGracePeriod = maxRedialDelay
	// randomEdgeInterval spaces the extra dials that join components which formed
	// without any failed link between them.
	randomEdgeInterval = time.Minute
	// The first mixingEdgeCount of them are a walk: each goes to an address that the previous one
	// brought, whatever the degree. Otherwise a fleet whose seeds form a chain keeps a chain's diameter.
	mixingEdgeCount = 8
	mixingInterval  = randomEdgeInterval / 30
	// minMixingAddresses spares the walk to a site so small that any graph has few hops.
	minMixingAddresses = 4
)

type peerSchedule struct {
	nextDialTime, nextRandomEdgeTime time.Time
	randomEdgeCount                  int
	// leafTimes has, by name, when a peer was last seen to be a leaf. isUploadOnly is this tablet's own mode.
	leafTimes    map[string]time.Time
	isUploadOnly bool
}

// planPeerLinks manages a tablet's links to other tablets.
func (p *Planner) planPeerLinks(links linkSet, now time.Time) {
	schedule := &p.peers
	p.updateLeaves(now)
	isPeer := func(entry *addressEntry) bool { return !entry.isRelay() }
	if len(links.relays) > 0 {
		// A seed may have no route to a relay but through this tablet.
		p.dialMatching(now, func(entry *addressEntry) bool { return entry.isSeed && entry.isNeighbour && isPeer(entry) })
		for _, entry := range p.book.entries {
			if isPeer(entry) && entry.isRemovable() {
				p.book.setNeighbour(entry, false)
			}
		}
		links.tablets = slices.DeleteFunc(slices.Clone(links.tablets), func(link *Link) bool {
			// A link to a seed stays: the two tablets' relays may be cut off from each other.
			isRedundant := link.status.hasRelay && link.IsOutbound() && !link.isSeed()
			if isRedundant {
				p.disconnectLink(link, now)
			}
			return isRedundant
		})
		p.limitDegree(links.tablets, now)
		return
	}
	p.redialNeighbours(now, func(entry *addressEntry) bool {
		return isPeer(entry) && (entry.isNeighbour || entry.isSeed && len(links.tablets) == 0)
	})
	p.limitDegree(links.tablets, now)
	if slices.ContainsFunc(p.book.entries, (*addressEntry).isRelay) && !p.isDue(p.lastRelayTime.Add(relayGracePeriod), now) {
		return
	}

	pendingCount := p.countPendingDials(now, isPeer)
	forwarders := filterSlice(links.tablets, (*Link).isForwarder)
	needsLink := countMatching(forwarders, (*Link).IsOutbound)+pendingCount < outboundPeerTarget &&
		len(forwarders)+pendingCount < sufficientDegree
	if schedule.isUploadOnly { // One forwarder takes its writes, and its random edges would join nothing.
		needsLink = len(forwarders)+pendingCount == 0
	}
	isMixing := schedule.randomEdgeCount < mixingEdgeCount
	if !needsLink && (schedule.isUploadOnly || len(forwarders) > sufficientDegree && !isMixing || now.Before(schedule.nextRandomEdgeTime)) {
		return
	}
	// Without any link, a tablet has no report from which to learn that its own mode has changed.
	skipsLeaves := len(links.tablets) > 0
	candidates := p.listDialable(now, func(entry *addressEntry) bool { return isPeer(entry) && (!skipsLeaves || !p.isKnownLeaf(entry)) })
	if len(candidates) == 0 || !p.isDue(schedule.nextDialTime, now) {
		return
	}
	if !now.Before(schedule.nextRandomEdgeTime) {
		schedule.randomEdgeCount++
		interval := randomEdgeInterval
		if schedule.randomEdgeCount < mixingEdgeCount {
			interval = mixingInterval
		}
		schedule.nextRandomEdgeTime = now.Add(p.addJitter(interval))
		if isMixing && !needsLink && len(candidates) < minMixingAddresses {
			return
		}
	}
	entry := slices.MinFunc(candidates, func(a, b *addressEntry) int {
		if isMixing && a.failureCount == b.failureCount {
			return cmp.Compare(b.sequence, a.sequence)
		}
		return cmp.Compare(a.failureCount, b.failureCount)
	})
	p.dialEntry(entry, now)
	// Once every known address has failed, the search slows down.
	schedule.nextDialTime = now.Add(p.computeBackoff(relayDialInterval/2, maxRedialDelay/4, entry.failureCount))
	p.isDue(schedule.nextDialTime, now)
}

// redialNeighbours dials the matching entries whatever the degree, the least recently tried first.
// That heals a partition after each side has replaced its links to the other.
func (p *Planner) redialNeighbours(now time.Time, match func(*addressEntry) bool) {
	entries := p.listDialable(now, match)
	slices.SortStableFunc(entries, func(a, b *addressEntry) int { return a.lastDialTime.Compare(b.lastDialTime) })
	freeCount := maxNeighbourDials - countMatching(p.dials, func(dial *Dial) bool { return match(dial.entry) })
	for _, entry := range entries {
		if entry.failureCount == 0 || freeCount > 0 {
			p.dialEntry(entry, now)
			freeCount--
		}
	}
}

// limitDegree disconnects random links above maxDegree, but none to this node's seeds. Leaves go first, and never displace a forwarder.
func (p *Planner) limitDegree(tablets []*Link, now time.Time) {
	excessCount := len(tablets) - maxDegree
	if excessCount <= 0 {
		return
	}
	candidates := slices.DeleteFunc(slices.Clone(tablets), func(link *Link) bool {
		hasAlternatives := link.status.hasRelay || link.status.tabletCount >= minRemainingDegree
		if link.report.IsLeaf {
			// A leaf keeps its first links. Otherwise all its forwarders would disconnect it together when it gains one.
			hasAlternatives = p.peers.isUploadOnly || hasAlternatives && link.helloTabletCount >= minRemainingDegree
		}
		return !hasAlternatives || link.hello.isStatic || link.isSeed()
	})
	shuffleSlice(p.config.Random, candidates)
	forwarders := filterSlice(candidates, (*Link).isForwarder)
	forwarderExcess := max(0, countMatching(tablets, (*Link).isForwarder)-maxDegree)
	candidates = append(slices.DeleteFunc(candidates, (*Link).isForwarder), forwarders[:min(forwarderExcess, len(forwarders))]...)
	for _, link := range candidates[:min(excessCount, len(candidates))] {
		p.disconnectLink(link, now)
	}
}
