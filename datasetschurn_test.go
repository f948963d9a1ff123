package dagkv_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/authority"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/statement"
)

// churnFleet changes grants, relays and connectivity and wipes tablets at random, while every node writes wherever it may.
type churnFleet struct {
	*testFleet
	random                   *rand.Rand
	relays, tablets, names   []string
	seedAddress              string
	geneses                  map[string]dagkv.BlockID
	grants, relaysOfDatasets map[string][]string

	// mutex guards the rest. keys has the acknowledged writes of each dataset.
	mutex sync.Mutex
	nodes map[string]*dagkv.Node
	keys  map[string][]writtenKey
	// wipeCounts counts the wipes of each tablet, which may destroy its earlier writes.
	wipeCounts map[string]int
}

type writtenKey struct {
	key, device string
	wipeCount   int
}

func (f *churnFleet) choose(names []string) string { return names[f.random.IntN(len(names))] }

func (f *churnFleet) start(name string) {
	role := identity.RoleTablet
	if slices.Contains(f.relays, name) {
		role = identity.RoleRelay
	}
	node := f.open(name, role)
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.nodes[name] = node
}

func (f *churnFleet) wipe(tablet string) {
	requireNoError(f.t, errors.Join(f.nodes[tablet].Close(), os.RemoveAll(f.options[tablet].DataDirectory)))
	f.mutex.Lock()
	f.wipeCounts[tablet]++
	f.mutex.Unlock()
	f.start(tablet)
}

func (f *churnFleet) changeGrant(tablet string) {
	f.grants[tablet] = nil
	for _, name := range f.names {
		if suffix := f.choose([]string{"", "", ":read", "none"}); suffix != "none" {
			f.grants[tablet] = append(f.grants[tablet], name+suffix)
		}
	}
	f.addGrant(f.nodes[f.choose(f.relays)], tablet, f.grants[tablet]...)
}

func (f *churnFleet) changeRelays(name string, relays ...string) {
	f.relaysOfDatasets[name] = slices.Compact(relays)
	var listed []statement.Relay
	for _, relay := range f.relaysOfDatasets[name] {
		listed = append(listed, statement.Relay{Name: relay, Address: f.nodes[relay].Address()})
	}
	requireNoError(f.t, f.nodes[f.choose(f.relays)].AddStatement(f.useAuthority(func(signer *authority.Authority) ([]byte, error) {
		return signer.SignDescriptor(name, string(f.geneses[name]), listed)
	})))
}

func (f *churnFleet) applyRandomChange() {
	switch device := f.choose(slices.Concat(f.relays, f.tablets)); f.random.IntN(9) {
	case 0, 1, 2:
		f.changeGrant(f.choose(f.tablets))
	case 3:
		f.changeRelays(f.choose(f.names), f.choose(f.relays), f.choose(f.relays))
	case 4:
		requireNoError(f.t, f.nodes[device].Close())
		f.start(device)
	case 5:
		f.wipe(f.choose(f.tablets))
	default:
		requireNoError(f.t, f.nodes[device].SetSyncMode([]dagkv.SyncMode{dagkv.SyncOff, dagkv.SyncFull, dagkv.SyncFull}[f.random.IntN(3)]))
	}
}

func (f *churnFleet) writeEverywhere(round int) {
	f.mutex.Lock()
	nodes, wipeCounts := maps.Clone(f.nodes), maps.Clone(f.wipeCounts)
	f.mutex.Unlock()
	for device, node := range nodes {
		for _, name := range f.names {
			key := fmt.Sprint(device, "/", round)
			dataset, err := node.Dataset(name)
			if err == nil {
				_, err = dataset.Put(f.t.Context(), key, []byte("value"))
			}
			if err == nil {
				f.mutex.Lock()
				f.keys[name] = append(f.keys[name], writtenKey{key, device, wipeCounts[device]})
				f.mutex.Unlock()
			} else if !slices.ContainsFunc([]error{dagkv.ErrForbidden, dagkv.ErrUnknownDataset, dagkv.ErrNotReady, dagkv.ErrClosed}, func(expected error) bool { return errors.Is(err, expected) }) {
				f.t.Errorf("%s writes in %s: %v", device, name, err)
			}
		}
	}
}

// getExpectedAccess returns "" for a dataset that device must not hold.
func (f *churnFleet) getExpectedAccess(device, name string) dagkv.Access {
	switch {
	case slices.Contains(f.grants[device], name), slices.Contains(f.relaysOfDatasets[name], device):
		return dagkv.AccessWrite
	case slices.Contains(f.grants[device], name+":read"):
		return dagkv.AccessRead
	}
	return ""
}

// findDifference describes a dataset that a node should or should not hold, or that lacks an acknowledged write.
func (f *churnFleet) findDifference() string {
	for device, node := range f.nodes {
		held := map[string]dagkv.DatasetStatus{}
		for _, dataset := range node.ListDatasets() {
			held[dataset.Name] = dataset
		}
		for _, name := range f.names {
			expected := f.getExpectedAccess(device, name)
			if held[name].Access != expected {
				return fmt.Sprintf("%s has %+v, expected the access %q to %s", device, held[name], expected, name)
			}
			dataset, err := node.Dataset(name)
			for _, written := range f.keys[name] {
				if err == nil && written.wipeCount == f.wipeCounts[written.device] {
					_, err = dataset.Get(f.t.Context(), written.key)
				}
				if err != nil && expected != "" {
					return fmt.Sprintf("%s reads %s in %+v: %v", device, written.key, held[name], err)
				}
			}
		}
	}
	return ""
}

func (f *churnFleet) waitUntilSettled() {
	difference := f.findDifference()
	for deadline := time.Now().Add(testTimeout); difference != "" && time.Now().Before(deadline); difference = f.findDifference() {
		time.Sleep(100 * time.Millisecond)
	}
	if difference != "" || len(f.keys) < len(f.names) {
		f.t.Errorf("%d datasets have writes; %s", len(f.keys), difference)
		for device, node := range f.nodes {
			for _, dataset := range node.ListDatasets() {
				f.t.Log(device, dataset.Name, dataset.Access, dataset.Status.MergedBlocks, dataset.Status.UnconfirmedBlocks, dataset.Status.Health)
			}
		}
	}
}

func TestChangesOfGrantsAndRelaysLoseNoWrite(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			f := &churnFleet{
				testFleet: newDatasetFleet(t), random: rand.New(rand.NewPCG(seed, 1)),
				relays: []string{"relay-1", "relay-2", "relay-3"}, tablets: []string{"tablet-1", "tablet-2", "tablet-3"}, names: []string{"north", "south", dagkv.DefaultDataset},
				geneses: map[string]dagkv.BlockID{}, grants: map[string][]string{}, relaysOfDatasets: map[string][]string{},
				nodes: map[string]*dagkv.Node{}, keys: map[string][]writtenKey{}, wipeCounts: map[string]int{},
			}
			f.configure = func(options *dagkv.Options) {
				if options.DisableDiscovery = false; f.seedAddress != "" {
					options.Peers = []string{f.seedAddress}
				}
			}
			devices := slices.Concat(f.relays, f.tablets)
			for _, device := range devices {
				f.start(device)
				f.seedAddress = f.nodes[f.relays[0]].Address()
				requireNoError(t, f.nodes[device].WaitUntilReady(newTestContext(t)))
			}
			for _, name := range f.names {
				var err error
				f.geneses[name], err = f.nodes[f.relays[0]].CreateDataset(name)
				requireNoError(t, err)
				f.changeRelays(name, f.relays[0], f.choose(f.relays))
			}
			var writer sync.WaitGroup
			stop := make(chan struct{})
			writer.Go(func() {
				for round := 0; ; round++ {
					select {
					case <-stop:
						return
					case <-time.After(20 * time.Millisecond):
						f.writeEverywhere(round)
					}
				}
			})
			stopWriter := sync.OnceFunc(func() {
				close(stop)
				writer.Wait()
			})
			defer stopWriter()
			for range 60 {
				f.applyRandomChange()
				time.Sleep(time.Duration(f.random.IntN(400)) * time.Millisecond)
			}
			stopWriter()
			for _, node := range f.nodes {
				requireNoError(t, node.SetSyncMode(dagkv.SyncFull))
			}
			f.waitUntilSettled()
		})
	}
}
