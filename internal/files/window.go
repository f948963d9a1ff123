package files

import "time"

const (
	// minWindowBytes takes a quarter of a second at 1 Mbit/s.
	minWindowBytes = 32 << 10
	// initialInterleavedBytes is the first window of layers, which have the link to themselves. It is that of a fetch.
	initialInterleavedBytes = 128 << 10
	// maxWindowBytes fills 100 Mbit/s at a round trip of 300 ms.
	maxWindowBytes = 4 << 20
	// minQueueDelay is how long the bytes of files may queue on a link, where they delay every block, if the round trip is shorter.
	minQueueDelay = 200 * time.Millisecond
	// maxGrowth limits a window to this multiple of what the link has been seen to carry.
	maxGrowth = 4
	// windowLifetime is how long an unused window still describes the link.
	windowLifetime = 5 * time.Second
	// rangesPerWindow keeps the link busy while the receiver's next request travels.
	rangesPerWindow = 4
)

// window limits the bytes that are requested on one connection and not yet stored. It is the rate that the last request has
// met, times the round trip and the tolerated queueing. TCP alone would fill the queue of a modem or a proxy, which holds seconds.
type window struct {
	sizeBytes int64
	updatedAt time.Time
}

func (w *window) isMeasured(now time.Time) bool { return now.Sub(w.updatedAt) <= windowLifetime }

func (w *window) getSize(now time.Time) int64 {
	if !w.isMeasured(now) {
		return minWindowBytes
	}
	return w.sizeBytes
}

// recordReply takes the time in which flightBytes have arrived: a range, and those that were in flight when it was requested.
func (w *window) recordReply(now time.Time, flightBytes int64, elapsed, roundTrip time.Duration) {
	size, tolerated := w.getSize(now), roundTrip+max(minQueueDelay, roundTrip)
	estimate := int64(float64(flightBytes) * min(maxGrowth, tolerated.Seconds()/max(elapsed, 1).Seconds()))
	if elapsed > tolerated {
		size = min(size, estimate)
	} else {
		size = max(size, estimate)
	}
	w.sizeBytes, w.updatedAt = min(max(size, minWindowBytes), maxWindowBytes), now
}
