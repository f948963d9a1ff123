package httpapi_test

import (
	"bufio"
	"io"
	"strings"
	"testing"

	"github.com/norvane/dagkv/internal/httpapi/httpapitest"
)

func (a testAPI) openWatch(query string, headers ...string) *bufio.Reader {
	a.t.Helper()
	response := a.sendRequest("GET", "/v1/watch?"+query, nil, headers...)
	a.t.Cleanup(func() { _ = response.Body.Close() })
	expectEqual(a.t, response.StatusCode, 200)
	a.checkSpecification(response, nil)
	return bufio.NewReader(response.Body)
}

func readEvent(t *testing.T, stream *bufio.Reader) (id, data string) {
	t.Helper()
	for {
		line, err := stream.ReadString('\n')
		requireNoError(t, err)
		switch field, value, _ := strings.Cut(strings.TrimSuffix(line, "\n"), ": "); {
		case field == "id":
			id = value
		case field == "data":
			data = value
		case field == "" && data != "":
			return id, data
		}
	}
}

func TestWatchStreamsAndResumesAcrossRestart(t *testing.T) {
	api := startAPI(t, httpapitest.Config{})
	api.expectStatus(200, "PUT /v1/kv/a/earlier", "0")
	stream := api.openWatch("prefix=a/")
	api.expectStatus(200, "PUT /v1/kv/b", "0")
	version := api.expectStatus(200, "PUT /v1/kv/a/1", "x\n\ndata: y").getField("version")
	firstCursor, data := readEvent(t, stream)
	expectEqual(t, data, `{"key":"a/1","value":"x\n\ndata: y","version":"`+version+`"}`)
	version = api.expectStatus(200, "DELETE /v1/kv/a/1", "").getField("version")
	secondCursor, deletion := readEvent(t, stream)
	expectEqual(t, deletion, `{"key":"a/1","deleted":true,"version":"`+version+`"}`)

	api.Server = api.Restart(t)
	if _, err := io.ReadAll(stream); err != nil {
		t.Errorf("a shutdown aborted the watch instead of ending it: %v", err)
	}
	api.expectStatus(200, "PUT /v1/kv/a/2", "2")
	_, data = readEvent(t, api.openWatch("prefix=a/&cursor="+firstCursor))
	expectEqual(t, data, deletion)
	_, data = readEvent(t, api.openWatch("prefix=a/&cursor="+firstCursor, "Last-Event-ID", secondCursor))
	testResponse{body: data, t: t}.expectSubstrings(`"key":"a/2"`)

	startAPI(t, httpapitest.Config{}).expectStatus(410, "GET /v1/watch?cursor="+secondCursor, "")
}

func TestWatchDeliversEveryKeyOfABurst(t *testing.T) {
	api := startAPI(t, httpapitest.Config{})
	stream := api.openWatch("")
	const keyCount = 5000
	api.expectStatus(200, "POST /v1/import", buildLines(keyCount))
	for keys := map[string]bool{}; len(keys) < keyCount; {
		_, data := readEvent(t, stream)
		keys[testResponse{body: data, t: t}.getField("key")] = true
	}
}

func TestEventSourceResumesBeforeItsFirstEvent(t *testing.T) {
	api := startAPI(t, httpapitest.Config{})
	stream := api.openWatch("", "Accept", "text/event-stream")
	api.Server = api.Restart(t)
	received, err := io.ReadAll(stream)
	requireNoError(t, err)
	lastEventID, found := strings.CutPrefix(strings.TrimSuffix(string(received), "\n\n"), "id: ")
	if !found {
		t.Fatalf("the stream is %q, expected an id", received)
	}
	api.expectStatus(200, "PUT /v1/kv/between", "1")
	_, data := readEvent(t, api.openWatch("", "Last-Event-ID", lastEventID))
	testResponse{body: data, t: t}.expectSubstrings(`"key":"between"`)
}
