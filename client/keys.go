package client

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

// Get returns the winning version of key or its merged document, or dagkv.ErrNotFound. For a deleted
// key, the record that accompanies that error has Version and Deleted.
func (c *Client) Get(ctx context.Context, key string, options ...Option) (dagkv.Record, error) {
	response, err := c.send(ctx, call{path: "/v1/kv/" + url.PathEscape(key), options: options})
	if err != nil {
		return dagkv.Record{}, err
	}
	defer response.Body.Close()
	record := dagkv.Record{Key: key, Version: dagkv.Version(strings.Trim(response.Header.Get("ETag"), `"`))}
	record.ConflictCount, _ = strconv.Atoi(response.Header.Get(protocol.ConflictsHeader)) // An absent key has no such header.
	if response.StatusCode != http.StatusOK {
		record.Deleted = response.StatusCode == http.StatusNotFound && record.Version != ""
		return record, readError(response)
	}
	value := bytes.NewBuffer(make([]byte, 0, min(max(response.ContentLength, 0), dagkv.MaxValueBytes)+bytes.MinRead))
	if _, err := value.ReadFrom(response.Body); err != nil {
		return dagkv.Record{}, fmt.Errorf("read value of key %q: %w", key, err)
	}
	record.Value = value.Bytes()
	return record, nil
}

// GetRaw is Get without a merge: it returns the stored bytes of the winner.
func (c *Client) GetRaw(ctx context.Context, key string, options ...Option) (dagkv.Record, error) {
	return c.Get(ctx, key, append(slices.Clip(options), withParameter("raw", "true"))...)
}

// Versions returns the live versions of key, the winner first.
func (c *Client) Versions(ctx context.Context, key string, options ...Option) ([]dagkv.KeyVersion, error) {
	var versions []dagkv.KeyVersion
	for version, err := range c.StreamVersions(ctx, key, dagkv.VersionOptions{}, options...) {
		if err != nil {
			return nil, err
		}
		versions = append(versions, version)
	}
	return versions, nil
}

// Put writes value under key. It returns once the write is on the node's stable storage.
func (c *Client) Put(ctx context.Context, key string, value []byte, options ...Option) (dagkv.WriteResult, error) {
	return c.Apply(ctx, []dagkv.Operation{{Key: key, Value: value}}, options...)
}

// Delete writes a tombstone for key.
func (c *Client) Delete(ctx context.Context, key string, options ...Option) (dagkv.WriteResult, error) {
	return c.Apply(ctx, []dagkv.Operation{{Key: key, Delete: true}}, options...)
}

// Apply writes operations as one atomic block. When only the wait of
// WithRelayWait fails, it returns the saved write together with the error.
// A write whose outcome is unknown is never repeated. If the node saves it later, it supersedes no write that started after Apply returned.
func (c *Client) Apply(ctx context.Context, operations []dagkv.Operation, options ...Option) (dagkv.WriteResult, error) {
	response, err := c.writeWithTicket(ctx, operations, options)
	return response.ToResult(), err
}

// buildWriteCall sends one unconditional put or delete without JSON, which saves escaping its value.
func buildWriteCall(operations []dagkv.Operation) (call, error) {
	if len(operations) != 1 || !protocol.IsPlain(operations[0]) {
		body, err := protocol.EncodeBatch(operations)
		return call{method: http.MethodPost, path: "/v1/batch", body: bytes.NewReader(body)}, err
	}
	operation := operations[0]
	request := call{method: http.MethodDelete, path: "/v1/kv/" + url.PathEscape(operation.Key)}
	if !operation.Delete {
		request.method, request.body = http.MethodPut, bytes.NewReader(operation.Value)
	}
	return request, dagkv.ValidateOperation(operation)
}

// Import streams JSON Lines of operations to the node, batchSize to a block (0
// selects the default), and returns how many were saved. After an *Error the
// count is exact; after any other error it is unknown, and returned as 0.
// It stops with dagkv.ErrStaleTicket before it would supersede a version that another call wrote after its start.
// A failed dial leaves lines unread. Otherwise Import waits for a Read of lines that is in progress, unless ctx has ended,
// and starts none after it has returned. It closes an *io.PipeReader instead of waiting, so pass an input that may be idle as one.
func (c *Client) Import(ctx context.Context, lines io.Reader, batchSize int, options ...Option) (int, error) {
	query := url.Values{}
	if err := c.addStreamTicket(ctx, query); err != nil {
		return 0, err
	}
	if batchSize != 0 {
		query.Set("batch_size", strconv.Itoa(batchSize))
	}
	return c.upload(ctx, call{path: "/v1/import", query: query, options: options}, lines)
}

func (c *Client) upload(ctx context.Context, request call, input io.Reader) (int, error) {
	ctx, body, stopReading := startUpload(ctx, input)
	if request.query.Has(protocol.TicketParameter) {
		body = &ticketAgeInserter{lines: body, ticketTime: time.Now()}
	}
	request.method, request.body = http.MethodPost, body
	var response protocol.ImportResponse
	err := c.exchangeJSON(ctx, request, &response)
	stopReading()
	if failure, ok := errors.AsType[*Error](err); ok && failure.Imported != nil {
		return *failure.Imported, err
	}
	return response.Imported, err
}
