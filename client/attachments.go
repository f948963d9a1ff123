package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"strings"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

const attachmentPath = "/v1/attachments/"

// PutAttachment streams content to the node, which stores it outside the DAG and sets key to its reference. WithRelayWait also waits for the content.
// It fails with dagkv.ErrStaleTicket if another call writes key meanwhile. It reads content as Import reads its lines.
func (c *Client) PutAttachment(ctx context.Context, key string, content io.Reader, options ...Option) (dagkv.WriteResult, error) {
	return c.ApplyAttachment(ctx, dagkv.Operation{Key: key}, content, options...)
}

// ApplyAttachment is PutAttachment with the conditions IfVersion, IfAbsent and IfPresent of operation.
func (c *Client) ApplyAttachment(ctx context.Context, operation dagkv.Operation, content io.Reader, options ...Option) (dagkv.WriteResult, error) {
	request := call{method: http.MethodPut, path: attachmentPath + url.PathEscape(operation.Key), query: url.Values{}, header: http.Header{}, options: options}
	if operation.IfAbsent {
		request.header.Set("If-None-Match", "*")
	}
	if operation.IfVersion != "" {
		request.header.Set("If-Match", `"`+string(operation.IfVersion)+`"`)
	} else if operation.IfPresent {
		request.header.Set("If-Match", "*")
	}
	if operation.IfVersion, operation.IfAbsent, operation.IfPresent = "", false, false; !protocol.IsPlain(operation) || operation.Delete || operation.Value != nil {
		return dagkv.WriteResult{}, fmt.Errorf("%w: an attachment takes only a key, and the conditions that it is absent, present or at one version", dagkv.ErrInvalid)
	}
	if err := dagkv.ValidateOperation(operation); err != nil {
		return dagkv.WriteResult{}, err
	}
	if err := c.addStreamTicket(ctx, request.query); err != nil {
		return dagkv.WriteResult{}, err
	}
	ctx, body, stopReading := startUpload(ctx, content)
	defer stopReading()
	request.body = body
	var response protocol.WriteResponse
	err := c.exchangeJSON(ctx, request, &response)
	if failure, ok := errors.AsType[*Error](err); ok {
		response = failure.GetWrite()
	}
	return response.ToResult(), err
}

// WithVersion makes OpenAttachment read that live version of the key, such as a conflict, instead of the winner.
func WithVersion(version dagkv.Version) Option { return withParameter("version", string(version)) }

// OpenAttachment streams the content of the attachment at key, or fails with dagkv.ErrUnavailable. A Read after a Seek makes a new request,
// which fails with dagkv.ErrConditionFailed if the key has been written since. ctx also limits the reads.
func (c *Client) OpenAttachment(ctx context.Context, key string, options ...Option) (io.ReadSeekCloser, error) {
	reader := &attachmentReader{client: c, ctx: ctx, request: call{path: attachmentPath + url.PathEscape(key), options: options}}
	response, err := reader.sendRequest(http.StatusOK) //nolint:bodyclose // It is reader.body.
	if err != nil {
		return nil, err
	}
	if reader.sizeBytes, reader.tag = response.ContentLength, strings.TrimPrefix(response.Header.Get("ETag"), "W/"); reader.sizeBytes < 0 {
		return nil, errors.Join(newForeignResponseError(response), reader.Close())
	}
	return reader, nil
}

type attachmentReader struct {
	client    *Client
	ctx       context.Context
	request   call
	tag       string
	sizeBytes int64
	// body, unless it is nil, continues at bodyPosition. The next Read is at position.
	body                   io.ReadCloser
	bodyPosition, position int64
	isClosed               bool
}

func (r *attachmentReader) sendRequest(expectedStatus int) (*http.Response, error) {
	response, err := r.client.send(r.ctx, r.request)
	if err != nil {
		return nil, err
	}
	if response.StatusCode != expectedStatus {
		defer response.Body.Close()
		return nil, readError(response)
	}
	r.body, r.bodyPosition = response.Body, r.position
	return response, nil
}

func (r *attachmentReader) Read(buffer []byte) (int, error) {
	switch {
	case r.isClosed:
		return 0, fs.ErrClosed
	case r.position >= r.sizeBytes:
		return 0, io.EOF
	case r.body == nil || r.bodyPosition != r.position:
		r.closeBody()
		r.request.header = http.Header{"Range": {fmt.Sprintf("bytes=%d-", r.position)}, "If-Match": {r.tag}}
		if _, err := r.sendRequest(http.StatusPartialContent); err != nil { //nolint:bodyclose // It is r.body.
			return 0, err
		}
	}
	count, err := r.body.Read(buffer)
	r.position += int64(count)
	if r.bodyPosition = r.position; err != nil && r.position < r.sizeBytes {
		r.closeBody() // The next Read resumes.
		return count, fmt.Errorf("the attachment ends after %d of %d bytes: %w", r.position, r.sizeBytes, err)
	}
	return count, nil
}

func (r *attachmentReader) Seek(offset int64, whence int) (int64, error) {
	bounds := io.NewSectionReader(nil, 0, r.sizeBytes)
	_, _ = bounds.Seek(r.position, io.SeekStart) // It is not negative.
	position, err := bounds.Seek(offset, whence)
	if err == nil {
		r.position = position
	}
	return position, err
}

func (r *attachmentReader) closeBody() {
	if r.body != nil {
		_ = r.body.Close() // It was only read.
		r.body = nil
	}
}

func (r *attachmentReader) Close() error {
	r.isClosed = true
	r.closeBody()
	return nil
}
