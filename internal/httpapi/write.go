package httpapi

import (
	"cmp"
	"context"
	"errors"
	"io"
	"math"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/defect"
	"github.com/norvane/dagkv/internal/httpapi/protocol"
	"github.com/norvane/dagkv/internal/remotecall"
)

func (s *Server) handlePut(x *exchange) error {
	operation, err := s.parseOperation(x)
	if err != nil {
		return err
	}
	return s.serveWrite(x, dagkv.MaxValueBytes, x.estimateBodyBytes(dagkv.MaxValueBytes), func(body io.Reader) ([]dagkv.Operation, error) {
		value, err := readValue(body, x.request.ContentLength)
		operation := operation
		operation.Value = value
		return []dagkv.Operation{operation}, err
	})
}

// estimateBodyBytes returns maxBytes for a body whose length is unknown.
func (x *exchange) estimateBodyBytes(maxBytes int64) int64 {
	if x.request.ContentLength < 0 {
		return maxBytes
	}
	return min(x.request.ContentLength, maxBytes)
}

func readValue(body io.Reader, contentLength int64) ([]byte, error) {
	if contentLength < 0 {
		return io.ReadAll(body)
	}
	value := make([]byte, contentLength)
	_, err := io.ReadFull(body, value)
	return value, err
}

func (s *Server) handleDelete(x *exchange) error {
	operation, err := s.parseOperation(x)
	if err != nil {
		return err
	}
	operation.Delete = true
	return s.serveWrite(x, dagkv.MaxValueBytes, x.estimateBodyBytes(dagkv.MaxValueBytes), func(body io.Reader) ([]dagkv.Operation, error) {
		_, err := io.Copy(io.Discard, body)
		return []dagkv.Operation{operation}, err
	})
}

func (s *Server) handleBatch(x *exchange) error {
	if err := rejectConditionalHeaders(x); err != nil {
		return err
	}
	// A short operation takes far more memory than its JSON.
	const minOperationJSONBytes, operationOverheadBytes = 22, 512
	bodyBytes := x.estimateBodyBytes(protocol.MaxBatchBodyBytes)
	decodedBytes := bodyBytes + min(bodyBytes/minOperationJSONBytes, dagkv.MaxBatchOperations)*operationOverheadBytes
	return s.serveWrite(x, protocol.MaxBatchBodyBytes, decodedBytes, func(body io.Reader) ([]dagkv.Operation, error) {
		return protocol.DecodeBatch(protocol.DecodeText(body))
	})
}

func rejectConditionalHeaders(x *exchange) error {
	if parseEntityTags(x.request, "If-Match") != nil || parseEntityTags(x.request, "If-None-Match") != nil {
		return protocol.Errorf(dagkv.ErrInvalid, "If-Match and If-None-Match apply to one key; use if_version or if_absent in the operations of a batch")
	}
	return nil
}

// parseConditions returns the key and the conditions of a write, apart from the entity tags of If-Match, of which one must match.
func (x *exchange) parseConditions() (operation dagkv.Operation, tags []string, err error) {
	if operation.Key, err = x.parseKey(); err != nil {
		return operation, nil, err
	}
	if tags := parseEntityTags(x.request, "If-None-Match"); tags != nil {
		if !slices.Equal(tags, []string{"*"}) {
			return operation, nil, protocol.Errorf(dagkv.ErrInvalid, "If-None-Match on a write must be *")
		}
		operation.IfAbsent = true
	}
	tags = parseEntityTags(x.request, "If-Match")
	if operation.IfPresent = slices.Contains(tags, "*"); operation.IfPresent {
		return operation, nil, nil
	}
	return operation, tags, nil
}

// parseOperation returns the key and the conditions of a PUT or DELETE.
func (s *Server) parseOperation(x *exchange) (dagkv.Operation, error) {
	operation, tags, err := x.parseConditions()
	if err != nil || tags == nil {
		return operation, err
	}
	// This read only selects one of the tags. The node checks it again under its commit lock.
	current, err := s.getWithSlot(x, operation.Key, false)
	if err != nil && !errors.Is(err, dagkv.ErrNotFound) {
		return operation, err
	}
	// The tag of /v1/documents also covers the puts that have lost.
	if index := slices.IndexFunc(tags, func(tag string) bool { return strings.HasPrefix(strings.Trim(tag, `"`), string(current.Version)+"-") }); index >= 0 && !containsVersion(tags, current.Version) {
		current.Version = dagkv.Version(strings.Trim(tags[index], `"`))
	}
	if !containsVersion(tags, current.Version) {
		return operation, newVersionMismatchError(operation.Key, current.Version)
	}
	if !defect.IsEnabled(defect.RacyCondition) {
		operation.IfVersion = current.Version
	}
	return operation, nil
}

// resultBytesPerOperation covers a version in the result of a batch, and in its JSON.
const resultBytesPerOperation = 128

type operationDecoder func(body io.Reader) ([]dagkv.Operation, error)

// writeParameters are those of any write of keys. timeout limits the wait for a relay.
type writeParameters struct {
	waitsForRelay bool
	timeout       time.Duration
	start         remotecall.Start
}

// parseWriteParameters precedes the write, so that a 400 means that nothing was saved.
func (x *exchange) parseWriteParameters() (parameters writeParameters, err error) {
	if parameters.waitsForRelay = x.query.Has("wait"); parameters.waitsForRelay && x.query.Get("wait") != "relay" {
		return parameters, protocol.Errorf(dagkv.ErrInvalid, "wait=%.40q is not supported; the only value is relay", x.query.Get("wait"))
	}
	if parameters.timeout, err = x.parseTimeout(math.MaxInt64); err != nil {
		return parameters, err
	}
	if parameters.start, err = x.parseStart(remotecall.DefaultGracePeriod); err == nil && parameters.waitsForRelay {
		err = x.admitWait()
	}
	return parameters, err
}

func (s *Server) serveWrite(x *exchange, maxBodyBytes, decodedBytes int64, decode operationDecoder) error {
	parameters, err := x.parseWriteParameters()
	if err != nil {
		return err
	}
	body, err := x.openBody(maxBodyBytes, bodyIdleTimeout)
	if err != nil {
		return err
	}
	// The lease covers the body until the commit, and then a result that is sent at once.
	lease, err := s.reserveBody(x, decodedBytes)
	if err != nil {
		return err
	}
	defer lease.Release()
	operations, err := decode(body)
	resultBytes := int64(len(operations)) * resultBytesPerOperation
	if err == nil && parameters.waitsForRelay {
		err = x.admitRetained(resultBytes)
	}
	if err != nil {
		return err
	}
	ctx, cancel := x.newCommitContext(remotecall.WithStart(x.request.Context(), parameters.start))
	defer cancel()
	result, err := x.node.Apply(ctx, operations)
	x.Header().Set(protocol.TicketHeader, x.node.IssueTicket().String())
	if err != nil {
		return err
	}
	if parameters.waitsForRelay || resultBytes <= unbudgetedBodyBytes {
		lease.Release()
	} else if lease != nil {
		lease.Resize(resultBytes)
	}
	return s.finishWrite(x, parameters, result, func(ctx context.Context) error { return x.node.WaitForRelay(ctx, result.Block) })
}

// finishWrite responds to a write that is saved.
func (s *Server) finishWrite(x *exchange, parameters writeParameters, result dagkv.WriteResult, waitForRelay func(context.Context) error) error {
	response := protocol.NewWriteResponse(result, x.request.Method == http.MethodPost)
	if parameters.waitsForRelay {
		if err := s.waitWithTimeout(x, parameters.timeout, waitForRelay); err != nil {
			// The class of err, such as closed or unauthorized, would tell the client that nothing was saved.
			cause := cmp.Or[error](x.getInterruption(), protocol.ConvertError(err))
			failure := protocol.Errorf(context.DeadlineExceeded, "block %s is saved here and will replicate, but no relay has confirmed it: %s", result.Block, cause)
			failure.SetWrite(response)
			return failure
		}
	}
	x.Header().Set("ETag", `"`+string(result.Version)+`"`)
	return x.writeJSON(response)
}
