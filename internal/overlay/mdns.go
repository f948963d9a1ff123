package overlay

import (
	"context"
	"crypto/rand"
	"crypto/sha256"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/hashicorp/mdns"
	"github.com/miekg/dns"
	"golang.org/x/net/ipv6"

	"github.com/norvane/dagkv/internal/backoff"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/statement"
	"github.com/norvane/dagkv/internal/topology"
)

const (
	mdnsService        = "_dagkv._tcp"
	maxMDNSPacketBytes = 9000
	// mdnsQueryTimeout is how long a query collects answers.
	mdnsQueryTimeout = 500 * time.Millisecond
	// The interval between queries doubles from the first value to the limit.
	firstMDNSInterval = time.Second
	maxMDNSInterval   = topology.MaxOfflineInterval
	// maxMDNSAnswers bounds the answers to one query.
	maxMDNSAnswers = 256
	// maxMDNSDatasets bounds the datasets in an answer, so that it fits in one packet.
	maxMDNSDatasets = 48
)

// runMDNS answers multicast queries, and sends them while a dataset has no relay link, until ctx ends, the networks
// change or a socket fails. A node with a relay answers too, since it may be the only uplink of its site.
func (o *Overlay) runMDNS(ctx context.Context, listener *net.TCPAddr) {
	if !sleep(ctx, firstMDNSInterval) {
		return
	}
	var group sync.WaitGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	networks := o.listMDNSNetworks(listener.IP)
	for _, network := range networks {
		socket, err := listenMDNS(ctx, network)
		if err != nil {
			o.logger.Warn("cannot answer mDNS queries", "network", network.Prefix, "error", err)
			continue
		}
		group.Go(func() {
			defer cancel()
			o.answerMDNS(socket, network, listener.Port)
		})
	}
	var nextQueryTime time.Time
	for interval := firstMDNSInterval; ; {
		o.mutex.Lock()
		isWithoutRelay := false
		for _, mesh := range o.meshes {
			isWithoutRelay = isWithoutRelay || mesh.isDiscoverable() && mesh.planner.IsWithoutRelay(time.Now())
		}
		o.mutex.Unlock()
		if !isWithoutRelay {
			nextQueryTime, interval = time.Time{}, firstMDNSInterval
		} else if time.Now().After(nextQueryTime) {
			for _, network := range selectQueriedNetworks(networks) {
				o.discoverMDNS(ctx, network)
			}
			nextQueryTime, interval = time.Now().Add(interval), backoff.Policy{Max: maxMDNSInterval}.GetNextDelay(interval)
		}
		if len(networks) == 0 || !sleep(ctx, firstMDNSInterval) || !slices.Equal(o.listMDNSNetworks(listener.IP), networks) {
			return
		}
	}
}

// mdnsSalt keeps a listener on the network from testing guessed device names against a label.
var mdnsSalt = rand.Text()

// buildMDNSInstance returns a DNS label that does not reveal the device name.
func (o *Overlay) buildMDNSInstance(network LocalNetwork) string {
	digest := sha256.Sum256([]byte(mdnsSalt + o.config.Credentials.FleetID() + o.config.Credentials.Name + network.Prefix.String()))
	return fmt.Sprintf("%x", digest[:8])
}

func (o *Overlay) buildMDNSText(role identity.Role) []string {
	return []string{"fleet=" + o.config.Credentials.FleetID(), "role=" + string(role)}
}

// isDiscoverable reports whether other devices on the local network should find m.
func (m *Mesh) isDiscoverable() bool { return m.config.Dataset != fleetDataset && !m.config.IsUnlisted }

// getMDNSLabel names the dataset of m to the devices that have its descriptor.
func (m *Mesh) getMDNSLabel() string {
	if descriptor := m.overlay.config.Statements.Set.GetDescriptor(m.config.Dataset); descriptor != nil && m.config.Dataset != statement.DefaultDataset {
		digest := sha256.Sum256([]byte(descriptor.Genesis))
		return fmt.Sprintf("dataset=%x", digest[:4])
	}
	return defaultMDNSLabel
}

// defaultMDNSLabel is implied by an answer without a label.
const defaultMDNSLabel = "dataset=default"

func (o *Overlay) listMDNSLabels() (labels []string) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, mesh := range o.meshes {
		if mesh.isDiscoverable() && len(labels) < maxMDNSDatasets {
			labels = append(labels, mesh.getMDNSLabel())
		}
	}
	return labels
}

// discoveredNode is the sender of an answer.
type discoveredNode struct {
	topology.Member
	labels []string
}

// listenMDNS returns a socket of the mDNS group on network, which closes when ctx ends.
func listenMDNS(ctx context.Context, network LocalNetwork) (*net.UDPConn, error) {
	socket, options, err := network.listenUDP(network.getGroup()) // For a multicast address it binds the wildcard, and shares the port.
	if err != nil {
		return nil, err
	}
	if err := options.JoinGroup(network.getInterface(), net.UDPAddrFromAddrPort(network.getGroup())); err != nil {
		_ = socket.Close()
		return nil, err
	}
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	return socket, nil
}

// answerMDNS answers the queries from network until a read fails. It replaces mdns.Server,
// which retries a failed read for ever, and so spins on a socket that the system has reclaimed.
func (o *Overlay) answerMDNS(socket *net.UDPConn, network LocalNetwork, port int) {
	instance := o.buildMDNSInstance(network)
	// The arguments are valid, which is all that NewMDNSService checks.
	service, _ := mdns.NewMDNSService(instance, mdnsService, "", instance+".local.", port,
		[]net.IP{network.Prefix.Addr().AsSlice()}, nil)
	var source []byte
	if address := network.Prefix.Addr(); address.Is6() { // The system would prefer a temporary address, which the listener may not cover.
		source = (&ipv6.ControlMessage{Src: address.AsSlice(), IfIndex: network.InterfaceIndex}).Marshal()
	}
	for packet := make([]byte, maxMDNSPacketBytes); ; {
		length, sender, err := socket.ReadFromUDPAddrPort(packet)
		if err != nil {
			return
		}
		var query dns.Msg
		if !network.containsSender(sender.Addr()) || query.Unpack(packet[:length]) != nil || query.Response || query.Opcode != dns.OpcodeQuery {
			continue
		}
		labels := o.listMDNSLabels()
		if len(labels) == 0 {
			continue
		}
		if service.TXT = o.buildMDNSText(o.config.Credentials.Role); !slices.Equal(labels, []string{defaultMDNSLabel}) {
			service.TXT = append(service.TXT, labels...)
		}
		answer := dns.Msg{MsgHdr: dns.MsgHdr{Id: query.Id, Response: true, Authoritative: true}, Compress: true}
		for _, question := range query.Question {
			if len(answer.Answer) == 0 { // One answer has every record, and repeated questions must not multiply it.
				answer.Answer = service.Records(question)
			}
		}
		if reply, err := answer.Pack(); err == nil && len(answer.Answer) > 0 {
			_, _, _ = socket.WriteMsgUDPAddrPort(reply, source, sender) // The sender asks again.
			o.mdnsPacketCount.Add(2)
		}
	}
}

// discoverMDNS learns and dials the nodes that answer one query on network.
func (o *Overlay) discoverMDNS(ctx context.Context, network LocalNetwork) {
	found, err := o.queryMDNS(ctx, network)
	if err != nil {
		o.logger.Debug("mDNS query failed", "network", network.Prefix, "error", err)
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, mesh := range o.meshes {
		if mesh.isDiscoverable() {
			var members []topology.Member
			for _, node := range found {
				if label := mesh.getMDNSLabel(); slices.Contains(node.labels, label) || len(node.labels) == 0 && label == defaultMDNSLabel {
					members = append(members, node.Member)
				}
			}
			mesh.planner.AddDiscovered(time.Now(), members)
		}
	}
}

// queryMDNS sends a one-shot query (RFC 6762, section 5.1). It replaces
// mdns.Query, which fails without a default route, as at a site with no uplink.
func (o *Overlay) queryMDNS(ctx context.Context, network LocalNetwork) ([]discoveredNode, error) {
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	socket, options, err := network.listenUDP(netip.AddrPortFrom(network.addZone(network.Prefix.Addr()), 0))
	if err != nil {
		return nil, err
	}
	// Closing the socket ends the read loop.
	ctx, cancel := context.WithTimeout(ctx, mdnsQueryTimeout)
	defer cancel()
	context.AfterFunc(ctx, func() { _ = socket.Close() })
	if err := options.SetMulticastInterface(network.getInterface()); err != nil {
		return nil, err
	}
	query, err := (&dns.Msg{Question: []dns.Question{{Name: mdnsService + ".local.", Qtype: dns.TypePTR, Qclass: dns.ClassINET}}}).Pack()
	if err != nil {
		return nil, err
	}
	if _, err := socket.WriteToUDPAddrPort(query, network.getGroup()); err != nil {
		return nil, err
	}
	o.mdnsPacketCount.Add(1)
	var found []discoveredNode
	packet := make([]byte, maxMDNSPacketBytes)
	for len(found) < maxMDNSAnswers {
		length, sender, err := socket.ReadFromUDPAddrPort(packet)
		if err != nil {
			break
		}
		o.mdnsPacketCount.Add(1)
		if listed, valid := o.parseMDNSAnswer(packet[:length], sender.Addr(), network); valid {
			found = append(found, listed)
		}
	}
	return found, nil
}

// parseMDNSAnswer accepts other nodes of this fleet. Answers are unauthenticated,
// so one can only name its own sender, inside network.
func (o *Overlay) parseMDNSAnswer(packet []byte, sender netip.Addr, network LocalNetwork) (discoveredNode, bool) {
	var answer dns.Msg
	if !network.containsSender(sender) || answer.Unpack(packet) != nil {
		return discoveredNode{}, false
	}
	var found discoveredNode
	for _, record := range answer.Answer {
		switch record := record.(type) {
		case *dns.SRV:
			if record.Target != o.buildMDNSInstance(network)+".local." {
				found.Address = netip.AddrPortFrom(sender, record.Port).String()
			}
		case *dns.TXT:
			for _, role := range []identity.Role{identity.RoleTablet, identity.RoleRelay} {
				if text := o.buildMDNSText(role); len(record.Txt) >= len(text) && slices.Equal(record.Txt[:len(text)], text) {
					found.Role, found.labels = role, record.Txt[len(text):]
				}
			}
		}
	}
	return found, found.Address != "" && found.Role != ""
}
