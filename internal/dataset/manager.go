// Package dataset keeps the replicas of a node in line with its statements: it opens those that the node may
// hold, decides which of them download, and erases one that the node has left, once the relays have its writes.
//
// It saves no state of its own. Each step follows from the statements and the directories, so after a kill it just starts again.
package dataset

import (
	"cmp"
	"context"
	"log/slog"
	"maps"
	"slices"
	"sync"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/statement"
)

// Replica is an open dataset. Only SetDownloadsPaused, GetProgress and WaitUntilReady are called concurrently with other methods.
type Replica interface {
	// SetMode returns once no local write is in progress that mode forbids.
	SetMode(mode Mode)
	// SetDownloadsPaused stops or resumes the fetches, and keeps the connections.
	SetDownloadsPaused(isPaused bool)
	GetProgress() Progress
	IsReady() bool
	WaitUntilReady(ctx context.Context) error
	// GetGenesis returns the zero ID without a merged block.
	GetGenesis() block.ID
	// GetContent fails while the content is unknown, as during a rebuild.
	GetContent(ctx context.Context) (Content, error)
	// HandOver returns once two ready relays that are not leaving, or the only one, have all data. In Mode.IsLeaving the replica is then disconnected, and can gain no other.
	HandOver(ctx context.Context) error
	// Close ends all calls.
	Close()
	// CloseForErasure is Close for a dataset that the node has left. Unless it fails, nothing else uses the directory.
	CloseForErasure() error
}

// Mode says what a replica may do.
type Mode struct {
	IsConnected, IsWritable bool
	// IsLeaving downloads only what an upload needs.
	IsLeaving bool
	// IsUnlisted marks a relay that the descriptor does not name. Tablets are not told of it.
	IsUnlisted bool
}

// Content describes what an erasure would destroy.
type Content struct {
	// Genesis is zero without a merged block.
	Genesis    block.ID
	BlockCount uint64
	// HasWritten says that this device has written a block, and HasUnsentWrites that no relay has confirmed one of them by its hash.
	HasWritten, HasUnsentWrites bool
}

// Config configures a Manager. All fields are required.
type Config struct {
	Self       statement.Device
	Statements *statement.Set
	// AreStatementsSaved must not block.
	AreStatementsSaved func() bool
	// ReportDeparture signs, spreads and saves statement.Set.MakeDeparture of left.
	ReportDeparture func(left map[string]uint64) error
	Directory       Directory
	// Open opens the directory of name, and creates it if necessary. The replica starts with the zero Mode.
	Open   func(name string) (Replica, error)
	Logger *slog.Logger
}

// Held is a dataset that the node offers to its users.
type Held struct {
	Name string
	// Access is what they may do. It is at most AccessRead if IsLeaving.
	Access statement.Access
	// IsLeaving says that the node keeps the dataset only for writes that it may have to pass on.
	IsLeaving bool
	// Replica is nil if Error has prevented its opening.
	Replica Replica
	Error   error
}

// Manager runs a worker for each dataset, so that a stalled one delays no other. Its methods are safe for concurrent use.
type Manager struct {
	config Config
	ctx    context.Context
	cancel context.CancelFunc
	group  sync.WaitGroup
	// updateSignal wakes runUpdates, and turnSignal runTurns.
	updateSignal, turnSignal chan struct{}
	// openSlots limits the replicas that open at once.
	openSlots  chan struct{}
	departures departureQueue

	// mutex guards the rest, and the fields that worker marks. It is never held during I/O.
	mutex   sync.Mutex
	workers map[string]*worker
	// priorities has the index of each dataset in statement.Set.ListDatasets.
	priorities map[string]int
	// changed is closed and replaced when a worker has applied a plan.
	changed chan struct{}
}

// maxConcurrentOpens leaves slots for sound datasets beside some whose disk hangs.
const maxConcurrentOpens = 16

// New returns a manager that does nothing before Start. The default dataset is already open as defaultReplica.
func New(config Config, defaultReplica Replica) *Manager {
	m := &Manager{
		config: config, updateSignal: make(chan struct{}, 1), turnSignal: make(chan struct{}, 1),
		openSlots: make(chan struct{}, maxConcurrentOpens), changed: make(chan struct{}),
	}
	m.ctx, m.cancel = context.WithCancel(context.Background())
	m.workers = map[string]*worker{statement.DefaultDataset: m.newWorker(statement.DefaultDataset, defaultReplica)}
	return m
}

// Start returns once each dataset that is stored or granted has been opened, or has failed to.
func (m *Manager) Start() error {
	names, err := m.config.Directory.ListStored()
	if err != nil {
		return err
	}
	m.update(names...)
	m.group.Go(m.runUpdates)
	m.group.Go(m.runTurns)
	m.waitForPlans()
	return nil
}

// Notify reports a change of the statements, or a save of them. It does not block.
func (m *Manager) Notify() { sendSignal(m.updateSignal) }

// Apply returns once the datasets follow the current statements, except for the uploads of those that the node is leaving.
func (m *Manager) Apply() {
	m.update()
	m.waitForPlans()
}

func (m *Manager) runUpdates() {
	for {
		select {
		case <-m.updateSignal:
			m.update()
		case <-m.ctx.Done():
			return
		}
	}
}

// update gives each worker its plan, after it has added those of names and of the granted datasets.
func (m *Manager) update(names ...string) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.ctx.Err() != nil {
		return
	}
	granted := m.config.Statements.ListDatasets(m.config.Self)
	m.priorities = make(map[string]int, len(granted))
	for index, name := range granted {
		m.priorities[name] = index - len(granted) // Any other dataset is last.
	}
	for _, name := range append(granted, names...) {
		if m.workers[name] == nil {
			m.workers[name] = m.newWorker(name, nil)
		}
	}
	for _, w := range m.workers {
		w.setPlan(m.makePlan(w.name))
	}
	m.publishChange()
}

func (m *Manager) waitForPlans() {
	for {
		m.mutex.Lock()
		changed, isApplied := m.changed, true
		for _, w := range m.workers {
			isApplied = isApplied && w.isApplied
		}
		m.mutex.Unlock()
		if isApplied {
			return
		}
		select {
		case <-changed:
		case <-m.ctx.Done():
			return
		}
	}
}

// publishChange needs the mutex.
func (m *Manager) publishChange() {
	close(m.changed)
	m.changed = make(chan struct{})
}

// listWorkers returns the workers in priority order. It needs the mutex.
func (m *Manager) listWorkers() []*worker {
	return slices.SortedFunc(maps.Values(m.workers), func(a, b *worker) int {
		return cmp.Or(cmp.Compare(m.priorities[a.name], m.priorities[b.name]), cmp.Compare(a.name, b.name))
	})
}

// List returns the held datasets in priority order, and a channel that is closed when they may have changed.
func (m *Manager) List() (list []Held, changed <-chan struct{}) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	for _, w := range m.listWorkers() {
		if w.held != nil {
			list = append(list, *w.held)
		}
	}
	return list, m.changed
}

// Get returns the dataset name, if the node holds it.
func (m *Manager) Get(name string) (Held, bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if w := m.workers[name]; w != nil && w.held != nil {
		return *w.held, true
	}
	return Held{}, false
}

// UseDirectory calls use while nothing else opens or erases the dataset name. Its argument is nil unless that is open.
func (m *Manager) UseDirectory(name string, use func(Replica) error) error {
	m.update(name)
	m.mutex.Lock()
	w := m.workers[name]
	m.mutex.Unlock()
	if w == nil {
		return m.ctx.Err()
	}
	w.replicaMutex.Lock()
	defer w.replicaMutex.Unlock()
	return use(w.replica)
}

// Close stops the workers, which close their replicas.
func (m *Manager) Close() {
	m.mutex.Lock()
	m.cancel()
	m.mutex.Unlock()
	m.group.Wait()
}

func sendSignal(channel chan struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// departureQueue lets the workers that leave together share one statement.
type departureQueue struct {
	// signMutex is held while a statement is signed and saved, and mutex guards pending.
	signMutex, mutex sync.Mutex
	pending          map[string]uint64
}

func (m *Manager) reportDeparture(name string, serial uint64) error {
	q := &m.departures
	q.mutex.Lock()
	if q.pending == nil {
		q.pending = map[string]uint64{}
	}
	q.pending[name] = serial
	q.mutex.Unlock()
	q.signMutex.Lock()
	defer q.signMutex.Unlock()
	q.mutex.Lock()
	left := q.pending
	q.pending = nil
	q.mutex.Unlock()
	if left == nil {
		return nil
	}
	return m.config.ReportDeparture(left)
}
