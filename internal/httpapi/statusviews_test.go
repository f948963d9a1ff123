package httpapi_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/httpapi/httpapitest"
	"github.com/norvane/dagkv/internal/identity"
)

// startWithDivergentEdits returns a relay that has merged the requests of the offline tablet "van-7", each of which precedes the relay's own.
func startWithDivergentEdits(t *testing.T, common, ofTablet, ofRelay [][2]string) testAPI {
	t.Helper()
	sendAll := func(api testAPI, requests [][2]string) (block string) {
		for _, request := range requests {
			block = api.expectStatus(200, request[0], request[1]).getField("block")
		}
		return block
	}
	relay := startAPI(t, httpapitest.Config{Name: "depot"})
	sendAll(relay, common)
	tablet := testAPI{relay.StartTablet(t, "van-7").Restart(t), t}
	last := sendAll(tablet, ofTablet)
	tablet.Stop() // This takes over a millisecond, so the relay's versions are later.
	sendAll(relay, ofRelay)
	tablet.Restart(t, relay.Node.Address())
	requireNoError(t, relay.Node.WaitForBlock(httpapitest.NewContext(t), dagkv.BlockID(last)))
	return relay
}

func TestLookupAttributesMembersBeyondItsFirstPage(t *testing.T) {
	const request = "PATCH /v1/documents/order"
	relay := startWithDivergentEdits(t, [][2]string{{request, `{"customer":"Meier","valves":10}`}},
		[][2]string{{request + "?add=/valves:-2", `{"note":"done"}`}}, [][2]string{{request + "?add=/valves:-1", ""}})
	for i := range 25 {
		relay.expectStatus(200, request, fmt.Sprintf(`{"visit":%d}`, i))
	}
	var members []string
	for _, member := range relay.lookUp("order", "").Members {
		members = append(members, member.Path+"="+member.Text+" by "+member.Author)
		expectEqual(t, member.Time.IsZero(), false)
	}
	expectEqual(t, strings.Join(members, "; "), `/customer="Meier" by depot; /valves=7 by depot; /note="done" by van-7; /visit=24 by depot`)
}

func TestStatusPageDescribesConflictsAndAbsentKeys(t *testing.T) {
	browser := startBrowser(t)
	const request, photoRequest = "PATCH /v1/documents/orders/1", "PUT /v1/attachments/orders/1/photo"
	relay := startWithDivergentEdits(t, [][2]string{{request, `{"status":"open"}`}, {"POST /v1/batch", buildBatch(30, "v")}},
		[][2]string{{photoRequest, "first"}, {request + "?rank=status:3", `{"status":"completed","note":"a","site":"none"}`}},
		[][2]string{{photoRequest, "the second"}, {request + "?rank=status:1", `{"status":"assigned","note":"b","site":{"city":"Bonn"}}`}})
	requireNoError(t, chromedp.Do(browser, chromedp.EmulateViewport(1200, 900), chromedp.Navigate("http://"+relay.Address)))
	submitText(browser, t, "#token", relay.createToken("dispatcher", dagkv.TokenRead))
	waitForText(browser, t, "#conflicts tbody", "orders/1\tmerged by field\tdepot, van-7\t")
	waitForText(browser, t, "#conflicts tbody", "orders/1/photo\tdepot\tdepot, van-7\t")

	submitText(browser, t, "#lookup-key", "orders/1")
	waitForText(browser, t, "#record-conflicts tbody", "site\tsite › city: \"Bonn\"\t\"none\"\tvan-7")
	waitForText(browser, t, "#record-attachments tbody", "10 B\tFrom depot; the one shown")
	waitForText(browser, t, "#record-attachments tbody", "5 B\tFrom van-7; it has lost")
	evaluateScript[bool](browser, t, `HTMLAnchorElement.prototype.click = () => {}, URL.createObjectURL = (blob) => (window.savedBytes = blob.size, ""), true`)
	clickElement(browser, t, "#record-attachments tr:nth-child(2) button")
	waitUntilScriptIsTrue(browser, t, "window.savedBytes === 5")

	submitText(browser, t, "#lookup-key", " orders/1 ")
	waitForText(browser, t, "#record-state", "starts or ends with a space")
	waitForText(browser, t, "#similar-keys", "orders/1")
	for record, err := range relay.Node.Scan(t.Context(), dagkv.ScanOptions{Limit: 1}) {
		requireNoError(t, err)
		submitText(browser, t, "#lookup-key", record.Key[:1])
	}
	waitForText(browser, t, "#record-state", "The first 20 of the keys")
}

func TestStatusPageNamesOtherDatasets(t *testing.T) {
	browser := startBrowser(t)
	relay, tablet := startWithDatasets(t)
	tablet.expectStatus(200, "PUT /v1/sync-mode", `{"mode":"off"}`)
	for _, writer := range []testAPI{relay, tablet} {
		writer.expectStatus(200, "PUT /v1/datasets/north/kv/visit", writer.Config.Name)
	}
	tablet.expectStatus(200, "PUT /v1/sync-mode", `{"mode":"full"}`)
	tablet.expectStatus(200, "PUT /v1/datasets/north/kv/last?wait=relay", "")
	requireNoError(t, chromedp.Do(browser, chromedp.EmulateViewport(1200, 900), chromedp.Navigate("http://"+relay.Address)))
	submitText(browser, t, "#token", relay.createToken("dispatcher", dagkv.TokenRead))
	waitForText(browser, t, "#conflicts .summary", "none in the dataset default. The dataset north has conflicts")
	submitText(browser, t, "#lookup-key", "visit")
	waitForText(browser, t, "#record-state", "It is in: north.")
	waitForText(browser, t, "#devices tbody", "\tcatalogue, north\t")
	evaluateScript[bool](browser, t, `{ const filter = document.querySelector("#condition-filter"); filter.value = "left"; filter.dispatchEvent(new Event("change")) }`)
	waitForText(browser, t, "#devices tbody tr:only-child", "van\tHas left (default)")

	header := []string{"Authorization", "Bearer " + relay.createToken("clerk", dagkv.TokenRead, "catalogue")}
	if body := relay.expectStatus(200, "GET /v1/status/record?dataset=catalogue&key=visit", "", header...).body; strings.Contains(body, "north") {
		t.Errorf("the lookup names a dataset that its token does not cover: %s", body)
	}
}

func TestStatusPageRepeatsALookupThatWasRefusedAsNotReady(t *testing.T) {
	browser := startBrowser(t)
	relay := startAPI(t, httpapitest.Config{})
	relay.expectStatus(200, "PUT /v1/kv/order", "assigned")
	requireNoError(t, relay.Node.SetSyncMode(dagkv.SyncOff))
	tablet := startAPI(t, httpapitest.Config{
		Fleet: relay.Config.Fleet, Name: "van", Role: identity.RoleTablet, Join: true, Options: dagkv.Options{Peers: []string{relay.Node.Address()}},
	})
	requireNoError(t, chromedp.Do(browser, chromedp.Navigate("http://"+tablet.Address)))
	submitText(browser, t, "#token", httpapitest.Token)
	waitForText(browser, t, "h1", "van")
	submitText(browser, t, "#lookup-key", "order")
	waitForText(browser, t, "#lookup-message", "The lookup failed")
	requireNoError(t, relay.Node.SetSyncMode(dagkv.SyncFull))
	waitForText(browser, t, "#record-members", "assigned")
}
