package httpapi

import (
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
	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

const (
	defaultAfterTimeout = 10 * time.Second
	// streamChunkBytes is how much of a scan or watch is buffered before a write.
	streamChunkBytes = 64 << 10
)

// waitForAfterBlocks returns once the blocks in the after parameter are merged.
func (s *Server) waitForAfterBlocks(x *exchange) error {
	for _, block := range x.query["after"] {
		if block == "" {
			continue
		}
		if err := s.waitForBlock(x, dagkv.BlockID(block)); err != nil {
			return err
		}
	}
	return nil
}

func (s *Server) waitForBlock(x *exchange, block dagkv.BlockID) error {
	timeout, err := x.parseTimeout(defaultAfterTimeout)
	if err != nil {
		return err
	}
	if err := s.requireReady(); err != nil {
		return err
	}
	err = s.waitWithTimeout(x, timeout, s.node.WaitForBlock, block)
	if errors.Is(err, context.DeadlineExceeded) {
		return protocol.Errorf(err, "block %s was not merged here within %s", block, timeout)
	}
	return err
}

func (s *Server) waitWithTimeout(x *exchange, timeout time.Duration, wait func(context.Context, dagkv.BlockID) error, block dagkv.BlockID) error {
	ctx, cancelWait := s.newWaitContext(x.request.Context())
	defer cancelWait()
	ctx, cancelTimeout := context.WithTimeout(ctx, timeout)
	defer cancelTimeout()
	return wait(ctx, block)
}

func (s *Server) handleGet(x *exchange) error {
	key, err := x.parseKey()
	if err != nil {
		return err
	}
	record, release, err := readWithinBudget(x, s, key, s.node.Get, measureRecord)
	defer release()
	if record.Version != "" {
		x.Header().Set("ETag", `"`+string(record.Version)+`"`)
		x.Header().Set(protocol.ConflictsHeader, strconv.Itoa(record.ConflictCount))
	}
	if err != nil {
		return err
	}
	if tags := parseEntityTags(x.request, "If-Match"); tags != nil && !slices.Contains(tags, "*") && !containsVersion(tags, record.Version) {
		return newVersionMismatchError(key, record.Version)
	}
	if tags := parseEntityTags(x.request, "If-None-Match"); slices.Contains(tags, "*") || containsVersion(tags, record.Version) {
		x.WriteHeader(http.StatusNotModified)
		return nil
	}
	x.writeBody(http.StatusOK, contentTypeBinary, record.Value)
	return nil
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

func (s *Server) handleVersions(x *exchange) error {
	key, err := x.parseKey()
	if err != nil {
		return err
	}
	versions, release, err := readWithinBudget(x, s, key, s.node.Versions, measureVersions)
	defer release()
	if err != nil {
		return err
	}
	return x.writeJSON(protocol.EncodeVersions(versions))
}

func (s *Server) handleScan(x *exchange) error { return streamScan(x, s.node.Scan) }

func (s *Server) handleConflicts(x *exchange) error { return streamScan(x, s.node.Conflicts) }

func (s *Server) handleStaged(x *exchange) error {
	return streamRecords(x, s.node.StagedWrites(x.request.Context()))
}

func streamScan(x *exchange, scan func(context.Context, dagkv.ScanOptions) iter.Seq2[dagkv.Record, error]) error {
	limit, err := x.parseInteger("limit", 0, 0, math.MaxInt)
	if err != nil {
		return err
	}
	options := dagkv.ScanOptions{Prefix: x.query.Get("prefix"), StartAfter: x.query.Get("start_after"), Limit: limit}
	return streamRecords(x, scan(x.request.Context(), options))
}

// streamRecords starts the response only with the first chunk, so that an early error has its own status code.
func streamRecords(x *exchange, records iter.Seq2[dagkv.Record, error]) error {
	x.Header().Set("Content-Type", contentTypeJSONLines)
	var chunk []byte
	var writeError error
	flush := func(buffer []byte) []byte {
		if _, err := x.Write(buffer); err != nil {
			writeError = newDisconnectError(err)
		}
		return buffer[:0]
	}
	for record, err := range records {
		if err != nil {
			return err
		}
		chunk = append(protocol.StreamRecord(chunk, record, flush), '\n')
		// A record that is partly sent is finished at once, so that a later error starts on its own line.
		if len(chunk) >= streamChunkBytes || len(record.Value) > protocol.ValuePieceBytes {
			chunk = flush(chunk)
		}
		if writeError != nil {
			return writeError
		}
	}
	flush(chunk)
	return writeError
}

// newDisconnectError classifies a failed write of the response, which is not a failure of the node.
func newDisconnectError(err error) error {
	return protocol.Errorf(context.Canceled, "write response: %s", err)
}
