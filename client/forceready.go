package client

import (
	"context"
	"io"
	"net/http"
)

// ForceReady is dagkv.Node.ForceReady.
func (c *Client) ForceReady(ctx context.Context) error {
	return c.download(ctx, call{method: http.MethodPost, path: "/v1/force-ready"}, io.Discard)
}
