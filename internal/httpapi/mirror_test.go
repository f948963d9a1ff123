package httpapi_test

import (
	"encoding/json"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/httpapi/httpapitest"
)

// TestDocumentedMirrorKeepsADeletedKeyDeleted takes its request from the documentation.
func TestDocumentedMirrorKeepsADeletedKeyDeleted(t *testing.T) {
	text, err := os.ReadFile("../../docs/changes.md")
	httpapitest.RequireNoError(t, err)
	request := regexp.MustCompile("Start with an empty mirror, and request `(GET [^`]+)`").FindSubmatch(text)
	if request == nil {
		t.Fatal("docs/changes.md does not name the first request of a mirror")
	}
	api, ctx := startAPI(t, httpapitest.Config{}), httpapitest.NewContext(t)
	type operation struct {
		Key, Value, Version string
		Deleted             bool
	}
	mirror := make(map[string]operation)
	applyFeed := func(query string) (cursor string) {
		for text := range strings.Lines(api.expectStatus(200, string(request[1])+query, "").body) {
			var line struct {
				Operations []operation
				Cursor     string
			}
			httpapitest.RequireNoError(t, json.Unmarshal([]byte(text), &line))
			for _, applied := range line.Operations {
				if applied.Version > mirror[applied.Key].Version {
					mirror[applied.Key] = applied
				}
			}
			cursor = line.Cursor
		}
		return cursor
	}

	tablet := api.StartTablet(t, "tablet").Restart(t)
	edit, err := tablet.Client.Apply(ctx, []dagkv.Operation{{Key: "deleted", Value: []byte("late")}, {Key: "kept", Value: []byte("late")}})
	httpapitest.RequireNoError(t, err)
	for tombstone := (dagkv.WriteResult{}); tombstone.Version < edit.Version; {
		tombstone, err = api.Client.Delete(ctx, "deleted")
		httpapitest.RequireNoError(t, err)
	}
	cursor := applyFeed("")
	tablet.Restart(t, api.Node.Address())
	api.expectStatus(404, "GET /v1/kv/deleted?timeout=1m&after="+string(edit.Position), "")
	if applyFeed("&since=" + cursor); len(mirror) != 2 || !mirror["deleted"].Deleted || mirror["kept"].Value != "late" {
		t.Errorf("the mirror is %+v, expected one tombstone and one late edit", mirror)
	}
}
