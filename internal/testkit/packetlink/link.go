// Package packetlink emulates links at the level of IP packets, so that the kernel's TCP
// runs on both ends and meets loss, jitter and queues. It needs Linux, iproute2 and /dev/net/tun.
//
// A Router owns a TUN device in a private network namespace. A client dials MapAddress(id, target).
// The router passes the packets through a Link, and translates their addresses to the loopback listener target.
package packetlink

import (
	"cmp"
	"math/rand/v2"
	"sync"
	"time"
)

const (
	mtuBytes          = 1500
	defaultQueueBytes = 500_000
)

// Settings describes a link. The zero value forwards at once.
type Settings struct {
	// Down limits the packets to the client, and Up those from it. Nil is unlimited.
	Down, Up  Capacity
	RoundTrip time.Duration
	// Jitter is the largest random addition to the round trip. Packets keep their order.
	Jitter time.Duration
	// Loss is the fraction of the packets that is lost in each direction, besides those that a full queue drops.
	Loss float64
	// MeanBurstLength above 1 makes losses come in runs of that many packets on average.
	MeanBurstLength float64
	// QueueBytes is the size of each direction's drop-tail queue. Zero selects 500 kB.
	QueueBytes int
	// CutAfterBytes resets each connection once it has carried this much payload. Zero means never.
	CutAfterBytes int64
}

func (s *Settings) getQueueBytes() int { return cmp.Or(s.QueueBytes, defaultQueueBytes) }

// Direction indexes the two directions of a link.
type Direction int

// Up is from the client that dialed.
const (
	Up Direction = iota
	Down
)

// Statistics counts events since NewLink, by Direction.
type Statistics struct {
	// PayloadBytes is the delivered TCP payload, without retransmissions.
	PayloadBytes [2]int64
	// PacketBytes is the size of the packets of PacketCount, with their IP headers.
	PacketBytes [2]int64
	// PacketCount includes the DroppedCount lost ones.
	PacketCount, DroppedCount [2]int64
	ConnectionCount, CutCount int64
}

// Link is the path that its connections share. Its methods are safe for concurrent use.
type Link struct {
	mutex      sync.Mutex
	random     *rand.Rand
	start      time.Time
	queues     [2]queue
	inFlight   [2][]transit
	statistics Statistics
	// connections holds those that neither end has closed or reset.
	connections map[*connection]struct{}
	// blockedTargets is keyed by the id of MapAddress.
	blockedTargets map[uint16]bool
}

// transit is a packet between the ends. Its addresses are already translated.
type transit struct {
	connection *connection
	packet     packet
	arrival    time.Time
}

// NewLink returns a link whose losses and jitter follow from seed.
func NewLink(settings Settings, seed uint64) *Link {
	link := &Link{random: rand.New(rand.NewPCG(seed, 0)), connections: map[*connection]struct{}{}, blockedTargets: map[uint16]bool{}}
	link.SetSettings(settings)
	return link
}

// SetSettings replaces the settings, ends a stall and restarts the traces. Packets in flight still arrive.
func (l *Link) SetSettings(settings Settings) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.start = time.Now()
	for direction, capacity := range []Capacity{Up: settings.Up, Down: settings.Down} {
		l.queues[direction] = queue{settings: settings, capacity: capacity, random: rand.New(rand.NewPCG(l.random.Uint64(), 0))}
	}
}

// Stall keeps new packets in the queues for duration, as a radio does during a handover.
func (l *Link) Stall(duration time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for direction := range l.queues {
		l.queues[direction].stalledUntil = time.Since(l.start) + duration
	}
}

// Cut resets the open connections. Their packets in flight are lost.
func (l *Link) Cut() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for connection := range l.connections {
		l.cutConnection(connection)
	}
}

// Drop silences the open connections for good, as a lost NAT mapping does.
func (l *Link) Drop() {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for connection := range l.connections {
		connection.state = stateDropped
	}
	clear(l.connections)
}

// SetTargetBlocked discards all packets to and from the addresses that MapAddress returns for id, or ends that.
func (l *Link) SetTargetBlocked(id uint16, isBlocked bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.blockedTargets[id] = isBlocked
}

// Statistics returns the counters.
func (l *Link) Statistics() Statistics {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.statistics
}

func (l *Link) addConnection(c *connection) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.connections[c] = struct{}{}
	l.statistics.ConnectionCount++
}

func (l *Link) cutConnection(c *connection) {
	delete(l.connections, c)
	c.state = stateCut
	l.statistics.CutCount++
	c.sendReset(Up)
	c.sendReset(Down)
}

// forwardPacket takes ownership of p, which an end of c has just sent.
func (l *Link) forwardPacket(c *connection, direction Direction, p packet) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	c.recordSent(direction, p)
	if c.state == stateCut && !p.hasFlag(flagRST) {
		c.sendReset(1 - direction)
	}
	if c.state != stateOpen || l.blockedTargets[c.key.targetID] {
		return
	}
	if c.isClosed() {
		delete(l.connections, c)
	}
	l.statistics.PacketCount[direction]++
	l.statistics.PacketBytes[direction] += int64(len(p))
	arrival, isDelivered := l.queues[direction].schedulePacket(time.Since(l.start), len(p))
	if !isDelivered {
		l.statistics.DroppedCount[direction]++
		return
	}
	p.setAddresses(c.getAddresses(direction))
	l.inFlight[direction] = append(l.inFlight[direction], transit{c, p, l.start.Add(arrival)})
	if len(l.inFlight[direction]) == 1 {
		l.deliverPackets(direction)
	}
}

// deliverPackets delivers in order what is due. A timer is pending exactly while packets remain.
func (l *Link) deliverPackets(direction Direction) {
	for len(l.inFlight[direction]) > 0 {
		next := l.inFlight[direction][0]
		if delay := time.Until(next.arrival); delay > 0 {
			time.AfterFunc(delay, func() {
				l.mutex.Lock()
				defer l.mutex.Unlock()
				l.deliverPackets(direction)
			})
			return
		}
		l.inFlight[direction] = l.inFlight[direction][1:]
		if c := next.connection; c.state == stateOpen {
			l.statistics.PayloadBytes[direction] += c.deliver(direction, next.packet)
			if limit := l.queues[direction].settings.CutAfterBytes; limit > 0 && c.payloadBytes >= limit {
				l.cutConnection(c)
			}
		}
	}
}
