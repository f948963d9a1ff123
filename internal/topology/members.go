package topology

import (
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/identity"
)

const (
	// peerSampleSize is the number of tablet addresses in a member list.
	peerSampleSize = 16
	// The interval between member requests doubles from planInterval to maxRefreshInterval, or to slowRedialDelay
	// on a relay or without one. A list of 60 relays is about 2 kB, or 3 B/s for an idle tablet.
	maxRefreshInterval = 15 * time.Minute
	// A tablet that has its relays skips to the limit after this many requests.
	// Further doubling would cost more than its keepalives for several minutes.
	startupRefreshCount = 3
)

// Member is a hint that a node accepts connections at Address. Only a handshake confirms Name and Role.
type Member struct {
	// Name is empty if it is unknown.
	Name    string
	Role    identity.Role
	Address string

	// alias is a host name for a relay whose Address is an IP literal, which an IPv6-only carrier may not route.
	alias  string
	status status
}

type refreshSchedule struct {
	requestCount int
	nextTime     time.Time
}

func describeLink(link *Link) Member {
	return Member{Name: link.peer.Name, Role: link.peer.Role, Address: link.hello.address, alias: link.alias, status: link.status}
}

// updateAlias lets a relay that advertises an IP address adopt the host name by which link's peer
// has dialled it, and tells the other relays. An alias stays while any link still uses it.
func (p *Planner) updateAlias(link *Link) {
	if !p.isRelay() || isAlias(p.config.AdvertiseAddress) {
		return
	}
	if alias := link.hello.dialledAlias; isAlias(alias) && alias != p.alias &&
		(p.alias == "" || !slices.ContainsFunc(p.links, func(other *Link) bool { return other.hello.dialledAlias == p.alias })) {
		p.alias = alias
		for _, relay := range p.listOpenLinks().relays {
			p.enqueueMessage(relay, kindAlias)
		}
	}
	if p.alias != "" && link.isRelay() {
		p.enqueueMessage(link, kindAlias)
	}
}

// listMembers names only relays that are connected now, that the operator has configured as a tablet's seeds, or that a tablet has just listed.
// A decommissioned relay thus leaves the gossip by itself, without timestamps or tombstones.
func (p *Planner) listMembers(receiver *Link, now time.Time) []Member {
	var members []Member
	for _, link := range p.listOpenLinks().relays {
		if link != receiver && link.hello.address != "" && len(members) < maxListedRelays {
			members = append(members, describeLink(link))
		}
	}
	if p.isRelay() {
		for _, entry := range p.book.entries {
			if receiver.isRelay() && now.Before(entry.forwardExpiryTime) && p.linksByName[entry.name] == nil && len(members) < maxListedRelays {
				members = append(members, Member{Name: entry.name, Role: entry.role, Address: entry.address})
			}
		}
		return members
	}
	if receiver.isRelay() {
		members = append(members, p.listUnconnectedSeedRelays()...)
		return members[:min(len(members), maxListedRelays)]
	}
	tablets := filterSlice(p.book.entries, func(entry *addressEntry) bool {
		return entry.role == identity.RoleTablet && entry.name != "" && entry.name != receiver.peer.Name && entry.failureCount == 0
	})
	shuffleSlice(p.config.Random, tablets)
	for _, entry := range tablets[:min(len(tablets), peerSampleSize)] {
		members = append(members, Member{Name: entry.name, Role: entry.role, Address: entry.address})
	}
	return members
}

// listUnconnectedSeedRelays returns the seeds that a tablet with enough relays does not redial. It may be the only node that knows
// them, so its relays dial them in its place. They get the last learned address of each, since a seed may be a route for tablets only.
func (p *Planner) listUnconnectedSeedRelays() (members []Member) {
	for _, seed := range p.book.seeds {
		if link := p.linksByName[seed.name]; !seed.isRelay() || link != nil && link.state == linkOpen {
			continue
		}
		for _, entry := range slices.Backward(p.book.entries) {
			if entry.name == seed.name && !entry.isShared {
				members = append(members, Member{Name: entry.name, Role: entry.role, Address: entry.address})
				break
			}
		}
	}
	return members
}

func (p *Planner) handleMembers(sender *Link, members []Member, now time.Time) {
	if p.config.IsStatic {
		return
	}
	insertCount := p.book.insertCount
	for _, listed := range members {
		listed.Address = resolveAddress(listed.Address, sender.peer.RemoteAddress)
		entry := p.learnMember(listed)
		if p.isRelay() {
			if entry != nil && entry.sequence > insertCount && !sender.isRelay() {
				p.forwardAddress(entry, now)
			}
			continue
		}
		if isAlias(listed.alias) {
			listed.Address = listed.alias
			p.learnMember(listed)
		}
		if link := p.linksByName[listed.Name]; link != nil && link.isRelay() {
			link.status = listed.status
		}
	}
	if sender.isRelay() && p.book.insertCount > insertCount {
		p.relays.dialCount = 0 // The backoff applied to the addresses that have failed.
	}
	if p.isFollowing(sender) {
		p.updateCapacities(sender, members)
	}
}

// forwardAddress tells the other relays an address that a tablet has supplied. If no relay
// reaches it, they need it for their dial requests. They do not forward it in turn.
func (p *Planner) forwardAddress(entry *addressEntry, now time.Time) {
	if p.linksByName[entry.name] != nil {
		return
	}
	entry.forwardExpiryTime = now.Add(slowRedialDelay)
	for _, relay := range p.listOpenLinks().relays {
		p.enqueueMessage(relay, kindMembers)
	}
}

// learnMember records an address as a hint, and returns its entry if the node
// has a use for it. Relays never dial the tablets that they hear of.
func (p *Planner) learnMember(listed Member) *addressEntry {
	isUsable := listed.Role == identity.RoleRelay || listed.Role == identity.RoleTablet && !p.isRelay()
	if !isUsable || listed.Name == p.config.Name || ValidateAddress(listed.Address) != nil {
		return nil
	}
	if listed.Name != "" && identity.ValidateName(listed.Name) != nil {
		return nil
	}
	entry := p.book.insertAddress(listed.Address, listed.Role)
	if entry == nil {
		return nil
	}
	if !entry.isConnected && listed.Name != "" {
		p.book.setIdentity(entry, listed.Name, listed.Role)
	}
	isOtherRelay := listed.Role == identity.RoleRelay && listed.Name != "" && listed.Name != entry.name
	if !p.isRelay() && entry.isConnected && entry.isRelay() && isOtherRelay {
		p.book.markShared(entry)
	}
	entry.status = listed.status
	for _, seed := range p.book.seeds {
		if seed.name == listed.Name {
			seed.status = listed.status
		}
	}
	return entry
}

// refreshMembers asks one peer for its member list when that is due.
func (p *Planner) refreshMembers(links linkSet, now time.Time) {
	schedule, candidates := &p.refresh, links.relays
	if upstream := p.findUpstreamRelay(); upstream != nil {
		candidates = []*Link{upstream}
	} else if len(candidates) == 0 {
		candidates = links.tablets
	}
	// A long interval chosen while relays were up must not outlast them. A lost relay may return at another address.
	hasLostRelay := len(links.relays) < p.getRelayTarget(links.relays, now) && slices.ContainsFunc(p.book.entries, func(entry *addressEntry) bool {
		return entry.isRelay() && entry.failureCount > 0 && p.linksByName[entry.name] == nil
	})
	if latest := now.Add(slowRedialDelay); (hasLostRelay || p.IsWithoutRelay(now)) && schedule.nextTime.After(latest) {
		schedule.nextTime = latest
	}
	if len(candidates) == 0 || now.Before(schedule.nextTime) {
		return
	}
	p.enqueueMessage(candidates[p.config.Random.IntN(len(candidates))], kindMemberRequest)
	limit := maxRefreshInterval
	if p.isRelay() || len(links.relays) == 0 {
		limit = slowRedialDelay
	}
	interval := p.computeBackoff(planInterval, limit, schedule.requestCount)
	if !p.isRelay() && len(links.relays) >= p.getRelayTarget(links.relays, now) && schedule.requestCount >= startupRefreshCount {
		interval = p.addJitter(limit)
	}
	schedule.nextTime = now.Add(interval)
	schedule.requestCount++
}
