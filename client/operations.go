package client

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

// Status describes the node. It works in every state.
func (c *Client) Status(ctx context.Context) (dagkv.Status, error) {
	var status dagkv.Status
	err := c.exchangeJSON(ctx, call{path: "/v1/status"}, &status)
	return status, err
}

// GetTime returns the node's clock, to the second. It is zero if a proxy has removed the Date header.
func (c *Client) GetTime(ctx context.Context) (now time.Time, err error) {
	readDate := func(header http.Header) { now, _ = http.ParseTime(header.Get("Date")) }
	if err = c.download(ctx, call{path: "/v1/status", onAnyHeader: readDate}, io.Discard); errors.Is(err, dagkv.ErrUnknownDataset) {
		return now, nil
	}
	return now, err
}

// WaitUntilCurrent returns the node's status once it can be wiped, as dagkv.Node.WaitUntilCurrent does.
// It covers all datasets, unless c is the result of Dataset. WithTimeout limits the wait.
func (c *Client) WaitUntilCurrent(ctx context.Context, options ...Option) (dagkv.Status, error) {
	var status dagkv.Status
	err := c.exchangeJSON(ctx, call{path: "/v1/until-current", options: options}, &status)
	return status, err
}

// SetFaults replaces the injected faults of a node that runs with --fault-injection.
func (c *Client) SetFaults(ctx context.Context, faults dagkv.Faults) error {
	request := protocol.FaultsRequest{Withhold: faults.Withhold, Mode: protocol.FaultModeError, StallFsync: faults.StallFsync}
	if faults.ServeState {
		request.Mode = protocol.FaultModeLost
	} else if faults.Stall {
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
	_, err := c.SpreadRevocation(ctx, revocation)
	return err
}

// SpreadRevocation is AddRevocation, and reports whether a peer of the node has confirmed that it holds the revocations.
func (c *Client) SpreadRevocation(ctx context.Context, revocation []byte) (isConfirmed bool, err error) {
	var response protocol.AddRevocationResponse
	err = c.exchangeJSON(ctx, call{method: http.MethodPost, path: "/v1/revocations", body: bytes.NewReader(revocation)}, &response)
	return response.Confirmed, err
}

// ListRevocations returns the revocations that the node holds, newest first.
func (c *Client) ListRevocations(ctx context.Context) ([]dagkv.Revocation, error) {
	var response protocol.RevocationsResponse
	err := c.exchangeJSON(ctx, call{path: "/v1/revocations"}, &response)
	return response.Revocations, err
}

// Verify checks the node's whole replica. Problems are in the report; an error means that the check did not finish.
func (c *Client) Verify(ctx context.Context) (dagkv.VerifyReport, error) {
	var report dagkv.VerifyReport
	err := c.exchangeJSON(ctx, call{method: http.MethodPost, path: "/v1/verify"}, &report)
	return report, err
}

// Backup writes an archive for dagkv.Restore to output. After an error, output is incomplete.
func (c *Client) Backup(ctx context.Context, output io.Writer, options ...Option) error {
	return c.download(ctx, call{path: "/v1/backup", options: options}, output)
}

// ExportHistory writes the merged blocks to output as a CAR file. After an error, output is incomplete.
func (c *Client) ExportHistory(ctx context.Context, output io.Writer, options ...Option) error {
	return c.download(ctx, call{path: "/v1/history", options: options}, output)
}

// ImportHistory merges the blocks of a CAR file, and counts the new ones as Import counts operations.
func (c *Client) ImportHistory(ctx context.Context, input io.Reader) (int, error) {
	return c.upload(ctx, call{path: "/v1/history"}, input)
}
