package download

import (
	"testing"
	"time"
)

func TestSlowSenderIsLeftForARelayBehindItsTarget(t *testing.T) {
	slow := &testPeer{name: "slow", isRelay: true, bytesPerSecond: 20_000}
	fast := &testPeer{name: "fast", isRelay: true, bytesPerSecond: 1e7, comparison: TargetNear}
	now := time.Unix(1000, 0)
	client := NewClient(now, resumingHost{testHost{slow, fast}}, false)
	client.Request(now, slow.name, PurposeCatchUp)
	for second := range 60 {
		now = now.Add(time.Second)
		slow.hasFailed, fast.hasFailed = false, second == 30
		client.Update(now)
		if sender, hasSender := client.GetSender().(*testPeer); hasSender {
			if second > 15 && sender != fast {
				t.Fatalf("the sender after %d s is %s, expected fast", second, sender.name)
			}
			client.RecordBytes(now, sender, sender.bytesPerSecond)
		}
		client.ReviewSender(now)
	}
	if client.GetSender() != Peer(fast) {
		t.Errorf("the last sender is %v, expected fast", client.GetSender())
	}
}

func TestRelayFarBehindTheTargetGetsNoTrial(t *testing.T) {
	holder := &testPeer{name: "holder", isRelay: true, bytesPerSecond: 250_000}
	stale := &testPeer{name: "stale", isRelay: true, bytesPerSecond: 250_000, comparison: TargetMissing}
	now := time.Unix(1000, 0)
	client := NewClient(now, resumingHost{testHost{holder, stale}}, false)
	client.Request(now, holder.name, PurposeCatchUp)
	for second := range 60 {
		now, holder.hasFailed = now.Add(time.Second), false
		if client.Update(now); client.GetSender() != Peer(holder) {
			t.Fatalf("the sender after %d s is %v, expected holder", second, client.GetSender())
		}
		client.RecordBytes(now, holder, holder.bytesPerSecond)
		client.ReviewSender(now)
	}
}
