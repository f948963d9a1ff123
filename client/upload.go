package client

import (
	"context"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
)

var errConnectionClosed = errors.New("the connection closed during the upload")

// uploadBody is a request body with the content of input. net/http would read input after an early response, and
// would wait for a blocked Read after the end of the context or of the connection.
type uploadBody struct {
	ctx    context.Context
	input  io.Reader
	reader *io.PipeReader
	writer *io.PipeWriter
	// startOnce starts copyInput at the first Read, so that a failed dial leaves input unread.
	startOnce sync.Once
	isStarted bool
	done      chan struct{}
}

// startUpload returns the context and the body of a request that sends input.
// stopReading returns once input is no longer read, or ctx has ended.
func startUpload(ctx context.Context, input io.Reader) (requestContext context.Context, body io.Reader, stopReading func()) {
	upload := &uploadBody{ctx: ctx, input: input, done: make(chan struct{})}
	upload.reader, upload.writer = io.Pipe()
	unregister := context.AfterFunc(ctx, func() { upload.writer.CloseWithError(ctx.Err()) })
	return httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: upload.configureConnection}), upload, func() {
		unregister()
		upload.stopReading()
	}
}

func (u *uploadBody) configureConnection(info httptrace.GotConnInfo) {
	connection := info.Conn
	if secure, ok := connection.(*tls.Conn); ok {
		connection = secure.NetConn()
	}
	// After a graceful close, the kernel would deliver megabytes of the body, which the node would save over later writes.
	if socket, ok := connection.(interface{ SetLinger(seconds int) error }); ok {
		_ = socket.SetLinger(0) // It fails only on a closed connection.
	}
	if observed, ok := connection.(*observedConnection); ok {
		observed.uploadWriter.Store(u.writer)
	}
}

func (u *uploadBody) Read(buffer []byte) (int, error) {
	u.startOnce.Do(func() {
		u.isStarted = true
		go u.copyInput()
	})
	return u.reader.Read(buffer)
}

func (u *uploadBody) copyInput() {
	defer close(u.done)
	buffer := make([]byte, transferBufferBytes)
	for u.ctx.Err() == nil {
		count, readError := u.input.Read(buffer)
		if _, err := u.writer.Write(buffer[:count]); err != nil || readError != nil {
			u.writer.CloseWithError(readError)
			return
		}
	}
}

func (u *uploadBody) stopReading() {
	u.reader.CloseWithError(context.Canceled)
	if u.startOnce.Do(func() {}); !u.isStarted {
		return
	}
	if pipe, ok := u.input.(*io.PipeReader); ok {
		_ = pipe.Close() // It never fails.
	}
	select {
	case <-u.done:
	case <-u.ctx.Done():
	}
}

// observedConnection ends the body of its latest upload when net/http closes it.
type observedConnection struct {
	*net.TCPConn
	uploadWriter atomic.Pointer[io.PipeWriter]
}

func dialObservedConnection(ctx context.Context, network, address string) (net.Conn, error) {
	connection, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(ctx, network, address)
	if socket, ok := connection.(*net.TCPConn); ok {
		return &observedConnection{TCPConn: socket}, nil
	}
	return connection, err
}

func (c *observedConnection) Close() error {
	if writer := c.uploadWriter.Load(); writer != nil {
		writer.CloseWithError(errConnectionClosed)
	}
	return c.TCPConn.Close()
}
