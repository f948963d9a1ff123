package topology

import (
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/identity"
)

// Relays that cannot reach each other sync through a tablet that reaches both. Only the relays know that they are apart, and that tablet
// may stop at any time. So a relay asks its followers in turn to dial the relays that it cannot reach, for as long as it dials them itself.
const (
	// dialRequestRoundCount is the number of rounds in which a relay asks all its followers.
	dialRequestRoundCount = 3
	// dialRequestInterval is how long a relay must be unreachable before the first request, and the time between two rounds of requests.
	dialRequestInterval = slowRedialDelay / dialRequestRoundCount
	// minRequestedTablets is the size of a round on a relay with few followers.
	minRequestedTablets = 4
	// maxRequestedRelays bounds the members of a request. It covers a whole fleet, since the sender cannot tell a live relay from a stopped one.
	maxRequestedRelays = maxConcurrentDials
	// Of the addresses that have been requested for longOutage, a tablet makes this many ordinary dials per request, in turn.
	// A handshake costs more than a failure, and stopped relays must not delay those that answer.
	maxOldUnconnectedDials, maxOldFailingDials, maxOldAnsweringDials = 2, 4, 2
	// Each other address whose TCP connect has failed gets a brief dial, so that a route that returns is found in one request.
	// It ends before the kernel repeats its SYN, unless the round trip to the requesting relay needs longer.
	minBriefConnectTimeout = 900 * time.Millisecond
	briefConnectRoundTrips = 3
	// maxDialRequestGap is the time without a request after which an address counts as newly requested.
	maxDialRequestGap = 3 * slowRedialDelay
)

// listUnreachableRelays returns the entries of the relays without a link whose dials have failed for dialRequestInterval.
func (p *Planner) listUnreachableRelays(now time.Time) []*addressEntry {
	return filterSlice(p.book.entries, func(entry *addressEntry) bool {
		return entry.isRelay() && entry.name != "" && entry.name != p.config.Name && p.linksByName[entry.name] == nil &&
			entry.failureCount > 0 && now.Sub(entry.firstFailureTime) >= dialRequestInterval
	})
}

// requestDials sends kindDialRequest to the least recently asked followers of a relay, and to each at most once per slowRedialDelay.
func (p *Planner) requestDials(tablets []*Link, now time.Time) {
	if now.Before(p.relays.nextDialRequestTime) || len(p.listUnreachableRelays(now)) == 0 {
		return
	}
	p.relays.nextDialRequestTime = now.Add(dialRequestInterval)
	followers := filterSlice(tablets, func(link *Link) bool {
		return link.status.isFollowing && link.isForwarder() && !link.hello.isStatic
	})
	requestCount := max(minRequestedTablets, (len(followers)+dialRequestRoundCount-1)/dialRequestRoundCount)
	followers = slices.DeleteFunc(followers, func(link *Link) bool { return now.Sub(link.dialRequestTime) < slowRedialDelay })
	slices.SortStableFunc(followers, func(a, b *Link) int { return a.dialRequestTime.Compare(b.dialRequestTime) })
	for _, link := range followers[:min(len(followers), requestCount)] {
		link.dialRequestTime = now
		p.enqueueMessage(link, kindDialRequest)
	}
}

// sampleUnreachableRelays returns the members of a kindDialRequest.
func (p *Planner) sampleUnreachableRelays(now time.Time) (members []Member) {
	entries := p.listUnreachableRelays(now)
	shuffleSlice(p.config.Random, entries)
	for _, entry := range entries[:min(len(entries), maxRequestedRelays)] {
		members = append(members, Member{Name: entry.name, Role: entry.role, Address: entry.address})
	}
	return members
}

// handleDialRequest counts members as lost relays for one dial. It adds each unknown address, since the tablet's own
// may be obsolete without having failed yet. The sender's entries are old, so they overwrite the tablet's only if all of that relay are failing.
func (p *Planner) handleDialRequest(sender *Link, members []Member, now time.Time) {
	if p.isRelay() || p.config.IsStatic || !sender.isRelay() {
		return
	}
	var requested []*addressEntry
	for _, listed := range members[:min(len(members), maxRequestedRelays)] {
		if listed.Role != identity.RoleRelay || p.linksByName[listed.Name] != nil {
			continue
		}
		listed.Address = resolveAddress(listed.Address, sender.peer.RemoteAddress)
		isListed := func(entry *addressEntry) bool { return entry.name == listed.Name && !entry.isShared }
		areAllFailing := !slices.ContainsFunc(p.book.entries, func(entry *addressEntry) bool { return isListed(entry) && entry.failureCount == 0 })
		if areAllFailing || p.book.entriesByAddress[listed.Address] == nil {
			if entry := p.learnMember(listed); entry != nil && entry.isShared && entry.name == listed.Name {
				requested = append(requested, entry)
			}
		}
		requested = append(requested, filterSlice(p.book.entries, func(entry *addressEntry) bool { return isListed(entry) && !slices.Contains(requested, entry) })...)
	}
	expiryTime := now.Add(slowRedialDelay)
	ordinary, brief := selectRequestedDials(requested, now)
	for index, entry := range slices.Concat(ordinary, brief) {
		if expiryTime.Before(p.relays.lossExpiryTimes[entry.name]) {
			continue
		}
		p.relays.lossExpiryTimes[entry.name], p.relays.nextLostDialTime = expiryTime, now
		if entry.briefTimeout = 0; index >= len(ordinary) {
			entry.briefTimeout = max(minBriefConnectTimeout, briefConnectRoundTrips*sender.report.MinRoundTrip)
		}
	}
}

// selectRequestedDials records a request for the entries, and returns those to dial. It bounds an idle tablet's traffic in a long outage.
func selectRequestedDials(requested []*addressEntry, now time.Time) (selected, brief []*addressEntry) {
	slices.SortStableFunc(requested, func(a, b *addressEntry) int { return a.selectionTime.Compare(b.selectionTime) })
	var unconnected, failing, answering []*addressEntry
	for _, entry := range requested {
		if now.Sub(entry.lastRequestTime) > maxDialRequestGap {
			entry.firstRequestTime = now
		}
		entry.lastRequestTime = now
		switch {
		case now.Sub(entry.firstRequestTime) < longOutage:
			selected = append(selected, entry)
		case entry.failureCount > 0 && !entry.hasAccepted:
			unconnected = append(unconnected, entry)
		case entry.failureCount > 0:
			failing = append(failing, entry)
		default:
			answering = append(answering, entry)
		}
	}
	ordinaryCount := min(len(unconnected), maxOldUnconnectedDials)
	selected = slices.Concat(selected, unconnected[:ordinaryCount], failing[:min(len(failing), maxOldFailingDials)], answering[:min(len(answering), maxOldAnsweringDials)])
	for _, entry := range selected {
		entry.selectionTime = now
	}
	// A round dials all addresses of a relay, so a brief dial would exempt its others from their limit.
	accepting := slices.Concat(failing, answering)
	return selected, filterSlice(unconnected[ordinaryCount:], func(entry *addressEntry) bool {
		return !slices.ContainsFunc(accepting, func(other *addressEntry) bool { return other.name == entry.name })
	})
}
