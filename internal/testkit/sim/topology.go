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
	seeds          []*node
	delay          time.Duration
	bytesPerSecond int
	// stallEnd is when the current stall ends. dropCount counts the silent losses of all connections.
	stallEnd  time.Duration
	dropCount int
}

// plannerDriver drives a process's topology.Planner as package overlay does. Each connection is a link of its own.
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
	if n.isRelay {
		config.AdvertiseAddress = n.getAddress()
	}
	for _, seed := range n.access.seeds {
		config.Seeds = append(config.Seeds, seed.getAddress())
	}
	d.Planner, p.planner = topology.New(p.getTime(), config), d
	d.requestPlan()
	return d.Start(p.getTime())
}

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
	finish := func(err error) {
		if isFinished {
			return
		}
		isFinished = true
		if err != nil {
			d.FailDial(p.getTime(), dial, err)
		} else {
			d.connect(dial, target, delay)
		}
		if dial.IsInitial {
			p.markSeedTried()
		}
	}
	var advance func(remainingCount int)
	advance = func(remainingCount int) {
		switch {
		case n.access.dropCount != dropCount:
		case w.now < n.access.stallEnd:
			p.schedule(n.access.stallEnd-w.now, func() { advance(remainingCount) })
		case remainingCount > 0:
			p.schedule(delay, func() { advance(remainingCount - 1) })
		case target.process == nil:
			finish(errRefused)
		default:
			finish(nil)
		}
	}
	advance(4)
	p.schedule(2*dial.ConnectTimeout, func() { finish(os.ErrDeadlineExceeded) })
	return func() { p.schedule(0, func() { finish(errClosedByPlanner) }) }
}

// connect opens the dialler's session. The acceptor opens its own when the hello arrives.
func (d *plannerDriver) connect(dial *topology.Dial, target *node, delay time.Duration) {
	p, shared := d.process, &connection{}
	l := &link{world: p.node.world, ends: [2]*node{p.node, target}, delay: delay, bytesPerSecond: p.node.access.bytesPerSecond}
	for side, n := range l.ends {
		l.endpoints[side] = &endpoint{connection: shared, link: l, side: side, process: n.process, planned: &plannedEnd{}}
	}
	e := l.endpoints[0]
	e.peer, l.endpoints[1].peer = l.endpoints[1], e
	var err error
	if e.planned.link, err = d.AddOutbound(p.getTime(), dial, target.describePeer(), e.makePlannerDriver()); err != nil {
		return
	}
	p.node.links, target.links = append(p.node.links, l), append(target.links, l)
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
	e.sendControlFrames()
	e.addSession()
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
	p.node.links = slices.DeleteFunc(p.node.links, func(l *link) bool { return l == e.link })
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
