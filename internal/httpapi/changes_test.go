package httpapi_test

import (
	"strings"
	"testing"

	"github.com/norvane/dagkv/internal/httpapi/httpapitest"
)

func getLastCursor(r testResponse) string {
	r.t.Helper()
	lines := strings.Split(strings.TrimSpace(r.body), "\n")
	return testResponse{body: lines[len(lines)-1], t: r.t}.getField("cursor")
}

func TestChangeFeedHasTheLosingEdit(t *testing.T) {
	api := startAPI(t, httpapitest.Config{})
	api.CreateConflict(t, "tablet", "order")
	first := api.expectStatus(200, "GET /v1/changes", "")
	first.expectSubstrings(`"author":"tablet"`, `"value":"tablet value"`, `"value":"relay value"`, `"supersedes":[]`)
	cursor := getLastCursor(first)
	api.expectStatus(200, "POST /v1/batch", `{"operations": [{"key": "order", "delete": true}, {"key": "other", "value_base64": "/w=="}]}`)
	later := api.expectStatus(200, "GET /v1/changes?follow=true&limit=1&since="+cursor, "")
	later.expectSubstrings(`{"key":"order","deleted":true,`, `"value_base64":"/w=="`)
	expectEqual(t, strings.Count(later.body, "\n"), 2)
	expectEqual(t, api.expectStatus(200, "POST /v1/changes", cursor+"\n").body, later.body)
	expectEqual(t, api.expectStatus(200, "GET /v1/changes?prefix=x", "").body, api.expectStatus(200, "GET /v1/changes?since=now", "").body)
	expectEqual(t, strings.Count(api.expectStatus(200, "GET /v1/history/order", "").body, "\n"), 3)
	api.expectStatus(404, "GET /v1/history/absent", "")
	startAPI(t, httpapitest.Config{}).expectStatus(410, "GET /v1/changes?since="+cursor, "")
	for _, request := range []string{
		"GET /v1/changes?since=x", "GET /v1/changes?limit=-1", "GET /v1/changes?follow=maybe", "POST /v1/changes", "GET /v1/history/",
		"POST /v1/revert?author=relay", "POST /v1/revert?since=1h", "POST /v1/revert?author=relay&since=-1h", "POST /v1/revert?author=relay&since=2027-01-08",
	} {
		api.expectStatus(400, request, "")
	}
	api.expectStatus(200, "POST /v1/revert?author=relay&since=1h&prefix=other&dry_run=true", "").expectSubstrings(`{"key":"other","outcome":"deleted"}`)
}
