package topology

import (
	"errors"
	"math/bits"
	"time"
)

// outbox records which messages a link owes its peer. TakeFrame builds their
// content, so a stalled peer costs constant memory.
type outbox struct {
	// pendingKinds has one bit per messageKind.
	pendingKinds uint16
	sentStatus   status
	statusTime   time.Time
}

func (p *Planner) enqueueMessage(link *Link, kind messageKind) {
	link.outbox.pendingKinds |= 1 << kind
	link.driver.Wake()
}

// TakeFrame returns the next frame for link's peer, or nil. The first is the hello, which is pending without a Wake.
func (p *Planner) TakeFrame(now time.Time, link *Link) []byte {
	if link.outbox.pendingKinds == 0 {
		return nil
	}
	next := message{kind: messageKind(bits.TrailingZeros16(link.outbox.pendingKinds))}
	link.outbox.pendingKinds &^= 1 << next.kind
	switch next.kind {
	case kindHello:
		next.status = p.takeStatus(link, now)
		next.hello = hello{incarnation: p.incarnation, sequence: link.sequence, isStatic: p.config.IsStatic, address: p.config.AdvertiseAddress}
		if link.isSeed() && isAlias(link.entry.address) {
			next.hello.dialledAlias = link.entry.address
		}
	case kindStatus:
		next.status = p.takeStatus(link, now)
	case kindAlias:
		next.alias = p.alias
	case kindMembers:
		next.status, next.members = p.takeStatus(link, now), p.listMembers(link, now)
	case kindDialRequest:
		next.members = p.sampleUnreachableRelays(now)
	case kindMemberRequest, kindRebalance, kindDisconnect:
	}
	return encodeMessage(next)
}

// HandleFrame acts on a frame from link's peer. An error ends the connection.
func (p *Planner) HandleFrame(now time.Time, link *Link, frame []byte) error {
	received, err := decodeMessage(frame)
	if err != nil {
		return err
	}
	if link.hasHello == (received.kind == kindHello) {
		return errors.New("the peer's control frames must start with exactly one hello")
	}
	switch received.kind {
	case kindHello:
		p.handleHello(link, received)
	case kindStatus:
		if received.status.hasRelay && !link.status.hasRelay && !link.isRelay() && !p.isRelay() && len(p.listOpenLinks().relays) == 0 {
			p.enqueueMessage(link, kindMemberRequest) // A neighbour has found a relay.
		}
		link.status = received.status
		if p.isRelay() {
			return nil // Loads can wait for the next Plan.
		}
	case kindAlias:
		if isAlias(received.alias) {
			link.alias = received.alias
		}
	case kindMemberRequest:
		p.enqueueMessage(link, kindMembers)
	case kindMembers:
		link.status = received.status
		p.handleMembers(link, received.members, now)
	case kindRebalance:
		p.handleRebalance(link, now)
	case kindDialRequest:
		p.handleDialRequest(link, received.members, now)
	case kindDisconnect:
		p.markDisconnecting(link, now)
		link.driver.Close()
	}
	p.config.Wake()
	return nil
}

func (p *Planner) handleHello(link *Link, first message) {
	link.hasHello, link.hello, link.status = true, first.hello, first.status
	link.state, link.helloTabletCount = max(link.state, linkOpen), first.status.tabletCount
	link.hello.address = resolveAddress(first.hello.address, link.peer.RemoteAddress)
	delete(p.failures.inbound, link.peer.Name)
	if link.IsOutbound() {
		p.book.setNeighbour(link.entry, true)
	}
	if p.config.IsStatic {
		return
	}
	p.learnMember(describeLink(link))
	p.updateAlias(link)
	// A relay's list is too costly for every reconnect of a tablet. A tablet's list is short, and joins relays that do not know each other.
	if link.isRelay() == p.isRelay() {
		p.enqueueMessage(link, kindMemberRequest)
	} else if link.isRelay() {
		p.enqueueMessage(link, kindMembers)
		// The lists sent on the earlier links lack this relay, which may be unable to dial their peers.
		relays := p.listOpenLinks().relays
		for _, earlier := range relays[:min(len(relays), relayLinkTarget)] {
			p.enqueueMessage(earlier, kindMembers)
		}
	}
}

func (p *Planner) computeStatus(links linkSet) status {
	tabletCount := len(links.tablets)
	if !p.isRelay() {
		tabletCount = countMatching(links.tablets, (*Link).isForwarder)
	}
	return status{
		tabletCount: uint16(tabletCount), hasRelay: len(links.relays) > 0,
		followerCount: uint16(countMatching(links.tablets, func(link *Link) bool { return link.status.isFollowing })),
	}
}

// takeStatus returns the status for link's peer, and records it as sent.
func (p *Planner) takeStatus(link *Link, now time.Time) status {
	own := p.computeStatus(p.listOpenLinks())
	own.isFollowing = p.isFollowing(link)
	link.outbox.sentStatus, link.outbox.statusTime = own, now
	return own
}

// reportStatus sends changes only, and loads only between nodes of one role:
// a tablet reads relay loads from member lists.
func (p *Planner) reportStatus(links linkSet, now time.Time) {
	own := p.computeStatus(links)
	sameRole := links.relays
	if !p.isRelay() {
		sameRole = links.tablets
		for _, link := range links.relays {
			if link.outbox.sentStatus.isFollowing != p.isFollowing(link) {
				p.enqueueMessage(link, kindStatus)
			}
		}
	}
	for _, link := range sameRole {
		if link.outbox.sentStatus != own && p.isDue(link.outbox.statusTime.Add(planInterval/2), now) {
			p.enqueueMessage(link, kindStatus)
		}
	}
}
