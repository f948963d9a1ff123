package layersync

import (
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/download"
)

var (
	start        = time.Unix(1e9, 0)
	withoutRelay = Conditions{MayStart: true, MayContinue: true}
	undecided    = Conditions{MayStart: true, MayContinue: true, HasUndecided: true}
	withRelay    = Conditions{MayStart: true, MayContinue: true, HasRelay: true}
	withSender   = Conditions{MayStart: true, MayContinue: true, HasRelay: true, HasSender: true}
)

// runMachine returns a plan with current after duration, in which each second has had the next of conditions.
func runMachine(current progress, duration time.Duration, conditions ...Conditions) (*machine, time.Time) {
	m, now := &machine{}, start
	m.start(now, phaseMerging, "relay")
	for i := 0; now.Sub(start) < duration; i++ {
		now = now.Add(time.Second)
		m.recordProgress(now, current)
		m.update(now, conditions[i%len(conditions)])
	}
	return m, now
}

func TestMachineDecides(t *testing.T) {
	waiting, refused := progress{awaitsRelay: true}, progress{awaitsRelay: true, isRefused: true}
	for _, test := range []struct {
		name                         string
		progress                     progress
		duration                     time.Duration
		conditions                   []Conditions
		pausesFetches, isUnavailable bool
	}{
		{"a cut", waiting, download.SenderReturnTimeout - time.Second, []Conditions{withoutRelay}, true, false},
		{"an outage", waiting, time.Hour, []Conditions{withoutRelay}, false, false},
		{"complete files in an outage", progress{isComplete: true}, time.Hour, []Conditions{withoutRelay}, true, false},
		{"a verdict in a cut", progress{isComplete: true}, download.SenderReturnTimeout - time.Second, []Conditions{undecided}, true, false},
		{"a verdict in an outage", progress{isComplete: true}, download.SenderReturnTimeout, []Conditions{undecided}, false, false},
		{"a verdict after an outage", progress{isComplete: true}, time.Minute, []Conditions{undecided, withRelay}, true, false},
		{"a refusal by the sender", refused, time.Second, []Conditions{withSender}, true, true},
		{"a refusal by another relay", refused, time.Second, []Conditions{withRelay}, true, false},
		{"a lasting refusal by another relay", refused, download.SenderReturnTimeout, []Conditions{withRelay}, true, true},
		{"a silent relay", waiting, stallTimeout, []Conditions{withSender}, true, true},
		{"a silent relay on short connections", waiting, 3 * stallTimeout, []Conditions{withSender, withSender, withoutRelay, withSender}, true, true},
		{"upload only", waiting, time.Second, []Conditions{{HasRelay: true}}, false, false},
	} {
		if m, now := runMachine(test.progress, test.duration, test.conditions...); m.pausesFetches() != test.pausesFetches || m.isUnavailable(now) != test.isUnavailable {
			t.Errorf("%s: pausesFetches = %t and isUnavailable = %t, expected the opposite of one", test.name, m.pausesFetches(), m.isUnavailable(now))
		}
	}
}

func TestFailureDelaysOnlyTheNextOffer(t *testing.T) {
	m, now := runMachine(progress{}, time.Second, withSender)
	m.recordFailure(now)
	if m.end(); m.pausesFetches() || m.acceptsOffer(now) || !m.acceptsOffer(now.Add(retryPolicy.Min)) {
		t.Errorf("the machine is %+v, expected fetches at once and an offer after %v", m, retryPolicy.Min)
	}
}

func TestOnlyARecentWholePlanDelaysTheNextOffer(t *testing.T) {
	for _, test := range []struct {
		senderName                string
		duration                  time.Duration
		isTruncated, acceptsOffer bool
	}{{"relay", time.Second, false, false}, {"relay", stallTimeout, false, true}, {"relay", time.Second, true, true}, {"", time.Second, false, true}} {
		m, now := &machine{}, start.Add(test.duration)
		m.start(start, phaseMerging, test.senderName)
		m.isTruncated = test.isTruncated
		m.recordInstallation(now)
		if m.end(); m.acceptsOffer(now) != test.acceptsOffer {
			t.Errorf("%+v: acceptsOffer = %t", test, m.acceptsOffer(now))
		}
	}
}

// The relay sends 10 kB/s of 10 MB, and a tablet has the 100,000 blocks.
func TestSlowPlanIsSuspendedOnlyWhileATabletIsFaster(t *testing.T) {
	for _, test := range []struct{ blocksPerSecond, expectedSeconds uint64 }{{0, 10}, {100, 10}, {4000, 25}} {
		m, now, conditions := &machine{}, start, withSender
		m.start(now, phaseMerging, "relay")
		current := progress{totalBytes: 10_000_000, awaitsRelay: true}
		conditions.TabletLead = 100_000
		var suspendedSeconds uint64
		for range 60 {
			if now = now.Add(time.Second); m.pausesFetches() {
				current.receivedBytes, current.eventCount = current.receivedBytes+10_000, current.eventCount+1
			} else {
				conditions.TabletLead, suspendedSeconds = conditions.TabletLead-test.blocksPerSecond, suspendedSeconds+1
			}
			m.recordProgress(now, current)
			m.update(now, conditions)
		}
		if suspendedSeconds != test.expectedSeconds {
			t.Errorf("at %d blocks/s the plan was suspended for %d s, expected %d s", test.blocksPerSecond, suspendedSeconds, test.expectedSeconds)
		}
	}
}

func TestExpiredPlanIsAbandonedOnceItIsInactive(t *testing.T) {
	m, now := runMachine(progress{awaitsRelay: true}, time.Second, withSender)
	m.isExpired = true
	wasAbandoned := m.isAbandoned(now, time.Hour, false)
	now = now.Add(download.SenderReturnTimeout)
	if m.update(now, withoutRelay); wasAbandoned || !m.isAbandoned(now, time.Hour, false) {
		t.Errorf("isAbandoned = %t with a relay and %t without one, expected only the second", wasAbandoned, m.isAbandoned(now, time.Hour, false))
	}
}
