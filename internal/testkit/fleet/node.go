package fleet

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/norvane/dagkv/internal/testkit/fleet/network"
	"github.com/norvane/dagkv/internal/testkit/fleet/record"
	"github.com/norvane/dagkv/internal/testkit/fleet/scenario"
	"github.com/norvane/dagkv/internal/testkit/nodeprocess"
)

const (
	logDirectoryName = "logs"
	// requestTimeout bounds every request except imports, final scans and watches.
	requestTimeout = 30 * time.Second
)

var errRequestTimeout = fmt.Errorf("no response within %s", requestTimeout)

// device is a process of this machine, with its disk.
type device struct {
	*scenario.Node
	runner  *runner
	process *nodeprocess.Node
	// replicas has a node for each dataset of the scenario, whether granted or not. The first is the default dataset.
	replicas []*node

	// isUp is set while the process answers.
	isUp atomic.Bool
	// hasLoad is set while the load writes to the node, and hasEdits while it sends edits.
	hasLoad, hasEdits atomic.Bool
	// isDamaged is set once the harness has corrupted a file of the node.
	isDamaged atomic.Bool
	// resumeTime is the record.Time at which the last pause ended.
	resumeTime atomic.Int64
	// expectedExit is the process that the harness last ended.
	expectedExit atomic.Pointer[nodeprocess.Process]
	// withheld is set again after each restart.
	withheld atomic.Pointer[faultsRequest]
	// writeGate is held shared by each write, and exclusively while the disk is replaced.
	writeGate sync.RWMutex

	// sampleMutex keeps a status sample from being attributed to the next process or disk.
	sampleMutex  sync.Mutex
	processStart record.Time
	// isNewDisk is set until the first start on a data directory.
	isNewDisk bool
}

// node is one dataset of a device. Faults and steps take that of the default dataset.
type node struct {
	*device
	// dataset is empty for the default one.
	dataset string
	api     *apiClient
	watcher watcher
	access  accessState

	// isReady is set once the process has served data.
	isReady atomic.Bool
	// serving is nil until the process has served data.
	serving atomic.Pointer[servingProcess]
	// lastWrittenKey is read back after each restart.
	lastWrittenKey atomic.Pointer[string]
	// backupBlocks is a lower bound on the merged blocks in the backup.
	backupBlocks uint64

	// sampleMutex guards lastSample and rebuildCount, the running process's index_rebuilds.
	lastSample   record.Status
	rebuildCount uint64
}

type servingProcess struct {
	process *nodeprocess.Process
	since   record.Time
}

func newNode(r *runner, description *scenario.Node, endpoints []network.Endpoint, apiAddress string) *node {
	group := description.Group
	config := nodeprocess.Config{
		Binary:           r.GetInitialBinary(),
		DataDirectory:    filepath.Join(r.DataDirectory, description.Name),
		CredentialsFile:  getCredentialsFile(r.credentialsDirectory, description.Name),
		ListenAddress:    endpoints[description.Index].ListenAddress,
		AdvertiseAddress: endpoints[description.Index].AdvertiseAddress,
		APIAddress:       apiAddress,
		DisableDiscovery: r.Scenario.DisableDiscovery,
		FaultInjection:   true,
		Token:            cmp.Or(os.Getenv("DAGKV_TOKEN"), rand.Text()),
		Environment:      []string{fmt.Sprintf("GOMAXPROCS=%d", group.Cores)},
		LogFile:          filepath.Join(r.RecordDirectory, logDirectoryName, description.Name+".log"),
		Limits:           nodeprocess.Limits{MemoryBytes: group.MemoryMB * 1e6},
	}
	if group.DiskMB > 0 {
		config.DataDirectory = filepath.Join(config.DataDirectory, "data")
	}
	for _, peer := range description.Peers {
		config.Peers = append(config.Peers, endpoints[peer.Index].AdvertiseAddress)
	}
	// NewNode would give a tablet a listener.
	d := &device{Node: description, runner: r, process: &nodeprocess.Node{Config: config}, isNewDisk: r.segmentIndex == 0}
	for _, dataset := range append([]string{""}, r.Scenario.ListDatasetNames()...) {
		replica := &node{device: d, dataset: dataset, api: newAPIClient(config)}
		replica.api.dataset, d.replicas = dataset, append(d.replicas, replica)
	}
	d.replicas[0].access.isGranted.Store(true)
	return d.replicas[0]
}

// appendEvent records event for the device and the dataset of n.
func (n *node) appendEvent(event record.Event) {
	event.Node, event.Dataset = n.Name, n.dataset
	n.runner.recorder.Append(event)
}

// start starts the process and waits until its API answers. Readiness is awaited in the background.
func (n *node) start(ctx context.Context) error {
	if ctx.Err() != nil {
		return ctx.Err()
	}
	n.sampleMutex.Lock()
	measurement := "restart to ready"
	n.process.Config.ExtraArguments = n.Group.Arguments
	if n.isNewDisk {
		measurement = "start on an empty or copied disk to ready"
	}
	if n.Index == 0 && n.isNewDisk && n.processStart == 0 {
		// Every copy of the seed is recovering. The first one is known to be current.
		n.process.Config.ExtraArguments = append(slices.Clone(n.Group.Arguments), "--force-ready")
	}
	if n.isDamaged.Load() && !n.isNewDisk {
		// Any later start may be the one that finds the damage, and rebuilds the store.
		n.runner.recorder.Append(record.Event{Kind: record.KindDisk, Node: n.Name})
	}
	startTime := record.Now()
	n.processStart, n.isNewDisk = startTime, false
	for _, replica := range n.replicas {
		replica.rebuildCount = 0
	}
	err := n.runner.network.StartProcess(n.Index, func() (int, error) {
		if err := n.process.Start(); err != nil {
			return 0, err
		}
		return n.process.Process().PID(), nil
	})
	n.sampleMutex.Unlock()
	if err != nil {
		return err
	}
	process := n.process.Process()
	n.runner.observers.Go(func() { n.reportUnexpectedExit(ctx, process) })
	healthContext, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	if err := n.process.WaitUntilHealthy(healthContext); err != nil {
		return err
	}
	if withheld := n.withheld.Load(); withheld != nil {
		if err := n.api.setFaults(ctx, withheld); err != nil {
			return err
		}
	}
	n.isUp.Store(true)
	for _, replica := range n.replicas {
		n.runner.observers.Go(func() { replica.readWhenReady(ctx, process, measurement, startTime) })
	}
	return nil
}

func (n *node) reportUnexpectedExit(ctx context.Context, process *nodeprocess.Process) {
	<-process.Exited()
	if n.expectedExit.Load() != process {
		n.markDown()
		n.runner.recordFailure(ctx, n.Name, errors.Join(errors.New("the process exited by itself"), n.process.CheckRunning()))
	}
}

// readWhenReady scans until process serves data. Its first answer is therefore recorded, and reveals a stale disk.
func (n *node) readWhenReady(ctx context.Context, process *nodeprocess.Process, measurement string, startTime record.Time) {
	const noTimeout = 24 * time.Hour
	isServed := false
	_ = waitUntil(ctx, noTimeout, "the node is ready", func() bool {
		if !process.IsRunning() {
			return true
		}
		_, err := n.scan(ctx, record.KindScan, record.ContendedPrefix)
		isServed = err == nil && n.process.Process() == process
		return isServed
	})
	if !isServed {
		return
	}
	if n.dataset == "" {
		n.appendEvent(record.Event{Kind: record.KindDuration, Name: measurement, Start: startTime})
	}
	n.serving.Store(&servingProcess{process, record.Now()})
	n.isReady.Store(true)
	if key := n.lastWrittenKey.Load(); key != nil {
		_, _ = n.get(ctx, *key)
	}
}

func (n *node) markDown() {
	n.isUp.Store(false)
	for _, replica := range n.replicas {
		replica.isReady.Store(false)
		replica.serving.Store(nil)
		replica.api.transport.CloseIdleConnections()
	}
}

func (n *node) kill() {
	n.expectedExit.Store(n.process.Process())
	n.process.Kill()
	n.markDown()
}

func (n *node) stop() error {
	n.expectedExit.Store(n.process.Process())
	n.markDown()
	return n.process.Stop()
}

// recordState records a scan and a status sample before a fault. They are the lower bound for reads after it.
func (n *node) recordState(ctx context.Context) {
	for _, replica := range n.replicas {
		_, _ = replica.scan(ctx, record.KindScan, record.ContendedPrefix) // A node that is not ready refuses.
		_, _ = replica.sampleStatus(ctx, true)
	}
}

// sampleStatus fetches the status. It is recorded if mustRecord is set, or if the heads, the state,
// the source or a snapshot download have changed.
func (n *node) sampleStatus(ctx context.Context, mustRecord bool) (statusResponse, error) {
	if !n.isUp.Load() {
		return statusResponse{}, errors.New("the node is down")
	}
	requestContext, cancel := context.WithTimeoutCause(ctx, requestTimeout, errRequestTimeout)
	defer cancel()
	n.sampleMutex.Lock()
	defer n.sampleMutex.Unlock()
	status, err := n.api.getStatus(requestContext)
	if hasErrorCode(err, codeUnknownDataset) {
		n.recordErasure()
	}
	if err == nil && n.recordRebuild(status) {
		mustRecord = true
	}
	mustRecord = mustRecord || status.findSource() != n.lastSample.Source
	if err != nil || !mustRecord && status.HeadsDigest == n.lastSample.HeadsDigest && status.State == n.lastSample.State && status.SnapshotBytes == n.lastSample.SnapshotBytes {
		return status, err
	}
	usage, err := n.process.Process().ReadUsage()
	if err != nil || usage.PeakRSSBytes == 0 {
		// The process has just exited, and its counters still count.
		usage = nodeprocess.Usage{}
		if n.lastSample.ProcessStart == n.processStart {
			usage.CPUTime = n.lastSample.CPUTime
		}
	}
	sample := record.Status{
		ProcessStart: n.processStart, State: status.State, HeadsDigest: status.HeadsDigest, IsInstalling: status.SnapshotInstalling,
		MergedBlocks: status.MergedBlocks, StagedBlocks: status.StagedBlocks, MissingBlocks: status.MissingBlocks,
		PrunedBlocks: status.PrunedBlocks, SnapshotBytes: status.SnapshotBytes, BlocksSkipped: status.Counters.BlocksSkipped,
		StagedBlocksSkipped: status.Counters.StagedBlocksSkipped,
		BlocksReceived:      status.Counters.BlocksReceived, BlocksDuplicate: status.Counters.BlocksDuplicate,
		BlocksMerged: status.Counters.BlocksMerged, WalksStarted: status.Counters.WalksStarted,
		BytesReceived: status.Counters.BytesReceived, BytesSent: status.Counters.BytesSent,
		SourceChanges: status.Counters.SourceChanges, IsRoot: status.isRoot(),
		IsRelay: n.Group.Role == "relay", Source: status.findSource(), CPUTime: usage.CPUTime, PeakRSSBytes: uint64(usage.PeakRSSBytes),
	}
	n.lastSample = sample
	n.appendEvent(record.Event{Kind: record.KindStatus, Name: n.runner.getPhase(), Status: &sample})
	return status, nil
}

func (n *node) sampleStatusPeriodically(ctx context.Context) {
	interval := n.runner.Scenario.StatusInterval
	offset := interval * time.Duration(n.Index) / time.Duration(len(n.runner.Scenario.Nodes))
	for delay := offset; network.Sleep(ctx, delay); delay = interval {
		if n.runner.samplingMutex.TryRLock() {
			_, _ = n.sampleStatus(ctx, true) // A node that is down has no sample.
			n.runner.samplingMutex.RUnlock()
		}
	}
}

// waitForStatus polls until isMet accepts a status, and describes the last one in its error.
func (n *node) waitForStatus(ctx context.Context, timeout time.Duration, condition string, isMet func(statusResponse) bool) error {
	var last statusResponse
	err := waitUntil(ctx, timeout, condition, func() bool {
		status, err := n.sampleStatus(ctx, false)
		if err == nil {
			last = status
		}
		return err == nil && isMet(status)
	})
	if err != nil {
		return fmt.Errorf("%w; last status: %+v", err, last)
	}
	return nil
}

// get records one read.
func (n *node) get(ctx context.Context, key string) (record.Entry, error) {
	return n.getAfter(ctx, savedWrite{key: key})
}

// getAfter records one read of the key of w, with the block of w as the after parameter.
func (n *node) getAfter(ctx context.Context, w savedWrite) (record.Entry, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, requestTimeout, errRequestTimeout)
	defer cancel()
	start := record.Now()
	entry, err := n.api.get(ctx, w.key, w.Block)
	if err == nil {
		entry.Seeded = n.isSeeded(w.key)
		n.appendEvent(record.Event{Kind: record.KindGet, Start: start, Name: w.id, Entries: []record.Entry{entry}})
	}
	if w.Block == "" || getStatusCode(err) != http.StatusGatewayTimeout {
		n.checkResponse(ctx, start, err)
	}
	return entry, err
}

// scan records one scan as an event of the given kind.
func (n *node) scan(ctx context.Context, kind record.Kind, prefix string) ([]record.Entry, error) {
	ctx, cancel := context.WithTimeoutCause(ctx, requestTimeout, errRequestTimeout)
	defer cancel()
	event := record.Event{Kind: kind, Start: record.Now(), Prefix: prefix}
	err := n.api.listRecords(ctx, "/v1/kv", prefix, func(line wireRecord) { event.Entries = append(event.Entries, line.convertToEntry()) })
	if err == nil {
		n.appendEvent(event)
	}
	n.checkResponse(ctx, event.Start, err)
	return event.Entries, err
}

// checkResponse records an error response, a timeout or a closed connection that no injected fault explains.
func (n *node) checkResponse(ctx context.Context, start record.Time, err error) {
	if n.acceptRefusal(start, err) {
		return
	}
	if errors.Is(err, errRequestTimeout) && n.isUp.Load() && record.Now().Sub(record.Time(n.resumeTime.Load())) > requestTimeout {
		n.runner.recordFailure(context.WithoutCancel(ctx), n.Name, err)
	}
	if statusCode := getStatusCode(err); statusCode != 0 && statusCode != http.StatusServiceUnavailable && !n.isDamageResponse(err) && !n.isFullDiskResponse(err) {
		n.runner.recordFailure(ctx, n.Name, err)
	}
	// A panic in a handler only closes the connection. A 503 shows a recovery that falls between two status samples.
	isClosed := errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF)
	if (isClosed || getStatusCode(err) == http.StatusServiceUnavailable) && n.hasServedSince(start) && !n.isDamaged.Load() {
		n.runner.recordFailure(ctx, n.Name, fmt.Errorf("a node that was serving did not answer: %w", err))
	}
}

// hasServedSince reports whether the running process served data before start, and the harness has not ended it.
func (n *node) hasServedSince(start record.Time) bool {
	serving := n.serving.Load()
	return serving != nil && serving.since < start && serving.process != n.expectedExit.Load()
}
