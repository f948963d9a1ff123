package download

import (
	"slices"
	"testing"
	"time"
)

const targetBlockCount = 20_000

func TestEstimateMissingBytes(t *testing.T) {
	progress := Progress{LocalBlockCount: 10_000, TargetBlockCount: targetBlockCount, SavedBytes: 1e5, Fraction: 0.1, TailBytes: []uint64{5, 10, 1010}}
	for missingCount, expected := range map[uint64]float64{0: 0, 1: 5, 2: 10, 3: 510, 5000: 5e5, 15_000: 1e6} {
		if byteCount := progress.estimateMissingBytes(targetBlockCount - missingCount); byteCount < expected-1 || byteCount > expected+1 {
			t.Errorf("estimateMissingBytes = %.0f for %d blocks, expected %.0f", byteCount, missingCount, expected)
		}
	}
}

// progressHost has saved 1 MB of its download, and each of the target's newest blocks has blockBytes.
type progressHost struct {
	resumingHost
	fraction   float64
	blockBytes uint64
}

func (h progressHost) GetProgress() Progress {
	progress := Progress{TargetBlockCount: targetBlockCount, SavedBytes: 1e6, Fraction: h.fraction}
	for index := range 15 {
		progress.TailBytes = append(progress.TailBytes, h.blockBytes<<index)
	}
	return progress
}

func TestSequenceOfSenders(t *testing.T) {
	for name, test := range map[string]struct {
		missingCount, blockBytes, bytesPerSecond uint64
		fraction                                 float64
		expected                                 []string
	}{
		"a late download moves to a fast relay":       {0, 100, 1e7, 0.1, []string{"holder", "other"}},
		"it returns from a slow one":                  {0, 100, 1e4, 0.1, []string{"holder", "other", "holder"}},
		"a download that ends in time stays":          {0, 100, 1e7, 0.5, []string{"holder"}},
		"the other relay may lack many small blocks":  {8000, 100, 1e7, 0.1, []string{"holder", "other"}},
		"but not a few that may rewrite the keys":     {250, 32 << 10, 1e7, 0.1, []string{"holder"}},
		"an advanced download allows it to lack less": {2000, 1000, 1e7, 0.2, []string{"holder"}},
	} {
		t.Run(name, func(t *testing.T) {
			holder := &testPeer{name: "holder", isRelay: true, bytesPerSecond: 1e5}
			other := &testPeer{name: "other", isRelay: true, bytesPerSecond: test.bytesPerSecond, missingCount: test.missingCount}
			now := time.Unix(1000, 0)
			client := NewClient(now, progressHost{resumingHost{testHost{holder, other}}, test.fraction, test.blockBytes}, false)
			client.Request(now, holder.name, PurposeCatchUp)
			names := []string{holder.name}
			for range 60 {
				now, holder.hasFailed, other.hasFailed = now.Add(time.Second), false, false
				client.Update(now)
				sender, _ := client.GetSender().(*testPeer)
				if sender == nil || sender.name != names[len(names)-1] {
					t.Fatalf("the sender is %v after the choices %v", sender, names)
				}
				if client.RecordBytes(now, sender, sender.bytesPerSecond); client.ReviewSender(now) {
					names = append(names, client.GetSenderName())
				}
			}
			if !slices.Equal(names, test.expected) {
				t.Errorf("the senders were %v, expected %v", names, test.expected)
			}
		})
	}
}

// The fast relay is cut once, and the slow one has the target.
func TestRelayThatCatchesUpLateReplacesASlowSender(t *testing.T) {
	slow := &testPeer{name: "slow", isRelay: true, bytesPerSecond: 20_000}
	fast := &testPeer{name: "fast", isRelay: true, bytesPerSecond: 1e7, missingCount: 10_000}
	now := time.Unix(1000, 0)
	client := NewClient(now, progressHost{resumingHost{testHost{slow, fast}}, 0.1, 1000}, false)
	client.Request(now, slow.name, PurposeCatchUp)
	for second := range 60 {
		if now, slow.hasFailed, fast.hasFailed = now.Add(time.Second), false, second == 40; second == 25 {
			fast.missingCount = 1
		}
		client.Update(now)
		if sender, hasSender := client.GetSender().(*testPeer); hasSender {
			if (sender == fast) != (second > 25) {
				t.Fatalf("the sender after %d s is %s", second, sender.name)
			}
			client.RecordBytes(now, sender, sender.bytesPerSecond)
		}
		client.ReviewSender(now)
	}
	if client.GetSender() != Peer(fast) {
		t.Errorf("the last sender is %v, expected fast", client.GetSender())
	}
}
