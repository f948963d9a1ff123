// Package network emulates the links of a fleet.
//
// Every listening node advertises a loopback address, on which each machine
// runs a proxy. A connection therefore starts at a proxy on the dialer's own
// machine, which finds the dialing process and applies that node's link. This
// holds for addresses that nodes discover, and needs no privileges.
// StartPackets instead applies the link to the packets of the nodes' own sockets.
package network

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
	"time"

	"github.com/norvane/dagkv/internal/testkit/linkproxy"
	"github.com/norvane/dagkv/internal/testkit/packetlink"
)

// acceptRetryInterval paces Accept while the process is out of file descriptors.
const acceptRetryInterval = 10 * time.Millisecond

// Endpoint describes one node of the fleet. A node that does not listen has no addresses.
type Endpoint struct {
	AdvertiseAddress string
	ListenAddress    string
	IsLocal          bool
}

// Network holds one machine's proxies. Nodes are identified by their index in the endpoints.
type Network struct {
	endpoints []Endpoint
	// links has a nil element for each node of another machine.
	links     []*Link
	owners    *ownerTable
	listeners []net.Listener
	// router replaces the listeners on packet-level links.
	router    *packetlink.Router
	waitGroup sync.WaitGroup

	mutex     sync.Mutex
	isOffline []bool
	// isSeparated marks one side of the partition.
	isSeparated []bool
}

func newNetwork(endpoints []Endpoint) *Network {
	return &Network{
		endpoints:   endpoints,
		links:       make([]*Link, len(endpoints)),
		owners:      newOwnerTable(len(endpoints)),
		isOffline:   make([]bool, len(endpoints)),
		isSeparated: make([]bool, len(endpoints)),
	}
}

// Start listens on the advertised address of every endpoint.
func Start(endpoints []Endpoint, seed uint64) (*Network, error) {
	n := newNetwork(endpoints)
	for index, endpoint := range endpoints {
		if endpoint.IsLocal {
			n.links[index] = NewLink(linkproxy.New(linkproxy.Settings{}), rand.NewPCG(seed, uint64(index)))
		}
	}
	for index, endpoint := range endpoints {
		if endpoint.AdvertiseAddress == "" {
			continue
		}
		listener, err := linkproxy.NewListener(endpoint.AdvertiseAddress)
		if err != nil {
			n.Close()
			return nil, fmt.Errorf("start the proxy of node %d: %w", index, err)
		}
		n.listeners = append(n.listeners, listener)
		n.waitGroup.Go(func() { n.acceptConnections(listener, index) })
	}
	return n, nil
}

// Close ends all connections.
func (n *Network) Close() {
	for _, listener := range n.listeners {
		_ = listener.Close()
	}
	for _, link := range n.links {
		if link != nil {
			link.Close()
		}
	}
	if n.router != nil {
		_ = n.router.Close()
	}
	n.waitGroup.Wait()
}

// GetLink returns the link of a local node.
func (n *Network) GetLink(nodeIndex int) *Link { return n.links[nodeIndex] }

// StartProcess calls start, which returns the process ID of a local node, and attributes that process's connections to the node.
func (n *Network) StartProcess(nodeIndex int, start func() (processID int, err error)) error {
	return n.owners.registerProcess(nodeIndex, start)
}

// SetOffline silently discards a node's traffic in both directions, or ends that.
func (n *Network) SetOffline(nodeIndex int, isOffline bool) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.isOffline[nodeIndex] = isOffline
	for other := range n.endpoints {
		n.updateRoute(nodeIndex, other)
		n.updateRoute(other, nodeIndex)
	}
}

// SetPartition silently discards the traffic between the given nodes and all others. An empty list heals the fleet.
func (n *Network) SetPartition(nodeIndexes []int) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	clear(n.isSeparated)
	for _, index := range nodeIndexes {
		n.isSeparated[index] = true
	}
	for source := range n.endpoints {
		for target := range n.endpoints {
			n.updateRoute(source, target)
		}
	}
}

func (n *Network) updateRoute(source, target int) {
	if link, address := n.links[source], n.endpoints[target].ListenAddress; link != nil && address != "" {
		link.carrier.setTargetBlocked(target, address, n.isOffline[source] || n.isOffline[target] || n.isSeparated[source] != n.isSeparated[target])
	}
}

func (n *Network) acceptConnections(listener net.Listener, target int) {
	for {
		client, err := listener.Accept()
		if errors.Is(err, net.ErrClosed) {
			return
		}
		if err != nil {
			time.Sleep(acceptRetryInterval)
			continue
		}
		n.waitGroup.Go(func() {
			source, err := n.owners.findOwner(client.RemoteAddr().(*net.TCPAddr), client.LocalAddr().(*net.TCPAddr))
			if err != nil {
				_ = client.Close() // The dialer has closed its socket or exited.
				return
			}
			n.links[source].carrier.(proxyCarrier).Forward(client.(*net.TCPConn), n.endpoints[target].ListenAddress)
			n.owners.markLostConnection(source)
		})
	}
}
