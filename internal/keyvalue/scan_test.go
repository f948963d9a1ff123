package keyvalue

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/norvane/dagkv/internal/budget"
	"github.com/norvane/dagkv/internal/store"
)

// A pool revokes a lease only once, and the eviction of a group without members frees nothing.
func TestScanGroupIsRevokedOnlyOnceItHasAMember(t *testing.T) {
	replica, err := store.Open(store.Options{Directory: t.TempDir()})
	if err != nil {
		t.Fatal(err)
	}
	defer replica.Close()
	scanner, err := replica.NewScanner(nil, nil)
	if err != nil {
		t.Fatal(err)
	}
	defer scanner.Close()
	synctest.Test(t, func(t *testing.T) {
		pool, groups := budget.NewPool(budget.Config{Capacity: 1, StallTimeout: time.Second}), NewScanGroups()
		spare, revoked := groups.newScanGroup(), make(chan struct{}, 1)
		spare.client.Revoke = func() { revoked <- struct{}{} }
		spare.lease = pool.TryAcquire(1, &spare.client)
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		go func() { _, _ = pool.Acquire(ctx, 1, new(budget.Client)) }()
		if time.Sleep(time.Minute); len(revoked) > 0 {
			t.Error("the lease was revoked while its scan waited for other memory")
		}
		groups.joinScanGroup(&openScan{scanner: scanner}, spare)
		if time.Sleep(time.Minute); len(revoked) == 0 {
			t.Error("the lease of a stalled scan was not revoked")
		}
	})
}
