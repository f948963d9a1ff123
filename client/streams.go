package client

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/url"
	"strconv"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

// Scan yields records in key order, from one consistent view. A scan that is cut short ends with an error.
func (c *Client) Scan(ctx context.Context, selection dagkv.ScanOptions, options ...Option) iter.Seq2[dagkv.Record, error] {
	return c.readRecords(ctx, buildScanCall("/v1/kv", selection, options))
}

// Conflicts yields the record of each key that has a conflict.
func (c *Client) Conflicts(ctx context.Context, selection dagkv.ScanOptions, options ...Option) iter.Seq2[dagkv.Record, error] {
	selection.Raw = false
	return c.readRecords(ctx, buildScanCall("/v1/conflicts", selection, options))
}

// StreamVersions yields the live versions of key, the winner first, and holds one at a time. A list that is cut short ends with an error.
func (c *Client) StreamVersions(ctx context.Context, key string, selection dagkv.VersionOptions, options ...Option) iter.Seq2[dagkv.KeyVersion, error] {
	return func(yield func(dagkv.KeyVersion, error) bool) {
		page := dagkv.ScanOptions{StartAfter: string(selection.StartAfter), Limit: selection.Limit}
		body, err := c.open(ctx, buildScanCall("/v1/versions/"+url.PathEscape(key), page, options))
		if err != nil {
			yield(dagkv.KeyVersion{}, err)
			return
		}
		defer body.Close()
		if err := protocol.DecodeVersionList(body, func(version dagkv.KeyVersion) bool { return yield(version, nil) }); err != nil {
			yield(dagkv.KeyVersion{}, fmt.Errorf("the versions of key %q are incomplete: %w", key, err))
		}
	}
}

// Export writes a scan to output as JSON Lines, which Import reads. After an error, output is incomplete.
func (c *Client) Export(ctx context.Context, selection dagkv.ScanOptions, output io.Writer, options ...Option) error {
	return c.download(ctx, buildScanCall("/v1/kv", selection, options), output)
}

// ExportStaged writes the result of dagkv.Node.StagedWrites to output, in the format of Export.
func (c *Client) ExportStaged(ctx context.Context, output io.Writer, options ...Option) error {
	return c.download(ctx, call{path: "/v1/staged", options: options}, output)
}

func buildScanCall(path string, selection dagkv.ScanOptions, options []Option) call {
	query := url.Values{}
	withParameter("prefix", selection.Prefix)(query)
	withParameter("start_after", selection.StartAfter)(query)
	withParameter("end", selection.End)(query)
	if selection.Reverse {
		query.Set("reverse", "true")
	}
	if selection.Limit != 0 {
		query.Set("limit", strconv.Itoa(selection.Limit))
	}
	if selection.Raw {
		query.Set("raw", "true")
	}
	return call{path: path, query: query, options: options}
}

func newLineScanner(body io.Reader) *bufio.Scanner {
	scanner := bufio.NewScanner(body)
	scanner.Buffer(make([]byte, transferBufferBytes), protocol.MaxRecordLineBytes)
	scanner.Split(protocol.NewLineSplitter())
	return scanner
}

func (c *Client) readRecords(ctx context.Context, request call) iter.Seq2[dagkv.Record, error] {
	return scanLines(ctx, c, request, func() func([]byte) (dagkv.Record, error) { return new(protocol.LineDecoder).DecodeRecord })
}

// scanLines calls newDecoder once per iteration, so that concurrent iterations share no buffer.
func scanLines[Line any](ctx context.Context, c *Client, request call, newDecoder func() func([]byte) (Line, error)) iter.Seq2[Line, error] {
	return func(yield func(Line, error) bool) {
		var zero Line
		body, err := c.open(ctx, request)
		if err != nil {
			yield(zero, err)
			return
		}
		defer body.Close()
		decodeLine, scanner := newDecoder(), newLineScanner(body)
		for scanner.Scan() {
			var line Line
			if line, err = decodeLine(scanner.Bytes()); err != nil {
				break
			}
			if !yield(line, nil) {
				return
			}
		}
		// A failed read is the cause of a truncated last line.
		if err = cmp.Or(scanner.Err(), err); err != nil {
			yield(zero, fmt.Errorf("the scan is incomplete: %w", err))
		}
	}
}

// Watch returns the changes after selection.Cursor, or after the present. The
// start position is fixed when Watch returns. The sequence can be iterated
// once, and ends only with an error; call Watch with the last cursor to resume.
// Canceling ctx releases the connection.
func (c *Client) Watch(ctx context.Context, selection dagkv.WatchOptions, options ...Option) (iter.Seq2[dagkv.Event, error], error) {
	query := url.Values{}
	withParameter("prefix", selection.Prefix)(query)
	withParameter("cursor", selection.Cursor)(query)
	if selection.Conflicts {
		query.Set("conflicts", "true")
	}
	if selection.Raw {
		query.Set("raw", "true")
	}
	body, err := c.open(ctx, call{path: "/v1/watch", query: query, options: options, onHeader: func(header http.Header) {
		if selection.OnStart != nil {
			selection.OnStart(header.Get(protocol.CursorHeader))
		}
	}})
	if err != nil {
		return nil, err
	}
	return func(yield func(dagkv.Event, error) bool) {
		defer body.Close()
		if err := readEvents(body, selection.OnProgress, yield); err != nil {
			yield(dagkv.Event{}, fmt.Errorf("the watch ended: %w", cmp.Or(ctx.Err(), err)))
		}
	}, nil
}

// readEvents returns nil when yield stops the iteration.
func readEvents(body io.Reader, onProgress func(cursor string), yield func(dagkv.Event, error) bool) error {
	var decoder protocol.LineDecoder
	var cursor string
	hasOnlyCursor := false
	scanner := newLineScanner(body)
	for scanner.Scan() {
		if id, ok := bytes.CutPrefix(scanner.Bytes(), []byte("id: ")); ok {
			cursor, hasOnlyCursor = string(id), true
		} else if len(scanner.Bytes()) == 0 && hasOnlyCursor && onProgress != nil {
			hasOnlyCursor = false
			onProgress(cursor)
		} else if data, ok := bytes.CutPrefix(scanner.Bytes(), []byte("data: ")); ok {
			hasOnlyCursor = false
			record, err := decoder.DecodeRecord(data)
			if err != nil {
				return cmp.Or(scanner.Err(), err)
			}
			if !yield(dagkv.Event{Record: record, Cursor: cursor}, nil) {
				return nil
			}
		}
	}
	return cmp.Or(scanner.Err(), dagkv.ErrClosed)
}
