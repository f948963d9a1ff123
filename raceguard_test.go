package dagkv_test

import (
	"bytes"
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/remotecall"
	"github.com/norvane/dagkv/internal/testkit/conflicttest"
)

// newRemoteContext returns the context of an HTTP write without a ticket that arrives at node now.
func newRemoteContext(t *testing.T, node *dagkv.Node) context.Context {
	t.Helper()
	return remotecall.WithStart(t.Context(), remotecall.Start{Ticket: node.IssueTicket(), HasGracePeriod: true, GracePeriod: remotecall.DefaultGracePeriod})
}

// delayingContext runs delay in each check, which stands for a wait of the write. It is never canceled.
type delayingContext struct {
	context.Context
	delay func()
}

func (c delayingContext) Err() error {
	c.delay()
	return nil
}

func TestDelayedRemoteWriteDoesNotSupersedeNewerVersion(t *testing.T) {
	fleet := newTestFleet(t)
	node := fleet.openReady("relay", identity.RoleRelay)
	peer := fleet.openReady("peer", identity.RoleRelay, node)
	ctx := makeOvertakenContext(t, node, peer, dagkv.Operation{Key: "a", Value: []byte("newer")})
	if _, err := node.Put(ctx, "a", []byte("abandoned")); !errors.Is(err, dagkv.ErrBusy) {
		t.Errorf("Put returned %v, expected ErrBusy", err)
	}
	if records := scanAll(t, node, dagkv.ScanOptions{}); len(records) != 1 || string(records[0].Value) != "newer" {
		t.Errorf("the node has %v, expected only the newer value", records)
	}
	_, err := node.Put(newRemoteContext(t, node), "a", []byte("repeated"))
	requireNoError(t, err)
}

func TestDelayedRemotePatchDoesNotReplaceNewerData(t *testing.T) {
	for name, test := range map[string]struct {
		newer            dagkv.Operation
		expectedError    error
		expectedDocument string
	}{
		"same member":  {dagkv.Operation{Key: "a", Patch: []byte(`{"status":"newer"}`)}, dagkv.ErrBusy, `{"status":"newer"}`},
		"put":          {dagkv.Operation{Key: "a", Value: []byte(`{"status":"newer"}`)}, dagkv.ErrBusy, `{"status":"newer"}`},
		"delete":       {dagkv.Operation{Key: "a", Delete: true}, dagkv.ErrBusy, ""},
		"other member": {dagkv.Operation{Key: "a", Patch: []byte(`{"note":"newer"}`)}, nil, `{"status":"delayed","note":"newer"}`},
	} {
		t.Run(name, func(t *testing.T) {
			fleet := newTestFleet(t)
			node := fleet.openReady("relay", identity.RoleRelay)
			peer := fleet.openReady("peer", identity.RoleRelay, node)
			putValue(t, node, "a", `{"status":"open"}`)
			waitForConvergence(t, node, peer)
			ctx := makeOvertakenContext(t, node, peer, test.newer)
			if _, err := node.Apply(ctx, []dagkv.Operation{{Key: "a", Patch: []byte(`{"status":"delayed"}`)}}); !errors.Is(err, test.expectedError) {
				t.Errorf("Apply returned %v, expected %v", err, test.expectedError)
			}
			if document, err := node.GetDocument(t.Context(), "a"); string(document.Value) != test.expectedDocument {
				t.Errorf("GetDocument returned %s and %v, expected %q", document.Value, err, test.expectedDocument)
			}
		})
	}
}

func TestDelayedRemoteWriteIfPresentDoesNotSupersedeNewerVersion(t *testing.T) {
	fleet := newTestFleet(t)
	node := fleet.openReady("relay", identity.RoleRelay)
	peer := fleet.openReady("peer", identity.RoleRelay, node)
	ctx := makeOvertakenContext(t, node, peer, dagkv.Operation{Key: "a", Value: []byte("newer")})
	if _, err := node.Apply(ctx, []dagkv.Operation{{Key: "a", Value: []byte("abandoned"), IfPresent: true}}); !errors.Is(err, dagkv.ErrBusy) {
		t.Errorf("Apply returned %v, expected ErrBusy", err)
	}
	requireValue(t, node, "a", "newer")
}

func TestDelayedRemotePatchDoesNotSupersedeANewerConflict(t *testing.T) {
	node := newTestFleet(t).openReady("relay", identity.RoleRelay)
	conflicttest.ImportVersions(t, node, "a", uint64(time.Now().Add(time.Hour).UnixMilli()), []byte(`{"status":"open","_dagkv":{"origin":1}}`))
	ctx := delayingContext{newRemoteContext(t, node), sync.OnceFunc(func() {
		time.Sleep(time.Second) // This is the grace period of a write.
		conflicttest.ImportVersions(t, node, "a", uint64(time.Now().UnixMilli()), []byte(`{"status":"newer"}`))
	})}
	if _, err := node.Apply(ctx, []dagkv.Operation{{Key: "a", Patch: []byte(`{"note":"delayed"}`)}}); err != nil {
		t.Fatal(err)
	}
	if document := expectDocument(t, node, "a", `{"status":"open","note":"delayed"}`, 2, 1); string(document.Conflicts[0].Value) != `{"status":"newer"}` {
		t.Errorf("the conflicts are %+v, expected the newer put", document.Conflicts)
	}
}

// doneContext runs onDone when a call starts to wait.
type doneContext struct {
	context.Context
	onDone func()
}

func (c doneContext) Done() <-chan struct{} {
	c.onDone()
	return c.Context.Done()
}

func TestQueuedPatchKeepsTheTimeOfItsStart(t *testing.T) {
	node := newTestFleet(t).openReady("relay", identity.RoleRelay)
	patch := dagkv.Operation{Key: "a", Patch: []byte(`{"status":"open"}`)}
	var queueTime time.Time
	isQueued, result := make(chan struct{}), make(chan error, 1)
	queuedContext := doneContext{t.Context(), sync.OnceFunc(func() {
		queueTime = time.Now()
		close(isQueued)
	})}
	_, err := node.Apply(delayingContext{t.Context(), sync.OnceFunc(func() {
		go func() {
			_, err := node.Apply(queuedContext, []dagkv.Operation{patch, {Key: "b", Value: []byte("queued")}})
			result <- err
		}()
		<-isQueued
		waitUntil(t, "the clock has advanced", func() bool { return time.Since(queueTime) > 10*time.Millisecond })
	})}, []dagkv.Operation{patch})
	requireNoError(t, errors.Join(err, <-result))
	versions, err := node.Versions(t.Context(), "b")
	if requireNoError(t, err); versions[0].Time.After(queueTime.Add(time.Millisecond)) {
		t.Errorf("the batch has the time %v, although it was queued at %v", versions[0].Time, queueTime)
	}
}

// makeOvertakenContext delays a remote write on node past its grace period, until node has merged newer from peer.
func makeOvertakenContext(t *testing.T, node, peer *dagkv.Node, newer dagkv.Operation) context.Context {
	t.Helper()
	return delayingContext{newRemoteContext(t, node), sync.OnceFunc(func() {
		time.Sleep(time.Second) // This is the grace period of a write.
		_, err := peer.Apply(t.Context(), []dagkv.Operation{newer})
		requireNoError(t, err)
		waitForConvergence(t, node, peer)
	})}
}

func TestDelayedRemotePatchDoesNotReplaceAPutThatKeptItsStamps(t *testing.T) {
	type writeFunc func(*testing.T, *dagkv.Node)
	patchNote := func(t *testing.T, node *dagkv.Node) { patchDocument(t, node, "a", `{"note":"newer"}`, nil) }
	makeStatusPut := func(status string) writeFunc {
		return func(t *testing.T, node *dagkv.Node) {
			record, err := node.GetRaw(t.Context(), "a")
			requireNoError(t, err)
			putValue(t, node, "a", string(bytes.Replace(record.Value, []byte("open"), []byte(status), 1)))
		}
	}
	importExport := func(t *testing.T, node *dagkv.Node) {
		exported := dagkv.Operation{Key: "a", Value: []byte(`{"status":"newer","added":1,"_dagkv":{"origin":0,"times":{"added":1000}}}`), Overwrite: true}
		_, err := node.Import(t.Context(), yieldOperations([]dagkv.Operation{exported}, nil), 1)
		requireNoError(t, err)
	}
	copyDraft := func(t *testing.T, node *dagkv.Node) {
		patchDocument(t, node, "draft", `{"note":"newer"}`, nil)
		record, err := node.GetRaw(t.Context(), "draft")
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
		"put":                      {[]writeFunc{makeStatusPut("newer")}, dagkv.ErrBusy, `{"status":"newer"}`},
		"put of the same value":    {[]writeFunc{makeStatusPut("open")}, dagkv.ErrBusy, `{"status":"open"}`},
		"import":                   {[]writeFunc{importExport}, dagkv.ErrBusy, `{"status":"newer","added":1}`},
		"put of a patched draft":   {[]writeFunc{copyDraft}, dagkv.ErrBusy, `{"note":"newer"}`},
		"put of a future stamp":    {[]writeFunc{putFutureStamp}, dagkv.ErrBusy, `{"status":"newer","added":1}`},
		"put before a patch":       {[]writeFunc{makeStatusPut("newer"), patchNote}, dagkv.ErrBusy, `{"status":"newer","note":"newer"}`},
		"put after a patch":        {[]writeFunc{patchNote, makeStatusPut("newer")}, dagkv.ErrBusy, `{"status":"newer","note":"newer"}`},
		"put identical to a patch": {[]writeFunc{patchNote, makeStatusPut("open")}, dagkv.ErrBusy, `{"status":"open","note":"newer"}`},
		"patches of other member":  {[]writeFunc{patchNote, patchNote}, nil, `{"status":"delayed","note":"newer"}`},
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
		record, err := peer.GetRaw(t.Context(), "a")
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
