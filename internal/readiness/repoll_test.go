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

// An upload may have moved from the source relay to the other one, which is required only after the loss of the source.
func TestLossOfAnUnansweredSourceRelayVoidsTheAnswersOfOtherRelays(t *testing.T) {
	for name, loseSource := range map[string]func(*testDevice){
		"revoked": func(d *testDevice) { d.revoked = []string{"source"} },
		"restored": func(d *testDevice) {
			d.connect(Peer{Name: "source", IsRelay: true, State: StateRecovering}, ProgressReached)
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := newTestDevice(t, false, Config{Record: Record{Mark: servedMark, SourceRelays: []string{"source"}, IsComplete: true}})
			d.connectRelay("other", ProgressReached)
			d.expectAfter(time.Minute, PhaseBarrier, "source")
			loseSource(d)
			if d.expectAfter(5*time.Second, PhaseReady); d.requestCounts["other"] != 2 {
				t.Errorf("ready after %d requests for other, expected 2", d.requestCounts["other"])
			}
		})
	}
}
