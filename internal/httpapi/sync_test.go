package httpapi_test

import (
	"strings"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/httpapi/httpapitest"
)

func TestWaitsAcrossNodes(t *testing.T) {
	relay := startAPI(t, httpapitest.Config{})
	tablet := testAPI{relay.StartTablet(t, "tablet"), t}
	tablet.expectStatus(200, "PUT /v1/kv/up?wait=relay", "1")
	expectEqual(t, relay.expectStatus(200, "GET /v1/kv/up", "").body, "1")
	block := relay.expectStatus(200, "PUT /v1/kv/down?wait=relay", "2").getField("block")
	expectEqual(t, tablet.expectStatus(200, "GET /v1/kv/down?timeout=100s&after="+block, "").body, "2")
	relay.expectStatus(200, "GET /v1/status", "").expectSubstrings(`"name":"tablet"`, `"direction":"inbound"`)
}

func TestConflictIsListedUntilResolved(t *testing.T) {
	relay := startAPI(t, httpapitest.Config{})
	relay.expectStatus(200, "PUT /v1/kv/other", "1")
	relay.CreateConflict(t, "tablet", "order")
	expectEqual(t, relay.expectStatus(200, "GET /v1/kv/order", "").header.Get("Dagkv-Conflicts"), "1")
	expectEqual(t, relay.expectStatus(200, "GET /v1/conflicts", "").listKeys(), "order")
	expectEqual(t, relay.expectStatus(200, "GET /v1/conflicts?prefix=x", "").listKeys(), "")
	relay.expectStatus(200, "GET /v1/versions/order", "").expectSubstrings("relay value", "tablet value")
	relay.expectStatus(200, "GET /v1/status/conflicts", "").expectSubstrings(`"key":"order"`, `"tablet"`, `"relay"`)
	relay.expectStatus(200, "PUT /v1/kv/order", "merged")
	expectEqual(t, relay.expectStatus(200, "GET /v1/conflicts", "").listKeys(), "")
}

func TestStagedWritesAreValidImportInput(t *testing.T) {
	relay := startAPI(t, httpapitest.Config{FaultInjection: true})
	tablet := testAPI{relay.StartTablet(t, "tablet"), t}
	tablet.expectStatus(200, "PUT /v1/kv/obsolete?wait=relay", "0")
	tablet.Stop()
	block := relay.expectStatus(200, "PUT /v1/kv/withheld", "1").getField("block")
	relay.expectStatus(200, "PUT /debug/faults", `{"withhold": ["`+block+`"], "mode": "error"}`)
	relay.expectStatus(200, "POST /v1/batch", `{"operations": [{"key": "above", "value": "2"}, {"key": "obsolete", "delete": true}]}`)
	tablet.Server = tablet.Restart(t, relay.Node.Address())
	staged := ""
	for ctx := httpapitest.NewContext(t); staged == "" && ctx.Err() == nil; time.Sleep(5 * time.Millisecond) {
		staged = tablet.expectStatus(200, "GET /v1/staged", "").body
	}
	expectEqual(t, tablet.expectStatus(200, "GET /v1/kv", "").listKeys(), "obsolete")
	tablet.expectStatus(200, "POST /v1/import", staged)
	expectEqual(t, tablet.expectStatus(200, "GET /v1/kv", "").listKeys(), "above")
	if body := tablet.expectStatus(200, "DELETE /v1/staged", "").body; !strings.Contains(body, `"dropped_blocks":1`) {
		t.Fatalf("DELETE /v1/staged = %s, expected one dropped block", body)
	}
}
