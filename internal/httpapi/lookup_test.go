package httpapi_test

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/chromedp/chromedp"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/httpapi/httpapitest"
	"github.com/norvane/dagkv/internal/httpapi/recordview"
)

var screenshotDirectory = flag.String("screenshots", "", "save screenshots of the status page in this `directory`")

func saveScreenshot(browser context.Context, t *testing.T, name string) {
	t.Helper()
	if *screenshotDirectory != "" {
		image, err := chromedp.Run(browser, chromedp.CaptureScreenshot())
		requireNoError(t, err)
		requireNoError(t, os.WriteFile(filepath.Join(*screenshotDirectory, name+".png"), image, 0o600))
	}
}

// startWithConflictingOrder returns a relay with an order that it and the tablet "van-7" have patched concurrently, and conflictCount other conflicts.
func startWithConflictingOrder(t *testing.T, key, note string, conflictCount int) testAPI {
	t.Helper()
	relay := startAPI(t, httpapitest.Config{Name: "depot-north"})
	path := "/v1/documents/" + url.PathEscape(key)
	relay.expectStatus(200, "PATCH "+path, `{"status":"assigned","serial":9007199254740993,"customer":{"name":"Müller & Söhne","phone":"0221 555 0100"}}`)
	tablet := testAPI{relay.StartTablet(t, "van-7").Restart(t), t}
	encodedNote, err := json.Marshal(note)
	requireNoError(t, err)
	tablet.expectStatus(200, "PATCH "+path, `{"status":"completed","note":`+string(encodedNote)+`}`)
	var last dagkv.WriteResult
	for _, writer := range []testAPI{relay, tablet} {
		operations := []dagkv.Operation{{Key: "parts/" + writer.Config.Name}}
		for i := range conflictCount {
			operations = append(operations, dagkv.Operation{Key: fmt.Sprintf("visits/V%03d", i), Value: []byte(writer.Config.Name)})
		}
		last, err = writer.Node.Apply(t.Context(), operations)
		requireNoError(t, err)
	}
	relay.expectStatus(200, "PATCH "+path+"?rank=status:1", `{"status":"canceled","customer":{"phone":null}}`)
	tablet.Restart(t, relay.Node.Address())
	requireNoError(t, relay.Node.WaitForBlock(httpapitest.NewContext(t), last.Block))
	return relay
}

func (a testAPI) lookUp(key string, startAfter dagkv.Version) (summary recordview.Summary) {
	a.t.Helper()
	body := a.expectStatus(200, "GET /v1/status/record?"+url.Values{"key": {key}, "start_after": {string(startAfter)}}.Encode(), "").body
	requireNoError(a.t, json.Unmarshal([]byte(body), &summary))
	return summary
}

func formatChanges(edit recordview.Edit) string {
	text, _ := json.Marshal(edit.Changes)
	return edit.Author + " " + strings.NewReplacer(`\"`, "'", `"`, "").Replace(string(text))
}

func TestLookupAttributesEachEditToItsAuthor(t *testing.T) {
	relay := startWithConflictingOrder(t, "orders/1", "new valve", 0)
	// This patch merges both versions, and stores their conflict.
	relay.expectStatus(200, "PATCH /v1/documents/orders/1?add=/visits:2", "")
	summary := relay.lookUp("orders/1", "")
	var members []string
	for _, member := range summary.Members {
		members = append(members, member.Path+"="+member.Text+" by "+member.Author)
	}
	expectEqual(t, strings.Join(members, "; "), `/status="canceled" by depot-north; /serial=9007199254740993 by depot-north; `+
		`/customer/name="Müller & Söhne" by depot-north; /note="new valve" by van-7; /visits=2 by depot-north`)
	if len(summary.Conflicts) != 1 || len(summary.History) != 4 {
		t.Fatalf("the summary is %+v, expected 1 conflict and 4 edits", summary)
	}
	conflict := summary.Conflicts[0]
	expectEqual(t, conflict.Path+"="+conflict.Text+" by "+conflict.Author, `/status="completed" by van-7`)
	expectEqual(t, formatChanges(summary.History[0]), "depot-north [{path:/visits,new:2}]")
	expectEqual(t, formatChanges(summary.History[1]), "depot-north [{path:/status,old:'assigned',new:'canceled'},{path:/customer/phone,old:'0221 555 0100'}]")
	expectEqual(t, formatChanges(summary.History[2]), "van-7 [{path:/status,old:'assigned',new:'completed'},{path:/note,new:'new valve'}]")
}

func TestLookupDescribesAnyValue(t *testing.T) {
	api := startAPI(t, httpapitest.Config{})
	for value, expected := range map[string]string{
		"plain": "plain", "\xff\x00": "(2 bytes that are not text)", "[1, 2]": "[1, 2]", `{"a":`: `{"a":`, `{"a":{}}`: "{}", `{"a":"line\nbreak"}`: "\"line\nbreak\"",
		"a" + strings.Repeat("é", 1500): "a" + strings.Repeat("é", 999) + "… (3001 bytes in all)",
	} {
		api.expectStatus(200, "PUT /v1/kv/..", value)
		expectEqual(t, api.lookUp("..", "").Members[0].Text, expected)
	}
	api.expectStatus(200, "DELETE /v1/kv/..", "")
	if summary := api.lookUp("..", ""); summary.State != recordview.StateDeleted || len(summary.History) != 8 || !summary.History[0].Deleted {
		t.Errorf("the summary is %+v, expected a deletion and 7 earlier edits", summary)
	}
	for i := range 45 {
		api.expectStatus(200, "PUT /v1/kv/counter", fmt.Sprint(i))
	}
	expectEqual(t, fmt.Sprint(api.lookUp("count", "").SimilarKeys), "[counter]")
	var edits []recordview.Edit
	for startAfter := dagkv.Version(""); len(edits) == 0 || startAfter != ""; {
		summary := api.lookUp("counter", startAfter)
		edits, startAfter = append(edits, summary.History...), summary.NextPage
	}
	expectEqual(t, len(edits), 45)
	expectEqual(t, formatChanges(edits[19]), "relay [{path:,old:24,new:25}]")
	api.expectStatus(400, "GET /v1/status/record", "")
}

func submitText(browser context.Context, t *testing.T, selector, text string) {
	t.Helper()
	waitUntilScriptIsTrue(browser, t, fmt.Sprintf(`((input) => (input.value = "", input.focus(), document.activeElement === input))(document.querySelector(%q))`, selector))
	requireNoError(t, chromedp.Do(browser, chromedp.KeyEvent(text+"\r")))
}

func clickElement(browser context.Context, t *testing.T, selector string) {
	t.Helper()
	evaluateScript[bool](browser, t, fmt.Sprintf("document.querySelector(%q).click(), true", selector))
}

func TestStatusPageLooksUpARecord(t *testing.T) {
	browser := startBrowser(t)
	const key, note = "orders/1042", "Replaced the valve.\n<img src=x onerror=alert(1)> <b>urgent</b>"
	relay := startWithConflictingOrder(t, key, note, 120)
	secret := relay.createToken("dispatcher", dagkv.TokenRead)
	for _, attachmentKey := range []string{key + "/before.jpg", key + "7/other.jpg"} {
		relay.expectStatus(200, "PUT /v1/attachments/"+attachmentKey, strings.Repeat("x", 2500))
	}

	// The link of dagkv status lists conflicts, and shows no value.
	requireNoError(t, chromedp.Do(browser, chromedp.EmulateViewport(1200, 900), chromedp.Navigate(relay.Client.StatusPageURL())))
	waitForText(browser, t, "#conflicts table", key)
	clickElement(browser, t, "#conflicts td button")
	waitForText(browser, t, "#lookup", "needs a token with read access")
	submitText(browser, t, "#token", "incorrect")
	waitForText(browser, t, "#lookup", "does not accept that token")
	submitText(browser, t, "#token", secret)
	waitForText(browser, t, "#record-conflicts tbody", "status\t\"canceled\"\t\"completed\"\tvan-7")
	waitForText(browser, t, "#record-members", "9007199254740993")
	waitForText(browser, t, "#record-members", note)
	waitForText(browser, t, "#record-history", `status "assigned" → "completed"`)
	waitForText(browser, t, "#record-attachments tbody", key+"/before.jpg\t2.5 kB")
	expectEqual(t, countElements(browser, t, "#record-attachments tbody tr"), 1)
	evaluateScript[bool](browser, t, "HTMLAnchorElement.prototype.click = () => {}, true") // The test writes no file.
	clickElement(browser, t, "#record-attachments td button")
	waitForText(browser, t, "#lookup-message", "Saved orders-1042-before.jpg")
	expectEqual(t, countElements(browser, t, "img, b"), 0)
	expectEqual(t, evaluateScript[bool](browser, t, fmt.Sprintf("location.href.includes(%q)", secret)), false)
	evaluateScript[bool](browser, t, "scrollTo(0, 0), true")
	saveScreenshot(browser, t, "lookup")

	for _, expected := range []string{"visits/V049", "visits/V099"} {
		clickElement(browser, t, "#next-conflicts")
		waitForText(browser, t, "#conflicts tbody tr", expected)
	}
	expectEqual(t, countElements(browser, t, "#next-conflicts:disabled"), 1)
	clickElement(browser, t, "#previous-conflicts")
	waitForText(browser, t, "#conflicts tbody tr", "visits/V049")
	submitText(browser, t, "#conflict-search", "v117")
	waitForText(browser, t, "#conflicts tbody tr:only-child", "visits/V117")
	clickElement(browser, t, "#sign-out")
	waitUntilScriptIsTrue(browser, t, `document.querySelector("#record[hidden]") && sessionStorage.length === 0`)

	// A dispatcher with a phone has only the address and the token.
	requireNoError(t, chromedp.Do(browser, chromedp.EmulateViewport(360, 740), chromedp.Navigate("http://"+relay.Address)))
	waitForText(browser, t, "#sign-in", "needs a token")
	saveScreenshot(browser, t, "sign-in-phone")
	submitText(browser, t, "#token", secret)
	submitText(browser, t, "#lookup-key", "orders/")
	waitForText(browser, t, "#similar-keys", key)
	clickElement(browser, t, "#similar-keys button")
	waitForText(browser, t, "#record-conflicts", "completed")
	expectEqual(t, evaluateScript[float64](browser, t, "document.documentElement.scrollWidth"), 360)
	saveScreenshot(browser, t, "lookup-phone")
	requireNoError(t, relay.Client.RevokeToken(t.Context(), "dispatcher"))
	waitForText(browser, t, "#sign-in", "This token is no longer valid")
	expectEqual(t, evaluateScript[bool](browser, t, `document.body.innerText.includes("completed")`), false)
}
