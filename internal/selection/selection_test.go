package selection

import (
	"slices"
	"testing"
	"time"
)

const testPeriod = 3 * time.Second

// testPeer delivers getRate(elapsed) bytes per second, in frames of 8 KiB.
type testPeer struct {
	Candidate
	getRate func(elapsed time.Duration) float64
}

func makePeer(name string, isRelay bool, rate float64) testPeer {
	return testPeer{Candidate{Name: name, IsRelay: isRelay}, func(time.Duration) float64 { return rate }}
}

// runTransfer starts with the first peer, and returns the senders in order and the duration.
func runTransfer(totalBytes float64, peers ...testPeer) (names []string, elapsed time.Duration) {
	const step, frameBytes = 200 * time.Millisecond, 8 << 10
	var selector Selector
	var candidates []Candidate
	for _, peer := range peers {
		candidates = append(candidates, peer.Candidate)
	}
	for next := peers[0].Name; totalBytes > 0; {
		peer := peers[slices.IndexFunc(peers, func(peer testPeer) bool { return peer.Name == next })]
		sender, receivedBytes := Sender{Name: next, Period: testPeriod}, 0.0
		for names, next = append(names, next), ""; next == "" && totalBytes > 0; elapsed += step {
			now, byteCount := time.Unix(1000, 0).Add(elapsed), peer.getRate(elapsed)*step.Seconds()
			receivedBytes, totalBytes = receivedBytes+byteCount, totalBytes-byteCount
			sender.ByteCount, sender.RemainingBytes = uint64(receivedBytes)/frameBytes*frameBytes, totalBytes
			selector.Measure(now, &sender)
			next = selector.ChooseSuccessor(now, &sender, slices.Values(candidates))
		}
	}
	return names, elapsed
}

func TestSequenceOfSenders(t *testing.T) {
	const relay, tablet = true, false
	makeStale := func(missingBytes float64) testPeer {
		peer := makePeer("b", relay, 1e7)
		peer.MissingBytes = missingBytes
		return peer
	}
	for name, test := range map[string]struct {
		totalBytes float64
		peers      []testPeer
		expected   []string
	}{
		"a fast sender is kept":          {1e9, []testPeer{makePeer("a", relay, 625_000), makePeer("b", relay, 1e7)}, []string{"a"}},
		"a short transfer is kept":       {1.5e5, []testPeer{makePeer("a", relay, 2e4), makePeer("b", relay, 1e7)}, []string{"a"}},
		"a slow sender is left":          {1e7, []testPeer{makePeer("a", relay, 2e4), makePeer("b", tablet, 1e7)}, []string{"a", "b"}},
		"equal rates cost one trial":     {5e6, []testPeer{makePeer("a", relay, 1e5), makePeer("b", relay, 9e4)}, []string{"a", "b"}},
		"so do equal rates below frames": {6e4, []testPeer{makePeer("a", relay, 1e3), makePeer("b", relay, 1e3)}, []string{"a", "b"}},
		"a slower peer is left again":    {5e6, []testPeer{makePeer("a", relay, 1e5), makePeer("b", relay, 1e4)}, []string{"a", "b", "a"}},
		"a silent peer is left again":    {2e5, []testPeer{makePeer("a", relay, 4e3), makePeer("b", relay, 0)}, []string{"a", "b", "a"}},
		"a relay is tried first":         {1e7, []testPeer{makePeer("a", relay, 2e4), makePeer("b", tablet, 1e7), makePeer("c", relay, 1e7)}, []string{"a", "c"}},
		"each peer is tried":             {1e7, []testPeer{makePeer("a", relay, 1e5), makePeer("b", relay, 1e4), makePeer("c", tablet, 1e7)}, []string{"a", "b", "a", "c"}},
		"a peer may lack a small part":   {1e7, []testPeer{makePeer("a", relay, 2e4), makeStale(4e6)}, []string{"a", "b"}},
		"but not half of the rest":       {1e7, []testPeer{makePeer("a", relay, 2e4), makeStale(5e6)}, []string{"a"}},
	} {
		if names, _ := runTransfer(test.totalBytes, test.peers...); !slices.Equal(names, test.expected) {
			t.Errorf("%s: the senders were %v, expected %v", name, names, test.expected)
		}
	}
}

func TestPeerThatBecomesFastIsTriedAgain(t *testing.T) {
	recovering := testPeer{Candidate{Name: "b"}, func(elapsed time.Duration) float64 {
		if elapsed < 20*time.Second {
			return 1e3
		}
		return 1e8
	}}
	if names, elapsed := runTransfer(1e8, makePeer("a", true, 2e4), recovering); elapsed > 80*time.Second {
		t.Errorf("the transfer took %v with the senders %v, expected at most a minute after the recovery", elapsed, names)
	}
}

func TestTrialsOfALongTransferBecomeRare(t *testing.T) {
	if names, elapsed := runTransfer(3600*1e5, makePeer("a", true, 1e5), makePeer("b", true, 1e5)); len(names) > 8 {
		t.Errorf("a transfer of %v had %d senders, expected at most 8", elapsed, len(names))
	}
}
