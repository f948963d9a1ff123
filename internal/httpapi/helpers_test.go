package httpapi_test

import (
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"strings"
	"sync"
	"testing"

	"github.com/getkin/kin-openapi/openapi3"

	"github.com/norvane/dagkv/internal/httpapi/httpapitest"
)

// unknownBlock is a well-formed CID that no test writes.
const unknownBlock = "bafyreigbtj4x7ip5legnfznufuopl4sg4knzc2cof6duas4b3q2fy6swua"

var (
	requireNoError    = httpapitest.RequireNoError
	loadSpecification = sync.OnceValues(func() (*openapi3.T, error) {
		return openapi3.NewLoader().LoadFromFile("../../docs/openapi.yaml")
	})
)

// testAPI sends raw requests, and checks each exchange against docs/openapi.yaml.
type testAPI struct {
	*httpapitest.Server
	t *testing.T
}

func startAPI(t *testing.T, config httpapitest.Config) testAPI {
	t.Helper()
	return testAPI{httpapitest.StartServer(t, config), t}
}

type testResponse struct {
	header http.Header
	body   string
	t      *testing.T
}

// sendRequest takes headers as name and value pairs. An empty value removes the header.
func (a testAPI) sendRequest(method, target string, body io.Reader, headers ...string) *http.Response {
	a.t.Helper()
	request, err := http.NewRequestWithContext(httpapitest.NewContext(a.t), method, "http://"+a.Address+target, body)
	requireNoError(a.t, err)
	request.Header.Set("Authorization", "Bearer "+httpapitest.Token)
	for i := 0; i < len(headers); i += 2 {
		request.Header.Del(headers[i])
		if headers[i+1] != "" {
			request.Header.Set(headers[i], headers[i+1])
		}
	}
	response, err := a.Client.HTTPClient.Do(request)
	requireNoError(a.t, err)
	return response
}

// expectStatus sends a request of the form "METHOD target".
func (a testAPI) expectStatus(expected int, request, body string, headers ...string) testResponse {
	a.t.Helper()
	method, target, _ := strings.Cut(request, " ")
	response := a.sendRequest(method, target, strings.NewReader(body), headers...)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	requireNoError(a.t, err)
	if response.StatusCode != expected {
		a.t.Fatalf("%.100s: got %d %.300s, expected %d", request, response.StatusCode, content, expected)
	}
	a.checkSpecification(response, content)
	return testResponse{response.Header, string(content), a.t}
}

func (a testAPI) checkSpecification(response *http.Response, content []byte) {
	a.t.Helper()
	specification, err := loadSpecification()
	requireNoError(a.t, err)
	request := response.Request
	pattern := a.Handler.FindPattern(request.URL.Path)
	item := specification.Paths.Value(pattern)
	if item == nil || item.GetOperation(request.Method) == nil {
		return // TestOpenAPIListsEveryEndpoint covers the set of endpoints.
	}
	operation, name := item.GetOperation(request.Method), request.Method+" "+pattern
	documented := operation.Responses.Status(response.StatusCode)
	if documented == nil {
		a.t.Fatalf("openapi.yaml lacks status %d of %s", response.StatusCode, name)
	}
	for parameter := range request.URL.Query() {
		if response.StatusCode == http.StatusOK && parameter != "view" && item.Parameters.GetByInAndName("query", parameter) == nil && operation.Parameters.GetByInAndName("query", parameter) == nil {
			a.t.Errorf("openapi.yaml lacks parameter %s of %s", parameter, name)
		}
	}
	for header, reference := range documented.Value.Headers {
		if reference.Value.Required && response.Header.Get(header) == "" {
			a.t.Errorf("%s lacks the header %s", name, header)
		}
	}
	if response.StatusCode == http.StatusNotModified {
		return
	}
	contentType := response.Header.Get("Content-Type")
	media := documented.Value.Content.Get(contentType)
	if media == nil {
		a.t.Fatalf("openapi.yaml lacks content type %q for status %d of %s", contentType, response.StatusCode, name)
	}
	if !strings.HasSuffix(contentType, "json") {
		return
	}
	for line := range bytes.Lines(content) {
		var value any
		requireNoError(a.t, json.Unmarshal(line, &value))
		if err := media.Schema.Value.VisitJSON(value); err != nil {
			a.t.Errorf("%s does not match openapi.yaml: %v", name, err)
		}
	}
}

func (r testResponse) getField(name string) string {
	r.t.Helper()
	var fields map[string]any
	requireNoError(r.t, json.Unmarshal([]byte(r.body), &fields))
	if failure, ok := fields["error"].(map[string]any); ok {
		fields = failure
	}
	value, ok := fields[name].(string)
	if !ok {
		r.t.Fatalf("%s has no string field %q", r.body, name)
	}
	return value
}

func (r testResponse) expectSubstrings(substrings ...string) {
	r.t.Helper()
	for _, substring := range substrings {
		if !strings.Contains(r.body, substring) {
			r.t.Errorf("the body %.500q lacks %q", r.body, substring)
		}
	}
}

func (r testResponse) listKeys() string {
	r.t.Helper()
	var keys []string
	for line := range strings.Lines(r.body) {
		keys = append(keys, testResponse{body: line, t: r.t}.getField("key"))
	}
	return strings.Join(keys, " ")
}

func expectEqual[T comparable](t *testing.T, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Errorf("got %.300v, expected %.300v", actual, expected)
	}
}
