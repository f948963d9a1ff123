package transfer

import (
	"fmt"
	"time"

	"github.com/norvane/dagkv/internal/defect"
)

// TCP sets the rate. The send window only limits what can wait in the receiver's memory, and in
// the buffers of a proxy or a modem, where it delays every other message. See journal/real-links.md.
const (
	// creditBytes is how much a receiver consumes before it reports that.
	creditBytes    = 16 << 10
	minWindowBytes = 3 * creditBytes
	// InitialWindowBytes is the window of a first connection.
	InitialWindowBytes = 128 << 10
	maxWindowBytes     = 4 << 20
	// The window shrinks at a queueing of maxQueueDelay, or of recoveryRoundTrips if that is longer. This
	// exceeds what retransmissions, jitter and a busy receiver add, or the window would idle the link.
	maxQueueDelay      = 600 * time.Millisecond
	recoveryRoundTrips = 3
	// sendsPerWindow bounds the share of the window, and so the time, for which one write delays control messages.
	sendsPerWindow = 16
)

// flowControl is a window on the pack bytes that the peer has not yet consumed.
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

// getSendLimit returns the bytes after which one write takes no further fragment.
func (f *flowControl) getSendLimit() int { return min(f.getRoom(), int(f.window/sendsPerWindow)) }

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

func (f *flowControl) recordCredit(now time.Time, size uint64) error {
	if size == 0 || size > f.sent-f.acked {
		return fmt.Errorf("peer reports %d bytes consumed of %d in flight", size, f.sent-f.acked)
	}
	wasLimiting := f.sent-f.acked >= f.window/2
	f.acked += size
	for f.inFlight[0].sent < f.acked && !defect.IsEnabled(defect.LeakedSendTimes) {
		f.inFlight = f.inFlight[1:]
	}
	if now.Sub(f.inFlight[0].at) > f.minRoundTrip+max(maxQueueDelay, recoveryRoundTrips*f.minRoundTrip) {
		f.window = max(f.window-min(f.window, size/2), minWindowBytes)
	} else if wasLimiting {
		f.window = min(f.window+size, maxWindowBytes)
	}
	return nil
}
