package httpapi_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"sync"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/httpapi"
	"github.com/norvane/dagkv/internal/httpapi/httpapitest"
)

// backlogListener counts the connections that the server has finished.
type backlogListener struct {
	net.Listener
	finished chan struct{}
}

type finishingConnection struct {
	*net.TCPConn
	reportClose func()
}

func (l backlogListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return finishingConnection{connection.(*net.TCPConn), sync.OnceFunc(func() { l.finished <- struct{}{} })}, nil
}

func (c finishingConnection) Close() error {
	defer c.reportClose()
	return c.TCPConn.Close()
}

// startPausedAPI returns a second API of the node, whose connections stay in the listen backlog until resume.
// resume returns once the server has finished connectionCount of them.
func (a testAPI) startPausedAPI() (paused testAPI, resume func(connectionCount int)) {
	a.t.Helper()
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(a.t, err)
	listener := backlogListener{socket, make(chan struct{}, 100)}
	server, err := httpapi.NewServer(a.Node, httpapi.Options{Token: httpapitest.Token})
	requireNoError(a.t, err)
	return testAPI{&httpapitest.Server{Address: socket.Addr().String()}, a.t}, func(connectionCount int) {
		ctx, cancel := context.WithCancel(httpapitest.NewContext(a.t))
		defer cancel()
		result := make(chan error, 1)
		go func() { result <- server.Serve(ctx, listener) }()
		for range connectionCount {
			select {
			case <-listener.finished:
			case <-ctx.Done():
				a.t.Fatal("the server did not finish its connections")
			}
		}
		cancel()
		requireNoError(a.t, <-result)
	}
}

func TestWriteAbandonedInListenBacklogIsNotSaved(t *testing.T) {
	api := startAPI(t, httpapitest.Config{})
	paused, resume := api.startPausedAPI()
	const repeatCount = 10
	requests := map[string]string{
		"PUT /v1/kv/a": "abandoned", "DELETE /v1/kv/a": "", "PATCH /v1/documents/a": `{"state":"abandoned"}`,
		"POST /v1/batch": `{"operations":[{"key":"a","value":"abandoned"}]}`, "POST /v1/import": `{"key":"a","value":"abandoned"}`,
		"POST /v1/revert?author=relay&since=1h": "", "PUT /v1/sync-mode": `{"mode":"off"}`,
	}
	for request, body := range requests {
		for range repeatCount {
			requireNoError(t, paused.startRawRequest(request, body, 0).Close())
		}
	}
	api.expectStatus(200, "PUT /v1/kv/a", `{"state":"newer"}`)
	syncMode := api.expectStatus(200, "GET /v1/sync-mode", "").body
	resume(repeatCount * len(requests))
	expectEqual(t, api.expectStatus(200, "GET /v1/kv/a", "").body, `{"state":"newer"}`)
	expectEqual(t, api.expectStatus(200, "GET /v1/sync-mode", "").body, syncMode)
}

func TestAbandonedImportWithUnsentBodyIsNotSaved(t *testing.T) {
	api := startAPI(t, httpapitest.Config{})
	paused, resume := api.startPausedAPI()
	lines := buildLines(500_000)
	connection := paused.startRawRequest("POST /v1/import", "", len(lines))
	// The timeouts end once the kernel holds more than the receive window, so that the close is queued behind unsent data.
	for sentBytes := 0; sentBytes < 512<<10; {
		requireNoError(t, connection.SetWriteDeadline(time.Now().Add(10*time.Millisecond)))
		count, err := io.WriteString(connection, lines[sentBytes:])
		if sentBytes += count; !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("the write of %d bytes ended with the error %v, expected a timeout", sentBytes, err)
		}
	}
	requireNoError(t, connection.Close())
	resume(1)
	expectEqual(t, api.expectStatus(200, "GET /v1/kv?limit=1", "").body, "")
}

func TestProbedImportGetsAnIntactResponse(t *testing.T) {
	api := startAPI(t, httpapitest.Config{})
	lines := buildLines(20_000)
	connection := api.startRawRequest("POST /v1/import", lines, 0)
	reader := bufio.NewReader(connection)
	expectResponse := func(expected int) {
		t.Helper()
		response, err := http.ReadResponse(reader, nil)
		requireNoError(t, err)
		requireNoError(t, response.Body.Close())
		expectEqual(t, response.StatusCode, expected)
	}
	expectResponse(http.StatusOK)
	_, err := fmt.Fprintf(connection, "POST /v1/import HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n",
		httpapitest.Token, len(lines))
	requireNoError(t, err)
	expectResponse(http.StatusContinue)
	_, err = io.WriteString(connection, lines)
	requireNoError(t, err)
	expectResponse(http.StatusOK)
}
