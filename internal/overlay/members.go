package overlay

import (
	"math/rand/v2"
	"time"

	"github.com/norvane/dagkv/internal/identity"
)

const (
	// peerSampleSize is the number of tablet addresses in a member list.
	peerSampleSize = 16
	// The interval between member requests doubles from the first value to the
	// limit. A list of 60 relays is about 2 kB, or 3 B/s for an idle tablet.
	firstRefreshInterval     = time.Second
	maxTabletRefreshInterval = 15 * time.Minute
	maxRelayRefreshInterval  = 30 * time.Second
	// A tablet that has its relays skips to the limit after this many requests.
	// Further doubling would cost more than its keepalives for several minutes.
	startupRefreshCount = 3
)

func describeLink(link *Link) member {
	return member{name: link.PeerName(), role: link.PeerRole(), address: link.hello.address, status: link.status}
}

// listMembers names only relays that are connected now. A retired relay thus
// leaves the gossip by itself, without timestamps or tombstones.
func (o *Overlay) listMembers(receiver *Link) []member {
	var members []member
	for _, link := range o.listLinks().relays {
		if link != receiver && link.hello.address != "" && len(members) < maxAddressesPerRole {
			members = append(members, describeLink(link))
		}
	}
	if o.isRelay() || receiver.isRelay() {
		return members
	}
	tablets := o.book.listShuffled(func(entry *addressEntry) bool {
		return entry.role == identity.RoleTablet && entry.name != "" && entry.name != receiver.PeerName() && entry.failureCount == 0
	})
	for _, entry := range tablets[:min(len(tablets), peerSampleSize)] {
		members = append(members, member{name: entry.name, role: entry.role, address: entry.address})
	}
	return members
}

func (o *Overlay) receiveMembers(sender *Link, members []member, now time.Time) {
	if o.config.DisableDiscovery {
		return
	}
	for _, listed := range members {
		listed.address = resolveAddress(listed.address, sender.conn.RemoteAddress())
		o.learnMember(listed)
		if link := o.links[listed.name]; link != nil && link.isRelay() && !o.isRelay() {
			link.status = listed.status
		}
	}
	if sender == o.planner.source {
		o.preferNearerRelay(members, now)
	}
}

// learnMember records an address as a hint, and returns its entry if the node
// has a use for it. Relays never dial the tablets that they hear of.
func (o *Overlay) learnMember(listed member) *addressEntry {
	usable := listed.role == identity.RoleRelay || listed.role == identity.RoleTablet && !o.isRelay()
	if !usable || listed.name == o.config.Credentials.Name || validateAddress(listed.address) != nil {
		return nil
	}
	if listed.name != "" && identity.ValidateName(listed.name) != nil {
		return nil
	}
	entry := o.book.insertAddress(listed.address, listed.role)
	if entry == nil {
		return nil
	}
	if !entry.connected && listed.name != "" {
		o.book.setIdentity(entry, listed.name, listed.role)
	}
	entry.status = listed.status
	for _, seed := range o.book.seeds {
		if seed.name == listed.name {
			seed.status = listed.status
		}
	}
	return entry
}

// refreshMembers asks one peer for its member list when that is due.
func (o *Overlay) refreshMembers(links linkSet, now time.Time) {
	state := &o.planner
	candidates := links.relays
	if state.source != nil {
		candidates = []*Link{state.source}
	} else if len(candidates) == 0 {
		candidates = links.tablets
	}
	// A long interval chosen while relays were up must not outlast them.
	if latest := now.Add(maxRelayRefreshInterval); now.Sub(state.lastRelayTime) > relayGracePeriod && state.nextRefreshTime.After(latest) {
		state.nextRefreshTime = latest
	}
	if len(candidates) == 0 || now.Before(state.nextRefreshTime) {
		return
	}
	o.enqueueMessage(candidates[rand.N(len(candidates))], kindMemberRequest)
	limit := maxTabletRefreshInterval
	if o.isRelay() || len(links.relays) == 0 {
		limit = maxRelayRefreshInterval
	}
	interval := computeBackoff(firstRefreshInterval, limit, state.refreshCount)
	if !o.isRelay() && len(links.relays) >= relayLinkTarget && state.refreshCount >= startupRefreshCount {
		interval = addJitter(limit)
	}
	state.nextRefreshTime = now.Add(interval)
	state.refreshCount++
}
