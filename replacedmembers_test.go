package dagkv_test

import (
	"errors"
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

// No peer confirms the patch, so the node cannot erase the versions that it supersedes.
func TestReplacedMemberIsOverdueUntilItIsErased(t *testing.T) {
	fleet := newTestFleet(t)
	fleet.configure = func(options *dagkv.Options) { options.RetentionAge = time.Second }
	node := fleet.openReady("relay", identity.RoleRelay)
	const firstMillis = 1 << 44 // The clocks of the authors are centuries ahead.
	conflicttest.ImportVersions(t, node, "order", firstMillis,
		[]byte(`{"status":"open","_dagkv":{"base":[1,1],"writers":[["AAAAAAAB",100]],"dots":{"phone":[0,100]}}}`),
		[]byte(`{"phone":"555","status":"done","_dagkv":{"base":[1,1],"writers":[["AAAAAAAC",200]],"dots":{"status":[0,200]}}}`))
	waitUntil(t, "the erasure is overdue", func() bool { return node.Status().ErasureOverdue })

	_, err := node.Apply(t.Context(), []dagkv.Operation{{Key: "order", Patch: []byte(`{}`)}})
	requireNoError(t, errors.Join(err, node.Close()))
	node = fleet.openReady("relay", identity.RoleRelay)
	waitUntil(t, "the erasure is overdue after the patch and a restart", func() bool { return node.Status().ErasureOverdue })

	fleet.openReady("tablet", identity.RoleTablet, node)
	waitUntil(t, "the erasure is not overdue", func() bool { return !node.Status().ErasureOverdue })
}
