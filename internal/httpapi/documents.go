package httpapi

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"strconv"
	"strings"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/budget"
	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

// deriveDocumentTag returns the unquoted ETag of a document. A losing version changes the document, so the tag covers all versions.
// The tag of a single version is that version, so the ETag of a write is valid for the next If-Match.
func deriveDocumentTag(versions []dagkv.Version) dagkv.Version {
	joined := dagkv.JoinVersions(versions)
	if len(versions) <= 1 {
		return dagkv.Version(joined)
	}
	digest := sha256.Sum256([]byte(joined))
	return dagkv.Version(fmt.Sprintf("%s-%x", versions[0], digest[:8]))
}

func (s *Server) handleGetDocument(x *exchange) error {
	key, err := x.parseKey()
	if err != nil {
		return err
	}
	listsVersions, err := x.parseBoolean("versions")
	if err != nil {
		return err
	}
	document, lease, err := s.getDocumentWithLease(x, key)
	defer lease.Release()
	tag := deriveDocumentTag(document.Versions)
	if tag != "" {
		x.Header().Set("ETag", `"`+string(tag)+`"`)
		x.Header().Set(protocol.ConflictsHeader, strconv.Itoa(document.ConflictCount))
		if listsVersions {
			x.Header().Set(protocol.VersionsHeader, strings.ReplaceAll(string(dagkv.JoinVersions(document.Versions)), " ", ","))
		}
	}
	if err != nil {
		return err
	}
	return x.writeIfConditionsHold(key, tag, contentTypeJSON, document.Value)
}

// getDocumentWithLease holds no value while it waits for the response budget. The lease is nil for a small document.
func (s *Server) getDocumentWithLease(x *exchange, key string) (dagkv.Document, *budget.Lease, error) {
	document, err := s.getDocumentWithSlot(x.request.Context(), key)
	if len(document.Value) <= unbudgetedBodyBytes {
		return document, nil, err
	}
	x.writeTimeout = bodyIdleTimeout
	if lease := s.responseBudget.TryAcquire(int64(len(document.Value)), &x.client); lease != nil {
		return document, lease, nil
	}
	lease, err := x.reserve(s.responseBudget, dagkv.MaxDocumentBytes)
	if err != nil {
		return dagkv.Document{}, nil, err
	}
	document, err = s.getDocumentWithSlot(x.request.Context(), key)
	lease.Resize(int64(len(document.Value)))
	return document, lease, err
}

func (s *Server) getDocumentWithSlot(ctx context.Context, key string) (dagkv.Document, error) {
	if err := s.readSlots.Acquire(ctx, 1); err != nil {
		return dagkv.Document{}, err
	}
	defer s.readSlots.Release(1)
	return s.node.GetDocument(ctx, key)
}

func (s *Server) handleScanDocuments(x *exchange) error {
	options, err := x.parseScanOptions()
	if err != nil {
		return err
	}
	documents := s.node.ScanDocuments(x.request.Context(), options)
	return streamLines(x, documents, func(buffer []byte, document dagkv.Document, flush protocol.FlushFunc) ([]byte, int) {
		return protocol.StreamDocument(buffer, document, flush), len(document.Value)
	})
}

func (s *Server) handlePatchDocument(x *exchange) error {
	operation, tags, err := x.parseConditions()
	if err != nil {
		return err
	}
	if operation.Ranks, err = protocol.ParseRanks(x.query["rank"]); err != nil {
		return err
	}
	if tags != nil {
		// This read only selects one of the tags. The node checks its versions again under the commit lock.
		current, err := s.getDocumentWithSlot(x.request.Context(), operation.Key)
		if err != nil && !errors.Is(err, dagkv.ErrNotFound) {
			return err
		}
		if tag := deriveDocumentTag(current.Versions); !containsVersion(tags, tag) {
			return newVersionMismatchError(operation.Key, tag)
		}
		operation.IfVersions = current.Versions
	}
	return s.serveWrite(x, dagkv.MaxValueBytes, x.estimateBodyBytes(dagkv.MaxValueBytes), func(body io.Reader) ([]dagkv.Operation, error) {
		patch, err := io.ReadAll(protocol.DecodeText(body))
		operation := operation
		operation.Patch = patch
		return []dagkv.Operation{operation}, err
	})
}
