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
