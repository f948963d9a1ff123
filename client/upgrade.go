package client

import (
	"context"
	"net/http"

	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

// FinishUpgrade is dagkv.Node.FinishUpgrade.
func (c *Client) FinishUpgrade(ctx context.Context) (peerNames []string, err error) {
	var response protocol.FinishUpgradeResponse
	err = c.exchangeJSON(ctx, call{method: http.MethodPost, path: "/v1/finish-upgrade"}, &response)
	return response.Peers, err
}
