package fleet

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/norvane/dagkv/internal/testkit/fleet/network"
	"github.com/norvane/dagkv/internal/testkit/fleet/record"
	"github.com/norvane/dagkv/internal/testkit/fleet/scenario"
	"github.com/norvane/dagkv/internal/workload"
)

const (
	// defaultKeyCount is the key space of a scenario without an initial dataset.
	defaultKeyCount = 100_000
	// One write in contendedWriteRatio goes to one of contendedKeyCount keys, as a put, a delete or a batch.
	contendedWriteRatio = 10
	contendedKeyCount   = 24
	// maxRequestsInFlight bounds the load's goroutines when nodes hang. Beyond it the load falls below its rate.
	maxRequestsInFlight = 4096
	// maxNodeChoices bounds the random search for a node that is up.
	maxNodeChoices = 20
)

// operation is one key of a write. A nil document deletes the key.
type operation struct {
	key      string
	document []byte
}

// savedWrite is an acknowledged write, with its write ID and its first key.
type savedWrite struct {
	writeResponse
	id, key, dataset string
}

// loadRates are per second. Traces count towards writes, and edits and deletes do not.
type loadRates struct {
	writes, traces, reads, edits, deletes float64
}

// load sends requests at Poisson arrival times, whether or not earlier ones have been answered.
type load struct {
	runner       *runner
	writeCounter atomic.Uint64
	slots        chan struct{}
	requests     sync.WaitGroup

	// controlMutex serializes changes of the rates.
	controlMutex sync.Mutex
	stopArrivals context.CancelFunc
	arrivalLoops sync.WaitGroup

	// mutex guards the generators, edits and deletes.
	mutex     sync.Mutex
	random    *rand.Rand
	generator *workload.Generator
	// edits holds the acknowledged edits, oldest first.
	edits []savedWrite
	// deletes holds the acknowledged deletes of createAndDeleteKey.
	deletes []savedWrite
}

func newLoad(r *runner) *load {
	seed := r.Scenario.Seed + uint64(r.MachineIndex)<<32 + uint64(r.segmentIndex)<<48
	return &load{
		runner:       r,
		slots:        make(chan struct{}, maxRequestsInFlight),
		stopArrivals: func() {},
		random:       rand.New(rand.NewPCG(seed, 1)),
		generator:    newGenerator(r.Scenario, seed, r.countLoadKeys(), 1),
	}
}

// newGenerator starts each order at firstRevision, if the scenario has that workload. The initial dataset has revision 0.
func newGenerator(s *scenario.Scenario, seed uint64, keyCount, firstRevision int) *workload.Generator {
	generator := workload.NewGenerator(seed, keyCount)
	if s.Workload == scenario.Orders {
		generator.EditOrders(firstRevision)
	}
	return generator
}

func (r *runner) countLoadKeys() int {
	if r.Scenario.DatasetKeys > 0 {
		return r.Scenario.DatasetKeys
	}
	return defaultKeyCount
}

func (n *node) isSeeded(key string) bool {
	return n.dataset == "" && n.runner.Scenario.DatasetKeys > 0 && strings.HasPrefix(key, workload.KeyPrefix)
}

// setRates replaces this machine's load. Reads go to every node, and all requests to every dataset, whether granted or not.
func (l *load) setRates(ctx context.Context, writers []*node, rates loadRates) {
	l.controlMutex.Lock()
	defer l.controlMutex.Unlock()
	l.stopArrivals()
	l.arrivalLoops.Wait()
	arrivalContext, cancel := context.WithCancel(ctx)
	l.stopArrivals = cancel
	for _, n := range l.runner.nodes {
		n.hasLoad.Store(rates.writes > 0 && slices.Contains(writers, n))
		n.hasEdits.Store(rates.edits > 0 && slices.Contains(writers, n))
	}
	writers, rates.traces = listReplicas(writers), min(rates.traces, rates.writes/2)
	l.startArrivals(arrivalContext, writers, rates.writes-rates.traces, func(n *node) {
		_, _ = l.sendWrite(ctx, n, l.generateOperations(rates.deletes == 0), writeOptions{}) // The record has the outcome.
	})
	l.startArrivals(arrivalContext, writers, rates.traces, func(n *node) { l.sendTrace(ctx, n) })
	l.startArrivals(arrivalContext, writers, rates.edits, func(n *node) { l.sendEdit(ctx, n) })
	l.startArrivals(arrivalContext, writers, rates.deletes, func(n *node) { l.createAndDeleteKey(ctx, arrivalContext, n) })
	l.startArrivals(arrivalContext, listReplicas(l.runner.nodes), rates.reads, func(n *node) {
		if key := l.chooseReadKey(); key != "" {
			_, _ = n.get(ctx, key)
		} else {
			_, _ = n.scan(ctx, record.KindScan, record.ContendedPrefix)
		}
	})
}

// stop ends the load and waits for its requests.
func (l *load) stop() {
	l.setRates(context.Background(), nil, loadRates{})
	l.requests.Wait()
}

func (l *load) startArrivals(ctx context.Context, nodes []*node, perSecond float64, send func(*node)) {
	if perSecond <= 0 || len(nodes) == 0 {
		return
	}
	l.mutex.Lock()
	random := rand.New(rand.NewPCG(l.random.Uint64(), 0))
	l.mutex.Unlock()
	l.arrivalLoops.Go(func() {
		for next := time.Now(); ; {
			next = next.Add(time.Duration(random.ExpFloat64() / perSecond * float64(time.Second)))
			if !network.Sleep(ctx, time.Until(next)) {
				return
			}
			n := nodes[random.IntN(len(nodes))]
			for choice := 1; choice < maxNodeChoices && !n.isUp.Load(); choice++ {
				n = nodes[random.IntN(len(nodes))]
			}
			if !n.isUp.Load() {
				continue
			}
			select {
			case l.slots <- struct{}{}:
				l.requests.Go(func() {
					send(n)
					<-l.slots
				})
			default:
			}
		}
	})
}

func formatContendedKey(index int) string {
	return fmt.Sprintf("%s%02d", record.ContendedPrefix, index%contendedKeyCount)
}

func (l *load) generateWriteID() string {
	return fmt.Sprintf("w%d.%d.%d", l.runner.MachineIndex, l.runner.segmentIndex, l.writeCounter.Add(1))
}

func (l *load) generateDocument() []byte {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.generator.GenerateValue(l.generator.ChooseKeyIndex())
}

func (l *load) generateOperations(mayDelete bool) []operation {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.random.IntN(contendedWriteRatio) != 0 {
		key, document := l.generator.GenerateWrite()
		return []operation{{key, document}}
	}
	// Half of these writes are batches, of two or three keys.
	operations := make([]operation, max(1, l.random.IntN(4)))
	firstIndex := l.random.IntN(contendedKeyCount)
	for index := range operations {
		operations[index].key = formatContendedKey(firstIndex + index)
		if l.random.IntN(5) != 0 || !mayDelete {
			operations[index].document = []byte(`{"contended":true}`)
		}
	}
	return operations
}

// chooseReadKey returns a contended key, a work order, or no key for a scan.
func (l *load) chooseReadKey() string {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	switch l.random.IntN(5) {
	case 0:
		return ""
	case 1, 2:
		return formatContendedKey(l.random.IntN(contendedKeyCount))
	default:
		return workload.FormatKey(l.generator.ChooseKeyIndex())
	}
}

func (l *load) generateTrace() []operation {
	return []operation{{record.TracePrefix + l.generateWriteID(), l.generateDocument()}}
}

func (l *load) sendTrace(ctx context.Context, n *node) {
	_, _ = l.sendWrite(ctx, n, l.generateTrace(), writeOptions{})
}

// sendWrite records the write before sending it, so that the record explains every value even after a crash.
func (l *load) sendWrite(ctx context.Context, n *node, operations []operation, options writeOptions) (savedWrite, error) {
	if !n.writeGate.TryRLock() {
		return savedWrite{}, fmt.Errorf("the disk of %s is being replaced", n.Name)
	}
	defer n.writeGate.RUnlock()
	return l.sendWriteLocked(ctx, n, operations, options)
}

// sendWriteLocked requires that the caller holds n.writeGate.
func (l *load) sendWriteLocked(ctx context.Context, n *node, operations []operation, options writeOptions) (savedWrite, error) {
	recorder := l.runner.recorder
	event := record.Event{Kind: record.KindWrite, Name: l.generateWriteID(), Version: options.ifVersion}
	request := make([]wireRecord, len(operations))
	for index, op := range operations {
		request[index] = wireRecord{Key: op.key, Delete: true}
		if op.document != nil {
			request[index] = newPut(op.key, record.EncodeValue(op.key, event.Name, op.document))
		}
		event.Operations = append(event.Operations, record.Operation{Key: op.key, Delete: op.document == nil, Seeded: n.isSeeded(op.key)})
	}
	n.appendEvent(event)
	if err := recorder.Flush(); err != nil {
		return savedWrite{}, err
	}
	ctx, cancel := context.WithTimeoutCause(ctx, requestTimeout, errRequestTimeout)
	defer cancel()
	start := record.Now()
	response, err := n.api.write(ctx, request, options)
	result := record.Event{Kind: record.KindWriteResult, Name: event.Name, Outcome: classifyWrite(err), Version: response.Version}
	result.Versions = response.Versions
	result.IsOnRelay = response.isOnRelay && n.Group.Role != "relay"
	result.IsConditionFailed = options.ifVersion != "" && getStatusCode(err) == http.StatusPreconditionFailed
	if err != nil {
		result.Message = err.Error()
	} else {
		n.lastWrittenKey.Store(&operations[0].key)
	}
	n.appendEvent(result)
	// The last acknowledgements before a power loss are the ones that a missing fsync would lose.
	_ = recorder.Flush()
	if !result.IsConditionFailed {
		n.checkResponse(ctx, start, err)
	}
	return savedWrite{response, event.Name, operations[0].key, n.dataset}, err
}
