package dagkv_test

import (
	"testing"
	"time"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
	"github.com/norvane/dagkv/internal/testkit/conflicttest"
)

func TestDelayedPatchLineKeepsALaterLeafOfASlowClock(t *testing.T) {
	node := newTestFleet(t).openReady("relay", identity.RoleRelay)
	slowMillis, value := uint64(time.Now().Add(-time.Hour).UnixMilli()), []byte(`{"status":"later","due":1}`)
	conflicttest.ImportVersions(t, node, "before", slowMillis, value)
	ctx := newTicketContext(t, node, true)
	conflicttest.ImportVersions(t, node, "after", slowMillis, value)
	for key, conflictCount := range map[string]int{"before": 0, "after": 1} {
		requireNoError(t, importRows(ctx, node, dagkv.Operation{Key: key, Patch: []byte(`{"status":"abandoned","due":1,"note":"new"}`)}))
		expectDocument(t, node, key, `{"status":"abandoned","due":1,"note":"new"}`, 1, conflictCount)
	}
}
