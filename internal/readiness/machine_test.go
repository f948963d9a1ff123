package readiness

import (
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
)

var startTime = time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC)

// testDevice steps a machine. The devices in answers reply to every request, with a target of that progress.
type testDevice struct {
	*Machine
	t       *testing.T
	input   Input
	revoked []string
	answers map[string]Progress
	// statuses has the incarnation and state of the devices that are not connected. The default is a ready one.
	statuses map[string]Answer
	// requestCounts counts the requests for each device.
	requestCounts map[string]int
}

var servedMark = Mark{Epoch: 1, MergedCount: 100, ReplicatedCount: 90, RunID: 7}

func newTestDevice(t *testing.T, isRelay bool, config Config) *testDevice {
	d := &testDevice{t: t, answers: map[string]Progress{}, statuses: map[string]Answer{}, requestCounts: map[string]int{}}
	d.input = Input{Now: startTime, MergedCount: 100, HasTriedSeeds: true}
	d.input.CheckHeads = func(name string, heads []block.Ref) ([]block.Ref, Progress) {
		return heads, max(d.answers[name], ProgressFetching)
	}
	config.RunID = 1
	d.Machine = NewMachine(config, NewTable(Identity{Name: "device", IsRelay: isRelay, IsRevoked: func(name string) bool { return slices.Contains(d.revoked, name) }}, nil))
	return d
}

func (d *testDevice) connect(peer Connection, progress Progress) {
	peer.HasAnnounced, peer.ID = true, uint64(d.input.Now.UnixNano())
	d.input.Connections, d.answers[peer.Name] = append(d.input.Connections, peer), progress
	d.table.AddPeer(d.input.Now, peer.Name, peer.IsRelay)
}

func (d *testDevice) connectRelay(name string, progress Progress) {
	d.connect(Connection{Name: name, IsRelay: true, State: StateReady}, progress)
}

func (d *testDevice) disconnect(name string) {
	d.input.Connections = slices.DeleteFunc(d.input.Connections, func(peer Connection) bool { return peer.Name == name })
	delete(d.answers, name)
}

func (d *testDevice) step() {
	sourceQuestions, request := d.Update(d.input)
	for _, question := range slices.Concat(sourceQuestions, request.Questions) {
		name := question.Name
		d.requestCounts[name]++
		answer, found := d.statuses[name]
		if index := slices.IndexFunc(d.input.Connections, func(peer Connection) bool { return peer.Name == name }); index >= 0 {
			answer.RunID, answer.State = d.input.Connections[index].RunID, d.input.Connections[index].State
		} else if !found {
			answer.State = StateReady
		}
		answer.Name, answer.IsRelay, answer.Tag, answer.IncarnationID = name, d.table.IsRelay(name), question.Tag, max(1, answer.IncarnationID)
		if d.answers[name] != ProgressUnanswered && d.AcceptsAnswer(answer) {
			d.RecordAnswer(answer, nil)
		}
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
	d.RecordRelays([]string{"near", "far"}, nil)
	d.expectAfter(24*time.Hour, PhaseWaiting, "far")
	return d
}

func TestBarrierEndsOnlyWithAnAnswerOrARevocation(t *testing.T) {
	d := newDeviceWithLostRelay(t)
	if limit := int(24*time.Hour/maxRequestInterval) + 6; d.requestCounts["far"] > limit || d.requestCounts["near"] > limit {
		t.Errorf("request counts = %v, expected at most %d", d.requestCounts, limit)
	}
	d.answers["far"] = ProgressUnreachable
	d.expectAfter(time.Hour, PhaseWaiting, "far")
	d.answers["far"] = ProgressReached
	d.expectAfter(2*time.Second, PhaseReady)
	if current := d.GetCurrent(); current.State != StateReady || current.Epoch != servedMark.Epoch+1 {
		t.Errorf("current = %+v, expected ready in the next epoch", current)
	}

	d = newDeviceWithLostRelay(t)
	d.revoked = []string{"far"}
	requestCount := d.requestCounts["near"]
	if d.step(); d.GetPhase() == PhaseReady || d.requestCounts["near"] != requestCount+1 {
		t.Fatalf("after the revocation: phase %v, %d requests for near; expected a wait for a further answer", d.GetPhase(), d.requestCounts["near"])
	}
	d.expectAfter(time.Second, PhaseReady)
}

func TestNewDeviceWaitsNeitherForLostRelaysNorForGaps(t *testing.T) {
	d := newTestDevice(t, false, Config{})
	d.RecordRelays([]string{"far"}, nil)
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
		d := newTestDevice(t, false, Config{Durable: Durable{State: StateReady, Epoch: 2}, StartCount: 50, ForceReady: true})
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
	forced := newTestDevice(t, false, Config{Durable: Durable{State: StateRecovering, Epoch: 1}, StartCount: 50, ForceReady: true})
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
	d.RecordRelays([]string{"far"}, nil)
	d.connectRelay("near", ProgressReached)
	d.step()
	d.Update(d.input)
	next, _ := d.GetUnsaved()
	if next.State != StateReady {
		t.Fatalf("unsaved state = %v, expected ready", next.State)
	}
	d.ObserveMark(servedMark)
	d.RecordSaved(next)
	if d.expectAfter(time.Minute, PhaseWaiting, "far"); d.saved.State != StateJoining {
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
	d.connect(Connection{Name: "near", IsRelay: true, State: StateReady, HeadsDigest: "first"}, ProgressAmbiguous)
	d.expectAfter(time.Minute, PhaseCatchingUp)
	d.input.Connections[0].HeadsDigest = "second"
	if d.expectAfter(time.Minute, PhaseCatchingUp); d.requestCounts["near"] != 3 {
		t.Errorf("%d requests, expected the first one and one for each digest", d.requestCounts["near"])
	}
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
			d.connect(Connection{Name: "lost", IsRelay: true, RunID: 2, State: StateRecovering}, ProgressReached)
		},
		"emptied": func(d *testDevice) {
			d.connect(Connection{Name: "lost", IsRelay: true, RunID: 2, State: StateJoining}, ProgressReached)
		},
	} {
		t.Run(name, func(t *testing.T) {
			d := newTestDevice(t, false, Config{})
			d.ObserveMark(servedMark)
			d.connectRelay("lost", ProgressFetching)
			d.connect(Connection{Name: "other", IsRelay: true, State: StateRecovering}, ProgressReached)
			d.expectAfter(time.Minute, PhaseCatchingUp)
			d.disconnect("lost")
			d.expectAfter(time.Hour, PhaseCatchingUp, "lost")
			loseReadyPeer(d)
			d.expectAfter(2*time.Second, PhaseReady)
		})
	}
}

func TestRunningDeviceWithTheSameNameCausesNoEndlessRecoveries(t *testing.T) {
	d := newTestDevice(t, false, Config{Durable: Durable{State: StateReady, Epoch: 1}, StartCount: 100})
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

func TestShownHeadsAreStrandedOnlyOnceEveryRelayHasAnswered(t *testing.T) {
	d := newTestDevice(t, false, Config{StartCount: 1, Record: Record{Mark: servedMark, ShownHeads: []block.Ref{{ID: block.ID{1}}}}})
	d.connectRelay("near", ProgressReached)
	d.RecordRelays([]string{"near", "far"}, nil)
	if d.expectAfter(time.Minute, PhaseWaiting, "far"); d.ListStrandedHeads() != nil {
		t.Errorf("ListStrandedHeads = %v while a relay is awaited, expected nil", d.ListStrandedHeads())
	}
	carriedHeads := []block.Ref{{ID: block.ID{2}}}
	if d.ReplaceShownHeads(carriedHeads); !slices.Equal(d.GetShownHeads(), carriedHeads) {
		t.Errorf("GetShownHeads = %v, expected %v", d.GetShownHeads(), carriedHeads)
	}
	d.expectAfter(time.Second, PhaseReady)
}
