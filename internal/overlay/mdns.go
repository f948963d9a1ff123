package overlay

import (
	"context"
	"crypto/sha256"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/hashicorp/mdns"
	"github.com/miekg/dns"
	"golang.org/x/net/ipv4"

	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/topology"
)

const (
	mdnsService        = "_dagkv._tcp"
	mdnsGroupAddress   = "224.0.0.251:5353"
	maxMDNSPacketBytes = 9000
	// mdnsQueryTimeout is how long a query collects answers.
	mdnsQueryTimeout = 500 * time.Millisecond
	// The interval between queries doubles from the first value to the limit.
	firstMDNSInterval = time.Second
	maxMDNSInterval   = 15 * time.Second
	// maxMDNSAnswers bounds the answers to one query.
	maxMDNSAnswers = 256
)

// localNetwork is an IPv4 network that the listener accepts connections from.
type localNetwork struct {
	interfaceIndex int
	// prefix holds this node's address and the network's length.
	prefix netip.Prefix
}

// runMDNS answers and sends multicast queries while the node has no relay link.
// A relay that is cut off from all others takes part too, so that the tablets
// at its depot find it.
func (o *Overlay) runMDNS(listener *net.TCPAddr) {
	var networks []localNetwork
	var servers []*mdns.Server
	stopServers := func() {
		for _, server := range servers {
			_ = server.Shutdown() // It returns no error.
		}
		servers = nil
	}
	defer stopServers()
	queryCount := 0
	var nextQueryTime time.Time
	for sleep(o.ctx, firstMDNSInterval) {
		o.mutex.Lock()
		withoutRelay := o.planner.IsWithoutRelay(time.Now())
		o.mutex.Unlock()
		var current []localNetwork
		if withoutRelay {
			current = o.listLocalNetworks(listener.IP)
		}
		if !slices.Equal(current, networks) {
			stopServers()
			networks, queryCount, nextQueryTime = current, 0, time.Time{}
			servers = o.startMDNSServers(networks, listener.Port)
		}
		if time.Now().After(nextQueryTime) {
			for _, network := range networks {
				o.discoverMDNS(network)
			}
			nextQueryTime = time.Now().Add(min(firstMDNSInterval<<min(queryCount, 10), maxMDNSInterval))
			queryCount++
		}
	}
}

func (o *Overlay) listLocalNetworks(listenerIP net.IP) []localNetwork {
	interfaces, err := net.Interfaces()
	if err != nil {
		o.logger.Debug("cannot list network interfaces for mDNS", "error", err)
	}
	var networks []localNetwork
	for _, device := range interfaces {
		const required, excluded = net.FlagUp | net.FlagMulticast, net.FlagLoopback | net.FlagPointToPoint
		if device.Flags&(required|excluded) != required {
			continue
		}
		addresses, _ := device.Addrs() // An interface that has just vanished has none.
		for _, address := range addresses {
			prefix, err := netip.ParsePrefix(address.String())
			if err == nil && prefix.Addr().Is4() && (listenerIP.IsUnspecified() || listenerIP.Equal(prefix.Addr().AsSlice())) {
				networks = append(networks, localNetwork{interfaceIndex: device.Index, prefix: prefix})
			}
		}
	}
	return networks
}

// buildMDNSInstance returns a DNS label that does not reveal the device name.
func (o *Overlay) buildMDNSInstance(network localNetwork) string {
	digest := sha256.Sum256([]byte(o.config.Credentials.FleetID() + o.config.Credentials.Name + network.prefix.String()))
	return fmt.Sprintf("%x", digest[:8])
}

func (o *Overlay) buildMDNSText(role identity.Role) []string {
	return []string{"fleet=" + o.config.Credentials.FleetID(), "role=" + string(role)}
}

func (o *Overlay) startMDNSServers(networks []localNetwork, port int) []*mdns.Server {
	var servers []*mdns.Server
	for _, network := range networks {
		if server, err := o.startMDNSServer(network, port); err != nil {
			o.logger.Warn("cannot answer mDNS queries", "network", network.prefix, "error", err)
		} else {
			servers = append(servers, server)
		}
	}
	return servers
}

func (o *Overlay) startMDNSServer(network localNetwork, port int) (*mdns.Server, error) {
	device, err := net.InterfaceByIndex(network.interfaceIndex)
	if err != nil {
		return nil, err
	}
	instance := o.buildMDNSInstance(network)
	service, err := mdns.NewMDNSService(instance, mdnsService, "", instance+".local.", port,
		[]net.IP{network.prefix.Addr().AsSlice()}, o.buildMDNSText(o.config.Credentials.Role))
	if err != nil {
		return nil, err
	}
	return mdns.NewServer(&mdns.Config{Zone: service, Iface: device, Logger: slog.NewLogLogger(o.logger.Handler(), slog.LevelDebug)})
}

// discoverMDNS learns and dials the nodes that answer one query on network.
func (o *Overlay) discoverMDNS(network localNetwork) {
	found, err := o.queryMDNS(network)
	if err != nil {
		o.logger.Debug("mDNS query failed", "network", network.prefix, "error", err)
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.planner.AddDiscovered(time.Now(), found)
}

// queryMDNS sends a one-shot query (RFC 6762, section 5.1). It replaces
// mdns.Query, which fails without a default route, as at a site with no uplink.
func (o *Overlay) queryMDNS(network localNetwork) ([]topology.Member, error) {
	device, err := net.InterfaceByIndex(network.interfaceIndex)
	if err != nil {
		return nil, err
	}
	socket, err := net.ListenUDP("udp4", &net.UDPAddr{IP: network.prefix.Addr().AsSlice()})
	if err != nil {
		return nil, err
	}
	// Closing the socket ends the read loop.
	ctx, cancel := context.WithTimeout(o.ctx, mdnsQueryTimeout)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	if err := ipv4.NewPacketConn(socket).SetMulticastInterface(device); err != nil {
		return nil, err
	}
	query, err := (&dns.Msg{Question: []dns.Question{{Name: mdnsService + ".local.", Qtype: dns.TypePTR, Qclass: dns.ClassINET}}}).Pack()
	if err != nil {
		return nil, err
	}
	if _, err := socket.WriteToUDPAddrPort(query, netip.MustParseAddrPort(mdnsGroupAddress)); err != nil {
		return nil, err
	}
	var found []topology.Member
	packet := make([]byte, maxMDNSPacketBytes)
	for len(found) < maxMDNSAnswers {
		length, sender, err := socket.ReadFromUDPAddrPort(packet)
		if err != nil {
			break
		}
		if listed, valid := o.parseMDNSAnswer(packet[:length], sender.Addr(), network); valid {
			found = append(found, listed)
		}
	}
	return found, nil
}

// parseMDNSAnswer accepts other nodes of this fleet. Answers are unauthenticated,
// so one can only name its own sender, inside network.
func (o *Overlay) parseMDNSAnswer(packet []byte, sender netip.Addr, network localNetwork) (topology.Member, bool) {
	var answer dns.Msg
	if !network.prefix.Contains(sender) || answer.Unpack(packet) != nil {
		return topology.Member{}, false
	}
	var found topology.Member
	for _, record := range answer.Answer {
		switch record := record.(type) {
		case *dns.SRV:
			if record.Target != o.buildMDNSInstance(network)+".local." {
				found.Address = netip.AddrPortFrom(sender, record.Port).String()
			}
		case *dns.TXT:
			for _, role := range []identity.Role{identity.RoleTablet, identity.RoleRelay} {
				if slices.Equal(record.Txt, o.buildMDNSText(role)) {
					found.Role = role
				}
			}
		}
	}
	return found, found.Address != "" && found.Role != ""
}
