// Package overlay decides which peer connections exist. It dials, accepts and
// deduplicates them, learns and remembers addresses, and spreads revocations
// and certificate renewals. The sync layer decides what the connections carry.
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
	"os"
	"sync"
	"time"

	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/transport"
)

// Config configures an Overlay. Credentials, StateDirectory and Serve are required.
type Config struct {
	Credentials *identity.Credentials
	// CredentialsFile, if set, is rewritten when a relay renews the certificate.
	CredentialsFile string
	// StateDirectory holds known addresses, revocations and the latest renewal.
	StateDirectory string
	// ListenAddress accepts connections. Empty accepts none.
	ListenAddress string
	// AdvertiseAddress is the address that peers learn. Empty uses the listener's;
	// peers replace an unspecified host with the one that they observe.
	AdvertiseAddress string
	// Seeds are host:port addresses. They are never forgotten.
	Seeds []string
	// DisableDiscovery keeps a connection to every seed and dials nothing else.
	DisableDiscovery bool
	// DisableMDNS turns off multicast discovery only.
	DisableMDNS bool
	// Logger receives structured logs. Nil discards them.
	Logger *slog.Logger
	// Serve runs in its own goroutine for each authenticated connection, which
	// closes when Serve returns. It must keep calling Link.Receive, and return
	// when ctx ends. Calls for one peer name never overlap.
	Serve func(ctx context.Context, link *Link) error
	// PreferSource, if set, names the connected relay that this tablet should
	// follow, or "" when there is none. Calls are sequential and must not block.
	PreferSource func(name string)

	// now is the wall clock for certificates. Tests replace it.
	now func() time.Time
}

// Overlay maintains the connections of one node.
type Overlay struct {
	config      Config
	logger      *slog.Logger
	endpoint    *transport.Endpoint
	revocations identity.RevocationSet
	// listenAddress and advertiseAddress are empty when the node accepts nothing.
	listenAddress, advertiseAddress string
	// incarnation tells this process from earlier ones with the same name.
	incarnation uint32

	ctx         context.Context
	cancel      context.CancelFunc
	group       sync.WaitGroup
	planSignal  chan struct{}
	saveSignal  chan struct{}
	seedsTried  chan struct{}
	secretFiles secretFiles

	mutex sync.Mutex
	// links holds at most one connection per peer name.
	links map[string]*Link
	book  addressBook
	// linkSequence counts admitted links.
	linkSequence uint32
	// untriedCount is the number of start-up dials that seedsTried waits for.
	untriedCount int
	dialCount    int
	planner      plannerState
	failures     failureState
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
		config:           config,
		logger:           cmp.Or(config.Logger, slog.New(slog.DiscardHandler)),
		advertiseAddress: config.AdvertiseAddress,
		incarnation:      rand.Uint32(),
		planSignal:       make(chan struct{}, 1),
		saveSignal:       make(chan struct{}, 1),
		seedsTried:       make(chan struct{}),
		links:            map[string]*Link{},
		book:             newAddressBook(config.Seeds),
		planner:          newPlannerState(time.Now()),
		failures:         failureState{inbound: map[string]Failure{}, lastLinkTime: time.Now()},
	}
	o.endpoint = transport.NewEndpoint(config.Credentials, &o.revocations, config.now)
	if err := os.MkdirAll(config.StateDirectory, 0o700); err != nil {
		return nil, fmt.Errorf("create state directory: %w", err)
	}
	if err := o.loadRevocations(); err != nil {
		return nil, err
	}
	o.loadRenewal()
	o.ctx, o.cancel = context.WithCancel(context.Background())
	if !config.DisableDiscovery {
		o.loadAddresses()
	}

	// Inbound connections wait for the mutex, so the start-up dials come first.
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if err := o.startListener(); err != nil {
		o.cancel()
		return nil, err
	}
	o.dialInitialAddresses(time.Now())
	o.group.Go(o.runPlanner)
	if !config.DisableDiscovery {
		o.group.Go(o.runAddressSaver)
	}
	return o, nil
}

func validateConfig(config Config) error {
	if config.Credentials == nil || config.StateDirectory == "" || config.Serve == nil {
		return errors.New("overlay.Config needs Credentials, StateDirectory and Serve")
	}
	for _, seed := range config.Seeds {
		if err := validateAddress(seed); err != nil {
			return fmt.Errorf("peer %w", err)
		}
	}
	if config.AdvertiseAddress != "" {
		if err := validateAddress(config.AdvertiseAddress); err != nil {
			return fmt.Errorf("advertise %w", err)
		}
	}
	return nil
}

func (o *Overlay) startListener() error {
	if o.config.ListenAddress == "" {
		o.advertiseAddress = ""
		return nil
	}
	listener, err := transport.Listen(o.ctx, o.config.ListenAddress)
	if err != nil {
		return fmt.Errorf("listen for peers: %w", err)
	}
	bound := listener.Addr().(*net.TCPAddr)
	o.listenAddress = bound.String()
	o.advertiseAddress = cmp.Or(o.advertiseAddress, o.listenAddress)
	o.group.Go(func() {
		o.endpoint.Accept(o.ctx, listener, transport.Handler{Serve: o.serveInbound, Fail: o.recordRefusal})
	})
	if !o.config.DisableDiscovery && !o.config.DisableMDNS && !bound.IP.IsLoopback() {
		o.group.Go(func() { o.runMDNS(bound) })
	}
	return nil
}

// Address returns the bound listener address, or "" without a listener.
func (o *Overlay) Address() string { return o.listenAddress }

// ByteCounts returns all peer traffic since Start, TLS overhead included.
func (o *Overlay) ByteCounts() (received, sent uint64) { return o.endpoint.ByteCounts() }

// SeedsTried returns a channel that is closed once every address dialled at
// start has failed once or reached Serve. A link has reached Serve when Serve
// first calls Send or Receive on it.
func (o *Overlay) SeedsTried() <-chan struct{} { return o.seedsTried }

// Close closes all connections and waits for every Serve call to return.
func (o *Overlay) Close() error {
	o.cancel()
	o.group.Wait()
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

// sleep waits for duration and reports whether the overlay is still open.
func (o *Overlay) sleep(duration time.Duration) bool {
	select {
	case <-time.After(duration):
		return true
	case <-o.ctx.Done():
		return false
	}
}

// addJitter returns a random duration from half of duration up to duration.
func addJitter(duration time.Duration) time.Duration { return duration/2 + rand.N(duration/2) }

// computeBackoff returns first, doubled attemptCount times, capped at limit, with jitter.
func computeBackoff(first, limit time.Duration, attemptCount int) time.Duration {
	return addJitter(min(first<<min(attemptCount, 20), limit))
}
