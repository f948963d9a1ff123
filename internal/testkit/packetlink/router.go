package packetlink

import (
	"fmt"
	"io"
	"net/netip"
	"slices"
	"sync"
)

// The addresses are in 198.18.0.0/15, which RFC 2544 reserves for benchmarks. A client
// sees its target at 198.18.ID, and the target sees the client at 198.19.ID.
const (
	targetPrefix = 18
	clientPrefix = 19
)

// FirstCubicOnlyID is the first id whose sockets cannot replace CUBIC, as on a system without BBR.
const FirstCubicOnlyID = 1 << 15

var (
	deviceAddress   = netip.MustParseAddr("192.0.2.1")
	loopbackAddress = netip.MustParseAddr("127.0.0.1")
)

func buildAddress(prefix byte, id uint16) netip.Addr {
	return netip.AddrFrom4([4]byte{198, prefix, byte(id >> 8), byte(id)})
}

// MapAddress returns the address at which a client reaches target, a listener on 127.0.0.1, through the router.
// The caller chooses id, which the router passes to its LinkSelector.
func MapAddress(id uint16, target string) (string, error) {
	parsed, err := netip.ParseAddrPort(target)
	if err != nil || parsed.Addr() != loopbackAddress {
		return "", fmt.Errorf("target is %q, expected a port of %v", target, loopbackAddress)
	}
	return netip.AddrPortFrom(buildAddress(targetPrefix, id), parsed.Port()).String(), nil
}

// LinkSelector returns the link of a new connection from client to dialed, an address
// that MapAddress returned for id. Nil discards the packet. Calls may block and overlap.
type LinkSelector func(id uint16, client, dialed netip.AddrPort) *Link

// Router carries the packets of all links. A network namespace can have one at a time.
type Router struct {
	selectLink LinkSelector
	device     io.ReadWriteCloser
	// connections maps each connectionKey to its latest *connection.
	connections sync.Map
	tasks       sync.WaitGroup
}

// StartRouter creates the device and its route, on which CUBIC is the default. See RunInNamespace.
func StartRouter(selectLink LinkSelector) (*Router, error) {
	device, err := openDevice()
	if err != nil {
		return nil, fmt.Errorf("start the packet router: %w", err)
	}
	router := &Router{selectLink: selectLink, device: device}
	router.tasks.Go(router.routePackets)
	return router, nil
}

// Close removes the device.
func (r *Router) Close() error {
	err := r.device.Close()
	r.tasks.Wait()
	return err
}

func (r *Router) routePackets() {
	buffer := make(packet, mtuBytes)
	for {
		size, err := r.device.Read(buffer)
		if err != nil {
			return
		}
		if p := buffer[:size]; p.isTCP() {
			r.routePacket(slices.Clone(p))
		}
	}
}

func (r *Router) routePacket(p packet) {
	source, destination := p.getSource(), p.getDestination()
	address := destination.Addr().As4()
	direction, key := Up, connectionKey{uint16(address[2])<<8 | uint16(address[3]), source.Port(), destination.Port()}
	if address[1] == clientPrefix {
		direction, key.clientPort, key.targetPort = Down, key.targetPort, key.clientPort
	}
	value, _ := r.connections.Load(key)
	c, _ := value.(*connection)
	if direction == Up && p.hasFlag(flagSYN) && (c == nil || c.initialSequence != p.getSequence()) {
		r.tasks.Go(func() { r.openConnection(key, p) })
	} else if c != nil {
		c.link.forwardPacket(c, direction, p)
	}
}

func (r *Router) openConnection(key connectionKey, syn packet) {
	if link := r.selectLink(key.targetID, syn.getSource(), syn.getDestination()); link != nil {
		c := &connection{key: key, link: link, device: r.device, initialSequence: syn.getSequence()}
		r.connections.Store(key, c)
		link.addConnection(c)
		link.forwardPacket(c, Up, syn)
	}
}
