package syncer

import (
	"fmt"
	"time"

	"github.com/norvane/dagkv/internal/defect"
)

// The send window keeps bulk data out of socket and modem buffers, where it
// would delay every other message and be lost with the connection.
const (
	// creditBytes is how much a receiver consumes before it reports that.
	creditBytes        = 16 << 10
	minWindowBytes     = 3 * creditBytes
	initialWindowBytes = 128 << 10
	maxWindowBytes     = 4 << 20
	// targetQueueDelay, plus half the round trip, is the queueing that the window aims for.
	targetQueueDelay = 60 * time.Millisecond
	// liveQueueDelay applies to a live stream. In a burst both ends are busy, and
	// a window that shrinks with their processing time falls below the write rate.
	liveQueueDelay = 600 * time.Millisecond
)

// flowControl is a delay-based window on the pack bytes that the peer has not yet consumed.
type flowControl struct {
	window       uint64
	sent, acked  uint64
	minRoundTrip time.Duration
	// inFlight has one entry per creditBytes or so, oldest first.
	inFlight []sendTime
}

type sendTime struct {
	sent uint64
	at   time.Time
}

func (f *flowControl) getRoom() int {
	if defect.IsEnabled(defect.UnboundedWindow) {
		return int(f.window)
	}
	return int(f.window - min(f.window, f.sent-f.acked))
}

func (f *flowControl) recordSend(now time.Time, size int) {
	f.sent += uint64(size)
	if last := len(f.inFlight) - 1; last > 0 && f.sent-f.inFlight[last-1].sent < creditBytes {
		f.inFlight = f.inFlight[:last]
	}
	f.inFlight = append(f.inFlight, sendTime{f.sent, now})
}

func (f *flowControl) recordRoundTrip(sample time.Duration) {
	if f.minRoundTrip == 0 || sample < f.minRoundTrip {
		f.minRoundTrip = max(sample, 1)
	}
}

func (f *flowControl) recordCredit(now time.Time, size uint64, isLive bool) error {
	if size == 0 || size > f.sent-f.acked {
		return fmt.Errorf("peer reports %d bytes consumed of %d in flight", size, f.sent-f.acked)
	}
	wasLimiting := f.sent-f.acked >= f.window/2
	f.acked += size
	for f.inFlight[0].sent < f.acked && !defect.IsEnabled(defect.LeakedSendTimes) {
		f.inFlight = f.inFlight[1:]
	}
	queueDelay := targetQueueDelay
	if isLive {
		queueDelay = liveQueueDelay
	}
	if now.Sub(f.inFlight[0].at) > f.minRoundTrip*3/2+queueDelay {
		f.window = max(f.window-min(f.window, size/2), minWindowBytes)
	} else if wasLimiting {
		f.window = min(f.window+size, maxWindowBytes)
	}
	return nil
}
