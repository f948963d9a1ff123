package network

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/norvane/dagkv/internal/testkit/linkproxy"
	"github.com/norvane/dagkv/internal/testkit/packetlink"
)

// LinkSettings describes the connections that a node dials. Intervals are means of exponential distributions.
type LinkSettings struct {
	RoundTrip          time.Duration `yaml:"round_trip"`
	MegabitsPerSecond  float64       `yaml:"mbit_per_second"`
	StallInterval      time.Duration `yaml:"stall_every"`
	StallDuration      time.Duration `yaml:"stall_for"`
	CutInterval        time.Duration `yaml:"cut_every"`
	DropInterval       time.Duration `yaml:"drop_every"`
	BytesPerConnection int64         `yaml:"bytes_per_connection"`

	// The rest needs packet-level links. See packetlink.Settings.
	LossPercent float64              `yaml:"loss_percent"`
	LossBurst   float64              `yaml:"loss_burst"`
	Jitter      time.Duration        `yaml:"jitter"`
	QueueBytes  int                  `yaml:"queue_bytes"`
	Trace       packetlink.Recording `yaml:"trace"`
}

// NeedsPackets reports whether a proxy cannot emulate the link.
func (s *LinkSettings) NeedsPackets() bool {
	return s.LossPercent != 0 || s.LossBurst != 0 || s.Jitter != 0 || s.QueueBytes != 0 || s.Trace.Down != nil
}

// Link is a proxy or a packet-level link, with random stalls, cuts and drops. Its methods are safe for concurrent use.
type Link struct {
	carrier carrier

	mutex       sync.Mutex
	random      *rand.Rand
	description LinkSettings
	stopFaults  context.CancelFunc
	faultLoops  sync.WaitGroup
}

// NewLink takes ownership of proxy. The link has no delay or fault until Configure.
func NewLink(proxy *linkproxy.Proxy, source rand.Source) *Link {
	return newLink(proxyCarrier{proxy}, source)
}

func newLink(carrier carrier, source rand.Source) *Link {
	return &Link{carrier: carrier, random: rand.New(source), stopFaults: func() {}}
}

// Configure replaces the link's delay, rate and random faults.
func (l *Link) Configure(description LinkSettings) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.stopFaults()
	l.faultLoops.Wait()
	l.description = description
	l.carrier.applySettings(description)
	ctx, cancel := context.WithCancel(context.Background())
	l.stopFaults = cancel
	l.repeatFault(ctx, description.CutInterval, l.Cut)
	l.repeatFault(ctx, description.DropInterval, l.carrier.drop)
	l.repeatFault(ctx, description.StallInterval, func() { l.carrier.stall(ctx, description.StallDuration) })
}

// EndFaults keeps only the link's delay and rate.
func (l *Link) EndFaults() {
	l.mutex.Lock()
	description := l.description
	l.mutex.Unlock()
	l.Configure(LinkSettings{RoundTrip: description.RoundTrip, MegabitsPerSecond: description.MegabitsPerSecond})
}

// Cut resets the link's open connections.
func (l *Link) Cut() { l.carrier.cut() }

// Close ends the link's faults and connections.
func (l *Link) Close() {
	l.EndFaults()
	l.carrier.close()
}

func (l *Link) repeatFault(ctx context.Context, meanInterval time.Duration, inject func()) {
	if meanInterval <= 0 {
		return
	}
	random := rand.New(rand.NewPCG(l.random.Uint64(), 0))
	l.faultLoops.Go(func() {
		for Sleep(ctx, time.Duration(random.ExpFloat64()*float64(meanInterval))) {
			inject()
		}
	})
}

// Sleep waits for duration, and returns false if ctx has ended.
func Sleep(ctx context.Context, duration time.Duration) bool {
	return linkproxy.Sleep(ctx, duration)
}
