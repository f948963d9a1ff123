package dagkv_test

import (
	"sync/atomic"
	"testing"

	"github.com/norvane/dagkv"
	"github.com/norvane/dagkv/internal/identity"
)

func TestHistoryTakesNoWatchSlot(t *testing.T) {
	relay := newTestFleet(t).openReady("relay", identity.RoleRelay)
	putValue(t, relay, "order", "open")
	defer relay.AcquireWatchSlots()()
	var hasVersion atomic.Bool
	go func() {
		for _, err := range relay.History(t.Context(), "order", dagkv.VersionOptions{}) {
			hasVersion.Store(err == nil)
		}
	}()
	waitUntil(t, "the history has yielded a version", hasVersion.Load)
}
