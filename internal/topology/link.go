package topology

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/tree"
)

// maxLinks bounds the connections of one node. One relay can hold a whole fleet.
const maxLinks = 8192

var (
	// ErrDuplicate refuses a connection in favour of the existing one to the same peer.
	ErrDuplicate = errors.New("another connection to the peer exists")
	errSelfDial  = errors.New("the peer has this device's own name")
	errCancelled = errors.New("closed for a change of network or sync mode")
)

// Peer is the authenticated other end of a connection.
type Peer struct {
	Name string
	Role identity.Role
	// RemoteAddress is the peer's IP address and port, as this end sees them, or other text if a proxy hides them.
	RemoteAddress string
}

// Driver connects a link to its connection.
type Driver struct {
	// Wake asks for calls of TakeFrame.
	Wake func()
	// Close asks to close the connection, and then to call RemoveLink. It may be repeated.
	Close func()
	// SetLoad passes the cost of following the peer to the tree.
	SetLoad func(tree.Load)
}

type linkState uint8

const (
	// linkAwaitingHello is an outbound link that the peer may still refuse.
	linkAwaitingHello linkState = iota
	linkOpen
	// linkDisconnecting is closed on purpose by either end, which is no failure.
	linkDisconnecting
	// linkFailed has lost its connection, and waits for RemoveLink.
	linkFailed
)

// Link is the planner's record of one connection.
type Link struct {
	peer   Peer
	driver Driver
	// entry is the dialled address. It is nil for an inbound link.
	entry     *addressEntry
	startTime time.Time
	// sequence is the value of Planner.linkSequence that admitted the link.
	sequence uint32
	state    linkState
	// isCancelled says that Reconnect has closed the link. ListFailures names its peer until that is connected again.
	isCancelled bool
	// closeTime is when a link in linkDisconnecting is closed from this end.
	closeTime time.Time

	// hello, alias and status are the peer's latest messages.
	hasHello bool
	hello    hello
	alias    string
	status   status
	report   tree.Report
	// helloTabletCount is status.tabletCount as of the hello.
	helloTabletCount uint16
	// hasReport says that SetReport has been called.
	hasReport bool
	// suspectTime is when Plan first saw report.IsSuspect, and zero while that is false.
	suspectTime time.Time
	// replacedIncarnation is the other process of the same name whose link this one replaced.
	replacedIncarnation uint32
	// rebalanceTime is when the relay last asked the tablet to move.
	rebalanceTime time.Time
	// dialRequestTime is when the relay last sent the tablet a kindDialRequest.
	dialRequestTime time.Time
	// hasCapacity says that the relay had at most the mean number of followers in the last member list.
	hasCapacity bool
	outbox      outbox
}

// IsOutbound reports whether this node dialled the connection.
func (l *Link) IsOutbound() bool { return l.entry != nil }

// Address returns the dialled address, or the remote address of an inbound link.
func (l *Link) Address() string {
	if l.IsOutbound() {
		return l.entry.address
	}
	return l.peer.RemoteAddress
}

// MarkFailed records that the connection is closed. Until RemoveLink, only a new connection to the peer replaces the link.
func (l *Link) MarkFailed() {
	if l.state != linkDisconnecting {
		l.state = linkFailed
	}
}

func (l *Link) closeOnPurpose() {
	l.state = linkDisconnecting
	l.driver.Close()
}

func (l *Link) isRelay() bool { return l.peer.Role == identity.RoleRelay }

func (l *Link) isSeed() bool { return l.IsOutbound() && l.entry.isSeed }

// AddInbound admits an authenticated connection, given its first frame. After an error the driver closes it.
func (p *Planner) AddInbound(now time.Time, peer Peer, firstFrame []byte, driver Driver) (*Link, error) {
	first, err := decodeMessage(firstFrame)
	if err != nil || first.kind != kindHello {
		return nil, errors.Join(errors.New("the first frame is not a hello"), err)
	}
	link := &Link{peer: peer, driver: driver, startTime: now, hello: first.hello}
	if err := p.admitLink(link, now); err != nil {
		return nil, err
	}
	p.handleHello(link, first)
	p.config.Wake()
	return link, nil
}

// admitLink makes link the connection to its peer, or returns the reason against it.
func (p *Planner) admitLink(link *Link, now time.Time) error {
	existing := p.linksByName[link.peer.Name]
	switch {
	case p.isPaused:
		return errCancelled
	case link.peer.Name == p.config.Name:
		return errSelfDial
	case existing == nil && len(p.links) >= maxLinks:
		return fmt.Errorf("the node is at its limit of %d connections", maxLinks)
	case existing == nil:
	case existing.state <= linkOpen && !p.shouldReplace(existing, link):
		return ErrDuplicate
	default:
		// The replaced process redials at once after a useful link, and would end each link of the other before that has synced.
		if p.detectSharedName(existing, link, now) && existing.state <= linkOpen && now.Sub(existing.startTime) < minSharedNameTurn {
			return ErrDuplicate
		}
		existing.closeOnPurpose()
		p.unlistLink(existing)
	}
	p.linkSequence++
	link.sequence, link.outbox.pendingKinds = p.linkSequence, 1<<kindHello
	p.links, p.linksByName[link.peer.Name] = append(p.links, link), link
	return nil
}

func (p *Planner) unlistLink(link *Link) {
	if p.linksByName[link.peer.Name] == link {
		delete(p.linksByName, link.peer.Name)
		p.links = slices.DeleteFunc(p.links, func(other *Link) bool { return other == link })
	}
}

// shouldReplace decides between two connections to one peer, such that both
// ends keep the same one.
//
// A dialler that already has a link drops the new connection before it sends a
// hello. So a hello proves that its sender had no other link at that moment,
// and the link that the peer admitted last is the one that it still holds.
func (p *Planner) shouldReplace(existing, candidate *Link) bool {
	switch {
	case candidate.IsOutbound():
		return false
	case !existing.hasHello: // Simultaneous dials: the lower name's dial wins.
		return candidate.peer.Name < p.config.Name
	default:
		return candidate.hello.incarnation != existing.hello.incarnation || candidate.hello.sequence > existing.hello.sequence
	}
}

// minSharedNameTurn is how long a link lasts before the process of the same name that it has replaced may replace it.
const minSharedNameTurn = 5 * time.Second

// detectSharedName reports and logs whether a process returns after another of its name replaced it, which no restart explains.
func (p *Planner) detectSharedName(existing, candidate *Link, now time.Time) bool {
	if candidate.IsOutbound() || !existing.hasHello || candidate.hello.incarnation == existing.hello.incarnation {
		return false
	}
	candidate.replacedIncarnation = existing.hello.incarnation
	isShared := candidate.hello.incarnation == existing.replacedIncarnation
	if isShared && p.failures.allowWarning(now) {
		p.logger.Warn("two running devices share a name and keep disconnecting each other; enrol one under a new name",
			"device", candidate.peer.Name, "address", candidate.peer.RemoteAddress, "other_address", existing.peer.RemoteAddress)
	}
	return isShared
}

// RemoveLink forgets a link whose connection has ended with err, after syncByteCount bytes of sync messages.
func (p *Planner) RemoveLink(now time.Time, link *Link, syncByteCount uint64, err error) {
	p.unlistLink(link)
	if link.isCancelled {
		err = errCancelled
	} else if link.state == linkDisconnecting && !errors.Is(err, identity.ErrRevoked) {
		err = nil
	}
	p.logger.Debug("peer disconnected", "peer", link.peer.Name, "error", err)
	if link.IsOutbound() {
		p.scheduleRedial(link, syncByteCount, err, now)
	} else if err != nil {
		p.recordInboundFailure(link.peer.Name, link.Address(), err, now)
	}
	p.config.Wake()
}

// SetReport records what the tree knows about link.
func (p *Planner) SetReport(link *Link, report tree.Report) {
	hasLeafChanged := report.IsLeaf != link.report.IsLeaf
	p.recordLeaf(link, report)
	if link.report, link.hasReport = report, true; !report.IsSuspect {
		link.suspectTime = time.Time{}
	}
	if !p.isRelay() && link.isRelay() {
		p.relays.isMetered = report.IsMetered
	}
	if !p.isRelay() && (link.isRelay() || hasLeafChanged) {
		p.config.Wake()
	}
}

// disconnectLink ends a link that the node no longer needs. The peer has maxRedialDelay to close it.
func (p *Planner) disconnectLink(link *Link, now time.Time) {
	p.markDisconnecting(link, now)
	link.closeTime = now.Add(maxRedialDelay)
	p.enqueueMessage(link, kindDisconnect)
}

func (p *Planner) markDisconnecting(link *Link, now time.Time) {
	link.state = linkDisconnecting
	for _, entry := range p.book.entries {
		if entry.name == link.peer.Name {
			// A seed that is a tablet stays a neighbour unless link was dialled as a seed: any other link is disconnected as redundant.
			if !entry.isSeed || link.isSeed() || link.isRelay() {
				p.book.setNeighbour(entry, false)
			}
			// A relay may be dialled again at once, in case the remaining ones fail.
			if !link.isRelay() {
				entry.nextDialTime = now.Add(slowRedialDelay / 3)
			}
		}
	}
}
