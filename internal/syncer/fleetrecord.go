package syncer

import (
	"errors"
	"slices"
	"sync"
	"time"

	"github.com/norvane/dagkv/internal/readiness"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/wire"
)

// fleetRecord keeps a readiness.Record on disk.
type fleetRecord struct {
	// Replica.mutex guards current and isRolledBack, which says that a peer has reported a rollback.
	current      readiness.Record
	isRolledBack bool

	// mutex guards the rest, and is held during a write. It is taken before Replica.mutex.
	mutex   sync.Mutex
	saved   readiness.Record
	savedAt time.Time
	// hasRollbackMarker mirrors the store's marker, which exists from a reported rollback until the ready state is durable again.
	hasRollbackMarker bool
}

// MarkRestored makes the next replica on a copied or rolled-back store recovering, and makes it wait for every relay.
func MarkRestored(restored *store.Store) error {
	return errors.Join(restored.MarkFleetRecordStale(), restored.PutSettings(RecoveringSetting()), restored.Sync())
}

// loadRecord follows loadDevices. Without a current record, any known relay may be the source of the blocks on the disk.
func (r *Replica) loadRecord() {
	f, table := &r.record, r.devices.table
	data, isStale := r.store.ReadFleetRecord()
	record, err := readiness.DecodeRecord(data)
	if err != nil || record.Name != r.config.Name {
		record, isStale = readiness.Record{Name: r.config.Name, IsRenamed: err == nil}, true
	}
	isStale = r.removeForgottenSources(&record) || isStale
	for _, name := range record.SourceRelays {
		table.AddRelay(name)
	}
	if isStale || f.isRolledBack {
		record.IsComplete = false
		record.AddSourceRelays(table.ListRelays()...)
	} else {
		f.saved = record
	}
	f.current = record
}

// chooseSalvagedState returns the state of a replica whose store has been salvaged as it started. It precedes loadRecord.
func (r *Replica) chooseSalvagedState() (store.Setting, error) {
	data, isStale := r.store.ReadFleetRecord()
	record, decodeError := readiness.DecodeRecord(data)
	if wasReady := decodeError == nil && !isStale && record.IsReady && record.Name == r.config.Name; !wasReady {
		return RecoveringSetting(), nil
	}
	// A relay has lost its device table too, and must get the marks of the tablets from the other relays.
	needsDevices := r.config.IsRelay && len(record.SourceRelays) > 0
	if r.store.IsRebuiltWhole() && r.store.View().BlockCount >= record.Mark.MergedCount && !needsDevices {
		return makeStateSetting(readiness.Durable{State: StateReady, Epoch: record.Mark.Epoch}, r.config.RunID), nil
	}
	// A further rebuild must not take the salvaged log for the one that was served.
	if record.IsReady = false; r.store.WriteFleetRecord(record.Encode()) == nil {
		return RecoveringSetting(), nil
	}
	return RecoveringSetting(), r.store.MarkFleetRecordStale()
}

// saveRecord writes the record if it has changed. A change of the mark's counts alone waits
// for deviceSaveInterval, unless now is zero. It takes the mutex itself, and the next call retries a failure.
func (r *Replica) saveRecord(now time.Time) {
	f := &r.record
	f.mutex.Lock()
	defer f.mutex.Unlock()
	r.mutex.Lock()
	r.raiseOwnMark()
	if r.config.IsRelay {
		// A relay merges the blocks of all others through the tree and through its tablets.
		f.current.AddSourceRelays(r.devices.table.ListRelays()...)
	}
	f.current.Mark, f.current.IsComplete = r.devices.table.GetMark(r.config.Name), r.readiness.machine.KnowsSourceRelays()
	isReady := r.readiness.machine.GetCurrent().State == StateReady
	f.current.IsRenamed, f.current.IsReady = f.current.IsRenamed && !isReady, isReady
	next := f.current
	needsMarker := (f.isRolledBack || f.hasRollbackMarker) && !isReady
	r.mutex.Unlock()
	// On a full disk the marker is the only durable evidence of the rollback, since every write below fails.
	if needsMarker != f.hasRollbackMarker && r.store.SetRollbackMarker(needsMarker) == nil {
		f.hasRollbackMarker = needsMarker
	}
	if next.DiffersOnlyInCounts(&f.saved) && (next.Mark == f.saved.Mark || now.Sub(f.savedAt).Abs() < deviceSaveInterval && !now.IsZero()) {
		return
	}
	if err := r.store.WriteFleetRecord(next.Encode()); err != nil {
		// A record that lacks a source relay must not pass for a complete one. Outdated counts are harmless.
		isMisleading := f.saved.IsComplete && (!next.IsComplete || !slices.Equal(next.SourceRelays, f.saved.SourceRelays) || f.saved.IsReady && !isReady)
		if isMisleading && r.store.MarkFleetRecordStale() == nil {
			f.saved = readiness.Record{}
		}
		r.logger.Debug("the fleet record is unsaved, and the write will be retried", "error", err)
		return
	}
	f.saved, f.savedAt = next, now
}

// addSourceRelays also tells the connected tablets. That message overtakes the blocks that come from those relays.
func (r *Replica) addSourceRelays(names ...string) {
	added := r.record.current.AddSourceRelays(names...)
	for _, name := range added {
		r.devices.table.AddRelay(name)
	}
	for _, s := range r.sessions {
		s.sendSourceRelays(added)
	}
}

// sendSourceRelays sends names only between two tablets. A relay is itself the source of all that a tablet receives from it.
func (s *Session) sendSourceRelays(names []string) {
	if len(names) > 0 && !s.peer.IsRelay && !s.replica.config.IsRelay {
		s.queue(&wire.SourceRelays{Names: names})
	}
}
