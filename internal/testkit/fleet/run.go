// Package fleet runs a scenario on real dagkv processes and records what their clients see.
//
// On several machines, each runs the same scenario for its own share of the
// nodes. The machines exchange nothing but the nodes' traffic: they agree
// through the scenario's seed and a common start time.
package fleet

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/norvane/dagkv/internal/testkit/fleet/network"
	"github.com/norvane/dagkv/internal/testkit/fleet/record"
	"github.com/norvane/dagkv/internal/testkit/fleet/scenario"
	"github.com/norvane/dagkv/internal/testkit/nodeprocess"
	"github.com/norvane/dagkv/internal/testkit/packetlink"
)

const (
	// DefaultBasePort leaves room for scenario.MaxNodes below the ephemeral ports.
	DefaultBasePort = 10000
	portsPerNode    = 3
	// startTimeout bounds the time until every node of a new fleet is ready.
	startTimeout  = 5 * time.Minute
	flushInterval = 100 * time.Millisecond
)

// Options configures Run.
type Options struct {
	Scenario *scenario.Scenario
	// Binary is the dagkv executable.
	Binary string
	// ReleasedBinary is the executable of an earlier release, for a scenario with an upgrade step.
	ReleasedBinary string
	// PreparedDirectory was filled by Prepare.
	PreparedDirectory string
	// DataDirectory receives the nodes' data directories.
	DataDirectory string
	// RecordDirectory receives the record and the nodes' logs. It must survive a power loss that DataDirectory suffers.
	RecordDirectory string
	// Machines lists each machine's host name or address. Empty means this machine alone.
	Machines     []string
	MachineIndex int
	// StartTime is when the first step runs. With it, a second Run on the same directories
	// resumes an interrupted one. Without it, the steps begin once the nodes are ready.
	StartTime time.Time
	BasePort  int
	Logger    *slog.Logger
}

// GetInitialBinary returns the executable that creates the dataset, and that each node runs until its upgrade step.
func (o *Options) GetInitialBinary() string {
	if o.Scenario.HasUpgrade() {
		return o.ReleasedBinary
	}
	return o.Binary
}

type runner struct {
	Options
	manifest manifest
	recorder *record.Writer
	network  *network.Network
	// credentialsDirectory holds the CA of this run and the credentials of the local nodes.
	credentialsDirectory string
	// nodes holds the nodes of this machine, and nodeByIndex also has nil for the others.
	nodes, nodeByIndex []*node
	// segmentIndex counts the earlier, interrupted runs that this one resumes.
	segmentIndex int
	resumeTime   time.Time
	// observers tracks the goroutines that run until runContext ends.
	runContext context.Context
	observers  sync.WaitGroup
	load       *load
	faults     faultTable
	// replacementMutex is held while a disk is replaced; see replaceDisk.
	replacementMutex sync.RWMutex
	// samplingMutex is read-locked for each periodic sample, and locked from the last samples on.
	samplingMutex sync.RWMutex

	mutex sync.Mutex
	phase string
	// blockByWrite maps the names of write and import steps to their blocks.
	blockByWrite map[string]string
	// markerByWrite has random bytes of the value of each write step with random_bytes.
	markerByWrite map[string][]byte
}

// Run runs this machine's share of a scenario. What the nodes did wrong goes into the
// record, for the checker; the returned error means that the harness itself failed.
func Run(ctx context.Context, options Options) (err error) {
	r := &runner{Options: options, phase: "start", blockByWrite: map[string]string{}, markerByWrite: map[string][]byte{}}
	if err := network.CheckSupport(); err != nil {
		return err
	}
	if r.manifest, err = readManifest(r.PreparedDirectory); err != nil {
		return fmt.Errorf("read the prepared directory: %w", err)
	}
	var interruptionTime record.Time
	if r.segmentIndex, interruptionTime = record.FindSegments(r.RecordDirectory); r.segmentIndex > 0 {
		if r.StartTime.IsZero() {
			return fmt.Errorf("%s already holds a record; resuming it needs the start time", r.RecordDirectory)
		}
		r.resumeTime = time.Now()
	}
	if r.credentialsDirectory, err = os.MkdirTemp("", "fleettest-credentials-"); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, os.RemoveAll(r.credentialsDirectory)) }()
	if err := r.createNodes(); err != nil {
		return err
	}
	defer r.network.Close()
	if err := enrollLocalNodes(r.Options, r.credentialsDirectory); err != nil {
		return fmt.Errorf("create the credentials of this run: %w", err)
	}
	if entries, _ := os.ReadDir(r.DataDirectory); len(entries) > 0 && r.segmentIndex == 0 {
		return fmt.Errorf("data directory %s is not empty, and %s holds no record to resume", r.DataDirectory, r.RecordDirectory)
	}
	unmount, err := r.mountDisks(ctx)
	defer func() { err = errors.Join(err, unmount()) }()
	if err != nil {
		return err
	}
	if err := r.createDisks(); err != nil {
		return err
	}
	if r.recorder, err = record.NewWriter(r.RecordDirectory); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.recorder.Close()) }()
	r.recordRun()

	runContext, cancel := context.WithCancel(ctx)
	r.runContext = runContext
	defer func() {
		cancel()
		r.load.stop()
		r.faults.endAll()
		forEachNode(r.nodes, (*node).kill)
		r.observers.Wait()
	}()
	r.load = newLoad(r)
	r.observers.Go(func() {
		for network.Sleep(runContext, flushInterval) {
			_ = r.recorder.Flush() // Close returns the same error.
		}
	})
	if err := r.startNodes(runContext, interruptionTime); err != nil {
		return err
	}
	if err := r.createDatasets(runContext); err != nil {
		return err
	}
	r.runSteps(runContext)
	if ctx.Err() == nil {
		r.finishRun(runContext)
	}
	return ctx.Err()
}

func (r *runner) createNodes() (err error) {
	// Alone, a run takes its own loopback address, so that concurrent runs can use the same ports.
	// Otherwise it advertises a host name, since a peer on another machine rewrites a loopback address.
	localHost, advertisedHost := "127.0.0.1", "localhost"
	needsPackets := r.Scenario.NeedsPackets()
	if needsPackets {
		if len(r.Machines) > 0 {
			return errors.New("packet-level links run on one machine, without a list of machines")
		}
		r.Machines = []string{localHost} // The run has a network namespace to itself.
	} else if len(r.Machines) == 0 {
		localHost = fmt.Sprintf("127.%d.%d.%d", 1+rand.IntN(250), rand.IntN(256), 1+rand.IntN(250))
		r.Machines, advertisedHost = []string{localHost}, localHost
	}
	if r.MachineIndex < 0 || r.MachineIndex >= len(r.Machines) || len(r.Machines) > 1 && r.StartTime.IsZero() {
		return fmt.Errorf("%d machines need a machine index below that number, not %d, and a start time", len(r.Machines), r.MachineIndex)
	}
	if len(r.Scenario.Datasets) > 0 && !r.StartTime.IsZero() {
		return errors.New("a scenario with datasets runs on one machine, without a start time")
	}
	formatAddress := func(host string, n *scenario.Node, portOffset int) string {
		return net.JoinHostPort(host, strconv.Itoa(r.BasePort+portsPerNode*n.Index+portOffset))
	}
	endpoints := make([]network.Endpoint, len(r.Scenario.Nodes))
	for index, n := range r.Scenario.Nodes {
		machine := n.FindMachine(len(r.Machines))
		endpoints[index].IsLocal = machine == r.MachineIndex
		if n.Group.Listen {
			endpoints[index].ListenAddress = formatAddress(r.Machines[machine], n, 0)
			endpoints[index].AdvertiseAddress = formatAddress(advertisedHost, n, 1)
			if needsPackets {
				if endpoints[index].AdvertiseAddress, err = packetlink.MapAddress(uint16(index), endpoints[index].ListenAddress); err != nil {
					return err
				}
			}
		}
	}
	r.nodeByIndex = make([]*node, len(endpoints))
	for index, description := range r.Scenario.Nodes {
		if endpoints[index].IsLocal {
			r.nodeByIndex[index] = newNode(r, description, endpoints, formatAddress(localHost, description, 2))
			r.nodes = append(r.nodes, r.nodeByIndex[index])
		}
	}
	if err := os.MkdirAll(filepath.Join(r.RecordDirectory, logDirectoryName), 0o750); err != nil {
		return err
	}
	start := network.Start
	if needsPackets {
		start = network.StartPackets
	}
	r.network, err = start(endpoints, r.Scenario.Seed)
	return err
}

// createDisks runs before the record exists, so an interruption in it leads to a fresh start.
func (r *runner) createDisks() error {
	if r.segmentIndex > 0 {
		return nil
	}
	// Hard links need a copy on the file system of the data directories.
	seedDirectory := filepath.Join(r.DataDirectory, seedDirectoryName)
	if err := nodeprocess.CloneDirectory(filepath.Join(r.PreparedDirectory, seedDirectoryName), seedDirectory, false); err != nil {
		return err
	}
	var workers errgroup.Group
	workers.SetLimit(runtime.GOMAXPROCS(0))
	for _, n := range r.nodes {
		if !n.Group.EmptyDisk {
			workers.Go(func() error {
				return nodeprocess.CloneDirectory(seedDirectory, n.process.Config.DataDirectory, n.Group.DiskMB == 0)
			})
		}
	}
	return workers.Wait()
}

func (r *runner) recordRun() {
	run := &record.Run{
		Scenario: r.Scenario.Name, MachineIndex: r.MachineIndex, MachineCount: len(r.Machines),
		SeedKeys: r.manifest.KeyCount, SeedBlocks: r.manifest.BlockCount, Datasets: r.Scenario.ListDatasetNames(),
		HasNoRelay: !slices.ContainsFunc(r.Scenario.Groups, func(group *scenario.Group) bool { return group.Role == "relay" }),
	}
	for _, n := range r.nodes {
		run.Nodes = append(run.Nodes, record.Node{Name: n.Name, Group: n.Group.Name, MaxCopies: n.Group.MaxCopies, IsLossy: r.Scenario.IsLossy(n.Node)})
	}
	r.recorder.Append(record.Event{Kind: record.KindRun, Run: run})
	if r.segmentIndex > 0 {
		return
	}
	for _, n := range listReplicas(r.nodes) {
		event := record.Event{Kind: record.KindDisk}
		if !n.Group.EmptyDisk && n.dataset == "" {
			event.Count = r.manifest.BlockCount
		}
		n.appendEvent(event)
	}
	r.recorder.Append(record.Event{Kind: record.KindPhase, Name: r.phase})
}

// startNodes starts the nodes in order, so that relays listen before their tablets dial.
func (r *runner) startNodes(ctx context.Context, interruptionTime record.Time) error {
	r.Logger.Info("starting nodes", "node_count", len(r.nodes), "is_resumed", r.segmentIndex > 0)
	var starts errgroup.Group
	starts.SetLimit(runtime.GOMAXPROCS(0))
	for _, n := range r.nodes {
		r.network.GetLink(n.Index).Configure(n.Group.Link)
		for _, replica := range n.replicas {
			r.observers.Go(func() { replica.watchChanges(ctx) })
			r.observers.Go(func() { replica.sampleStatusPeriodically(ctx) })
		}
		if n.Group.Stopped {
			r.injectProcessFault(ctx, n, string(scenario.Stop), time.Time{}, func() error { return nil })
			continue
		}
		starts.Go(func() error {
			err := n.start(ctx)
			if r.segmentIndex > 0 {
				r.recorder.Append(record.Event{Kind: record.KindFault, Node: n.Name, Name: "machine failure", Start: interruptionTime})
			}
			return err
		})
	}
	if err := starts.Wait(); err != nil || !r.StartTime.IsZero() {
		return err
	}
	return waitUntil(ctx, startTimeout, "every node is ready", func() bool {
		for _, n := range r.nodes {
			if !n.Group.Stopped && !n.isReady.Load() {
				return false
			}
		}
		return true
	})
}

// recordFailure records err, if any, as a failure of the run. It ignores errors once ctx has ended, since cancellation causes them.
func (r *runner) recordFailure(ctx context.Context, nodeName string, err error) {
	if err != nil && ctx.Err() == nil {
		r.Logger.Error("failure", "node", nodeName, "error", err)
		r.recorder.Append(record.Event{Kind: record.KindFailure, Node: nodeName, Message: err.Error()})
	}
}

func (r *runner) getPhase() string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.phase
}

// forEachNode visits all nodes concurrently and waits.
func forEachNode[Node any](nodes []Node, visit func(Node)) {
	var visits sync.WaitGroup
	for _, n := range nodes {
		visits.Go(func() { visit(n) })
	}
	visits.Wait()
}

const (
	minPollInterval = 10 * time.Millisecond
	maxPollInterval = 250 * time.Millisecond
)

// waitUntil polls isMet, at intervals of about 2% of the elapsed time and at least twice the cost of a poll.
func waitUntil(ctx context.Context, timeout time.Duration, condition string, isMet func() bool) error {
	for start := time.Now(); ; {
		pollStart := time.Now()
		if isMet() {
			return nil
		}
		if pollStart.Sub(start) > timeout {
			return fmt.Errorf("timeout after %s while waiting until %s", timeout, condition)
		}
		interval := min(max(minPollInterval, time.Since(start)/50, 2*time.Since(pollStart)), maxPollInterval)
		if !network.Sleep(ctx, interval) {
			return ctx.Err()
		}
	}
}
