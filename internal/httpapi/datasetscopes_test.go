package httpapi_test

import (
	"cmp"
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/authority"
	"github.com/norvane/dagkv/internal/httpapi/httpapitest"
	"github.com/norvane/dagkv/internal/statement"
)

// datasetScope is what a request without a dataset concerns.
type datasetScope int

const (
	// scopeDefault is the default dataset, so the request gets "unknown_dataset" on a node without that.
	scopeDefault datasetScope = iota
	// scopeAll is each dataset of the node, and scopeNode none of them.
	scopeAll
	scopeNode
)

// scopedRequest is a valid request of one endpoint. NAME in target and body stands for the dataset.
type scopedRequest struct {
	scope        datasetScope
	target, body string
	// showsData says that the response has "in-NAME", and isWrite that the request adds a block to the dataset.
	showsData, isWrite bool
	// statusCode is that of a request with a harmless argument that the endpoint refuses. 0 means 200.
	statusCode int
}

// scopedRequests has every endpoint, so that a new one needs a decision about datasets.
var scopedRequests = map[string]scopedRequest{
	"GET /v1/kv/{key}":           {target: "/v1/kv/orders/1", showsData: true},
	"PUT /v1/kv/{key}":           {target: "/v1/kv/other", body: "1", isWrite: true},
	"DELETE /v1/kv/{key}":        {target: "/v1/kv/deleted", isWrite: true},
	"GET /v1/kv":                 {target: "/v1/kv?prefix=orders/", showsData: true},
	"GET /v1/documents/{key}":    {target: "/v1/documents/orders/1", showsData: true},
	"PATCH /v1/documents/{key}":  {target: "/v1/documents/forwarded/1", body: `{"status":"completed"}`, isWrite: true},
	"GET /v1/documents":          {target: "/v1/documents?prefix=orders/", showsData: true},
	"GET /v1/attachments/{key}":  {target: "/v1/attachments/photo", showsData: true},
	"PUT /v1/attachments/{key}":  {target: "/v1/attachments/second-photo", body: "content", isWrite: true},
	"GET /v1/indexes/{name}":     {target: "/v1/indexes/places", showsData: true},
	"POST /v1/indexes/{name}":    {target: "/v1/indexes/places", body: `[null,""]`, showsData: true},
	"GET /v1/versions/{key}":     {target: "/v1/versions/orders/1", showsData: true},
	"GET /v1/conflicts":          {},
	"GET /v1/staged":             {},
	"DELETE /v1/staged":          {},
	"POST /v1/acknowledge-loss":  {},
	"POST /v1/batch":             {body: `{"operations":[{"key":"batch","value":"1"}]}`, isWrite: true},
	"POST /v1/import":            {body: `{"key":"import","value":"1"}` + "\n", isWrite: true},
	"GET /v1/ticket":             {},
	"GET /v1/watch":              {target: "/v1/watch?cursor=malformed", statusCode: http.StatusBadRequest},
	"GET /v1/changes":            {target: "/v1/changes?prefix=orders/", showsData: true},
	"POST /v1/changes":           {target: "/v1/changes?prefix=orders/", body: "malformed", statusCode: http.StatusBadRequest},
	"GET /v1/history/{key}":      {target: "/v1/history/orders/1", showsData: true},
	"POST /v1/revert":            {target: "/v1/revert?author=depot&since=1h&prefix=reverted", isWrite: true},
	"GET /v1/status":             {},
	"GET /v1/status/conflicts":   {},
	"GET /v1/status/record":      {target: "/v1/status/record?key=orders/1", showsData: true},
	"GET /v1/status/unsent":      {},
	"GET /v1/status/fleet":       {},
	"GET /v1/fleet":              {},
	"GET /v1/history":            {showsData: true},
	"POST /v1/history":           {body: "malformed", statusCode: http.StatusBadRequest},
	"POST /v1/forward":           {target: "/v1/forward?prefix=absent/&to=NAME", statusCode: http.StatusBadRequest},
	"GET /v1/until-current":      {scope: scopeAll},
	"POST /v1/force-ready":       {scope: scopeAll},
	"POST /v1/verify":            {scope: scopeAll},
	"GET /v1/backup":             {scope: scopeAll, showsData: true},
	"GET /v1/datasets":           {scope: scopeAll},
	"GET /v1/status/datasets":    {scope: scopeAll},
	"GET /metrics":               {scope: scopeAll},
	"GET /readyz":                {scope: scopeNode},
	"GET /healthz":               {scope: scopeNode},
	"GET /":                      {scope: scopeNode},
	"GET /v1/revocations":        {scope: scopeNode},
	"POST /v1/revocations":       {scope: scopeNode, body: "malformed", statusCode: http.StatusBadRequest},
	"GET /v1/sync-mode":          {scope: scopeNode},
	"PUT /v1/sync-mode":          {scope: scopeNode, body: `{"mode":"full"}`},
	"POST /v1/network-changed":   {scope: scopeNode},
	"POST /v1/datasets/{name}":   {scope: scopeNode, target: "/v1/datasets/north"},
	"GET /v1/statements":         {scope: scopeNode},
	"POST /v1/statements":        {scope: scopeNode, body: "malformed", statusCode: http.StatusBadRequest},
	"GET /v1/tokens":             {scope: scopeNode},
	"POST /v1/tokens":            {scope: scopeNode, body: `{"name":"app","access":"read"}`},
	"DELETE /v1/tokens/{name}":   {scope: scopeNode, target: "/v1/tokens/absent", statusCode: http.StatusNotFound},
	"GET /debug/pprof/{profile}": {scope: scopeNode, target: "/debug/pprof/goroutine"},
	"PUT /debug/faults":          {body: "{}"},
}

var scopedDatasets = []string{"north", "south", "catalogue"}

// startWithoutDefault returns a relay that has left the default dataset, and shares scopedDatasets with another.
// Each has a document and an attachment with "in-NAME", and a document that was forwarded from the default dataset.
func startWithoutDefault(t *testing.T) testAPI {
	t.Helper()
	options := dagkv.Options{Indexes: []dagkv.Index{{Name: "places", Prefix: "orders/", Members: []string{"/place"}}}}
	office := startAPI(t, httpapitest.Config{Name: "office"})
	options.Peers = []string{office.Node.Address()}
	depot := startAPI(t, httpapitest.Config{Fleet: office.Config.Fleet, Name: "depot", Join: true, FaultInjection: true, Options: options})
	requireNoError(t, depot.Node.WaitUntilReady(httpapitest.NewContext(t)))
	depot.expectStatus(200, "PATCH /v1/documents/forwarded/1", `{"status":"open"}`)
	for _, name := range scopedDatasets {
		genesis := depot.expectStatus(200, "POST /v1/datasets/"+name, "").getField("genesis")
		depot.addStatements(func(signer *authority.Authority) ([]byte, error) {
			return signer.SignDescriptor(name, genesis, []statement.Relay{{Name: "depot", Address: depot.Node.Address()}, {Name: "office", Address: office.Node.Address()}})
		})
		depot.expectStatus(200, "POST /v1/forward?prefix=forwarded/&to="+name, "")
		depot.expectStatus(200, "PATCH /v1/datasets/"+name+"/documents/orders/1", `{"place":"in-`+name+`"}`)
		depot.expectStatus(200, "PUT /v1/datasets/"+name+"/attachments/photo", "in-"+name)
		for _, key := range []string{"deleted", "reverted"} {
			depot.expectStatus(200, "PUT /v1/datasets/"+name+"/kv/"+key, "1")
		}
	}
	office.createDataset(dagkv.DefaultDataset)
	for datasets := range depot.Node.WatchDatasets(httpapitest.NewContext(t)) {
		if len(datasets) == len(scopedDatasets) {
			break
		}
	}
	return depot
}

func (a testAPI) countBlocks() map[string]uint64 {
	counts := map[string]uint64{}
	for _, held := range a.Node.ListDatasets() {
		counts[held.Name] = held.Status.MergedBlocks
	}
	return counts
}

// sendScoped sends request for the dataset name, or without one if that is empty.
func (a testAPI) sendScoped(endpoint string, request scopedRequest, name string) (statusCode int, body string) {
	a.t.Helper()
	method, pattern, _ := strings.Cut(endpoint, " ")
	target := strings.ReplaceAll(cmp.Or(request.target, pattern), "NAME", cmp.Or(name, "north"))
	if rest, isAPIPath := strings.CutPrefix(target, "/v1/"); name != "" && isAPIPath {
		target = "/v1/datasets/" + name + "/" + rest
	} else if name != "" {
		target += "?dataset=" + name
	}
	response := a.sendRequest(method, target, strings.NewReader(request.body))
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	requireNoError(a.t, err)
	return response.StatusCode, string(content)
}

func TestEveryEndpointHasItsDatasetScope(t *testing.T) {
	depot := startWithoutDefault(t)
	endpoints := slices.Sorted(slices.Values(depot.Handler.ListEndpoints()))
	if listed := slices.Sorted(maps.Keys(scopedRequests)); !slices.Equal(listed, endpoints) {
		t.Fatalf("scopedRequests has the endpoints %q, expected %q", listed, endpoints)
	}
	for _, endpoint := range endpoints {
		request := scopedRequests[endpoint]
		expectedCode := cmp.Or(request.statusCode, http.StatusOK)
		statusCode, body := depot.sendScoped(endpoint, request, "")
		if isRefused := strings.Contains(body, `"code":"unknown_dataset"`); isRefused != (request.scope == scopeDefault) || !isRefused && statusCode != expectedCode {
			t.Errorf("%s without a dataset answers %d %.200q, which does not fit the scope %d", endpoint, statusCode, body, request.scope)
		}
		for _, name := range scopedDatasets {
			if request.scope == scopeAll && request.showsData && !strings.Contains(body, "in-"+name) {
				t.Errorf("%s without a dataset omits the data of %s", endpoint, name)
			}
			if request.scope == scopeDefault || request.scope == scopeAll && strings.Contains(endpoint, " /v1/") {
				depot.expectOnlyDataset(endpoint, request, name)
			}
		}
	}
}

// expectOnlyDataset sends request for the dataset name, and requires that it shows and changes no other.
func (a testAPI) expectOnlyDataset(endpoint string, request scopedRequest, name string) {
	a.t.Helper()
	previousCounts := a.countBlocks()
	statusCode, body := a.sendScoped(endpoint, request, name)
	if expected := cmp.Or(request.statusCode, http.StatusOK); statusCode != expected {
		a.t.Errorf("%s in %s answers %d %.200q, expected %d", endpoint, name, statusCode, body, expected)
	}
	for other, count := range a.countBlocks() {
		if isShown := strings.Contains(body, "in-"+other); isShown != (request.showsData && other == name) {
			a.t.Errorf("%s in %s shows the data of %s: %t", endpoint, name, other, isShown)
		}
		if isChanged := count != previousCounts[other]; isChanged != (request.isWrite && other == name) {
			a.t.Errorf("%s in %s changes %s: %t", endpoint, name, other, isChanged)
		}
	}
}

func TestUntilCurrentCoversDatasetsThatTheTokenDoesNot(t *testing.T) {
	relay, tablet := startWithDatasets(t)
	authorization := "Bearer " + tablet.createToken("catalogue", dagkv.TokenMetrics, "catalogue")
	tablet.expectStatus(200, "GET /v1/until-current", "", "Authorization", authorization)
	relay.Stop()
	tablet.expectStatus(200, "PUT /v1/datasets/north/kv/order", "unsent")
	if body := tablet.expectStatus(504, "GET /v1/until-current?timeout=50ms", "", "Authorization", authorization).body; strings.Contains(body, "north") {
		t.Errorf("the error %s names a dataset that the token does not cover", body)
	}
}
