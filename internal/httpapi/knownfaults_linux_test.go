package httpapi_test

import (
	"bufio"
	"net/http"
	"testing"

	"github.com/norvane/dagkv/internal/httpapi/httpapitest"
	"github.com/norvane/dagkv/internal/testkit/knownfault"
)

// The connection is that of a proxy, which keeps it open until the response although its client has given up.
func TestKnownFaultAbandonedWriteBehindAProxyOverwritesANewerOne(t *testing.T) {
	api := startAPI(t, httpapitest.Config{})
	paused, resume := api.startPausedAPI()
	connection := paused.startRawRequest("PUT /v1/kv/a", "abandoned", 0)
	go func() {
		if response, err := http.ReadResponse(bufio.NewReader(connection), nil); err == nil {
			_ = response.Body.Close()
		}
		_ = connection.Close()
	}()
	api.expectStatus(200, "PUT /v1/kv/a", "newer")
	resume(1)
	knownfault.ExpectFailure(t, api.expectStatus(200, "GET /v1/kv/a", "").body == "newer", "an abandoned write has overwritten a newer one")
}
