package readiness

import (
	"fmt"
	"testing"
	"time"
)

// In each round, every relay loses the uploads of other tablets. The holder fails over in the rounds up to lastFailoverRound.
func TestOnlyUploadersOfTheFirstRoundCauseFurtherRounds(t *testing.T) {
	const relayCount, lastFailoverRound = 60, 10
	d := newTestDevice(t, false, Config{})
	d.ObserveMark(servedMark)
	for index := range relayCount {
		d.connectRelay(fmt.Sprint("relay ", index), ProgressUnanswered)
	}
	clear(d.answers)
	round := 0
	for d.step(); d.GetPhase() != PhaseReady && round < 100; d.step() {
		round++
		for index, peer := range d.input.Peers {
			uploaders := []string{fmt.Sprint("tablet ", round*relayCount+index)}
			if index == round && round <= lastFailoverRound {
				uploaders = append(uploaders, "holder")
			}
			pending := peer.makeAnswer()
			pending.UploadCutoff = 1
			d.RecordAnswer(pending)
			d.RecordAnswer(peer.makeAnswer(), uploaders...)
			d.RecordProgress(peer.Name, ProgressReached)
		}
	}
	if round != lastFailoverRound+1 {
		t.Errorf("the device is %v after %d rounds, expected ready after %d", d.GetPhase(), round, lastFailoverRound+1)
	}
}

func TestRelaysAreAskedAgainWhenANeighbourLeavesWithACutoff(t *testing.T) {
	for _, isRelay := range []bool{false, true} {
		d := newTestDevice(t, isRelay, Config{})
		d.ObserveMark(servedMark)
		d.connectRelay("near", ProgressReached)
		d.connect(Peer{Name: "neighbour", State: StateReady, HasMark: true}, ProgressUnanswered)
		d.step()
		d.RecordAnswer(Answer{Name: "neighbour", State: StateReady, IsDirect: true, UploadCutoff: 1})
		d.answers["neighbour"] = ProgressReached
		d.expectAfter(time.Hour, PhaseBarrier, "neighbour")
		d.disconnect("neighbour")
		if d.expectAfter(time.Minute, PhaseReady); d.requestCounts["near"] != 2 {
			t.Errorf("with isRelay = %t the relay was asked %d times, expected 2", isRelay, d.requestCounts["near"])
		}
	}
}
