package readiness

import (
	"slices"
	"testing"
	"time"
)

var startTime = time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)

// testDevice steps a machine. The devices in answers reply to every request, with a target of that progress.
type testDevice struct {
	*Machine
	t       *testing.T
	input   Input
	revoked []string
	answers map[string]Progress
	// requestCounts counts the requests for each device.
	requestCounts map[string]int
}

var servedMark = Mark{Epoch: 1, MergedCount: 100, ReplicatedCount: 90, RunID: 7}

func newTestDevice(t *testing.T, isRelay bool, config Config) *testDevice {
	d := &testDevice{t: t, answers: map[string]Progress{}, requestCounts: map[string]int{}}
	d.input = Input{Now: startTime, MergedCount: 100, HasTriedSeeds: true}
	config.RunID = 1
	d.Machine = NewMachine(config, NewTable(Identity{"device", isRelay, func(name string) bool { return slices.Contains(d.revoked, name) }}, nil))
	return d
}

func (d *testDevice) connect(peer Peer, progress Progress) {
	peer.HasAnnounced, peer.ConnectionID = true, uint64(d.input.Now.UnixNano())
	d.input.Peers, d.answers[peer.Name] = append(d.input.Peers, peer), progress
	d.table.AddPeer(d.input.Now, peer.Name, peer.IsRelay)
}

func (d *testDevice) connectRelay(name string, progress Progress) {
	d.connect(Peer{Name: name, IsRelay: true, State: StateReady}, progress)
}

func (d *testDevice) disconnect(name string) {
	d.input.Peers = slices.DeleteFunc(d.input.Peers, func(peer Peer) bool { return peer.Name == name })
	delete(d.answers, name)
}

func (d *testDevice) step() {
	requests := d.Update(d.input)
	for _, name := range slices.Concat(requests.Direct, requests.Routed) {
		d.requestCounts[name]++
		answer := Answer{Name: name, IsRelay: slices.Contains(d.table.ListRelays(), name), State: StateReady}
		if index := slices.IndexFunc(d.input.Peers, func(peer Peer) bool { return peer.Name == name }); index >= 0 {
			answer = d.input.Peers[index].makeAnswer()
		}
		if d.answers[name] != ProgressUnanswered && d.AcceptsAnswer(answer) {
			d.RecordAnswer(answer)
		}
	}
	for name, progress := range d.answers {
		d.RecordProgress(name, progress)
	}
	if next, isUnsaved := d.GetUnsaved(); isUnsaved {
		d.RecordSaved(next)
	}
	d.input.Now = d.input.Now.Add(time.Second)
}

func (d *testDevice) expectAfter(duration time.Duration, phase Phase, awaited ...string) {
	d.t.Helper()
	for range duration / time.Second {
		d.step()
	}
	if d.GetPhase() != phase || !slices.Equal(d.ListAwaited(), awaited) {
		d.t.Fatalf("after %v: phase %v, awaited %v; expected %v, %v", duration, d.GetPhase(), d.ListAwaited(), phase, awaited)
	}
}

func newDeviceWithLostRelay(t *testing.T) *testDevice {
	d := newTestDevice(t, false, Config{})
	d.ObserveMark(servedMark)
	d.connectRelay("near", ProgressReached)
	d.RecordMembers([]string{"near", "far"}, nil, false)
	d.expectAfter(24*time.Hour, PhaseBarrier, "far")
	return d
}

func TestBarrierEndsOnlyWithAnAnswerOrARevocation(t *testing.T) {
	d := newDeviceWithLostRelay(t)
	if limit := int(24*time.Hour/maxRequestInterval) + 5; d.requestCounts["far"] > limit || d.requestCounts["near"] != 1 {
		t.Errorf("request counts = %v, expected 1 for near and at most %d for far", d.requestCounts, limit)
	}
	d.answers["far"] = ProgressUnreachable
	d.expectAfter(time.Hour, PhaseBarrier, "far")
	d.answers["far"] = ProgressReached
	d.expectAfter(2*time.Second, PhaseReady)
	if current := d.GetCurrent(); current != (Durable{StateReady, servedMark.Epoch + 1}) {
		t.Errorf("current = %+v, expected ready in the next epoch", current)
	}

	d = newDeviceWithLostRelay(t)
	d.revoked = []string{"far"}
	if d.step(); d.GetPhase() == PhaseReady || d.requestCounts["near"] != 2 {
		t.Fatalf("after the revocation: phase %v, %d requests for near; expected a wait for the second answer", d.GetPhase(), d.requestCounts["near"])
	}
	d.expectAfter(time.Second, PhaseReady)
}

func TestNewDeviceWaitsNeitherForLostRelaysNorForGaps(t *testing.T) {
	d := newTestDevice(t, false, Config{})
	d.RecordMembers([]string{"far"}, nil, false)
	d.connectRelay("near", ProgressFetching)
	d.expectAfter(time.Minute, PhaseCatchingUp)
	d.answers["near"] = ProgressUnreachable
	d.expectAfter(2*time.Second, PhaseReady)
}

func TestRestoredDiskWithoutAMarkDoesNotAcceptAGap(t *testing.T) {
	d := newTestDevice(t, false, Config{Durable: Durable{State: StateRecovering}, StartCount: 10})
	d.connectRelay("near", ProgressUnreachable)
	d.expectAfter(time.Hour, PhaseCatchingUp)
}

func TestOnlyATabletRequiresALostTabletThatRemembersIt(t *testing.T) {
	for _, isRelay := range []bool{false, true} {
		d := newTestDevice(t, isRelay, Config{})
		d.ObserveMark(servedMark)
		d.connect(Peer{Name: "present", State: StateReady}, ProgressReached)
		d.connect(Peer{Name: "lost", State: StateReady, HasMark: true}, ProgressFetching)
		d.expectAfter(time.Minute, PhaseCatchingUp)
		d.disconnect("lost")
		if isRelay {
			d.expectAfter(absentPeerTimeout, PhaseReady)
		} else {
			d.expectAfter(time.Hour, PhaseBarrier, "lost")
		}
	}
}

func TestWaitBelowTheMarkEndsWithTheBlocksOrWithEveryTarget(t *testing.T) {
	for name, test := range map[string]struct {
		hasUnnamedTablets bool
		endWait           func(*testDevice)
	}{
		"the blocks arrive":       {false, func(d *testDevice) { d.input.MergedCount = servedMark.ReplicatedCount }},
		"the last tablet answers": {false, func(d *testDevice) { d.answers["absent"] = ProgressReached }},
		"it is revoked":           {false, func(d *testDevice) { d.revoked = []string{"absent"} }},
		"large fleet":             {true, func(d *testDevice) { d.input.MergedCount = servedMark.ReplicatedCount }},
	} {
		t.Run(name, func(t *testing.T) {
			d := newTestDevice(t, true, Config{})
			d.ObserveMark(servedMark)
			d.input.MergedCount = servedMark.ReplicatedCount - 1
			d.connect(Peer{Name: "present", State: StateReady}, ProgressReached)
			d.RecordMembers(nil, []string{"absent"}, test.hasUnnamedTablets)
			if test.hasUnnamedTablets {
				d.expectAfter(time.Hour, PhaseBelowMark)
			} else {
				d.expectAfter(time.Hour, PhaseBelowMark, "absent")
			}
			test.endWait(d)
			d.expectAfter(maxRequestInterval+2*time.Second, PhaseReady)
		})
	}
}

func TestSalvagedWritesDelayReadiness(t *testing.T) {
	d := newTestDevice(t, false, Config{Durable: Durable{State: StateRecovering}, StartCount: 10})
	d.input.IsRestoringWrites = true
	d.connectRelay("near", ProgressReached)
	d.expectAfter(time.Hour, PhaseRestoringWrites)
	d.input.IsRestoringWrites = false
	d.expectAfter(time.Second, PhaseReady)
}

func TestMarkProvesARollback(t *testing.T) {
	for name, test := range map[string]struct {
		mark     Mark
		expected State
	}{
		"normal restart": {Mark{Epoch: 2, MergedCount: 50, RunID: 7}, StateReady},
		"this run":       {Mark{Epoch: 2, MergedCount: 60, RunID: 1}, StateReady},
		"earlier epoch":  {Mark{Epoch: 1, MergedCount: 60, RunID: 7}, StateReady},
		"more blocks":    {Mark{Epoch: 2, MergedCount: 51, RunID: 7}, StateRecovering},
		"later epoch":    {Mark{Epoch: 3, MergedCount: 40, RunID: 7}, StateRecovering},
	} {
		d := newTestDevice(t, false, Config{Durable: Durable{StateReady, 2}, StartCount: 50, ForceReady: true})
		if d.ObserveMark(test.mark); d.GetCurrent().State != test.expected {
			t.Errorf("%s: state = %v, expected %v", name, d.GetCurrent().State, test.expected)
		}
	}
}

func TestForcedRunSupersedesTheMarksThatItLearns(t *testing.T) {
	d := newTestDevice(t, false, Config{ForceReady: true})
	d.expectAfter(time.Second, PhaseReady)
	epoch := d.GetCurrent().Epoch + 5
	d.ObserveMark(Mark{Epoch: epoch, MergedCount: 1000, RunID: 7})
	if d.expectAfter(time.Second, PhaseReady); d.GetCurrent().Epoch != epoch+1 {
		t.Errorf("epoch = %d, expected %d", d.GetCurrent().Epoch, epoch+1)
	}
}

func TestForcedStartWithoutPeersOutlastsARestart(t *testing.T) {
	forced := newTestDevice(t, false, Config{Durable: Durable{StateRecovering, 1}, StartCount: 50, ForceReady: true})
	forced.expectAfter(time.Second, PhaseReady)
	for epoch, expected := range map[uint64]State{4: StateReady, forced.saved.Epoch: StateRecovering} {
		d := newTestDevice(t, false, Config{Durable: forced.saved, StartCount: 50})
		if d.ObserveMark(Mark{Epoch: epoch, MergedCount: 1000, RunID: 7}); d.GetCurrent().State != expected {
			t.Errorf("after a mark of epoch %d the state is %v, expected %v", epoch, d.GetCurrent().State, expected)
		}
	}
}

func TestMarkThatArrivesDuringTheSaveKeepsTheDeviceUnready(t *testing.T) {
	d := newTestDevice(t, false, Config{})
	d.RecordMembers([]string{"far"}, nil, false)
	d.connectRelay("near", ProgressReached)
	d.step()
	d.Update(d.input)
	next, _ := d.GetUnsaved()
	if next.State != StateReady {
		t.Fatalf("unsaved state = %v, expected ready", next.State)
	}
	d.ObserveMark(servedMark)
	d.RecordSaved(next)
	if d.expectAfter(time.Minute, PhaseBarrier, "far"); d.saved.State != StateJoining {
		t.Errorf("saved state = %v, expected joining", d.saved.State)
	}
}

func TestPhaseThatChangesDuringTheSaveStillEndsReady(t *testing.T) {
	d := newTestDevice(t, false, Config{})
	d.connectRelay("near", ProgressReached)
	d.step()
	d.Update(d.input)
	next, _ := d.GetUnsaved()
	d.input.IsRestoringWrites = true
	d.Update(d.input)
	d.RecordSaved(next)
	d.input.IsRestoringWrites = false
	d.expectAfter(time.Second, PhaseReady)
}

func TestAmbiguousTargetIsRequestedOncePerChangeOfTheHeads(t *testing.T) {
	d := newTestDevice(t, false, Config{})
	d.connect(Peer{Name: "near", IsRelay: true, State: StateReady, HeadsDigest: "first"}, ProgressAmbiguous)
	d.expectAfter(time.Minute, PhaseCatchingUp)
	d.input.Peers[0].HeadsDigest = "second"
	if d.expectAfter(time.Minute, PhaseCatchingUp); d.requestCounts["near"] != 3 {
		t.Errorf("%d requests, expected the first one and one for each digest", d.requestCounts["near"])
	}
}

func TestAnswersAreProvisionalUntilTheReadyContactsAreSettled(t *testing.T) {
	for name, settle := range map[string]func(*testDevice){
		"reached":     func(d *testDevice) { d.answers["tablet"] = ProgressReached },
		"unreachable": func(d *testDevice) { d.answers["tablet"] = ProgressUnreachable },
		"absent":      func(d *testDevice) { d.disconnect("tablet") },
	} {
		d := newTestDevice(t, true, Config{Durable: Durable{State: StateRecovering}, StartCount: 10})
		d.connect(Peer{Name: "tablet", State: StateReady}, ProgressFetching)
		d.connect(Peer{Name: "restored", IsRelay: true, State: StateRecovering, IsProvisional: true}, ProgressFetching)
		if d.expectAfter(time.Hour, PhaseCatchingUp); !d.IsProvisional() {
			t.Errorf("%s: the answers are final while a ready contact delivers", name)
		}
		settle(d)
		if d.expectAfter(absentPeerTimeout+time.Second, PhaseCatchingUp); d.IsProvisional() {
			t.Errorf("%s: the answers stay provisional for a contact that is not ready", name)
		}
	}
}

func TestProvisionalRelayDelaysOnlyADeviceThatHasServed(t *testing.T) {
	for _, hasServed := range []bool{false, true} {
		d := newTestDevice(t, false, Config{})
		d.connectRelay("ready", ProgressReached)
		d.connect(Peer{Name: "restored", IsRelay: true, State: StateRecovering, IsProvisional: true}, ProgressReached)
		if hasServed {
			d.ObserveMark(servedMark)
			d.expectAfter(time.Hour, PhaseBarrier, "restored")
			d.input.Peers[1].IsProvisional = false
		}
		d.expectAfter(3*time.Second, PhaseReady)
	}
}

func TestPeerThatBecomesReadyDoesNotReplaceAFinalAnswer(t *testing.T) {
	for _, state := range []State{StateJoining, StateRecovering} {
		d := newTestDevice(t, true, Config{Durable: Durable{State: StateRecovering}, StartCount: 10})
		d.connect(Peer{Name: "tablet", State: state}, ProgressReached)
		d.connect(Peer{Name: "restored", IsRelay: true, State: StateRecovering, IsProvisional: true}, ProgressReached)
		d.expectAfter(3*time.Second, PhaseCatchingUp)
		d.input.Peers[0].State = StateReady
		d.expectAfter(time.Hour, PhaseCatchingUp)
		d.input.Peers[1].IsProvisional = false
		d.expectAfter(3*time.Second, PhaseReady)
	}
}

func TestProvisionalAnswerBetweenTwoAnnouncementsIsRequestedAgain(t *testing.T) {
	d := newTestDevice(t, true, Config{Durable: Durable{State: StateRecovering}})
	d.connect(Peer{Name: "other", IsRelay: true, RunID: 5, State: StateRecovering}, ProgressUnanswered)
	d.step()
	d.RecordAnswer(Answer{Name: "other", IsRelay: true, RunID: 5, State: StateRecovering, IsProvisional: true, IsDirect: true})
	if answer, _ := d.GetTarget("other"); !answer.IsProvisional {
		t.Fatalf("GetTarget = %+v, expected a provisional answer", answer)
	}
	d.answers["other"] = ProgressReached
	d.expectAfter(10*time.Second, PhaseReady)
}

func TestNewConnectionRestartsTheBackoffOfRoutedRequests(t *testing.T) {
	d := newDeviceWithLostRelay(t)
	for requestCount := d.requestCounts["far"]; d.requestCounts["far"] == requestCount; {
		d.step()
	}
	d.disconnect("near")
	d.connectRelay("near", ProgressReached)
	d.step()
	d.answers["far"] = ProgressReached
	d.expectAfter(3*time.Second, PhaseReady)
}

func TestReadyPeerThatIsRevokedOrRestoredIsNoLongerRequired(t *testing.T) {
	for name, loseReadyPeer := range map[string]func(*testDevice){
		"revoked": func(d *testDevice) { d.revoked = []string{"lost"} },
		"restored": func(d *testDevice) {
			d.connect(Peer{Name: "lost", IsRelay: true, RunID: 2, State: StateRecovering}, ProgressReached)
		},
		"emptied": func(d *testDevice) {
			d.connect(Peer{Name: "lost", IsRelay: true, RunID: 2, State: StateJoining}, ProgressReached)
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := newTestDevice(t, false, Config{})
			d.ObserveMark(servedMark)
			d.connectRelay("lost", ProgressFetching)
			d.connect(Peer{Name: "other", IsRelay: true, State: StateRecovering}, ProgressReached)
			d.expectAfter(time.Minute, PhaseCatchingUp)
			d.disconnect("lost")
			d.expectAfter(time.Hour, PhaseCatchingUp, "lost")
			loseReadyPeer(d)
			d.expectAfter(2*time.Second, PhaseReady)
		})
	}
}

func TestRunningDeviceWithTheSameNameCausesNoEndlessRecoveries(t *testing.T) {
	d := newTestDevice(t, false, Config{Durable: Durable{StateReady, 1}, StartCount: 100})
	d.connectRelay("near", ProgressReached)
	countRecoveries := func(runID uint64) (count int) {
		for range 10 {
			// The other device has recovered from this one's mark.
			if d.ObserveMark(Mark{Epoch: d.GetCurrent().Epoch + 1, MergedCount: 100, RunID: runID}); d.GetCurrent().State != StateReady {
				count++
			}
			d.expectAfter(5*time.Second, PhaseReady)
		}
		return count
	}
	for _, runID := range []uint64{7, 8} {
		if count := countRecoveries(runID); count != 2 {
			t.Errorf("the marks of run %d caused %d recoveries, expected 2", runID, count)
		}
	}
}

func TestUploadsToATabletThatHasLeftAreNotAwaited(t *testing.T) {
	d := newTestDevice(t, false, Config{})
	d.ObserveMark(servedMark)
	d.connectRelay("near", ProgressReached)
	d.connect(Peer{Name: "neighbour", State: StateReady, HasMark: true}, ProgressUnanswered)
	d.step()
	d.RecordAnswer(Answer{Name: "neighbour", State: StateReady, IsDirect: true, UploadCutoff: 1})
	d.RecordProgress("neighbour", ProgressReached)
	delete(d.answers, "neighbour")
	d.expectAfter(time.Hour, PhaseBarrier, "neighbour")
	d.disconnect("neighbour")
	d.expectAfter(absentPeerTimeout+time.Second, PhaseReady)
}

func TestFullProvisionalRelayDelaysAllButANewDeviceWithAReadyPeer(t *testing.T) {
	for name, test := range map[string]struct {
		config  Config
		isReady bool
		awaited []string
	}{
		"new":      {isReady: true},
		"wiped":    {config: Config{Record: Record{Mark: servedMark}}, awaited: []string{"full"}},
		"restored": {config: Config{Durable: Durable{State: StateRecovering}, StartCount: 10}},
	} {
		t.Run(name, func(t *testing.T) {
			d := newTestDevice(t, false, test.config)
			d.connect(Peer{Name: "other", IsRelay: true, State: StateRecovering}, ProgressReached)
			d.connect(Peer{Name: "full", IsRelay: true, State: StateRecovering, IsProvisional: true, IsFull: true}, ProgressReached)
			d.expectAfter(time.Minute, PhaseCatchingUp, test.awaited...)
			if d.input.Peers[0].State = StateReady; test.isReady {
				d.expectAfter(3*time.Second, PhaseReady)
			} else {
				d.expectAfter(time.Hour, PhaseCatchingUp, test.awaited...)
			}
		})
	}
}
