// Package overlay runs a node's peer connections. It does the I/O for package
// topology, which decides which of them exist: it dials, listens, queries mDNS
// and saves addresses. It also spreads revocations, certificate renewals and statements.
//
// An Overlay has what all datasets share, and a Mesh has the connections of one.
//
// One mutex guards all state. Nothing blocks on the network or the disk, or
// calls the sync layer, while it is held.
package overlay

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/revocation"
	"github.com/norvane/dagkv/internal/statement/storage"
	"github.com/norvane/dagkv/internal/topology"
	"github.com/norvane/dagkv/internal/transport"
)

// Config configures an Overlay. Credentials, Revocations, Statements and StateDirectory are required.
type Config struct {
	Credentials *identity.Credentials
	// CredentialsFile, if set, is rewritten when a relay renews the certificate.
	CredentialsFile string
	Revocations     *revocation.Store
	Statements      *storage.Store
	// OnStatements, if set, follows each change of the statements, and each save of them. It must not block.
	OnStatements func()
	// StateDirectory holds the latest renewal.
	StateDirectory string
	// StateFS, if set, reads the renewal. It should tell fileutil.ErrReadOutage from a bad sector.
	StateFS vfs.FS
	// ListenAddress accepts connections. Empty accepts none.
	ListenAddress string
	// WebSocketListenAddress accepts WebSockets from a reverse proxy. Empty accepts none.
	WebSocketListenAddress string
	// Dial, ProxyURL and TrustedRoots are those of transport.Route.
	Dial         func(ctx context.Context, network, address string) (net.Conn, error)
	ProxyURL     string
	TrustedRoots []byte
	// AdvertiseAddress is the address that peers learn. Empty uses the listener's;
	// peers replace an unspecified host with the one that they observe.
	AdvertiseAddress string
	// Seeds are the host:port addresses or wss:// URLs that the operator chose. The node asks them for statements.
	Seeds []string
	// DisableDiscovery keeps a connection to every seed and dials nothing else.
	DisableDiscovery bool
	// DisableMDNS turns off multicast discovery only.
	DisableMDNS bool
	// IsPaused starts the overlay as after SetPaused(true).
	IsPaused bool
	// Logger receives structured logs. Nil discards them.
	Logger *slog.Logger
	// RecordOutdated, if set, is told of a device that was refused for its earlier protocol.
	RecordOutdated func(peer *identity.Device)

	// now is the wall clock for certificates. Tests replace it.
	now func() time.Time
}

// Overlay maintains the connections of one node.
type Overlay struct {
	config      Config
	logger      *slog.Logger
	endpoint    *transport.Endpoint
	revocations *identity.RevocationSet
	// listenAddress and webSocketAddress are empty without their listeners.
	listenAddress, webSocketAddress string

	ctx             context.Context
	cancel          context.CancelFunc
	group           sync.WaitGroup
	planSignal      chan struct{}
	saveSignal      chan struct{}
	secretFiles     secretFiles
	mdnsPacketCount atomic.Uint64

	// listeners await StartAccepting.
	listeners []func()

	mutex sync.Mutex
	// meshes has those of the datasets by name, and fleet.
	meshes map[string]*Mesh
	fleet  *fleetMesh
	// links holds the connections of each peer name in all meshes, oldest first.
	links         map[string][]*Link
	confirmations confirmations
	// enforcedCount is how many changes of the statements enforceStatements has applied.
	enforcedCount int
	network       networkPeriod
	// suppliedNetworks, unless nil, replaces the system's interfaces for mDNS.
	suppliedNetworks []LocalNetwork
	// packetSamples is never empty.
	packetSamples []packetSample
}

// Open binds the listeners. AddMesh and StartAccepting follow.
func Open(config Config) (*Overlay, error) {
	if err := validateConfig(config); err != nil {
		return nil, err
	}
	if config.now == nil {
		config.now = time.Now
	}
	o := &Overlay{
		config:      config,
		revocations: &config.Revocations.Set,
		logger:      cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
		planSignal:  make(chan struct{}, 1),
		saveSignal:  make(chan struct{}, 1),
		meshes:      map[string]*Mesh{},
		links:       map[string][]*Link{},

		confirmations: confirmations{names: map[string]struct{}{}, changed: make(chan struct{})},
		secretFiles:   secretFiles{retrySignal: make(chan struct{}, 1)},
	}
	o.secretFiles.savedSummary.Store(&identity.RevocationSummary{})
	o.endpoint = transport.NewEndpoint(config.Credentials, o.revocations, config.now)
	o.endpoint.EncodeRevocation = o.encodeRevocation
	route := transport.Route{Dial: config.Dial, ProxyURL: config.ProxyURL, TrustedRoots: config.TrustedRoots, Seeds: config.Seeds}
	if err := o.endpoint.SetRoute(route); err != nil {
		return nil, err
	}
	if err := fileutil.MakeDirectory(fileutil.Disk, config.StateDirectory); err != nil {
		return nil, fmt.Errorf("create state directory: %w", err)
	}
	config.Credentials.SetRevocations(o.revocations)
	o.loadRenewal()
	_ = o.saveSecrets() // It logs its error.
	o.ctx, o.cancel = context.WithCancel(context.Background())

	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.startPeriod(config.IsPaused)
	o.samplePackets(time.Now())
	if err := errors.Join(o.startListener(), o.startWebSocketListener()); err != nil {
		o.cancel()
		o.StartAccepting() // That closes a listener.
		return nil, err
	}
	o.startFleetMesh()
	o.group.Go(o.runPlanners)
	o.group.Go(o.runSaveRetries)
	if !config.DisableDiscovery {
		o.group.Go(o.runAddressSaver)
	}
	if o.isRelay() {
		o.group.Go(o.runRenewalChecks)
	}
	return o, nil
}

// StartAccepting serves the listeners. Until then inbound connections wait, so that the meshes exist and their initial dials come first.
func (o *Overlay) StartAccepting() {
	for _, serve := range o.listeners {
		o.group.Go(serve)
	}
	o.listeners = nil
}

func validateConfig(config Config) error {
	if config.Credentials == nil || config.Revocations == nil || config.Statements == nil || config.StateDirectory == "" {
		return errors.New("overlay.Config needs Credentials, Revocations, Statements and StateDirectory")
	}
	for _, seed := range config.Seeds {
		if err := topology.ValidateAddress(seed); err != nil {
			return fmt.Errorf("peer %w", err)
		}
	}
	if config.AdvertiseAddress != "" {
		if err := topology.ValidateAddress(config.AdvertiseAddress); err != nil {
			return fmt.Errorf("advertise %w", err)
		}
	}
	return nil
}

// runPlanners calls Plan of each mesh after its events, and when it is due.
func (o *Overlay) runPlanners() {
	timer := time.NewTimer(0)
	defer timer.Stop()
	for lastPlanTime := time.Now(); ; lastPlanTime = time.Now() {
		select {
		case <-o.planSignal:
		case <-timer.C:
		case <-o.ctx.Done():
		}
		if o.ctx.Err() != nil {
			return
		}
		o.reconnectAfterSuspension(lastPlanTime, time.Now())
		o.mutex.Lock()
		now := time.Now()
		o.samplePackets(now)
		o.enforceStatements()
		o.fleet.updateSeeds(now)
		next := now.Add(time.Second)
		for _, mesh := range o.meshes {
			if planTime := mesh.plan(now); planTime.Before(next) {
				next = planTime
			}
		}
		timer.Reset(time.Until(next))
		o.mutex.Unlock()
	}
}

// Address returns the bound listener address, or "" without a listener.
func (o *Overlay) Address() string { return o.listenAddress }

// WebSocketAddress returns the bound address of the WebSocket listener, or "" without one.
func (o *Overlay) WebSocketAddress() string { return o.webSocketAddress }

// ByteCounts returns the peer traffic since Open, TLS overhead included: that of the default dataset, and the handshakes of all.
func (o *Overlay) ByteCounts() (received, sent uint64) { return o.endpoint.ByteCounts() }

// StartClose ends all connections and accepts no more. It precedes the Close of the meshes of a device that stops.
func (o *Overlay) StartClose() { o.cancel() }

// Close closes all connections and waits for every Serve call to return.
func (o *Overlay) Close() error {
	o.cancel()
	o.StartAccepting() // That closes the listeners.
	o.mutex.Lock()
	meshes := slices.Collect(maps.Values(o.meshes))
	o.mutex.Unlock()
	for _, mesh := range meshes {
		mesh.Close()
	}
	o.group.Wait()
	_ = o.saveSecrets() // It logs its error.
	return nil
}

func (o *Overlay) isRelay() bool { return o.config.Credentials.Role == identity.RoleRelay }

// sendSignal wakes the goroutine that reads channel. Signals coalesce.
func sendSignal(channel chan struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// sleep waits for duration and reports whether ctx is still live.
func sleep(ctx context.Context, duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return ctx.Err() == nil
	case <-ctx.Done():
		return false
	}
}
