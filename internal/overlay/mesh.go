package overlay

import (
	"cmp"
	"context"
	"log/slog"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/norvane/dagkv/internal/statement"
	"github.com/norvane/dagkv/internal/topology"
	"github.com/norvane/dagkv/internal/transport"
)

// planSlack lets a mesh plan that much early, so that the meshes of an idle node share one wake-up.
const planSlack = 500 * time.Millisecond

// MeshConfig configures a Mesh. Dataset and Serve are required.
type MeshConfig struct {
	Dataset string
	// StateDirectory, if set, exists and holds the known addresses.
	StateDirectory string
	// IsUnlisted advertises no address, so that only this node dials.
	IsUnlisted bool
	// HasEarlierRun is as in topology.Config.
	HasEarlierRun bool
	// Serve runs in its own goroutine for each admitted connection, which
	// closes when Serve returns. It must keep calling Link.Receive, and return
	// when ctx ends. Calls for one peer name never overlap.
	Serve func(ctx context.Context, link *Link) error
	// RecordUngranted, if set, may be told of a tablet that has connected to this relay without a grant for any dataset.
	RecordUngranted func(name string)
}

// Mesh is the connections of one dataset. Its seeds are the relays of the dataset's descriptor, and for the default one Config.Seeds.
type Mesh struct {
	overlay *Overlay
	config  MeshConfig
	logger  *slog.Logger
	meter   transport.Meter

	ctx        context.Context
	cancel     context.CancelFunc
	group      sync.WaitGroup
	seedsTried chan struct{}
	closeOnce  sync.Once
	// hasOnlyTabletAddresses is the planner's result as of the last plan.
	hasOnlyTabletAddresses atomic.Bool

	// Overlay.mutex guards the remaining fields.

	planner *topology.Planner
	seeds   []string
	// awaitedNames is set by SetAwaited.
	awaitedNames []string
	// planTime is when the planner is due. It is zero after an event.
	planTime time.Time
	// links holds the newest connection of each peer name.
	links map[string]*Link
	// untriedCount is the number of initial dials that seedsTried waits for.
	untriedCount int
	// savedAddressVersion is the planner's address version in the file.
	savedAddressVersion                     uint64
	isSavingAddresses, isAddressSaveFailing bool
}

// AddMesh begins to dial and admit the peers of a dataset that has no open mesh. Serve may run before it returns. It must not follow Overlay.Close.
func (o *Overlay) AddMesh(config MeshConfig) *Mesh {
	m := o.newMesh(config)
	var addresses []topology.SavedAddress
	if m.savesAddresses() {
		addresses = m.loadAddresses()
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	m.seeds = m.listSeeds()
	m.startPlanner(addresses)
	return m
}

func (o *Overlay) newMesh(config MeshConfig) *Mesh {
	m := &Mesh{overlay: o, config: config, logger: o.logger, seedsTried: make(chan struct{}), links: map[string]*Link{}}
	if config.Dataset != statement.DefaultDataset {
		m.logger = o.logger.With("dataset", config.Dataset)
	}
	m.ctx, m.cancel = context.WithCancel(o.ctx)
	return m
}

// startPlanner needs Overlay.mutex.
func (m *Mesh) startPlanner(addresses []topology.SavedAddress) {
	o := m.overlay
	config := topology.Config{
		Name: o.config.Credentials.Name, Role: o.config.Credentials.Role, Seeds: m.seeds, IsStatic: o.config.DisableDiscovery || m.config.Dataset == fleetDataset,
		Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), Logger: m.logger,
		StartDial: m.startDial, Wake: m.requestPlan, HasEarlierRun: m.config.HasEarlierRun,
	}
	if (o.listenAddress != "" || o.webSocketAddress != "") && !m.config.IsUnlisted {
		config.AdvertiseAddress = cmp.Or(o.config.AdvertiseAddress, o.listenAddress)
	}
	m.planner = topology.New(time.Now(), config)
	m.planner.LoadAddresses(addresses)
	m.planner.SetPaused(time.Now(), o.network.isPaused)
	if m.untriedCount = m.planner.Start(time.Now()); m.untriedCount == 0 {
		close(m.seedsTried)
	}
	o.meshes[m.config.Dataset] = m
	m.requestPlan()
}

// requestPlan needs Overlay.mutex.
func (m *Mesh) requestPlan() {
	m.planTime = time.Time{}
	sendSignal(m.overlay.planSignal)
}

// plan returns the latest time for its next call. It needs Overlay.mutex.
func (m *Mesh) plan(now time.Time) time.Time {
	if m.planTime.Sub(now) < planSlack {
		m.planTime = now
		next := m.planner.Plan(now)
		m.hasOnlyTabletAddresses.Store(m.planner.HasOnlyTabletAddresses())
		if m.planTime.IsZero() { // Plan itself has caused an event.
			return next
		}
		if m.planTime = next; m.hasUnsavedAddresses() {
			sendSignal(m.overlay.saveSignal)
		}
	}
	return m.planTime
}

// listSeeds needs Overlay.mutex.
func (m *Mesh) listSeeds() (seeds []string) {
	o, set := m.overlay, &m.overlay.config.Statements.Set
	if m.config.Dataset == statement.DefaultDataset {
		seeds = slices.Clone(o.config.Seeds)
	}
	for _, seed := range o.config.Seeds {
		if name, isTablet := o.fleet.tabletSeeds[seed]; isTablet && !slices.Contains(seeds, seed) && set.GetRights(statement.Device{Name: name}, m.config.Dataset).MayConnect() {
			seeds = append(seeds, seed)
		}
	}
	return o.appendRelayAddresses(seeds, set.GetDescriptor(m.config.Dataset))
}

// appendRelayAddresses adds the addresses of the other relays of descriptor, which may be nil.
func (o *Overlay) appendRelayAddresses(addresses []string, descriptor *statement.Descriptor) []string {
	if descriptor != nil {
		for _, relay := range descriptor.Relays {
			if relay.Name != o.config.Credentials.Name && topology.ValidateAddress(relay.Address) == nil {
				addresses = append(addresses, relay.Address)
			}
		}
	}
	return addresses
}

// setSeeds needs Overlay.mutex.
func (m *Mesh) setSeeds(seeds []string) {
	if !slices.Equal(seeds, m.seeds) {
		m.seeds = seeds
		m.planner.SetSeeds(seeds)
	}
}

// ByteCounts returns the dataset's peer traffic since AddMesh, TLS overhead included. For the default dataset it is Overlay.ByteCounts.
func (m *Mesh) ByteCounts() (received, sent uint64) {
	if m.config.Dataset == statement.DefaultDataset {
		return m.overlay.ByteCounts()
	}
	return m.meter.ByteCounts()
}

// SeedsTried returns a channel that is closed once every address dialled at
// start has failed once or reached Serve. A link has reached Serve when Serve
// first calls Send or Receive on it.
func (m *Mesh) SeedsTried() <-chan struct{} { return m.seedsTried }

// HasOnlyTabletAddresses reports whether no known address may be that of a relay. It takes no lock.
func (m *Mesh) HasOnlyTabletAddresses() bool { return m.hasOnlyTabletAddresses.Load() }

// ListFailures lists the peers whose last dial or connection failed, and that are not connected now.
func (m *Mesh) ListFailures() []topology.Failure {
	m.overlay.mutex.Lock()
	defer m.overlay.mutex.Unlock()
	return m.planner.ListFailures()
}

// Close closes the dataset's connections and waits for every Serve call to return.
func (m *Mesh) Close() {
	m.closeOnce.Do(func() {
		o := m.overlay
		o.mutex.Lock()
		delete(o.meshes, m.config.Dataset)
		o.mutex.Unlock()
		m.cancel()
		m.group.Wait()
		o.mutex.Lock()
		isUnsaved := m.hasUnsavedAddresses()
		o.mutex.Unlock()
		if isUnsaved {
			m.saveAddresses()
		}
	})
}
