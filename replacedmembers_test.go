package dagkv_test

import (
	"testing"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/testkit/conflicttest"
)

func TestRetentionAgeReportsTheReplacedMembersOfConcurrentPatches(t *testing.T) {
	fleet := newTestFleet(t)
	node := fleet.openReady("relay", identity.RoleRelay)
	const firstMillis = 1000
	conflicttest.ImportVersions(t, node, "order", firstMillis, []byte("a put that has lost"),
		[]byte(`{"status":"open","_dagkv":{"base":[1,1],"writers":[["AAAAAAAB",100]],"dots":{"phone":[0,100]}}}`),
		[]byte(`{"phone":"555","status":"done","_dagkv":{"base":[1,1],"writers":[["AAAAAAAC",200]],"dots":{"status":[0,200]}}}`))
	expectDocument(t, node, "order", `{"status":"done"}`, 3, 1)
	requireNoError(t, node.Close())

	fleet.configure = func(options *dagkv.Options) { options.RetentionAge = time.Second }
	node = fleet.openReady("relay", identity.RoleRelay)
	waitUntil(t, "the erasure is overdue", func() bool { return node.Status().ErasureOverdue })
	expectDocument(t, node, "order", `{"status":"done"}`, 3, 1)

	_, err := node.Apply(t.Context(), []dagkv.Operation{{Key: "order", Patch: []byte(`{}`)}})
	requireNoError(t, err)
	expectDocument(t, node, "order", `{"status":"done"}`, 2, 1)
	// A peer must confirm the patch before the node erases what it supersedes.
	fleet.openReady("tablet", identity.RoleTablet, node)
	waitUntil(t, "the erasure is not overdue", func() bool { return !node.Status().ErasureOverdue })
}
