package network

import (
	"math/rand/v2"
	"net"
	"net/netip"
	"time"

	"github.com/norvane/dagkv/internal/testkit/packetlink"
)

// traceSpacing separates the positions of consecutive nodes in a trace.
const traceSpacing = 7 * time.Second

// StartPackets is Start with packet-level links, for one machine and inside packetlink.RunInNamespace.
// Each node listens on 127.0.0.1, and advertises the result of packetlink.MapAddress for its index.
func StartPackets(endpoints []Endpoint, seed uint64) (_ *Network, err error) {
	n := newNetwork(endpoints)
	links := make([]*packetlink.Link, len(endpoints))
	for index := range endpoints {
		source := rand.NewPCG(seed, uint64(index))
		links[index] = packetlink.NewLink(packetlink.Settings{}, source.Uint64())
		n.links[index] = newLink(packetCarrier{links[index], time.Duration(index) * traceSpacing}, source)
	}
	n.router, err = packetlink.StartRouter(func(_ uint16, client, dialed netip.AddrPort) *packetlink.Link {
		source, err := n.owners.findOwner(net.TCPAddrFromAddrPort(client), net.TCPAddrFromAddrPort(dialed))
		if err != nil {
			return nil // The dialer has closed its socket or exited.
		}
		return links[source]
	})
	return n, err
}
