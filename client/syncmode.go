package client

import (
	"bytes"
	"context"
	"io"
	"net/http"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

// GetSyncMode returns the node's sync mode.
func (c *Client) GetSyncMode(ctx context.Context) (dagkv.SyncMode, error) {
	var response protocol.SyncModeBody
	err := c.exchangeJSON(ctx, call{path: "/v1/sync-mode"}, &response)
	return response.Mode, err
}

// SetSyncMode changes the node's sync mode until it stops.
func (c *Client) SetSyncMode(ctx context.Context, mode dagkv.SyncMode) error {
	body, err := protocol.Marshal(protocol.SyncModeBody{Mode: mode})
	if err != nil {
		return err
	}
	return c.download(ctx, call{method: http.MethodPut, path: "/v1/sync-mode", body: bytes.NewReader(body)}, io.Discard)
}

// NotifyNetworkChanged makes the node replace its peer connections at once.
func (c *Client) NotifyNetworkChanged(ctx context.Context) error {
	return c.download(ctx, call{method: http.MethodPost, path: "/v1/network-changed"}, io.Discard)
}
