package fleet

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"maps"
	"net"
	"net/http"
	"net/url"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/norvane/dagkv/internal/testkit/fleet/record"
	"github.com/norvane/dagkv/internal/testkit/nodeprocess"
)

const (
	maxErrorBodyBytes = 1000
	// maxWatchLineBytes exceeds the JSON form of any value under record.AuditPrefix.
	maxWatchLineBytes  = 1 << 20
	maxIdleConnections = 4
	// waitTimeout is the timeout parameter of ?after= and ?wait=relay.
	waitTimeout = 5 * time.Second
)

// apiClient speaks the documented HTTP API. It does not use package client,
// which shares its encoding with the server and would hide a mistake in that.
type apiClient struct {
	address, token string
	// dataset is empty for the default one.
	dataset   string
	transport *http.Transport
}

func newAPIClient(config nodeprocess.Config) *apiClient {
	transport := &http.Transport{MaxIdleConnsPerHost: maxIdleConnections, DisableCompression: true}
	return &apiClient{address: config.APIAddress, token: config.Token, transport: transport}
}

// statusError is a response other than 200.
type statusError struct {
	statusCode int
	etag, body string
}

func (e *statusError) Error() string { return fmt.Sprintf("HTTP %d: %s", e.statusCode, e.body) }

func getStatusCode(err error) int {
	if failure, ok := errors.AsType[*statusError](err); ok {
		return failure.statusCode
	}
	return 0
}

// hasErrorCode reports whether err is a response, or the last line of one, with the error code.
func hasErrorCode(err error, code string) bool {
	return getStatusCode(err) != 0 && strings.Contains(err.Error(), `"`+code+`"`)
}

// classifyWrite says whether a write that returned err can have been saved.
func classifyWrite(err error) record.Outcome {
	networkError, isNetworkError := errors.AsType[*net.OpError](err)
	switch {
	case err == nil:
		return record.OutcomeAcknowledged
	case isNetworkError && networkError.Op == "dial", getStatusCode(err)/100 == 4:
		return record.OutcomeRefused
	case getStatusCode(err) == http.StatusServiceUnavailable && strings.Contains(err.Error(), `"not_ready"`):
		return record.OutcomeRefused
	}
	return record.OutcomeUnknown
}

// sendRequest passes a 200 response to consume.
func (c *apiClient) sendRequest(ctx context.Context, method, path string, header http.Header, body io.Reader, consume func(*http.Response) error) error {
	if c.dataset != "" {
		path = "/v1/datasets/" + c.dataset + strings.TrimPrefix(path, "/v1")
	}
	request, err := http.NewRequestWithContext(ctx, method, "http://"+c.address+path, body)
	if err != nil {
		return err
	}
	maps.Copy(request.Header, header)
	request.Header.Set("Authorization", "Bearer "+c.token)
	response, err := c.transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		text, _ := io.ReadAll(io.LimitReader(response.Body, maxErrorBodyBytes))
		return &statusError{response.StatusCode, response.Header.Get("ETag"), strings.TrimSpace(string(text))}
	}
	return consume(response)
}

func (c *apiClient) sendJSONRequest(ctx context.Context, method, path string, body io.Reader, result any) error {
	return c.sendRequest(ctx, method, path, nil, body, func(response *http.Response) error { return decodeJSON(response.Body, result) })
}

func decodeJSON(body io.Reader, result any) error {
	content, err := io.ReadAll(body)
	if err != nil || result == nil {
		return err
	}
	return json.Unmarshal(content, result)
}

// wireRecord is the JSON form of an operation, a record and a watch event.
type wireRecord struct {
	Key         string `json:"key"`
	Value       string `json:"value,omitempty"`
	ValueBase64 []byte `json:"value_base64,omitempty"`
	Delete      bool   `json:"delete,omitempty"`
	Deleted     bool   `json:"deleted,omitempty"`
	Version     string `json:"version,omitempty"`
}

func newPut(key string, value []byte) wireRecord {
	if utf8.Valid(value) {
		return wireRecord{Key: key, Value: string(value)}
	}
	return wireRecord{Key: key, ValueBase64: value}
}

func (w wireRecord) getValue() []byte { return append([]byte(w.Value), w.ValueBase64...) }

func (w wireRecord) convertToEntry() record.Entry {
	if w.Deleted {
		return record.Entry{Key: w.Key, Version: w.Version}
	}
	return record.Entry{Key: w.Key, Version: w.Version, WriteID: record.DecodeWriteID(w.Key, w.getValue())}
}

type writeResponse struct {
	Version string `json:"version"`
	Block   string `json:"block"`
	// Versions has the version of each operation of a batch.
	Versions []string `json:"versions"`
	// isOnRelay says that ?wait=relay succeeded.
	isOnRelay bool
}

type writeOptions struct {
	// ifVersion is the If-Match header of a write with one operation.
	ifVersion    string
	waitForRelay bool
}

// write treats a timeout of ?wait=relay as an acknowledgement, since the API promises that the write is then saved.
func (c *apiClient) write(ctx context.Context, operations []wireRecord, options writeOptions) (result writeResponse, err error) {
	method, path, body := http.MethodPut, "/v1/kv/"+url.PathEscape(operations[0].Key), operations[0].getValue()
	if len(operations) > 1 {
		method, path = http.MethodPost, "/v1/batch"
		if body, err = json.Marshal(map[string]any{"operations": operations}); err != nil {
			return result, err
		}
	} else if operations[0].Delete {
		method = http.MethodDelete
	}
	header := http.Header{}
	if options.ifVersion != "" {
		header.Set("If-Match", `"`+options.ifVersion+`"`)
	}
	if options.waitForRelay {
		path += "?wait=relay&timeout=" + waitTimeout.String()
	}
	err = c.sendRequest(ctx, method, path, header, bytes.NewReader(body), func(response *http.Response) error { return decodeJSON(response.Body, &result) })
	result.isOnRelay = options.waitForRelay && err == nil
	if failure, ok := errors.AsType[*statusError](err); ok && options.waitForRelay && failure.statusCode == http.StatusGatewayTimeout {
		if json.Unmarshal([]byte(failure.body), &struct{ Error *writeResponse }{&result}) == nil && result.Version != "" {
			return result, nil
		}
	}
	return result, err
}

// get sends afterBlock, unless it is empty, as the after parameter.
func (c *apiClient) get(ctx context.Context, key, afterBlock string) (record.Entry, error) {
	entry, path := record.Entry{Key: key}, "/v1/kv/"+url.PathEscape(key)
	if afterBlock != "" {
		path += "?" + url.Values{"after": {afterBlock}, "timeout": {waitTimeout.String()}}.Encode()
	}
	err := c.sendRequest(ctx, http.MethodGet, path, nil, nil, func(response *http.Response) error {
		value, err := io.ReadAll(response.Body)
		entry.Version, entry.WriteID = strings.Trim(response.Header.Get("ETag"), `"`), record.DecodeWriteID(key, value)
		return err
	})
	if failure, ok := errors.AsType[*statusError](err); ok && failure.statusCode == http.StatusNotFound && !hasErrorCode(err, codeUnknownDataset) {
		return record.Entry{Key: key, Version: strings.Trim(failure.etag, `"`)}, nil
	}
	return entry, err
}

// listRecords visits the JSON Lines of path, which is /v1/kv or /v1/conflicts.
func (c *apiClient) listRecords(ctx context.Context, path, prefix string, visit func(wireRecord)) error {
	return c.sendRequest(ctx, http.MethodGet, path+"?prefix="+url.QueryEscape(prefix), nil, nil, func(response *http.Response) error {
		for decoder := json.NewDecoder(response.Body); ; {
			var line struct {
				wireRecord
				Error *struct{ Code, Message string }
			}
			switch err := decoder.Decode(&line); {
			case errors.Is(err, io.EOF):
				return nil
			case err != nil:
				return err
			case line.Error != nil && line.Error.Code == "closed":
				return &statusError{statusCode: http.StatusServiceUnavailable, body: line.Error.Message}
			case line.Error != nil:
				return &statusError{statusCode: http.StatusInternalServerError, body: fmt.Sprintf("%q in mid-stream: %s", line.Error.Code, line.Error.Message)}
			}
			visit(line.wireRecord)
		}
	})
}

func (c *apiClient) listVersions(ctx context.Context, key string) ([]string, error) {
	var response struct{ Versions []wireRecord }
	err := c.sendJSONRequest(ctx, http.MethodGet, "/v1/versions/"+url.PathEscape(key), nil, &response)
	versions := make([]string, len(response.Versions))
	for index, version := range response.Versions {
		versions[index] = version.Version
	}
	return versions, err
}

// watch calls onOpen once the start position is fixed, and then visit for each complete event.
func (c *apiClient) watch(ctx context.Context, prefix, cursor string, onOpen func() error, visit func(entry record.Entry, cursor string)) error {
	path := "/v1/watch?" + url.Values{"prefix": {prefix}, "cursor": {cursor}}.Encode()
	return c.sendRequest(ctx, http.MethodGet, path, nil, nil, func(response *http.Response) error {
		if err := onOpen(); err != nil {
			return err
		}
		lines := bufio.NewScanner(response.Body)
		lines.Buffer(nil, maxWatchLineBytes)
		for data := ""; lines.Scan(); {
			switch field, value, _ := strings.Cut(lines.Text(), ": "); {
			case field == "id":
				cursor = value
			case field == "data":
				data = value
			case lines.Text() == "" && data != "":
				var event wireRecord
				if err := json.Unmarshal([]byte(data), &event); err != nil {
					return err
				}
				visit(event.convertToEntry(), cursor)
				data = ""
			}
		}
		return cmp.Or(lines.Err(), io.EOF)
	})
}

type statusResponse struct {
	IndexDamaged       bool   `json:"index_damaged"`
	State              string `json:"state"`
	HeadsDigest        string `json:"heads_digest"`
	MergedBlocks       uint64 `json:"merged_blocks"`
	Format1Blocks      uint64 `json:"format_1_blocks"`
	StagedBlocks       uint64 `json:"staged_blocks"`
	MissingBlocks      uint64 `json:"missing_blocks"`
	UnreplicatedBlocks uint64 `json:"unreplicated_blocks"`
	PrunedBlocks       uint64 `json:"pruned_blocks"`
	SnapshotBytes      uint64 `json:"snapshot_bytes"`
	SnapshotInstalling bool   `json:"snapshot_installing"`
	Counters           struct {
		BlocksSkipped       uint64 `json:"blocks_skipped"`
		StagedBlocksSkipped uint64 `json:"staged_blocks_skipped"`
		BlocksReceived      uint64 `json:"blocks_received"`
		BlocksDuplicate     uint64 `json:"blocks_duplicate"`
		IndexRebuilds       uint64 `json:"index_rebuilds"`
		BlocksMerged        uint64 `json:"blocks_merged"`
		WalksStarted        uint64 `json:"walks_started"`
		SourceChanges       uint64 `json:"source_changes"`
		BytesReceived       uint64 `json:"bytes_received"`
		BytesSent           uint64 `json:"bytes_sent"`
	} `json:"counters"`
	Health struct {
		Code string `json:"code"`
	} `json:"health"`
	Peers []peerResponse `json:"peers"`
}

type peerResponse struct {
	Name      string `json:"name"`
	Relation  string `json:"relation"`
	Connected bool   `json:"connected"`
}

// findSource returns the peer that the node follows, if there is exactly one.
func (s *statusResponse) findSource() string {
	source := ""
	for _, peer := range s.Peers {
		if peer.Connected && peer.Relation == "source" {
			if source != "" {
				return ""
			}
			source = peer.Name
		}
	}
	return source
}

func (c *apiClient) getStatus(ctx context.Context) (status statusResponse, err error) {
	err = c.sendJSONRequest(ctx, http.MethodGet, "/v1/status", nil, &status)
	status.MergedBlocks += status.Format1Blocks // The first release counts them, so the checks span an upgrade.
	return status, err
}

// verify returns the problems that POST /v1/verify finds as an error.
func (c *apiClient) verify(ctx context.Context) error {
	var report struct {
		OK       bool
		Problems []json.RawMessage
	}
	if err := c.sendJSONRequest(ctx, http.MethodPost, "/v1/verify", nil, &report); err != nil || report.OK {
		return err
	}
	return fmt.Errorf("verify found problems: %s", report.Problems)
}

// faultsRequest is the body of PUT /debug/faults.
type faultsRequest struct {
	Withhold   []string `json:"withhold,omitempty"`
	Mode       string   `json:"mode,omitempty"`
	StallFsync bool     `json:"stall_fsync,omitempty"`
}

func (c *apiClient) setFaults(ctx context.Context, faults *faultsRequest) error {
	body, err := json.Marshal(faults)
	if err != nil {
		return err
	}
	return c.sendJSONRequest(ctx, http.MethodPut, "/debug/faults", bytes.NewReader(body), nil)
}
