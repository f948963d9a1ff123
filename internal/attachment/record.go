package attachment

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/files"
)

const (
	// maxAbsence is how long a relay awaits a referenced file without a warning. Its tablet may be off for a weekend.
	maxAbsence = 72 * time.Hour
	// maxUnknownAbsence replaces it for StateUnknown.
	maxUnknownAbsence = 10 * time.Minute
)

// State says why a file is missing. Its values are saved.
type State uint8

const (
	stateStored State = iota
	// StateAbsent is that of a file that this relay has never stored. It is on its way, or on a device that is offline or gone.
	StateAbsent
	// StateLost is that of a file that this relay has stored, and has not removed itself.
	StateLost
	// StateDamaged is that of a file that has failed a read.
	StateDamaged
	// StateUnknown is that of an absent file with a reference from before the first scan of this directory. It may have been lost with an earlier disk.
	StateUnknown
	stateCount
)

func (s State) wasStored() bool { return s == StateLost || s == StateDamaged }

// MissingFile is a referenced file that this node should have, and has had no intact copy of since Since.
type MissingFile struct {
	files.Ref
	State State
	Since time.Time
}

// isOverdue reports an absence that no upload is likely to end.
func (f MissingFile) isOverdue(now time.Time) bool {
	return f.State == StateAbsent && now.Sub(f.Since) >= maxAbsence || f.State == StateUnknown && now.Sub(f.Since) >= maxUnknownAbsence
}

// record has the missing files: on a relay all that a value refers to and the damaged ones, and on a tablet the damaged pins.
// Service.mutex guards it.
type record struct {
	entries map[files.Ref]recordEntry
	// lastNumber is the highest recordEntry.number.
	lastNumber uint64
	// counts is indexed by State. overdueCount is as of the last pass.
	counts       [stateCount]int
	overdueCount int
	// unsaved has the encoded changes that the inventory lacks.
	unsaved []byte
}

type recordEntry struct {
	MissingFile
	// number orders the entries. It is renewed when the peers are to be asked again.
	number uint64
}

func (r *record) contains(ref files.Ref) bool { return r.entries[ref].State != stateStored }

// setState reports whether the state has changed. stateStored removes the entry.
func (r *record) setState(ref files.Ref, state State, now time.Time) bool {
	if r.entries[ref].State == state {
		return false
	}
	file := MissingFile{ref, state, now.Round(0)}
	r.putEntry(file)
	r.unsaved = appendInventoryEntry(r.unsaved, file)
	return true
}

func (r *record) putEntry(file MissingFile) {
	if r.removeEntry(file.Ref); file.State != stateStored {
		r.lastNumber++
		r.counts[file.State]++
		r.entries[file.Ref] = recordEntry{file, r.lastNumber}
	}
}

func (r *record) removeEntry(ref files.Ref) {
	if r.contains(ref) {
		r.counts[r.entries[ref].State]--
		delete(r.entries, ref)
	}
}

// renewNumber has the peers asked again, if ref is missing.
func (r *record) renewNumber(ref files.Ref) {
	if r.contains(ref) {
		r.putEntry(r.entries[ref].MissingFile)
	}
}

// listRefs returns the files whose numbers exceed afterNumber and are at most lastNumber, in that order.
func (r *record) listRefs(afterNumber, lastNumber uint64) (refs []files.Ref) {
	var entries []recordEntry
	for _, entry := range r.entries {
		if entry.number > afterNumber && entry.number <= lastNumber {
			entries = append(entries, entry)
		}
	}
	slices.SortFunc(entries, func(a, b recordEntry) int { return cmp.Compare(a.number, b.number) })
	for _, entry := range entries {
		refs = append(refs, entry.Ref)
	}
	return refs
}

func (r *record) countOverdue(now time.Time) (count int) {
	for _, entry := range r.entries {
		if entry.isOverdue(now) {
			count++
		}
	}
	return count
}

// Has reports whether this node has the complete file, and knows of no damage to it.
func (s *Service) Has(ref files.Ref) bool {
	s.placement.RLock()
	defer s.placement.RUnlock()
	return s.findStore(ref) != nil
}

func (s *Service) isDamaged(ref files.Ref) bool {
	return s.pinned.IsDamaged(ref) || s.unpinned.IsDamaged(ref)
}

// checkFile updates the entry of a file that this node should have, and reports a new or changed one. absentState is that of a file that is not on the disk, unless the entry knows more.
// Only the maintenance task calls it.
func (s *Service) checkFile(ref files.Ref, absentState State) (isChanged bool) {
	if !s.Has(ref) {
		s.mutex.Lock()
		state := absentState
		switch previous := s.record.entries[ref].State; {
		case s.isDamaged(ref):
			state = StateDamaged
		case previous.wasStored():
			state = StateLost
		case previous != stateStored && absentState != StateLost:
			state = previous
		}
		isChanged = s.record.setState(ref, state, time.Now())
		s.mutex.Unlock()
		// A download that has ended since the first check has found no entry to remove.
		if !s.Has(ref) {
			return isChanged
		}
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.record.contains(ref) {
		s.recordStored(ref)
	}
	return false
}

// recordStored needs the mutex. It takes a file that has arrived or was repaired.
func (s *Service) recordStored(ref files.Ref) {
	if s.record.setState(ref, stateStored, time.Time{}) {
		s.notify()
	} else if s.config.IsRelay {
		s.record.unsaved = appendInventoryEntry(s.record.unsaved, MissingFile{Ref: ref})
	}
}

// recordDamage adds the files whose reads have failed, and removes those that were repaired or discarded.
func (s *Service) recordDamage() {
	damaged := s.pinned.ListDamaged()
	if s.config.IsRelay {
		damaged = append(damaged, s.unpinned.ListDamaged()...)
	}
	var isChanged bool
	for _, ref := range damaged {
		isChanged = s.checkFile(ref, StateLost) || isChanged
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.copier.isUrgent = s.copier.isUrgent || isChanged; s.record.counts[StateDamaged] == 0 {
		return
	}
	for ref, entry := range s.record.entries {
		if entry.State == StateDamaged && !slices.Contains(damaged, ref) {
			s.recordStored(ref)
		}
	}
}

// AcknowledgeUnknown gives each file with StateUnknown the state StateAbsent, so that backups omit it until it arrives.
func (s *Service) AcknowledgeUnknown(ctx context.Context) (count int, err error) {
	if err := s.rescanRecord(ctx); err != nil {
		return 0, err
	}
	s.mutex.Lock()
	for _, entry := range slices.Collect(maps.Values(s.record.entries)) {
		if entry.State == StateUnknown {
			s.record.setState(entry.Ref, StateAbsent, entry.Since)
			count++
		}
	}
	s.mutex.Unlock()
	// That pass saves the change. If it cannot, a restart only makes the backups fail again.
	return count, s.refreshRecord(ctx, false)
}

// rescanRecord returns once a relay that is ready has compared the record with the state and the disk.
func (s *Service) rescanRecord(ctx context.Context) error {
	if err := s.detectUse(ctx); err != nil {
		return err
	}
	return s.refreshRecord(ctx, true)
}

// copyRecord returns the oldest first. It omits the damaged files that no value refers to.
func (s *Service) copyRecord() (missing []MissingFile) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, entry := range slices.SortedFunc(maps.Values(s.record.entries), func(a, b recordEntry) int {
		return cmp.Or(a.Since.Compare(b.Since), cmp.Compare(a.number, b.number))
	}) {
		if !s.collector.isMarked(entry.Ref) {
			missing = append(missing, entry.MissingFile)
		}
	}
	return missing
}

// detectUse starts the service on a relay whose state has a reference, although neither it nor a peer has had a file.
func (s *Service) detectUse(ctx context.Context) error {
	s.mutex.Lock()
	isInUse := s.isInUse
	s.mutex.Unlock()
	if isInUse || !s.config.IsRelay {
		return nil
	}
	// A value that cannot be read is damage of the store, which reports it.
	_, _ = s.host.ScanValues(ctx, func(value []byte, _ time.Time) {
		for range FindReferences(value) {
			isInUse = true
		}
	})
	if isInUse {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		s.recordUse()
	}
	return context.Cause(ctx)
}
