package download

import (
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/backoff"
)

// alternateSenders gives a client a target from each of senderNames, 30 s apart, and then cuts the last. It returns the time of that cut.
func alternateSenders(senderNames string, hasDiverged bool) (*Client, time.Time) {
	now, peers := time.Unix(1000, 0), testHost{{name: "a"}, {name: "b"}, {name: "c"}}
	client := NewClient(now, resumingHost{peers}, true)
	for _, name := range senderNames {
		now = now.Add(30 * time.Second)
		client.Leave()
		client.Request(now, string(name), PurposeCatchUp)
		client.Update(now)
		client.RecordTarget(hasDiverged)
		client.FinishWork(now, StepStreaming)
	}
	client.GetSender().Abort(nil)
	client.Update(now)
	return client, now
}

func TestTakeoverDelayGrowsOnlyIfADivergentSenderReturns(t *testing.T) {
	for _, test := range []struct {
		senderNames   string
		hasDiverged   bool
		expectedDelay time.Duration
	}{{"abc", true, 0}, {"abbb", true, 0}, {"abab", false, 0}, {"aba", true, 2 * SenderReturnTimeout}, {"ababa", true, 4 * SenderReturnTimeout}} {
		client, now := alternateSenders(test.senderNames, test.hasDiverged)
		deadline := now.Add(test.expectedDelay)
		if test.expectedDelay > 0 && !client.DelaysTakeover(deadline.Add(-time.Second), "d", now) || client.DelaysTakeover(deadline, "d", now) {
			t.Errorf("after the senders %q the delay does not end after %v", test.senderNames, test.expectedDelay)
		}
		if client.DelaysTakeover(now, client.GetSenderName(), now) {
			t.Errorf("after the senders %q the delay applies to the sender", test.senderNames)
		}
	}
}

func TestTakeoverDelayCountsAllConnectionsOfAPeer(t *testing.T) {
	client, now := alternateSenders("ababa", true)
	for _, isDelayExpected := range []bool{true, false} {
		connectedAt := now.Add(time.Hour)
		if now = connectedAt.Add(15 * time.Second); client.DelaysTakeover(now, "b", connectedAt) != isDelayExpected {
			t.Errorf("DelaysTakeover at %v = %t", now, !isDelayExpected)
		}
	}
}

func TestDepartedSenderDoesNotDelayConvergenceAfterLongAlternation(t *testing.T) {
	if client, now := alternateSenders("abababa", true); client.DelaysTakeover(now.Add(backoff.ConvergenceTime), "b", now) {
		t.Error("a connected peer still awaits the departed sender after 60 s")
	}
}
