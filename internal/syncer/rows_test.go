package syncer

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/control"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/readiness"
	"github.com/norvane/dagkv/internal/wire"
)

// listEntries returns the peers that the node's copy of the rows of owner names, sorted.
func (n *testNode) listEntries(owner string) (names []string) {
	for _, row := range n.devices.table.GetRowSet().GetRows(owner).Rows {
		for _, entry := range row.Entries {
			names = append(names, entry.Name)
		}
	}
	slices.Sort(names)
	return names
}

// sendOnlyRows connects the node to relay for long enough to send its rows, but no block.
func (n *testNode) sendOnlyRows(relay *testNode) {
	uplink := n.network.connect(relay, n)
	uplink.holdsFrame = wire.IsPackFrame
	n.network.runFor(2 * time.Second)
	uplink.close(errors.New("cut"))
}

// killAndRestart keeps only what a power loss would. The node needs a crashable disk.
func (n *testNode) killAndRestart() {
	image := n.fs.(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	n.close()
	n.fs, n.network.now = image, n.network.now.Add(time.Millisecond)
	n.open()
	n.SetSeedsTried()
}

func (n *testNetwork) addCrashableNode(name string, isRelay bool) *testNode {
	node := n.addNode(name, isRelay)
	node.close()
	node.fs = vfs.NewCrashableMem()
	node.open()
	return node
}

// The relay has no mark of the tablet. The holder is two tablets away from it, and has a later write that never arrives.
func TestWipedSiteTabletWaitsOnlyForWhatItsHolderHadShared(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relays := newRelayMesh(network, 2)
	van, cart := network.addNode("van", false), network.addCrashableNode("cart", false)
	van.write("order", 1)
	van.shareOnlyWith(cart)
	network.runFor(time.Second)
	cart.killAndRestart()
	cart.writeRandom(600, 1<<10)
	cart.sendOnlyRows(relays[0])
	van.replaceDisk(StateJoining)
	network.connect(van, relays[1])
	van.expectAwaitedAfter(time.Minute, cart.name)

	gateway, inner := network.addNode("gateway", false), network.addNode("inner", false)
	network.connect(gateway, relays[0])
	network.connect(inner, gateway)
	uplink := network.connect(inner, cart)
	uplink.bytesPerStep, uplink.reportsPartialFrames = 50, true
	network.runUntil(time.Minute, "the tablet is ready", func() bool { return van.State() == StateReady })
	if !van.hasKey("order/0") || van.hasKey("random/599") {
		t.Errorf("the tablet is ready with %d blocks, expected order/0 and not random/599", van.store.View().End)
	}
}

func TestEntriesAreRemovedOnceAnotherRelayHasTheHeads(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	near, far := network.addNode("near", true), network.addNode("far", true)
	van, cart := network.addNode("van", false), network.addNode("cart", false)
	backbone := network.connect(near, far)
	network.connect(van, near)
	network.connect(cart, van)
	network.runFor(2 * deviceSaveInterval)
	if names := far.listEntries(van.name); !slices.Equal(names, []string{cart.name, near.name}) {
		t.Fatalf("the far relay has the entries %q for the open sessions, expected cart and near", names)
	}
	backbone.close(errors.New("cut"))
	van.write("order", 1)
	network.runFor(time.Second)
	van.disconnect()
	if network.runFor(time.Minute); !slices.Contains(near.listEntries(van.name), near.name) {
		t.Fatal("the relay has removed its entry without a witness")
	}
	network.connect(near, far)
	network.connect(cart, far)
	network.runUntil(10*time.Second, "only the open session has an entry", func() bool {
		return len(far.listEntries(van.name)) == 0 && slices.Equal(near.listEntries(cart.name), []string{far.name})
	})
	// The absent tablet now delays nobody.
	near.replaceDisk(StateJoining)
	network.connect(near, far)
	near.expectReadyWithKey("order/0")
}

func TestSettledConnectionsCarryNoRows(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relays, gateway, inner := newRelayMesh(network, 2), network.addNode("gateway", false), network.addNode("inner", false)
	network.connect(gateway, relays[1])
	network.runFor(time.Second)
	gateway.disconnect()
	network.connect(gateway, relays[0])
	network.connect(inner, gateway)
	network.runFor(3 * deviceSaveInterval)
	countMessages := func() (count int) {
		for _, end := range network.ends {
			count += end.countSent(&wire.Rows{}) + end.sentPredicates[wire.PredicateOnRelay] + end.sentPredicates[wire.PredicateMerged]
		}
		return count
	}
	initialCount := countMessages()
	network.runFor(30 * time.Second)
	for index := range 30 {
		gateway.write(fmt.Sprint("live/", index), 1)
		network.runFor(time.Second)
	}
	if count := countMessages() - initialCount; count > 0 {
		t.Errorf("the idle and then live connections have carried %d messages about rows, expected none", count)
	}
}

func TestRelayBackupHasTheRows(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet := network.addNode("relay", true), network.addNode("tablet", false)
	network.connect(tablet, relay)
	network.runFor(time.Second)
	requireNoError(t, errors.Join(relay.SaveDevices(), relay.store.Sync()))
	backup := relay.takeBackup()
	requireNoError(t, backup.RemoveAll("data/"+control.DirectoryName))
	relay.restoreBackup(backup)
	relay.expectAwaitedAfter(time.Minute, tablet.name)
}

func TestUpgradeTakesOverTheReleasedRecordAndAddsEntries(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	tablet, neighbour := network.addNode("tablet", false), network.addNode("neighbour", false)
	tablet.devices.table.AddPeer(network.now, neighbour.name, false)
	tablet.devices.table.RaiseMark(neighbour.name, readiness.Mark{MergedCount: 1, RunID: 1}, 1)
	tablet.close()
	mark := readiness.Mark{MergedCount: 1, ReplicatedCount: 1, RunID: 7}
	record := readiness.AppendMark(codec.AppendBytes(nil, []byte(tablet.name)), mark)
	record = append(codec.AppendBytes(append(record, 1, 1), []byte("relay")), 0, 1)
	data := append(binary.BigEndian.AppendUint32(nil, crc32.ChecksumIEEE(record)), record...)
	requireNoError(t, errors.Join(tablet.fs.RemoveAll("data/"+control.DirectoryName), fileutil.WriteFile(tablet.fs, "data/FLEET", data)))
	tablet.open()
	if _, err := tablet.fs.Stat("data/FLEET"); err == nil || tablet.State() != StateReady {
		t.Errorf("the tablet is %v, and FLEET has the error %v, expected a ready tablet without that file", tablet.State(), err)
	}
	if names := tablet.listEntries(tablet.name); !slices.Equal(names, []string{neighbour.name, neighbour.name}) {
		t.Errorf("the entries are %q, expected the known neighbour as a holder and as a subject", names)
	}
	if tablet.restartWithoutIndex(); !tablet.devices.table.IsRelay("relay") || !tablet.readiness.machine.HasServed() {
		t.Error("the rebuilt tablet has forgotten the relay or its mark")
	}
}

// runRandomSessions returns the written keys. Sessions come and go on stalled and slow links, half of them with busy, and nodes lose power.
func (n *testNetwork) runRandomSessions(random *rand.Rand, nodes []*testNode, busy *testNode) (keys []string) {
	for step := range 60 {
		node, peer := nodes[random.IntN(len(nodes))], nodes[1+random.IntN(len(nodes)-1)]
		if random.IntN(2) == 0 {
			node = busy
		}
		switch random.IntN(6) {
		case 0:
			node.disconnect()
		case 1:
			peer.killAndRestart()
		case 2, 3:
			node.write(fmt.Sprint(step), 1)
			keys = append(keys, fmt.Sprint(step, "/0"))
		default:
			if node != peer && node.sessionsByName[peer.name] == nil {
				n.connect(node, peer).bytesPerStep = []int{0, 0, 3, -1}[random.IntN(4)]
			}
		}
		n.runFor(time.Duration(random.IntN(1000)) * time.Millisecond)
	}
	return keys
}

// Each session's start reaches a relay, and one disk is lost.
func TestWipedDeviceRecoversEverySurvivingBlockThatItHadShown(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			network, random := newTestNetwork(t), rand.New(rand.NewPCG(seed, 0))
			var nodes []*testNode
			for index := range 7 {
				nodes = append(nodes, network.addCrashableNode(fmt.Sprint("node ", index), index < 2))
			}
			wiped, registry := nodes[1+seed%2], nodes[0]
			for _, node := range nodes[1:] {
				network.connect(node, registry)
			}
			network.runFor(2 * deviceSaveInterval)
			registry.disconnect()
			keys := network.runRandomSessions(random, nodes, wiped)
			shown := slices.DeleteFunc(keys, func(key string) bool { return !wiped.hasKey(key) })
			wiped.replaceDisk(StateJoining)
			for _, node := range nodes {
				node.disconnect()
			}
			tablets := slices.DeleteFunc(slices.Clone(nodes[2:]), func(node *testNode) bool { return node == wiped })
			for _, tablet := range tablets {
				tablet.sendOnlyRows(registry)
			}
			shown = slices.DeleteFunc(shown, func(key string) bool {
				return !slices.ContainsFunc(nodes, func(node *testNode) bool { return node.hasKey(key) })
			})
			network.connect(nodes[1], registry)
			if !wiped.isRelay {
				network.connect(wiped, registry)
			}
			// Each tablet returns only when the status asks for it.
			network.runUntil(5*time.Minute, "the device is ready", func() bool {
				for _, tablet := range tablets {
					if len(tablet.sessions) == 0 && slices.Contains(wiped.Status(0).AwaitedDevices, tablet.name) {
						network.connect(tablet, registry)
					}
				}
				return wiped.State() == StateReady
			})
			if lacking := slices.DeleteFunc(shown, wiped.hasKey); len(lacking) > 0 {
				t.Errorf("%s is ready without %q", wiped.name, lacking)
			}
		})
	}
}

// An image with the memory of the process continues its run, and uses the number of the entry for the relay again.
func TestDiskImageRenewsTheEntryOfAnOpenSession(t *testing.T) {
	t.Parallel()
	network := newTestNetwork(t)
	relay, tablet, neighbour := network.addNode("relay", true), network.addNode("tablet", false), network.addNode("neighbour", false)
	requireNoError(t, tablet.store.Sync())
	image := tablet.takeBackup()
	for range 3 {
		link := network.connect(tablet, relay)
		network.runFor(time.Second)
		link.close(errors.New("cut"))
	}
	tablet.close()
	now := network.now
	tablet.fs, network.now = image, tablet.startedAt // The harness derives the run ID from the time.
	tablet.open()
	network.now = now
	network.connect(tablet, neighbour)
	network.connect(tablet, relay)
	network.runFor(2 * time.Second)
	if names := relay.listEntries(tablet.name); !slices.Equal(names, []string{neighbour.name, relay.name}) {
		t.Errorf("the relay has the entries %q, expected one for each open session", names)
	}
}
