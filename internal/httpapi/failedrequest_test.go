package httpapi_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"runtime"
	"strings"
	"testing"
	"time"

	"golang.org/x/text/encoding/unicode"

	"github.com/norvane/dagkv/internal/httpapi/httpapitest"
)

// startRawRequest sends a request whose Content-Length exceeds body by missingBytes.
func (a testAPI) startRawRequest(request, body string, missingBytes int) *net.TCPConn {
	a.t.Helper()
	connection, err := net.Dial("tcp", a.Address)
	requireNoError(a.t, err)
	a.t.Cleanup(func() { _ = connection.Close() })
	requireNoError(a.t, connection.SetDeadline(time.Now().Add(httpapitest.Timeout)))
	_, err = fmt.Fprintf(connection, "%s HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s",
		request, httpapitest.Token, len(body)+missingBytes, body)
	requireNoError(a.t, err)
	return connection.(*net.TCPConn)
}

func (a testAPI) readRawResponse(connection net.Conn) testResponse {
	a.t.Helper()
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	requireNoError(a.t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	requireNoError(a.t, err)
	return testResponse{response.Header, string(content), a.t}
}

func TestAmbiguousRequestChangesNothing(t *testing.T) {
	api := startAPI(t, httpapitest.Config{})
	api.expectStatus(200, "PUT /v1/kv/a", "kept")
	const revert = "POST /v1/revert?author=relay&since=1h"
	for _, query := range []string{"&dry_run", "&dry_run=", "&dry_run=false&dry_run=true", "&prefix=&prefix=b"} {
		api.expectStatus(400, revert+query, "")
	}
	api.expectStatus(400, revert, `{"dry_run":true}`)
	api.expectStatus(400, "POST /v1/batch", `{"operations":[{"key":"a","value":"lost"}],"dry_run":true}`)
	expectEqual(t, api.expectStatus(200, "GET /v1/kv/a", "").body, "kept")
}

func TestUnknownConditionIsRefused(t *testing.T) {
	api := startAPI(t, httpapitest.Config{})
	for _, name := range []string{"ifNotExists", "IfNotExists", "ifnotexists", "ifMissing", "ifVerison", "ifETag", "onlyIfAbsent", "if"} {
		operation := `{"key":"a","value":"lost","` + name + `":true}`
		api.expectStatus(400, "POST /v1/batch", `{"operations":[`+operation+`]}`)
		api.expectStatus(400, "POST /v1/import", operation)
	}
	const batch = `{"operations":[{"key":"a","delete":true,"if_no_versions":true}]}`
	api.expectStatus(200, "POST /v1/batch", batch)
	api.expectStatus(412, "POST /v1/batch", batch)
}

func TestImportRefusesUnpairedSurrogate(t *testing.T) {
	api := startAPI(t, httpapitest.Config{})
	text, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(
		`{"key":"a","value":"` + strings.Repeat("😀x", 5000) + `"}` + "\n" + `{"key":"#","value":"1"}`)
	requireNoError(t, err)
	for _, surrogate := range []string{"\x00\xd8", "\x00\xdc"} {
		api.expectStatus(400, "POST /v1/import", strings.Replace(text, "#\x00", surrogate, 1)).expectSubstrings("surrogate", `"line":2`, `"imported":1`)
	}
	expectEqual(t, api.expectStatus(200, "GET /v1/kv/a", "").body, strings.Repeat("😀x", 5000))
}

func TestWriteOfDisconnectedClientIsNotSaved(t *testing.T) {
	if runtime.GOOS == "windows" {
		t.Skip("Windows has no check for a closed peer")
	}
	relay := startAPI(t, httpapitest.Config{})
	tablet := testAPI{relay.StartTablet(t, "tablet").Restart(t), t}
	position := relay.expectStatus(200, "PUT /v1/kv/awaited", "1").getField("position")
	var connections []net.Conn
	for range 20 {
		connection := tablet.startRawRequest("PUT /v1/kv/a?timeout=120&after="+position, "abandoned", 0)
		requireNoError(t, connection.CloseWrite())
		connections = append(connections, connection)
	}
	tablet.expectStatus(200, "PUT /v1/kv/a", "newer")
	tablet.expectStatus(200, "POST /v1/history", relay.expectStatus(200, "GET /v1/history", "").body)
	for _, connection := range connections {
		tablet.readRawResponse(connection)
	}
	expectEqual(t, tablet.expectStatus(200, "GET /v1/kv/a", "").body, "newer")
}

func TestEvictedImportSavesItsEarlierLines(t *testing.T) {
	t.Parallel()
	tablet := testAPI{startAPI(t, httpapitest.Config{}).StartTablet(t, "tablet"), t}
	connection := tablet.startRawRequest("POST /v1/import", buildLines(3500), 1)
	// The first group of blocks shows that the import has the only slot.
	for ctx := httpapitest.NewContext(t); tablet.Node.Status().MergedBlocks < 2; time.Sleep(time.Millisecond) {
		requireNoError(t, ctx.Err())
	}
	tablet.expectStatus(200, "POST /v1/import", "")
	tablet.readRawResponse(connection).expectSubstrings(`"code":"busy"`, `"line":3501`, `"imported":3500`)
}

func TestEvictedHistoryImportSavesItsEarlierBlocks(t *testing.T) {
	t.Parallel()
	relay := startAPI(t, httpapitest.Config{})
	tablet := testAPI{relay.StartTablet(t, "tablet").Restart(t), t}
	relay.expectStatus(200, "POST /v1/import?batch_size=1", buildLines(10))
	history := relay.expectStatus(200, "GET /v1/history", "").body
	connection := tablet.startRawRequest("POST /v1/history", history[:len(history)-1], 1)
	for tablet.Handler.CountEvictions() == 0 {
		tablet.expectStatus(200, "POST /v1/import", "")
	}
	tablet.readRawResponse(connection).expectSubstrings(`"code":"busy"`, `"imported":9`)
}

func TestWaitWithoutValueIsRefused(t *testing.T) {
	api := startAPI(t, httpapitest.Config{})
	for _, request := range []string{"PUT /v1/kv/a?wait", "DELETE /v1/kv/a?wait=", "POST /v1/import?wait"} {
		api.expectStatus(400, request, `{"key":"a","value":"1"}`)
	}
	expectEqual(t, api.expectStatus(200, "GET /v1/kv", "").body, "")
}

func TestMisplacedOrMistypedOperationFieldIsRefused(t *testing.T) {
	api := startAPI(t, httpapitest.Config{})
	for _, field := range []string{`"ifasbent":true`, `"ifbsent":true`, `"IFPERSENT":true`, `"ifvresion":"1"`, `"dry_run":true`, `"DryRun":1`, `"wait":"relay"`, `"Delete":true`} {
		operation := `{"key":"a","value":"lost",` + field + `}`
		api.expectStatus(400, "POST /v1/batch", `{"operations":[`+operation+`]}`)
		api.expectStatus(400, "POST /v1/import", operation)
	}
	api.expectStatus(200, "POST /v1/import", `{"key":"a","value":"1","dry_run":false,"wait":30,"iframe":1,"ifname":"eth0","ifindex":2}`)
}
