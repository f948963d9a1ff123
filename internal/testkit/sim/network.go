package sim

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"time"

	"github.com/bits-and-blooms/bitset"

	"github.com/norvane/dagkv/internal/syncer"
	"github.com/norvane/dagkv/internal/transport"
	"github.com/norvane/dagkv/internal/tree"
	"github.com/norvane/dagkv/internal/wire"
)

const (
	// socketBufferBytes is the unread data at which a sender blocks.
	socketBufferBytes = 1 << 20
	// frameHeaderBytes and sendOverheadBytes model the framing, and a TLS record in a TCP packet.
	frameHeaderBytes  = 2
	sendOverheadBytes = 22 + 52
	firstRedialDelay  = 100 * time.Millisecond
	maxRedialDelay    = 2 * time.Second
)

var errReplaced = errors.New("the peer has connected again")

// link is the path between two nodes. ends[0] dials, and dials again whenever its connection ends.
type link struct {
	// hasConnected says that the dialer has learned the role of the acceptor.
	hasConnected bool

	world *world
	ends  [2]*node
	// endpoints are the open ends of the latest connection, indexed like ends.
	endpoints [2]*endpoint

	delay          time.Duration
	bytesPerSecond int
	// byteLimit, if set, cuts each connection once it has carried that much.
	byteLimit int
	// lifetime, if set, cuts each connection at that age.
	lifetime time.Duration
	// isDown refuses connections. isBlocked[i] holds the frames on their way to ends[i].
	isDown       bool
	isBlocked    [2]bool
	failureCount int
	// redialDeadline is the time until which a planned link counts as in use after a cut.
	redialDeadline time.Duration
	// dropsNextReplies[i] makes the next connection deliver nothing to ends[i], and end after a round trip.
	dropsNextReplies [2]bool

	// progress is that of both ends at the start of the latest connection. hasReachedByteLimit says that it carried minConnectionBytes.
	progress            [2]progress
	hasReachedByteLimit bool
	noProgressCount     int
	// savedLayerBytes is measured with progress. hasReceivedFileData[i] says that the connection has carried a wire.FileData to ends[i].
	savedLayerBytes     [2]map[string]int64
	hasReceivedFileData [2]bool
}

// connection is what the two endpoints share.
type connection struct {
	byteCount int
	startedAt time.Duration
	// isCut drops whatever is sent.
	isCut bool
}

// arrival is a frame in flight. A nil frame ends the stream.
type arrival struct {
	at    time.Duration
	frame []byte
	// isControl marks a frame for the planner.
	isControl bool
	// announced is a history that the sender had announced before this frame.
	announced *bitset.BitSet
}

// endpoint drives one session as syncer.Replica.Serve does.
type endpoint struct {
	*connection
	syncer.FrameLink
	link    *link
	side    int
	process *process
	session *syncer.Session
	peer    *endpoint
	// planned is nil on a fixed link.
	planned *plannedEnd
	// contact is set if the node was catching up when it connected.
	contact       *contact
	announcements announcementBounds
	// dropsFrames discards the frames that arrive.
	dropsFrames bool
	// isAborted says that the session has asked to be closed. It may refuse the frames that arrive until then.
	isAborted bool

	inbox      []arrival
	inboxBytes int
	// packBytes is the size of the fragments sent.
	packBytes uint64
	// busyUntil is when the last frame sent will have left.
	busyUntil time.Duration
	// isSendScheduled says that a call of Next is scheduled, or waits for room in the peer's inbox if isStalled.
	isSendScheduled, isStalled, isClosed bool
}

func (w *world) addLink(dialer, acceptor *node, delay time.Duration, bytesPerSecond int) *link {
	l := &link{world: w, ends: [2]*node{dialer, acceptor}, delay: delay, bytesPerSecond: bytesPerSecond}
	w.links, dialer.links, acceptor.links = append(w.links, l), append(dialer.links, l), append(acceptor.links, l)
	return l
}

func (l *link) String() string { return l.ends[0].name + "-" + l.ends[1].name }

func (l *link) getSide(n *node) int { return slices.Index(l.ends[:], n) }

// scheduleDial connects after delay and the two round trips of TCP and TLS.
func (l *link) scheduleDial(dialer *process, delay time.Duration, isFirst bool) {
	dialer.schedule(delay+4*l.delay, func() {
		w, acceptor := l.world, l.ends[1]
		if l.isDown || l.isBlocked != [2]bool{} || acceptor.process == nil || w.now < acceptor.pausedUntil {
			l.failureCount++
			l.scheduleRedial(dialer)
		} else {
			l.failureCount = 0
			l.connect()
		}
		if isFirst {
			dialer.markSeedTried()
		}
	})
}

func (p *process) markSeedTried() {
	if p.untriedSeedCount--; p.untriedSeedCount == 0 {
		p.replica.SetSeedsTried()
	}
}

func (l *link) scheduleRedial(dialer *process) {
	limit := min(firstRedialDelay<<min(l.failureCount, 8), maxRedialDelay)
	l.scheduleDial(dialer, l.world.drawDuration(limit/2, limit), false)
}

func (l *link) connect() {
	w, acceptor := l.world, l.ends[1].process
	if stale := l.endpoints[1]; stale != nil {
		if acceptor.execute(func() { stale.close(errReplaced) }); acceptor.hasCrashed {
			l.scheduleRedial(l.ends[0].process)
			return
		}
	}
	l.endpoints, l.hasConnected = l.createEndpoints(), true
	for _, e := range l.endpoints {
		e.startSession()
	}
	if w.model != nil {
		l.checkProgress()
	}
}

// createEndpoints returns the ends of a new connection, indexed like ends.
func (l *link) createEndpoints() (endpoints [2]*endpoint) {
	w := l.world
	w.logf("%v: connected", l)
	shared := &connection{startedAt: w.now}
	lifetime := l.lifetime
	if l.dropsNextReplies != [2]bool{} {
		lifetime = 2*l.delay + 10*time.Millisecond
	}
	if lifetime > 0 {
		w.schedule(lifetime, func() {
			if e := l.endpoints[0]; e != nil && e.connection == shared {
				l.cut(false)
			}
		})
	}
	for side, n := range l.ends {
		endpoints[side] = &endpoint{connection: shared, link: l, side: side, process: n.process, dropsFrames: l.dropsNextReplies[side]}
	}
	l.dropsNextReplies = [2]bool{}
	endpoints[0].peer, endpoints[1].peer = endpoints[1], endpoints[0]
	return endpoints
}

func (e *endpoint) startSession() {
	peer := e.link.ends[1-e.side]
	e.session = e.process.replica.AddSession(e.process.getTime(), syncer.Peer{Name: peer.name, IsRelay: peer.isRelay}, syncer.Driver{
		Link:  e,
		Wake:  e.scheduleSend,
		Abort: e.abort,
	})
	if e.planned == nil || e.link.world.model != nil {
		e.contact = e.recordContact()
		e.startAnnouncements()
	}
}

// cut loses the frames in flight. A silent cut leaves both ends to find out by their timeouts.
func (l *link) cut(isSilent bool) {
	for _, e := range l.endpoints {
		if e == nil {
			continue
		}
		e.isCut, e.inbox, e.inboxBytes = true, nil, 0
		if !isSilent {
			e.enqueueArrival(arrival{at: l.world.now + l.world.drawDuration(0, 2*l.delay)})
		}
	}
}

func (l *link) setBlocked(side int, isBlocked bool) {
	l.isBlocked[side] = isBlocked
	e := l.endpoints[side]
	if dialler := l.endpoints[1-side]; dialler != nil && dialler.planned != nil && dialler.peer != e && !isBlocked {
		dialler.peer.process.schedule(0, dialler.peer.receiveFrame) // Its session starts with the first frame.
	}
	if e != nil && !isBlocked {
		e.process.schedule(0, e.receiveFrame)
	}
}

// GetLoad is the planner's, or else steers a tablet to its preferredSource, as a request to rebalance from every other relay would.
func (e *endpoint) GetLoad() tree.Load {
	if e.planned != nil {
		return e.planned.load
	}
	if preferred := e.process.node.preferredSource; preferred != "" && preferred != e.link.ends[1-e.side].name {
		return tree.LoadExcess
	}
	return tree.LoadUnknown
}

func (e *endpoint) scheduleSend() {
	if !e.isSendScheduled {
		e.isSendScheduled = true
		e.process.schedule(0, e.sendFrames)
	}
}

// sendFrames calls Next only after a Wake or a result of more, so that a lost wake-up stalls the simulation too.
func (e *endpoint) sendFrames() {
	if e.isStalled = e.peer.inboxBytes > socketBufferBytes; e.isClosed || e.isStalled {
		return
	}
	e.isSendScheduled = false
	frames, more, err := e.session.Next(e.process.getTime())
	if e.process.hasCrashed {
		return
	}
	if err != nil {
		e.close(err)
		return
	}
	overhead := sendOverheadBytes
	for _, frame := range frames {
		e.transmitFrame(arrival{frame: frame}, overhead+frameHeaderBytes+len(frame))
		overhead = 0
	}
	if len(frames) > 0 && e.link.world.model != nil {
		e.checkWindow()
	}
	if more {
		e.scheduleSend()
	}
}

func (e *endpoint) transmitFrame(next arrival, wireBytes int) {
	l, w, sender, frame := e.link, e.link.world, e.process.node, next.frame
	if len(frame) > transport.MaxFrameBytes {
		w.failf("I6: %s sends a frame of %d bytes, limit %d", sender.name, len(frame), transport.MaxFrameBytes)
	}
	w.recordFrame(sender, frame)
	sender.usage.bytesSent, sender.usage.framesSent = sender.usage.bytesSent+uint64(wireBytes), sender.usage.framesSent+1
	if e.isCut {
		return
	}
	e.busyUntil = max(e.busyUntil, w.now) + time.Duration(wireBytes)*time.Second/time.Duration(l.bytesPerSecond)
	if e.byteCount += wireBytes; l.byteLimit > 0 && e.byteCount > l.byteLimit {
		// Keepalives alone reach the limit after minutes, with nothing to make progress on.
		isIdle := float64(e.byteCount) <= maxIdleBytesPerSecond*(w.now-e.startedAt).Seconds()
		l.hasReachedByteLimit = e.byteCount > minConnectionBytes && !isIdle
		if l.hasReachedByteLimit {
			w.counts[countByteLimitCut]++
		}
		e.isCut = true
		// Both directions count towards the limit, so both deliver their frames before the cut.
		cutTime := max(e.busyUntil, e.peer.busyUntil) + l.delay
		e.peer.enqueueArrival(arrival{at: cutTime})
		e.enqueueArrival(arrival{at: cutTime})
		return
	}
	if frame[0] == wire.GetKind(&wire.FileData{}) {
		l.hasReceivedFileData[slices.Index(l.ends[:], e.peer.process.node)] = true
	}
	receiver := &e.peer.process.node.usage
	receiver.bytesReceived, receiver.framesReceived = receiver.bytesReceived+uint64(wireBytes), receiver.framesReceived+1
	next.at, next.frame, next.announced = e.busyUntil+l.delay, bytes.Clone(frame), e.getAnnouncedHistory()
	e.peer.enqueueArrival(next)
}

func (e *endpoint) enqueueArrival(next arrival) {
	if e.isClosed {
		// A host that is up answers with a reset.
		if e.process.node.process != nil && next.frame != nil && !e.link.isBlocked[e.side] {
			e.isCut = true
			e.peer.enqueueArrival(arrival{at: next.at + e.link.delay})
		}
		return
	}
	if e.dropsFrames && next.frame != nil {
		return
	}
	if len(e.inbox) > 0 {
		next.at = max(next.at, e.inbox[len(e.inbox)-1].at)
	}
	e.inbox, e.inboxBytes = append(e.inbox, next), e.inboxBytes+len(next.frame)
	e.process.schedule(next.at-e.link.world.now, e.receiveFrame)
}

// receiveFrame handles one frame, so that other work can run between two frames.
func (e *endpoint) receiveFrame() {
	w := e.link.world
	isDue := func() bool { return len(e.inbox) > 0 && e.inbox[0].at <= w.now }
	if e.isClosed || e.link.isBlocked[e.side] || !isDue() {
		return
	}
	if access := e.link.ends[0].access; access != nil && w.now < access.stallEnd {
		e.process.schedule(access.stallEnd-w.now, e.receiveFrame)
		return
	}
	frame, announced, isControl := e.inbox[0].frame, e.inbox[0].announced, e.inbox[0].isControl
	e.inbox[0] = arrival{}
	if e.inbox, e.inboxBytes = e.inbox[1:], e.inboxBytes-len(frame); isDue() {
		e.process.schedule(0, e.receiveFrame)
	}
	if e.peer.isStalled {
		e.peer.isStalled = false
		e.peer.process.schedule(0, e.peer.sendFrames)
	}
	if frame == nil {
		e.close(io.EOF)
	} else if isControl {
		e.handleControlFrame(frame)
	} else if err := e.handleFrame(frame, announced); err != nil && !e.process.hasCrashed {
		if !e.isAborted {
			e.process.node.checkSessionError(err)
		}
		e.close(err)
	}
}

func (e *endpoint) handleFrame(frame []byte, announced *bitset.BitSet) error {
	w := e.link.world
	message, err := e.session.Decode(e.process.getTime(), frame)
	if err != nil {
		return err
	}
	before := e.process.replica.Counters()
	err = e.session.Handle(e.process.getTime(), message)
	if w.trace != nil {
		w.logf("%s <- %s: %v", e.process.node.name, e.peer.process.node.name, message)
	}
	e.process.collectCounters(before)
	e.process.recordDetection()
	e.process.observeMark(frame)
	if w.model != nil && err == nil && !e.process.hasCrashed {
		e.recordAnnouncement(announced)
		e.recordReadyAnnouncement(frame)
		e.peer.process.node.observeSnapshotOpen(frame)
		e.checkRollback()
	}
	return err
}

func (e *endpoint) abort(cause error) {
	e.isAborted = true
	e.process.schedule(0, func() { e.close(cause) })
}

func (e *endpoint) close(cause error) {
	if e.isClosed {
		return
	}
	w := e.link.world
	w.logf("%s: closes its connection to %s: %v", e.process.node.name, e.peer.process.node.name, cause)
	e.closeSocket(true)
	if e.session != nil {
		e.session.Close(e.process.getTime())
	}
	if e.planned != nil {
		e.removePlannedLink(cause)
	} else if e.side == 0 {
		e.link.scheduleRedial(e.process)
	}
}

// closeSocket closes the socket. Unless the host has lost power, the peer then reads the end of the stream.
func (e *endpoint) closeSocket(notifiesPeer bool) {
	if e.isClosed, e.inbox, e.inboxBytes = true, nil, 0; e.link.endpoints[e.side] == e {
		e.link.endpoints[e.side] = nil
	}
	if notifiesPeer && !e.isCut {
		e.peer.enqueueArrival(arrival{at: e.link.world.now + e.link.delay})
	}
}
