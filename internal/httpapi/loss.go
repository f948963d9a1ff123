package httpapi

import "github.com/norvane/dagkv/internal/httpapi/protocol"

func (s *Server) handleAcknowledgeLoss(x *exchange) error {
	if err := x.node.AcknowledgeLoss(); err != nil {
		return err
	}
	return x.writeJSON(struct{}{})
}

func (s *Server) handleDropStaged(x *exchange) error {
	droppedCount, err := x.node.DropStaged(x.request.Context())
	if err != nil {
		return err
	}
	return x.writeJSON(protocol.DropStagedResponse{DroppedBlocks: droppedCount})
}
