package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/client"
	"github.com/norvane/dagkv/internal/httpapi/httpapitest"
)

type roundTripFunc func(*http.Request) (*http.Response, error)

func (f roundTripFunc) RoundTrip(request *http.Request) (*http.Response, error) { return f(request) }

// newProxiedClient returns a client of server whose requests pass through proxy.
func newProxiedClient(server *httpapitest.Server, proxy func(request *http.Request, forward roundTripFunc) (*http.Response, error)) *client.Client {
	c := client.New(server.Address, httpapitest.Token)
	forward := server.Client.HTTPClient.Transport.RoundTrip
	c.HTTPClient.Transport = roundTripFunc(func(request *http.Request) (*http.Response, error) { return proxy(request, forward) })
	return c
}

type writeFunc func(context.Context, *client.Client) error

func makeApply(operations ...dagkv.Operation) writeFunc {
	return func(ctx context.Context, c *client.Client) error {
		_, err := c.Apply(ctx, operations)
		return err
	}
}

// makeWrites returns each kind of write, which sets the member "state" of the key "a" unless it is a delete.
func makeWrites(state string) map[string]writeFunc {
	value := fmt.Appendf(nil, `{"state":%q}`, state)
	return map[string]writeFunc{
		"put":    makeApply(dagkv.Operation{Key: "a", Value: value}),
		"delete": makeApply(dagkv.Operation{Key: "a", Delete: true}),
		"patch":  makeApply(dagkv.Operation{Key: "a", Patch: value}),
		"batch":  makeApply(dagkv.Operation{Key: "a", Value: value, IfPresent: true}, dagkv.Operation{Key: "b"}),
		"import": func(ctx context.Context, c *client.Client) error {
			_, err := c.Import(ctx, strings.NewReader(fmt.Sprintf(`{"key":"a","value":%q}`, value)), 0)
			return err
		},
	}
}

// abandonWrite runs write through a proxy that fails the call and keeps its request. deliver sends that request, and returns the status code.
func abandonWrite(t *testing.T, server *httpapitest.Server, write writeFunc, reusesTicket bool) (deliver func(*httpapitest.Server) int) {
	t.Helper()
	var held []*http.Request
	c := newProxiedClient(server, func(request *http.Request, forward roundTripFunc) (*http.Response, error) {
		if request.Method == http.MethodGet || request.URL.Path == "/v1/kv/other" {
			return forward(request)
		}
		copied := request.Clone(t.Context())
		if held = append(held, copied); request.Body != nil {
			body, err := io.ReadAll(request.Body)
			httpapitest.RequireNoError(t, err)
			copied.Body = io.NopCloser(bytes.NewReader(body))
		}
		return nil, context.DeadlineExceeded
	})
	if reusesTicket {
		httpapitest.RequireNoError(t, makeApply(dagkv.Operation{Key: "other"})(t.Context(), c))
	}
	if expectError(t, write(t.Context(), c), context.DeadlineExceeded); len(held) != 1 {
		t.Fatalf("the client sent %d writes, expected 1", len(held))
	}
	return func(target *httpapitest.Server) int {
		held[0].URL.Host = target.Address
		response, err := target.Client.HTTPClient.Do(held[0])
		httpapitest.RequireNoError(t, err)
		_, err = io.Copy(io.Discard, response.Body)
		httpapitest.RequireNoError(t, errors.Join(err, response.Body.Close()))
		return response.StatusCode
	}
}

func expectDocument(t *testing.T, server *httpapitest.Server, expected string) {
	t.Helper()
	if document, err := server.Client.GetDocument(t.Context(), "a"); string(document.Value) != expected {
		t.Errorf("GetDocument returned %s and %v, expected %s", document.Value, err, expected)
	}
}

func TestAbandonedWriteBehindAProxyDoesNotOverwriteANewerOne(t *testing.T) {
	for abandonedName, abandoned := range makeWrites("abandoned") {
		for _, newerName := range []string{"put", "patch"} {
			for _, reusesTicket := range []bool{false, true} {
				t.Run(fmt.Sprintf("%s before a %s, reusesTicket %t", abandonedName, newerName, reusesTicket), func(t *testing.T) {
					server := httpapitest.StartServer(t, httpapitest.Config{})
					deliver := abandonWrite(t, server, abandoned, reusesTicket)
					httpapitest.RequireNoError(t, makeWrites("newer")[newerName](t.Context(), server.Client))
					expectedCode := http.StatusConflict
					if abandonedName == "import" && newerName == "patch" {
						expectedCode = http.StatusPreconditionFailed // No import replaces a patched key.
					}
					if statusCode := deliver(server); statusCode != expectedCode {
						t.Errorf("the abandoned write got the status %d, expected %d", statusCode, expectedCode)
					}
					expectDocument(t, server, `{"state":"newer"}`)
				})
			}
		}
	}
}

func TestAbandonedWriteDoesNotOverwriteANewerOneAfterARestart(t *testing.T) {
	server := httpapitest.StartServer(t, httpapitest.Config{})
	deliver := abandonWrite(t, server, makeWrites("abandoned")["put"], false)
	httpapitest.RequireNoError(t, makeWrites("newer")["put"](t.Context(), server.Client))
	server = server.Restart(t)
	if statusCode := deliver(server); statusCode != http.StatusConflict {
		t.Errorf("the abandoned write got the status %d, expected 409", statusCode)
	}
	expectDocument(t, server, `{"state":"newer"}`)
}

func TestAbandonedRevertDoesNotUndoANewerWrite(t *testing.T) {
	server := httpapitest.StartServer(t, httpapitest.Config{})
	httpapitest.RequireNoError(t, makeWrites("faulty")["put"](t.Context(), server.Client))
	httpapitest.RequireNoError(t, makeApply(dagkv.Operation{Key: "b"})(t.Context(), server.Client))
	deliver := abandonWrite(t, server, func(ctx context.Context, c *client.Client) error {
		for _, err := range c.Revert(ctx, dagkv.RevertOptions{Author: server.Node.Status().Name, Since: time.Now().Add(-time.Hour)}) {
			return err
		}
		return nil
	}, false)
	httpapitest.RequireNoError(t, makeWrites("newer")["put"](t.Context(), server.Client))
	deliver(server)
	expectDocument(t, server, `{"state":"newer"}`)
	_, err := server.Client.Get(t.Context(), "b")
	expectError(t, err, dagkv.ErrNotFound)
}

func TestAbandonedWriteIsDatedBeforeALaterWrite(t *testing.T) {
	for _, name := range []string{"put", "patch", "import"} {
		for _, reusesTicket := range []bool{false, true} {
			server := httpapitest.StartServer(t, httpapitest.Config{})
			deliver := abandonWrite(t, server, makeWrites("abandoned")[name], reusesTicket)
			httpapitest.RequireNoError(t, makeApply(dagkv.Operation{Key: "later"})(t.Context(), server.Client))
			later, err := server.Client.Versions(t.Context(), "later")
			httpapitest.RequireNoError(t, err)
			for server.Node.IssueTicket().Time.UnixMilli() <= later[0].Time.UnixMilli() {
				httpapitest.RequireNoError(t, t.Context().Err())
			}
			deliver(server)
			abandoned, err := server.Client.Versions(t.Context(), "a")
			if httpapitest.RequireNoError(t, err); abandoned[0].Time.After(later[0].Time) {
				t.Errorf("the abandoned %s is dated %v, after the later write at %v", name, abandoned[0].Time, later[0].Time)
			}
		}
	}
}

func TestWriteReusesTheTicketOfARecentResponse(t *testing.T) {
	server := httpapitest.StartServer(t, httpapitest.Config{})
	var methods []string
	c := newProxiedClient(server, func(request *http.Request, forward roundTripFunc) (*http.Response, error) {
		methods = append(methods, request.Method)
		return forward(request)
	})
	// A slow response has no reusable ticket, so a busy machine needs further writes.
	for ctx := httpapitest.NewContext(t); len(methods) != 1; {
		methods = nil
		startTime := server.Node.IssueTicket().Time
		httpapitest.RequireNoError(t, makeWrites("open")["put"](ctx, c))
		versions, err := server.Client.Versions(ctx, "a")
		if httpapitest.RequireNoError(t, err); versions[0].Time.UnixMilli() < startTime.UnixMilli() {
			t.Fatalf("the write is dated %v, before its start at %v", versions[0].Time, startTime)
		}
	}
}

func TestWriteSucceedsOnAKeyThatChangesInEveryRoundTrip(t *testing.T) {
	server := httpapitest.StartServer(t, httpapitest.Config{})
	c := newProxiedClient(server, func(request *http.Request, forward roundTripFunc) (*http.Response, error) {
		_, err := server.Node.Put(t.Context(), "a", []byte(`{"state":"concurrent"}`))
		httpapitest.RequireNoError(t, err)
		return forward(request)
	})
	for _, name := range []string{"put", "patch", "batch"} {
		httpapitest.RequireNoError(t, makeWrites(name)[name](httpapitest.NewContext(t), c))
		expectDocument(t, server, fmt.Sprintf(`{"state":%q}`, name))
	}
}

func TestConcurrentPutsOfOneKeySucceed(t *testing.T) {
	server := httpapitest.StartServer(t, httpapitest.Config{})
	failures := make([]error, 16)
	var writers sync.WaitGroup
	for index := range failures {
		writers.Go(func() {
			for range 10 {
				failures[index] = errors.Join(failures[index], makeWrites("open")["put"](t.Context(), server.Client))
			}
		})
	}
	writers.Wait()
	httpapitest.RequireNoError(t, errors.Join(failures...))
}

func TestWriteSucceedsBehindARoundRobinBalancer(t *testing.T) {
	relay := httpapitest.StartServer(t, httpapitest.Config{})
	addresses := []string{relay.Address, relay.StartTablet(t, "tablet").Address}
	var requestCount atomic.Int64
	c := newProxiedClient(relay, func(request *http.Request, forward roundTripFunc) (*http.Response, error) {
		request = request.Clone(request.Context())
		request.URL.Host = addresses[requestCount.Add(1)%2]
		return forward(request)
	})
	for range 10 {
		httpapitest.RequireNoError(t, makeWrites("open")["put"](httpapitest.NewContext(t), c))
	}
}

// lateReader returns its text once wait has returned.
type lateReader struct {
	wait func()
	text io.Reader
}

func (r lateReader) Read(buffer []byte) (int, error) {
	r.wait()
	return r.text.Read(buffer)
}

func TestRevertSelectsTheLateLinesOfALongImport(t *testing.T) {
	for _, hasTicket := range []bool{true, false} {
		server := httpapitest.StartServer(t, httpapitest.Config{})
		var since time.Time
		c := newProxiedClient(server, func(request *http.Request, forward roundTripFunc) (*http.Response, error) {
			if !hasTicket {
				request.URL.RawQuery = ""
			}
			return forward(request)
		})
		// The ticket's age is too low by the delay of its response, which is less than the time from start to since.
		start := time.Now()
		late := lateReader{text: strings.NewReader(`{"key":"late","value":"1"}` + "\n{}\n"), wait: sync.OnceFunc(func() {
			since = time.Now().Add(100 * time.Millisecond)
			time.Sleep(time.Until(since) + since.Sub(start))
		})}
		_, err := c.Import(t.Context(), io.MultiReader(strings.NewReader(`{"key":"early","value":"1"}`+"\n"), late), 0)
		if failure, ok := errors.AsType[*client.Error](err); !ok || failure.Line != 3 {
			t.Fatalf("hasTicket %t: Import returned %v, expected an error in line 3", hasTicket, err)
		}
		for _, err := range server.Client.Revert(t.Context(), dagkv.RevertOptions{Author: server.Node.Status().Name, Since: since}) {
			httpapitest.RequireNoError(t, err)
		}
		_, err = server.Client.Get(t.Context(), "late")
		expectError(t, err, dagkv.ErrNotFound)
	}
}
