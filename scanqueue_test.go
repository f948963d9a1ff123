package dagkv_test

import (
	"testing"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
)

// An index query reads each key that has changed since its view, so the view must not age in the queue.
func TestQueuedScanOpensItsViewAfterTheWait(t *testing.T) {
	node := newTestFleet(t).openReady("relay", identity.RoleRelay)
	hasWaiter, release := node.AcquireScanMemory(128 << 10)
	go func() {
		defer release()
		<-hasWaiter
		if _, err := node.Put(t.Context(), "orders/1", []byte("{}")); err != nil {
			t.Error(err)
		}
	}()
	recordCount := 0
	for _, err := range node.Scan(t.Context(), dagkv.ScanOptions{Prefix: "orders/"}) {
		requireNoError(t, err)
		recordCount++
	}
	if recordCount != 1 {
		t.Errorf("the scan has %d records, expected the one that was written while it waited", recordCount)
	}
}
