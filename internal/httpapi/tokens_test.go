package httpapi_test

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/client"
	"github.com/norvane/dagkv/internal/apitoken"
	"github.com/norvane/dagkv/internal/httpapi/httpapitest"
	"github.com/norvane/dagkv/internal/identity"
)

func (a testAPI) createToken(name string, access dagkv.TokenAccess, datasets ...string) string {
	a.t.Helper()
	secret, err := a.Client.CreateToken(a.t.Context(), dagkv.Token{Name: name, Access: access, Datasets: datasets})
	requireNoError(a.t, err)
	return secret
}

// expectedEndpoints repeats the levels of the routes, so that a new route or a changed level needs a decision here.
var expectedEndpoints = map[dagkv.TokenAccess][]string{
	"public": {"GET /healthz", "GET /readyz"},
	dagkv.TokenMetrics: {
		"GET /", "GET /metrics", "GET /v1/status", "GET /v1/status/unsent", "GET /v1/status/fleet", "GET /v1/fleet", "GET /v1/until-current", "GET /v1/sync-mode",
		"GET /v1/datasets", "GET /v1/status/datasets",
	},
	dagkv.TokenRead: {
		"GET /v1/attachments/{key}", "GET /v1/kv/{key}", "GET /v1/kv", "GET /v1/documents/{key}", "GET /v1/documents", "GET /v1/versions/{key}", "GET /v1/conflicts", "GET /v1/staged", "GET /v1/watch",
		"GET /v1/changes", "POST /v1/changes", "GET /v1/history/{key}", "GET /v1/history", "GET /v1/status/conflicts", "GET /v1/status/record", "GET /v1/indexes/{name}",
		"POST /v1/indexes/{name}",
	},
	dagkv.TokenWrite: {"PUT /v1/attachments/{key}", "PUT /v1/kv/{key}", "DELETE /v1/kv/{key}", "PATCH /v1/documents/{key}", "POST /v1/batch", "POST /v1/import", "GET /v1/ticket", "POST /v1/revert"},
	dagkv.TokenAdmin: {
		"DELETE /v1/staged", "POST /v1/acknowledge-loss", "POST /v1/force-ready", "POST /v1/verify", "GET /v1/backup", "POST /v1/history", "GET /v1/revocations",
		"POST /v1/revocations", "PUT /v1/sync-mode", "POST /v1/network-changed", "GET /v1/tokens", "POST /v1/tokens", "DELETE /v1/tokens/{name}",
		"GET /debug/pprof/{profile}", "PUT /debug/faults", "POST /v1/datasets/{name}", "GET /v1/statements", "POST /v1/statements", "POST /v1/forward",
	},
}

func TestEveryEndpointEnforcesItsDeclaredAccess(t *testing.T) {
	api := startAPI(t, httpapitest.Config{FaultInjection: true})
	secrets := map[dagkv.TokenAccess]string{}
	for _, access := range []dagkv.TokenAccess{dagkv.TokenMetrics, dagkv.TokenRead, dagkv.TokenWrite, dagkv.TokenAdmin} {
		secrets[access] = api.createToken(string(access), access)
	}
	foreignSecret := api.createToken("foreign", dagkv.TokenAdmin, "north")
	for _, endpoint := range api.Handler.ListEndpoints() {
		method, pattern, _ := strings.Cut(endpoint, " ")
		required, hasScope := api.Handler.GetAccess(method, pattern)
		if !slices.Contains(expectedEndpoints[required], endpoint) {
			t.Errorf("%s has the access level %q, under which expectedEndpoints does not list it", endpoint, required)
		}
		if required == "public" {
			continue
		}
		for access, secret := range secrets {
			// An unknown parameter ends a permitted request before its handler.
			response := api.sendRequest(method, pattern+"?unknown=1", nil, "Authorization", "Bearer "+secret)
			requireNoError(t, response.Body.Close())
			if (response.StatusCode == http.StatusForbidden) == access.Includes(required) || response.StatusCode == http.StatusUnauthorized {
				t.Errorf("%s needs %s access, and answers %d to %s access", endpoint, required, response.StatusCode, access)
			}
			api.expectStatus(401, endpoint+"?view="+secret, "", "Authorization", "")
		}
		if hasScope {
			expectEqual(t, api.expectStatus(403, endpoint, "", "Authorization", "Bearer "+foreignSecret).getField("code"), "forbidden")
		} else if !slices.Contains([]string{"GET /", "GET /metrics", "GET /v1/datasets", "GET /v1/status/datasets"}, endpoint) { // TestTokenSeesOnlyItsDatasets has these.
			t.Errorf("%s belongs neither to a dataset nor to the node", endpoint)
		}
	}
}

func TestLimitedTokensCannotGainAccess(t *testing.T) {
	api := startAPI(t, httpapitest.Config{})
	limited := client.New(api.Address, api.createToken("limited", dagkv.TokenAdmin, "default"))
	defer limited.Close()
	_, err := limited.Put(t.Context(), "a", nil)
	requireNoError(t, err)
	if _, err := limited.CreateToken(t.Context(), dagkv.Token{Name: "wider", Access: dagkv.TokenAdmin}); !errors.Is(err, dagkv.ErrForbidden) {
		t.Errorf("CreateToken = %v, expected ErrForbidden", err)
	}
	metricsLink := "?view=" + apitoken.DeriveViewSecret(api.createToken("prometheus", dagkv.TokenMetrics))
	api.expectStatus(200, "GET /v1/status"+metricsLink, "", "Authorization", "")
	api.expectStatus(403, "GET /v1/status/conflicts"+metricsLink, "", "Authorization", "")
	api.expectStatus(200, "DELETE /v1/tokens/prometheus", "")
	api.expectStatus(401, "GET /v1/status"+metricsLink, "", "Authorization", "")

	for _, body := range []string{`{"name":"a","access":"read","dataset":"north"}`, `{"name":"a"}`, `{"name":"..","access":"read"}`, `{"name":"limited","access":"read"}`, ``} {
		api.expectStatus(400, "POST /v1/tokens", body)
	}
	api.expectStatus(404, "DELETE /v1/tokens/prometheus", "")
	own := api.expectStatus(200, "POST /v1/tokens", `{"name":"own","access":"admin"}`).getField("token")
	api.expectStatus(200, "DELETE /v1/tokens/own", "", "Authorization", "Bearer "+own)
	api.expectStatus(200, "GET /v1/tokens", "").expectSubstrings(`{"tokens":[{"name":"limited","access":"admin","datasets":["default"],"time":`)
}

func TestRevocationEndsOpenStreams(t *testing.T) {
	api := startAPI(t, httpapitest.Config{})
	for _, path := range []string{"/v1/watch", "/v1/changes?follow=true"} {
		response := api.sendRequest("GET", path, nil, "Authorization", "Bearer "+api.createToken("app", dagkv.TokenRead))
		api.expectStatus(200, "PUT /v1/kv/before", "1")
		reader := bufio.NewReader(response.Body)
		for line := ""; !strings.Contains(line, "before"); {
			var err error
			line, err = reader.ReadString('\n')
			requireNoError(t, err)
		}
		requireNoError(t, api.Node.RevokeToken("app"))
		_, err := api.Node.Put(t.Context(), "after"+path, nil)
		requireNoError(t, err)
		if rest, err := io.ReadAll(reader); strings.Contains(string(rest), "after"+path) || err != nil && !errors.Is(err, io.ErrUnexpectedEOF) {
			t.Errorf("after the revocation %s has sent %q, and ended with %v", path, rest, err)
		}
		requireNoError(t, response.Body.Close())
	}
}

func TestRevocationEndsWritesAndReportsWhatIsSaved(t *testing.T) {
	api := startAPI(t, httpapitest.Config{Role: identity.RoleTablet})
	ctx := httpapitest.NewContext(t)
	app := client.New(api.Address, api.createToken("app", dagkv.TokenWrite))
	defer app.Close()
	input, lines := io.Pipe()
	results := make(chan error, 2)
	go func() {
		_, err := app.Put(ctx, "waiting", nil, client.WithRelayWait())
		results <- err
	}()
	go func() {
		_, err := app.Import(ctx, input, 1000)
		results <- err
	}()
	for lineCount := 0; ctx.Err() == nil; lineCount++ {
		_, waitingError := api.Node.Get(ctx, "waiting")
		if _, err := api.Node.Get(ctx, "imported/0"); err == nil && waitingError == nil {
			break
		}
		_, err := fmt.Fprintf(lines, `{"key":"imported/%d","value":"%01000d"}`+"\n", lineCount, 0)
		requireNoError(t, err)
	}
	requireNoError(t, api.Node.RevokeToken("app"))
	for range 2 {
		err := <-results
		failure, ok := errors.AsType[*client.Error](err)
		expected := client.ErrUnauthorized
		if ok && failure.Version != "" {
			expected = context.DeadlineExceeded // The put is saved, so its caller must not repeat it with a new token.
		}
		if !ok || !errors.Is(err, expected) || !strings.Contains(failure.Message, "revoked") {
			t.Fatalf("a call has ended with %#v, expected %v for a revoked token", err, expected)
		}
		if failure.Version == "" {
			expectEqual(t, *failure.Imported, strings.Count(api.expectStatus(200, "GET /v1/kv?prefix=imported/", "").body, "\n"))
		}
	}
}
