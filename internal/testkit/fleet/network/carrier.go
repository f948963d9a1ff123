package network

import (
	"context"
	"time"

	"github.com/norvane/dagkv/internal/testkit/linkproxy"
	"github.com/norvane/dagkv/internal/testkit/packetlink"
)

// carrier moves the traffic of a Link.
type carrier interface {
	applySettings(settings LinkSettings)
	// stall holds the traffic, and returns when that or ctx has ended.
	stall(ctx context.Context, duration time.Duration)
	// drop silences the open connections for good. New ones work.
	drop()
	cut()
	setTargetBlocked(targetIndex int, listenAddress string, isBlocked bool)
	close()
}

type proxyCarrier struct{ *linkproxy.Proxy }

func (c proxyCarrier) applySettings(settings LinkSettings) {
	c.SetSettings(linkproxy.Settings{
		Delay:         settings.RoundTrip / 2,
		BitsPerSecond: int64(settings.MegabitsPerSecond * 1e6),
		CutAfterBytes: settings.BytesPerConnection,
	})
}

func (c proxyCarrier) stall(ctx context.Context, duration time.Duration) {
	c.Stall(ctx, duration)
}

func (c proxyCarrier) drop() {
	c.UpdateSettings(func(settings *linkproxy.Settings) { settings.Blackhole = true })
	c.UpdateSettings(func(settings *linkproxy.Settings) { settings.Blackhole = false })
}

func (c proxyCarrier) cut() { c.Cut() }

func (c proxyCarrier) setTargetBlocked(_ int, listenAddress string, isBlocked bool) {
	c.SetTargetBlackhole(listenAddress, isBlocked)
}

func (c proxyCarrier) close() { _ = c.Close() } // Only closing a listener twice fails.

type packetCarrier struct {
	*packetlink.Link
	// traceOffset keeps the nodes that share a trace from losing their capacity together.
	traceOffset time.Duration
}

func (c packetCarrier) applySettings(settings LinkSettings) {
	converted := packetlink.Settings{
		RoundTrip: settings.RoundTrip, Jitter: settings.Jitter, Loss: settings.LossPercent / 100, MeanBurstLength: settings.LossBurst,
		QueueBytes: settings.QueueBytes, CutAfterBytes: settings.BytesPerConnection,
	}
	if trace := settings.Trace; trace.Down != nil {
		converted.Down, converted.Up = trace.Down.StartAt(c.traceOffset), trace.Up.StartAt(c.traceOffset)
	} else if rate := packetlink.Rate(settings.MegabitsPerSecond * 1e6); rate > 0 {
		converted.Down, converted.Up = rate, rate
	}
	c.SetSettings(converted)
}

func (c packetCarrier) stall(ctx context.Context, duration time.Duration) {
	c.Stall(duration)
	Sleep(ctx, duration)
}

func (c packetCarrier) drop() { c.Drop() }

func (c packetCarrier) cut() { c.Cut() }

func (c packetCarrier) setTargetBlocked(targetIndex int, _ string, isBlocked bool) {
	c.SetTargetBlocked(uint16(targetIndex), isBlocked)
}

func (c packetCarrier) close() {}
