package overlay

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/authority"
	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/statement"
)

const namespaceVariable = "DAGKV_TEST_NETWORK_NAMESPACE"

// enterNamespace reruns the test in a new network namespace, so that no multicast leaves it. It returns true in that
// process, which has the interface "site" and has run the further ip commands.
func enterNamespace(t *testing.T, commands ...string) bool {
	t.Helper()
	t.Parallel()
	if os.Getenv(namespaceVariable) != "" {
		for _, arguments := range slices.Concat([]string{"link set lo up", "link add site type veth peer name switch", "link set switch addrgenmode none"}, commands, []string{"link set switch up", "link set site up"}) {
			if output, err := exec.CommandContext(t.Context(), "ip", strings.Fields(arguments)...).CombinedOutput(); err != nil {
				t.Skipf("ip %s: %v: %s", arguments, err, output)
			}
		}
		return true
	}
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$", "-test.v")
	command.Env = append(os.Environ(), namespaceVariable+"=1")
	command.SysProcAttr = &syscall.SysProcAttr{
		Cloneflags:  syscall.CLONE_NEWUSER | syscall.CLONE_NEWNET,
		UidMappings: []syscall.SysProcIDMap{{HostID: os.Getuid(), Size: 1}},
		GidMappings: []syscall.SysProcIDMap{{HostID: os.Getgid(), Size: 1}},
	}
	output, err := command.CombinedOutput()
	if command.ProcessState == nil || strings.Contains(string(output), "--- SKIP") {
		t.Skipf("cannot create a network namespace: %v\n%s", err, output)
	}
	if err != nil {
		t.Fatalf("%v\n%s", err, output)
	}
	return false
}

func startMDNSNode(t *testing.T, fleet testFleet, name string, role identity.Role) *testNode {
	t.Helper()
	node := fleet.prepareNode(name, role)
	node.settings.ListenAddress, node.settings.AdvertiseAddress, node.settings.DisableMDNS = ":0", "", false
	return node.start(t)
}

func TestMDNSOnAnIPv6Network(t *testing.T) {
	for prefix, command := range map[string]string{"2001:db8:": "address add 2001:db8::1/64 dev site", "fe80:": "address add fe80::1/64 dev site"} {
		t.Run(strings.Trim(prefix, ":"), func(t *testing.T) {
			if !enterNamespace(t, command) {
				return
			}
			fleet := newTestFleet(t)
			first, second := startMDNSNode(t, fleet, "first", identity.RoleTablet), startMDNSNode(t, fleet, "second", identity.RoleTablet)
			waitForDelivery(t, first, second, "frame")
			queried := selectQueriedNetworks(first.listMDNSNetworks(net.IPv6unspecified))
			if len(queried) != 1 || !strings.HasPrefix(queried[0].Prefix.String(), prefix) {
				t.Errorf("the node queries %v, expected one network in %s", queried, prefix)
			}
		})
	}
}

func TestMDNS(t *testing.T) {
	if !enterNamespace(t, "address add 192.0.2.1/24 dev site") {
		return
	}
	fleet := newTestFleet(t)
	foreign := startMDNSNode(t, newTestFleet(t), "foreign", identity.RoleTablet)
	first, second := startMDNSNode(t, fleet, "first", identity.RoleTablet), startMDNSNode(t, fleet, "second", identity.RoleTablet)
	waitForDelivery(t, first, second, "frame")

	// Without the flag the system's list omits the interface, as Android omits all of them.
	device, err := net.InterfaceByName("site")
	requireNoError(t, err)
	requireNoError(t, exec.CommandContext(t.Context(), "ip", "link", "set", "site", "multicast", "off").Run())
	third := startMDNSNode(t, fleet, "third", identity.RoleTablet)
	for _, node := range []*testNode{first, third} {
		node.SetLocalNetworks([]LocalNetwork{{device.Index, netip.MustParsePrefix("192.0.2.1/24")}})
	}
	waitForDelivery(t, third, first, "supplied")
	requireNoError(t, exec.CommandContext(t.Context(), "ip", "link", "set", "site", "multicast", "on").Run())

	third.SetPaused(true)
	waitForPeers(t, third)
	var packetCount uint64
	waitUntil(t, "the connections have sent their last packets", func() bool {
		packetCount = third.countPackets()
		time.Sleep(time.Second)
		return third.countPackets() == packetCount
	})
	startMDNSNode(t, fleet, "relay", identity.RoleRelay)
	waitForPeers(t, first, "relay")
	waitForPeers(t, second, "relay")
	if count := third.countPackets() - packetCount; count > 0 {
		t.Errorf("the paused node exchanged %d packets", count)
	}
	if received, _ := foreign.ByteCounts(); received > 0 || foreign.countAddresses() > 0 {
		t.Error("nodes of different fleets discovered each other")
	}

	// The relay of this fleet has mDNS off, so the stranded tablet can only find the tablet that has a relay.
	fleet = newTestFleet(t)
	remote := fleet.prepareNode("remote", identity.RoleRelay).start(t)
	uplink := fleet.prepareNode("uplink", identity.RoleTablet, remote)
	uplink.settings.ListenAddress, uplink.settings.AdvertiseAddress, uplink.settings.DisableMDNS = ":0", "", false
	waitForPeers(t, uplink.start(t), "remote")
	stranded := startMDNSNode(t, fleet, "stranded", identity.RoleTablet)
	waitUntil(t, "the stranded tablet has an address", func() bool { return stranded.countAddresses() > 0 })
}

func TestMDNSLabelIsNoHashOfPublicFields(t *testing.T) {
	t.Parallel()
	node := newTestFleet(t).prepareNode("tablet-1", identity.RoleTablet).start(t)
	network := LocalNetwork{1, netip.MustParsePrefix("192.0.2.1/24")}
	guess := sha256.Sum256([]byte(node.config.Credentials.FleetID() + "tablet-1" + network.Prefix.String()))
	if label := node.buildMDNSInstance(network); strings.HasPrefix(hex.EncodeToString(guess[:]), label) {
		t.Errorf("the label %s confirms a guess of the device name", label)
	}
}

func TestMDNSJoinsOnlyTheHoldersOfADataset(t *testing.T) {
	if !enterNamespace(t, "address add 192.0.2.1/24 dev site") {
		return
	}
	fleet := newTestFleet(t)
	fleet.Enroll(t, "relay", identity.RoleRelay)
	nodes := map[*testNode]string{}
	for name, dataset := range map[string]string{"first": "north", "second": "north", "other": "south"} {
		nodes[startMDNSNode(t, fleet, name, identity.RoleTablet)] = dataset
	}
	signer, err := authority.Open(fleet.Directory)
	requireNoError(t, err)
	defer signer.Close()
	for index, dataset := range []string{"north", "south"} {
		_, err := signer.SignDescriptor(dataset, block.Hash{byte(index)}.String(), []statement.Relay{{Name: "relay", Address: "127.0.0.1:1"}})
		requireNoError(t, err)
	}
	for node := range nodes {
		node.mesh.Close()
	}
	for node, dataset := range nodes {
		grant, err := signer.SignGrants(authority.GrantRequest{Device: node.name, Entries: []statement.Entry{{Dataset: dataset, Access: statement.AccessWrite}}})
		requireNoError(t, errors.Join(err, node.AddStatements(grant)))
		node.mesh = node.AddMesh(MeshConfig{Dataset: dataset, Serve: node.serve})
	}
	for node := range nodes {
		expected := map[string][]string{"first": {"second"}, "second": {"first"}}[node.name]
		if waitForPeers(t, node, expected...); node.name == "other" && node.countAddresses() > 0 {
			t.Error("a tablet has discovered one of another dataset")
		}
	}
}
