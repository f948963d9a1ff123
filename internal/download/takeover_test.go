package download

import (
	"testing"
	"time"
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
