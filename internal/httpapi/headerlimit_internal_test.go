package httpapi

import (
	"bufio"
	"context"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"
)

// readReportingListener reports each read that passes the header limit.
type readReportingListener struct {
	net.Listener
	readStarts chan struct{}
}

type readReportingConnection struct {
	net.Conn
	readStarts chan struct{}
}

func (l readReportingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	return readReportingConnection{connection, l.readStarts}, err
}

func (c readReportingConnection) Read(buffer []byte) (int, error) {
	c.readStarts <- struct{}{}
	return c.Conn.Read(buffer)
}

func TestPipelinedRequestsDoNotCountAsHeaderFields(t *testing.T) {
	const request, requestCount = "GET / HTTP/1.1\r\nHost: node\r\n\r\n", 100
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.Context().Err() != nil {
			writer.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	readStarts := make(chan struct{}, 10*requestCount)
	server.Config.ConnContext = func(ctx context.Context, _ net.Conn) context.Context { return ctx }
	server.Listener = limitHeaderFields(server.Config, readReportingListener{server.Listener, readStarts})
	limitedHandler := server.Config.Handler
	// The background read of net/http precedes the handler. The first request of a pipeline has one more read, that of the headers.
	server.Config.Handler = http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		for range 1 + len(request.Header["First"]) {
			select {
			case <-readStarts:
			case <-request.Context().Done():
			}
		}
		limitedHandler.ServeHTTP(writer, request)
	})
	server.Start()
	defer server.Close()
	connection, err := new(net.Dialer).DialContext(t.Context(), "tcp", server.Listener.Addr().String())
	if err != nil {
		t.Fatal(err)
	}
	defer connection.Close()
	if _, err := io.WriteString(connection, strings.Replace(strings.Repeat(request, requestCount), "Host", "First: true\r\nHost", 1)); err != nil {
		t.Fatal(err)
	}
	reader := bufio.NewReader(connection)
	for index := range requestCount {
		response, err := http.ReadResponse(reader, nil)
		if err != nil || response.StatusCode != http.StatusOK {
			t.Fatalf("request %d: got %v, %v; expected status 200", index, response, err)
		}
		_ = response.Body.Close()
	}
}
