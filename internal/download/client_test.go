package download

import (
	"iter"
	"slices"
	"testing"
	"time"
)

// testPeer can continue any download, and delivers bytesPerSecond while it is the sender.
type testPeer struct {
	name           string
	isRelay        bool
	bytesPerSecond uint64
	refusals       Refusals
	hasFailed      bool
	missingCount   uint64
	closeCount     int
}

func (p *testPeer) GetName() string                         { return p.name }
func (p *testPeer) IsRelay() bool                           { return p.isRelay }
func (p *testPeer) IsUpstream() bool                        { return false }
func (p *testPeer) HasFailed() bool                         { return p.hasFailed }
func (p *testPeer) GetRefusals() *Refusals                  { return &p.refusals }
func (p *testPeer) GetReplyTimeout(time.Time) time.Duration { return time.Minute }
func (p *testPeer) CanSend(now time.Time) bool              { return !p.hasFailed && p.refusals.IsDue(now) }
func (p *testPeer) CanResume(now time.Time) bool            { return p.CanSend(now) }
func (p *testPeer) IsStateNeeded(time.Time) bool            { return false }
func (p *testPeer) SendOpen()                               {}
func (p *testPeer) SendClose()                              { p.closeCount++ }
func (p *testPeer) Abort(error)                             { p.hasFailed = true }

func (p *testPeer) OffersOptionalState(time.Time) bool { return true }
func (p *testPeer) GetBlockCount() uint64              { return targetBlockCount - p.missingCount }

// testHost is a tablet without an earlier download, whose fetches drain at once.
type testHost []*testPeer

func (h testHost) FindPeer(name string) Peer {
	if index := slices.IndexFunc(h, func(p *testPeer) bool { return p.name == name }); index >= 0 {
		return h[index]
	}
	return nil
}

func (h testHost) ListPeers() iter.Seq[Peer] {
	return func(yield func(Peer) bool) {
		for _, p := range h {
			if !yield(p) {
				return
			}
		}
	}
}

func (testHost) HasTarget() bool                   { return false }
func (testHost) GetProgress() Progress             { return Progress{} }
func (testHost) AllowsDownload() bool              { return true }
func (testHost) PrefersBlocks() bool               { return false }
func (testHost) IsDrained(time.Time) bool          { return true }
func (testHost) AwaitCarriedBlocks(time.Time) bool { return false }
func (testHost) StartInstallation(time.Time) bool  { return true }

func TestDownloadForAGapPausesTheFetchesOnlyOnceItIsComplete(t *testing.T) {
	peer, now := &testPeer{name: "a"}, time.Unix(1000, 0)
	client := NewClient(now, testHost{peer}, false)
	client.Request(now, "a", PurposeGap)
	for _, isLastPass := range []bool{false, true} {
		pausesFetches := client.Update(now)
		isExclusive, isExpected := client.StartWork(peer, StepOpening)
		if !isExpected || isExclusive != isLastPass || pausesFetches != isLastPass {
			t.Fatalf("StartWork = %v, %v and Update = %v, expected %[4]v, true and %[4]v", isExclusive, isExpected, pausesFetches, isLastPass)
		}
		client.FinishWork(now, StepDraining)
	}
	if client.Update(now); client.GetStep() != StepInstalling {
		t.Fatalf("GetStep = %d, expected StepInstalling", client.GetStep())
	}
	if client.Finish(); client.Update(now) || peer.closeCount != 1 {
		t.Errorf("the fetches stay paused, or the view was closed %d times, expected once", peer.closeCount)
	}
}

func TestResetEndsTheBackoffOfARefusal(t *testing.T) {
	peer, now := &testPeer{name: "a"}, time.Unix(1000, 0)
	client := NewClient(now, testHost{peer}, false)
	client.Request(now, "a", PurposeGap)
	if client.Update(now); !client.HandleRefusal(now, peer) || peer.refusals.GetDeadline().Sub(now) != MaxRetryDelay {
		t.Fatalf("the backoff ends after %v, expected %v", peer.refusals.GetDeadline().Sub(now), MaxRetryDelay)
	}
	if client.HandleRefusal(now, peer) {
		t.Error("HandleRefusal accepted a refusal without a request")
	}
	if client.ResetBackoffs(); !peer.refusals.IsDue(now) {
		t.Error("the backoff outlasts ResetBackoffs")
	}
}

// resumingHost is a testHost with an unfinished download.
type resumingHost struct{ testHost }

func (resumingHost) HasTarget() bool { return true }

func TestRequestDoesNotReplaceAnAwaitedSender(t *testing.T) {
	first, second, now := &testPeer{name: "a"}, &testPeer{name: "b"}, time.Unix(1000, 0)
	client := NewClient(now, resumingHost{testHost{first, second}}, false)
	client.Request(now, "a", PurposeVerification)
	client.Update(now)
	first.hasFailed = true
	client.Update(now)
	if client.Request(now, "b", PurposeVerification); client.GetSenderName() != "a" {
		t.Errorf("the sender is %q right after the cut, expected a", client.GetSenderName())
	}
	if client.Request(now.Add(SenderReturnTimeout), "b", PurposeVerification); client.GetSenderName() != "b" {
		t.Errorf("the sender is %q after SenderReturnTimeout, expected b", client.GetSenderName())
	}
}
