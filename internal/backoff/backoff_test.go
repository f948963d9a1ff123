package backoff_test

import (
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/backoff"
)

func TestDelayDoublesToMaxAndResets(t *testing.T) {
	policy, now := backoff.Policy{Min: time.Second, Max: 5 * time.Second}, time.Unix(1000, 0)
	var b backoff.Backoff
	for _, expected := range []time.Duration{time.Second, 2 * time.Second, 4 * time.Second, 5 * time.Second, 5 * time.Second} {
		if !b.IsDue(now) {
			t.Fatalf("IsDue(%v) = false at the deadline %v", now, b.GetDeadline())
		}
		b.RecordFailure(now, policy)
		if delay := b.GetDeadline().Sub(now); delay != expected || b.IsDue(now.Add(expected-1)) || !b.HasFailed() {
			t.Fatalf("delay = %v, expected %v and no attempt before it", delay, expected)
		}
		now = now.Add(expected)
	}
	b.RecordFailure(now, policy)
	if b.Reset(); !b.IsDue(now) || b.HasFailed() {
		t.Fatal("Reset left a delay")
	}
	if b.RecordFailure(now, policy); b.GetDeadline().Sub(now) != policy.Min {
		t.Fatalf("delay after Reset = %v, expected %v", b.GetDeadline().Sub(now), policy.Min)
	}
}
