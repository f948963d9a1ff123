package client_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/client"
	"github.com/norvane/dagkv/internal/httpapi/httpapitest"
	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

const ticketResponse = `{"ticket":"1-1-1"}`

// diskFullTransport responds before it has read the request body, and keeps that body, as net/http may.
type diskFullTransport struct{ body io.Reader }

func (d *diskFullTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	recorder := httptest.NewRecorder()
	if request.Method == http.MethodGet {
		recorder.Body.WriteString(ticketResponse)
		return recorder.Result(), nil
	}
	d.body = request.Body
	recorder.WriteHeader(http.StatusInsufficientStorage)
	content, err := protocol.Marshal(protocol.ErrorResponse{Error: protocol.ConvertError(dagkv.ErrDiskFull)})
	recorder.Body.Write(content)
	return recorder.Result(), err
}

func TestFailedImportStopsReadingItsInput(t *testing.T) {
	transport, input, c := &diskFullTransport{}, strings.NewReader(strings.Repeat("\n", 1<<20)), client.New("127.0.0.1:1", "token")
	c.HTTPClient.Transport = transport
	_, err := c.Import(t.Context(), input, 0)
	expectError(t, err, dagkv.ErrDiskFull)
	expectError(t, err, dagkv.ErrStorage)
	unreadBytes := input.Len()
	if _, _ = io.Copy(io.Discard, transport.body); input.Len() != unreadBytes {
		t.Errorf("%d bytes were read after Import had returned", unreadBytes-input.Len())
	}
}

func TestImportOfIdleInputEndsWithItsContext(t *testing.T) {
	server := httpapitest.StartServer(t, httpapitest.Config{})
	reader, writer := io.Pipe()
	defer writer.Close()
	ctx, cancel := context.WithCancel(t.Context())
	go func() {
		_, _ = io.WriteString(writer, strings.Repeat("\n", 1<<20))
		cancel()
	}()
	timer := time.AfterFunc(httpapitest.Timeout, func() { _ = writer.Close() })
	_, err := server.Client.Import(ctx, reader, 0)
	if expectError(t, err, context.Canceled); !timer.Stop() {
		t.Error("Import returned only at the end of its input")
	}
}

func TestRelayTimeoutReturnsTheLargestBatch(t *testing.T) {
	tablet := httpapitest.StartServer(t, httpapitest.Config{}).StartTablet(t, "tablet").Restart(t)
	operations := make([]dagkv.Operation, dagkv.MaxBatchOperations)
	for i := range operations {
		operations[i].Key = fmt.Sprint(i)
	}
	result, err := tablet.Client.Apply(t.Context(), operations, client.WithRelayWait(), client.WithTimeout(time.Millisecond))
	if expectError(t, err, context.DeadlineExceeded); len(result.Versions.Split()) != len(operations) {
		t.Errorf("got %d versions, expected %d", len(result.Versions.Split()), len(operations))
	}
}

// listenOnLoopback returns a listener that stands for a node, and its client.
func listenOnLoopback(t *testing.T) (net.Listener, *client.Client) {
	t.Helper()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	httpapitest.RequireNoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener, client.New(listener.Addr().String(), "token")
}

// acceptUpload returns a connection on which it has answered the request for a ticket, and read the header and the first byte of the upload.
func acceptUpload(t *testing.T, listener net.Listener) net.Conn {
	t.Helper()
	connection, err := listener.Accept()
	httpapitest.RequireNoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	httpapitest.RequireNoError(t, connection.SetDeadline(time.Now().Add(httpapitest.Timeout)))
	reader := bufio.NewReader(connection)
	_, err = http.ReadRequest(reader)
	httpapitest.RequireNoError(t, err)
	_, err = fmt.Fprintf(connection, "HTTP/1.1 200 OK\r\nContent-Length: %d\r\n\r\n%s", len(ticketResponse), ticketResponse)
	httpapitest.RequireNoError(t, err)
	request, err := http.ReadRequest(reader)
	httpapitest.RequireNoError(t, err)
	_, err = io.ReadFull(request.Body, make([]byte, 1))
	httpapitest.RequireNoError(t, err)
	return connection
}

// startIdleImport imports line from a pipe that then stays idle. The result says whether Import failed before ctx ended.
func startIdleImport(ctx context.Context, c *client.Client, line string) <-chan bool {
	reader, writer := io.Pipe()
	go func() { _, _ = io.WriteString(writer, line) }()
	result := make(chan bool, 1)
	go func() {
		defer writer.Close()
		_, err := c.Import(ctx, reader, 0)
		result <- err != nil && ctx.Err() == nil
	}()
	return result
}

func TestFailedDialLeavesImportInputUnread(t *testing.T) {
	input, c := strings.NewReader("\n"), client.New("127.0.0.1:1", "token")
	dialError := errors.New("the dial was refused")
	c.HTTPClient.Transport = &http.Transport{DialContext: func(context.Context, string, string) (net.Conn, error) { return nil, dialError }}
	_, err := c.Import(t.Context(), input, 0)
	if expectError(t, err, dialError); input.Len() == 0 {
		t.Error("Import consumed its input without a connection")
	}
}

func TestRefusedImportOfIdlePipeReturns(t *testing.T) {
	server := httpapitest.StartServer(t, httpapitest.Config{})
	if !<-startIdleImport(httpapitest.NewContext(t), server.Client, "not JSON\n") {
		t.Error("Import did not fail before the end of its context")
	}
}

func TestImportOfIdlePipeEndsWithItsConnection(t *testing.T) {
	listener, c := listenOnLoopback(t)
	result := startIdleImport(httpapitest.NewContext(t), c, "\n")
	httpapitest.RequireNoError(t, acceptUpload(t, listener).Close())
	if !<-result {
		t.Error("Import did not fail before the end of its context")
	}
}

func TestCanceledImportResetsItsConnection(t *testing.T) {
	listener, c := listenOnLoopback(t)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	result := startIdleImport(ctx, c, "\n")
	connection := acceptUpload(t, listener)
	cancel()
	<-result
	if _, err := io.Copy(io.Discard, connection); err == nil || errors.Is(err, os.ErrDeadlineExceeded) {
		t.Errorf("the connection ended with the error %v, expected a reset", err)
	}
}
