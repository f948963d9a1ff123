package httpapi_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/authority"
	"github.com/norvane/dagkv/internal/httpapi/httpapitest"
	"github.com/norvane/dagkv/internal/statement"
)

func (a testAPI) addStatements(sign func(*authority.Authority) ([]byte, error)) {
	a.t.Helper()
	signer, err := authority.Open(a.Config.Fleet.Directory)
	requireNoError(a.t, err)
	statements, err := sign(signer)
	requireNoError(a.t, errors.Join(err, signer.Close()))
	a.expectStatus(200, "POST /v1/statements", string(statements))
	a.expectStatus(200, "GET /v1/statements", "")
}

func (a testAPI) createDataset(name string) {
	a.t.Helper()
	genesis := a.expectStatus(200, "POST /v1/datasets/"+name, "").getField("genesis")
	a.addStatements(func(signer *authority.Authority) ([]byte, error) {
		return signer.SignDescriptor(name, genesis, []statement.Relay{{Name: a.Config.Name, Address: a.Node.Address()}})
	})
}

// startWithDatasets returns a relay with the key "order" in default, north and catalogue, and a tablet that writes north, reads catalogue and has left default.
func startWithDatasets(t *testing.T) (relay, tablet testAPI) {
	t.Helper()
	relay = startAPI(t, httpapitest.Config{Name: "depot", FaultInjection: true})
	tablet = testAPI{relay.StartTablet(t, "van"), t}
	for _, name := range []string{"north", "catalogue", "default"} {
		relay.createDataset(name)
		relay.expectStatus(200, "PUT /v1/datasets/"+name+"/kv/order", "in "+name)
	}
	relay.addStatements(func(signer *authority.Authority) ([]byte, error) {
		return signer.SignGrants(authority.GrantRequest{Device: "van", Entries: []statement.Entry{
			{Dataset: "north", Access: statement.AccessWrite}, {Dataset: "catalogue", Access: statement.AccessRead},
		}})
	})
	for datasets := range tablet.Node.WatchDatasets(httpapitest.NewContext(t)) {
		if len(datasets) == 2 && datasets[0].Name == "north" && datasets[1].Name == "catalogue" {
			break
		}
	}
	for _, name := range []string{"north", "catalogue"} {
		tablet.expectStatus(200, "GET /v1/datasets/"+name+"/until-current", "")
	}
	return relay, tablet
}

func TestEachEndpointServesEachDataset(t *testing.T) {
	relay, tablet := startWithDatasets(t)
	for _, endpoint := range relay.Handler.ListEndpoints() {
		if strings.Contains(endpoint, " /v1/") {
			response := relay.sendRequest(strings.Fields(endpoint)[0], strings.Replace(strings.Fields(endpoint)[1], "/v1/", "/v1/datasets/south/", 1), nil)
			requireNoError(t, response.Body.Close())
			expectEqual(t, endpoint+" "+response.Status, endpoint+" 404 Not Found")
		}
	}
	for _, path := range []string{"/v1/datasets/north/kv/order", "/v1/kv/order?dataset=north"} {
		expectEqual(t, tablet.expectStatus(200, "GET "+path, "").body, "in north")
	}
	for _, path := range []string{"/v1/kv?dataset=", "/v1/kv?dataset=*", "/v1/datasets/north/kv?dataset=catalogue", "/v1/changes?dataset=*&after=x", "/v1/changes?dataset=*&since=c1"} {
		relay.expectStatus(400, "GET "+path, "")
	}
	tablet.expectStatus(404, "GET /v1/kv/order", "").expectSubstrings(`"unknown_dataset"`, "dagkv datasets")
	for request, body := range map[string]string{"PUT kv/a": "1", "DELETE kv/order": "", "PATCH documents/a": "{}", "POST batch": buildBatch(1, "v"), "POST import": buildLines(1)} {
		expectEqual(t, tablet.expectStatus(403, strings.Replace(request, " ", " /v1/datasets/catalogue/", 1), body).getField("code"), "forbidden")
	}
	tablet.expectStatus(200, "GET /v1/datasets", "").expectSubstrings(`{"name":"north","access":"write","status":{`, `{"name":"catalogue","access":"read"`)
	tablet.expectStatus(200, "GET /readyz", "")
	tablet.expectStatus(200, "GET /v1/sync-mode", "")
	tablet.expectStatus(400, "GET /v1/fleet?dataset=*", "")
	tablet.createToken("app", dagkv.TokenRead)

	// Each dataset has its own tickets.
	for _, name := range []string{"north", "default", "north"} {
		_, err := relay.Client.Dataset(name).Put(t.Context(), "order", []byte("edited in "+name))
		requireNoError(t, err)
	}
	for name, expected := range map[string]error{"south": dagkv.ErrUnknownDataset, "": dagkv.ErrInvalid, "north/kv": dagkv.ErrInvalid} {
		if _, err := relay.Client.Dataset(name).Get(t.Context(), "order"); !errors.Is(err, expected) {
			t.Errorf("Get in dataset %q = %v, expected %v", name, err, expected)
		}
	}
	relay.expectStatus(400, "POST /v1/forward?to=north", "")
	relay.expectStatus(400, "POST /v1/statements", "grant")
	relay.expectStatus(200, "POST /v1/forward?to=north&prefix=", "").expectSubstrings(`{"keys":1,"versions":1,"copied":true}`)
	relay.expectStatus(200, "GET /v1/changes?dataset=*", "").expectSubstrings(`{"dataset":"north","block"`, `{"dataset":"default","cursor":"c1`, `{"dataset":"*","cursor":"catalogue:c1`)
	relay.expectStatus(200, "GET /v1/fleet?dataset=*", "").expectSubstrings(`{"dataset":"north","name":"van"`, `{"dataset":"default","name":"depot"`)
	relay.expectStatus(200, "GET /metrics", "").expectSubstrings("\ndagkv_ready 1\n", `dagkv_ready{dataset="north"} 1`, `dagkv_fleet_relays{dataset="catalogue"} 1`)
}

func TestTokenSeesOnlyItsDatasets(t *testing.T) {
	relay, _ := startWithDatasets(t)
	header := []string{"Authorization", "Bearer " + relay.createToken("dispatcher", dagkv.TokenAdmin, "north")}
	for _, path := range []string{"/v1/datasets", "/v1/status/datasets", "/metrics", "/v1/changes?dataset=*", "/v1/fleet?dataset=*", "/v1/status/fleet?dataset=*"} {
		body := relay.expectStatus(200, "GET "+path, "", header...).body
		if !strings.Contains(body, `"north"`) || strings.Contains(body, "catalogue") || strings.Contains(body, `"default"`) || strings.Contains(body, "\ndagkv_ready 1") {
			t.Errorf("%s lacks the token's dataset, or has another: %.2000s", path, body)
		}
	}
	relay.expectStatus(200, "GET /v1/datasets/north/kv/order", "", header...)
	// The answer is the same whether or not the dataset exists.
	for _, request := range []string{
		"GET /v1/kv/order", "GET /v1/datasets/catalogue/kv/order", "GET /v1/kv?dataset=south", "GET /v1/datasets/north/backup", "GET /v1/datasets/north/tokens",
		"POST /v1/datasets/north/forward?prefix=&to=catalogue", "POST /v1/forward?prefix=&to=north",
	} {
		relay.expectStatus(403, request, "", header...)
	}
}

func TestStatusPageShowsEachDataset(t *testing.T) {
	browser := startBrowser(t)
	relay, tablet := startWithDatasets(t)
	requireNoError(t, chromedp.Do(browser, chromedp.EmulateViewport(1200, 1100), chromedp.Navigate("http://"+relay.Address)))
	submitText(browser, t, "#token", relay.createToken("dispatcher", dagkv.TokenRead))
	submitText(browser, t, "#lookup-key", "order")
	waitForText(browser, t, "#record-members", "in default")
	// The tablet is listed once, and not as revoked, although it has left one dataset.
	waitForText(browser, t, "#devices table", "van\tUp to date")
	expectEqual(t, countElements(browser, t, "#devices tbody tr"), 2)
	waitForText(browser, t, "#datasets", "3 on this relay")
	evaluateScript[bool](browser, t, `{ const select = document.querySelector("#dataset-select"); select.value = "north"; select.dispatchEvent(new Event("change")) }`)
	waitForText(browser, t, "#record-members", "in north")
	waitForText(browser, t, "#health", "in the dataset north")
	saveScreenshot(browser, t, "datasets")

	tablet.expectStatus(200, "PUT /v1/sync-mode", `{"mode":"off"}`)
	tablet.expectStatus(200, "PUT /v1/datasets/north/kv/unsent", "1")
	requireNoError(t, chromedp.Do(browser, chromedp.EmulateViewport(360, 900), chromedp.Navigate(tablet.Client.Dataset("catalogue").StatusPageURL())))
	waitForText(browser, t, "#health", "in the dataset catalogue")
	waitForText(browser, t, "#unsent", "1 write not sent")
	expectEqual(t, evaluateScript[float64](browser, t, "document.documentElement.scrollWidth"), 360)
	saveScreenshot(browser, t, "datasets-phone")
}
