package httpapi_test

import (
	"testing"

	"github.com/norvane/dagkv/internal/httpapi/httpapitest"
)

func TestStaleTicketIsRefusedWithANewOne(t *testing.T) {
	api := startAPI(t, httpapitest.Config{})
	stale := api.Node.IssueTicket().String()
	api.expectStatus(200, "GET /v1/ticket", "").expectSubstrings(`"ticket"`)
	api.expectStatus(200, "PUT /v1/kv/a", "newer")
	api.expectStatus(200, "PUT /v1/kv/b?ticket="+stale, "other key")
	refusal := api.expectStatus(409, "PUT /v1/kv/a?ticket="+stale, "abandoned")
	refusal.expectSubstrings(`"stale_ticket"`)
	expectEqual(t, api.expectStatus(200, "GET /v1/kv/a", "").body, "newer")
	api.expectStatus(200, "PUT /v1/kv/a?ticket="+refusal.header.Get("Dagkv-Ticket"), "repeated")
	api.expectStatus(200, "PUT /v1/kv/a?grace_period=1h&ticket="+stale, "concurrent")
	for _, query := range []string{"ticket=", "ticket=1-1", "ticket_age=1s", "grace_period=1s", "ticket_age=-1s&ticket=" + stale} {
		api.expectStatus(400, "PUT /v1/kv/a?"+query, "invalid")
		api.expectStatus(400, "POST /v1/import?"+query, `{"key":"a","value":"invalid"}`)
	}
	expectEqual(t, api.expectStatus(200, "GET /v1/kv/a", "").body, "concurrent")
}
