package syncer

import (
	"bytes"
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/norvane/dagkv/internal/control"
	"github.com/norvane/dagkv/internal/readiness"
	"github.com/norvane/dagkv/internal/store"
)

const (
	recordFileName = "fleet"
	// recordSpareBytes is the room for about a hundred further entries and saved heads on a full disk.
	recordSpareBytes = 4 << 10
)

// fleetRecord keeps a readiness.Record in a control file.
type fleetRecord struct {
	// Replica.mutex guards these. current has neither rows nor relays. isUrgent says that the saved record would mislead the next run.
	current  readiness.Record
	isUrgent bool
	// isRolledBack says that a peer has reported a rollback.
	isRolledBack bool

	// mutex guards the rest, and is held during a write. It is taken before Replica.mutex.
	mutex   sync.Mutex
	file    *control.File
	savedAt time.Time
	// hasFailed says that the last save has failed.
	hasFailed bool
	// isOutdated says that the disk has kept a record without a session of this run. The run then has an incarnation that it never saves.
	isOutdated bool
	// hasRollbackMarker mirrors the store's marker, which exists from a restore or a reported rollback until the ready state is durable again.
	hasRollbackMarker bool
}

// MarkRestored makes the next replica on a copied or rolled-back store recovering, with a new incarnation and no trust in its heads.
func MarkRestored(restored *store.Store) error {
	return errors.Join(restored.SetRollbackMarker(true), restored.PutSettings(RecoveringSetting()), restored.Sync())
}

// openRecord reads the record, or else that of a released build.
func (r *Replica) openRecord() (err error) {
	f := &r.record
	if f.file, err = r.store.OpenControlFile(recordFileName, recordSpareBytes); err != nil {
		return err
	}
	record, decodeError := readiness.DecodeRecord(f.file.Get())
	if released, isStale := r.store.ReadReleasedFleetRecord(); decodeError != nil {
		record, decodeError = readiness.DecodeReleasedRecord(released)
		record.IsReady = record.IsReady && !isStale
	}
	if decodeError != nil || record.Name != r.config.Name {
		record = readiness.Record{Name: r.config.Name, IsRenamed: decodeError == nil}
	}
	if f.hasRollbackMarker, err = r.store.HasRollbackMarker(); f.hasRollbackMarker {
		record.IsReady, record.ShownHeads = false, nil
	}
	f.current = record
	return err
}

// chooseRebuiltState returns the state of a replica whose store has been rebuilt as it started.
func (r *Replica) chooseRebuiltState() (store.Setting, error) {
	record := &r.record.current
	if !record.IsReady {
		return RecoveringSetting(), nil
	}
	// A relay has lost its device table too, and must get the marks of the tablets from the other relays.
	needsDevices := r.config.IsRelay && len(record.Relays) > 0
	if r.store.IsRebuiltWhole() && r.store.View().BlockCount >= record.Mark.MergedCount && !needsDevices {
		return makeStateSetting(readiness.Durable{State: StateReady, Epoch: record.Mark.Epoch}, r.config.RunID), nil
	}
	// A further rebuild must not take the rebuilt log for the one that was served.
	if record.IsReady = false; r.record.file.Save(record.Encode()) == nil {
		return RecoveringSetting(), nil
	}
	return RecoveringSetting(), r.store.RemoveControlFile(recordFileName)
}

// loadRecord enters the relays and the rows of the record in the device table. Those of a device that the previous CA had revoked are void.
func (r *Replica) loadRecord() {
	record, table, forgotten := &r.record.current, r.devices.table, r.devices.revoked.forgotten
	for _, name := range record.Relays {
		if !forgotten[name] {
			table.AddRelay(name)
		}
	}
	for _, rows := range record.Rows {
		table.GetRowSet().Join(rows)
	}
	table.GetRowSet().RemoveDevices(forgotten)
	record.Relays, record.Rows = nil, nil
}

// saveRecord writes the record if it has changed, and then starts the sessions whose entries it has added. A change that a crash may undo waits
// for deviceSaveInterval, unless now is zero, as in Close. It takes the mutex itself, and the next call retries a failure.
func (r *Replica) saveRecord(now time.Time) {
	f := &r.record
	f.mutex.Lock()
	defer f.mutex.Unlock()
	r.mutex.Lock()
	r.adoptIncarnation()
	isReady := r.updateRecord(now.IsZero())
	started, ownRows := r.addEntries()
	isUrgent := f.isUrgent
	f.isUrgent = false
	var data []byte
	if isUrgent || f.hasFailed || now.IsZero() || now.Sub(f.savedAt).Abs() >= deviceSaveInterval {
		data = r.encodeRecord(ownRows)
	}
	needsMarker := (f.isRolledBack || f.hasRollbackMarker) && !isReady
	r.mutex.Unlock()
	// The marker is an empty file, which a full disk accepts even if it copies on write.
	if needsMarker != f.hasRollbackMarker && r.store.SetRollbackMarker(needsMarker) == nil {
		f.hasRollbackMarker = needsMarker
	}
	isOutdated := data != nil && (f.hasFailed || !bytes.Equal(data, f.file.Get())) && !r.writeRecord(now, data, isUrgent)
	if len(started) == 0 {
		return
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if isOutdated && !f.isOutdated && !r.config.IsRelay {
		// The next run must not answer for these sessions with the heads of that record.
		f.isOutdated = true
		r.readiness.machine.DrawIncarnation()
		r.adoptIncarnation()
		started, ownRows = r.addEntries()
	}
	r.startExchanges(started, ownRows)
}

// updateRecord copies the machine's state to the record.
func (r *Replica) updateRecord(isClosing bool) (isReady bool) {
	f, machine := &r.record, r.readiness.machine
	r.raiseOwnMark()
	previous := f.current
	isReady = machine.GetCurrent().State == StateReady
	f.current.Mark, f.current.ShownHeads = r.devices.table.GetMark(r.config.Name), machine.GetShownHeads()
	f.current.IsRenamed, f.current.IsReady = f.current.IsRenamed && !isReady, isReady
	if isClosing && isReady {
		f.current.SetShownHeads(store.ListRefs(r.store.View().Heads))
	}
	if !r.config.IsRelay && isReady && !previous.IsReady {
		f.current.SavedHeads.SetDefault(store.ListRefs(r.store.View().Heads))
		r.renewEntries() // They spread Row.HasServed.
	}
	f.isUrgent = f.isUrgent || previous.IsReady != isReady || previous.Mark.Epoch != f.current.Mark.Epoch || !slices.Equal(previous.ShownHeads, f.current.ShownHeads)
	return isReady
}

func (r *Replica) encodeRecord(ownRows readiness.DeviceRows) []byte {
	record := r.record.current
	if record.Relays = r.devices.table.ListRelays(); !r.config.IsRelay {
		record.Rows = r.devices.table.GetRowSet().ListCarried()
	}
	if len(ownRows.Rows) > 0 {
		record.Rows = append(slices.DeleteFunc(record.Rows, func(rows readiness.DeviceRows) bool { return rows.Owner == ownRows.Owner }), ownRows)
	}
	if r.record.isOutdated {
		record.IncarnationID = 0
	}
	return record.Encode()
}

// writeRecord removes a record that would mislead the next run, which then draws an incarnation. The node goes on, since it may have the only copy of a write.
// It returns false if the removal has failed too.
func (r *Replica) writeRecord(now time.Time, data []byte, isUrgent bool) bool {
	f := &r.record
	var removeError error
	err := f.file.Save(data)
	if f.hasFailed, f.savedAt = err != nil, now; err == nil {
		err = r.store.RemoveReleasedFleetRecord()
	} else if isUrgent {
		removeError = errors.Join(r.store.RemoveControlFile(recordFileName), r.store.RemoveReleasedFleetRecord())
	}
	if err = errors.Join(err, removeError); err != nil {
		r.logger.Debug("the fleet record is unsaved, and the write will be retried", "error", err)
	}
	return removeError == nil
}
