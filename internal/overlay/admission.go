package overlay

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/topology"
	"github.com/norvane/dagkv/internal/transport"
)

// startDial is topology.Config.StartDial.
func (o *Overlay) startDial(dial *topology.Dial) func() {
	ctx, cancel := context.WithCancel(o.ctx)
	o.group.Go(func() {
		conn, err := o.endpoint.DialWithCallback(ctx, dial.Address, dial.ConnectTimeout, func() {
			o.mutex.Lock()
			defer o.mutex.Unlock()
			o.planner.StartHandshake(time.Now(), dial)
		})
		cancel()
		link, isNew := o.finishDial(dial, conn, err)
		if dial.IsInitial {
			o.group.Go(func() { o.markTried(link) })
		}
		if isNew {
			o.serveLink(link)
		}
	})
	return cancel
}

// finishDial returns the link to the node at the dialled address, if there is one, and whether that link is conn.
func (o *Overlay) finishDial(dial *topology.Dial, conn *transport.Conn, err error) (link *Link, isNew bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if err != nil {
		o.planner.FailDial(time.Now(), dial, err)
		return nil, false
	}
	link = o.newLink(conn)
	if err = o.checkRevocation(link); err != nil {
		o.planner.FailDial(time.Now(), dial, err)
	} else {
		link.planned, err = o.planner.AddOutbound(time.Now(), dial, link.describePeer(), link.makeDriver())
	}
	if err == nil {
		o.addLink(link)
		return link, true
	}
	link.closeSocket()
	if errors.Is(err, topology.ErrDuplicate) {
		return o.links[link.PeerName()], false
	}
	return nil, false
}

// markTried counts an initial dial, once the link that it has found, if any, has reached Serve.
func (o *Overlay) markTried(link *Link) {
	if link != nil {
		<-link.served
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.untriedCount--; o.untriedCount == 0 {
		close(o.seedsTried)
	}
}

// serveInbound admits and serves a connection whose first frame has arrived.
func (o *Overlay) serveInbound(conn *transport.Conn, firstFrame []byte) {
	link := o.newLink(conn)
	defer link.cancel()
	o.mutex.Lock()
	err := o.checkRevocation(link)
	if err == nil {
		link.planned, err = o.planner.AddInbound(time.Now(), link.describePeer(), firstFrame, link.makeDriver())
	}
	if err == nil {
		o.addLink(link)
	}
	o.mutex.Unlock()
	if err != nil {
		o.recordRefusal(conn.RemoteAddress(), err)
		return
	}
	o.serveLink(link)
}

func (o *Overlay) recordRefusal(address string, err error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.planner.RecordRefusal(time.Now(), address, err)
}

// checkRevocation covers a revocation that arrived after the handshake's check, and found no link to close.
func (o *Overlay) checkRevocation(link *Link) error {
	if o.IsRevoked(link.PeerName()) {
		return fmt.Errorf("device %q is %w", link.PeerName(), identity.ErrRevoked)
	}
	return nil
}

// addLink records a link that the planner has admitted. The planner has closed the one that it replaces.
func (o *Overlay) addLink(link *Link) {
	if predecessor := o.links[link.PeerName()]; predecessor != nil {
		link.predecessorDone = predecessor.done
	}
	o.links[link.PeerName()] = link
	o.enqueueCredentials(link, kindRevocationDigest)
	if o.isRelay() && link.PeerRole() != identity.RoleRelay {
		o.enqueueCredentials(link, kindRenewal)
	}
}

// serveLink runs an admitted link to its end. Serve starts without waiting for
// the peer's hello, so the overlay adds no round trip.
func (o *Overlay) serveLink(link *Link) {
	defer context.AfterFunc(link.ctx, link.closeSocket)()
	err := o.sendHello(link)
	if link.predecessorDone != nil {
		<-link.predecessorDone
	}
	if err == nil {
		o.logger.Debug("peer connected", "peer", link.PeerName(), "address", link.Address(), "outbound", link.IsOutbound())
		err = o.config.Serve(link.ctx, link)
	}
	link.closeSocket()
	if link.IsOutbound() {
		link.conn.RecordEnd(err)
	}
	link.markServed()
	close(link.done)

	o.mutex.Lock()
	defer o.mutex.Unlock()
	link.canFlush = false
	if o.links[link.PeerName()] == link {
		delete(o.links, link.PeerName())
	}
	if revokedError := o.checkRevocation(link); revokedError != nil {
		err = revokedError
	}
	o.planner.RemoveLink(time.Now(), link.planned, link.syncByteCount.Load(), err)
}

func (o *Overlay) sendHello(link *Link) error {
	o.mutex.Lock()
	hello := o.planner.TakeFrame(time.Now(), link.planned)
	o.mutex.Unlock()
	if err := link.conn.Send(transport.LaneControl, hello); err != nil {
		return err
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	link.canFlush = true
	o.startFlush(link)
	return nil
}

// startFlush may add to o.group during Close: while canFlush is set, serveLink runs in the group.
func (o *Overlay) startFlush(link *Link) {
	if link.canFlush && !link.isFlushing {
		link.isFlushing = true
		o.group.Go(func() { o.flushLink(link) })
	}
}

// flushLink sends the pending credential and control messages. It leaves a
// write error to the sync layer, which first reads what has arrived.
func (o *Overlay) flushLink(link *Link) {
	for {
		o.mutex.Lock()
		kind, buckets, hasCredentials := link.credentials.takeMessage()
		var frame []byte
		if !hasCredentials {
			frame = o.planner.TakeFrame(time.Now(), link.planned)
		}
		link.isFlushing = hasCredentials || frame != nil
		o.mutex.Unlock()
		var err error
		switch {
		case hasCredentials:
			err = link.conn.Send(transport.LaneCredentials, o.buildCredentialFrames(link, kind, buckets)...)
		case frame != nil:
			err = link.conn.Send(transport.LaneControl, frame)
		default:
			return
		}
		if err != nil {
			return
		}
	}
}
