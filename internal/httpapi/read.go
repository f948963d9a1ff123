package httpapi

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/api"
	"github.com/norvane/dagkv/internal/budget"
	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

const (
	defaultAfterTimeout = 10 * time.Second
	// streamChunkBytes is how much of a scan is buffered before a write.
	streamChunkBytes = 64 << 10
)

// waitForAfterWrites returns once the writes in the after parameter are merged.
func (s *Server) waitForAfterWrites(x *exchange) error {
	if x.dataset == dagkv.AllDatasets && x.query.Get("after") != "" {
		return protocol.Errorf(dagkv.ErrInvalid, "after names a write of one dataset, so it excludes dataset=*")
	}
	for _, positionOrBlock := range x.query["after"] {
		if positionOrBlock == "" {
			continue
		}
		if err := s.waitForWrite(x, positionOrBlock); err != nil {
			return err
		}
	}
	return nil
}

func (s *Server) waitForWrite(x *exchange, positionOrBlock string) error {
	wait := func(ctx context.Context) error { return x.node.WaitForWrite(ctx, positionOrBlock, x.parameter) }
	timeout, err := x.parseTimeout(defaultAfterTimeout)
	if err != nil {
		return err
	}
	if err := x.requireReady(); err != nil {
		return err
	}
	if err := x.admitWait(); err != nil {
		if s.waitWithTimeout(x, 0, wait) == nil {
			return nil // A block that is merged needs no wait.
		}
		return err
	}
	err = s.waitWithTimeout(x, timeout, wait)
	if errors.Is(err, context.DeadlineExceeded) {
		return protocol.Errorf(err, "write %s was not known to be merged here within %s", positionOrBlock, timeout)
	}
	return err
}

func (s *Server) waitWithTimeout(x *exchange, timeout time.Duration, wait func(context.Context) error) error {
	ctx, cancelWait := s.newWaitContext(x.request.Context())
	defer cancelWait()
	ctx, cancelTimeout := context.WithTimeout(ctx, timeout)
	defer cancelTimeout()
	return wait(ctx)
}

func (s *Server) handleGet(x *exchange) error {
	key, keyError := x.parseKey()
	isRaw, err := x.parseBoolean("raw")
	if err = cmp.Or(keyError, err); err != nil {
		return err
	}
	record, err := s.getWithSlot(x, key, isRaw)
	if len(record.Value) > unbudgetedBodyBytes {
		var lease *budget.Lease
		x.writeTimeout = bodyIdleTimeout
		lease, err = s.reserveValue(x, &record, isRaw, func(valueBytes int) int64 { return int64(valueBytes) })
		defer lease.Release()
	}
	if record.Version != "" {
		x.Header().Set("ETag", `"`+string(record.Version)+`"`)
		x.Header().Set(protocol.ConflictsHeader, strconv.Itoa(record.ConflictCount))
	}
	if err != nil {
		return err
	}
	return x.writeIfConditionsHold(key, record.Version, contentTypeBinary, record.Value)
}

// writeIfConditionsHold answers a read of the entity with the unquoted ETag tag.
func (x *exchange) writeIfConditionsHold(key string, tag dagkv.Version, contentType string, body []byte) error {
	isAnswered, err := x.checkReadConditions(key, tag)
	if !isAnswered && err == nil {
		x.writeBody(http.StatusOK, contentType, body)
	}
	return err
}

// checkReadConditions sends 304 if the client has the entity.
func (x *exchange) checkReadConditions(key string, tag dagkv.Version) (isAnswered bool, err error) {
	if tags := parseEntityTags(x.request, "If-Match"); tags != nil && !slices.Contains(tags, "*") && !containsVersion(tags, tag) {
		return false, newVersionMismatchError(key, tag)
	}
	if tags := parseEntityTags(x.request, "If-None-Match"); slices.Contains(tags, "*") || containsVersion(removeWeakPrefixes(tags), tag) {
		x.WriteHeader(http.StatusNotModified)
		return true, nil
	}
	return false, nil
}

// parseEntityTags returns the elements of a conditional header, or nil when the header is absent.
func parseEntityTags(request *http.Request, header string) []string {
	var tags []string
	for _, line := range request.Header.Values(header) {
		for tag := range strings.SplitSeq(line, ",") {
			tags = append(tags, strings.TrimSpace(tag))
		}
	}
	return tags
}

// removeWeakPrefixes gives the weak comparison that RFC 9110 requires of If-None-Match. A proxy that compresses weakens an ETag.
func removeWeakPrefixes(tags []string) []string {
	for i, tag := range tags {
		tags[i] = strings.TrimPrefix(tag, "W/")
	}
	return tags
}

// containsVersion also accepts a tag whose quotes a shell has removed.
func containsVersion(tags []string, version dagkv.Version) bool {
	return version != "" && slices.ContainsFunc(tags, func(tag string) bool { return strings.Trim(tag, `"`) == string(version) })
}

func newVersionMismatchError(key string, current dagkv.Version) error {
	if current == "" {
		return protocol.Errorf(dagkv.ErrConditionFailed, "If-Match failed: key %q does not exist", key)
	}
	return protocol.Errorf(dagkv.ErrConditionFailed, "If-Match failed: key %q is at version %s", key, current)
}

func (s *Server) withStreamLease(handler handlerFunc) handlerFunc {
	return withLease(s.streamBudget, streamReservationBytes, handler)
}

func (s *Server) handleScan(x *exchange) error { return streamScan(x, x.node.Scan) }

func (s *Server) handleConflicts(x *exchange) error { return streamScan(x, x.node.Conflicts) }

func (s *Server) handleStaged(x *exchange) error {
	return streamRecords(x, x.node.StagedWrites(x.request.Context()))
}

func streamScan(x *exchange, scan func(context.Context, dagkv.ScanOptions) iter.Seq2[dagkv.Record, error]) error {
	options, err := x.parseScanOptions()
	if err != nil {
		return err
	}
	return streamRecords(x, scan(x.request.Context(), options))
}

func (x *exchange) parseScanOptions() (dagkv.ScanOptions, error) {
	limit, err := x.parseInteger("limit", 0, 0, math.MaxInt)
	isRaw, rawError := x.parseBoolean("raw")
	isReverse, reverseError := x.parseBoolean("reverse")
	return dagkv.ScanOptions{
		Prefix: x.query.Get("prefix"), StartAfter: x.query.Get("start_after"), End: x.query.Get("end"), Reverse: isReverse, Limit: limit, Raw: isRaw,
	}, cmp.Or(err, rawError, reverseError)
}

func streamRecords(x *exchange, records iter.Seq2[dagkv.Record, error]) error {
	return streamLines(x, records, func(buffer []byte, record dagkv.Record, flush protocol.FlushFunc) ([]byte, int) {
		return protocol.StreamRecord(buffer, record, flush), len(record.Value)
	})
}

// streamLines sends JSON Lines. appendLine also returns the size of the line's value.
func streamLines[Line any](x *exchange, lines iter.Seq2[Line, error], appendLine func([]byte, Line, protocol.FlushFunc) ([]byte, int)) error {
	x.Header().Set("Content-Type", contentTypeJSONLines)
	writer := &chunkWriter{exchange: x}
	flush := writer.flush
	for line, err := range lines {
		if _, isResumable := errors.AsType[*api.DamagedKeyError](err); isResumable && len(writer.chunk) > 0 {
			flush(writer.chunk) // The client continues after the damaged key, so it needs every earlier line.
		}
		if err != nil {
			return err
		}
		chunk, valueBytes := appendLine(writer.chunk, line, flush)
		if writer.endElement(append(chunk, '\n'), valueBytes); writer.failure != nil {
			return writer.failure
		}
	}
	flush(writer.chunk)
	return writer.failure
}

// chunkWriter starts the response only with the first chunk, so that an early error has its own status code.
type chunkWriter struct {
	exchange *exchange
	chunk    []byte
	failure  error
}

// flush is a protocol.FlushFunc.
func (w *chunkWriter) flush(buffer []byte) []byte {
	if _, err := w.exchange.Write(buffer); err != nil {
		w.failure = newDisconnectError(err)
	}
	return buffer[:0]
}

// endElement takes w.chunk with one more element, whose value has valueBytes.
// An element that is partly sent is finished at once, so that a later error starts on its own line.
func (w *chunkWriter) endElement(chunk []byte, valueBytes int) {
	w.chunk = chunk
	if len(chunk) >= streamChunkBytes || valueBytes > protocol.ValuePieceBytes {
		w.chunk = w.flush(chunk)
	}
}

// newDisconnectError classifies a failed write of the response, which is not a failure of the node.
func newDisconnectError(err error) error {
	return protocol.Errorf(context.Canceled, "write response: %s", err)
}
