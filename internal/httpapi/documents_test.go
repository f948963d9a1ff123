package httpapi_test

import (
	"strconv"
	"strings"
	"testing"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/httpapi/httpapitest"
)

func TestPatchAndReadDocuments(t *testing.T) {
	api := startAPI(t, httpapitest.Config{})
	api.expectStatus(404, "GET /v1/documents/o/1", "")
	api.expectStatus(412, "PATCH /v1/documents/o/1", `{"a":1}`, "If-Match", "*")
	written := api.expectStatus(200, "PATCH /v1/documents/o/1?rank=x:y:5", "\ufeff{\"x:y\": \"<é>\",\n \"n\": 12345678901234567890}", "If-None-Match", "*")
	read := api.expectStatus(200, "GET /v1/documents/o/1?versions=true&after="+written.getField("position"), "")
	expectEqual(t, read.body, `{"x:y":"<é>","n":12345678901234567890}`)
	expectEqual(t, read.header.Get("Dagkv-Versions"), written.getField("version"))
	api.expectStatus(304, "GET /v1/documents/o/1", "", "If-None-Match", written.header.Get("ETag"))
	api.expectStatus(412, "PATCH /v1/documents/o/1?rank=x:y:4", `{"x:y":0}`).expectSubstrings("has rank 5")
	api.expectStatus(200, "PATCH /v1/documents/o/1", `{"n":null}`, "If-Match", read.header.Get("ETag"))
	api.expectStatus(412, "PATCH /v1/documents/o/1", `{"n":1}`, "If-Match", read.header.Get("ETag"))
	api.expectStatus(504, "PATCH /v1/documents/o/2?wait=relay&timeout=1ms", `{"a":1}`).expectSubstrings(`"position"`)
	api.expectStatus(504, "PATCH /v1/documents/o/2?timeout=1ms&after="+unknownBlock, `{"b":1}`)
	api.expectStatus(200, "POST /v1/batch", `{"operations":[{"key":"o/3","patch":{"a":[1, 2]},"ranks":{"a":1}},
		{"key":"o/4","value_base64":"eyJiIjoyfQ=="},{"key":"o/5","value_base64":"/w=="}]}`)
	scan := api.expectStatus(200, "GET /v1/documents?prefix=o/", "")
	expectEqual(t, scan.listKeys(), "o/1 o/2 o/3 o/4")
	scan.expectSubstrings(`"value":{"x:y":"<é>"}`, `"value":{"a":1}`, `"value":{"a":[1,2]}`, `"value":{"b":2}`)
	expectEqual(t, api.expectStatus(200, "GET /v1/documents?start_after=o/1&limit=1", "").listKeys(), "o/2")
	api.expectStatus(400, "GET /v1/documents/o/5", "").expectSubstrings("not a JSON object")

	// An export has the ranks, and its import keeps them.
	api.expectStatus(200, "POST /v1/import", strings.Replace(api.expectStatus(200, "GET /v1/kv?prefix=o/3", "").body, "o/3", "copy", 1))
	api.expectStatus(412, "PATCH /v1/documents/copy", `{"a":0}`)
}

func TestInvalidPatchRequests(t *testing.T) {
	api := startAPI(t, httpapitest.Config{})
	for _, body := range []string{``, `[]`, `{"a":1,"a":2}`, `{"_dagkv":1}`} {
		api.expectStatus(400, "PATCH /v1/documents/a", body)
	}
	for _, query := range []string{
		"rank=a", "rank=5", "rank=a:-1", "rank=a:4294967296", "rank=b:1", "rank=a:1&rank=a:2", "ranks=a:1",
		"add=b:1", "add=/b", "add=/b:1.5", "add=/a:1", "add=/b:1&add=/b:1", "add=/b/c:1", "replace=/b",
	} {
		api.expectStatus(400, "PATCH /v1/documents/a?"+query, `{"a":1}`)
	}
	for _, fields := range []string{
		`"patch":"{}"`, `"patch":null`, `"patch":{},"value":""`, `"patch":{},"delete":true`, `"value":"","ranks":{"a":1}`,
		`"patch":{"a":1},"ranks":{"a":1.5}`, `"patch":{"a":1},"ranks":[1]`, `"add":{}`, `"add":{"/a":"1"}`, `"add":{"/a":1},"value":""`,
		`"value":"{}","replace":[""]`, `"value":"text","previous":{}`, `"patch":{},"previous":1`, `"delete":true,"previous":{}`,
	} {
		api.expectStatus(400, "POST /v1/batch", `{"operations":[{"key":"a",`+fields+`}]}`)
	}
	api.expectStatus(413, "PATCH /v1/documents/a", `{"a":"`+strings.Repeat("x", dagkv.MaxValueBytes)+`"}`)
	expectEqual(t, api.expectStatus(200, "GET /v1/kv", "").body, "")
}

func TestLosingPatchChangesTheDocumentTag(t *testing.T) {
	api, ctx := startAPI(t, httpapitest.Config{}), httpapitest.NewContext(t)
	tablet := api.StartTablet(t, "tablet").Restart(t)
	offline, err := tablet.Client.Apply(ctx, []dagkv.Operation{{Key: "a", Patch: []byte(`{"status":"completed"}`)}})
	requireNoError(t, err)
	tag := api.expectStatus(200, "PATCH /v1/documents/a", `{"priority":1}`).header.Get("ETag")
	tablet.Restart(t, api.Node.Address())
	merged := api.expectStatus(200, "GET /v1/documents/a?after="+string(offline.Position), "", "If-None-Match", tag)
	merged.expectSubstrings(`"status":"completed"`, `"priority":1`)
	expectEqual(t, merged.header.Get("Dagkv-Conflicts"), "0")
	api.expectStatus(412, "PATCH /v1/documents/a", `{"priority":2}`, "If-Match", tag)
	api.expectStatus(200, "PATCH /v1/documents/a", `{"priority":2}`, "If-Match", merged.header.Get("ETag"))
}

func TestConflictsCountersAndRawReads(t *testing.T) {
	api, ctx := startAPI(t, httpapitest.Config{}), httpapitest.NewContext(t)
	api.expectStatus(200, "PUT /v1/kv/a", `{"stock":10,"slot":{"day":1,"hour":9},"note":"x","used":0}`)
	tablet := api.StartTablet(t, "tablet").Restart(t)
	offline, err := tablet.Client.Apply(ctx, []dagkv.Operation{{Key: "a", Patch: []byte(`{"note":null}`), Add: map[string]int64{"/stock": -2, "/used": 2}}})
	requireNoError(t, err)
	api.expectStatus(200, "PATCH /v1/documents/a?add=/stock:-3&replace=/slot&rank=note:1", `{"slot":{"day":2},"note":"y","used":7}`)
	api.expectStatus(200, "PATCH /v1/documents/a?add=/visits:+1", "")
	tablet.Restart(t, api.Node.Address())
	const merged = `{"stock":5,"slot":{"day":2},"note":"y","used":7,"visits":1}`
	read := api.expectStatus(200, "GET /v1/documents/a?conflicts=true&after="+string(offline.Position), "")
	read.expectSubstrings(`{"value":`+merged+`,"conflicts":[{"path":"/note","time":"`, `"removed":true},{"path":"/used"`, `"total":2}],"writer_count":2}`)
	expectEqual(t, read.header.Get("Dagkv-Conflicts"), "2")
	plain := api.expectStatus(200, "GET /v1/kv/a", "")
	expectEqual(t, plain.body+plain.header.Get("ETag")+plain.header.Get("Dagkv-Conflicts"), merged+read.header.Get("ETag")+"2")
	raw := api.expectStatus(200, "GET /v1/kv/a?raw=true", "")
	raw.expectSubstrings(`"_dagkv":{"base":`)
	api.expectStatus(200, "GET /v1/kv?raw=true", "").expectSubstrings("_dagkv")
	api.expectStatus(200, "GET /v1/changes?raw=true", "").expectSubstrings("_dagkv")
	feed := api.expectStatus(200, "GET /v1/changes", "")
	feed.expectSubstrings(`{"merged":true,"operations":[{"key":"a","value":` + strconv.Quote(merged) + `,"version":` + raw.header.Get("ETag"))
	expectEqual(t, strings.Contains(feed.body, "_dagkv"), false)

	api.expectStatus(412, "PUT /v1/kv/a", raw.body, "If-Match", raw.header.Get("ETag"))
	api.expectStatus(200, "PATCH /v1/documents/a", `{"note":"z"}`, "If-Match", plain.header.Get("ETag"))
	api.expectStatus(200, "GET /v1/conflicts", "").expectSubstrings(`"conflicts":1`)
	api.expectStatus(200, "GET /v1/status/conflicts", "").expectSubstrings(`"key":"a"`)
	api.expectStatus(412, "POST /v1/import", `{"key":"a","value":"{}"}`).expectSubstrings("--previous", `"line":1`)
	api.expectStatus(200, "POST /v1/import?overwrite=true", `{"key":"a","value":"{}"}`)
	expectEqual(t, api.expectStatus(200, "GET /v1/conflicts", "").body, "")
}

func TestMisspelledRanksAreRefused(t *testing.T) {
	api := startAPI(t, httpapitest.Config{})
	for _, name := range []string{"rank", "Ranks", "member_ranks"} {
		api.expectStatus(400, "POST /v1/batch", `{"operations":[{"`+name+`":{"a":3},"key":"a","patch":{"a":1}}]}`).expectSubstrings(name)
	}
	api.expectStatus(400, "POST /v1/batch", `{"operations":[{"key":"a","patch":{"a":1}}],"ranks":{"a":3}}`)
	api.expectStatus(404, "GET /v1/kv/a", "")
	api.expectStatus(200, "POST /v1/import", `{"key":"a","value":"","rank":1}`)
}

func TestPatchRefusesUnpairedSurrogate(t *testing.T) {
	api := startAPI(t, httpapitest.Config{})
	const prefix, suffix = "\xff\xfe{\x00\"\x00a\x00\"\x00:\x00\"\x00\x3d\xd8", "\"\x00}\x00"
	api.expectStatus(400, "PATCH /v1/documents/a", prefix+suffix)
	api.expectStatus(200, "PATCH /v1/documents/a", prefix+"\x00\xde"+suffix)
}
