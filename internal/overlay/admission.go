package overlay

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/statement"
	"github.com/norvane/dagkv/internal/statement/exchange"
	"github.com/norvane/dagkv/internal/topology"
	"github.com/norvane/dagkv/internal/transport"
)

// greetingTimeout bounds the wait for the grant of a dialled peer, in addition to four round trips.
const greetingTimeout = 10 * time.Second

// startDial is topology.Config.StartDial.
func (m *Mesh) startDial(dial *topology.Dial) func() {
	o := m.overlay
	ctx, cancel := context.WithCancel(m.ctx)
	m.group.Go(func() {
		conn, err := o.endpoint.DialWithCallback(ctx, dial.Address, dial.ConnectTimeout, func() {
			o.mutex.Lock()
			defer o.mutex.Unlock()
			m.planner.StartHandshake(time.Now(), dial)
		})
		cancel()
		link, isNew := m.finishDial(dial, conn, err)
		if dial.IsInitial {
			m.group.Go(func() { m.markTried(link) })
		}
		if isNew {
			link.serve(true)
		}
	})
	return cancel
}

// finishDial returns the link to the node at the dialled address, if there is one, and whether that link is conn.
func (m *Mesh) finishDial(dial *topology.Dial, conn *transport.Conn, err error) (link *Link, isNew bool) {
	o := m.overlay
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if err != nil {
		m.planner.FailDial(time.Now(), dial, err)
		return nil, false
	}
	link = m.newLink(conn)
	if err = m.checkNewPeer(link); err != nil {
		m.planner.FailDial(time.Now(), dial, err)
	} else {
		link.planned, err = m.planner.AddOutbound(time.Now(), dial, link.describePeer(), link.makeDriver())
	}
	if err == nil {
		m.addLink(link)
		// Only a relay's known rights spare the round trip. Any device may answer on a local network, and it may have a later grant.
		if link.PeerRole() == identity.RoleRelay || o.config.Statements.Set.GetDescriptor(m.config.Dataset) == nil {
			link.admit()
		}
		return link, true
	}
	link.closeSocket()
	if errors.Is(err, topology.ErrDuplicate) {
		return m.links[link.PeerName()], false
	}
	return nil, false
}

// markTried counts an initial dial, once the link that it has found, if any, has reached Serve.
func (m *Mesh) markTried(link *Link) {
	if link != nil {
		<-link.served
	}
	m.overlay.mutex.Lock()
	defer m.overlay.mutex.Unlock()
	if m.untriedCount--; m.untriedCount == 0 {
		close(m.seedsTried)
	}
}

// serveUngreeted serves a connection whose first frame is a hello.
func (o *Overlay) serveUngreeted(conn *transport.Conn, hello []byte) {
	o.serveInbound(conn, statement.DefaultDataset, hello, false)
}

// serveGreeted serves a connection whose first frame is a greeting.
func (o *Overlay) serveGreeted(conn *transport.Conn, frame []byte) {
	greeting, err := exchange.Decode(frame)
	if err == nil {
		err = o.receiveStatements(greeting)
	}
	if err != nil {
		o.recordHandshakeFailure(conn.RemoteAddress(), o.refuse(conn, err.Error()))
		return
	}
	o.serveInbound(conn, greeting.Dataset, greeting.Hello, true)
}

func (o *Overlay) serveInbound(conn *transport.Conn, dataset string, hello []byte, hasPeerGreeted bool) {
	if peer := describeDevice(conn.Peer.Name, conn.Peer.Role); o.isRelay() && !peer.IsRelay && len(o.config.Statements.Set.ListDatasets(peer)) == 0 {
		o.recordUngranted(peer.Name)
	}
	o.mutex.Lock()
	m, reason := o.meshes[dataset], ""
	var link *Link
	var err error
	switch {
	case o.ctx.Err() != nil:
		err = o.ctx.Err() // The meshes are closing, and a refusal would tell the peer that this device has left the dataset.
	case dataset != fleetDataset && !o.config.Statements.Set.GetRights(describeDevice(conn.Peer.Name, conn.Peer.Role), dataset).MayConnect():
		reason = describeMissingGrant(conn.Peer.Name, dataset[:min(len(dataset), identity.MaxNameBytes)])
	case m == nil:
		reason = fmt.Sprintf("device %q does not hold the dataset %q", o.config.Credentials.Name, dataset)
	default:
		link = m.newLink(conn)
		defer link.cancel()
		if err = m.checkNewPeer(link); err == nil {
			link.planned, err = m.planner.AddInbound(time.Now(), link.describePeer(), hello, link.makeDriver())
		}
		if err != nil {
			m.planner.RecordRefusal(time.Now(), conn.RemoteAddress(), err)
			break
		}
		m.addLink(link)
		link.admit()
		m.group.Add(1)
		defer m.group.Done()
	}
	o.mutex.Unlock()
	if reason != "" {
		o.logger.Debug("peer connection refused", "address", conn.RemoteAddress(), "error", o.refuse(conn, reason))
	} else if err == nil {
		link.serve(hasPeerGreeted)
	}
}

// recordUngranted tells one mesh of a tablet without a dataset: that of the default dataset, or else the first by name.
func (o *Overlay) recordUngranted(name string) {
	var record func(name string)
	o.mutex.Lock()
	for _, dataset := range append([]string{statement.DefaultDataset}, slices.Sorted(maps.Keys(o.meshes))...) {
		if m := o.meshes[dataset]; m != nil && record == nil {
			record = m.config.RecordUngranted
		}
	}
	if o.mutex.Unlock(); record != nil {
		record(name)
	}
}

// recordHandshakeFailure takes an inbound connection whose dataset is unknown. The status of the default dataset shows it.
func (o *Overlay) recordHandshakeFailure(address string, err error) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	m := o.meshes[statement.DefaultDataset]
	if m == nil {
		m = o.fleet.Mesh
	}
	m.planner.RecordRefusal(time.Now(), address, err)
}

// checkRevocation covers a revocation that arrived after the handshake's check, and found no link to close.
func (o *Overlay) checkRevocation(link *Link) error {
	if o.IsRevoked(link.PeerName()) {
		return fmt.Errorf("device %q is %w", link.PeerName(), identity.ErrRevoked)
	}
	return nil
}

// checkNewPeer is checkRevocation, and refuses every tablet while this one may have lost its revocation. It needs Overlay.mutex.
// Without a relay nothing could end that, and the unsent writes would stay here for good.
func (m *Mesh) checkNewPeer(link *Link) error {
	if m.overlay.config.Revocations.IsIncomplete() && link.PeerRole() != identity.RoleRelay && m.planner.HasRelayAddress() {
		err := fmt.Errorf("the saved revocations are damaged, so this device refuses the tablet %q until it has reached a relay", link.PeerName())
		return &transport.CertificateError{PeerName: link.PeerName(), Err: err}
	}
	return m.overlay.checkRevocation(link)
}

// allLinks yields the links of all meshes. It needs Overlay.mutex.
func (o *Overlay) allLinks(yield func(*Link) bool) {
	for _, peerLinks := range o.links {
		for _, link := range peerLinks {
			if !yield(link) {
				return
			}
		}
	}
}

// addLink records a link that the planner has admitted. The planner has closed the one that it replaces.
func (m *Mesh) addLink(link *Link) {
	o, name := m.overlay, link.PeerName()
	if predecessor := m.links[name]; predecessor != nil {
		link.predecessorDone = predecessor.done
	}
	m.links[name], o.links[name] = link, append(o.links[name], link)
	o.enqueueCredentials(link, kindRevocationDigest)
	if o.isRelay() && link.PeerRole() != identity.RoleRelay {
		o.enqueueCredentials(link, kindRenewal)
	}
}

// admit sets the link's access, unless the statements give its peer none. It needs Overlay.mutex.
func (l *Link) admit() {
	o := l.overlay
	if l.access = l.mesh.getAccess(l.conn.Peer); l.access != peerRefused {
		l.statements = exchange.New(&o.config.Statements.Set, describeDevice(o.config.Credentials.Name, o.config.Credentials.Role), describeDevice(l.PeerName(), l.PeerRole()))
		o.electLeader(l.PeerName())
	}
}

// serve runs a link to its end. If that is admitted, Serve starts without waiting
// for the peer's hello, so the overlay adds no round trip.
func (l *Link) serve(hasPeerGreeted bool) {
	o, m := l.overlay, l.mesh
	defer context.AfterFunc(l.ctx, l.closeSocket)()
	err := l.exchangeGreetings(hasPeerGreeted)
	if l.predecessorDone != nil {
		<-l.predecessorDone
	}
	if err == nil {
		m.logger.Debug("peer connected", "peer", l.PeerName(), "address", l.Address(), "outbound", l.IsOutbound())
		err = m.config.Serve(l.ctx, l)
	}
	l.closeSocket()
	if l.IsOutbound() {
		l.conn.RecordEnd(err)
	}
	l.markServed()
	close(l.done)

	o.mutex.Lock()
	defer o.mutex.Unlock()
	l.canFlush = false
	if m.links[l.PeerName()] == l {
		delete(m.links, l.PeerName())
	}
	if o.links[l.PeerName()] = slices.DeleteFunc(o.links[l.PeerName()], func(other *Link) bool { return other == l }); len(o.links[l.PeerName()]) == 0 {
		delete(o.links, l.PeerName())
	}
	o.electLeader(l.PeerName())
	if revokedError := o.checkRevocation(l); revokedError != nil {
		err = revokedError
	}
	m.planner.RemoveLink(time.Now(), l.planned, l.syncByteCount.Load(), err)
}

// exchangeGreetings returns once the peer is known to have access. It is sent nothing but the greeting until then.
func (l *Link) exchangeGreetings(hasPeerGreeted bool) error {
	o := l.overlay
	o.mutex.Lock()
	hello := l.mesh.planner.TakeFrame(time.Now(), l.planned)
	o.mutex.Unlock()
	if err := l.sendGreeting(hello, hasPeerGreeted); err != nil {
		return err
	}
	if l.access == peerRefused && l.IsOutbound() {
		timeout := time.AfterFunc(greetingTimeout+4*l.GetHandshakeRoundTrip(), l.closeSocket)
		_, _, err := l.receiveFrame()
		if timeout.Stop(); err != nil {
			return err
		}
		o.mutex.Lock()
		l.admit()
		o.mutex.Unlock()
	}
	if l.access == peerRefused {
		return o.refuse(l.conn, describeMissingGrant(l.PeerName(), l.mesh.config.Dataset))
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	l.canFlush = true
	l.startFlush()
	return nil
}

// startFlush may add to the mesh's group during Close: while canFlush is set, serve runs in the group. It needs Overlay.mutex.
func (l *Link) startFlush() {
	if l.canFlush && !l.isFlushing {
		l.isFlushing = true
		l.mesh.group.Go(l.flush)
	}
}

// flush sends the pending credential, control and statement messages. It leaves a
// write error to the sync layer, which first reads what has arrived.
func (l *Link) flush() {
	for o := l.overlay; ; {
		o.mutex.Lock()
		kind, buckets, hasCredentials := l.credentials.takeMessage()
		lane := transport.LaneControl
		var frame []byte
		if !hasCredentials {
			if frame = l.mesh.planner.TakeFrame(time.Now(), l.planned); frame == nil {
				lane, frame = transport.LaneStatements, l.statements.TakeFrame()
			}
		}
		l.isFlushing = hasCredentials || frame != nil
		o.mutex.Unlock()
		var err error
		switch {
		case hasCredentials:
			err = l.conn.Send(transport.LaneCredentials, o.buildCredentialFrames(l, kind, buckets)...)
		case frame != nil:
			err = l.conn.Send(lane, frame)
		default:
			return
		}
		if err != nil {
			return
		}
	}
}
