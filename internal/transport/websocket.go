package transport

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"path"
	"strings"

	"github.com/coder/websocket"
)

// Over a WebSocket, the fleet's TLS stream is the content of binary messages. A reverse proxy can therefore neither read nor change it.
const webSocketScheme = "wss"

// healthPathName ends the paths on which the WebSocket port answers a load balancer's health check. The answer does not depend
// on readiness: a relay that is catching up needs its tablets to connect.
const healthPathName = "healthz"

// errHealthCheck ends a connection that has asked for the health path. It is no failure.
var errHealthCheck = errors.New("the client is a health check")

// parseAddress returns the URL of a wss:// address, or a URL with only the host and the port of any other.
func parseAddress(address string) (*url.URL, error) {
	if strings.HasPrefix(address, webSocketScheme+"://") {
		return url.Parse(address)
	}
	return &url.URL{Host: address}, nil
}

// openWebSocket follows no redirect.
func (e *Endpoint) openWebSocket(ctx context.Context, stream net.Conn, target *url.URL) (*websocket.Conn, error) {
	stream, err := e.openHTTPS(stream, target)
	if err != nil {
		return nil, err
	}
	socket, _, err := websocket.Dial(ctx, target.String(), &websocket.DialOptions{ //nolint:bodyclose // The body is stream.
		HTTPClient: &http.Client{Transport: upgradeTransport{stream}},
	})
	if wrapper, ok := errors.AsType[*url.Error](err); ok {
		err = wrapper.Err // The wrappers only repeat the address.
	}
	return socket, err
}

// upgradeTransport sends one request on an open connection.
type upgradeTransport struct{ stream net.Conn }

func (t upgradeTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	response, socket, err := exchangeHeaders(t.stream, request)
	if err != nil {
		return nil, err
	}
	switch response.StatusCode {
	case http.StatusSwitchingProtocols:
		response.Body = socket
		return response, nil
	case http.StatusUpgradeRequired:
		return nil, fmt.Errorf("%s: the reverse proxy must use HTTP/1.1 and pass the Upgrade and Connection headers", describeStatus(response))
	}
	if err := explainCommonStatus(response); err != nil {
		return nil, err
	}
	return nil, fmt.Errorf("%w: it answers %s", ErrNotDagkv, describeStatus(response))
}

// ListenWebSocket opens a listener for Endpoint.Accept, on which a reverse proxy passes WebSockets, for any path and without TLS.
func ListenWebSocket(ctx context.Context, address string) (net.Listener, error) {
	listener, err := Listen(ctx, address)
	if err != nil {
		return nil, err
	}
	return webSocketListener{listener}, nil
}

// webSocketListener marks its sockets for Endpoint.Accept. No http.Server is involved, so the limits on
// unauthenticated sockets also cover the upgrade, and an arriving byte counts before its message is complete.
type webSocketListener struct{ net.Listener }

func acceptWebSocket(stream net.Conn) (*websocket.Conn, error) {
	request, err := readUpgradeRequest(stream)
	if err != nil {
		return nil, fmt.Errorf("read the WebSocket request: %w", err)
	}
	writer := &upgradeWriter{stream: stream, response: http.Response{ProtoMajor: 1, ProtoMinor: 1, Header: http.Header{}, Request: request}}
	if path.Base(request.URL.Path) == healthPathName && request.Header.Get("Upgrade") == "" {
		writer.response.StatusCode, writer.response.Close = http.StatusOK, true
		writer.body.WriteString("ok\n")
		return nil, errors.Join(errHealthCheck, writer.sendResponse())
	}
	socket, err := websocket.Accept(writer, request, nil)
	if err != nil {
		return nil, errors.Join(err, writer.sendResponse())
	}
	return socket, nil
}

// upgradeWriter is the http.ResponseWriter and http.Hijacker of one request on an open connection.
type upgradeWriter struct {
	stream   net.Conn
	response http.Response
	body     bytes.Buffer
}

func (w *upgradeWriter) Header() http.Header { return w.response.Header }

func (w *upgradeWriter) WriteHeader(statusCode int) { w.response.StatusCode = statusCode }

func (w *upgradeWriter) Write(data []byte) (int, error) { return w.body.Write(data) }

func (w *upgradeWriter) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	return w.stream, bufio.NewReadWriter(bufio.NewReader(w.stream), bufio.NewWriter(w.stream)), w.sendResponse()
}

func (w *upgradeWriter) sendResponse() error {
	w.response.Body, w.response.ContentLength = io.NopCloser(&w.body), int64(w.body.Len())
	writer := bufio.NewWriter(w.stream)
	return errors.Join(w.response.Write(writer), writer.Flush())
}
