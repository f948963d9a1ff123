package httpapi_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/chromedp/chromedp"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/httpapi/httpapitest"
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
	expression := fmt.Sprintf("document.querySelector(%q).innerText.includes(%q)", selector, text)
	_, err := chromedp.Run(browser, chromedp.Poll[bool](expression, chromedp.WithPollingInterval(50*time.Millisecond), chromedp.WithPollingTimeout(time.Minute)))
	if err != nil {
		content, _ := chromedp.Run(browser, chromedp.Evaluate[string]("document.body.innerText"))
		t.Fatalf("%s never showed %q: %v\n%s", selector, text, err, content)
	}
}

func countElements(browser context.Context, t *testing.T, selector string) int {
	t.Helper()
	count, err := chromedp.Run(browser, chromedp.Evaluate[int](fmt.Sprintf("document.querySelectorAll(%q).length", selector)))
	requireNoError(t, err)
	return count
}

func TestStatusPageShowsMarkupAsText(t *testing.T) {
	browser := startBrowser(t)
	const relayName, tabletName, key = `<i>relay</i> & "co"`, `<b>tablet</b><img src=x>`, `</td></script><marquee>order</marquee>`
	relay := httpapitest.StartServer(t, httpapitest.Config{Name: relayName, FaultInjection: true})
	tablet := relay.CreateConflict(t, tabletName, key)

	requireNoError(t, chromedp.Do(browser, chromedp.Navigate(relay.Client.StatusPageURL())))
	waitForText(browser, t, "h1", relayName)
	waitForText(browser, t, "#health", "Current")
	waitForText(browser, t, "#peers", "Fleet")
	waitForText(browser, t, "#peers table", tabletName)
	waitForText(browser, t, "#conflicts table", key)
	waitForText(browser, t, "#conflicts table", tabletName)
	expectEqual(t, countElements(browser, t, "i, b, img, marquee"), 0)
	// A style that the Content-Security-Policy rejects has no sheet.
	styleSheetCount, err := chromedp.Run(browser, chromedp.Evaluate[int]("document.styleSheets.length"))
	requireNoError(t, err)
	expectEqual(t, styleSheetCount, 1)

	tablet.Stop()
	withheld, err := relay.Node.Put(t.Context(), "withheld", nil)
	requireNoError(t, err)
	_, err = relay.Node.Put(t.Context(), "descendant", nil)
	requireNoError(t, err)
	waitForText(browser, t, "#totals", fmt.Sprintf("Merged blocks\n%d", relay.Node.Status().MergedBlocks))
	requireNoError(t, relay.Client.SetFaults(t.Context(), dagkv.Faults{Withhold: []dagkv.BlockID{withheld.Block}}))
	tablet = tablet.Restart(t, relay.Node.Address())

	requireNoError(t, chromedp.Do(browser, chromedp.Navigate(tablet.Client.StatusPageURL())))
	waitForText(browser, t, "#missing table", string(withheld.Block))
	waitForText(browser, t, "#missing table", relayName)
	waitForText(browser, t, "#catch-up", "blocks/s")
	expectEqual(t, countElements(browser, t, "i, b, img, marquee"), 0)
	requireNoError(t, relay.Client.SetFaults(t.Context(), dagkv.Faults{}))
	waitForText(browser, t, "#health", "Current")
	expectEqual(t, countElements(browser, t, "#plots svg"), 3)

	tablet.Stop()
	waitForText(browser, t, "#health", "Unreachable")
}
