package syncer

import "time"

// In a burst a tablet uploads its writes as one chain per interval. Only a chain's last block
// becomes a head, and every writer links every head, so this divides the parent links of the
// whole fleet, and the relay's commits, by the length of a chain.
const (
	burstBlocksPerSecond = 750
	burstUploadInterval  = time.Second
)

// rateSample is the log length in one announcement of the source.
type rateSample struct {
	sourceName string
	at         time.Time
	end        uint64
}

// adaptUploadInterval measures the source's log, since that of a lagging tablet grows slowly.
func (r *Replica) adaptUploadInterval(now time.Time) {
	source, previous := r.parent, r.sourceSample
	if r.config.IsRelay || source == nil || !source.peer.IsRelay || now.Sub(source.offer.receivedAt) > maxSourceSilence {
		r.sourceSample, r.sourcePacer.interval = rateSample{}, sourcePushInterval
		return
	}
	current := rateSample{source.peer.Name, source.offer.receivedAt, source.offer.latest.end}
	if !current.at.After(previous.at) {
		return
	}
	r.sourceSample, r.sourcePacer.interval = current, sourcePushInterval
	if current.sourceName == previous.sourceName && float64(current.end) > float64(previous.end)+burstBlocksPerSecond*current.at.Sub(previous.at).Seconds() {
		r.sourcePacer.interval = burstUploadInterval
	}
}
