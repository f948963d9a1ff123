package httpapi

import (
	"cmp"
	"context"
	"errors"
	"hash/maphash"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

const (
	// heartbeatInterval keeps proxies and NAT mappings from closing an idle watch.
	heartbeatInterval = 15 * time.Second
	// A watch buffers watchChunkBytes and one value of up to unbudgetedEventBytes without a lease.
	watchChunkBytes, unbudgetedEventBytes = 8 << 10, 4 << 10
)

func (s *Server) handleWatch(x *exchange) error {
	reportsConflicts, err := x.parseBoolean("conflicts")
	isRaw, rawError := x.parseBoolean("raw")
	if err = cmp.Or(err, rawError, x.admitWait()); err != nil {
		return err
	}
	ctx, cancel := s.newWaitContext(x.request.Context())
	defer cancel()
	// EventSource reconnects with the original URL, so the header is the newer position.
	cursor := cmp.Or(x.request.Header.Get("Last-Event-ID"), x.query.Get("cursor"))
	stream := &eventStream{exchange: x, cancel: cancel, hasPending: make(chan struct{}, 1), heartbeat: ":\n\n"}
	events, err := x.node.Watch(ctx, dagkv.WatchOptions{
		Prefix: x.query.Get("prefix"), Cursor: cursor, Conflicts: reportsConflicts, Raw: isRaw,
		OnStart:    func(start string) { x.Header().Set(protocol.CursorHeader, start) },
		OnProgress: func(progress string) { stream.flush(makeCursorEvent(progress)) },
	})
	if err != nil {
		return err
	}
	// The start position is fixed, so a client that has the headers misses no later write.
	x.Header().Set("Content-Type", contentTypeEvents)
	x.Header().Set("X-Accel-Buffering", "no")
	x.WriteHeader(http.StatusOK)
	if x.request.Method == http.MethodHead {
		return nil
	}
	stream.flush(makeStartEvent(x))
	var flusher sync.WaitGroup
	flusher.Go(func() { stream.flushUntilDone(ctx) })
	for event, eventError := range events {
		if err = eventError; err == nil {
			err = s.sendEvent(stream, &event, isRaw)
		}
		if err != nil {
			break
		}
	}
	isCanceled := ctx.Err() != nil && !x.isEvicted.Load()
	cancel()
	flusher.Wait()
	stream.flush("")
	if isCanceled {
		return nil
	}
	return err
}

// makeStartEvent gives an EventSource the start cursor, as an id without data, which it does not dispatch.
// It cannot read protocol.CursorHeader, so a reconnect before the first event would skip the writes in between.
func makeStartEvent(x *exchange) string {
	if !strings.Contains(x.request.Header.Get("Accept"), contentTypeEvents) {
		return ""
	}
	return makeCursorEvent(x.Header().Get(protocol.CursorHeader))
}

func makeCursorEvent(cursor string) string { return "id: " + cursor + "\n\n" }

// sendEvent holds a lease for a large value until it is written.
func (s *Server) sendEvent(stream *eventStream, event *dagkv.Event, isRaw bool) error {
	if len(event.Value) <= unbudgetedEventBytes {
		stream.appendEvent(*event)
		return nil
	}
	seed := maphash.MakeSeed()
	current, valueHash := event.Record, maphash.Bytes(seed, event.Value)
	event.Value = nil // An event that waits holds no value.
	lease, err := s.reserveValue(stream.exchange, &current, isRaw, measureEvent)
	defer lease.Release()
	if err != nil && !errors.Is(err, dagkv.ErrNotFound) {
		return err
	}
	// A value that has replaced it during the wait has its own event later. A version alone may differ without one, if a patch has lost to a put.
	if current.Version == event.Version || maphash.Bytes(seed, current.Value) == valueHash {
		event.Value = current.Value
		stream.appendEvent(*event)
		stream.flush("")
	}
	return nil
}

func measureEvent(valueBytes int) int64 {
	return int64(valueBytes + protocol.MaxEscapeFactor*min(valueBytes, protocol.ValuePieceBytes))
}

// eventStream sends each event at once, and shares one write among the events of a burst.
type eventStream struct {
	exchange   *exchange
	cancel     context.CancelFunc
	hasPending chan struct{}
	// heartbeat is the text that is sent after each heartbeatInterval.
	heartbeat string

	// mutex guards pending and the writes to exchange.
	mutex   sync.Mutex
	pending []byte
}

func (e *eventStream) appendEvent(event dagkv.Event) {
	e.appendText(func(buffer []byte) []byte {
		buffer = append(append(append(buffer, "id: "...), event.Cursor...), "\ndata: "...)
		return append(protocol.StreamRecord(buffer, event.Record, e.sendBuffer), "\n\n"...)
	})
}

// appendText calls appendTo under the mutex, so that it may use sendBuffer.
func (e *eventStream) appendText(appendTo func(buffer []byte) []byte) {
	e.mutex.Lock()
	e.pending = appendTo(e.pending)
	isFull := len(e.pending) >= watchChunkBytes
	e.mutex.Unlock()
	if isFull {
		e.flush("")
		return
	}
	select {
	case e.hasPending <- struct{}{}:
	default:
	}
}

func (e *eventStream) flushUntilDone(ctx context.Context) {
	heartbeat := time.NewTicker(heartbeatInterval)
	defer heartbeat.Stop()
	for {
		select {
		case <-e.hasPending:
			e.flush("")
		case <-heartbeat.C:
			e.flush(e.heartbeat)
		case <-ctx.Done():
			return
		}
	}
}

// sendBuffer returns buffer emptied. A failure cancels the watch. The caller holds the mutex.
func (e *eventStream) sendBuffer(buffer []byte) []byte {
	if _, err := e.exchange.Write(buffer); err != nil || e.exchange.flush() != nil {
		e.cancel()
	}
	return buffer[:0]
}

// flush sends the pending events and then suffix.
func (e *eventStream) flush(suffix string) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	e.pending = e.sendBuffer(append(e.pending, suffix...))
	if cap(e.pending) > 2*watchChunkBytes {
		e.pending = nil // An idle watch must not retain the buffer of a large value.
	}
}
