package httpapi_test

import (
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/httpapi/httpapitest"
)

// The connection stays open, as that of an abandoned import does behind a proxy or behind unsent input.
func TestImportDoesNotOverwriteWriteMadeAfterItsStart(t *testing.T) {
	for request, expectedStatus := range map[string]int{"PUT /v1/kv/a": 200, "DELETE /v1/kv/a": 404} {
		api := startAPI(t, httpapitest.Config{})
		api.expectStatus(200, "PUT /v1/kv/a", "older")
		const line, laterLine = `{"key":"a","value":"imported"}` + "\n", `{"key":"b","value":"imported"}` + "\n"
		// The import commits a group when the operation after it arrives.
		const groupOperations = 2048
		start := strings.Repeat(line, groupOperations) + laterLine
		connection := api.startRawRequest("POST /v1/import?batch_size=1", start, len(line+laterLine))
		for ctx := httpapitest.NewContext(t); api.expectStatus(200, "GET /v1/kv/a", "").body != "imported"; time.Sleep(time.Millisecond) {
			requireNoError(t, ctx.Err())
		}
		api.expectStatus(200, request, "newer")
		expectedBody := api.expectStatus(expectedStatus, "GET /v1/kv/a", "").body

		_, err := io.WriteString(connection, line+laterLine)
		requireNoError(t, err)
		response := api.readRawResponse(connection)
		expectEqual(t, api.expectStatus(expectedStatus, "GET /v1/kv/a", "").body, expectedBody)
		response.expectSubstrings(`"busy"`, fmt.Sprintf(`"line":%d`, groupOperations+2), fmt.Sprintf(`"imported":%d`, groupOperations+1))

		api.expectStatus(200, "POST /v1/import", line+laterLine)
		expectEqual(t, api.expectStatus(200, "GET /v1/kv/a", "").body, "imported")
	}
}
