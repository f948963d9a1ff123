package httpapi_test

import (
	"net/http"
	"testing"

	"github.com/norvane/dagkv/internal/httpapi/httpapitest"
)

func TestSyncModeEndpoints(t *testing.T) {
	api := startAPI(t, httpapitest.Config{})
	expectEqual(t, api.expectStatus(http.StatusOK, "GET /v1/sync-mode", "").getField("mode"), "full")
	api.expectStatus(http.StatusBadRequest, "PUT /v1/sync-mode", `{"mode": "paused"}`).expectSubstrings("upload_only")
	api.expectStatus(http.StatusBadRequest, "PUT /v1/sync-mode", "off")
	api.expectStatus(http.StatusOK, "PUT /v1/sync-mode", `{"mode": "off"}`)
	api.expectStatus(http.StatusOK, "POST /v1/network-changed", "")
	expectEqual(t, api.expectStatus(http.StatusOK, "GET /v1/status", "").getField("sync_mode"), "off")
}
