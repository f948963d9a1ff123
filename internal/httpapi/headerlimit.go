package httpapi

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/url"
	"strings"
	"sync/atomic"
	"time"
)

// A parsed header field or query parameter takes about 100 bytes, however short it is, so maxHeaderBytes alone does not bound memory.
const (
	maxHeaderFields = 128
	// maxQueryNames counts distinct names, maxQueryValues also repeated ones.
	maxQueryNames, maxQueryValues = 64, 2048
)

// backgroundReadBytes is the size of the read by which net/http detects a disconnect. It follows a complete header,
// may precede the handler, and cancels the connection if it fails.
const backgroundReadBytes = 1

var errTooManyFields = errors.New("the request has too many header fields")

type headerLimitListener struct{ net.Listener }

func (l headerLimitListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &headerLimitConn{Conn: connection}, nil
}

// headerLimitConn fails a header that is still incomplete after maxHeaderFields, for which net/http has no limit.
type headerLimitConn struct {
	net.Conn
	// isInHandler says that reads belong to a body. Otherwise lineCount counts their lines.
	isInHandler atomic.Bool
	lineCount   atomic.Int64
}

func (c *headerLimitConn) Read(buffer []byte) (int, error) {
	if c.isInHandler.Load() {
		return c.Conn.Read(buffer)
	}
	// The read that completes a header may include a body or pipelined requests, so only the next read of that header can fail.
	if c.lineCount.Load() > maxHeaderFields+1 && len(buffer) > backgroundReadBytes {
		return 0, errTooManyFields
	}
	count, err := c.Conn.Read(buffer)
	c.lineCount.Add(int64(bytes.Count(buffer[:count], []byte{'\n'})))
	return count, err
}

type headerLimitKey struct{}

// limitHeaderFields makes server refuse a request with over maxHeaderFields. It must serve the returned listener.
func limitHeaderFields(server *http.Server, listener net.Listener) net.Listener {
	handler, addContext := server.Handler, server.ConnContext
	server.DisableGeneralOptionsHandler = true // "OPTIONS *" would bypass the handler below.
	server.ConnContext = func(ctx context.Context, connection net.Conn) context.Context {
		return context.WithValue(addContext(ctx, connection), headerLimitKey{}, connection)
	}
	server.ConnState = func(connection net.Conn, state http.ConnState) {
		if limited := connection.(*headerLimitConn); state == http.StateIdle {
			limited.lineCount.Store(0)
			limited.isInHandler.Store(false)
		}
	}
	server.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		request.Context().Value(headerLimitKey{}).(*headerLimitConn).isInHandler.Store(true)
		fieldCount := 0
		for _, values := range request.Header {
			fieldCount += len(values)
		}
		if fieldCount <= maxHeaderFields {
			handler.ServeHTTP(writer, request)
			return
		}
		request.Header = http.Header{}
		_ = http.NewResponseController(writer).SetReadDeadline(time.Now()) // net/http would wait for the body.
		writer.Header().Set("Connection", "close")
		http.Error(writer, errTooManyFields.Error(), http.StatusBadRequest)
	})
	return headerLimitListener{listener}
}

// parseQuery is url.ParseQuery with limits. Past them it returns no parameter.
func parseQuery(rawQuery string) (url.Values, error) {
	if strings.Count(rawQuery, "&") < maxQueryValues {
		if query, err := url.ParseQuery(rawQuery); len(query) <= maxQueryNames {
			return query, err
		}
	}
	return url.Values{}, fmt.Errorf("it has over %d parameters or %d distinct names", maxQueryValues, maxQueryNames)
}
