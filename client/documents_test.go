package client_test

import (
	"fmt"
	"reflect"
	"strings"
	"sync"
	"testing"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/httpapi/httpapitest"
)

func TestClientDocumentsAgreeWithTheNode(t *testing.T) {
	server, ctx := httpapitest.StartServer(t, httpapitest.Config{}), httpapitest.NewContext(t)
	_, err := server.Client.Apply(ctx, []dagkv.Operation{
		{Key: "a?/..", Patch: []byte("{\"s\": \"\\u00e9\",\n\"n\": 1.10}"), Ranks: map[string]uint32{"s": 2, "n": 1}},
		{Key: "deleted", Delete: true},
		{Key: "large", Patch: []byte(`{"s":"` + strings.Repeat("é", 100<<10) + `"}`)},
		{Key: "lenient", Value: []byte(`{"a":{"b":1,"b":"\ud83d"}}`)},
	})
	requireNoError(t, err)
	_, err = server.Client.Apply(ctx, []dagkv.Operation{{Key: "a?/..", Patch: []byte(`{"s":1}`)}})
	expectError(t, err, dagkv.ErrConditionFailed)
	var expected, scanned []dagkv.Document
	for _, key := range []string{"a?/..", "deleted", "large", "lenient"} {
		local, localError := server.Node.GetDocument(ctx, key)
		remote, err := server.Client.GetDocument(ctx, key)
		if expectError(t, err, localError); !reflect.DeepEqual(remote, local) {
			t.Errorf("key %s: got %.100s, expected %.100s", key, remote.Value, local.Value)
		}
		if err == nil {
			local.WriterCount = 0 // A scan omits it.
			expected = append(expected, local)
		}
	}
	for document, err := range server.Client.ScanDocuments(ctx, dagkv.ScanOptions{}) {
		requireNoError(t, err)
		scanned = append(scanned, document)
	}
	if len(scanned) != 3 || !reflect.DeepEqual(scanned, expected) {
		t.Errorf("the scan has %d documents, expected the 3 that GetDocument returned", len(scanned))
	}
}

// The node refuses many of these calls for their tickets, and the client repeats them.
func TestParallelAdditionsAllCountAndShareAWriter(t *testing.T) {
	const callerCount, callCount = 8, 20
	server, ctx := httpapitest.StartServer(t, httpapitest.Config{}), httpapitest.NewContext(t)
	var group sync.WaitGroup
	for range callerCount {
		group.Go(func() {
			for range callCount {
				if _, err := server.Client.Apply(ctx, []dagkv.Operation{{Key: "stock", Add: map[string]int64{"/used": 1}}}); err != nil {
					t.Error(err)
				}
			}
		})
	}
	group.Wait()
	document, err := server.Client.GetDocument(ctx, "stock")
	// A call that a busy machine delays by a second starts another writer.
	if expected := fmt.Sprintf(`{"used":%d}`, callerCount*callCount); string(document.Value) != expected || document.WriterCount > callCount {
		t.Errorf("got %s with %d writers, %v, expected %s", document.Value, document.WriterCount, err, expected)
	}
}
