package budget_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/norvane/dagkv/internal/budget"
)

var config = budget.Config{Capacity: 4, StallTimeout: time.Second, MinBytesPerSecond: 1000}

type holder struct {
	budget.Client
	lease   *budget.Lease
	revoked chan struct{}
}

// holdLease takes size of pool for a client that transfers bytesPerSecond, and releases it once it is revoked.
func holdLease(t *testing.T, pool *budget.Pool, size int64, blockedCount int32, bytesPerSecond int64) *holder {
	t.Helper()
	h := &holder{revoked: make(chan struct{})}
	h.Revoke = func() { close(h.revoked) }
	h.BlockedCount.Store(blockedCount)
	if h.lease = pool.TryAcquire(size, &h.Client); h.lease == nil {
		t.Fatalf("size %d is not available", size)
	}
	go func() {
		defer h.lease.Release()
		for {
			select {
			case <-time.After(250 * time.Millisecond):
				h.ProgressBytes.Add(bytesPerSecond / 4)
			case <-h.revoked:
				return
			case <-t.Context().Done():
				return
			}
		}
	}()
	return h
}

func (h *holder) isRevoked() bool {
	select {
	case <-h.revoked:
		return true
	default:
		return false
	}
}

func TestOnlyStalledClientsAreRevokedAndOnlyForAWaiter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool := budget.NewPool(config)
		stalled, trickling := holdLease(t, pool, 1, 1, 0), holdLease(t, pool, 1, 1, 400)
		fast, waitingForNode := holdLease(t, pool, 1, 1, 2000), holdLease(t, pool, 1, 0, 0)
		time.Sleep(time.Hour)
		if stalled.isRevoked() {
			t.Fatal("a lease was revoked without a waiter")
		}
		for _, expected := range []*holder{stalled, trickling} {
			if expected.isRevoked() {
				t.Fatal("more leases were revoked than the waiter needed")
			}
			if _, err := pool.Acquire(t.Context(), 1, &budget.Client{}); err != nil || !expected.isRevoked() {
				t.Fatalf("Acquire returned %v; the slowest client is revoked: %t", err, expected.isRevoked())
			}
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		if _, err := pool.Acquire(ctx, 1, &budget.Client{}); !errors.Is(err, context.DeadlineExceeded) || fast.isRevoked() || waitingForNode.isRevoked() {
			t.Fatalf("Acquire returned %v; revoked: fast client %t, unblocked client %t", err, fast.isRevoked(), waitingForNode.isRevoked())
		}
	})
}

func TestResizeAndReleaseKeepTheCapacity(t *testing.T) {
	pool, client := budget.NewPool(config), &budget.Client{}
	first := pool.TryAcquire(100, client)
	if first == nil || pool.TryAcquire(1, client) != nil {
		t.Fatal("a request above the capacity must take exactly the capacity")
	}
	if !first.Resize(1) || pool.TryAcquire(2, client) == nil || !first.Resize(2) || first.Resize(3) {
		t.Fatal("Resize must succeed exactly within the free capacity")
	}
	first.Release()
	first.Release()
	if pool.TryAcquire(3, client) != nil || pool.TryAcquire(2, client) == nil {
		t.Fatal("Release must return the lease's size once")
	}
}
