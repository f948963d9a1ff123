package client_test

import (
	"fmt"
	"iter"
	"slices"
	"strings"
	"testing"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/httpapi/httpapitest"
)

func TestLiveQuerySendsOnlyChangesOfItsResult(t *testing.T) {
	indexes := []dagkv.Index{{Name: "jobs", Prefix: "orders/", Members: []string{"/technician", "/due"}}}
	server, ctx := httpapitest.StartServer(t, httpapitest.Config{Options: dagkv.Options{Indexes: indexes}}), httpapitest.NewContext(t)
	putOrder := func(id int, technician string, due int) {
		_, err := server.Client.Put(ctx, fmt.Sprint("orders/", id), fmt.Appendf(nil, `{"technician":%q,"due":%d}`, technician, due))
		requireNoError(t, err)
	}
	putOrder(1, "ana", 10)
	putOrder(2, "ana", 9)
	readEvent, stop := iter.Pull2(server.Client.WatchIndex(ctx, "jobs", dagkv.IndexOptions{Equal: []any{"ana"}, To: 20}))
	defer stop()
	expectEvents := func(expected string) {
		t.Helper()
		actual := ""
		for event, err, _ := readEvent(); !event.Current; event, err, _ = readEvent() {
			requireNoError(t, err)
			actual += fmt.Sprintf("%s %s %t;", event.Key, event.Value, event.Removed)
		}
		if actual != expected {
			t.Fatalf("the events are %s, expected %s", actual, expected)
		}
	}
	expectEvents(`orders/2 {"technician":"ana","due":9} false;orders/1 {"technician":"ana","due":10} false;`)
	putOrder(3, "ben", 1)
	putOrder(4, "ana", 21)
	putOrder(1, "ana", 11)
	expectEvents(`orders/1 {"technician":"ana","due":11} false;`)
	putOrder(2, "ben", 9)
	expectEvents(`orders/2  true;`)
	putOrder(3, "ana", 1)
	expectEvents(`orders/3 {"technician":"ana","due":1} false;`)

	server.Stop()
	_, err, _ := readEvent()
	expectError(t, err, dagkv.ErrClosed)
}

func TestIndexPageContinuesAfterALongMember(t *testing.T) {
	indexes := []dagkv.Index{{Name: "notes", Prefix: "orders/", Members: []string{"/absent", "/note"}}}
	server, ctx := httpapitest.StartServer(t, httpapitest.Config{Options: dagkv.Options{Indexes: indexes}}), httpapitest.NewContext(t)
	note := strings.Repeat("x", 500_000)
	for _, key := range []string{"orders/1", "orders/2"} {
		_, err := server.Client.Put(ctx, key, fmt.Appendf(nil, `{"note":%q}`, note))
		requireNoError(t, err)
	}
	options := dagkv.IndexOptions{StartAfter: []any{nil, note, "orders/1"}}
	page := server.Client.ScanIndex(ctx, "notes", options)
	var keys []string
	for range 2 {
		for document, err := range page {
			requireNoError(t, err)
			keys = append(keys, document.Key)
		}
	}
	for event, err := range server.Client.WatchIndex(ctx, "notes", options) {
		if requireNoError(t, err); event.Current {
			break
		}
		keys = append(keys, event.Key)
	}
	if !slices.Equal(keys, []string{"orders/2", "orders/2", "orders/2"}) {
		t.Errorf("two scans and a live query returned %q, expected orders/2 from each", keys)
	}
	var failure error
	for _, err := range server.Client.ScanIndex(ctx, "notes", dagkv.IndexOptions{StartAfter: slices.Repeat([]any{"orders/1"}, 10_000)}) {
		failure = err
	}
	expectError(t, failure, dagkv.ErrInvalid)
}
