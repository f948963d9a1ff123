package overlay

import (
	"context"
	"slices"
	"time"
)

// maxPlannerGap is how late a tablet's planner may run before the process counts as having been suspended.
// iOS reclaims the sockets of a suspended app, and a reclaimed listener reports no error.
const maxPlannerGap = 10 * time.Second

// networkPeriod lasts from one pause, resume or network change to the next. The listeners and mDNS sockets end with it.
type networkPeriod struct {
	isPaused bool
	// ctx has already ended if isPaused.
	ctx    context.Context
	cancel context.CancelFunc
	// ended is closed when the next period starts.
	ended chan struct{}
}

// startPeriod needs Overlay.mutex.
func (o *Overlay) startPeriod(isPaused bool) {
	if o.network.cancel != nil {
		o.network.cancel()
		close(o.network.ended)
	}
	ctx, cancel := context.WithCancel(o.ctx)
	if isPaused {
		cancel()
	}
	o.network = networkPeriod{isPaused, ctx, cancel, make(chan struct{})}
}

// waitForNetwork returns the context of the current period once that is not paused, or nil after Close.
func (o *Overlay) waitForNetwork() context.Context {
	for o.ctx.Err() == nil {
		o.mutex.Lock()
		period := o.network
		o.mutex.Unlock()
		if !period.isPaused {
			return period.ctx
		}
		select {
		case <-period.ended:
		case <-o.ctx.Done():
		}
	}
	return nil
}

// SetPaused closes every socket and opens none, or resumes without any backoff.
func (o *Overlay) SetPaused(isPaused bool) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if isPaused != o.network.isPaused {
		for _, mesh := range o.meshes {
			mesh.planner.SetPaused(time.Now(), isPaused)
		}
		o.startPeriod(isPaused)
	}
}

// Reconnect replaces the node's sockets, and ends all backoff. A relay keeps its listener and its inbound connections.
func (o *Overlay) Reconnect() {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, mesh := range o.meshes {
		mesh.planner.Reconnect(time.Now())
	}
	if !o.isRelay() {
		o.startPeriod(o.network.isPaused)
	}
}

// SetProxyURL replaces Config.ProxyURL for the next dials, and reports whether they use another proxy than before.
func (o *Overlay) SetProxyURL(proxyURL string) (isChanged bool, err error) {
	return o.endpoint.SetProxyURL(proxyURL)
}

// reconnectAfterSuspension compares wall times, since the monotonic clock stops while a device sleeps.
func (o *Overlay) reconnectAfterSuspension(lastPlanTime, now time.Time) {
	if gap := now.Round(0).Sub(lastPlanTime.Round(0)); gap > maxPlannerGap && !o.isRelay() {
		o.logger.Debug("reconnecting after a suspension", "duration", gap.Round(time.Second))
		o.Reconnect()
	}
}

// packetSample is the number of packets from the start up to a time.
type packetSample struct {
	at    time.Time
	count uint64
}

func (o *Overlay) countPackets() uint64 { return o.endpoint.CountPackets() + o.mdnsPacketCount.Load() }

// samplePackets keeps a sample per second for the last minute. It needs Overlay.mutex.
func (o *Overlay) samplePackets(now time.Time) {
	if last := len(o.packetSamples) - 1; last < 0 || now.Sub(o.packetSamples[last].at) >= time.Second {
		o.packetSamples = slices.DeleteFunc(o.packetSamples, func(sample packetSample) bool { return now.Sub(sample.at) > time.Minute })
		o.packetSamples = append(o.packetSamples, packetSample{now, o.countPackets()})
	}
}

// CountRecentPackets estimates the packets sent and received in the last minute; see transport.Endpoint.CountPackets.
func (o *Overlay) CountRecentPackets() uint64 {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	return o.countPackets() - o.packetSamples[0].count
}
