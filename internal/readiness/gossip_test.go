package readiness

import (
	"testing"
	"time"
)

// makeCondition returns that of a ready device of which the relay has merged 100 blocks.
func makeCondition(lastContact time.Time, unreplicatedCount uint64) Condition {
	return Condition{
		LastContact: lastContact, SharedCount: 100, UnreplicatedBlocks: unreplicatedCount,
		Position: Position{RunID: 7, Epoch: 1, MergedCount: 100 + unreplicatedCount},
	}
}

func newObservingRelays() *testRelays {
	f := newTestRelays(3, func(int, int) bool { return true })
	for _, table := range f.tables {
		table.AddPeer(f.now, "tablet", false)
	}
	f.runFor(1)
	return f
}

func TestOlderObservationNeverHidesUnreplicatedWrites(t *testing.T) {
	observeOld := func(f *testRelays, isSubscriber bool) {
		// A relay that was paused reads old messages late, so LastContact does not show their age.
		f.tables[1].Observe(f.now, "tablet", makeCondition(f.now, 0), isSubscriber)
	}
	observeNew := func(f *testRelays, isSubscriber bool) {
		f.tables[0].Observe(f.now, "tablet", makeCondition(f.now, 5), isSubscriber)
		f.tables[0].RecordDisconnect("tablet")
		f.runFor(3)
	}
	setPartition := func(f *testRelays, isCut bool) {
		f.setLink(0, 1, !isCut)
		f.setLink(1, 2, !isCut)
	}
	for name, run := range map[string]func(*testRelays){
		"half-open standby": func(f *testRelays) {
			observeNew(f, true)
			observeOld(f, false)
		},
		"half-open source": func(f *testRelays) {
			observeOld(f, true)
			f.runFor(1)
			observeNew(f, false)
			observeOld(f, true)
		},
		"paused relay": func(f *testRelays) {
			setPartition(f, true)
			observeNew(f, true)
			observeOld(f, true)
			setPartition(f, false)
		},
	} {
		f := newObservingRelays()
		run(f)
		for _, isConnected := range []bool{true, false} {
			f.runFor(5)
			for relay := range f.tables {
				if report := f.getReport(relay, "tablet"); report.UnreplicatedBlocks != 5 || report.IsConnected && !isConnected {
					t.Errorf("%s: relay%d reports %+v, expected 5 unreplicated blocks, and no connection after the timeout", name, relay, report)
				}
			}
			f.tables[1].RecordDisconnect("tablet")
		}
	}
}

func TestTakeoverNeedsContactAfterDisconnect(t *testing.T) {
	f := newObservingRelays()
	earlier := makeCondition(f.now, 0)
	f.runFor(10)
	lastContact := f.now.Add(time.Hour) // The clock of relay0 is ahead.
	f.tables[0].Observe(lastContact, "tablet", makeCondition(lastContact, 0), true)
	f.tables[0].RecordDisconnect("tablet")
	f.runFor(2)
	f.tables[1].Observe(f.now, "tablet", earlier, false)
	f.runFor(1)
	// ListFleet would limit that time to the clock of relay2.
	if report := f.tables[2].byName["tablet"].Report; report.IsConnected || !report.LastContact.Equal(lastContact) {
		t.Errorf("the report is %+v after an earlier contact, expected the disconnect at %s", report, lastContact)
	}
	// The device has been wiped since, so its position is lower.
	f.tables[1].Observe(f.now, "tablet", Condition{LastContact: f.now, Position: Position{RunID: 8}}, false)
	f.runFor(1)
	if report := f.getReport(2, "tablet"); !report.IsConnected || report.Reporter != "relay1" {
		t.Errorf("the report is %+v after a later contact, expected a connection to relay1", report)
	}
}

func TestLagIncludesLagOfReportingRelay(t *testing.T) {
	const relayLagCount = 30000
	f := newObservingRelays()
	fleetCount, slow := uint64(100+relayLagCount), f.tables[1]
	slow.AddPeer(f.now, "standby", false)
	slow.Observe(f.now, "tablet", makeCondition(f.now, 0), true)
	slow.Observe(f.now, "standby", Condition{LastContact: f.now, SharedCount: 100, Position: Position{MergedCount: fleetCount}}, false)
	slow.Observe(f.now, "relay1", Condition{LastContact: f.now, SharedCount: 100, LagBlocks: relayLagCount}, false)
	for _, device := range slow.TakeUpdates(f.now.Add(time.Minute)) {
		f.deliver(0, device)
	}
	f.tables[0].Observe(f.now, "relay1", Condition{LastContact: f.now, SharedCount: 100, LagBlocks: relayLagCount}, false)
	for relay := range 2 {
		for name, expected := range map[string]uint64{"tablet": relayLagCount, "relay1": relayLagCount, "standby": 0} {
			if report := f.getReport(relay, name); report.LagBlocks != expected {
				t.Errorf("relay%d reports %d lag blocks of %s, expected %d", relay, report.LagBlocks, name, expected)
			}
		}
	}
}

func TestRunThatOutlivesHigherEpochIsReported(t *testing.T) {
	for _, isRunning := range []bool{true, false} {
		f := newObservingRelays()
		higher, lower := makeCondition(f.now, 5), makeCondition(f.now, 3)
		higher.Position.RunID, higher.Position.Epoch = 8, 2
		f.tables[0].Observe(f.now, "tablet", higher, true)
		f.tables[0].RecordDisconnect("tablet")
		f.runFor(3)
		for second := range 60 {
			// The last bytes of a run that has ended may be read late.
			if isRunning || second < 10 {
				lower.LastContact = f.now
			}
			f.tables[1].Observe(f.now, "tablet", lower, true)
			f.runFor(1)
		}
		expected := higher.UnreplicatedBlocks
		if isRunning {
			expected = lower.UnreplicatedBlocks
		}
		for relay := range f.tables {
			if report := f.getReport(relay, "tablet"); report.UnreplicatedBlocks != expected || isRunning && !report.IsConnected {
				t.Errorf("isRunning=%v: relay%d reports %+v, expected %d unreplicated blocks", isRunning, relay, report, expected)
			}
		}
	}
}

func TestConcurrentDisconnectsConverge(t *testing.T) {
	for _, isPartitioned := range []bool{false, true} {
		// With a count of 0 the source has received the block that the standby knows only from an announcement.
		for unreplicatedCount := range uint64(2) {
			f := newObservingRelays()
			source, standby := f.tables[0], f.tables[1]
			source.Observe(f.now, "tablet", makeCondition(f.now, 0), true)
			f.runFor(1)
			last := makeCondition(f.now, 1)
			standby.Observe(f.now, "tablet", last, false)
			last.UnreplicatedBlocks = unreplicatedCount
			source.Observe(f.now, "tablet", last, true)
			for _, table := range []*Table{source, standby} {
				if table.RecordDisconnect("tablet"); isPartitioned {
					table.TakeUpdates(f.now)
				}
			}
			f.runFor(5)
			for relay := range f.tables {
				if report := f.getReport(relay, "tablet"); report.IsConnected || report.UnreplicatedBlocks != unreplicatedCount {
					t.Errorf("isPartitioned=%t: relay%d reports %+v, expected no connection and %d unreplicated blocks", isPartitioned, relay, report, unreplicatedCount)
				}
			}
		}
	}
}
