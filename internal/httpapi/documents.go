package httpapi

import (
	"cmp"
	"errors"
	"io"
	"iter"
	"strconv"
	"strings"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/budget"
	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

func (s *Server) handleGetDocument(x *exchange) error {
	key, keyError := x.parseKey()
	listsVersions, versionsError := x.parseBoolean("versions")
	listsConflicts, err := x.parseBoolean("conflicts")
	if err = cmp.Or(keyError, versionsError, err); err != nil {
		return err
	}
	document, lease, err := s.getDocumentWithLease(x, key, listsConflicts)
	defer lease.Release()
	// A losing version changes the document, so the tag covers all versions.
	tag := dagkv.CombineVersions(document.Versions)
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

// getDocumentWithLease returns the body of the response as Value. It holds no value while it waits for the response budget.
// The lease is nil for a small document.
func (s *Server) getDocumentWithLease(x *exchange, key string, listsConflicts bool) (dagkv.Document, *budget.Lease, error) {
	readBody := func() (dagkv.Document, error) {
		document, err := s.getDocumentWithSlot(x, key)
		if listsConflicts && err == nil {
			document.Value = protocol.EncodeDocumentWithConflicts(document)
		}
		document.Conflicts = nil
		return document, err
	}
	document, err := readBody()
	bodyBytes := int64(len(document.Value))
	if bodyBytes <= unbudgetedBodyBytes {
		return document, nil, err
	}
	x.writeTimeout = bodyIdleTimeout
	if lease := s.responseBudget.TryAcquire(bodyBytes, &x.client); lease != nil {
		return document, lease, nil
	}
	lease, err := x.reserve(s.responseBudget, max(bodyBytes, dagkv.MaxDocumentBytes))
	if err != nil {
		return dagkv.Document{}, nil, err
	}
	document, err = readBody()
	lease.Resize(int64(len(document.Value)))
	return document, lease, err
}

func (s *Server) getDocumentWithSlot(x *exchange, key string) (dagkv.Document, error) {
	ctx := x.request.Context()
	if err := s.readSlots.Acquire(ctx, 1); err != nil {
		return dagkv.Document{}, err
	}
	defer s.readSlots.Release(1)
	return x.node.GetDocument(ctx, key)
}

func (s *Server) handleScanDocuments(x *exchange) error {
	options, err := x.parseScanOptions()
	if err != nil {
		return err
	}
	return streamDocuments(x, x.node.ScanDocuments(x.request.Context(), options))
}

func streamDocuments(x *exchange, documents iter.Seq2[dagkv.Document, error]) error {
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
	if operation.Add, err = protocol.ParseAdditions(x.query["add"]); err != nil {
		return err
	}
	if operation.Replace = x.query["replace"]; tags != nil {
		// This read only selects one of the tags. The node checks its versions again under the commit lock.
		current, err := s.getDocumentWithSlot(x, operation.Key)
		if err != nil && !errors.Is(err, dagkv.ErrNotFound) {
			return err
		}
		if tag := dagkv.CombineVersions(current.Versions); !containsVersion(tags, tag) {
			return newVersionMismatchError(operation.Key, tag)
		}
		operation.IfVersions = current.Versions
	}
	return s.serveWrite(x, dagkv.MaxValueBytes, x.estimateBodyBytes(dagkv.MaxValueBytes), func(body io.Reader) ([]dagkv.Operation, error) {
		patch, err := io.ReadAll(protocol.DecodeText(body))
		operation := operation
		if len(patch) > 0 || len(operation.Add) == 0 {
			operation.Patch = patch
		}
		return []dagkv.Operation{operation}, err
	})
}
