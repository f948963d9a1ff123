package syncer

import "time"

// In a burst a tablet uploads its writes as one chain per interval. Only a chain's last block
// becomes a head, and every writer links every head, so this divides the parent links of the
// whole fleet, and the relay's commits, by the length of a chain.
const (
	burstBlocksPerSecond = 750
	burstUploadInterval  = time.Second
)

// rateSample is the log length that the source had announced at the start of a measurement.
type rateSample struct {
	sourceName string
	at         time.Time
	end        uint64
}

// adaptUploadInterval measures the source's log, since that of a lagging tablet grows slowly.
func (r *Replica) adaptUploadInterval(now time.Time) {
	previous, current := r.sourceSample, rateSample{at: now}
	elapsed := now.Sub(previous.at)
	// A longer measurement during a burst keeps one late announcement from ending it.
	if r.config.IsRelay || elapsed < max(announceInterval+checkInterval, 3*r.sourcePacer.interval) {
		return
	}
	if r.parent != nil && r.parent.peer.IsRelay && r.parent.offer.hasAnnouncement {
		current.sourceName, current.end = r.parent.peer.Name, r.parent.offer.latest.end
	}
	r.sourceSample, r.sourcePacer.interval = current, sourcePushInterval
	if current.sourceName == previous.sourceName && float64(current.end) > float64(previous.end)+burstBlocksPerSecond*elapsed.Seconds() {
		r.sourcePacer.interval = burstUploadInterval
	}
}
