package syncer

import (
	"time"

	"github.com/norvane/dagkv/internal/tree"
)

// In a burst a tablet uploads its writes as one chain per interval. Only a chain's last block
// becomes a head, and every writer links every head, so this divides the parent links of the
// whole fleet, and the relay's commits, by the length of a chain.
const (
	burstBlocksPerSecond = 750
	burstUploadInterval  = time.Second
)

// rateSample is the log length in one announcement of the upstream.
type rateSample struct {
	upstreamName string
	at           time.Time
	end          uint64
}

// adaptUploadInterval measures the upstream's log, since that of a lagging tablet grows slowly.
func (r *Replica) adaptUploadInterval(now time.Time) {
	upstream, previous := r.upstream, r.pacers.upstreamSample
	if r.config.IsRelay || upstream == nil || !upstream.peer.IsRelay || now.Sub(upstream.offer.receivedAt) > tree.FailoverTimeout {
		r.pacers.upstreamSample, r.pacers.upstream.interval = rateSample{}, upstreamPushInterval
		return
	}
	current := rateSample{upstream.peer.Name, upstream.offer.receivedAt, upstream.offer.latest.End}
	if !current.at.After(previous.at) {
		return
	}
	r.pacers.upstreamSample, r.pacers.upstream.interval = current, upstreamPushInterval
	if current.upstreamName == previous.upstreamName && float64(current.end) > float64(previous.end)+burstBlocksPerSecond*current.at.Sub(previous.at).Seconds() {
		r.pacers.upstream.interval = burstUploadInterval
	}
}
