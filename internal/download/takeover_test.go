package download

import (
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/backoff"
	"github.com/norvane/dagkv/internal/testkit/knownfault"
)

func TestTakeoverDelayDoublesOnlyIfADivergentSenderReturns(t *testing.T) {
	for _, test := range []struct {
		senderNames   string
		hasDiverged   bool
		expectedDelay time.Duration
	}{{"abc", true, 0}, {"abbb", true, 0}, {"abab", false, 0}, {"aba", true, minTakeoverDelay}, {"ababa", true, 4 * minTakeoverDelay}} {
		now := time.Unix(1000, 0)
		client := NewClient(now, resumingHost{testHost{{name: "a"}, {name: "b"}, {name: "c"}}}, true)
		for _, name := range test.senderNames {
			client.Leave()
			client.Request(now, string(name), PurposeCatchUp)
			client.Update(now)
			client.RecordTarget(test.hasDiverged)
		}
		deadline := now.Add(test.expectedDelay)
		earlier := deadline.Add(-time.Second)
		if client.DelaysTakeover(deadline, "d", deadline) || test.expectedDelay > 0 && !client.DelaysTakeover(earlier, "d", earlier) {
			t.Errorf("after the senders %q the delay does not end after %v", test.senderNames, test.expectedDelay)
		}
		if client.DelaysTakeover(now, "d", now.Add(-stableConnectionAge)) || client.DelaysTakeover(now, client.GetSenderName(), now) {
			t.Errorf("after the senders %q the delay applies to a stable connection or to the sender", test.senderNames)
		}
	}
}

func TestTakeoverDelayCountsAllConnectionsOfAPeer(t *testing.T) {
	now := time.Unix(1000, 0)
	client := NewClient(now, resumingHost{testHost{{name: "a"}, {name: "b"}}}, true)
	for _, name := range "ababa" {
		client.Leave()
		client.Request(now, string(name), PurposeCatchUp)
		client.Update(now)
		client.RecordTarget(true)
	}
	for _, isDelayExpected := range []bool{true, false} {
		connectedAt := now
		if now = now.Add(stableConnectionAge / 2); client.DelaysTakeover(now, "b", connectedAt) != isDelayExpected {
			t.Errorf("DelaysTakeover at %v = %t", now, !isDelayExpected)
		}
	}
}

// alternateSenders gives a client a divergent target from each of senderNames, silence apart. It returns the time of the last.
func alternateSenders(senderNames string, silence time.Duration) (*Client, time.Time) {
	now := time.Unix(1000, 0)
	client := NewClient(now, resumingHost{testHost{{name: "a"}, {name: "b"}}}, true)
	for _, name := range senderNames {
		now = now.Add(silence)
		client.Leave()
		client.Request(now, string(name), PurposeCatchUp)
		client.Update(now)
		client.RecordTarget(true)
		client.FinishWork(now, StepStreaming)
	}
	return client, now
}

func TestExemptionAgeDoublesOnlyAfterRepeatedEarlyTakeovers(t *testing.T) {
	for _, test := range []struct {
		senderNames          string
		silence, expectedAge time.Duration
	}{
		{"ababa", stableConnectionAge, stableConnectionAge}, {"ababab", stableConnectionAge, 2 * stableConnectionAge},
		{"abababa", stableConnectionAge, 4 * stableConnectionAge}, {"abababa", maxTakeoverDelay, stableConnectionAge},
	} {
		client, now := alternateSenders(test.senderNames, test.silence)
		previousName := string(test.senderNames[len(test.senderNames)-2])
		for name, age := range map[string]time.Duration{previousName: test.expectedAge, "new": stableConnectionAge} {
			if !client.DelaysTakeover(now.Add(age-time.Second), name, now) || client.DelaysTakeover(now.Add(age), name, now) {
				t.Errorf("after the senders %q, %v apart, the delay of %s does not end after %v", test.senderNames, test.silence, name, age)
			}
		}
	}
}

func TestKnownFaultDepartedSenderDelaysAPeerAfterLongAlternation(t *testing.T) {
	client, now := alternateSenders("abababa", stableConnectionAge)
	knownfault.ExpectFailure(t, !client.DelaysTakeover(now.Add(backoff.ConvergenceTime), "b", now), "a connected peer still awaits the departed sender after 60 s")
}
