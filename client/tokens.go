package client

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/url"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

// CreateToken adds an API token to the node, and returns its secret, which the node cannot show again.
func (c *Client) CreateToken(ctx context.Context, token dagkv.Token) (secret string, err error) {
	body, err := protocol.Marshal(protocol.CreateTokenRequest{Name: token.Name, Access: token.Access, Datasets: token.Datasets})
	if err != nil {
		return "", err
	}
	var response protocol.CreateTokenResponse
	err = c.exchangeJSON(ctx, call{method: http.MethodPost, path: "/v1/tokens", body: bytes.NewReader(body)}, &response)
	return response.Token, err
}

// ListTokens returns the tokens of CreateToken, sorted by name.
func (c *Client) ListTokens(ctx context.Context) ([]dagkv.Token, error) {
	var response protocol.TokensResponse
	err := c.exchangeJSON(ctx, call{path: "/v1/tokens"}, &response)
	return response.Tokens, err
}

// RevokeToken removes a token, and ends its open requests.
func (c *Client) RevokeToken(ctx context.Context, name string) error {
	return c.download(ctx, call{method: http.MethodDelete, path: "/v1/tokens/" + url.PathEscape(name)}, io.Discard)
}
