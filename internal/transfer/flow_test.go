package transfer

import (
	"testing"
	"time"
)

// pathModel is a path with unlimited buffers.
type pathModel struct {
	bytesPerMillisecond int
	roundTrip           time.Duration
	// Once in ten round trips, delivery pauses for holdDuration while the bytes go on arriving, as it does during a retransmission.
	holdDuration time.Duration
}

// run sends for 600 round trips. It returns the fraction of the path's capacity that was used, and the longest wait in its buffers.
func (p pathModel) run(t *testing.T) (utilization float64, maxQueueDelay time.Duration) {
	roundTrip, duration := p.roundTrip, 600*p.roundTrip
	flow := flowControl{window: InitialWindowBytes}
	flow.recordRoundTrip(roundTrip)
	var creditTimes []time.Duration
	var busyUntil time.Duration
	for now := time.Duration(0); now < duration; now += time.Millisecond {
		for ; len(creditTimes) > 0 && creditTimes[0] <= now && now%(10*roundTrip) >= p.holdDuration; creditTimes = creditTimes[1:] {
			requireNoError(t, flow.recordCredit(time.Time{}.Add(now), creditBytes))
		}
		for flow.getRoom() > 0 {
			flow.recordSend(time.Time{}.Add(now), creditBytes)
			maxQueueDelay = max(maxQueueDelay, busyUntil-now)
			busyUntil = max(busyUntil, now) + creditBytes*time.Millisecond/time.Duration(p.bytesPerMillisecond)
			creditTimes = append(creditTimes, busyUntil+roundTrip)
		}
	}
	return float64(flow.acked) / float64(p.bytesPerMillisecond) / float64(duration.Milliseconds()), maxQueueDelay
}

func TestWindowCoversRetransmissions(t *testing.T) {
	for _, path := range []pathModel{{2500, 100 * time.Millisecond, 400 * time.Millisecond}, {1250, 600 * time.Millisecond, 1500 * time.Millisecond}} {
		if utilization, _ := path.run(t); utilization < 0.98 {
			t.Errorf("the sender used %.2f of path %+v, expected at least 0.98", utilization, path)
		}
	}
}

func TestWindowLimitsTheQueueInAProxy(t *testing.T) {
	if utilization, delay := (pathModel{250, 100 * time.Millisecond, 0}).run(t); utilization < 0.98 || delay > 2*time.Second {
		t.Errorf("the sender used %.2f of the path and queued %v, expected at least 0.98 and at most 2s", utilization, delay)
	}
}
