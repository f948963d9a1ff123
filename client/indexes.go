package client

import (
	"context"
	"iter"
	"net/http"
	"net/url"
	"strings"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

// ScanIndex yields the selected documents of the index name, in its order and from one consistent view. A scan that is cut short ends with an error.
func (c *Client) ScanIndex(ctx context.Context, name string, selection dagkv.IndexOptions, options ...Option) iter.Seq2[dagkv.Document, error] {
	return func(yield func(dagkv.Document, error) bool) {
		query, err := protocol.EncodeIndexOptions(selection)
		if err != nil {
			yield(dagkv.Document{}, err)
			return
		}
		scanLines(ctx, c, buildIndexCall(name, query, options), func() func([]byte) (dagkv.Document, error) { return protocol.DecodeDocument })(yield)
	}
}

// WatchIndex is dagkv.Node.WatchIndex. The sequence ends only with an error. A new call starts again with the whole result.
func (c *Client) WatchIndex(ctx context.Context, name string, selection dagkv.IndexOptions, options ...Option) iter.Seq2[dagkv.IndexEvent, error] {
	return func(yield func(dagkv.IndexEvent, error) bool) {
		query, err := protocol.EncodeIndexOptions(selection)
		if err != nil {
			yield(dagkv.IndexEvent{}, err)
			return
		}
		query.Set("watch", "true")
		query.Set("markers", "true")
		for event, err := range scanLines(ctx, c, buildIndexCall(name, query, options), func() func([]byte) (dagkv.IndexEvent, error) { return protocol.DecodeIndexEvent }) {
			if !yield(event, err) || err != nil {
				return
			}
		}
		yield(dagkv.IndexEvent{}, dagkv.ErrClosed)
	}
}

func buildIndexCall(name string, query url.Values, options []Option) call {
	request := call{path: "/v1/indexes/" + url.PathEscape(name), query: query, options: options}
	if startAfter := query.Get("start_after"); len(startAfter) > maxQueryCursorBytes {
		request.method, request.body = http.MethodPost, strings.NewReader(startAfter)
		query.Del("start_after")
	}
	return request
}
