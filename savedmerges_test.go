package dagkv_test

import (
	"testing"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/testkit/conflicttest"
)

func TestRetentionAgeSupersedesConcurrentPatchesByTheirMerge(t *testing.T) {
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
	waitUntil(t, "the merge is saved", func() bool { return len(listLiveVersions(t, node, "order")) == 2 })
	expectDocument(t, node, "order", `{"status":"done"}`, 2, 1)
	if actual := listLiveVersions(t, node, "order")[0].Time.UnixMilli(); actual != firstMillis+3 {
		t.Errorf("the merge has the time %d, expected %d, which is 1 ms after the winner", actual, firstMillis+3)
	}
}
