package network

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/norvane/dagkv/internal/testkit/linkproxy"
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
}

// Link is a proxy with random stalls, cuts and drops. Its methods are safe for concurrent use.
type Link struct {
	proxy *linkproxy.Proxy

	mutex       sync.Mutex
	random      *rand.Rand
	description LinkSettings
	stopFaults  context.CancelFunc
	faultLoops  sync.WaitGroup
}

// NewLink takes ownership of proxy. The link has no delay or fault until Configure.
func NewLink(proxy *linkproxy.Proxy, source rand.Source) *Link {
	return &Link{proxy: proxy, random: rand.New(source), stopFaults: func() {}}
}

// Configure replaces the link's delay, rate and random faults.
func (l *Link) Configure(description LinkSettings) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.stopFaults()
	l.faultLoops.Wait()
	l.description = description
	l.proxy.SetSettings(linkproxy.Settings{
		Delay:         description.RoundTrip / 2,
		BitsPerSecond: int64(description.MegabitsPerSecond * 1e6),
		CutAfterBytes: description.BytesPerConnection,
	})
	ctx, cancel := context.WithCancel(context.Background())
	l.stopFaults = cancel
	l.repeatFault(ctx, description.CutInterval, l.Cut)
	l.repeatFault(ctx, description.DropInterval, func() {
		// Open connections stay silent after a blackhole, and new ones work.
		l.proxy.UpdateSettings(func(settings *linkproxy.Settings) { settings.Blackhole = true })
		l.proxy.UpdateSettings(func(settings *linkproxy.Settings) { settings.Blackhole = false })
	})
	l.repeatFault(ctx, description.StallInterval, func() {
		l.proxy.UpdateSettings(func(settings *linkproxy.Settings) { settings.Stall = true })
		Sleep(ctx, description.StallDuration)
		l.proxy.UpdateSettings(func(settings *linkproxy.Settings) { settings.Stall = false })
	})
}

// EndFaults keeps only the link's delay and rate.
func (l *Link) EndFaults() {
	l.mutex.Lock()
	description := l.description
	l.mutex.Unlock()
	l.Configure(LinkSettings{RoundTrip: description.RoundTrip, MegabitsPerSecond: description.MegabitsPerSecond})
}

// Cut resets the link's open connections.
func (l *Link) Cut() { l.proxy.Cut() }

// Close ends the link's faults and connections.
func (l *Link) Close() {
	l.EndFaults()
	_ = l.proxy.Close() // Only closing a listener twice fails.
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
	select {
	case <-time.After(duration):
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}
