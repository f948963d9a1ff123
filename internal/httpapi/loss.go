package httpapi

import "github.com/norvane/dagkv/internal/httpapi/protocol"

func (s *Server) handleAcknowledgeLoss(x *exchange) error {
	if isOfAttachments, err := x.parseBoolean("attachments"); err != nil {
		return err
	} else if isOfAttachments {
		return s.withMaintenanceSlot(s.handleAcknowledgeAttachments)(x)
	}
	if err := x.node.AcknowledgeLoss(); err != nil {
		return err
	}
	return x.writeJSON(struct{}{})
}

func (s *Server) handleAcknowledgeAttachments(x *exchange) error {
	ctx, cancel := s.newWaitContext(x.request.Context())
	defer cancel()
	count, err := x.node.AcknowledgeMissingAttachments(ctx)
	if err != nil {
		return err
	}
	return x.writeJSON(protocol.AcknowledgeAttachmentsResponse{AcknowledgedAttachments: count})
}

func (s *Server) handleDropStaged(x *exchange) error {
	droppedCount, err := x.node.DropStaged(x.request.Context())
	if err != nil {
		return err
	}
	return x.writeJSON(protocol.DropStagedResponse{DroppedBlocks: droppedCount})
}
