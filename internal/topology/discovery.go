package topology

import (
	"net"
	"slices"
	"time"
)

const (
	// maxDiscoveryDials is how many unverified addresses of one discovery are dialled whatever
	// the degree, which joins two groups that meet at one site.
	maxDiscoveryDials = 2
	// A node that has not answered for absenceDuration, which covers two queries, may return as part of another group.
	absenceDuration = 5 * MaxOfflineInterval / 2
)

// AddDiscovered takes the nodes that have just answered on the local network. Each is dialled until it has
// been connected once since it appeared there, since knowing its address does not mean having a path to it.
func (p *Planner) AddDiscovered(now time.Time, found []Member) {
	found = slices.Clone(found)
	shuffleSlice(p.config.Random, found)
	dialCount := 0
	for _, listed := range found {
		entry := p.book.entriesByAddress[listed.Address]
		if entry == nil {
			if entry = p.learnMember(listed); entry == nil {
				continue
			}
		}
		if entry.failureCount > 0 { // The node is back, so its backoff ends.
			entry.nextDialTime, p.offline.nextRoundTime = time.Time{}, time.Time{}
			p.updateOfflineSchedule(now)
		}
		hasReturned := entry.failureCount > 0 || now.Sub(entry.answerTime) > absenceDuration
		entry.answerTime, entry.isVerified = now, entry.isVerified && !hasReturned
		p.revalidateName(entry)
		if !entry.isVerified && dialCount < maxDiscoveryDials && p.IsWithoutRelay(now) && p.canDial(entry, now) {
			p.dialEntry(entry, now)
			dialCount++
		}
	}
	p.config.Wake()
}

// revalidateName clears the name of entry, which has just answered, if that name may be an earlier holder's and would prevent a dial.
// Local addresses are reassigned, and an answer names no device.
func (p *Planner) revalidateName(entry *addressEntry) {
	switch link := p.linksByName[entry.name]; {
	case entry.isConnected || link != nil && hasSameHost(link.peer.RemoteAddress, entry.address):
		entry.isVerified = true
	case link != nil && entry.isVerified && entry.lastDialTime.After(link.startTime):
		// A handshake has shown that the peer has both addresses.
	case link != nil || entry.name == p.config.Name:
		p.book.setIdentity(entry, "", entry.role)
		entry.isVerified, entry.nextDialTime = false, time.Time{}
	}
}

func hasSameHost(first, second string) bool {
	firstHost, _, _ := net.SplitHostPort(first)
	secondHost, _, err := net.SplitHostPort(second)
	return err == nil && firstHost == secondHost
}
