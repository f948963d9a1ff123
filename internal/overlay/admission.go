package overlay

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/transport"
)

// maxLinks bounds the connections of one node. One relay can hold a whole fleet.
const maxLinks = 8192

var (
	errSelfDial  = errors.New("the peer has this device's own name")
	errDuplicate = errors.New("another connection to the peer exists")
)

// serveInbound admits and serves a connection whose first frame has arrived.
func (o *Overlay) serveInbound(conn *transport.Conn, firstFrame []byte) {
	first, err := decodeMessage(firstFrame)
	if err != nil || first.kind != kindHello {
		o.recordRefusal(conn.RemoteAddress(), errors.Join(errors.New("the first frame is not a hello"), err))
		return
	}
	link := o.newLink(conn, nil)
	defer link.cancel()
	link.hello = first.hello
	o.mutex.Lock()
	if err = o.admitLink(link); err == nil {
		o.confirmLink(link, first)
	}
	o.mutex.Unlock()
	if err != nil {
		o.recordRefusal(conn.RemoteAddress(), err)
		return
	}
	o.serveLink(link)
}

// admitLink makes link the connection to its peer, or says why not.
func (o *Overlay) admitLink(link *Link) error {
	name := link.PeerName()
	if name == o.config.Credentials.Name {
		return errSelfDial
	}
	// A revocation that arrived after the handshake's check found no link to close.
	if _, revoked := o.revocations.Get(name); revoked {
		return fmt.Errorf("device %q is %w", name, identity.ErrRevoked)
	}
	existing := o.links[name]
	switch {
	case existing == nil && len(o.links) >= maxLinks:
		return fmt.Errorf("the node is at its limit of %d connections", maxLinks)
	case existing == nil:
	case existing.isOpen() && !o.shouldReplace(existing, link):
		return errDuplicate
	default:
		o.reportSharedName(existing, link)
		existing.retired = true
		_ = existing.Close()
		link.predecessorDone = existing.done
	}
	o.linkSequence++
	link.sequence = o.linkSequence
	o.links[name] = link
	return nil
}

// reportSharedName warns when a process returns after another of its name replaced it, which no restart explains.
func (o *Overlay) reportSharedName(existing, candidate *Link) {
	if candidate.Outbound() || !existing.confirmed || candidate.hello.incarnation == existing.hello.incarnation {
		return
	}
	candidate.replacedIncarnation = existing.hello.incarnation
	if candidate.hello.incarnation == existing.replacedIncarnation && time.Since(o.failures.lastWarningTime) >= warningInterval {
		o.failures.lastWarningTime = time.Now()
		o.logger.Warn("two running devices share a name and keep disconnecting each other; enrol one under a new name",
			"device", candidate.PeerName(), "address", candidate.conn.RemoteAddress(), "other_address", existing.conn.RemoteAddress())
	}
}

// shouldReplace decides between two connections to one peer, such that both
// ends keep the same one.
//
// A dialler that already has a link drops the new connection before it sends a
// hello. So a hello proves that its sender had no other link at that moment,
// and the link that the peer admitted last is the one that it still holds.
func (o *Overlay) shouldReplace(existing, candidate *Link) bool {
	switch {
	case candidate.Outbound():
		return false
	case !existing.confirmed: // Simultaneous dials: the lower name's dial wins.
		return candidate.PeerName() < o.config.Credentials.Name
	default:
		return candidate.hello.incarnation != existing.hello.incarnation || candidate.hello.sequence > existing.hello.sequence
	}
}

// confirmLink handles the peer's hello.
func (o *Overlay) confirmLink(link *Link, first message) {
	link.confirmed, link.hello, link.status = true, first.hello, first.status
	link.hello.address = resolveAddress(first.hello.address, link.conn.RemoteAddress())
	delete(o.failures.inbound, link.PeerName())
	if link.Outbound() {
		o.book.setKeep(link.entry, true)
	}
	if first.hello.revocationDigest != o.revocations.Digest() {
		o.enqueueMessage(link, kindRevocationSummary)
	}
	if o.isRelay() && !link.isRelay() {
		o.enqueueMessage(link, kindRenewal)
	}
	if !o.config.DisableDiscovery {
		o.learnMember(describeLink(link))
		// Between a tablet and a relay the list is too costly for every reconnect.
		if link.isRelay() == o.isRelay() {
			o.enqueueMessage(link, kindMemberRequest)
		}
	}
	sendSignal(o.planSignal)
}

// serveLink runs an admitted link to its end. Serve starts without waiting for
// the peer's hello, so the overlay adds no round trip.
func (o *Overlay) serveLink(link *Link) {
	defer context.AfterFunc(link.ctx, func() { _ = link.Close() })()
	err := o.sendHello(link)
	if link.predecessorDone != nil {
		<-link.predecessorDone
	}
	if err == nil {
		o.logger.Debug("peer connected", "peer", link.PeerName(), "address", link.Address(), "outbound", link.Outbound())
		err = o.config.Serve(link.ctx, link)
	}
	_ = link.Close()
	link.markServed()
	close(link.done)

	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.links[link.PeerName()] == link {
		delete(o.links, link.PeerName())
	}
	if _, revoked := o.revocations.Get(link.PeerName()); revoked {
		err = fmt.Errorf("device %q is %w", link.PeerName(), identity.ErrRevoked)
	} else if link.retired {
		err = nil
	}
	o.logger.Debug("peer disconnected", "peer", link.PeerName(), "error", err)
	if link.Outbound() {
		o.scheduleRedial(link, err, time.Now())
	} else if err != nil {
		o.recordInboundFailure(link.PeerName(), link.Address(), err)
	}
	sendSignal(o.planSignal)
}
