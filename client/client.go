// Package client is the Go client of the dagkv HTTP API. Its methods mirror
// those of dagkv.Node, and errors.Is matches its errors against the sentinels
// of package dagkv.
package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/go-json-experiment/json"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/apitoken"
	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

const (
	dialTimeout = 10 * time.Second
	// idleConnectionTimeout is below the server's, so that a write never meets a closing connection.
	idleConnectionTimeout = time.Minute
	maxIdleConnections    = 256
	transferBufferBytes   = 64 << 10
	// maxErrorBodyBytes has room for the versions of a batch that is saved despite the error.
	maxErrorBodyBytes = 64<<10 + max(64*dagkv.MaxBatchOperations, 2<<10*protocol.MaxSkippedLines)
)

// Error is an error response of the API. Any other error of a write leaves its outcome unknown, as does one that is dagkv.ErrOutcomeUnknown.
type Error = protocol.Error

// ErrUnauthorized reports a missing or incorrect token.
var ErrUnauthorized = protocol.ErrUnauthorized

// Client calls one node. It is safe for concurrent use, and only contexts limit the duration of its calls.
type Client struct {
	// HTTPClient sends the requests. It may be replaced before the first call.
	HTTPClient *http.Client

	baseURL, token string
	// directoryID is set by NewFromDirectory.
	directoryID string
	// dataset is set by Dataset.
	dataset *string
	// lastTicket is that of the last response to a write. It saves the next write a round trip.
	lastTicket atomic.Pointer[issuedTicket]
}

// New returns a client of the API at address, which is host:port or a URL.
func New(address, token string) *Client {
	if strings.HasPrefix(address, ":") {
		address = "127.0.0.1" + address
	}
	if !strings.Contains(address, "://") {
		address = "http://" + address
	}
	return &Client{
		baseURL: strings.TrimRight(address, "/"),
		token:   token,
		HTTPClient: &http.Client{
			Transport: &http.Transport{
				DialContext:         dialObservedConnection,
				IdleConnTimeout:     idleConnectionTimeout,
				MaxIdleConnsPerHost: maxIdleConnections,
				ReadBufferSize:      transferBufferBytes,
				DisableCompression:  true,
			},
			// The API never redirects. A proxy that cleans paths would turn a write into a GET of another key.
			CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		},
	}
}

// Endpoint is the bound addresses and the token of a running node.
type Endpoint = protocol.Endpoint

// ReadEndpoint reads what "dagkv serve" recorded in dataDirectory. The error
// matches fs.ErrNotExist when no node runs there.
func ReadEndpoint(dataDirectory string) (Endpoint, error) {
	var endpoint Endpoint
	path := filepath.Join(dataDirectory, protocol.EndpointFile)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return endpoint, fmt.Errorf("no node is running in %s; start one with \"dagkv serve\": %w", dataDirectory, err)
	}
	if err != nil {
		return endpoint, err
	}
	if err := json.Unmarshal(content, &endpoint); err != nil {
		return endpoint, fmt.Errorf("read %s: %w", path, err)
	}
	return endpoint, nil
}

// NewFromDirectory returns a client of the node that runs in dataDirectory. Any other node refuses its calls.
func NewFromDirectory(dataDirectory string) (*Client, error) {
	endpoint, err := ReadEndpoint(dataDirectory)
	if err != nil {
		return nil, err
	}
	c := New(endpoint.APIAddress, endpoint.Token)
	if c.directoryID, err = protocol.ReadDirectoryID(dataDirectory); err != nil {
		return nil, err
	}
	return c, nil
}

// Close releases idle connections.
func (c *Client) Close() { c.HTTPClient.CloseIdleConnections() }

// StatusPageURL returns a link to the status page. Within the access of the client's token, it
// shows the status, the fleet's devices and the names of conflicting keys, but no value. It ends with that token.
func (c *Client) StatusPageURL() string {
	link := c.baseURL + "/?" + protocol.ViewTokenParameter + "=" + apitoken.DeriveViewSecret(c.token)
	if c.dataset != nil {
		link += "#" + url.PathEscape(*c.dataset)
	}
	return link
}

// Option modifies one call.
type Option func(query url.Values)

// WithAfter makes a read or a write wait until block is merged on the node. An empty block has no effect.
func WithAfter(block dagkv.BlockID) Option {
	return func(query url.Values) {
		if block != "" {
			query.Add("after", string(block))
		}
	}
}

// WithAfterPosition is WithAfter for a position. A node that has pruned the write of another device may need a peer to recognize it.
func WithAfterPosition(position dagkv.Position) Option { return WithAfter(dagkv.BlockID(position)) }

// WithRelayWait makes a write wait until a relay has saved it.
func WithRelayWait() Option { return withParameter("wait", "relay") }

// WithTimeout limits the wait of WithAfter (default 10 s) or WithRelayWait (default
// unlimited). The call then fails with context.DeadlineExceeded.
func WithTimeout(timeout time.Duration) Option { return withParameter("timeout", timeout.String()) }

// WithOverwrite sets dagkv.Operation.Overwrite for each line of Import.
func WithOverwrite() Option { return withParameter("overwrite", "true") }

// WithDocuments makes Import store a changed JSON object with stamps, so that offline patches of the earlier object merge with it.
func WithDocuments() Option { return withParameter("documents", "true") }

// WithSkipRefused makes Import continue after a line that the state of its key refuses. It then fails at the end, and Error.Skipped has such lines.
func WithSkipRefused() Option { return withParameter("skip_refused", "true") }

// WithOmittedDatasets makes Backup call dagkv.Node.BackupWithout.
func WithOmittedDatasets(names ...string) Option {
	return func(query url.Values) {
		for _, name := range names {
			query.Add("omit", name)
		}
	}
}

// WithNewName makes CreateDataset call dagkv.Node.CreateNewDataset.
func WithNewName() Option { return withParameter("new", "true") }

func withParameter(name, value string) Option {
	return func(query url.Values) {
		if value != "" {
			query.Set(name, value)
		}
	}
}

// call describes one request.
type call struct {
	// onHeader, if set, gets the header of a 200 response to open. onAnyHeader gets that of an error response too.
	onHeader, onAnyHeader func(http.Header)
	method                string // The default is GET.
	path                  string
	query                 url.Values
	options               []Option
	header                http.Header
	body                  io.Reader
	// isOfNode says that the call ignores the client's dataset, which the node may not hold.
	isOfNode bool
}

// send returns the response whatever its status.
func (c *Client) send(ctx context.Context, call call) (*http.Response, error) {
	// Each iteration of a sequence sends the same call, so its query and its header must not change.
	query := url.Values{}
	for name, values := range call.query {
		query[name] = slices.Clip(values)
	}
	for _, option := range call.options {
		option(query)
	}
	path := call.path
	if !call.isOfNode {
		var err error
		if path, err = c.addDataset(path, query); err != nil {
			return nil, err
		}
	}
	target := c.baseURL + path
	if len(query) > 0 {
		target += "?" + query.Encode()
	}
	request, err := http.NewRequestWithContext(ctx, cmp.Or(call.method, http.MethodGet), target, call.body)
	if err != nil {
		return nil, err
	}
	if call.header != nil {
		request.Header = call.header.Clone()
	}
	request.Header.Set("Authorization", "Bearer "+c.token)
	if c.directoryID != "" {
		request.Header.Set(protocol.DirectoryHeader, c.directoryID)
	}
	response, err := c.HTTPClient.Do(request)
	// A proxy's login page, or a web server at that address, must not pass for a value, an export or a backup.
	if err == nil && strings.HasPrefix(response.Header.Get("Content-Type"), "text/html") {
		return nil, errors.Join(newForeignResponseError(response), response.Body.Close())
	}
	return response, err
}

// open returns the body of a 200 response, which the caller closes.
func (c *Client) open(ctx context.Context, call call) (io.ReadCloser, error) {
	response, err := c.send(ctx, call)
	if err != nil {
		return nil, err
	}
	if call.onAnyHeader != nil {
		call.onAnyHeader(response.Header)
	}
	if response.StatusCode != http.StatusOK {
		defer response.Body.Close()
		return nil, readError(response)
	}
	if call.onHeader != nil {
		call.onHeader(response.Header)
	}
	return response.Body, nil
}

// exchangeJSON decodes the body of a 200 response into result.
func (c *Client) exchangeJSON(ctx context.Context, call call, result any) error {
	body, err := c.open(ctx, call)
	if err != nil {
		return err
	}
	defer body.Close()
	if err := json.UnmarshalRead(body, result); err != nil {
		return fmt.Errorf("read response of %s: %w", call.path, err)
	}
	return nil
}

// download copies the body of a 200 response to output. A truncated body is an error.
func (c *Client) download(ctx context.Context, call call, output io.Writer) error {
	body, err := c.open(ctx, call)
	if err != nil {
		return err
	}
	defer body.Close()
	if _, err := io.Copy(output, body); err != nil {
		return fmt.Errorf("the output of %s is incomplete: %w", call.path, err)
	}
	return nil
}

func readError(response *http.Response) error {
	var decoded protocol.ErrorResponse
	if err := json.UnmarshalRead(io.LimitReader(response.Body, maxErrorBodyBytes), &decoded); err != nil || decoded.Error == nil {
		return newForeignResponseError(response)
	}
	// A gateway's own error can have the same members, with a code that dagkv does not use.
	if decoded.Error.Unwrap() == nil && (response.StatusCode > http.StatusInternalServerError ||
		response.StatusCode == http.StatusInternalServerError && decoded.Error.Code != protocol.CodeInternal) {
		return newForeignResponseError(response)
	}
	decoded.Error.StatusCode = response.StatusCode
	return decoded.Error
}

// newForeignResponseError returns a *url.Error for a proxy's server error. As after a lost connection, the node may have executed the request.
func newForeignResponseError(response *http.Response) error {
	request := response.Request
	err := fmt.Errorf("%s answered %q, which is not a dagkv API response", request.URL.Host, response.Status)
	if response.StatusCode >= http.StatusInternalServerError {
		return &url.Error{Op: request.Method, URL: request.URL.Redacted(), Err: err}
	}
	return err
}
