package dagkv_test

import (
	"bytes"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
)

func TestDelayedRemotePatchDoesNotReplaceAPutThatKeptItsStamps(t *testing.T) {
	type writeFunc func(*testing.T, *dagkv.Node)
	patchNote := func(t *testing.T, node *dagkv.Node) { patchDocument(t, node, "a", `{"note":"newer"}`, nil) }
	makeStatusPut := func(status string) writeFunc {
		return func(t *testing.T, node *dagkv.Node) {
			record, err := node.Get(t.Context(), "a")
			requireNoError(t, err)
			putValue(t, node, "a", string(bytes.Replace(record.Value, []byte("open"), []byte(status), 1)))
		}
	}
	importExport := func(t *testing.T, node *dagkv.Node) {
		exported := dagkv.Operation{Key: "a", Value: []byte(`{"status":"newer","added":1,"_dagkv":{"origin":0,"times":{"added":1000}}}`)}
		_, err := node.Import(t.Context(), yieldOperations([]dagkv.Operation{exported}, nil), 1)
		requireNoError(t, err)
	}
	copyDraft := func(t *testing.T, node *dagkv.Node) {
		patchDocument(t, node, "draft", `{"note":"newer"}`, nil)
		record, err := node.Get(t.Context(), "draft")
		requireNoError(t, err)
		putValue(t, node, "a", string(record.Value))
	}
	putFutureStamp := func(t *testing.T, node *dagkv.Node) {
		putValue(t, node, "a", `{"status":"newer","added":1,"_dagkv":{"origin":0,"times":{"added":9000000000000}}}`)
	}
	for name, test := range map[string]struct {
		newerWrites      []writeFunc
		expectedError    error
		expectedDocument string
	}{
		"put":                     {[]writeFunc{makeStatusPut("newer")}, dagkv.ErrBusy, `{"status":"newer"}`},
		"put of the same value":   {[]writeFunc{makeStatusPut("open")}, dagkv.ErrBusy, `{"status":"open"}`},
		"import":                  {[]writeFunc{importExport}, dagkv.ErrBusy, `{"status":"newer","added":1}`},
		"put of a patched draft":  {[]writeFunc{copyDraft}, dagkv.ErrBusy, `{"note":"newer"}`},
		"put of a future stamp":   {[]writeFunc{putFutureStamp}, dagkv.ErrBusy, `{"status":"newer","added":1}`},
		"put before a patch":      {[]writeFunc{makeStatusPut("newer"), patchNote}, dagkv.ErrBusy, `{"status":"newer","note":"newer"}`},
		"put after a patch":       {[]writeFunc{patchNote, makeStatusPut("newer")}, dagkv.ErrBusy, `{"status":"newer","note":"newer"}`},
		"patches of other member": {[]writeFunc{patchNote, patchNote}, nil, `{"status":"delayed","note":"newer"}`},
	} {
		for suffix, isPruned := range map[string]bool{"": false, ", pruned": true} {
			t.Run(name+suffix, func(t *testing.T) {
				fleet := newTestFleet(t)
				node := fleet.openReady("relay", identity.RoleRelay)
				peer := fleet.openReady("peer", identity.RoleRelay, node)
				patchDocument(t, peer, "a", `{"status":"open"}`, nil)
				if waitForConvergence(t, node, peer); isPruned {
					requireNoError(t, node.PruneLog())
				}
				ctx := delayingContext{newRemoteContext(t, node), sync.OnceFunc(func() {
					time.Sleep(time.Second) // This is the grace period of a write.
					for _, writeNewer := range test.newerWrites {
						writeNewer(t, peer)
					}
					waitForConvergence(t, node, peer)
				})}
				if _, err := node.Apply(ctx, []dagkv.Operation{{Key: "a", Patch: []byte(`{"status":"delayed"}`)}}); !errors.Is(err, test.expectedError) {
					t.Errorf("Apply returned %v, expected %v", err, test.expectedError)
				}
				expectDocument(t, node, "a", test.expectedDocument, 1, 0)
			})
		}
	}
}

func TestDelayedRemotePatchFindsAPutBehindAnEarlierPatch(t *testing.T) {
	fleet := newTestFleet(t)
	node := fleet.openReady("relay", identity.RoleRelay)
	peer := fleet.openReady("peer", identity.RoleRelay, node)
	patchDocument(t, peer, "a", `{"status":"open"}`, nil)
	waitForConvergence(t, node, peer)
	earlierContext := delayingContext{t.Context(), sync.OnceFunc(func() {
		time.Sleep(time.Second) // This is the grace period of a write.
		record, err := peer.Get(t.Context(), "a")
		requireNoError(t, err)
		putValue(t, peer, "a", string(bytes.Replace(record.Value, []byte("open"), []byte("newer"), 1)))
	})}
	ctx := delayingContext{newRemoteContext(t, node), sync.OnceFunc(func() {
		_, err := peer.Apply(earlierContext, []dagkv.Operation{{Key: "a", Patch: []byte(`{"note":"earlier"}`)}})
		requireNoError(t, err)
		waitForConvergence(t, node, peer)
	})}
	if _, err := node.Apply(ctx, []dagkv.Operation{{Key: "a", Patch: []byte(`{"status":"delayed"}`)}}); !errors.Is(err, dagkv.ErrBusy) {
		t.Errorf("Apply returned %v, expected %v", err, dagkv.ErrBusy)
	}
	expectDocument(t, node, "a", `{"status":"newer","note":"earlier"}`, 1, 0)
}
