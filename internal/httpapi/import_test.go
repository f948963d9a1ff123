package httpapi_test

import (
	"bufio"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"

	"golang.org/x/text/encoding/unicode"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/httpapi/httpapitest"
	"github.com/norvane/dagkv/internal/workload"
)

func buildLines(lineCount int) string {
	var lines strings.Builder
	for i := range lineCount {
		fmt.Fprintf(&lines, "{\"key\":%q,\"value\":\"%d\"}\n", workload.FormatKey(i), i)
	}
	return lines.String()
}

func TestImportBatchSize(t *testing.T) {
	api := startAPI(t, httpapitest.Config{})
	for query, expectedBlocks := range map[string]uint64{"": 3, "batch_size=1": 2500, "batch_size=10000": 1} {
		mergedBlocks := api.Node.Status().MergedBlocks
		expectEqual(t, api.expectStatus(200, "POST /v1/import?overwrite=true&"+query, buildLines(2500)).body, `{"imported":2500}`+"\n")
		expectEqual(t, api.Node.Status().MergedBlocks-mergedBlocks, expectedBlocks)
	}
	api.expectStatus(200, "POST /v1/import", "").expectSubstrings(`"imported":0`)
}

func TestImportReadsFilesAsSaved(t *testing.T) {
	api := startAPI(t, httpapitest.Config{})
	const clean = "{\"key\":\"KEY\",\"value\":\"old\"}\n{\"value\": \"Åsa\\n\", \"key\": \"KEY\", \"version\": 3}\n"
	for name, convert := range map[string]func(string) (string, error){
		"utf8-bom":     unicode.UTF8BOM.NewEncoder().String,
		"utf16le":      unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String,
		"utf16be":      unicode.UTF16(unicode.BigEndian, unicode.UseBOM).NewEncoder().String,
		"crlf":         func(text string) (string, error) { return strings.ReplaceAll(text, "\n", "\r\n"), nil },
		"cr":           func(text string) (string, error) { return strings.ReplaceAll(text, "\n", "\r"), nil },
		"blank-lines":  func(text string) (string, error) { return strings.ReplaceAll("\n"+text, "\n", " \n\t\n"), nil },
		"unterminated": func(text string) (string, error) { return strings.TrimSpace(text), nil },
	} {
		body, err := convert(strings.ReplaceAll(clean, "KEY", name))
		requireNoError(t, err)
		api.expectStatus(200, "POST /v1/import", body).expectSubstrings(`"imported":2`)
		expectEqual(t, api.expectStatus(200, "GET /v1/kv/"+name, "").body, "Åsa\n")
	}
}

func TestImportErrorNamesLineAndSavedCount(t *testing.T) {
	api := startAPI(t, httpapitest.Config{})
	body := "\r\n" + buildLines(1500) + "{\"key\":\"latin1\",\"value\":\"\xc5sa\"}\n" + `{"key":"z","value":"1"}`
	api.expectStatus(400, "POST /v1/import", body).expectSubstrings("line 1502:", "UTF-8", "1500 operations were saved", `"line":1502`, `"imported":1500`)
	expectEqual(t, strings.Count(api.expectStatus(200, "GET /v1/kv", "").body, "\n"), 1500)
}

// Many HTTP libraries send the whole body before they read the response.
func TestImportErrorReachesClientThatIsStillSending(t *testing.T) {
	api := startAPI(t, httpapitest.Config{})
	connection, err := net.Dial("tcp", api.Address)
	requireNoError(t, err)
	defer connection.Close()
	body := "not JSON\n" + strings.Repeat("\n", 32<<20)
	_, err = fmt.Fprintf(connection, "POST /v1/import HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s", httpapitest.Token, len(body), body)
	requireNoError(t, err)
	response, err := http.ReadResponse(bufio.NewReader(connection), nil)
	requireNoError(t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	requireNoError(t, err)
	testResponse{body: string(content), t: t}.expectSubstrings("line 1:", `"imported":0`)
}

func TestTruncatedBodyIsNotSaved(t *testing.T) {
	api := startAPI(t, httpapitest.Config{})
	for _, request := range []string{"PUT /v1/kv/a", "POST /v1/batch", "POST /v1/import"} {
		connection, err := net.Dial("tcp", api.Address)
		requireNoError(t, err)
		defer connection.Close()
		fmt.Fprintf(connection, "%s HTTP/1.1\r\nHost: node\r\nAuthorization: Bearer %s\r\nContent-Length: 100\r\n\r\n{\"key\":\"a\",\"val", request, httpapitest.Token)
		requireNoError(t, connection.(*net.TCPConn).CloseWrite())
		response, err := io.ReadAll(connection)
		requireNoError(t, err)
		if strings.HasPrefix(string(response), "HTTP/1.1 200") {
			t.Errorf("%s with a truncated body succeeded", request)
		}
	}
	expectEqual(t, api.expectStatus(200, "GET /v1/kv", "").body, "")
}

func TestExportRoundTripsThroughImport(t *testing.T) {
	source, target := startAPI(t, httpapitest.Config{}), startAPI(t, httpapitest.Config{})
	values := map[string]string{"empty": "", "binary": "\x00\xff\xfe", "escaped\r\n\"": strings.Repeat("\x01", dagkv.MaxValueBytes), "\ufeff": "\ufeff\u2028"}
	for key, value := range values {
		_, err := source.Node.Put(t.Context(), key, []byte(value))
		requireNoError(t, err)
	}
	target.expectStatus(200, "POST /v1/import", source.expectStatus(200, "GET /v1/kv", "").body).expectSubstrings(`"imported":4`)
	for key, value := range values {
		record, err := target.Node.Get(t.Context(), key)
		requireNoError(t, err)
		expectEqual(t, string(record.Value), value)
	}
}

func TestImportRefusesRecordsWhoseDataIsElsewhere(t *testing.T) {
	api := startAPI(t, httpapitest.Config{})
	for line, expected := range map[string]string{
		`{"id":"a","key":"a","value":{"rev":"1"},"doc":{"task":"x"}}`:        "--format couchdb",
		`{"id":"a","key":"a","value":"{\"rev\":\"1\"}","doc":{"task":"x"}}`:  "--format couchdb",
		`{"key":"YQ==","create_revision":2,"mod_revision":2,"value":"eA=="}`: "--format etcd",
	} {
		api.expectStatus(400, "POST /v1/import", line).expectSubstrings("line 1:", expected)
	}
	api.expectStatus(400, "POST /v1/history", "\x3a\xa2\x65roots\x81\xd8\x2a\x58\x25\x00\x01\x55\x12\x20"+strings.Repeat("x", 32)+"\x67version\x01").
		expectSubstrings("not a dagkv history")
	expectEqual(t, api.expectStatus(200, "GET /v1/kv", "").body, "")
}

func TestImportReportsTheLinesThatItSkips(t *testing.T) {
	api := startAPI(t, httpapitest.Config{})
	api.expectStatus(200, "PATCH /v1/documents/patched", `{"status":"done"}`)
	api.expectStatus(200, "PUT /v1/kv/text", "no document")
	lines := "\n" + `{"key":"patched","delete":true}` + "\n" + buildLines(5000) + `{"key":"text","patch":{"a":1}}` + "\n" + `{"key":"last","value":"1"}` + "\n"
	api.expectStatus(412, "POST /v1/import", lines).expectSubstrings(`"line":2,"imported":0`)
	api.expectStatus(412, "POST /v1/import?skip_refused=true", lines).expectSubstrings(`"imported":5001,"skipped_count":2`, `{"line":2,`, `{"line":5003,`)
	api.expectStatus(200, "GET /v1/kv/last", "")
	api.expectStatus(400, "POST /v1/import?skip_refused=true", lines+"{\n").expectSubstrings(`"line":5005,"imported":5001,"skipped_count":2`)
}
