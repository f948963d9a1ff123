// Package overlay runs a node's peer connections. It does the I/O for package
// topology, which decides which of them exist: it dials, listens, queries mDNS
// and saves addresses. It also spreads revocations and certificate renewals.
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
	"math/rand/v2"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/revocation"
	"github.com/norvane/dagkv/internal/topology"
	"github.com/norvane/dagkv/internal/transport"
)

// Config configures an Overlay. Credentials, Revocations, StateDirectory and Serve are required.
type Config struct {
	Credentials *identity.Credentials
	// CredentialsFile, if set, is rewritten when a relay renews the certificate.
	CredentialsFile string
	Revocations     *revocation.Store
	// StateDirectory holds known addresses and the latest renewal.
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
	// Seeds are host:port addresses or wss:// URLs. They are never forgotten.
	Seeds []string
	// DisableDiscovery keeps a connection to every seed and dials nothing else.
	DisableDiscovery bool
	// DisableMDNS turns off multicast discovery only.
	DisableMDNS bool
	// IsPaused starts the overlay as after SetPaused(true).
	IsPaused bool
	// Logger receives structured logs. Nil discards them.
	Logger *slog.Logger
	// Serve runs in its own goroutine for each authenticated connection, which
	// closes when Serve returns. It must keep calling Link.Receive, and return
	// when ctx ends. Calls for one peer name never overlap.
	Serve func(ctx context.Context, link *Link) error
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
	seedsTried      chan struct{}
	secretFiles     secretFiles
	mdnsPacketCount atomic.Uint64

	mutex   sync.Mutex
	planner *topology.Planner
	// links holds the newest connection of each peer name.
	links         map[string]*Link
	confirmations confirmations
	// untriedCount is the number of initial dials that seedsTried waits for.
	untriedCount int
	// savedAddressVersion is the planner's address version in the file.
	savedAddressVersion uint64
	network             networkPeriod
	// suppliedNetworks, unless nil, replaces the system's interfaces for mDNS.
	suppliedNetworks []LocalNetwork
	// packetSamples is never empty.
	packetSamples []packetSample
}

// Start opens the listener and begins to dial. Serve may run before it returns.
func Start(config Config) (*Overlay, error) {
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
		seedsTried:  make(chan struct{}),
		links:       map[string]*Link{},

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

	// Inbound connections wait for the mutex, so the initial dials come first.
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.startPeriod(config.IsPaused)
	o.samplePackets(time.Now())
	if err := errors.Join(o.startListener(), o.startWebSocketListener()); err != nil {
		o.cancel()
		return nil, err
	}
	o.startPlanner()
	o.group.Go(o.runSaveRetries)
	return o, nil
}

func validateConfig(config Config) error {
	if config.Credentials == nil || config.Revocations == nil || config.StateDirectory == "" || config.Serve == nil {
		return errors.New("overlay.Config needs Credentials, Revocations, StateDirectory and Serve")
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

func (o *Overlay) startPlanner() {
	config := topology.Config{
		Name: o.config.Credentials.Name, Role: o.config.Credentials.Role, Seeds: o.config.Seeds, IsStatic: o.config.DisableDiscovery,
		Random: rand.New(rand.NewPCG(rand.Uint64(), rand.Uint64())), Logger: o.logger,
		StartDial: o.startDial, Wake: func() { sendSignal(o.planSignal) },
	}
	if o.listenAddress != "" || o.webSocketAddress != "" {
		config.AdvertiseAddress = cmp.Or(o.config.AdvertiseAddress, o.listenAddress)
	}
	o.planner = topology.New(time.Now(), config)
	if !o.config.DisableDiscovery {
		o.loadAddresses()
		o.group.Go(o.runAddressSaver)
	}
	o.planner.SetPaused(time.Now(), o.config.IsPaused)
	o.untriedCount = o.planner.Start(time.Now())
	if o.untriedCount == 0 {
		close(o.seedsTried)
	}
	o.group.Go(o.runPlanner)
	if o.isRelay() {
		o.group.Go(o.runRenewalChecks)
	}
}

// runPlanner calls Plan after every event, and when it is due.
func (o *Overlay) runPlanner() {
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
		timer.Reset(time.Until(o.planner.Plan(now)))
		if o.planner.GetAddressVersion() != o.savedAddressVersion {
			sendSignal(o.saveSignal)
		}
		o.mutex.Unlock()
	}
}

// Address returns the bound listener address, or "" without a listener.
func (o *Overlay) Address() string { return o.listenAddress }

// WebSocketAddress returns the bound address of the WebSocket listener, or "" without one.
func (o *Overlay) WebSocketAddress() string { return o.webSocketAddress }

// ByteCounts returns all peer traffic since Start, TLS overhead included.
func (o *Overlay) ByteCounts() (received, sent uint64) { return o.endpoint.ByteCounts() }

// SeedsTried returns a channel that is closed once every address dialled at
// start has failed once or reached Serve. A link has reached Serve when Serve
// first calls Send or Receive on it.
func (o *Overlay) SeedsTried() <-chan struct{} { return o.seedsTried }

// ListFailures lists the peers whose last dial or connection failed, and that are not connected now.
func (o *Overlay) ListFailures() []topology.Failure {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.planner.ListFailures()
}

// Close closes all connections and waits for every Serve call to return.
func (o *Overlay) Close() error {
	o.cancel()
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
