package recovery

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/store/layout"
	"github.com/norvane/dagkv/internal/store/mergelog"
)

// Phase is the next step of a rebuild. Each step can be repeated after a crash or a failure.
type Phase uint8

// The phases, in order. Damage to the log alone starts at PhaseIngest, with a suffix of the log.
const (
	// PhaseNone is a store without a rebuild.
	PhaseNone Phase = iota
	// PhaseDiscard moves the log to the salvage directory, and removes the index.
	PhaseDiscard
	// PhaseIngest ingests the valid packs of the salvage directory as if a peer had sent
	// them. Those above a lost block stay staged until it returns.
	PhaseIngest
	// PhaseUnacknowledged lasts until the store's owner has recorded that log positions
	// have changed, and that blocks that were visible may be gone.
	PhaseUnacknowledged
)

// phaseFileNames are the names of the one empty file that persists the phase. A rename is atomic, and needs no free space.
var phaseFileNames = [...]string{PhaseDiscard: "REBUILD", PhaseIngest: "REBUILD.ingest", PhaseUnacknowledged: "REBUILD.done"}

// Rebuild owns all the state of a store's rebuild: its cause in this run, its phase and its files. It is safe for concurrent use.
type Rebuild struct {
	root                      layout.Directory
	log, salvaged, unreadable mergelog.Files

	// hasUnreadable says that the directory unreadable exists. rereads belongs to the caller of IsRereadDue.
	hasUnreadable atomic.Bool
	rereads       RereadSchedule
	// ingestions has the last one in this run of each kept file. It belongs to the caller of DrainUnreadable.
	ingestions map[string]ingestion

	// cause is why the open index must be discarded. needed is closed when it is first set.
	cause  atomic.Pointer[error]
	needed chan struct{}

	mutex sync.Mutex
	phase Phase
	// hasChangedLog holds from PhaseIngest until Acknowledge, also if further damage returns to PhaseDiscard.
	hasChangedLog bool
}

// NewRebuild returns the rebuild of the store in root, which is usable after LoadPhase.
func NewRebuild(root layout.Directory) *Rebuild {
	return &Rebuild{
		root: root, needed: make(chan struct{}), ingestions: make(map[string]ingestion),
		log:        mergelog.Files{Directory: root.GetChild(layout.LogDirectoryName)},
		salvaged:   mergelog.Files{Directory: root.GetChild(layout.SalvageDirectoryName)},
		unreadable: mergelog.Files{Directory: root.GetChild(layout.UnreadableDirectoryName)},
	}
}

// LoadPhase reads the phase from the disk.
func (r *Rebuild) LoadPhase() error {
	names, err := r.root.List()
	if err != nil {
		return err
	}
	r.hasUnreadable.Store(slices.Contains(names, layout.UnreadableDirectoryName))
	r.phase = PhaseNone
	// Two files exist only if a copy has been written over the directory. The earliest phase includes the later ones.
	for phase := PhaseUnacknowledged; phase > PhaseNone; phase-- {
		if slices.Contains(names, phaseFileNames[phase]) {
			r.phase = phase
		}
	}
	r.hasChangedLog = r.phase >= PhaseIngest
	// Format 1 has no file for PhaseIngest.
	if r.phase == PhaseNone && slices.Contains(names, layout.SalvageDirectoryName) {
		return r.Require(PhaseIngest)
	}
	return nil
}

// GetPhase returns the next step.
func (r *Rebuild) GetPhase() Phase {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.phase
}

// Require durably returns to phase, unless an earlier one is due.
func (r *Rebuild) Require(phase Phase) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.hasChangedLog = r.hasChangedLog || phase == PhaseIngest
	if r.phase != PhaseNone {
		phase = min(phase, r.phase)
	}
	return r.setPhase(phase)
}

// HasChangedLog reports whether the open store's log has been cut or rebuilt since the last Acknowledge.
func (r *Rebuild) HasChangedLog() bool {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.hasChangedLog
}

// Acknowledge ends PhaseUnacknowledged, and no other phase.
func (r *Rebuild) Acknowledge() error { return r.advance(PhaseUnacknowledged, PhaseNone) }

// advance does nothing if further damage has returned the rebuild to an earlier phase than completed.
func (r *Rebuild) advance(completed, next Phase) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.hasChangedLog = next != PhaseNone
	if r.phase != completed {
		return nil
	}
	return r.setPhase(next)
}

func (r *Rebuild) setPhase(phase Phase) (err error) {
	oldPath, newPath := r.root.Join(phaseFileNames[r.phase]), r.root.Join(phaseFileNames[phase])
	switch {
	case phase == r.phase:
	case phase == PhaseNone:
		err = r.root.FS.Remove(oldPath)
	case r.phase == PhaseNone:
		var file vfs.File
		if file, err = r.root.FS.Create(newPath, vfs.WriteCategoryUnspecified); err == nil {
			r.phase, err = phase, errors.Join(file.Sync(), file.Close())
		}
	default:
		err = r.root.FS.Rename(oldPath, newPath)
	}
	if err != nil {
		return err
	}
	r.phase = phase
	return r.root.Sync()
}

// ReportDamage records that the open index must be discarded. For the first cause, it calls onFirst before Needed is closed.
func (r *Rebuild) ReportDamage(cause error, onFirst func()) {
	if r.cause.CompareAndSwap(nil, &cause) {
		onFirst()
		close(r.needed)
	}
}

// ReportFailure replaces the cause with the error of an attempt to rebuild.
func (r *Rebuild) ReportFailure(failure error) { r.cause.Store(&failure) }

// GetCause returns nil unless the open index must be discarded.
func (r *Rebuild) GetCause() error {
	if cause := r.cause.Load(); cause != nil {
		return *cause
	}
	return nil
}

// Needed returns a channel that ReportDamage closes.
func (r *Rebuild) Needed() <-chan struct{} { return r.needed }
