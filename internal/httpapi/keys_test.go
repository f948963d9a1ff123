package httpapi_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/httpapi/httpapitest"
	"github.com/norvane/dagkv/internal/identity"
)

func TestPutGetDelete(t *testing.T) {
	api := startAPI(t, httpapitest.Config{})
	expectEqual(t, api.expectStatus(404, "GET /v1/kv/a", "").header.Get("ETag"), "")
	version := api.expectStatus(200, "PUT /v1/kv/a", "\xff\x00value").getField("version")
	read := api.expectStatus(200, "GET /v1/kv/a", "")
	expectEqual(t, read.body, "\xff\x00value")
	expectEqual(t, read.header.Get("ETag"), `"`+version+`"`)
	expectEqual(t, read.header.Get("Dagkv-Conflicts"), "0")
	expectEqual(t, api.expectStatus(200, "HEAD /v1/kv/a", "").header.Get("Content-Length"), "7")
	api.expectStatus(304, "GET /v1/kv/a", "", "If-None-Match", `"`+version+`"`)
	api.expectStatus(200, "GET /v1/versions/a", "").expectSubstrings(`"value_base64":"/wB2YWx1ZQ=="`, `"deleted":false`, `"author":"relay"`)

	deletion := api.expectStatus(200, "DELETE /v1/kv/a", "").getField("version")
	expectEqual(t, deletion > version, true)
	expectEqual(t, api.expectStatus(404, "GET /v1/kv/a", "").header.Get("ETag"), `"`+deletion+`"`)
	api.expectStatus(200, "GET /v1/versions/a", "").expectSubstrings(`"deleted":true`)

	api.expectStatus(200, "PUT /v1/kv/a", "")
	api.expectStatus(200, "GET /v1/kv", "").expectSubstrings(`"value":""`)
	api.expectStatus(200, "GET /v1/versions/a", "").expectSubstrings(`"value":""`)
}

func TestKeysAreNotCleaned(t *testing.T) {
	api := startAPI(t, httpapitest.Config{})
	paths := map[string]string{}
	for _, key := range []string{"a/b", "a//b", "a/./b", "a/../b", "/", "//", ".", "..", "a/", "/a", "a+b"} {
		paths[key] = key
	}
	for _, key := range []string{"a b", "a%2Fb", "?x=1#y", "line\nbreak\x00", "ключ/🔧", "x/y"} {
		paths[key] = url.PathEscape(key)
	}
	for key, path := range paths {
		api.expectStatus(200, "PUT /v1/kv/"+path, key)
	}
	for key := range paths {
		record, err := api.Node.Get(t.Context(), key)
		requireNoError(t, err)
		expectEqual(t, string(record.Value), key)
		expectEqual(t, api.expectStatus(200, "GET /v1/kv/"+url.PathEscape(key), "").body, key)
	}
}

func buildBatch(operationCount int, value string) string {
	operations := make([]string, operationCount)
	for i := range operations {
		operations[i] = fmt.Sprintf(`{"key":"k%05d","value":"%s"}`, i, value)
	}
	return `{"operations":[` + strings.Join(operations, ",") + `]}`
}

func TestLimits(t *testing.T) {
	api := startAPI(t, httpapitest.Config{Role: identity.RoleTablet})
	api.expectStatus(200, "PUT /v1/kv/"+strings.Repeat("%C3%A9", 512), strings.Repeat("v", 1<<20))
	api.expectStatus(200, "POST /v1/batch", buildBatch(10_000, "v"))
	// Exactly 4 MiB of keys and values, and 24 MiB of JSON.
	api.expectStatus(200, "POST /v1/batch", buildBatch(4, strings.Repeat(`\u0000`, 1<<20-6)))
	mergedBlocks := api.Node.Status().MergedBlocks

	api.expectStatus(413, "PUT /v1/kv/"+strings.Repeat("k", 1025), "v")
	api.expectStatus(413, "GET /v1/kv/"+strings.Repeat("k", 1025), "")
	api.expectStatus(413, "PUT /v1/kv/a", strings.Repeat("v", 1<<20+1))
	api.expectStatus(413, "POST /v1/batch", buildBatch(10_001, "v"))
	api.expectStatus(413, "POST /v1/batch", buildBatch(4, strings.Repeat("v", 1<<20-5)))
	api.expectStatus(413, "POST /v1/batch", buildBatch(1, strings.Repeat("v", 1<<20+1)))
	api.expectStatus(413, "POST /v1/batch", buildBatch(1, strings.Repeat("v", 20<<20)))
	api.expectStatus(413, "POST /v1/import", `{"key":"a","value":"`+strings.Repeat("v", 7<<20)+`"}`)
	api.expectStatus(413, "POST /v1/import?batch_size=10001", "")
	chunked := api.sendRequest("PUT", "/v1/kv/a", io.MultiReader(strings.NewReader(strings.Repeat("v", 1<<20+1))))
	defer chunked.Body.Close()
	expectEqual(t, chunked.StatusCode, 413)
	expectEqual(t, api.Node.Status().MergedBlocks, mergedBlocks)
}

func TestInvalidRequestsWriteNothing(t *testing.T) {
	api := startAPI(t, httpapitest.Config{})
	mergedBlocks := api.Node.Status().MergedBlocks
	for _, request := range []string{
		"PUT /v1/kv/", "PUT /v1/kv/%ff", "GET /v1/kv/", "PUT /v1/kv/a?wait=all", "PUT /v1/kv/a?wait=relay&timeout=soon",
		"GET /v1/kv?limit=-1", "GET /v1/kv?limit=x", "GET /v1/kv?prefix=%zz", "GET /v1/kv/a?after=not-a-cid",
		"POST /v1/import?batch_size=0", "POST /v1/import?wait=relay", "GET /v1/watch?cursor=not-a-cursor",
	} {
		expectEqual(t, api.expectStatus(400, request, "").getField("code"), "invalid")
	}
	for _, body := range []string{
		``, `[]`, `{}`, `{"operations":[]}`, `{"operations":[{"key":"a","value":"1"}]} trailing`, `{"operations":[{"key":"a","value":"1"}]`,
		`{"operations":[{"key":"a","value":"1"},{"key":"a","value":"2"}]}`, `{"operations":[{"key":"a","value":"1"},{"key":"b"}]}`,
	} {
		api.expectStatus(400, "POST /v1/batch", body)
	}
	api.expectStatus(400, "POST /v1/batch", buildBatch(1, "v"), "If-Match", `"1"`)
	api.expectStatus(400, "PUT /v1/kv/a", "compressed", "Content-Encoding", "gzip")
	api.expectStatus(404, "GET /v2/kv/a", "")
	expectEqual(t, api.expectStatus(405, "POST /v1/kv/a", "").header.Get("Allow"), "DELETE, GET, PUT")
	expectEqual(t, api.Node.Status().MergedBlocks, mergedBlocks)
}

func TestConditionalWrites(t *testing.T) {
	api := startAPI(t, httpapitest.Config{})
	api.expectStatus(412, "PUT /v1/kv/a", "0", "If-Match", "*")
	api.expectStatus(412, "PUT /v1/kv/a", "0", "If-Match", `""`)
	first := api.expectStatus(200, "PUT /v1/kv/a", "1", "If-None-Match", "*").header.Get("ETag")
	api.expectStatus(412, "PUT /v1/kv/a", "2", "If-None-Match", "*")
	api.expectStatus(412, "PUT /v1/kv/a", "2", "If-Match", "W/"+first)
	second := api.expectStatus(200, "PUT /v1/kv/a", "2", "If-Match", `"other", `+first).header.Get("ETag")
	api.expectStatus(412, "PUT /v1/kv/a", "3", "If-Match", first)
	api.expectStatus(412, "DELETE /v1/kv/a", "", "If-Match", first)
	api.expectStatus(412, "GET /v1/kv/a", "", "If-Match", first)
	api.expectStatus(412, "POST /v1/batch", `{"operations":[{"key":"b","value":"1"},{"key":"a","value":"3","if_version":`+first+`}]}`)
	expectEqual(t, api.expectStatus(200, "GET /v1/kv", "").listKeys(), "a")
	tombstone := api.expectStatus(200, "DELETE /v1/kv/a", "", "If-Match", second).header.Get("ETag")
	current := api.expectStatus(200, "PUT /v1/kv/a", "4", "If-Match", tombstone).header.Get("ETag")

	var writers sync.WaitGroup
	statusCodes := make([]int, 16)
	for i := range statusCodes {
		writers.Go(func() {
			response := api.sendRequest("PUT", "/v1/kv/a", strings.NewReader("5"), "If-Match", current)
			defer response.Body.Close()
			statusCodes[i] = response.StatusCode
		})
	}
	writers.Wait()
	expectEqual(t, strings.Count(fmt.Sprint(statusCodes), "200"), 1)
	expectEqual(t, strings.Count(fmt.Sprint(statusCodes), "412"), 15)
}

func TestScanSelection(t *testing.T) {
	api := startAPI(t, httpapitest.Config{})
	api.expectStatus(200, "POST /v1/batch", `{"operations":[{"key":"b/2","value":"2"},{"key":"a","value_base64":"/w=="},
		{"key":"b/1","value":"1"},{"key":"b/3","delete":true},{"key":"c","value":"3"}]}`)
	for query, expected := range map[string]string{
		"": "a b/1 b/2 c", "prefix=&start_after=&limit=": "a b/1 b/2 c", "prefix=b%2F": "b/1 b/2",
		"start_after=b/1": "b/2 c", "limit=2": "a b/1", "prefix=b/&start_after=a&limit=1": "b/1", "prefix=z": "",
	} {
		expectEqual(t, api.expectStatus(200, "GET /v1/kv?"+query, "").listKeys(), expected)
	}
	api.expectStatus(200, "GET /v1/kv?prefix=a", "").expectSubstrings(`"value_base64":"/w=="`)
}

func TestFailedScanNeverLooksComplete(t *testing.T) {
	for _, recordCount := range []int{0, 1, 5000} {
		api := startAPI(t, httpapitest.Config{})
		api.Handler.ReplaceScan(func(context.Context, dagkv.ScanOptions) iter.Seq2[dagkv.Record, error] {
			return func(yield func(dagkv.Record, error) bool) {
				for range recordCount {
					if !yield(dagkv.Record{Key: "a", Value: make([]byte, 100), Version: "1"}, nil) {
						return
					}
				}
				yield(dagkv.Record{}, dagkv.ErrDamaged)
			}
		})
		if err := api.Client.Export(t.Context(), dagkv.ScanOptions{}, io.Discard); err == nil {
			t.Errorf("Export succeeded, although the scan failed after %d records", recordCount)
		}
		var lastError error
		for _, err := range api.Client.Scan(t.Context(), dagkv.ScanOptions{}) {
			lastError = err
		}
		if !errors.Is(lastError, dagkv.ErrDamaged) {
			t.Errorf("Scan ended with %v after %d records, expected ErrDamaged", lastError, recordCount)
		}
	}
}

func TestLargeValuesQueueForTheBudgets(t *testing.T) {
	api := startAPI(t, httpapitest.Config{Role: identity.RoleTablet})
	ctx := httpapitest.NewContext(t)
	var writers sync.WaitGroup
	for i := range 24 {
		writers.Go(func() {
			value := bytes.Repeat([]byte{byte(i)}, dagkv.MaxValueBytes)
			_, putError := api.Client.Put(ctx, fmt.Sprint(i), value)
			if record, err := api.Client.Get(ctx, fmt.Sprint(i)); putError != nil || err != nil || !bytes.Equal(record.Value, value) {
				t.Errorf("key %d: Put returned %v, Get returned %d bytes and %v", i, putError, len(record.Value), err)
			}
		})
	}
	writers.Wait()
	expectEqual(t, api.Node.Status().MergedBlocks, 25)
}

func TestExhaustedBudgetsDelayOnlyLargeValues(t *testing.T) {
	api := startAPI(t, httpapitest.Config{Role: identity.RoleTablet})
	large := strings.Repeat("v", dagkv.MaxValueBytes)
	api.expectStatus(200, "PUT /v1/kv/large", large)
	release := api.Handler.ExhaustBudgets(httpapitest.NewContext(t))
	var isReleased atomic.Bool
	var readers sync.WaitGroup
	for range 16 {
		readers.Go(func() {
			record, err := api.Client.Get(t.Context(), "large")
			if err != nil || string(record.Value) != large || !isReleased.Load() {
				t.Errorf("Get returned %d bytes and %v; budget released: %t", len(record.Value), err, isReleased.Load())
			}
		})
	}
	for range 20 {
		api.expectStatus(200, "PUT /v1/kv/small", "1")
		api.expectStatus(200, "GET /v1/kv/small", "")
	}
	isReleased.Store(true)
	release()
	readers.Wait()
}
