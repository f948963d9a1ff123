package httpapi_test

import (
	"context"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/norvane/dagkv/internal/httpapi"
	"github.com/norvane/dagkv/internal/httpapi/httpapitest"
)

func TestMisspelledRequestChangesNothing(t *testing.T) {
	api := startAPI(t, httpapitest.Config{})
	api.expectStatus(200, "PUT /v1/kv/a", "kept")
	const operations = `"operations":[{"key":"a","value":"lost"}]`
	for _, request := range [][2]string{
		{"DELETE /v1/kv/a?b", ""},
		{"PUT /v1/kv/a?if_version=0", "lost"},
		{"PUT /v1/kv/a?wiat=relay", "lost"},
		{"GET /v1/kv/a?b", ""},
		{"GET /v1/kv?prefix=a&b", ""},
		{"GET /v1/kv?startAfter=a", ""},
		{"POST /v1/import?prefix=b", `{"key":"a","value":"lost"}`},
		{"POST /v1/batch", `{` + operations + `,"if_absent":true}`},
		{"POST /v1/batch", `{` + operations + `,"wait":"relay"}`},
	} {
		api.expectStatus(400, request[0], request[1])
	}
	api.expectStatus(400, "PUT /v1/kv/a", "st", "Content-Range", "bytes 2-3/4")
	expectEqual(t, api.expectStatus(200, "GET /v1/kv/a", "").body, "kept")
}

func TestTombstoneWithEmptyValueIsImportedAsDelete(t *testing.T) {
	api := startAPI(t, httpapitest.Config{})
	api.expectStatus(200, "PUT /v1/kv/a", "1")
	api.expectStatus(200, "POST /v1/import", `{"key":"a","value":"","deleted":true,"version":"1","iface":"ignored"}`)
	api.expectStatus(404, "GET /v1/kv/a", "")
}

func TestWriteWaitsForAfter(t *testing.T) {
	api := startAPI(t, httpapitest.Config{})
	block := api.expectStatus(200, "PUT /v1/kv/a", "1").getField("block")
	api.expectStatus(200, "PUT /v1/kv/a?after="+block, "2")
	api.expectStatus(504, "PUT /v1/kv/a?timeout=1ms&after="+unknownBlock, "3")
	expectEqual(t, api.expectStatus(200, "GET /v1/kv/a", "").body, "2")
}

// pipeListener accepts in-memory connections, whose deadlines follow the clock of synctest.
type pipeListener chan net.Conn

func (l pipeListener) Accept() (net.Conn, error) {
	if connection, ok := <-l; ok {
		return connection, nil
	}
	return nil, net.ErrClosed
}

func (l pipeListener) Close() error {
	close(l)
	return nil
}

func (pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

func TestStalledBodyThatNoHandlerReadsTimesOut(t *testing.T) {
	node := httpapitest.StartServer(t, httpapitest.Config{}).Node
	synctest.Test(t, func(t *testing.T) {
		server, err := httpapi.NewServer(node, httpapi.Options{Token: httpapitest.Token})
		requireNoError(t, err)
		clientEnd, serverEnd := net.Pipe()
		defer clientEnd.Close()
		listener := make(pipeListener, 1)
		listener <- serverEnd
		ctx, cancel := context.WithCancel(t.Context())
		serveResult := make(chan error)
		go func() { serveResult <- server.Serve(ctx, listener) }()

		requireNoError(t, clientEnd.SetDeadline(time.Now().Add(time.Hour)))
		_, err = io.WriteString(clientEnd, "GET /healthz HTTP/1.1\r\nHost: node\r\nContent-Length: 1\r\n\r\n")
		requireNoError(t, err)
		if _, err := io.ReadAll(clientEnd); err != nil {
			t.Errorf("the server kept the connection open: %v", err)
		}
		cancel()
		requireNoError(t, <-serveResult)
	})
}
