package client

import (
	"context"
	"io"
	"net/http"
	"net/url"

	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

// AcknowledgeLoss is dagkv.Node.AcknowledgeLoss.
func (c *Client) AcknowledgeLoss(ctx context.Context) error {
	return c.download(ctx, call{method: http.MethodPost, path: "/v1/acknowledge-loss"}, io.Discard)
}

// AcknowledgeMissingAttachments is dagkv.Node.AcknowledgeMissingAttachments.
func (c *Client) AcknowledgeMissingAttachments(ctx context.Context) (count int, err error) {
	var response protocol.AcknowledgeAttachmentsResponse
	err = c.exchangeJSON(ctx, call{method: http.MethodPost, path: "/v1/acknowledge-loss", query: url.Values{"attachments": {"true"}}}, &response)
	return response.AcknowledgedAttachments, err
}

// DropStaged is dagkv.Node.DropStaged.
func (c *Client) DropStaged(ctx context.Context) (droppedCount uint64, err error) {
	var response protocol.DropStagedResponse
	err = c.exchangeJSON(ctx, call{method: http.MethodDelete, path: "/v1/staged"}, &response)
	return response.DroppedBlocks, err
}
