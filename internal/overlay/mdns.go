package overlay

import (
	"crypto/sha256"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"time"

	"github.com/hashicorp/mdns"

	"github.com/norvane/dagkv/internal/identity"
)

const (
	mdnsService = "_dagkv._tcp"
	// mdnsQueryTimeout is how long a query collects answers. Close may wait that long.
	mdnsQueryTimeout = 500 * time.Millisecond
	// The interval between queries doubles from the first value to the limit.
	firstMDNSInterval = time.Second
	maxMDNSInterval   = 15 * time.Second
	// maxMDNSAnswers bounds the answers to one query.
	maxMDNSAnswers = 256
	// maxMDNSDials is how many new addresses a query adds as neighbours whatever
	// the degree, which joins two groups that meet at one site.
	maxMDNSDials = 2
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
	for o.sleep(planInterval) {
		o.mutex.Lock()
		withoutRelay := time.Since(o.planner.lastRelayTime) >= relayGracePeriod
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
				o.queryMDNS(network)
			}
			nextQueryTime = time.Now().Add(computeBackoff(firstMDNSInterval, maxMDNSInterval, queryCount))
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

func (o *Overlay) queryMDNS(network localNetwork) {
	// The library modifies an answer after sending it, so answers are read only after the query.
	answers := make(chan *mdns.ServiceEntry, maxMDNSAnswers)
	device, err := net.InterfaceByIndex(network.interfaceIndex)
	if err == nil && o.ctx.Err() == nil {
		err = mdns.QueryContext(o.ctx, &mdns.QueryParam{
			Service: mdnsService, Timeout: mdnsQueryTimeout, Interface: device, Entries: answers, DisableIPv6: true,
			Logger: slog.NewLogLogger(o.logger.Handler(), slog.LevelDebug),
		})
	}
	if err != nil {
		o.logger.Debug("mDNS query failed", "network", network.prefix, "error", err)
	}
	close(answers)

	o.mutex.Lock()
	defer o.mutex.Unlock()
	dialCount := 0
	for answer := range answers {
		found, valid := o.parseMDNSAnswer(answer, network)
		if !valid {
			continue
		}
		known := o.book.entries[found.address]
		if known != nil {
			// A listed neighbour that comes back need not wait for its backoff.
			if known.failureCount > 0 {
				known.nextDialTime = time.Time{}
			}
		} else if entry := o.learnMember(found); entry != nil && dialCount < maxMDNSDials {
			o.dialEntry(entry, time.Now())
			dialCount++
		}
	}
	sendSignal(o.planSignal)
}

// parseMDNSAnswer accepts other nodes of this fleet inside network. Answers are
// unauthenticated, so they must not direct dials to any other network.
func (o *Overlay) parseMDNSAnswer(answer *mdns.ServiceEntry, network localNetwork) (member, bool) {
	ip, _ := netip.AddrFromSlice(answer.AddrV4.To4())
	if !network.prefix.Contains(ip) || answer.Host == o.buildMDNSInstance(network)+".local." {
		return member{}, false
	}
	for _, role := range []identity.Role{identity.RoleTablet, identity.RoleRelay} {
		if slices.Equal(answer.InfoFields, o.buildMDNSText(role)) {
			return member{role: role, address: netip.AddrPortFrom(ip, uint16(answer.Port)).String()}, true
		}
	}
	return member{}, false
}
