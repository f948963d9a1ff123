package client_test

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/client"
	"github.com/norvane/dagkv/internal/httpapi/httpapitest"
	"github.com/norvane/dagkv/internal/httpapi/protocol"
)

// diskFullTransport responds before it has read the request body, and keeps that body, as net/http may.
type diskFullTransport struct{ body io.Reader }

func (d *diskFullTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	d.body = request.Body
	recorder := httptest.NewRecorder()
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
