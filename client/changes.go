package client

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

// maxQueryCursorBytes leaves room in the limit of the request headers, also in that of a proxy.
const maxQueryCursorBytes = 4 << 10

// Changes is dagkv.Node.Changes, except that the first element has the errors of the start, and
// that a WaitTimeout of zero means 10 s. After a lost connection, resume from the last cursor.
func (c *Client) Changes(ctx context.Context, selection dagkv.ChangeOptions, options ...Option) iter.Seq2[dagkv.Change, error] {
	return func(yield func(dagkv.Change, error) bool) {
		if len(selection.Datasets) > 0 && !slices.Equal(selection.Datasets, []string{dagkv.AllDatasets}) {
			yield(dagkv.Change{}, fmt.Errorf("%w: over HTTP, ChangeOptions.Datasets can only be AllDatasets, which a token can limit", dagkv.ErrInvalid))
			return
		}
		node := c
		if len(selection.Datasets) > 0 {
			node = c.Dataset(dagkv.AllDatasets)
		}
		request := buildScanCall("/v1/changes", dagkv.ScanOptions{Prefix: selection.Prefix, Limit: selection.Limit, Raw: selection.Raw}, options)
		request.query.Set("follow", strconv.FormatBool(selection.Follow))
		if selection.Gaps {
			request.query.Set("gaps", "true")
		}
		if selection.WaitTimeout != 0 {
			WithTimeout(selection.WaitTimeout)(request.query)
		}
		if len(selection.Since) > maxQueryCursorBytes {
			request.method, request.body = http.MethodPost, strings.NewReader(selection.Since)
		} else {
			withParameter("since", selection.Since)(request.query)
		}
		readLines(ctx, node, request, protocol.DecodeChanges)(yield)
	}
}

// History yields the versions of key that the node retains, superseded ones included, newest first.
func (c *Client) History(ctx context.Context, key string, selection dagkv.VersionOptions, options ...Option) iter.Seq2[dagkv.KeyVersion, error] {
	page := dagkv.ScanOptions{StartAfter: string(selection.StartAfter), Limit: selection.Limit}
	return readLines(ctx, c, buildScanCall("/v1/history/"+url.PathEscape(key), page, options), protocol.DecodeHistory)
}

// Revert is dagkv.Node.Revert. The node works ahead of the iteration, so after an error or a break it may have reverted further keys.
// It skips the keys that are written after the start of the iteration, as dagkv.RevertEdited.
func (c *Client) Revert(ctx context.Context, selection dagkv.RevertOptions, options ...Option) iter.Seq2[dagkv.RevertResult, error] {
	return func(yield func(dagkv.RevertResult, error) bool) {
		query := url.Values{"author": {selection.Author}, "since": {selection.Since.UTC().Format(time.RFC3339Nano)}, "dry_run": {strconv.FormatBool(selection.DryRun)}}
		withParameter("prefix", selection.Prefix)(query)
		if err := c.addStreamTicket(ctx, query); err != nil {
			yield(dagkv.RevertResult{}, err)
			return
		}
		readLines(ctx, c, call{method: http.MethodPost, path: "/v1/revert", query: query, options: options}, protocol.DecodeLines[dagkv.RevertResult])(yield)
	}
}

func readLines[Line any](ctx context.Context, c *Client, request call, decode func(io.Reader, func(Line) bool) error) iter.Seq2[Line, error] {
	return func(yield func(Line, error) bool) {
		var zero Line
		body, err := c.open(ctx, request)
		if err != nil {
			yield(zero, err)
			return
		}
		defer body.Close()
		if err := decode(body, func(line Line) bool { return yield(line, nil) }); err != nil {
			yield(zero, fmt.Errorf("the response of %s is incomplete: %w", request.path, cmp.Or(ctx.Err(), err)))
		}
	}
}
