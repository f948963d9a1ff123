// Package linkproxy is a TCP proxy that emulates one slow or faulty link.
//
// Connection set-up pays the TCP round trip. The client's dial returns at once,
// because the kernel completes it, but the proxy reads nothing from the client
// for two one-way delays and dials the target after three.
//
// The proxy does not model packet loss or slow start, and the kernel still
// answers TCP keepalives during a stall or a blackhole.
package linkproxy

import (
	"context"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// Settings describes the link. The zero value forwards at full speed.
type Settings struct {
	// Delay is the one-way delay, half of the round trip.
	Delay time.Duration
	// BitsPerSecond limits each direction, for all connections together. Zero means no limit.
	BitsPerSecond int64
	// QueueBytes bounds the queue in front of a rate-limited link. Zero selects
	// 100 ms of traffic. A sender that fills the queue blocks.
	QueueBytes int
	// Stall holds all traffic. Nothing is lost, and delivery resumes when it is cleared.
	Stall bool
	// Blackhole silently discards all traffic, closes included. A connection
	// that was open during a blackhole stays silent for good, as after a lost NAT mapping.
	Blackhole bool
	// Refuse resets new connections and leaves open ones alone.
	Refuse bool
	// CutAfter resets each connection at this age. Zero means never.
	CutAfter time.Duration
	// CutAfterBytes resets each connection once it has delivered this many
	// bytes, both directions summed. Zero means never.
	CutAfterBytes int64
}

// Statistics counts events since Listen. Bytes count when they are delivered,
// so those lost to a cut or a blackhole are left out.
type Statistics struct {
	BytesToTarget int64
	BytesToClient int64
	// ConnectionCount counts accepted connections, without the refused ones.
	ConnectionCount int64
	// CutCount counts connections reset by Cut, CutAfter or CutAfterBytes.
	CutCount int64
}

// Proxy forwards connections to a target. Its methods are safe for concurrent use.
type Proxy struct {
	listener net.Listener
	state    atomic.Pointer[state]
	toTarget direction
	toClient direction

	connectionCount atomic.Int64
	cutCount        atomic.Int64

	ctx       context.Context
	cancel    context.CancelFunc
	waitGroup sync.WaitGroup

	// target is where the connections of the listener go.
	target string

	mutex             sync.Mutex
	connections       map[*connection]struct{}
	blackholedTargets map[string]bool
}

// state is an immutable Settings value with a channel that closes when it is replaced.
type state struct {
	Settings
	replaced chan struct{}
}

// acceptRetryInterval paces Accept while the process is out of file descriptors.
const acceptRetryInterval = 10 * time.Millisecond

// Listen starts a proxy on listenAddress, such as "127.0.0.1:0", that forwards to targetAddress.
func Listen(listenAddress, targetAddress string, settings Settings) (*Proxy, error) {
	listener, err := NewListener(listenAddress)
	if err != nil {
		return nil, fmt.Errorf("start link proxy for %s: %w", targetAddress, err)
	}
	proxy := New(settings)
	proxy.listener, proxy.target = listener, targetAddress
	proxy.waitGroup.Go(proxy.acceptConnections)
	return proxy, nil
}

// New returns a proxy without a listener or an address. It carries the connections passed to Forward.
func New(settings Settings) *Proxy {
	proxy := &Proxy{connections: map[*connection]struct{}{}, blackholedTargets: map[string]bool{}}
	proxy.ctx, proxy.cancel = context.WithCancel(context.Background())
	proxy.state.Store(&state{Settings: settings, replaced: make(chan struct{})})
	return proxy
}

// NewListener returns a listener whose connections are configured for Forward.
func NewListener(address string) (net.Listener, error) {
	config := net.ListenConfig{Control: configureSocket}
	config.SetMultipathTCP(false) // MPTCP sockets reject TCP_MAXSEG on older kernels.
	return config.Listen(context.Background(), "tcp", address)
}

// Address returns the address that clients dial.
func (p *Proxy) Address() string { return p.listener.Addr().String() }

// Settings returns the current settings.
func (p *Proxy) Settings() Settings { return p.state.Load().Settings }

// SetSettings replaces the settings, for open connections too.
func (p *Proxy) SetSettings(settings Settings) {
	p.UpdateSettings(func(current *Settings) { *current = settings })
}

// UpdateSettings changes the settings atomically, for open connections too.
func (p *Proxy) UpdateSettings(update func(*Settings)) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	previous := p.state.Load()
	next := &state{Settings: previous.Settings, replaced: make(chan struct{})}
	update(&next.Settings)
	p.state.Store(next)
	for connection := range p.connections {
		connection.applySettings(next.Settings)
	}
	close(previous.replaced)
}

// Cut resets all open connections. Bytes in flight are lost.
func (p *Proxy) Cut() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for connection := range p.connections {
		connection.cut()
	}
}

// Statistics returns the counters.
func (p *Proxy) Statistics() Statistics {
	return Statistics{
		BytesToTarget:   p.toTarget.deliveredBytes.Load(),
		BytesToClient:   p.toClient.deliveredBytes.Load(),
		ConnectionCount: p.connectionCount.Load(),
		CutCount:        p.cutCount.Load(),
	}
}

// Close stops listening, closes all connections and waits for their goroutines.
func (p *Proxy) Close() error {
	p.cancel()
	defer p.waitGroup.Wait()
	if p.listener == nil {
		return nil
	}
	return p.listener.Close()
}

func (p *Proxy) acceptConnections() {
	for p.ctx.Err() == nil {
		client, err := p.listener.Accept()
		if err != nil {
			sleepUntil(p.ctx, time.Now().Add(acceptRetryInterval))
			continue
		}
		p.waitGroup.Go(func() { p.Forward(client.(*net.TCPConn), p.target) })
	}
}

// SetTargetBlackhole is Settings.Blackhole for the connections to one target.
// Clearing it resets them, as the first packets after an outage would.
func (p *Proxy) SetTargetBlackhole(targetAddress string, isBlackhole bool) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.blackholedTargets[targetAddress] == isBlackhole {
		return
	}
	p.blackholedTargets[targetAddress] = isBlackhole
	for connection := range p.connections {
		switch {
		case connection.target != targetAddress:
		case isBlackhole:
			connection.blackholed.Store(true)
		default:
			connection.cut()
		}
	}
}

// Forward carries client to target over the link, and returns once the connection has ended.
func (p *Proxy) Forward(client *net.TCPConn, target string) {
	p.mutex.Lock()
	settings := p.Settings()
	settings.Blackhole = settings.Blackhole || p.blackholedTargets[target]
	if settings.Refuse && !settings.Blackhole {
		p.mutex.Unlock()
		resetSocket(client)
		return
	}
	connection := newConnection(p)
	connection.target = target
	connection.applySettings(settings)
	p.connections[connection] = struct{}{}
	p.connectionCount.Add(1)
	p.mutex.Unlock()

	connection.forward(client, target, settings.Delay)

	p.mutex.Lock()
	defer p.mutex.Unlock()
	delete(p.connections, connection)
	connection.applySettings(Settings{}) // Stops the cut timer.
}

// waitWhileStalled returns the settings once they have no stall, and false if ctx ends first.
func (p *Proxy) waitWhileStalled(ctx context.Context) (*state, bool) {
	for {
		current := p.state.Load()
		if !current.Stall {
			return current, ctx.Err() == nil
		}
		select {
		case <-current.replaced:
		case <-ctx.Done():
			return current, false
		}
	}
}

// Stall holds all traffic, and returns after duration or when ctx has ended.
func (p *Proxy) Stall(ctx context.Context, duration time.Duration) {
	p.UpdateSettings(func(settings *Settings) { settings.Stall = true })
	Sleep(ctx, duration)
	p.UpdateSettings(func(settings *Settings) { settings.Stall = false })
}

// Sleep waits for duration, and returns false if ctx has ended.
func Sleep(ctx context.Context, duration time.Duration) bool {
	return sleepUntil(ctx, time.Now().Add(duration)) && ctx.Err() == nil
}

// sleepUntil returns false if ctx ends before deadline.
func sleepUntil(ctx context.Context, deadline time.Time) bool {
	duration := time.Until(deadline)
	if duration <= 0 {
		return true
	}
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-timer.C:
		return true
	case <-ctx.Done():
		return false
	}
}
