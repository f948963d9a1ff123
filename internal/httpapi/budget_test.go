package httpapi_test

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"net"
	"runtime"
	"strings"
	"sync"
	"testing"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/httpapi/httpapitest"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/testkit/conflicttest"
)

// stalledBody announces a body that is never sent. The response starts once the handler reads it.
const stalledBody = "Expect: 100-continue\r\nContent-Length: 1048576\r\n"

// openStalledRequest returns once the response has started, and reads no further.
func (a testAPI) openStalledRequest(request, headers string) {
	a.t.Helper()
	connection, err := net.Dial("tcp", a.Address)
	requireNoError(a.t, err)
	a.t.Cleanup(func() { _ = connection.Close() })
	deadline, _ := httpapitest.NewContext(a.t).Deadline()
	requireNoError(a.t, connection.SetDeadline(deadline))
	_, err = fmt.Fprintf(connection, "%s HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\n%s\r\n", request, httpapitest.Token, headers)
	requireNoError(a.t, err)
	statusLine, err := bufio.NewReaderSize(connection, 16).ReadString('\n')
	if err != nil || !strings.Contains(statusLine, " 200 ") && !strings.Contains(statusLine, " 100 ") {
		a.t.Fatalf("%s: got %q and %v", request, statusLine, err)
	}
}

func (a testAPI) requireEviction() {
	a.t.Helper()
	if a.Handler.CountEvictions() == 0 {
		a.t.Error("every stalled request was admitted")
	}
}

// Each case opens more stalled requests than its budget admits. The last one starts only if an earlier one is evicted.
func TestStalledClientsDoNotStarveOthers(t *testing.T) {
	value := make([]byte, dagkv.MaxValueBytes)
	for _, test := range []struct {
		request, headers string
		count            int
	}{
		{"GET /v1/kv", "", 14}, {"GET /v1/versions/hot", "", 14}, {"GET /v1/kv/hot", "", 10},
		{"PUT /v1/kv/new", stalledBody, 10}, {"POST /v1/batch", stalledBody, 3}, {"POST /v1/revocations", stalledBody, 10},
		{"POST /v1/import", stalledBody, 2}, {"GET /v1/history", "", 2},
	} {
		t.Run(test.request, func(t *testing.T) {
			t.Parallel()
			api := startAPI(t, httpapitest.Config{Role: identity.RoleTablet})
			conflicttest.ImportVersions(t, api.Node, "hot", 1000, value, value)
			for range test.count {
				api.openStalledRequest(test.request, test.headers)
			}
			api.expectStatus(200, "PUT /v1/kv/large", string(value))
			expectEqual(t, len(api.expectStatus(200, "GET /v1/kv/large", "").body), len(value))
			expectEqual(t, api.expectStatus(200, "GET /v1/kv", "").listKeys(), "hot large")
			api.requireEviction()
		})
	}
}

func TestWatchGetsEveryLargeValueBesideStalledWatchers(t *testing.T) {
	api := startAPI(t, httpapitest.Config{Role: identity.RoleTablet})
	for range 12 {
		api.openStalledRequest("GET /v1/watch", "")
	}
	var readers sync.WaitGroup
	const keyCount = 4
	for range 10 {
		events, err := api.Client.Watch(httpapitest.NewContext(t), dagkv.WatchOptions{})
		requireNoError(t, err)
		readers.Go(func() {
			index := 0
			for event, err := range events {
				if err != nil || !bytes.Equal(event.Value, bytes.Repeat([]byte{'a' + byte(index)}, dagkv.MaxValueBytes)) {
					t.Errorf("event %d has key %q and error %v", index, event.Key, err)
				}
				if index++; index == keyCount {
					return
				}
			}
		})
	}
	for i := range byte(keyCount) {
		api.expectStatus(200, fmt.Sprint("PUT /v1/kv/", i), strings.Repeat(string('a'+i), dagkv.MaxValueBytes))
	}
	readers.Wait()
	api.requireEviction()
}

func TestWaitsPastTheLimitAreRefused(t *testing.T) {
	api := startAPI(t, httpapitest.Config{Role: identity.RoleTablet})
	release := api.Handler.ExhaustWaitingSlots()
	for _, request := range []string{"GET /v1/watch", "GET /v1/kv/a?after=" + unknownBlock, "PUT /v1/kv/a?wait=relay"} {
		expectEqual(t, api.expectStatus(503, request, "").getField("code"), "busy")
	}
	api.expectStatus(404, "GET /v1/kv/a", "")
	block := api.expectStatus(200, "PUT /v1/kv/a", "1").getField("block")
	api.expectStatus(200, "GET /v1/kv/a?after="+block, "")
	// A request can still wait for a budget.
	api.openStalledRequest("POST /v1/batch", stalledBody)
	api.expectStatus(200, "POST /v1/batch", `{"operations":[{"key":"a","value":"`+strings.Repeat("v", dagkv.MaxValueBytes)+`"}]}`)
	api.requireEviction()
	release()
	api.openWatch("")
}

func TestLongVersionListsAreStreamedAndPaged(t *testing.T) {
	api := startAPI(t, httpapitest.Config{Role: identity.RoleTablet})
	values := make([][]byte, 300)
	for i := range values {
		values[i] = bytes.Repeat([]byte{byte(i)}, 64<<10)
	}
	conflicttest.ImportVersions(t, api.Node, "hot", 1000, values...)
	versions, err := api.Client.Versions(t.Context(), "hot")
	requireNoError(t, err)
	expectEqual(t, len(versions), len(values))
	for i, version := range versions {
		if index := len(values) - 1 - i; !bytes.Equal(version.Value, values[index]) || version.Author != fmt.Sprint("author-", index) {
			t.Fatalf("version %d is by %s, or has another value", i, version.Author)
		}
	}
	page := api.expectStatus(200, "GET /v1/versions/hot?limit=2&start_after="+string(versions[9].Version), "")
	page.expectSubstrings(string(versions[10].Version), string(versions[11].Version))
	expectEqual(t, strings.Count(page.body, `"author"`), 2)
	expectEqual(t, api.expectStatus(200, "GET /v1/versions/hot?start_after="+string(versions[299].Version), "").body, "{\"versions\":[]}\n")
	summary := api.expectStatus(200, "GET /v1/status/conflicts", "")
	summary.expectSubstrings(`"authors":["author-299",`, `"author-280"],"version_count":300`)
}

func TestVersionAfterTheYear9999IsListed(t *testing.T) {
	api := startAPI(t, httpapitest.Config{})
	conflicttest.ImportVersions(t, api.Node, "key", 1<<52, []byte("a"), []byte("b"))
	for _, request := range []string{"GET /v1/versions/key", "GET /v1/status/conflicts"} {
		api.expectStatus(200, request, "").expectSubstrings(`"time":"9999-12-31T23:59:59.999Z"`)
	}
}

func TestIfNoneMatchComparesWeakly(t *testing.T) {
	api := startAPI(t, httpapitest.Config{})
	weakTag := "W/" + api.expectStatus(200, "PUT /v1/kv/a", "1").header.Get("ETag")
	api.expectStatus(304, "GET /v1/kv/a", "", "If-None-Match", `"other", `+weakTag)
	api.expectStatus(200, "GET /v1/kv/a", "", "If-None-Match", `W/"other"`)
	api.expectStatus(412, "PUT /v1/kv/a", "2", "If-Match", weakTag)
}

func TestClientResumesFromAProgressCursor(t *testing.T) {
	api := startAPI(t, httpapitest.Config{})
	ctx, cancel := context.WithCancel(httpapitest.NewContext(t))
	defer cancel()
	var progress string
	events, err := api.Client.Watch(ctx, dagkv.WatchOptions{Prefix: "mine/", OnProgress: func(cursor string) {
		progress = cursor
		cancel()
	}})
	requireNoError(t, err)
	api.expectStatus(200, "PUT /v1/kv/other", "1")
	for event, err := range events {
		if !errors.Is(err, context.Canceled) {
			t.Fatalf("got event %+v and error %v, expected progress", event, err)
		}
	}
	api.expectStatus(200, "PUT /v1/kv/mine/1", "1")
	_, data := readEvent(t, api.openWatch("cursor="+progress))
	testResponse{body: data, t: t}.expectSubstrings(`"key":"mine/1"`)
}

func TestLargeWaitingRequestsAreRefusedPastTheirBudget(t *testing.T) {
	api := startAPI(t, httpapitest.Config{Role: identity.RoleTablet})
	var operations []string
	for i := range 1000 {
		operations = append(operations, fmt.Sprintf(`{"key":"key/%d","value":"1"}`, i))
	}
	batch, cursor := `{"operations":[`+strings.Join(operations, ",")+`]}`, strings.Repeat("c", 100_000)
	lease := api.Handler.ExhaustRetainedBudget()
	api.expectStatus(503, "POST /v1/batch?wait=relay&timeout=1ms", batch)
	api.expectStatus(404, "GET /v1/kv/key/0", "")
	api.expectStatus(503, "POST /v1/changes", cursor)
	api.expectStatus(504, "PUT /v1/kv/small?wait=relay&timeout=1ms", "value")
	api.expectStatus(200, "POST /v1/batch", batch)
	lease.Release()
	api.expectStatus(504, "POST /v1/batch?wait=relay&timeout=1ms", batch)
	api.expectStatus(400, "POST /v1/changes", cursor)
	for ctx := httpapitest.NewContext(t); api.Handler.ExhaustRetainedBudget() == nil; runtime.Gosched() {
		requireNoError(t, ctx.Err())
	}
}
