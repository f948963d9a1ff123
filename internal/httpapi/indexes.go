package httpapi

import (
	"cmp"
	"math"
	"net/http"
	"sync"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/budget"
	"github.com/norvane/dagkv/internal/httpapi/protocol"
	"github.com/norvane/dagkv/internal/query"
)

// indexStartMemoryFactor is the memory of a query per byte of its start_after: the text, its elements, and two encodings of those.
const indexStartMemoryFactor = 4

func (s *Server) handleIndex(x *exchange) error { return s.streamIndex(x, x.query.Get("start_after")) }

// handleLongIndexStart takes start_after from the body, since a member of a document can exceed the limit of the headers.
func (s *Server) handleLongIndexStart(x *exchange) error {
	var startAfter string
	if err := s.withControlBody(func(_ *exchange, body []byte) error {
		startAfter = string(body)
		return x.admitRetained(indexStartMemoryFactor * int64(len(body)))
	})(x); err != nil {
		return err
	}
	if startAfter == "" || x.query.Has("start_after") {
		return protocol.Errorf(dagkv.ErrInvalid, "POST /v1/indexes/NAME takes start_after as its body, and not as a parameter")
	}
	return s.streamIndex(x, startAfter)
}

func (s *Server) streamIndex(x *exchange, startAfter string) error {
	limit, limitError := x.parseInteger("limit", 0, 0, math.MaxInt)
	isLive, watchError := x.parseBoolean("watch")
	hasMarkers, markersError := x.parseBoolean("markers")
	options, err := protocol.IndexQuery{
		Equal: x.query["equal"], From: x.query.Get("from"), To: x.query.Get("to"), StartAfter: startAfter, Limit: limit,
	}.Parse()
	if err = cmp.Or(limitError, watchError, markersError, err); err != nil {
		return err
	}
	if isLive && x.request.Method != http.MethodHead {
		return s.streamLiveQuery(x, options, hasMarkers)
	}
	return s.withStreamLease(func(x *exchange) error {
		return streamDocuments(x, x.node.ScanIndex(x.request.Context(), x.parameter, options))
	})(x)
}

// streamLease is the query.ValueBudget of one live query.
type streamLease struct {
	exchange *exchange
	pool     *budget.Pool
	// lease is nil while none is held.
	lease *budget.Lease
}

func (l *streamLease) TryAcquire() bool {
	if l.lease == nil {
		l.lease = l.pool.TryAcquire(streamReservationBytes, &l.exchange.client)
	}
	return l.lease != nil
}

func (l *streamLease) Acquire() (err error) {
	if l.lease == nil {
		l.lease, err = l.exchange.reserve(l.pool, streamReservationBytes)
	}
	return err
}

func (l *streamLease) Release() {
	l.lease.Release()
	l.lease = nil
}

// streamLiveQuery holds a stream lease only during a group of events. It starts the response with the first one, so that an early error has its own status code.
func (s *Server) streamLiveQuery(x *exchange, options dagkv.IndexOptions, hasMarkers bool) error {
	if err := x.admitWait(); err != nil {
		return err
	}
	lease := &streamLease{exchange: x, pool: s.streamBudget}
	err := lease.Acquire()
	if err != nil {
		return err
	}
	ctx, cancel := s.newWaitContext(x.request.Context())
	// A space is no line, so a client that parses each line needs no code for the heartbeat.
	stream := &eventStream{exchange: x, cancel: cancel, hasPending: make(chan struct{}, 1), heartbeat: " "}
	var flusher sync.WaitGroup
	hasStarted := false
	for event, eventError := range x.node.WatchIndex(query.WithValueBudget(ctx, lease), x.parameter, options) {
		if err = eventError; err == nil && len(event.Value) > unbudgetedEventBytes {
			err = lease.Acquire()
		}
		if err != nil {
			break
		}
		if !hasStarted {
			hasStarted = true
			x.Header().Set("Content-Type", contentTypeJSONLines)
			x.Header().Set("X-Accel-Buffering", "no")
			flusher.Go(func() { stream.flushUntilDone(ctx) })
		}
		if !event.Current || hasMarkers {
			stream.appendText(func(buffer []byte) []byte {
				return append(protocol.StreamIndexEvent(buffer, event, stream.sendBuffer), '\n')
			})
		}
		if event.Current {
			stream.flush("")
		}
	}
	isCanceled := ctx.Err() != nil && !x.isEvicted.Load()
	cancel()
	flusher.Wait()
	if lease.Release(); !hasStarted {
		return err
	}
	if stream.flush(""); isCanceled {
		return nil
	}
	return err
}
