package readiness

import (
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
)

// addEntry records a session of the incarnation 7 of owner with that of peer.
func (d *testDevice) addEntry(owner, peer string, peerID uint64) {
	role := RoleHolder
	if d.table.IsRelay(peer) {
		role = RoleRelay
	}
	row := d.table.rows.GetRows(owner).findRow(RowID{IncarnationID: 7}).addEntry(Peer{Incarnation{peer, peerID}, role})
	d.table.rows.Join(DeviceRows{Owner: owner, Rows: []Row{row}})
}

func newWipedDevice(t *testing.T, isRelay bool) *testDevice {
	d := newTestDevice(t, isRelay, Config{})
	d.ObserveMark(servedMark)
	d.connectRelay("near", ProgressReached)
	return d
}

func TestHolderIsAwaitedUntilItAnswersOrIsNoLongerNeeded(t *testing.T) {
	for name, endWait := range map[string]func(*testDevice){
		"its saved heads are merged": func(d *testDevice) { d.answers["holder"] = ProgressReached },
		"it is revoked":              func(d *testDevice) { d.revoked = []string{"holder"} },
		"its entry is removed":       func(d *testDevice) { d.table.rows.RemoveDevices(map[string]bool{"holder": true}) },
	} {
		for _, isRelay := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				d := newWipedDevice(t, isRelay)
				if isRelay {
					d.addEntry("holder", "device", 7)
				} else {
					d.addEntry("device", "holder", 1)
				}
				d.addEntry("unrelated", "near", 1)
				d.addEntry("unrelated", "other", 1)
				d.expectAfter(time.Hour, PhaseWaiting, "holder")
				d.answers["holder"] = ProgressUnreachable
				d.expectAfter(time.Hour, PhaseWaiting, "holder")
				endWait(d)
				d.expectAfter(3*time.Second, PhaseReady)
			})
		}
	}
}

func TestRemovedEntryVoidsTheAnswersOfTheRelays(t *testing.T) {
	d := newWipedDevice(t, false)
	d.RecordRelays([]string{"witness"}, nil)
	d.answers["witness"] = ProgressReached
	d.addEntry("device", "holder", 1)
	d.expectAfter(time.Minute, PhaseWaiting, "holder")
	delete(d.answers, "witness")
	d.table.rows.RemoveDevices(map[string]bool{"holder": true})
	d.expectAfter(time.Hour, PhaseWaiting, "witness")
}

func TestHoldersOfALostDeviceAreInherited(t *testing.T) {
	for name, loseDevice := range map[string]func(d *testDevice, name string){
		"recovering": func(d *testDevice, name string) {
			d.statuses[name], d.answers[name] = Answer{IncarnationID: 8, State: StateRecovering}, ProgressReached
		},
		"revoked": func(d *testDevice, name string) { d.revoked = append(d.revoked, name) },
	} {
		t.Run(name, func(t *testing.T) {
			d := newWipedDevice(t, false)
			d.RecordRelays([]string{"far"}, nil)
			d.addEntry("gateway", "far", 7)
			d.addEntry("gateway", "inner", 1)
			d.expectAfter(time.Minute, PhaseWaiting, "far")
			loseDevice(d, "far")
			d.expectAfter(time.Minute, PhaseWaiting, "gateway")
			loseDevice(d, "gateway")
			d.expectAfter(time.Minute, PhaseWaiting, "inner")
			d.answers["inner"] = ProgressReached
			d.expectAfter(maxRequestInterval+3*time.Second, PhaseReady)
		})
	}
}

func TestRecoveryOfARelayEndsTheWaitForItsHolders(t *testing.T) {
	d := newWipedDevice(t, false)
	d.RecordRelays([]string{"far"}, nil)
	d.addEntry("holder", "far", 7)
	d.statuses["far"], d.answers["far"] = Answer{IncarnationID: 8, State: StateRecovering}, ProgressReached
	d.expectAfter(time.Hour, PhaseWaiting, "holder")
	d.statuses["far"] = Answer{IncarnationID: 8, State: StateReady}
	d.expectAfter(maxRequestInterval+3*time.Second, PhaseReady)
}

func TestOverflowOfOwnEntriesEndsOnlyWithForceReady(t *testing.T) {
	d := newWipedDevice(t, false)
	for number := range uint64(maxEntriesPerDevice + 1) {
		d.addEntry("device", "holder", number)
	}
	d.answers["holder"] = ProgressReached
	d.expectAfter(time.Minute, PhaseWaiting, UnknownPeerName)
	d.ForceReady()
	d.expectAfter(2*time.Second, PhaseReady)
}

// The replaced entries may have named any relay, and the remaining ones name a relay that has its disk.
func TestTabletWithAnOverflowOfRelayEntriesIsAwaited(t *testing.T) {
	d := newWipedDevice(t, true)
	for number := range uint64(maxEntriesPerDevice + 1) {
		d.addEntry("holder", "near", number)
	}
	d.expectAfter(time.Minute, PhaseWaiting, "holder")
	d.answers["holder"] = ProgressReached
	d.expectAfter(maxRequestInterval+3*time.Second, PhaseReady)
}

func TestDeviceRestoresItsWritesBeforeItAwaitsThoseOfAHolder(t *testing.T) {
	d := newWipedDevice(t, false)
	d.addEntry("device", "holder", 1)
	d.statuses["holder"], d.answers["holder"] = Answer{IncarnationID: 8, State: StateRecovering, IsRestoringWrites: true}, ProgressReached
	d.input.IsRestoringWrites = true
	d.expectAfter(time.Minute, PhaseRestoringWrites, "holder")
	d.input.IsRestoringWrites = false
	d.expectAfter(time.Hour, PhaseAwaitingWrites, "holder")
	d.statuses["holder"] = Answer{IncarnationID: 8, State: StateRecovering}
	d.expectAfter(maxRequestInterval+3*time.Second, PhaseReady)
}

func TestNewDeviceNeedsAReadyPeer(t *testing.T) {
	d := newTestDevice(t, false, Config{})
	d.connect(Connection{Name: "restored", IsRelay: true, State: StateRecovering}, ProgressReached)
	d.expectAfter(time.Hour, PhaseCatchingUp)
	d.input.Connections[0].State = StateReady
	d.expectAfter(2*time.Second, PhaseReady)
}

func TestExactHeadsEndTheWaitUnlessAMarkIsAheadOfThem(t *testing.T) {
	for _, isRolledBack := range []bool{false, true} {
		record := Record{Mark: servedMark, ShownHeads: []block.Ref{{}}}
		d := newTestDevice(t, false, Config{Durable: Durable{State: StateRecovering}, StartCount: 10, Record: record})
		d.connectRelay("near", ProgressReached)
		d.RecordRelays([]string{"far"}, nil)
		d.expectAfter(time.Hour, PhaseWaiting, "far")
		if d.answers[""] = ProgressReached; isRolledBack {
			d.ObserveMark(Mark{Epoch: servedMark.Epoch, MergedCount: servedMark.MergedCount + 1, RunID: 8})
			d.expectAfter(time.Hour, PhaseWaiting, "far")
		} else {
			d.expectAfter(time.Second, PhaseReady)
		}
	}
}

func TestIncarnationChangesOnlyWithTheDisk(t *testing.T) {
	for name, test := range map[string]struct {
		saved    Durable
		recordID uint64
		isKept   bool
	}{
		"restart":             {Durable{State: StateReady}, 7, true},
		"start in a recovery": {Durable{State: StateRecovering}, 7, false},
		"lost control file":   {Durable{State: StateReady}, 0, false},
	} {
		d := newTestDevice(t, false, Config{Durable: test.saved, StartCount: 10, Record: Record{IncarnationID: test.recordID}})
		if id := d.GetIncarnationID(); id == 0 || id == 7 != test.isKept {
			t.Errorf("%s: incarnation = %d, expected that it stays 7: %t", name, id, test.isKept)
		}
	}
	d := newTestDevice(t, false, Config{Durable: Durable{State: StateReady}, StartCount: 10, Record: Record{IncarnationID: 7}})
	if d.ObserveMark(servedMark); d.GetIncarnationID() == 7 {
		t.Error("a rollback has kept the incarnation")
	}
}
