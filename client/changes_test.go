package client_test

import (
	"bytes"
	"fmt"
	"iter"
	"reflect"
	"testing"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/httpapi/httpapitest"
	"github.com/norvane/dagkv/internal/testkit/conflicttest"
)

func collectAll[Element any](t *testing.T, elements iter.Seq2[Element, error]) (collected []Element) {
	t.Helper()
	for element, err := range elements {
		requireNoError(t, err)
		collected = append(collected, element)
	}
	return collected
}

func requireSameElements[Element any](t *testing.T, actual, expected iter.Seq2[Element, error]) []Element {
	t.Helper()
	elements := collectAll(t, actual)
	if len(elements) == 0 || !reflect.DeepEqual(elements, collectAll(t, expected)) {
		t.Fatalf("the client's %d elements are not those of the node", len(elements))
	}
	return elements
}

func TestChangesHistoryAndRevertAgreeWithTheNode(t *testing.T) {
	server, ctx := httpapitest.StartServer(t, httpapitest.Config{}), httpapitest.NewContext(t)
	operations := []dagkv.Operation{{Key: "a/b"}, {Key: "text", Value: bytes.Repeat([]byte("\"ä\n"), 100_000)}, {Key: "binary", Value: []byte{0xff}}, {Key: "gone", Delete: true}}
	for i := range 2000 {
		operations = append(operations, dagkv.Operation{Key: fmt.Sprint("key/", i), Value: []byte("1")})
	}
	for range 2 {
		_, err := server.Node.Apply(ctx, operations)
		requireNoError(t, err)
	}
	// A cursor with this many heads does not fit the request headers.
	conflicttest.ImportVersions(t, server.Node, "hot", 1000, make([][]byte, 1000)...)
	var selection dagkv.ChangeOptions
	for range 2 {
		feed, err := server.Node.Changes(ctx, selection)
		requireNoError(t, err)
		changes := requireSameElements(t, server.Client.Changes(ctx, selection), feed)
		selection.Since = changes[len(changes)-1].Cursor
	}
	if len(selection.Since) < 16<<10 {
		t.Fatalf("the cursor has only %d bytes", len(selection.Since))
	}
	for _, key := range []string{"a/b", "text", "binary", "gone", "hot"} {
		requireSameElements(t, server.Client.History(ctx, key, dagkv.VersionOptions{}), server.Node.History(ctx, key, dagkv.VersionOptions{}))
	}
	revert := dagkv.RevertOptions{Author: "relay", Since: time.Unix(1, 0), DryRun: true}
	requireSameElements(t, server.Client.Revert(ctx, revert), server.Node.Revert(ctx, revert))
}
