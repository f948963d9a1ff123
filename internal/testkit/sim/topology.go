package sim

import (
	"errors"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/topology"
	"github.com/norvane/dagkv/internal/tree"
)

var (
	errRefused         = errors.New("connection refused")
	errClosedByPlanner = errors.New("the planner has closed the connection")
)

// accessLink is a node's way into the network, which all of its connections share.
type accessLink struct {
	// seeds are the nodes that it is configured to dial.
	seeds []*node
	// acceptsDials makes a tablet advertise its address. savedAddresses are those of the last process on the disk savedDiskNumber.
	acceptsDials    bool
	savedAddresses  []topology.SavedAddress
	savedDiskNumber int
	delay           time.Duration
	bytesPerSecond  int
	// stallEnd is when the current stall ends. dropCount counts the silent losses of all connections.
	stallEnd  time.Duration
	dropCount int
}

// plannerDriver drives a process's topology.Planner as package overlay does. In a fleet run each connection
// is a link of its own. A scenario has one link for each pair of nodes, which holds the faults of their connections.
type plannerDriver struct {
	*topology.Planner
	process *process
	// planNumber cancels the earlier timers.
	planNumber      uint64
	isPlanScheduled bool
}

// plannedEnd is the planner's part of an endpoint.
type plannedEnd struct {
	link *topology.Link
	load tree.Load
}

func (n *node) getAddress() string { return n.name + ":1" }

func (n *node) describePeer() topology.Peer {
	peer := topology.Peer{Name: n.name, Role: identity.RoleTablet, RemoteAddress: "192.0.2.1:1"}
	if n.isRelay {
		peer.Role = identity.RoleRelay
	}
	return peer
}

// startPlanner returns the number of initial dials.
func (p *process) startPlanner() int {
	n, d := p.node, &plannerDriver{process: p}
	config := topology.Config{
		Name: n.name, Role: n.describePeer().Role, Random: rand.New(rand.NewPCG(n.world.random.Uint64(), 0)), Logger: n.makeLogger(),
		StartDial: d.startDial, Wake: d.requestPlan,
	}
	if n.isRelay || n.access.acceptsDials {
		config.AdvertiseAddress = n.getAddress()
	}
	for _, seed := range n.access.seeds {
		config.Seeds = append(config.Seeds, seed.getAddress())
	}
	d.Planner, p.planner = topology.New(p.getTime(), config), d
	if n.access.savedDiskNumber == n.diskNumber {
		d.LoadAddresses(n.access.savedAddresses)
	}
	d.requestPlan()
	return d.Start(p.getTime())
}

// hasOnlyTabletAddresses is syncer.Config.HasOnlyTabletAddresses. Without a planner, the addresses are those of the links that the node dials.
func (p *process) hasOnlyTabletAddresses() bool {
	if p.node.access != nil {
		return p.planner != nil && p.planner.HasOnlyTabletAddresses()
	}
	return !slices.ContainsFunc(p.node.links, func(l *link) bool { return l.ends[0] == p.node && (l.ends[1].isRelay || !l.hasConnected) })
}

// usePlanner lets package topology choose the connections of n. The links that it dials so far become its seeds, and it gets
// links to the other earlier nodes too. A tablet without acceptsDials is dialled only as a seed.
func (s *scenario) usePlanner(n *node, acceptsDials bool) {
	n.access, n.preferredSource = &accessLink{acceptsDials: acceptsDials}, ""
	for _, l := range n.links {
		if l.ends[0] == n {
			n.access.seeds = append(n.access.seeds, l.ends[1])
		}
	}
	for _, other := range s.nodes[:n.index] {
		if n.findLink(other) == nil && (n.isRelay || other.isRelay || acceptsDials) {
			s.addRandomLink(n, other)
		}
	}
}

// findLink returns nil if there is no link between the two nodes.
func (n *node) findLink(other *node) *link {
	if index := slices.IndexFunc(n.links, func(l *link) bool { return l.getSide(other) >= 0 }); index >= 0 {
		return n.links[index]
	}
	return nil
}

// isConnected reports whether l has a connection, or always redials since no planner controls it.
func (l *link) isConnected() bool {
	return l.ends[0].access == nil || l.endpoints != [2]*endpoint{}
}

// isExpected reports whether the ends of l must exchange blocks directly. A planner leaves most links unused,
// and the time between two short connections does not make a link unused.
func (l *link) isExpected() bool { return l.isConnected() || l.world.now < l.redialDeadline }

func (d *plannerDriver) requestPlan() {
	if !d.isPlanScheduled {
		d.isPlanScheduled = true
		d.schedulePlan(0)
	}
}

func (d *plannerDriver) schedulePlan(delay time.Duration) {
	d.planNumber++
	number, p := d.planNumber, d.process
	p.schedule(delay, func() {
		if number == d.planNumber {
			d.isPlanScheduled = false
			if next := d.Plan(p.getTime()); !d.isPlanScheduled {
				d.schedulePlan(next.Sub(p.getTime()))
			}
		}
	})
}

// startDial takes the two round trips of TCP and TLS, during which the access link must not stall or drop.
func (d *plannerDriver) startDial(dial *topology.Dial) func() {
	p := d.process
	n, w := p.node, p.node.world
	target := w.nodes[slices.IndexFunc(w.nodes, func(other *node) bool { return other.getAddress() == dial.Address })]
	delay, dropCount, isFinished := n.access.delay+target.access.delay, n.access.dropCount, false
	var path *link
	if w.model != nil {
		if path = n.findLink(target); path != nil {
			delay = path.delay
		}
	}
	finish := func(err error) {
		if isFinished {
			return
		}
		isFinished = true
		if err != nil {
			d.FailDial(p.getTime(), dial, err)
		} else {
			d.connect(dial, target, path, delay)
		}
		if dial.IsInitial {
			p.markSeedTried()
		}
	}
	var advance func(remainingCount int)
	advance = func(remainingCount int) {
		switch {
		case n.access.dropCount != dropCount:
		case w.model != nil && (path == nil || path.isBlocked != [2]bool{}), w.now < target.pausedUntil:
			// TCP retransmits, so the dial goes on once the path is open.
			if !isFinished {
				p.schedule(time.Second, func() { advance(remainingCount) })
			}
		case w.now < n.access.stallEnd:
			p.schedule(n.access.stallEnd-w.now, func() { advance(remainingCount) })
		case remainingCount > 0:
			if remainingCount == 2 && !isFinished && target.process != nil && (path == nil || !path.isDown) {
				d.StartHandshake(p.getTime(), dial)
			}
			p.schedule(delay, func() { advance(remainingCount - 1) })
		case target.process == nil, path != nil && path.isDown:
			finish(errRefused)
		default:
			finish(nil)
		}
	}
	advance(4)
	p.schedule(2*dial.ConnectTimeout, func() { finish(os.ErrDeadlineExceeded) })
	return func() { p.schedule(0, func() { finish(errClosedByPlanner) }) }
}

// connect opens the dialler's session. The acceptor opens its own when the hello arrives. l is nil in a fleet run.
func (d *plannerDriver) connect(dial *topology.Dial, target *node, l *link, delay time.Duration) {
	p, isNewLink := d.process, l == nil
	if isNewLink {
		l = &link{world: p.node.world, ends: [2]*node{p.node, target}, delay: delay, bytesPerSecond: p.node.access.bytesPerSecond}
	}
	e := l.createEndpoints()[l.getSide(p.node)]
	e.planned, e.peer.planned = &plannedEnd{}, &plannedEnd{}
	var err error
	if e.planned.link, err = d.AddOutbound(p.getTime(), dial, target.describePeer(), e.makePlannerDriver()); err != nil {
		return
	}
	if isNewLink {
		p.node.links, target.links, l.endpoints[1] = append(p.node.links, l), append(target.links, l), e.peer
	}
	e.startPlannedSession()
}

func (e *endpoint) makePlannerDriver() topology.Driver {
	return topology.Driver{
		Wake:    func() { e.process.schedule(0, e.sendControlFrames) },
		Close:   func() { e.process.schedule(0, func() { e.close(errClosedByPlanner) }) },
		SetLoad: func(load tree.Load) { e.planned.load = load },
	}
}

// startPlannedSession first closes the connection that the planner has replaced, since two sessions of one peer never overlap.
func (e *endpoint) startPlannedSession() {
	n := e.process.node
	for _, l := range slices.Clone(n.links) {
		if other := l.endpoints[l.getSide(n)]; other != nil && other.session != nil && other.peer.process.node == e.peer.process.node {
			other.close(errReplaced)
		}
	}
	if e.process.hasCrashed {
		return
	}
	e.link.endpoints[e.side] = e
	e.sendControlFrames()
	e.startSession()
	if n.world.model != nil && e.planned.link.IsOutbound() {
		n.world.counts[countPlannedConnection]++
		e.link.checkProgress()
	}
}

func (e *endpoint) sendControlFrames() {
	for !e.isClosed {
		frame := e.process.planner.TakeFrame(e.process.getTime(), e.planned.link)
		if frame == nil {
			return
		}
		e.transmitFrame(arrival{frame: frame, isControl: true}, sendOverheadBytes+frameHeaderBytes+len(frame))
	}
}

func (e *endpoint) handleControlFrame(frame []byte) {
	p := e.process
	var err error
	if e.planned.link != nil {
		err = p.planner.HandleFrame(p.getTime(), e.planned.link, frame)
	} else if e.planned.link, err = p.planner.AddInbound(p.getTime(), e.peer.process.node.describePeer(), frame, e.makePlannerDriver()); err == nil {
		e.startPlannedSession()
	}
	if err != nil {
		e.close(err)
	}
}

// removePlannedLink follows closeSocket.
func (e *endpoint) removePlannedLink(cause error) {
	p := e.process
	if w := p.node.world; w.model == nil {
		p.node.links = slices.DeleteFunc(p.node.links, func(l *link) bool { return l == e.link })
	} else if e.isCut {
		e.link.redialDeadline = w.now + 2*maxRedialDelay
	}
	if e.planned.link != nil {
		p.planner.RemoveLink(p.getTime(), e.planned.link, uint64(e.byteCount), cause)
	}
}

// SetReport passes the tree's report to the planner, if there is one.
func (e *endpoint) SetReport(report tree.Report) {
	if e.planned != nil {
		e.process.planner.SetReport(e.planned.link, report)
	}
}
