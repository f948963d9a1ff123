package overlay

import (
	"context"
	"errors"
	"fmt"
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/transport"
)

// Link is one authenticated connection. One goroutine may call Receive; all
// other methods are safe for concurrent use.
type Link struct {
	overlay *Overlay
	conn    *transport.Conn
	// entry is the dialled address. It is nil for an inbound link.
	entry     *addressEntry
	startTime time.Time
	// sequence is the value of Overlay.linkSequence that admitted the link.
	sequence uint32

	ctx    context.Context
	cancel context.CancelFunc
	// predecessorDone is closed when Serve has returned for the link that this one replaced.
	predecessorDone <-chan struct{}
	// served is closed at Serve's first use of the link, done after its return.
	served, done chan struct{}
	markServed   func()

	syncByteCount atomic.Uint64
	// minimumRoundTrip excludes the queueing delay of bulk transfers. Zero is unknown.
	minimumRoundTrip atomic.Int64
	// waitOffset is the time from startTime until Receive began to wait for a frame, or 0 if it is not waiting.
	waitOffset atomic.Int64

	// Overlay.mutex guards the remaining fields.

	// confirmed means that the peer's hello has arrived, so both ends admitted the link.
	confirmed bool
	hello     hello
	// wasConsidered means that chooseSource has seen the link.
	wasConsidered bool
	// status is the peer's latest report.
	status status
	// retired means that one end closes the link on purpose, which is no failure.
	retired bool
	// replacedIncarnation is the other process of the same name whose link this one replaced.
	replacedIncarnation uint32
	// rebalanceTime is when the relay last asked the tablet to move.
	rebalanceTime time.Time
	outbox        outbox
}

// PeerName returns the name in the peer's certificate.
func (l *Link) PeerName() string { return l.conn.Peer.Name }

// PeerRole returns the role in the peer's certificate.
func (l *Link) PeerRole() identity.Role { return l.conn.Peer.Role }

// Outbound reports whether this node dialled the connection.
func (l *Link) Outbound() bool { return l.entry != nil }

// Address returns the dialled address, or the remote address of an inbound link.
func (l *Link) Address() string {
	if l.Outbound() {
		return l.entry.address
	}
	return l.conn.RemoteAddress()
}

// ByteCounts returns this connection's traffic, TLS overhead included.
func (l *Link) ByteCounts() (received, sent uint64) { return l.conn.ByteCounts() }

// SetRoundTrip reports a measured round-trip time, which guides relay choice.
func (l *Link) SetRoundTrip(roundTrip time.Duration) {
	if current := l.getRoundTrip(); roundTrip > 0 && (current == 0 || roundTrip < current) {
		l.minimumRoundTrip.Store(int64(roundTrip))
	}
}

func (l *Link) getRoundTrip() time.Duration { return time.Duration(l.minimumRoundTrip.Load()) }

// Receive returns the next sync frame, which the caller owns. It handles the
// overlay's own frames on the way.
func (l *Link) Receive() ([]byte, error) {
	l.markServed()
	for {
		l.waitOffset.Store(int64(time.Since(l.startTime)))
		lane, frame, err := l.conn.Receive()
		l.waitOffset.Store(0)
		if errors.Is(err, io.EOF) {
			return nil, fmt.Errorf("connection closed by the peer: %w", err)
		}
		if err != nil {
			return nil, err
		}
		switch lane {
		case transport.LaneSync:
			l.syncByteCount.Add(uint64(len(frame)))
			return frame, nil
		case transport.LaneControl:
			if err := l.overlay.handleControlFrame(l, frame); err != nil {
				return nil, err
			}
		}
	}
}

// Send writes sync frames of at most transport.MaxFrameBytes each, contiguously.
// It blocks while the peer does not read, until the link closes.
func (l *Link) Send(frames ...[]byte) error {
	l.markServed()
	for _, frame := range frames {
		l.syncByteCount.Add(uint64(len(frame)))
	}
	return l.conn.Send(transport.LaneSync, frames...)
}

// Close ends Serve's context and unblocks Send and Receive. It is idempotent.
func (l *Link) Close() error {
	l.cancel()
	_ = l.conn.Close() // The only error is that of a second Close.
	return nil
}

func (l *Link) isRelay() bool { return l.PeerRole() == identity.RoleRelay }

// getSilenceDeadline returns the time from which the link counts as silent, unless a frame arrives.
func (l *Link) getSilenceDeadline(now time.Time) time.Time {
	if offset := l.waitOffset.Load(); offset != 0 {
		return l.startTime.Add(time.Duration(offset) + maxRelaySilence)
	}
	return now.Add(maxRelaySilence)
}

// isOpen reports whether the link is neither closed nor about to be.
func (l *Link) isOpen() bool { return !l.retired && l.ctx.Err() == nil }

func (o *Overlay) newLink(conn *transport.Conn, entry *addressEntry) *Link {
	link := &Link{
		overlay:   o,
		conn:      conn,
		entry:     entry,
		startTime: time.Now(),
		served:    make(chan struct{}),
		done:      make(chan struct{}),
	}
	link.markServed = sync.OnceFunc(func() { close(link.served) })
	link.ctx, link.cancel = context.WithCancel(o.ctx)
	return link
}
