package httpapi

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/httpapi/protocol"
	"github.com/norvane/dagkv/internal/remotecall"
)

const (
	// attachmentBufferBytes is one verified extent.
	attachmentBufferBytes = 64 << 10
	// attachmentReservationBytes covers the buffers and the hash list of one transfer.
	attachmentReservationBytes = 256 << 10
)

func (s *Server) handlePutAttachment(x *exchange) error {
	operation, err := s.parseOperation(x)
	if err != nil {
		return err
	}
	parameters, err := x.parseWriteParameters()
	if err != nil {
		return err
	}
	body, err := x.openBody(dagkv.MaxAttachmentBytes, bodyIdleTimeout)
	if err != nil {
		return err
	}
	lease, err := x.reserve(s.attachmentBudget, attachmentReservationBytes)
	if err != nil {
		return err
	}
	defer lease.Release()
	var result dagkv.WriteResult
	err = x.node.WriteAttachment(x.request.Context(), body, func(reference []byte) (err error) {
		ctx, cancel := x.newCommitContext(remotecall.WithStart(x.request.Context(), parameters.start))
		defer cancel()
		operation.Value = reference
		result, err = x.node.Apply(ctx, []dagkv.Operation{operation})
		return err
	})
	if x.Header().Set(protocol.TicketHeader, x.node.IssueTicket().String()); err != nil {
		return err
	}
	lease.Release()
	return s.finishWrite(x, parameters, result, func(ctx context.Context) error {
		if err := x.node.WaitForRelay(ctx, result.Block); err != nil {
			return err
		}
		return x.node.WaitForContent(ctx, operation.Value)
	})
}

// readReference returns the winner of the request's key, or the live version that the parameter version names.
func (s *Server) readReference(x *exchange) (record dagkv.Record, err error) {
	if record.Key, err = x.parseKey(); err != nil {
		return record, err
	}
	if record.Version = dagkv.Version(x.query.Get("version")); record.Version == "" {
		return s.getWithSlot(x, record.Key, true)
	}
	// StartAfter selects the lesser versions, and this is the least text after the version.
	for version, err := range x.node.StreamVersions(x.request.Context(), record.Key, dagkv.VersionOptions{StartAfter: record.Version + "\x00", Limit: 1}) {
		if record.Value = version.Value; err != nil || version.Version == record.Version && !version.Deleted {
			return record, err
		}
	}
	return record, protocol.Errorf(dagkv.ErrNotFound, "key %q has no live version %.80q with a value", record.Key, record.Version)
}

func (s *Server) handleGetAttachment(x *exchange) error {
	record, err := s.readReference(x)
	if err != nil {
		return err
	}
	sizeBytes, isReference := dagkv.GetAttachmentSize(record.Value)
	if !isReference {
		return protocol.Errorf(dagkv.ErrInvalid, "the value of key %q is not an attachment; GET /v1/kv returns it", record.Key)
	}
	x.Header().Set("ETag", `"`+string(record.Version)+`"`)
	x.Header().Set(protocol.ConflictsHeader, strconv.Itoa(record.ConflictCount))
	if isAnswered, err := x.checkReadConditions(record.Key, record.Version); isAnswered || err != nil {
		return err
	}
	start, end, isPartial := int64(0), sizeBytes, false
	if tags := parseEntityTags(x.request, "If-Range"); tags == nil || containsVersion(tags, record.Version) {
		start, end, isPartial = parseRange(x.request.Header.Get("Range"), sizeBytes)
	}
	if isPartial && start >= end {
		x.Header().Set("Content-Range", fmt.Sprint("bytes */", sizeBytes))
		return protocol.Errorf(protocol.ErrInvalidRange, "the range %.60q is outside the %d bytes of the attachment", x.request.Header.Get("Range"), sizeBytes)
	}
	startResponse := func() {
		x.Header().Set("Accept-Ranges", "bytes")
		x.Header().Set("Content-Type", contentTypeBinary)
		if x.Header().Set("Content-Length", fmt.Sprint(end-start)); isPartial {
			x.Header().Set("Content-Range", fmt.Sprintf("bytes %d-%d/%d", start, end-1, sizeBytes))
			x.WriteHeader(http.StatusPartialContent)
		}
	}
	if x.request.Method == http.MethodHead {
		startResponse()
		return nil
	}
	return s.sendContent(x, record.Value, start, end, startResponse)
}

// sendContent calls startResponse once it has the first bytes, so that an early error has its own status code.
func (s *Server) sendContent(x *exchange, reference []byte, start, end int64, startResponse func()) error {
	if !x.node.HasContent(reference) {
		slot, err := x.reserve(s.fetchSlots, 1)
		if err != nil {
			return err
		}
		defer slot.Release()
	}
	lease, err := x.reserve(s.attachmentBudget, attachmentReservationBytes)
	if err != nil {
		return err
	}
	defer lease.Release()
	ctx, cancel := s.newWaitContext(x.request.Context())
	defer cancel()
	content, err := x.node.OpenContent(ctx, reference)
	if err != nil {
		return err
	}
	defer content.Close()
	if _, err := content.Seek(start, io.SeekStart); err != nil {
		return err
	}
	buffer := make([]byte, attachmentBufferBytes)
	for position := start; position < end || x.statusCode == 0; {
		piece := buffer[:min(end-position, attachmentBufferBytes-position%attachmentBufferBytes)]
		if _, err := io.ReadFull(content, piece); err != nil {
			return err
		}
		if x.isRevoked() {
			return errRevoked
		} else if position == start {
			startResponse()
		}
		if _, err := x.Write(piece); err != nil {
			return newDisconnectError(err)
		}
		position += int64(len(piece))
	}
	return nil
}

// parseRange returns the bytes that a Range header selects, of which there may be none. As RFC 9110 allows, it ignores an invalid one, and one with several ranges.
func parseRange(header string, sizeBytes int64) (start, end int64, isPartial bool) {
	text, hasUnit := strings.CutPrefix(header, "bytes=")
	firstText, lastText, hasHyphen := strings.Cut(strings.TrimSpace(text), "-")
	parse := func(text string) (int64, bool) {
		number, err := strconv.ParseUint(text, 10, 62)
		return int64(number), err == nil || errors.Is(err, strconv.ErrRange)
	}
	first, hasFirst := parse(firstText)
	last, hasLast := parse(lastText)
	switch {
	case !hasUnit || !hasHyphen:
	case firstText == "" && hasLast:
		return max(0, sizeBytes-last), sizeBytes, true
	case hasFirst && lastText == "":
		return first, sizeBytes, true
	case hasFirst && hasLast && first <= last:
		return first, min(last+1, sizeBytes), true
	}
	return 0, sizeBytes, false
}
