package client_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"net/http"
	"net/http/httptest"
	"reflect"
	"strings"
	"testing"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/client"
	"github.com/norvane/dagkv/internal/httpapi/httpapitest"
	"github.com/norvane/dagkv/internal/identity"
)

var requireNoError = httpapitest.RequireNoError

func expectError(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Errorf("got error %v, expected %v", err, expected)
	}
}

func formatRecords(t *testing.T, records iter.Seq2[dagkv.Record, error]) (lines []string) {
	t.Helper()
	for record, err := range records {
		requireNoError(t, err)
		lines = append(lines, fmt.Sprint(record))
	}
	return lines
}

func TestClientAgreesWithTheNode(t *testing.T) {
	server, ctx := httpapitest.StartServer(t, httpapitest.Config{}), httpapitest.NewContext(t)
	values := map[string]string{"a//../b": "text", "..": "", "?#%+ \n": "\xff\x00", "deleted": "1"}
	for key, value := range values {
		_, err := server.Client.Put(ctx, key, []byte(value))
		requireNoError(t, err)
	}
	deletion, err := server.Client.Delete(ctx, "deleted")
	requireNoError(t, err)
	for key, value := range values {
		expected, expectedError := server.Node.Get(ctx, key)
		record, err := server.Client.Get(ctx, key, client.WithAfter(deletion.Block))
		if fmt.Sprint(record) != fmt.Sprint(expected) || errors.Is(err, dagkv.ErrNotFound) != (expectedError != nil) {
			t.Errorf("Get(%q) = %v, %v; expected %v, %v", key, record, err, expected, expectedError)
		}
		versions, err := server.Client.Versions(ctx, key)
		requireNoError(t, err)
		if len(versions) != 1 || versions[0].Version != expected.Version || versions[0].Deleted != (key == "deleted") ||
			!versions[0].Deleted && string(versions[0].Value) != value {
			t.Errorf("Versions(%q) = %+v, expected the one version %v", key, versions, expected)
		}
	}
	for _, selection := range []dagkv.ScanOptions{{}, {Prefix: "?#%+ "}, {StartAfter: "..", Limit: 1}} {
		actual, expected := formatRecords(t, server.Client.Scan(ctx, selection)), formatRecords(t, server.Node.Scan(ctx, selection))
		if len(actual) == 0 || !reflect.DeepEqual(actual, expected) {
			t.Errorf("Scan(%+v) = %q, expected %q", selection, actual, expected)
		}
	}
	status, err := server.Client.Status(ctx)
	if err != nil || status.HeadsDigest != server.Node.Status().HeadsDigest {
		t.Errorf("Status() = %+v, %v", status, err)
	}
}

func TestWriteResultHasPositionAndVersions(t *testing.T) {
	server, ctx := httpapitest.StartServer(t, httpapitest.Config{}), httpapitest.NewContext(t)
	for _, operations := range [][]dagkv.Operation{{{Key: "a"}}, {{Key: "b"}, {Key: "a"}}} {
		// The second result arrives in the error of its wait.
		for _, options := range [][]client.Option{nil, {client.WithRelayWait(), client.WithTimeout(0)}} {
			result, err := server.Client.Apply(ctx, operations, options...)
			if errors.Is(err, context.DeadlineExceeded) != (options != nil) || len(result.Versions.Split()) != len(operations) {
				t.Fatalf("Apply = %+v, %v, expected %d versions", result, err, len(operations))
			}
			requireNoError(t, server.Node.WaitForPosition(ctx, result.Position))
			for i, version := range result.Versions.Split() {
				if record, err := server.Client.Get(ctx, operations[i].Key, client.WithAfterPosition(result.Position)); err != nil || record.Version != version {
					t.Errorf("Get(%q) = %+v, %v, expected version %s", operations[i].Key, record, err, version)
				}
			}
		}
	}
}

func TestErrorsMatchSentinels(t *testing.T) {
	server, ctx := httpapitest.StartServer(t, httpapitest.Config{Role: identity.RoleTablet}), httpapitest.NewContext(t)
	saved, err := server.Client.Put(ctx, "a", []byte("1"), client.WithRelayWait(), client.WithTimeout(time.Millisecond))
	expectError(t, err, context.DeadlineExceeded)
	_, err = server.Client.Apply(ctx, []dagkv.Operation{{Key: "a", IfAbsent: true}})
	expectError(t, err, dagkv.ErrConditionFailed)
	_, err = server.Client.Apply(ctx, []dagkv.Operation{{Key: "a", Delete: true, IfVersion: saved.Version}})
	requireNoError(t, err)
	_, err = server.Client.Apply(ctx, []dagkv.Operation{{Key: "b"}, {Key: "\xff"}})
	expectError(t, err, dagkv.ErrInvalid)
	_, err = server.Client.Put(ctx, "a", make([]byte, dagkv.MaxValueBytes+1))
	expectError(t, err, dagkv.ErrTooLarge)
	_, err = client.New(server.Address, "incorrect").Get(ctx, "a")
	expectError(t, err, client.ErrUnauthorized)
	_, err = client.NewFromDirectory(t.TempDir())
	expectError(t, err, fs.ErrNotExist)

	savedCount, err := server.Client.Import(ctx, strings.NewReader(`{"key":"a","value":"1"}`+"\n\n{\n"+strings.Repeat("\n", 8<<20)), 0)
	if failure, ok := errors.AsType[*client.Error](err); !ok || failure.Line != 3 || failure.StatusCode != http.StatusBadRequest || savedCount != 1 {
		t.Errorf("Import() = %d, %#v; expected 1 and an error at line 3", savedCount, err)
	}
}

func TestForeignResponseIsNotAnAbsentKey(t *testing.T) {
	server := httptest.NewServer(http.NotFoundHandler())
	defer server.Close()
	if _, err := client.New(server.URL, "token").Get(t.Context(), "a"); err == nil || errors.Is(err, dagkv.ErrNotFound) {
		t.Errorf("got error %v, expected one that is not ErrNotFound", err)
	}
}

func TestWebPageIsNotData(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, _ *http.Request) { fmt.Fprint(writer, "<html>Sign in</html>") }))
	defer server.Close()
	node := client.New(server.URL, "token")
	if record, err := node.Get(t.Context(), "a"); err == nil {
		t.Errorf("Get returned %q, expected an error", record.Value)
	}
	var archive bytes.Buffer
	if err := node.Backup(t.Context(), &archive); err == nil {
		t.Errorf("Backup wrote %q, expected an error", &archive)
	}
}

func TestWatchEndsWithAnError(t *testing.T) {
	server, ctx := httpapitest.StartServer(t, httpapitest.Config{}), httpapitest.NewContext(t)
	events, err := server.Client.Watch(ctx, dagkv.WatchOptions{})
	requireNoError(t, err)
	value := bytes.Repeat([]byte{1}, dagkv.MaxValueBytes)
	written, err := server.Client.Put(ctx, "a", value)
	requireNoError(t, err)
	next, stop := iter.Pull2(events)
	defer stop()
	if event, err, _ := next(); err != nil || event.Version != written.Version || !bytes.Equal(event.Value, value) || event.Cursor == "" {
		t.Fatalf("got version %q, cursor %q and error %v; expected version %q", event.Version, event.Cursor, err, written.Version)
	}
	server.Stop()
	_, err, _ = next()
	expectError(t, err, dagkv.ErrClosed)
}
