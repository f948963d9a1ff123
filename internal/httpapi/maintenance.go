package httpapi

import (
	"context"
	"io"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

const (
	contentTypeTar = "application/x-tar"
	contentTypeCAR = "application/vnd.ipld.car"
)

// withMaintenanceSlot limits the handlers that read the whole replica.
func (s *Server) withMaintenanceSlot(handler handlerFunc) handlerFunc {
	return withLease(s.maintenanceSlots, 1, handler)
}

func (s *Server) handleVerify(x *exchange) error {
	ctx, cancel := s.newWaitContext(x.request.Context())
	defer cancel()
	report, err := x.node.Verify(ctx)
	if err != nil {
		return err
	}
	return x.writeJSON(report)
}

// newDownloadHandler streams the output of produce. A failure after the first byte aborts the response.
func newDownloadHandler(contentType string, produce func(*dagkv.Node, context.Context, io.Writer) error) handlerFunc {
	return func(x *exchange) error {
		x.Header().Set("Content-Type", contentType)
		err := produce(x.node, x.request.Context(), x)
		if err != nil && (x.request.Context().Err() != nil || x.isEvicted.Load()) {
			return newDisconnectError(err)
		}
		return err
	}
}

func handleBackup(x *exchange) error {
	return newDownloadHandler(contentTypeTar, func(node *dagkv.Node, ctx context.Context, output io.Writer) error {
		return node.BackupWithout(ctx, output, x.query["omit"]...)
	})(x)
}

func (s *Server) handleImportHistory(x *exchange) error {
	body, err := x.openBody(unlimitedBytes, streamIdleTimeout)
	if err != nil {
		return err
	}
	lease, err := x.reserve(s.importSlots, 1)
	if err != nil {
		return err
	}
	defer lease.Release()
	ctx, cancel := x.newImportContext()
	defer cancel()
	savedCount, err := x.node.ImportHistory(ctx, body)
	if err != nil {
		failure := protocol.Errorf(err, "%s (%d blocks were saved)", err, savedCount)
		failure.Imported = &savedCount
		return failure
	}
	return x.writeJSON(protocol.ImportResponse{Imported: savedCount})
}
