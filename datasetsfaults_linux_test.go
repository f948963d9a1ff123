package dagkv_test

import (
	"bufio"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
)

const killedNodeVariable = "DAGKV_TEST_KILLED_NODE"

type killedNode struct {
	DataDirectory, CredentialsFile string
	Peers                          []string
}

// openKilledNode returns nil, except in the process that startKilledNode has started.
func openKilledNode(t *testing.T) *dagkv.Node {
	t.Helper()
	var job killedNode
	if json.Unmarshal([]byte(os.Getenv(killedNodeVariable)), &job) != nil {
		return nil
	}
	node, err := dagkv.Open(dagkv.Options{DataDirectory: job.DataDirectory, CredentialsFile: job.CredentialsFile, Peers: job.Peers, DisableDiscovery: true})
	requireNoError(t, err)
	return node
}

// startKilledNode runs the calling test in a process of its own. It returns the lines that start with "saved ", until kill has been called.
func startKilledNode(t *testing.T, job killedNode) (saved <-chan string, kill func()) {
	t.Helper()
	text, err := json.Marshal(job)
	requireNoError(t, err)
	command := exec.CommandContext(newTestContext(t), os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), killedNodeVariable+"="+string(text))
	output, err := command.StdoutPipe()
	requireNoError(t, errors.Join(err, command.Start()))
	lines := make(chan string, 1<<16)
	go func() {
		defer close(lines)
		for scanner := bufio.NewScanner(output); scanner.Scan(); {
			if line, isSaved := strings.CutPrefix(scanner.Text(), "saved "); isSaved {
				lines <- line
			} else {
				t.Errorf("the process prints %q", scanner.Text())
			}
		}
		_ = command.Wait() // It has been killed.
	}()
	return lines, func() { requireNoError(t, command.Process.Kill()) }
}

// The tablet writes to both datasets whenever it may. Each round removes and returns its grant, and kills it somewhere in between.
func TestKillsWhileLeavingLoseNoWrite(t *testing.T) {
	names := []string{dagkv.DefaultDataset, "north"}
	if node := openKilledNode(t); node != nil {
		for index := 0; ; index++ {
			key := fmt.Sprint(os.Getpid(), "-", time.Now().UnixNano())
			dataset, err := node.Dataset(names[index%2])
			if err == nil {
				_, err = dataset.Put(t.Context(), key, []byte("value"))
			}
			switch {
			case err == nil:
				fmt.Println("saved", dataset.DatasetName(), key)
			case errors.Is(err, dagkv.ErrForbidden), errors.Is(err, dagkv.ErrUnknownDataset), errors.Is(err, dagkv.ErrNotReady):
				time.Sleep(time.Millisecond)
			default:
				fmt.Println(err)
			}
		}
	}
	fleet, random := newDatasetFleet(t), rand.New(rand.NewPCG(1, 2))
	relay := fleet.openReady("relay", identity.RoleRelay)
	requireNoError(t, fleet.open("tablet", identity.RoleTablet).Close())
	job := killedNode{fleet.options["tablet"].DataDirectory, fleet.options["tablet"].CredentialsFile, []string{relay.Address()}}
	datasets := map[string]*dagkv.Node{"north": fleet.createDataset("north", relay), dagkv.DefaultDataset: fleet.createDataset(dagkv.DefaultDataset, relay)}
	var acknowledged []string
	for round := range 12 {
		fleet.addGrant(relay, "tablet", names...)
		saved, kill := startKilledNode(t, job)
		for written := map[string]int{}; min(written[names[0]], written[names[1]]) < 5; {
			line, isRunning := <-saved
			if !isRunning {
				t.Fatalf("the tablet has written only %v in round %d", written, round)
			}
			acknowledged = append(acknowledged, line)
			written[strings.Fields(line)[0]]++
		}
		fleet.addGrant(relay, "tablet", [][]string{nil, {"north:read", "default:read"}}[round%3/2]...)
		for range 1 + round%2 {
			time.Sleep(time.Duration(random.Int64N(int64(20*time.Millisecond) << random.IntN(5))))
			kill()
			for line := range saved {
				acknowledged = append(acknowledged, line)
			}
			saved, kill = startKilledNode(t, job)
		}
		kill()
		for line := range saved {
			acknowledged = append(acknowledged, line)
		}
	}
	fleet.addGrant(relay, "tablet")
	waitForDatasets(t, fleet.open("tablet", identity.RoleTablet, relay), "")
	for _, line := range acknowledged {
		name, key, _ := strings.Cut(line, " ")
		if _, err := datasets[name].Get(t.Context(), key); err != nil {
			t.Errorf("%s in %s: %v", key, name, err)
		}
	}
}

func TestKillsWhileCreatingKeepEachGenesis(t *testing.T) {
	if node := openKilledNode(t); node != nil {
		for index := 0; ; index++ {
			genesis, err := node.CreateDataset(fmt.Sprint("depot-", index))
			requireNoError(t, err)
			fmt.Println("saved", genesis)
		}
	}
	fleet, random := newDatasetFleet(t), rand.New(rand.NewPCG(3, 4))
	requireNoError(t, fleet.openReady("relay", identity.RoleRelay).Close())
	var created []string
	for range 10 {
		saved, kill := startKilledNode(t, killedNode{DataDirectory: fleet.options["relay"].DataDirectory, CredentialsFile: fleet.options["relay"].CredentialsFile})
		index, firstNewIndex := 0, len(created)
		for genesis := range saved {
			if index == len(created) {
				created = append(created, genesis)
			} else if created[index] != genesis {
				t.Errorf("depot-%d has the genesis %s, expected %s", index, genesis, created[index])
			}
			if index++; index == firstNewIndex+1 {
				time.Sleep(time.Duration(random.Int64N(int64(10 * time.Millisecond))))
				kill()
			}
		}
	}
	relay := fleet.open("relay", identity.RoleRelay)
	for index := range len(created) + 1 {
		dataset := fleet.createDataset(fmt.Sprint("depot-", index), relay)
		if status := dataset.Status(); status.State != dagkv.StateReady || index < len(created) && string(status.Dataset) != created[index] {
			t.Errorf("depot-%d has the status %+v", index, status)
		}
	}
}

func TestLeavingOnAFullDisk(t *testing.T) {
	fleet := newDatasetFleet(t)
	disk := mountSmallDisk(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	datasets := []*dagkv.Node{fleet.createDataset("north", relay), fleet.createDataset("south", relay), relay}
	fleet.configure = func(options *dagkv.Options) { options.DataDirectory = filepath.Join(disk, "data") }
	tablet := fleet.openReady("tablet", identity.RoleTablet, relay)
	fleet.addGrant(relay, "tablet", "north", "south")
	held := []*dagkv.Node{waitForDataset(t, tablet, "north"), waitForDataset(t, tablet, "south"), tablet}
	requireNoError(t, tablet.SetSyncMode(dagkv.SyncOff))
	for index, dataset := range held {
		importChain(t, dataset, "unsent/", 100)
		importChain(t, datasets[index], "later/", 2000)
	}
	fillDisk(t, filepath.Join(disk, "ballast"), 0)
	fleet.addGrant(relay, "tablet", "south:read")
	fleet.createDataset(dagkv.DefaultDataset, relay)
	requireNoError(t, tablet.SetSyncMode(dagkv.SyncFull))
	waitForDatasets(t, tablet, "south:read")
	for _, dataset := range datasets {
		if count := len(scanAll(t, dataset, dagkv.ScanOptions{Prefix: "unsent/"})); count != 100 {
			t.Errorf("the relay has %d of 100 writes in %s", count, dataset.DatasetName())
		}
	}
}

// A restored tablet has its own later write only as a staged block, since the relay withholds the parent.
func TestLeavingWaitsForStagedWrites(t *testing.T) {
	fleet := newDatasetFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	relayNorth := fleet.createDataset("north", relay)
	tablet, north := fleet.openGranted("tablet", "north", relay)
	parent := putValue(t, relayNorth, "parent", "value")
	waitForKey(t, north, "parent")
	requireNoError(t, north.WaitForRelay(newTestContext(t), putValue(t, north, "own", "value").Block))
	requireNoError(t, errors.Join(tablet.Close(), os.RemoveAll(fleet.getDatasetDirectory("tablet", "north"))))
	requireNoError(t, relayNorth.SetFaults(dagkv.Faults{Withhold: []dagkv.BlockID{parent.Block}}))
	tablet = fleet.open("tablet", identity.RoleTablet, relay)
	north, err := tablet.Dataset("north")
	requireNoError(t, err)
	waitUntil(t, "the write is staged", func() bool { return north.Status().StagedBlocks == 1 })
	fleet.addGrant(relay, "tablet")
	waitForDatasets(t, tablet, "north:leaving default:write")
	requireNoError(t, relayNorth.SetFaults(dagkv.Faults{}))
	waitForDatasets(t, tablet, "default:write")
	if status := north.Status(); status.StagedBlocks > 0 {
		t.Errorf("the dataset was erased with %d staged blocks", status.StagedBlocks)
	}
}

// The relay's fetches of the first dataset hang, so its turn does not end by itself.
func TestFirstDatasetOfAGrantDownloadsFirst(t *testing.T) {
	fleet := newDatasetFleet(t)
	relay := fleet.openReady("relay", identity.RoleRelay)
	relayFirst, relaySecond := fleet.createDataset("first", relay), fleet.createDataset("second", relay)
	tablet := fleet.open("tablet", identity.RoleTablet, relay)
	fleet.addGrant(relay, "tablet", "first", "second")
	waitForDataset(t, tablet, "first")
	second := waitForDataset(t, tablet, "second")
	requireNoError(t, tablet.SetSyncMode(dagkv.SyncOff))
	putValue(t, second, "unsent", "value")
	requireNoError(t, tablet.Close())
	requireNoError(t, relayFirst.SetFaults(dagkv.Faults{Withhold: []dagkv.BlockID{putValue(t, relayFirst, "key", "value").Block}, Stall: true}))
	importChain(t, relayFirst, "backlog/", 2000)
	importChain(t, relaySecond, "backlog/", 2000)

	start := time.Now()
	tablet = fleet.open("tablet", identity.RoleTablet, relay)
	second = waitForDataset(t, tablet, "second")
	waitForKey(t, relaySecond, "unsent")
	status := second.Status()
	// On a very slow machine the first dataset has had no peer for its grace period, or its turn has ended.
	if time.Since(start) < 2*time.Second && (status.Counters.BlocksReceived > 0 || status.Health.Code == dagkv.HealthCurrent) {
		t.Errorf("the second dataset has the status %+v during the first one's turn", status)
	}
	requireNoError(t, relayFirst.SetFaults(dagkv.Faults{}))
	waitForConvergence(t, second, relaySecond)
}
