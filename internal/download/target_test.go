package download

import (
	"slices"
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

func TestCompareBlockCount(t *testing.T) {
	for _, test := range []struct {
		blockCount uint64
		fraction   float64
		expected   TargetComparison
	}{
		{20_000, 0, TargetReached}, {19_744, 0.99, TargetNear}, {19_743, 0.5, TargetPartial}, {18_000, 0.1, TargetPartial},
		{18_000, 0.5, TargetMissing}, {18_000, 0, TargetMissing}, {17_000, 0.01, TargetMissing}, {1, 0.01, TargetMissing},
	} {
		progress := Progress{LocalBlockCount: 10_000, TargetBlockCount: 20_000, Fraction: test.fraction}
		if comparison := progress.CompareBlockCount(test.blockCount); comparison != test.expected {
			t.Errorf("%+v: CompareBlockCount = %d", test, comparison)
		}
	}
}

// progressHost has received a tenth of its download, with savedBytes.
type progressHost struct {
	resumingHost
	savedBytes int64
}

func (h progressHost) GetProgress() Progress {
	return Progress{SavedBytes: h.savedBytes, Fraction: 0.1}
}

func TestTrialOfARelayThatLacksPartOfTheTarget(t *testing.T) {
	for name, test := range map[string]struct {
		comparison     TargetComparison
		savedBytes     int64
		bytesPerSecond uint64
		expected       []string
	}{
		"a late download moves to a fast relay":   {TargetPartial, 1e6, 1e7, []string{"holder", "other"}},
		"it returns from one with the same rate":  {TargetPartial, 1e6, 1e5, []string{"holder", "other", "holder"}},
		"a download that ends in time stays":      {TargetPartial, 4e5, 1e7, []string{"holder"}},
		"it also stays beside a near relay":       {TargetNear, 4e5, 1e5, []string{"holder"}},
		"a late one returns from a near relay":    {TargetNear, 1e6, 1e5, []string{"holder", "other", "holder"}},
		"a relay far behind closes no connection": {TargetMissing, 1e6, 1e7, []string{"holder"}},
	} {
		t.Run(name, func(t *testing.T) {
			holder := &testPeer{name: "holder", isRelay: true, bytesPerSecond: 1e5}
			other := &testPeer{name: "other", isRelay: true, bytesPerSecond: test.bytesPerSecond, comparison: test.comparison}
			now := time.Unix(1000, 0)
			client := NewClient(now, progressHost{resumingHost{testHost{holder, other}}, test.savedBytes}, false)
			client.Request(now, holder.name, PurposeCatchUp)
			names := []string{holder.name}
			for range 300 {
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

// advancedHost has received half of its download.
type advancedHost struct{ resumingHost }

func (advancedHost) GetProgress() Progress { return Progress{SavedBytes: 1e8, Fraction: 0.5} }

func TestAdvancedDownloadDoesNotTryAPartialRelay(t *testing.T) {
	holder := &testPeer{name: "holder", isRelay: true, bytesPerSecond: 1e5}
	stale := &testPeer{name: "stale", isRelay: true, bytesPerSecond: 1e7, comparison: TargetPartial}
	now := time.Unix(1000, 0)
	client := NewClient(now, advancedHost{resumingHost{testHost{holder, stale}}}, false)
	client.Request(now, holder.name, PurposeCatchUp)
	for range 60 {
		now = now.Add(time.Second)
		client.Update(now)
		if client.RecordBytes(now, holder, holder.bytesPerSecond); client.ReviewSender(now) {
			t.Fatalf("the download has moved to %s, which may replace every saved key", client.GetSenderName())
		}
	}
}

func TestRelayThatReachesTheTargetLateGetsItsTrial(t *testing.T) {
	slow := &testPeer{name: "slow", isRelay: true, bytesPerSecond: 20_000}
	fast := &testPeer{name: "fast", isRelay: true, bytesPerSecond: 1e7, comparison: TargetMissing}
	now := time.Unix(1000, 0)
	client := NewClient(now, resumingHost{testHost{slow, fast}}, false)
	client.Request(now, slow.name, PurposeCatchUp)
	for second := range 30 {
		if now, slow.hasFailed = now.Add(time.Second), false; second == 25 {
			fast.comparison = TargetReached
		}
		client.Update(now)
		if sender, hasSender := client.GetSender().(*testPeer); hasSender {
			client.RecordBytes(now, sender, sender.bytesPerSecond)
		}
		client.ReviewSender(now)
	}
	if client.GetSender() != Peer(fast) {
		t.Errorf("the last sender is %v, expected fast", client.GetSender())
	}
}
