package overlay

import (
	"net"
	"net/netip"
	"slices"
	"strconv"

	"golang.org/x/net/ipv4"
	"golang.org/x/net/ipv6"
)

var (
	mdnsGroupIPv4 = netip.MustParseAddrPort("224.0.0.251:5353")
	mdnsGroupIPv6 = netip.MustParseAddrPort("[ff02::fb]:5353")
)

// LocalNetwork is a network that the listener may accept connections from.
type LocalNetwork struct {
	InterfaceIndex int
	// Prefix holds this node's address and the network's length.
	Prefix netip.Prefix
}

// getInterface does not ask the system, which may refuse. The socket options need only the index.
func (n LocalNetwork) getInterface() *net.Interface { return &net.Interface{Index: n.InterfaceIndex} }

// addZone names the interface of a link-local IPv6 address.
func (n LocalNetwork) addZone(address netip.Addr) netip.Addr {
	if address.IsLinkLocalUnicast() || address.IsLinkLocalMulticast() {
		return address.WithZone(strconv.Itoa(n.InterfaceIndex)) // An IPv4 address takes no zone.
	}
	return address
}

// containsSender also compares the interface of a link-local IPv6 address, since all interfaces have that prefix.
func (n LocalNetwork) containsSender(sender netip.Addr) bool {
	if zone := sender.Zone(); zone != "" && zone != strconv.Itoa(n.InterfaceIndex) {
		if device, err := net.InterfaceByName(zone); err != nil || device.Index != n.InterfaceIndex {
			return false
		}
	}
	return n.Prefix.Contains(sender.WithZone(""))
}

// multicastSocket has the options that IPv4 and IPv6 set differently.
type multicastSocket interface {
	JoinGroup(*net.Interface, net.Addr) error
	SetMulticastInterface(*net.Interface) error
}

func (n LocalNetwork) getGroup() netip.AddrPort {
	if n.Prefix.Addr().Is4() {
		return mdnsGroupIPv4
	}
	return netip.AddrPortFrom(n.addZone(mdnsGroupIPv6.Addr()), mdnsGroupIPv6.Port())
}

func (n LocalNetwork) listenUDP(address netip.AddrPort) (*net.UDPConn, multicastSocket, error) {
	if n.Prefix.Addr().Is4() {
		socket, err := net.ListenUDP("udp4", net.UDPAddrFromAddrPort(address))
		if err != nil {
			return nil, nil, err
		}
		return socket, ipv4.NewPacketConn(socket), nil
	}
	socket, err := net.ListenUDP("udp6", net.UDPAddrFromAddrPort(address))
	if err != nil {
		return nil, nil, err
	}
	return socket, ipv6.NewPacketConn(socket), nil
}

// getPreference is lowest for the kind of address with which an interface sends queries: IPv4, then routable IPv6, then link-local IPv6.
func (n LocalNetwork) getPreference() int {
	switch address := n.Prefix.Addr(); {
	case address.Is4():
		return 0
	case !address.IsLinkLocalUnicast():
		return 1
	}
	return 2
}

// selectQueriedNetworks omits the networks whose interface has a preferred one, since the same nodes would answer again.
func selectQueriedNetworks(networks []LocalNetwork) []LocalNetwork {
	return slices.DeleteFunc(slices.Clone(networks), func(network LocalNetwork) bool {
		return slices.ContainsFunc(networks, func(other LocalNetwork) bool {
			return other.InterfaceIndex == network.InterfaceIndex && other.getPreference() < network.getPreference()
		})
	})
}

// SetLocalNetworks replaces the system's interfaces for mDNS, unless networks is nil.
func (o *Overlay) SetLocalNetworks(networks []LocalNetwork) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.suppliedNetworks = networks
}

// listMDNSNetworks returns the networks that listenerIP covers, each with one of this node's addresses.
func (o *Overlay) listMDNSNetworks(listenerIP net.IP) []LocalNetwork {
	o.mutex.Lock()
	networks := slices.Clone(o.suppliedNetworks)
	o.mutex.Unlock()
	if networks == nil {
		networks = o.listSystemNetworks()
	}
	var covered []LocalNetwork
	for _, network := range networks {
		address := network.Prefix.Addr()
		isCovered := listenerIP.Equal(net.IPv6unspecified) || listenerIP.IsUnspecified() && address.Is4() || listenerIP.Equal(address.AsSlice())
		// A single address, as DHCPv6 assigns it, has no neighbours.
		if isCovered && !network.Prefix.IsSingleIP() && !slices.ContainsFunc(covered, func(other LocalNetwork) bool {
			return other.InterfaceIndex == network.InterfaceIndex && other.Prefix.Masked() == network.Prefix.Masked()
		}) {
			covered = append(covered, network)
		}
	}
	return covered
}

func (o *Overlay) listSystemNetworks() (networks []LocalNetwork) {
	interfaces, err := net.Interfaces()
	if err != nil {
		o.logger.Debug("cannot list network interfaces for mDNS; the app must call SetLocalNetworks", "error", err)
	}
	for _, device := range interfaces {
		const required, excluded = net.FlagUp | net.FlagMulticast, net.FlagLoopback | net.FlagPointToPoint
		if device.Flags&(required|excluded) != required {
			continue
		}
		addresses, _ := device.Addrs() // An interface that has just vanished has none.
		for _, address := range addresses {
			if prefix, err := netip.ParsePrefix(address.String()); err == nil {
				networks = append(networks, LocalNetwork{device.Index, prefix})
			}
		}
	}
	return networks
}
