package overlay

import (
	"errors"
	"fmt"
	"slices"

	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/statement"
	"github.com/norvane/dagkv/internal/statement/exchange"
	"github.com/norvane/dagkv/internal/transport"
)

// ErrNoGrant ends a connection for a dataset that one of its ends does not hold, or may not.
var ErrNoGrant = errors.New("the connection is refused for its dataset")

// peerAccess is what a link may carry.
type peerAccess uint8

const (
	peerRefused peerAccess = iota
	// peerAsks is a reader that is leaving.
	peerAsks
	peerReads
	peerUploads
)

func describeDevice(name string, role identity.Role) statement.Device {
	return statement.Device{Name: name, IsRelay: role == identity.RoleRelay}
}

// getAccess derives the access of peer from the current statements. A relay is trusted with the writes of others, so its grant limits only its own.
func (m *Mesh) getAccess(peer *identity.Device) peerAccess {
	device := describeDevice(peer.Name, peer.Role)
	switch rights := m.overlay.config.Statements.Set.GetRights(device, m.config.Dataset); {
	case m.config.Dataset == fleetDataset, rights.MayUpload(), rights.MayConnect() && device.IsRelay:
		return peerUploads
	case rights.IsLeavingReader:
		return peerAsks
	case rights.MayConnect():
		return peerReads
	}
	return peerRefused
}

// AddStatements takes PEM statements. It applies them to the connections, passes them on, and
// returns once they are on stable storage. If one is invalid, it takes none, and its error wraps statement.ErrInvalid.
func (o *Overlay) AddStatements(data []byte) error {
	statements, err := statement.ParsePEM(data)
	if err == nil {
		err = o.config.Statements.Add(statements)
	}
	if err != nil {
		return err
	}
	o.mutex.Lock()
	o.enforceStatements()
	o.mutex.Unlock()
	if err = o.saveStatements(); err != nil {
		sendSignal(o.secretFiles.retrySignal)
	}
	return err
}

func (o *Overlay) saveStatements() error {
	if o.config.Statements.IsSaved() {
		return nil
	}
	defer o.notifyStatements()
	return o.config.Statements.Save()
}

func (o *Overlay) notifyStatements() {
	if o.config.OnStatements != nil {
		o.config.OnStatements()
	}
}

// receiveStatements verifies a peer's statements, and leaves their enforcement to runPlanners.
func (o *Overlay) receiveStatements(m *exchange.Message) (err error) {
	statements := make([]*statement.Statement, len(m.Statements))
	for index := 0; index < len(statements) && err == nil; index++ {
		statements[index], err = statement.Parse(m.Statements[index])
	}
	previousCount := o.config.Statements.Set.CountChanges()
	if err == nil && len(statements) > 0 {
		err = o.config.Statements.Add(statements)
	}
	if err != nil {
		return fmt.Errorf("from the peer: %w", err)
	}
	if o.config.Statements.Set.CountChanges() > previousCount {
		sendSignal(o.planSignal)
		o.queueSave()
	}
	return nil
}

// enforceStatements closes each link whose access has changed; the next connection tells its peer why. It needs Overlay.mutex.
func (o *Overlay) enforceStatements() {
	set := &o.config.Statements.Set
	previousCount, changeCount := o.enforcedCount, set.CountChanges()
	if changeCount == previousCount {
		return
	}
	o.enforcedCount = changeCount
	for link := range o.allLinks {
		if link.statements != nil && link.mesh.getAccess(link.conn.Peer) != link.access {
			link.closeSocket()
		}
	}
	hasDescriptor := slices.ContainsFunc(set.ListChanges(previousCount, changeCount), func(changed *statement.Statement) bool { return changed.Descriptor != nil })
	if o.isRelay() && (hasDescriptor || previousCount == 0) {
		o.fleet.updateRelaySeeds()
	}
	if hasDescriptor || len(o.fleet.tabletSeeds) > 0 {
		o.updateDatasetSeeds()
	}
	o.announceStatements(o.allLinks)
	o.notifyStatements()
}

// updateDatasetSeeds needs Overlay.mutex.
func (o *Overlay) updateDatasetSeeds() {
	for _, mesh := range o.meshes {
		if mesh != o.fleet.Mesh {
			mesh.setSeeds(mesh.listSeeds())
		}
	}
}

// announceStatements updates the exchanges of links. It needs Overlay.mutex.
func (o *Overlay) announceStatements(links func(yield func(*Link) bool)) {
	var neighbours []string
	if !o.isRelay() {
		for name, peerLinks := range o.links {
			if peerLinks[0].PeerRole() != identity.RoleRelay {
				neighbours = append(neighbours, name)
			}
		}
		for _, mesh := range o.meshes {
			neighbours = append(neighbours, mesh.awaitedNames...)
		}
	}
	for link := range links {
		if link.statements != nil {
			if link.statements.Update(neighbours); link.statements.IsPending() {
				link.startFlush()
			}
		}
	}
}

// SetAwaited makes a tablet ask for the statements about the devices for which its recovery waits, since they may have left the dataset.
func (m *Mesh) SetAwaited(names []string) {
	o := m.overlay
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if !o.isRelay() && !slices.Equal(names, m.awaitedNames) {
		m.awaitedNames = names
		o.announceStatements(o.allLinks)
	}
}

// HasStatementRelay reports whether a relay is connected from which this node gets its statements.
func (o *Overlay) HasStatementRelay() bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for link := range o.allLinks {
		if link.statements != nil && link.PeerRole() == identity.RoleRelay {
			return true
		}
	}
	return false
}

// electLeader makes the oldest admitted link to the peer name announce statements. It needs Overlay.mutex.
func (o *Overlay) electLeader(name string) {
	for _, link := range o.links[name] {
		if link.statements != nil {
			link.statements.Lead()
			if o.isRelay() {
				o.announceStatements(slices.Values([]*Link{link}))
			} else {
				o.announceStatements(o.allLinks)
			}
			return
		}
	}
}

// handleStatementFrame runs on the goroutine that calls Link.Receive.
func (l *Link) handleStatementFrame(frame []byte) error {
	o := l.overlay
	m, err := exchange.Decode(frame)
	if err == nil {
		err = o.receiveStatements(m)
	}
	switch {
	case err != nil:
		return err
	case m.Kind == exchange.KindRefusal:
		return fmt.Errorf("%w: the peer answers %.200q", ErrNoGrant, m.Reason)
	case m.Kind == exchange.KindGreeting:
		return l.handleControlFrame(m.Hello)
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if l.statements != nil {
		if err = l.statements.Handle(m); l.statements.IsPending() {
			l.startFlush()
		}
	}
	return err
}

// sendGreeting sends the planner's hello. A node without statements sends only that, which asks for the default dataset.
func (l *Link) sendGreeting(hello []byte, hasPeerGreeted bool) error {
	o, set := l.overlay, &l.overlay.config.Statements.Set
	greeting := exchange.Message{Kind: exchange.KindGreeting, Dataset: l.mesh.config.Dataset, Hello: hello}
	if set.CountChanges() == 0 && greeting.Dataset == statement.DefaultDataset {
		return l.conn.Send(transport.LaneControl, hello)
	}
	keys := []statement.Key{statement.GrantKey(o.config.Credentials.Name)}
	// A wiped node must learn that the default dataset needs a grant before it has blocks to pass on.
	if greeting.Dataset == statement.DefaultDataset && (!hasPeerGreeted || o.isRelay() && l.PeerRole() == identity.RoleRelay) {
		keys = append(keys, statement.DescriptorKey(greeting.Dataset), statement.GrantKey(l.PeerName()))
	}
	for _, key := range keys {
		if known := set.Get(key); known != nil {
			greeting.Statements = append(greeting.Statements, known.Raw)
		}
	}
	return l.conn.Send(transport.LaneStatements, greeting.Encode())
}

// refuse tells the peer the reason, and the statements that it may lack. It returns the reason as an ErrNoGrant.
func (o *Overlay) refuse(conn *transport.Conn, reason string) error {
	if conn.Send(transport.LaneStatements, exchange.EncodeRefusal(&o.config.Statements.Set, conn.Peer.Name, reason)...) == nil {
		conn.Drain()
	}
	return fmt.Errorf("%w: %s", ErrNoGrant, reason)
}

func describeMissingGrant(device, dataset string) string {
	return fmt.Sprintf("device %q has no grant for the dataset %q", device, dataset)
}
