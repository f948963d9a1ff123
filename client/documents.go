package client

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"iter"
	"net/http"
	"net/url"
	"strconv"
	"strings"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

// GetDocument returns the merge of the live versions of key. For a deleted key, it returns dagkv.ErrNotFound together with the Versions.
func (c *Client) GetDocument(ctx context.Context, key string, options ...Option) (dagkv.Document, error) {
	response, err := c.send(ctx, call{path: "/v1/documents/" + url.PathEscape(key), query: url.Values{"versions": {"true"}, "conflicts": {"true"}}, options: options})
	if err != nil {
		return dagkv.Document{}, err
	}
	defer response.Body.Close()
	document := dagkv.Document{Key: key}
	document.Versions = dagkv.VersionList(strings.ReplaceAll(response.Header.Get(protocol.VersionsHeader), ",", " ")).Split()
	document.ConflictCount, _ = strconv.Atoi(response.Header.Get(protocol.ConflictsHeader)) // An absent key has no such header.
	if response.StatusCode != http.StatusOK {
		return document, readError(response)
	}
	value := bytes.NewBuffer(make([]byte, 0, min(max(response.ContentLength, 0), dagkv.MaxDocumentBytes)+bytes.MinRead))
	if _, err := value.ReadFrom(response.Body); err != nil {
		return dagkv.Document{}, fmt.Errorf("read document of key %q: %w", key, err)
	}
	err = protocol.DecodeDocumentWithConflicts(value.Bytes(), &document)
	return document, err
}

// ScanDocuments is Scan with the result of GetDocument for each key. It omits the keys whose winner is not a JSON object.
func (c *Client) ScanDocuments(ctx context.Context, selection dagkv.ScanOptions, options ...Option) iter.Seq2[dagkv.Document, error] {
	return scanLines(ctx, c, buildScanCall("/v1/documents", selection, options), func() func([]byte) (dagkv.Document, error) {
		return protocol.DecodeDocument
	})
}

// ExportDocuments writes the result of ScanDocuments to output as JSON Lines. After an error, output is incomplete.
func (c *Client) ExportDocuments(ctx context.Context, selection dagkv.ScanOptions, output io.Writer, options ...Option) error {
	return c.download(ctx, buildScanCall("/v1/documents", selection, options), output)
}
