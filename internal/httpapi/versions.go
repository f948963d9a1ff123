package httpapi

import (
	"math"
	"net/http"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

func (x *exchange) parseVersionSelection() (key string, options dagkv.VersionOptions, err error) {
	if key, err = x.parseKey(); err != nil {
		return key, options, err
	}
	options.StartAfter = dagkv.Version(x.query.Get("start_after"))
	options.Limit, err = x.parseInteger("limit", 0, 0, math.MaxInt)
	return key, options, err
}

// handleVersions sends a short list without a lease, so that it never queues behind scans.
func (s *Server) handleVersions(x *exchange) error {
	key, options, err := x.parseVersionSelection()
	if err != nil {
		return err
	}
	body, err := s.encodeShortVersionList(x, key, options)
	if err != nil {
		return err
	}
	if body != nil {
		x.writeBody(http.StatusOK, contentTypeJSON, body)
		return nil
	}
	lease, err := x.reserve(s.streamBudget, streamReservationBytes)
	if err != nil {
		return err
	}
	defer lease.Release()
	x.Header().Set("Content-Type", contentTypeJSON)
	var list protocol.VersionListEncoder
	writer := &chunkWriter{exchange: x}
	for version, err := range x.node.StreamVersions(x.request.Context(), key, options) {
		if err != nil {
			return err
		}
		if writer.endElement(list.AppendVersion(writer.chunk, version, writer.flush), len(version.Value)); writer.failure != nil {
			return writer.failure
		}
	}
	writer.flush(list.AppendEnd(writer.chunk))
	return writer.failure
}

// encodeShortVersionList returns nil if the list is longer than unbudgetedBodyBytes.
func (s *Server) encodeShortVersionList(x *exchange, key string, options dagkv.VersionOptions) (body []byte, err error) {
	ctx := x.request.Context()
	if err := s.readSlots.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer s.readSlots.Release(1)
	var list protocol.VersionListEncoder
	for version, err := range x.node.StreamVersions(ctx, key, options) {
		if err != nil || len(body)+len(version.Value) > unbudgetedBodyBytes {
			return nil, err
		}
		body = list.AppendVersion(body, version, protocol.KeepBuffer)
	}
	return list.AppendEnd(body), nil
}
