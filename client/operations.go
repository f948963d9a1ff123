package client

import (
	"bytes"
	"context"
	"io"
	"net/http"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

// Status describes the node. It works in every state.
func (c *Client) Status(ctx context.Context) (dagkv.Status, error) {
	var status dagkv.Status
	err := c.exchangeJSON(ctx, call{path: "/v1/status"}, &status)
	return status, err
}

// SetFaults replaces the injected faults of a node that runs with --fault-injection.
func (c *Client) SetFaults(ctx context.Context, faults dagkv.Faults) error {
	request := protocol.FaultsRequest{Withhold: faults.Withhold, Mode: protocol.FaultModeError}
	if faults.Stall {
		request.Mode = protocol.FaultModeStall
	}
	body, err := protocol.Marshal(request)
	if err != nil {
		return err
	}
	return c.download(ctx, call{method: http.MethodPut, path: "/debug/faults", body: bytes.NewReader(body)}, io.Discard)
}

// AddRevocation hands the node revocations that the fleet CA signed, in PEM form.
func (c *Client) AddRevocation(ctx context.Context, revocation []byte) error {
	return c.download(ctx, call{method: http.MethodPost, path: "/v1/revocations", body: bytes.NewReader(revocation)}, io.Discard)
}

// ListRevocations returns the revocations that the node holds, newest first.
func (c *Client) ListRevocations(ctx context.Context) ([]dagkv.Revocation, error) {
	var response protocol.RevocationsResponse
	err := c.exchangeJSON(ctx, call{path: "/v1/revocations"}, &response)
	return response.Revocations, err
}
