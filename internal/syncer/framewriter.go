package syncer

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/norvane/dagkv/internal/wire"
)

// frameWriter sends the frames of one session in order. A wait for the disk must not silence the connection, since
// all peers would then reconnect together. They leave a node that delivers nothing in any case.
type frameWriter struct {
	session    *Session
	connection Connection
	abort      func(error)
	// mutex is held from taking frames until they are sent. It guards hasFailed.
	mutex     sync.Mutex
	hasFailed bool
	// mayKeepAlive holds once the hello has been sent, except during sendKeepalive.
	mayKeepAlive atomic.Bool
	sendsHello   sync.Once
}

func (w *frameWriter) writeFrames(ctx context.Context, wake <-chan struct{}) {
	flushes := newWatchdog(func() { w.sendFrames(nil) })
	for ctx.Err() == nil {
		flushes.start()
		fragments, more, err := w.session.produceFragments(time.Now())
		if flushes.stop(); err != nil {
			w.abort(err)
			return
		}
		if !w.sendFrames(fragments) {
			return
		}
		if !more {
			select {
			case <-wake:
			case <-ctx.Done():
			}
		}
	}
}

// sendFrames sends the control messages and then fragments, and reports whether the connection still works.
func (w *frameWriter) sendFrames(fragments [][]byte) bool {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if frames := w.session.takeFrames(time.Now(), fragments); len(frames) > 0 && !w.hasFailed {
		if err := w.connection.Send(frames...); err != nil {
			// The reader gets a moment to drain what arrived before the cut.
			time.AfterFunc(time.Second, func() { w.abort(err) })
			w.hasFailed = true
		}
		w.sendsHello.Do(func() { w.mayKeepAlive.Store(true) })
	}
	return !w.hasFailed
}

// sendKeepalive needs neither Replica.mutex nor that of w, and does not block.
func (w *frameWriter) sendKeepalive() {
	if w.mayKeepAlive.CompareAndSwap(true, false) {
		go func() { w.mayKeepAlive.Store(w.connection.Send(wire.Encode(&wire.Keepalive{})) == nil) }()
	}
}

// watchdogInterval is below the shortest interval of keepalives.
const watchdogInterval = 2 * checkInterval

// watchdog calls a function once per watchdogInterval between start and stop, and causes no wake-up otherwise.
type watchdog struct {
	timer     *time.Timer
	isStarted atomic.Bool
}

func newWatchdog(onTimeout func()) *watchdog {
	w := new(watchdog)
	w.timer = time.AfterFunc(time.Hour, func() {
		if w.isStarted.Load() {
			onTimeout()
			w.timer.Reset(watchdogInterval)
		}
	})
	w.timer.Stop()
	return w
}

func (w *watchdog) start() {
	w.isStarted.Store(true)
	w.timer.Reset(watchdogInterval)
}

func (w *watchdog) stop() {
	w.isStarted.Store(false)
	w.timer.Stop()
}
