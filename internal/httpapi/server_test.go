package httpapi_test

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/apitoken"
	"github.com/norvane/dagkv/internal/httpapi/httpapitest"
	"github.com/norvane/dagkv/internal/identity"
)

func TestOpenAPIListsEveryEndpoint(t *testing.T) {
	specification, err := loadSpecification()
	requireNoError(t, err)
	requireNoError(t, specification.Validate(t.Context()))
	var documented []string
	for path, item := range specification.Paths.Map() {
		for method := range item.Operations() {
			documented = append(documented, method+" "+path)
		}
	}
	served := startAPI(t, httpapitest.Config{FaultInjection: true}).Handler.ListEndpoints()
	slices.Sort(documented)
	slices.Sort(served)
	if !slices.Equal(documented, served) {
		t.Errorf("openapi.yaml has %q, the server has %q", documented, served)
	}
}

func TestEveryEndpointRequiresTheToken(t *testing.T) {
	api := startAPI(t, httpapitest.Config{FaultInjection: true})
	viewToken := apitoken.DeriveViewSecret(httpapitest.Token)
	for _, endpoint := range append(api.Handler.ListEndpoints(), "GET /unknown") {
		if endpoint == "GET /healthz" || endpoint == "GET /readyz" {
			api.expectStatus(200, endpoint, "", "Authorization", "")
			continue
		}
		for _, authorization := range []string{"", "Bearer", "Bearer incorrect", "Bearer " + httpapitest.Token + "x", httpapitest.Token} {
			expectEqual(t, api.expectStatus(401, endpoint, "", "Authorization", authorization).getField("code"), "unauthorized")
		}
		api.expectStatus(401, endpoint+"?view="+httpapitest.Token, "", "Authorization", "")
		expected := 401
		if slices.Contains([]string{"GET /", "GET /v1/status", "GET /v1/status/conflicts", "GET /v1/status/fleet", "GET /v1/status/unsent", "GET /v1/status/datasets", "GET /v1/fleet"}, endpoint) {
			expected = 200
		}
		api.expectStatus(expected, endpoint, "", "Authorization", "Bearer "+viewToken)
		api.expectStatus(expected, endpoint+"?view="+viewToken, "", "Authorization", "")
	}
}

func TestJoiningNodeServesOnlyStatus(t *testing.T) {
	api := startAPI(t, httpapitest.Config{Join: true, Role: identity.RoleTablet})
	for request, body := range map[string]string{
		"GET /v1/kv/a": "", "PUT /v1/kv/a": "1", "DELETE /v1/kv/a": "", "GET /v1/kv": "", "GET /v1/versions/a": "", "GET /v1/conflicts": "",
		"GET /v1/backup": "", "GET /v1/history": "",
		"GET /v1/watch": "", "POST /v1/batch": buildBatch(1, "v"), "POST /v1/import": buildLines(1), "GET /v1/kv/a?after=" + unknownBlock: "",
	} {
		api.expectStatus(503, request, body).expectSubstrings(`"not_ready"`, "no peer is connected")
	}
	api.expectStatus(503, "GET /readyz", "")
	api.expectStatus(200, "GET /healthz", "")
	api.expectStatus(200, "GET /v1/status", "").expectSubstrings(`"state":"joining"`, `"code":"joining"`, `"peers":[]`)
	api.expectStatus(200, "GET /metrics", "").expectSubstrings("dagkv_ready 0")
}

func TestWaitsTimeOut(t *testing.T) {
	api := startAPI(t, httpapitest.Config{Role: identity.RoleTablet})
	block := api.expectStatus(504, "PUT /v1/kv/a?wait=relay&timeout=10ms", "saved").getField("block")
	for _, path := range []string{"/v1/kv/a", "/v1/kv", "/v1/versions/a", "/v1/conflicts"} {
		api.expectStatus(200, "GET "+path+"?timeout=0&after="+block, "")
		api.expectStatus(504, "GET "+path+"?timeout=0.01&after="+unknownBlock, "").expectSubstrings(`"timeout"`, "10ms")
	}
	api.expectStatus(504, "GET /v1/watch?timeout=1ms&after="+unknownBlock, "")
}

func TestDebugEndpoints(t *testing.T) {
	startAPI(t, httpapitest.Config{}).expectStatus(404, "PUT /debug/faults", "{}")
	api := startAPI(t, httpapitest.Config{FaultInjection: true})
	block := api.expectStatus(200, "PUT /v1/kv/a", "1").getField("block")
	api.expectStatus(200, "PUT /debug/faults", `{"withhold":["`+block+`"],"mode":"stall"}`)
	api.expectStatus(200, "PUT /debug/faults", `{}`)
	for _, body := range []string{`{"withhold":["x"]}`, `{"mode":"slow"}`, `{"withheld":[]}`, ``} {
		api.expectStatus(400, "PUT /debug/faults", body)
	}
	api.expectStatus(200, "GET /debug/pprof/goroutine?debug=1", "").expectSubstrings("goroutine profile")
}

func TestMetricsCoverTheExampleAlerts(t *testing.T) {
	api := startAPI(t, httpapitest.Config{})
	api.expectStatus(200, "PUT /v1/kv/a", "1")
	metrics := api.expectStatus(200, "GET /metrics", "")
	metrics.expectSubstrings("dagkv_merged_blocks 2\n", "dagkv_ready 1\n")
	alerts, err := os.ReadFile("../../deploy/alerts.yml")
	requireNoError(t, err)
	names := regexp.MustCompile(`dagkv_\w+`).FindAllString(string(alerts), -1)
	if len(names) == 0 {
		t.Fatal("alerts.yml names no metric")
	}
	metrics = api.expectStatus(200, "GET /metrics", "")
	for _, name := range names {
		if !strings.Contains(metrics.body, "# TYPE "+name+" ") {
			t.Errorf("alerts.yml uses %s, which /metrics lacks", name)
		}
	}
}

func TestRevocations(t *testing.T) {
	api := startAPI(t, httpapitest.Config{})
	api.Config.Fleet.Enroll(t, "stolen", identity.RoleTablet)
	api.expectStatus(400, "POST /v1/revocations", "stolen")
	api.expectStatus(200, "GET /v1/revocations", "").expectSubstrings(`"revocations":[]`)
	api.expectStatus(200, "POST /v1/revocations", string(api.Config.Fleet.Revoke(t, "stolen")))
	api.expectStatus(200, "GET /v1/revocations", "").expectSubstrings(`"name":"stolen"`)
	if revocations, err := api.Client.ListRevocations(t.Context()); err != nil || len(revocations) != 1 || revocations[0].Name != "stolen" {
		t.Errorf("ListRevocations() = %v, %v", revocations, err)
	}
}

func TestMaintenanceEndpoints(t *testing.T) {
	source := startAPI(t, httpapitest.Config{})
	block := source.expectStatus(200, "PUT /v1/kv/a", "1").getField("block")
	source.expectStatus(200, "POST /v1/verify", "").expectSubstrings(`"ok":true`, `"checked_blocks":2`)
	requireNoError(t, dagkv.Restore(t.TempDir(), strings.NewReader(source.expectStatus(200, "GET /v1/backup?after="+block, "").body)))

	history := source.expectStatus(200, "GET /v1/history", "").body
	startAPI(t, httpapitest.Config{}).expectStatus(400, "POST /v1/history", history).expectSubstrings("dataset", `"imported":0`)
	target := startAPI(t, httpapitest.Config{Join: true})
	target.expectStatus(400, "POST /v1/history", history[:len(history)-1]).expectSubstrings("1 blocks were saved")
	target.expectStatus(200, "POST /v1/history", history).expectSubstrings(`"imported":1`)
	expectEqual(t, target.Node.Status().HeadsDigest, source.Node.Status().HeadsDigest)
}
