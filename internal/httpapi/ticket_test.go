package httpapi_test

import (
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/httpapi/httpapitest"
	"github.com/norvane/dagkv/internal/remotecall"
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

func TestExpiredTicketSupersedesNoVersion(t *testing.T) {
	api := startAPI(t, httpapitest.Config{})
	for _, key := range []string{"a", "aged", "graced", "conditional"} {
		api.expectStatus(200, "PUT /v1/kv/"+key, "confirmed")
	}
	version := api.expectStatus(200, "GET /v1/kv/conditional", "").header.Get("ETag")
	ticket := api.Node.IssueTicket()
	ticket.Time = ticket.Time.Add(-remotecall.MaxTicketDelay - time.Second)
	query := "?ticket=" + ticket.String()
	api.expectStatus(409, "DELETE /v1/kv/a"+query, "").expectSubstrings(`"stale_ticket"`)
	api.expectStatus(409, "POST /v1/import"+query, `{"key":"a","value":"abandoned"}`).expectSubstrings(`"stale_ticket"`)
	refusal := api.expectStatus(409, "PUT /v1/kv/a"+query, "abandoned")
	refusal.expectSubstrings(`"stale_ticket"`, "expired")
	expectEqual(t, api.expectStatus(200, "GET /v1/kv/a", "").body, "confirmed")
	api.expectStatus(200, "PUT /v1/kv/a?ticket="+refusal.header.Get("Dagkv-Ticket"), "repeated")
	api.expectStatus(200, "PUT /v1/kv/new"+query, "accepted")
	api.expectStatus(200, "PUT /v1/kv/aged"+query+"&ticket_age=1h", "accepted")
	api.expectStatus(200, "PUT /v1/kv/graced"+query+"&grace_period=0", "accepted")
	api.expectStatus(200, "PUT /v1/kv/conditional"+query, "accepted", "If-Match", version)
}
