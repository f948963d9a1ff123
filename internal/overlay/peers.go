package overlay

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
	// A tablet stops dialling at sufficientDegree and retires links above maxDegree.
	sufficientDegree = 7
	maxDegree        = 10
	// minRetiredDegree spares a peer that has too few other links. The degree
	// exceeds maxDegree rather than cut off a peer that can reach nobody else.
	minRetiredDegree = 3

	// relayGracePeriod is how long a tablet waits for a relay before it seeks peers.
	relayGracePeriod = 2 * time.Second
	peerDialInterval = 100 * time.Millisecond
	// randomEdgeInterval spaces the extra dials that join components which formed
	// without any failed link between them.
	randomEdgeInterval = time.Minute
	// The first mixingEdgeCount of them are a walk: each goes to an address that the previous one
	// brought, whatever the degree. Otherwise a fleet whose seeds form a chain keeps a chain's diameter.
	mixingEdgeCount = 8
	mixingInterval  = 2 * time.Second
	// minMixingAddresses spares the walk to a site so small that any graph has few hops.
	minMixingAddresses = 4
)

// planPeerLinks manages a tablet's links to other tablets.
func (o *Overlay) planPeerLinks(links linkSet, now time.Time) {
	state := &o.planner
	isPeer := func(entry *addressEntry) bool { return !entry.isRelay() }
	if len(links.relays) > 0 {
		// A seed may have no route to a relay but through this tablet.
		o.dialMatching(now, func(entry *addressEntry) bool { return entry.seed && entry.keep && isPeer(entry) })
		for _, entry := range o.book.entries {
			if isPeer(entry) && entry.isRemovable() {
				o.book.setKeep(entry, false)
			}
		}
		links.tablets = slices.DeleteFunc(slices.Clone(links.tablets), func(link *Link) bool {
			// A link to a seed stays: the two tablets' relays may be cut off from each other.
			redundant := link.status.hasRelay && link.Outbound() && !link.entry.seed
			if redundant {
				o.retireLink(link, now)
			}
			return redundant
		})
		o.limitDegree(links.tablets, now)
		return
	}
	// Lost neighbours are redialled whatever the degree. That heals a partition
	// after each side has replaced its links to the other.
	o.dialMatching(now, func(entry *addressEntry) bool {
		return isPeer(entry) && (entry.keep || entry.seed && len(links.tablets) == 0)
	})
	o.limitDegree(links.tablets, now)
	if o.knowsRelay() && !state.isDue(state.lastRelayTime.Add(relayGracePeriod), now) {
		return
	}

	pendingCount := o.countPendingDials(now, isPeer)
	needsLink := countMatching(links.tablets, (*Link).Outbound)+pendingCount < outboundPeerTarget &&
		len(links.tablets)+pendingCount < sufficientDegree
	isMixing := state.randomEdgeCount < mixingEdgeCount
	if !needsLink && (len(links.tablets) > sufficientDegree && !isMixing || now.Before(state.nextRandomEdgeTime)) {
		return
	}
	candidates := o.listDialable(now, isPeer)
	if len(candidates) == 0 || !state.isDue(state.nextPeerDialTime, now) {
		return
	}
	if !now.Before(state.nextRandomEdgeTime) {
		state.randomEdgeCount++
		interval := randomEdgeInterval
		if state.randomEdgeCount < mixingEdgeCount {
			interval = mixingInterval
		}
		state.nextRandomEdgeTime = now.Add(addJitter(interval))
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
	o.dialEntry(entry, now)
	// Once every known address has failed, the search slows down.
	state.nextPeerDialTime = now.Add(computeBackoff(peerDialInterval, maxRedialDelay/4, entry.failureCount))
	state.isDue(state.nextPeerDialTime, now)
}

func (o *Overlay) knowsRelay() bool {
	for _, entry := range o.book.entries {
		if entry.isRelay() {
			return true
		}
	}
	return false
}

// limitDegree retires random links above maxDegree, but none to this node's seeds.
func (o *Overlay) limitDegree(tablets []*Link, now time.Time) {
	excessCount := len(tablets) - maxDegree
	if excessCount <= 0 {
		return
	}
	candidates := slices.DeleteFunc(slices.Clone(tablets), func(link *Link) bool {
		hasAlternatives := link.status.hasRelay || link.status.tabletCount >= minRetiredDegree
		return !hasAlternatives || link.hello.static || link.Outbound() && link.entry.seed
	})
	shuffleSlice(candidates)
	for _, link := range candidates[:min(excessCount, len(candidates))] {
		o.retireLink(link, now)
	}
}
