package readiness

import (
	"testing"
	"time"
)

// The relay's direct answer awaits uploads. The answer to an earlier routed request arrives later, and includes them.
func TestContactIsAskedAgainAfterARoutedAnswerReplacesItsDirectOne(t *testing.T) {
	d := newTestDevice(t, false, Config{})
	d.ObserveMark(servedMark)
	d.connectRelay("relay", ProgressUnanswered)
	d.step()
	d.RecordAnswer(Answer{Name: "relay", IsRelay: true, State: StateReady, IsDirect: true, UploadCutoff: 1})
	routed := Answer{Name: "relay", IsRelay: true, State: StateReady}
	if !d.AcceptsAnswer(routed) {
		t.Fatal("AcceptsAnswer = false for an answer that ends the uploads")
	}
	d.RecordAnswer(routed)
	d.answers["relay"] = ProgressReached
	d.expectAfter(time.Minute, PhaseReady)
}

func TestLateTabletIsAwaitedOnlyIfItRemembersTheDevice(t *testing.T) {
	for _, isRelay := range []bool{false, true} {
		d := newTestDevice(t, isRelay, Config{})
		d.ObserveMark(servedMark)
		d.connectRelay("relay", ProgressFetching)
		d.expectAfter(time.Minute, PhaseCatchingUp)
		d.connect(Peer{Name: "holder", State: StateReady, HasMark: true}, ProgressFetching)
		d.connect(Peer{Name: "unrelated", State: StateReady}, ProgressFetching)
		d.answers["relay"] = ProgressReached
		d.expectAfter(time.Hour, PhaseCatchingUp)
		d.answers["holder"] = ProgressReached
		d.expectAfter(2*time.Second, PhaseReady)
	}
}
