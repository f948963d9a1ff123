package httpapi

import (
	"cmp"
	"math"
	"net/http"
	"strings"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/httpapi/protocol"
	"github.com/norvane/dagkv/internal/remotecall"
)

// cursorMemoryFactor is the memory of a feed's heads per byte of its cursor: the text, and two copies each of the parsed cursor and the traversal.
const cursorMemoryFactor = 8

func (s *Server) handleChanges(x *exchange) error { return s.streamChanges(x, x.query.Get("since")) }

// handleLongCursor takes the cursor from the body, since one with over 400 heads exceeds the limit of the headers.
func (s *Server) handleLongCursor(x *exchange) error {
	var since string
	if err := s.withControlBody(func(_ *exchange, body []byte) error {
		since = strings.TrimSpace(string(body))
		return nil
	})(x); err != nil {
		return err
	}
	if since == "" || x.query.Has("since") {
		return protocol.Errorf(dagkv.ErrInvalid, "POST /v1/changes takes the cursor as its body, and no since parameter")
	}
	return s.streamChanges(x, since)
}

func (s *Server) streamChanges(x *exchange, since string) error {
	limit, limitError := x.parseInteger("limit", 0, 0, math.MaxInt)
	follows, followError := x.parseBoolean("follow")
	acceptsGaps, gapsError := x.parseBoolean("gaps")
	isRaw, rawError := x.parseBoolean("raw")
	timeout, err := x.parseTimeout(defaultAfterTimeout)
	if err = cmp.Or(limitError, followError, gapsError, rawError, err, x.admitWait(), x.admitRetained(cursorMemoryFactor*int64(len(since)))); err != nil {
		return err
	}
	ctx, cancel := s.newWaitContext(x.request.Context())
	defer cancel()
	var datasets []string
	if x.dataset == dagkv.AllDatasets {
		if datasets = x.authorization.Datasets; len(datasets) == 0 {
			datasets = []string{dagkv.AllDatasets}
		}
	}
	changes, err := x.node.Changes(ctx, dagkv.ChangeOptions{
		Datasets: datasets, Since: since, Prefix: x.query.Get("prefix"), Limit: limit, Follow: follows && x.request.Method != http.MethodHead,
		Gaps: acceptsGaps, Raw: isRaw, WaitTimeout: max(timeout, time.Nanosecond),
	})
	if err != nil {
		return err
	}
	x.Header().Set("Content-Type", contentTypeJSONLines)
	x.Header().Set("X-Accel-Buffering", "no")
	writer := &chunkWriter{exchange: x}
	for change, err := range changes {
		if err != nil {
			return err // A cursor has preceded it, so the response ends with a whole line.
		}
		writer.endElement(append(protocol.StreamChange(writer.chunk, change, writer.flush), '\n'), 0)
		if change.Cursor != "" {
			if writer.chunk = writer.flush(writer.chunk); follows {
				_ = x.flush() // The next write reports a closed connection.
			}
		}
		if writer.failure != nil {
			return writer.failure
		}
	}
	return nil
}

func (s *Server) handleKeyHistory(x *exchange) error {
	key, options, err := x.parseVersionSelection()
	if err != nil {
		return err
	}
	return streamLines(x, x.node.History(x.request.Context(), key, options), func(buffer []byte, version dagkv.KeyVersion, flush protocol.FlushFunc) ([]byte, int) {
		return protocol.StreamVersion(buffer, version, flush), len(version.Value)
	})
}

func (s *Server) handleRevert(x *exchange) error {
	options := dagkv.RevertOptions{Author: x.query.Get("author"), Prefix: x.query.Get("prefix")}
	err := s.requireEmptyBody(x)
	if err != nil {
		return err
	}
	if options.DryRun, err = x.parseBoolean("dry_run"); err != nil {
		return err
	}
	if options.Since, err = protocol.ParseSince(x.query.Get("since"), time.Now()); err != nil {
		return err
	}
	start, err := x.parseStart(0)
	if err != nil {
		return err
	}
	lease, err := x.reserve(s.maintenanceSlots, 1)
	if err != nil {
		return err
	}
	defer lease.Release()
	ctx, cancel := s.newWaitContext(x.request.Context())
	defer cancel()
	if start.IsFromClient {
		ctx = remotecall.WithStart(ctx, start)
	}
	x.Header().Set("Content-Type", contentTypeJSONLines)
	writer := &chunkWriter{exchange: x}
	for result, err := range x.node.Revert(ctx, options) {
		if err != nil {
			if len(writer.chunk) > 0 {
				writer.flush(writer.chunk) // These lines report saved writes.
			}
			return err
		}
		line, _ := protocol.Marshal(result) // Strings always encode.
		if writer.endElement(append(writer.chunk, line...), 0); writer.failure != nil {
			return writer.failure
		}
	}
	writer.flush(writer.chunk)
	return writer.failure
}
