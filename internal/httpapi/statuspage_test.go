package httpapi_test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/httpapi/httpapitest"
	"github.com/norvane/dagkv/internal/identity"
)

// startBrowser skips the test when no Chromium is on PATH.
func startBrowser(t *testing.T) context.Context {
	t.Helper()
	for _, name := range []string{"chromium", "google-chrome"} {
		path, err := exec.LookPath(name)
		if err != nil {
			continue
		}
		options := append(chromedp.DefaultExecAllocatorOptions[:], chromedp.ExecPath(path), chromedp.DisableGPU,
			chromedp.Flag("disable-quic", true), chromedp.Flag("disable-component-update", true),
			chromedp.Flag("no-sandbox", os.Geteuid() == 0), chromedp.WSURLReadTimeout(httpapitest.Timeout))
		ctx, cancelAllocator := chromedp.NewExecAllocator(httpapitest.NewContext(t), options...)
		t.Cleanup(cancelAllocator)
		ctx, cancelBrowser := chromedp.NewContext(ctx)
		t.Cleanup(cancelBrowser)
		return ctx
	}
	t.Skip("no chromium or google-chrome on PATH")
	return nil
}

func waitForText(browser context.Context, t *testing.T, selector, text string) {
	t.Helper()
	waitUntilScriptIsTrue(browser, t, fmt.Sprintf("document.querySelector(%q)?.innerText.includes(%q)", selector, text))
}

func waitUntilScriptIsTrue(browser context.Context, t *testing.T, expression string) {
	t.Helper()
	// chromedp.Poll names an execution context, which right after a navigation may be that of the previous page.
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(50 * time.Millisecond) {
		// An evaluation fails if the page reloads during it.
		isTrue, err := chromedp.Run(browser, chromedp.Evaluate[bool]("Boolean("+expression+")"))
		if err == nil && isTrue {
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("%s never became true; last error: %v\n%.3000s", expression, err, evaluateScript[string](browser, t, "document.body.innerText"))
		}
	}
}

func evaluateScript[Result any](browser context.Context, t *testing.T, expression string) Result {
	t.Helper()
	result, err := chromedp.Run(browser, chromedp.Evaluate[Result](expression))
	requireNoError(t, err)
	return result
}

func countElements(browser context.Context, t *testing.T, selector string) int {
	t.Helper()
	return evaluateScript[int](browser, t, fmt.Sprintf("document.querySelectorAll(%q).length", selector))
}

func TestStatusPageShowsMarkupAsText(t *testing.T) {
	browser := startBrowser(t)
	const relayName, tabletName, key = `<i>relay</i> & "co"`, `<b>tablet</b><img src=x>`, `</td></script><marquee>order</marquee>`
	relay := httpapitest.StartServer(t, httpapitest.Config{Name: relayName, FaultInjection: true})
	tablet := relay.CreateConflict(t, tabletName, key)

	requireNoError(t, chromedp.Do(browser, chromedp.Navigate(relay.Client.StatusPageURL())))
	waitForText(browser, t, "h1", relayName)
	waitForText(browser, t, "#health", "Up to date")
	waitForText(browser, t, "#verdict", "All 2 devices are up to date")
	waitForText(browser, t, "#devices table", tabletName)
	waitUntilScriptIsTrue(browser, t, `document.querySelector("#chart polygon.band-current").getBBox().width > 0`)
	waitForText(browser, t, "#peers table", tabletName)
	waitForText(browser, t, "#conflicts table", key)
	waitForText(browser, t, "#conflicts table", tabletName)
	expectEqual(t, countElements(browser, t, "i, b, img, marquee"), 0)
	// A style that the Content-Security-Policy rejects has no sheet.
	expectEqual(t, evaluateScript[int](browser, t, "document.styleSheets.length"), 1)

	tablet.Stop()
	withheld, err := relay.Node.Put(t.Context(), "withheld", nil)
	requireNoError(t, err)
	_, err = relay.Node.Put(t.Context(), "descendant", nil)
	requireNoError(t, err)
	waitForText(browser, t, "#totals", fmt.Sprintf("Writes applied\n%d", relay.Node.Status().MergedBlocks))
	requireNoError(t, relay.Client.SetFaults(t.Context(), dagkv.Faults{Withhold: []dagkv.BlockID{withheld.Block}}))
	tablet = tablet.Restart(t, relay.Node.Address())

	requireNoError(t, chromedp.Do(browser, chromedp.Navigate(tablet.Client.StatusPageURL())))
	waitForText(browser, t, "#missing table", string(withheld.Block))
	waitForText(browser, t, "#missing table", relayName)
	waitForText(browser, t, "#catch-up", "2 writes to receive · time left unknown")
	expectEqual(t, countElements(browser, t, "i, b, img, marquee"), 0)
	requireNoError(t, relay.Client.SetFaults(t.Context(), dagkv.Faults{}))
	waitForText(browser, t, "#health", "Up to date")
	expectEqual(t, countElements(browser, t, "#plots svg"), 3)

	tablet.Stop()
	waitForText(browser, t, "#stale", tabletName+" is not answering")
	expectEqual(t, countElements(browser, t, "#fleet[hidden]"), 1)
}

func TestStatusPageShowsALargeFleet(t *testing.T) {
	relay := startLargeFleetAPI(t, nil)
	browser := startBrowser(t)
	requireNoError(t, chromedp.Do(browser, chromedp.EmulateViewport(360, 740), chromedp.Navigate(relay.Client.StatusPageURL())))
	waitForText(browser, t, "#verdict[data-severity=warning]", "4,056 of 4,060 devices are up to date")
	waitForText(browser, t, "#chart", "3 needing attention")
	for index, expected := range []string{"tablet-4000", "tablet-3999", "tablet-3998", "tablet-3997", "depot-01"} {
		waitForText(browser, t, fmt.Sprintf("#devices tbody tr:nth-child(%d)", index+1), expected)
	}
	waitForText(browser, t, "#devices tbody td:nth-child(5)", "17 when last heard")
	expectEqual(t, countElements(browser, t, "#devices tbody tr"), 100)
	// On a phone, no cell needs horizontal scrolling.
	expectEqual(t, evaluateScript[float64](browser, t, `Math.max(360, ...[...document.querySelectorAll("td, .card")].map((cell) => cell.getBoundingClientRect().right))`), 360)

	evaluateScript[bool](browser, t, `getSelection().selectAllChildren(document.querySelector("#devices td")), document.querySelector("#show-all").click(), true`)
	waitForText(browser, t, "#devices .summary", "4,060, the most urgent first")
	waitUntilScriptIsTrue(browser, t, `getComputedStyle(document.querySelector("#devices"), "::after").content.includes("Paused")`)
	expectEqual(t, evaluateScript[string](browser, t, "getSelection().toString()"), "tablet-4000")
	evaluateScript[bool](browser, t, "getSelection().removeAllRanges(), true")
	waitUntilScriptIsTrue(browser, t, `document.querySelectorAll("#devices:not(.paused) tbody tr").length === 4060`)

	selectCondition := `{ const filter = document.querySelector("#condition-filter"); filter.value = %q; filter.dispatchEvent(new Event("change")) }`
	evaluateScript[bool](browser, t, fmt.Sprintf(selectCondition, "far_behind"))
	waitForText(browser, t, "#devices tbody tr:only-child", "tablet-3998")
	evaluateScript[bool](browser, t, fmt.Sprintf(selectCondition, ""))

	// 66 tablets show this name in another column.
	evaluateScript[bool](browser, t, `document.querySelector("#device-filter").focus(), true`)
	requireNoError(t, chromedp.Do(browser, chromedp.KeyEvent("Depot-07")))
	waitUntilScriptIsTrue(browser, t, `document.querySelectorAll("#devices tbody tr").length === 1`)
	waitForText(browser, t, "#devices tbody td", "depot-07")
}

func TestStatusPageKeepsTheUnsentWritesOfADisconnectedPeer(t *testing.T) {
	status := dagkv.Status{Name: "depot", Role: "tablet", Health: dagkv.Health{Code: dagkv.HealthOffline}, Missing: []dagkv.MissingBlock{}}
	status.Peers = []dagkv.PeerStatus{{Name: "van", UnreplicatedBlocks: 4321, LastContact: time.Now(), LastError: "TLS handshake: read tcp 10.0.0.1:5->10.0.0.2:7420: i/o timeout"}}
	relay := startLargeFleetAPI(t, func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if request.URL.Path != "/v1/status" {
				next.ServeHTTP(writer, request)
			} else if err := json.NewEncoder(writer).Encode(status); err != nil {
				t.Log(err)
			}
		})
	})
	browser := startBrowser(t)
	requireNoError(t, chromedp.Do(browser, chromedp.Navigate(relay.Client.StatusPageURL())))
	waitForText(browser, t, "#peers table", "4,321")
	waitForText(browser, t, "#peers table", "no secure connection: no answer in time")
}

func TestTabletPageLeadsWithUnsentChanges(t *testing.T) {
	tablet := startAPI(t, httpapitest.Config{Role: identity.RoleTablet})
	tablet.expectStatus(200, "PUT /v1/kv/a", "1")
	tablet.expectStatus(200, "POST /v1/batch", `{"operations":[{"key":"b","value":"1"},{"key":"c","value":"1"},{"key":"d","delete":true}]}`)
	tablet.expectStatus(200, "GET /v1/status/unsent", "").expectSubstrings(`"operation_count":4`)
	tablet.expectStatus(504, "GET /v1/until-current?timeout=10ms", "").expectSubstrings("not current within 10ms")
	browser := startBrowser(t)
	requireNoError(t, chromedp.Do(browser, chromedp.Navigate(tablet.Client.StatusPageURL())))
	waitForText(browser, t, "main > section:not([hidden])#unsent", "4 unsent changes")
	waitForText(browser, t, "#unsent", "do not reset this tablet")
}

func TestStatusPageExplainsFailures(t *testing.T) {
	var hang sync.RWMutex
	var hasNewToken atomic.Bool
	relay := startLargeFleetAPI(t, func(next http.Handler) http.Handler {
		return http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			hang.RLock()
			defer hang.RUnlock()
			if hasNewToken.Load() {
				request.Header.Set("Authorization", "Bearer expired")
			}
			next.ServeHTTP(writer, request)
		})
	})
	browser := startBrowser(t)
	link := relay.Client.StatusPageURL()
	for _, badLink := range []string{link[:len(link)-1], strings.Replace(link, "/?", "/status?", 1)} {
		requireNoError(t, chromedp.Do(browser, chromedp.Navigate(badLink)))
		waitForText(browser, t, "main", "This link does not open the status page")
	}

	requireNoError(t, chromedp.Do(browser, chromedp.Navigate(link)))
	waitForText(browser, t, "#verdict", "up to date")
	// Without its timeout a request never fails, so only the check of pending requests can show the banner.
	evaluateScript[bool](browser, t, "AbortSignal.timeout = () => new AbortController().signal, true")
	func() {
		hang.Lock()
		defer hang.Unlock()
		waitUntilScriptIsTrue(browser, t, `/depot-01 is not answering The figures below are \d+ s old/.test(document.querySelector("#stale:not([hidden])")?.innerText)`)
	}()
	waitUntilScriptIsTrue(browser, t, `document.querySelector("#stale").hidden`)
	hasNewToken.Store(true)
	waitForText(browser, t, "#sign-in", "This link is no longer valid")
}
