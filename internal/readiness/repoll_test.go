package readiness

import (
	"testing"
	"time"
)

func TestRepollRepeatsTheOpenRequestToATablet(t *testing.T) {
	d := newTestDevice(t, true, Config{})
	d.ObserveMark(servedMark)
	d.connectRelay("relay", ProgressUnanswered)
	d.connect(Peer{Name: "tablet", State: StateReady}, ProgressUnanswered)
	d.step()
	requestID, answer := d.GetRequestID(), d.input.Peers[0].makeAnswer()
	for _, answer.UploadCutoff = range []uint64{1, 0} {
		d.RecordAnswer(answer)
	}
	// The tablet's first answer has the void request ID.
	d.answers["relay"], d.answers["tablet"] = ProgressReached, ProgressReached
	if d.step(); d.GetRequestID() == requestID {
		t.Fatal("the request ID is unchanged, expected a repoll")
	}
	d.expectAfter(10*time.Second, PhaseReady)
}

// Only one of the two relays is reachable at a time, so every round has a late answer.
func TestLateAnswersCauseALimitedNumberOfRounds(t *testing.T) {
	d := newDeviceWithLostRelay(t)
	firstRequestID, names := d.GetRequestID(), []string{"near", "far"}
	for index := 0; index < 10 && d.GetPhase() != PhaseReady; index++ {
		d.disconnect(names[index%2])
		d.connectRelay(names[(index+1)%2], ProgressReached)
		for range 60 {
			d.step()
		}
	}
	if roundCount := d.GetRequestID() - firstRequestID; d.GetPhase() != PhaseReady || roundCount != maxLateAnswerRounds {
		t.Errorf("phase %v after %d further rounds, expected ready after %d", d.GetPhase(), roundCount, maxLateAnswerRounds)
	}
}
