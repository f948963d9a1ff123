package packetlink

import (
	"math/rand/v2"
	"time"
)

// queue is the model of one direction: random loss, a drop-tail buffer, the capacity, and then the delay.
// It does no I/O, and its times count from Link.SetSettings.
type queue struct {
	settings Settings
	capacity Capacity
	random   *rand.Rand

	isInBurst    bool
	stalledUntil time.Duration
	// usedBytes is the capacity that has been used or has passed unused.
	usedBytes int64
	// buffered lists the packets that have not left the buffer, and bufferedBytes is their size.
	buffered      []departure
	bufferedBytes int
}

type departure struct {
	time time.Duration
	size int
}

// schedulePacket returns when a packet arrives at the other end, unless it is lost.
func (q *queue) schedulePacket(now time.Duration, size int) (arrival time.Duration, isDelivered bool) {
	for len(q.buffered) > 0 && q.buffered[0].time <= now {
		q.bufferedBytes -= q.buffered[0].size
		q.buffered = q.buffered[1:]
	}
	if q.drawLoss() || q.bufferedBytes+size > q.settings.getQueueBytes() {
		return 0, false
	}
	departureTime := max(now, q.stalledUntil)
	if q.capacity != nil {
		q.usedBytes = max(q.usedBytes, q.capacity.getBytes(departureTime)) + int64(size)
		departureTime = max(departureTime, q.capacity.getTime(q.usedBytes))
	}
	q.buffered, q.bufferedBytes = append(q.buffered, departure{departureTime, size}), q.bufferedBytes+size
	jitter := time.Duration(q.random.Float64() * float64(q.settings.Jitter))
	return departureTime + (q.settings.RoundTrip+jitter)/2, true
}

// drawLoss follows Gilbert's model, in which every packet of a burst is lost.
func (q *queue) drawLoss() bool {
	loss, burstLength := q.settings.Loss, q.settings.MeanBurstLength
	probability := loss
	if burstLength > 1 && loss < 1 {
		probability = loss / (1 - loss) / burstLength
		if q.isInBurst {
			probability = 1 - 1/burstLength
		}
	}
	q.isInBurst = q.random.Float64() < probability
	return q.isInBurst
}
