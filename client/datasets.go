package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/httpapi/protocol"
	"github.com/norvane/dagkv/internal/statement"
)

// Dataset returns a client whose calls concern the dataset name. It shares the connections of c. If the node does not hold that
// dataset, they fail with dagkv.ErrUnknownDataset. With dagkv.AllDatasets, Changes and Fleet cover all datasets.
func (c *Client) Dataset(name string) *Client {
	return &Client{HTTPClient: c.HTTPClient, baseURL: c.baseURL, token: c.token, directoryID: c.directoryID, dataset: &name}
}

// addDataset returns path within the client's dataset.
func (c *Client) addDataset(path string, query url.Values) (string, error) {
	rest, isVersioned := strings.CutPrefix(path, "/v1/")
	switch {
	case c.dataset == nil:
		return path, nil
	case *c.dataset == dagkv.AllDatasets || !isVersioned:
		query.Set(protocol.DatasetParameter, *c.dataset)
		return path, nil
	}
	if err := statement.ValidateDatasetName(*c.dataset); err != nil {
		return "", fmt.Errorf("%w: %w", dagkv.ErrInvalid, err)
	}
	return protocol.DatasetsPath + "/" + *c.dataset + "/" + rest, nil
}

// NodeDatasets is a node's name and role, and its datasets.
type NodeDatasets = protocol.DatasetsResponse

// DescribeNode is ListDatasets with the node's name and role, which a node without any dataset has too.
func (c *Client) DescribeNode(ctx context.Context) (NodeDatasets, error) {
	var response NodeDatasets
	err := c.exchangeJSON(ctx, call{path: protocol.DatasetsPath, isOfNode: true}, &response)
	if errors.Is(err, protocol.ErrUnknownPath) {
		// An operator must be able to back up and revoke through a relay that is not yet upgraded.
		status, err := c.Status(ctx)
		return NodeDatasets{Name: status.Name, Role: status.Role, Datasets: []dagkv.DatasetStatus{{Name: dagkv.DefaultDataset, Access: dagkv.AccessWrite, Status: status}}}, err
	}
	return response, err
}

// ListDatasets returns the datasets that the node holds and the token covers, in the order in which they catch up.
func (c *Client) ListDatasets(ctx context.Context) ([]dagkv.DatasetStatus, error) {
	response, err := c.DescribeNode(ctx)
	return response.Datasets, err
}

// CreateDataset is dagkv.Node.CreateDataset.
func (c *Client) CreateDataset(ctx context.Context, name string, options ...Option) (genesis dagkv.BlockID, err error) {
	if err := statement.ValidateDatasetName(name); err != nil {
		return "", fmt.Errorf("%w: %w", dagkv.ErrInvalid, err)
	}
	var response protocol.CreateDatasetResponse
	err = c.exchangeJSON(ctx, call{method: http.MethodPost, path: protocol.DatasetsPath + "/" + name, options: options, isOfNode: true}, &response)
	return response.Genesis, err
}

// ExportStatements returns the statements that the node knows, in PEM form.
func (c *Client) ExportStatements(ctx context.Context) ([]byte, error) {
	var data bytes.Buffer
	if err := c.download(ctx, call{path: "/v1/statements", isOfNode: true}, &data); err != nil {
		return nil, err
	}
	return data.Bytes(), nil
}

// AddStatement hands the node descriptors and grants that the fleet CA signed, in PEM form.
func (c *Client) AddStatement(ctx context.Context, data []byte) error {
	return c.download(ctx, call{method: http.MethodPost, path: "/v1/statements", body: bytes.NewReader(data), isOfNode: true}, io.Discard)
}

// Forward is dagkv.Node.Forward. The node forwards only while the iteration lasts.
func (c *Client) Forward(ctx context.Context, options dagkv.ForwardOptions) iter.Seq2[dagkv.ForwardProgress, error] {
	query := url.Values{"prefix": {options.Prefix}, "to": {options.To}, "follow": {strconv.FormatBool(options.Follow)}}
	if options.Key != "" {
		// A node that does not know the parameter must not take an empty prefix for all keys.
		if query.Set("key", options.Key); options.Prefix == "" {
			query.Del("prefix")
		}
	}
	return readLines(ctx, c, call{method: http.MethodPost, path: "/v1/forward", query: query}, protocol.DecodeLines[dagkv.ForwardProgress])
}
