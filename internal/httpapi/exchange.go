package httpapi

import (
	"errors"
	"io"
	"math"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"sync/atomic"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/budget"
	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

const (
	contentTypeJSON      = "application/json"
	contentTypeJSONLines = "application/x-ndjson"
	contentTypeEvents    = "text/event-stream"
	contentTypeBinary    = "application/octet-stream"
)

// writePieceBytes is how much of a response is written at once, so that a budget sees a slow client's progress.
const writePieceBytes = 128 << 10

var errEvicted = protocol.Errorf(dagkv.ErrBusy, "the request body arrived too slowly while other requests were waiting for its memory")

// exchange is one request and its response. As a ResponseWriter it applies writeTimeout to each write.
type exchange struct {
	http.ResponseWriter
	controller *http.ResponseController
	request    *http.Request
	query      url.Values
	// parameter is the decoded remainder of the path: a key or a profile name.
	parameter string
	// dataset is the request's, dagkv.AllDatasets, or empty if it concerns the whole node. node is that of the dataset, or else Server.node.
	dataset      string
	node         *dagkv.Node
	writeTimeout time.Duration
	// arrivalTicket is the ticket of a write whose client supplies none.
	arrivalTicket dagkv.Ticket
	// statusCode is zero until the response has started.
	statusCode int
	// bodyConsumed is true once the request body has returned io.EOF or an error.
	bodyConsumed bool
	// afterError runs between the error response and the draining of the request body.
	afterError func()

	authorization dagkv.TokenAuthorization
	// stopInterrupting undoes interruptOnRevocation.
	stopInterrupting func()

	client budget.Client
	// isEvicted says that a budget has revoked a lease of this request.
	isEvicted      atomic.Bool
	budgets        *budgets
	retainedLease  *budget.Lease
	hasWaitingSlot bool
	// isResponding is statusCode != 0 for other goroutines. isResponseAborted says that an eviction or a revocation has interrupted the response.
	isResponding, isResponseAborted atomic.Bool
}

func newExchange(writer http.ResponseWriter, request *http.Request, parameter string, budgets *budgets) *exchange {
	header := writer.Header()
	header["Cache-Control"] = []string{"no-store"}
	header["X-Content-Type-Options"] = []string{"nosniff"}
	x := &exchange{
		ResponseWriter: writer,
		controller:     http.NewResponseController(writer),
		request:        request,
		parameter:      parameter,
		writeTimeout:   streamIdleTimeout,
		bodyConsumed:   request.ContentLength == 0,
		budgets:        budgets,
	}
	x.client.Revoke = x.evict
	if !x.bodyConsumed {
		// net/http discards a body that no handler reads, without a deadline of its own.
		_ = x.controller.SetReadDeadline(time.Now().Add(bodyIdleTimeout))
	}
	return x
}

// Unwrap gives http.ResponseController the underlying writer.
func (x *exchange) Unwrap() http.ResponseWriter { return x.ResponseWriter }

func (x *exchange) WriteHeader(statusCode int) {
	x.startResponse(statusCode)
	x.ResponseWriter.WriteHeader(statusCode)
}

func (x *exchange) startResponse(statusCode int) {
	x.statusCode = statusCode
	x.isResponding.Store(true)
	if x.getInterruption() != nil {
		// The read deadline of the interruption may have canceled the context of the connection, and so of its later requests.
		x.Header().Set("Connection", "close")
	}
}

// getInterruption returns the reason for which the server has ended the request's transfers, or nil.
func (x *exchange) getInterruption() error {
	switch {
	case x.isRevoked():
		return errRevoked
	case x.isEvicted.Load():
		return errEvicted
	}
	return nil
}

// evict interrupts the transfer in which the client has stalled. A client that has stalled in its body still gets the error.
func (x *exchange) evict() {
	if !x.isEvicted.Swap(true) {
		x.budgets.evictionCount.Add(1)
	}
	isResponding := x.isResponding.Load()
	if x.request.ContentLength != 0 && !isResponding {
		_ = x.controller.SetReadDeadline(time.Now())
	}
	if x.request.Method == http.MethodGet || isResponding {
		x.isResponseAborted.Store(true)
		_ = x.controller.SetWriteDeadline(time.Now())
	}
}

func (x *exchange) Write(data []byte) (writtenBytes int, err error) {
	// A body of known length is the result of a call that began before the revocation.
	if x.isRevoked() && x.Header().Get("Content-Length") == "" {
		return 0, errRevoked
	}
	if x.statusCode == 0 {
		x.startResponse(http.StatusOK)
	}
	x.client.BlockedCount.Add(1)
	defer x.client.BlockedCount.Add(-1)
	for piece := range slices.Chunk(data, writePieceBytes) {
		// A failure to set a deadline means a closed connection, which the write reports.
		_ = x.controller.SetWriteDeadline(time.Now().Add(x.writeTimeout))
		if x.isResponseAborted.Load() {
			_ = x.controller.SetWriteDeadline(time.Now())
		}
		count, err := x.ResponseWriter.Write(piece)
		x.client.ProgressBytes.Add(int64(count))
		if writtenBytes += count; err != nil {
			return writtenBytes, err
		}
	}
	return writtenBytes, nil
}

func (x *exchange) flush() error {
	x.client.BlockedCount.Add(1)
	defer x.client.BlockedCount.Add(-1)
	return x.controller.Flush()
}

func (x *exchange) writeBody(statusCode int, contentType string, body []byte) {
	x.Header().Set("Content-Type", contentType)
	x.Header().Set("Content-Length", strconv.Itoa(len(body)))
	x.WriteHeader(statusCode)
	_, _ = x.Write(body) // The client is gone, and the body is short of its Content-Length.
}

func (x *exchange) writeJSON(body any) error {
	encoded, err := protocol.Marshal(body)
	if err == nil {
		x.writeBody(http.StatusOK, contentTypeJSON, encoded)
	}
	return err
}

// finishWithError sends failure, or aborts a response that has started.
func (x *exchange) finishWithError(failure *protocol.Error) {
	body, _ := protocol.Marshal(protocol.ErrorResponse{Error: failure}) // Strings and integers always encode.
	if x.statusCode != 0 {
		if x.Header().Get("Content-Type") == contentTypeJSONLines {
			_, _ = x.Write(body)
			_ = x.controller.Flush()
		}
		// Omitting the last chunk makes HTTP clients report the response as truncated.
		panic(http.ErrAbortHandler)
	}
	if failure.StatusCode == http.StatusServiceUnavailable {
		x.Header().Set("Retry-After", "1")
	}
	// Closing a socket with unread input resets it, and a client that is still
	// sending then loses the response. So respond first and drain afterwards.
	mustDrain := x.afterError != nil || !x.bodyConsumed
	if mustDrain {
		_ = x.controller.EnableFullDuplex()
		x.Header().Set("Connection", "close")
	}
	x.writeBody(failure.StatusCode, contentTypeJSON, body)
	if !mustDrain {
		return
	}
	_ = x.controller.Flush()
	_ = x.controller.SetReadDeadline(time.Now().Add(drainTimeout))
	if x.afterError != nil {
		x.afterError()
	}
	_, _ = io.Copy(io.Discard, x.request.Body)
}

// openBody returns the request body with a size limit and an idle timeout. Its errors are API errors.
func (x *exchange) openBody(maxBytes int64, idleTimeout time.Duration) (io.Reader, error) {
	if encoding := x.request.Header.Get("Content-Encoding"); encoding != "" && encoding != "identity" {
		return nil, protocol.Errorf(dagkv.ErrInvalid, "Content-Encoding %.20q is not supported; send the body uncompressed", encoding)
	}
	if x.request.Header.Get("Content-Range") != "" {
		return nil, protocol.Errorf(dagkv.ErrInvalid, "Content-Range is not supported; send the whole body")
	}
	if x.request.ContentLength > maxBytes {
		return nil, newBodyTooLargeError(maxBytes)
	}
	return &bodyReader{exchange: x, maxBytes: maxBytes, idleTimeout: idleTimeout}, nil
}

const unlimitedBytes = math.MaxInt64

func newBodyTooLargeError(maxBytes int64) error {
	return protocol.Errorf(dagkv.ErrTooLarge, "the request body exceeds %d bytes", maxBytes)
}

type bodyReader struct {
	exchange            *exchange
	maxBytes, readBytes int64
	idleTimeout         time.Duration
}

func (b *bodyReader) Read(buffer []byte) (int, error) {
	x := b.exchange
	// After the body, net/http reads the socket to detect a disconnect. A deadline would cancel the request.
	// A small body has one deadline in all, since no budget would evict a client that trickles it.
	if length := x.request.ContentLength; !x.bodyConsumed && (b.readBytes == 0 || length < 0 || length > unbudgetedBodyBytes) {
		_ = x.controller.SetReadDeadline(time.Now().Add(b.idleTimeout))
	}
	if err := x.getInterruption(); err != nil {
		return 0, err
	}
	x.client.BlockedCount.Add(1)
	count, err := x.request.Body.Read(buffer)
	x.client.BlockedCount.Add(-1)
	x.client.ProgressBytes.Add(int64(count))
	b.readBytes += int64(count)
	if err := x.getInterruption(); err != nil {
		return 0, err
	}
	x.bodyConsumed = err != nil
	switch {
	case b.readBytes > b.maxBytes:
		return 0, newBodyTooLargeError(b.maxBytes)
	case err != nil && !errors.Is(err, io.EOF):
		return count, protocol.Errorf(dagkv.ErrInvalid, "read request body: %s", err)
	}
	return count, err
}

func (x *exchange) parseInteger(name string, defaultValue, minimum, maximum int) (int, error) {
	text := x.query.Get(name)
	if text == "" {
		return defaultValue, nil
	}
	value, err := strconv.Atoi(text)
	if err != nil || value < minimum {
		return 0, protocol.Errorf(dagkv.ErrInvalid, "%s=%.40q is not an integer of at least %d", name, text, minimum)
	}
	if value > maximum {
		return 0, protocol.Errorf(dagkv.ErrTooLarge, "%s=%d exceeds %d", name, value, maximum)
	}
	return value, nil
}

func (x *exchange) parseBoolean(name string) (bool, error) {
	// A bare dry_run must not mean false. In a read, an empty parameter is an absent one.
	if !x.query.Has(name) || x.query.Get(name) == "" && name != "dry_run" {
		return false, nil
	}
	value, err := strconv.ParseBool(x.query.Get(name))
	if err != nil {
		return false, protocol.Errorf(dagkv.ErrInvalid, "%s=%.40q is neither true nor false", name, x.query.Get(name))
	}
	return value, nil
}

func (x *exchange) parseTimeout(defaultValue time.Duration) (time.Duration, error) {
	return x.parseDuration("timeout", defaultValue)
}

// parseDuration accepts a Go duration or a number of seconds.
func (x *exchange) parseDuration(name string, defaultValue time.Duration) (time.Duration, error) {
	text := x.query.Get(name)
	if text == "" {
		return defaultValue, nil
	}
	duration := text
	if _, err := strconv.ParseFloat(text, 64); err == nil {
		duration += "s"
	}
	value, err := time.ParseDuration(duration)
	if err != nil || value < 0 {
		return 0, protocol.Errorf(dagkv.ErrInvalid, "%s=%.40q is not a duration such as 500ms, 30s or 12h", name, text)
	}
	return value, nil
}

func (x *exchange) parseKey() (string, error) {
	return x.parameter, dagkv.ValidateOperation(dagkv.Operation{Key: x.parameter})
}
