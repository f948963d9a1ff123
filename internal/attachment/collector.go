package attachment

import (
	"cmp"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/files"
)

const (
	// maxRetention is how long a relay keeps an unreferenced file, which a revert or a device that was offline may refer to again.
	maxRetention = 30 * 24 * time.Hour
	// A file is marked, and later removed, by a scan. So it stays up to two intervals longer than its retention.
	scansPerRetention = 8
	maxScanInterval   = 24 * time.Hour
	// minErasureMargin is how long an erasure may take before it is overdue, unless a quarter of the retention is longer.
	minErasureMargin = 10 * time.Minute
)

// collector follows the references in the state, and removes the files that have had none for the retention.
// Service.mutex guards it, and only the maintenance task writes the fields of scans.
type collector struct {
	// marks has the unreferenced files. hasUnsavedMarks says that one was added or removed since marksSavedAt.
	marks           map[files.Ref]mark
	hasUnsavedMarks bool
	marksSavedAt    time.Time
	// used is not nil during a scan. It has the files that were written, offered or referred to since its start.
	used      map[files.Ref]bool
	overdueAt time.Time

	// The last scan ended at scannedAt, and the next one starts at earliestScan at the soonest, unless isScanRequested.
	scannedAt, earliestScan time.Time
	isScanRequested         bool
	firstScannedAt          time.Time
	// inventoryStart is when the first scan of this directory began. The file of an older reference may have been on an earlier disk.
	inventoryStart time.Time
	// isFollowing says that the missing files reflect the log below position.
	isFollowing bool
	position    uint64
	// hasCollected says that the last scan was allowed to remove files.
	hasCollected bool

	// A pass that has ended is complete if it has read all references.
	startedPassCount, endedPassCount, completePassCount uint64
	isPassRequested                                     bool
}

// mayCollect is false on a relay that may lack a reference. No other relay can have one for the only relay,
// so with Config.RetentionAge that one also erases while no tablet is connected.
func (s *Service) mayCollect() bool {
	return !s.config.IsRelay || s.host.IsCurrent() || s.config.RetentionAge > 0 && s.isSoleRelay() && s.host.IsIsolated()
}

// updateReferences reads the new values, or all of them if that is due or isScanRequested.
func (s *Service) updateReferences(isScanRequested bool) error {
	c, now := &s.collector, time.Now()
	// The wall clock also runs while the device is suspended.
	isDue := now.Round(0).Sub(c.scannedAt).Abs() >= min(s.getRetention()/scansPerRetention, maxScanInterval)
	// The deletion of its keys is the only way to give up a damaged or lost file.
	isDamaged := len(s.pinned.ListDamaged()) > 0
	if !s.config.IsRelay {
		if now.Before(c.earliestScan) || !isDamaged && (s.config.RetentionAge == 0 || !isDue) {
			return nil
		}
		return s.scanReferences()
	}
	err := ErrLogGap
	if c.isFollowing {
		err = s.followLog()
	}
	status := s.GetStatus()
	isDue = isDue || isDamaged || status.DamagedCount > 0 || s.hasLostFiles()
	if !isScanRequested && (now.Before(c.earliestScan) || c.isFollowing && !isDue && (c.hasCollected || !s.mayCollect())) {
		return err
	}
	return s.scanReferences()
}

func (s *Service) hasLostFiles() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.record.counts[StateLost] > 0
}

// classifyAbsence returns the state of a file that this directory has never had, for a reference of the time writtenAt.
func (c *collector) classifyAbsence(writtenAt time.Time) State {
	if writtenAt.Before(c.inventoryStart) {
		return StateUnknown
	}
	return StateAbsent
}

// followLog adds the references in the new blocks to the record, unless the relay has their files.
func (s *Service) followLog() (err error) {
	c := &s.collector
	position, err := s.host.ReadNewValues(s.ctx, c.position, func(value []byte, writtenAt time.Time) {
		for ref := range FindReferences(value) {
			s.mutex.Lock()
			wasMarked := c.isMarked(ref)
			c.unmark(ref)
			s.record.renewNumber(ref)
			s.mutex.Unlock()
			// The inventory omits a marked file.
			if s.checkFile(ref, c.classifyAbsence(writtenAt)); wasMarked && s.Has(ref) {
				s.mutex.Lock()
				s.recordStored(ref)
				s.mutex.Unlock()
			}
		}
	})
	c.position, c.isFollowing = position, err == nil
	return err
}

// scanReferences compares the record with the state and the disk, marks the unreferenced files, and collects if mayCollect holds.
func (s *Service) scanReferences() error {
	c, start, referenced := &s.collector, time.Now(), make(map[files.Ref]State)
	mayCollect := s.mayCollect()
	_ = s.appendInventory() // The end of the pass reports a failure.
	saved := s.readInventory()
	// A start in the future is from a clock that has since been corrected.
	if c.inventoryStart = saved.start; !saved.stored[scanMarker] || saved.start.After(start) {
		c.inventoryStart = start.Truncate(time.Millisecond)
	}
	s.mutex.Lock()
	c.used = make(map[files.Ref]bool)
	unsavedBytes := len(s.record.unsaved)
	s.mutex.Unlock()
	defer func() {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		c.used = nil
	}()
	position, scanError := s.host.ScanValues(s.ctx, func(value []byte, writtenAt time.Time) {
		for ref := range FindReferences(value) {
			if referenced[ref] != StateUnknown {
				referenced[ref] = c.classifyAbsence(writtenAt)
			}
		}
	})
	pinned, pinnedError := s.pinned.List()
	unpinned, err := s.unpinned.List()
	entries := slices.Concat(pinned, unpinned)
	if err = errors.Join(pinnedError, err); err == nil && s.config.IsRelay {
		s.checkReferenced(referenced, entries, saved)
	}
	c.earliestScan = time.Now().Add(dutyDivisor * time.Since(start))
	if err = errors.Join(err, scanError); err != nil {
		return err
	}
	s.mutex.Lock()
	c.scannedAt, c.hasCollected, c.position, c.isFollowing = time.Now(), mayCollect, position, true
	c.firstScannedAt = cmp.Or(c.firstScannedAt, c.scannedAt)
	s.mutex.Unlock()
	if s.config.IsRelay {
		if err := s.followLog(); err != nil {
			return err
		}
	}
	s.markUnreferenced(referenced, entries)
	if mayCollect {
		err = s.collect()
	}
	s.updateErasureDeadline(entries)
	if err = errors.Join(err, s.compactInventory(saved, entries, unsavedBytes)); err != nil {
		s.config.Logger.Warn("cannot collect the unreferenced attachments", "error", err)
	}
	return nil
}

// checkReferenced adds the referenced files that this relay lacks to the record. referenced has the results of classifyAbsence.
// entries is a listing of the stores, and saved precedes it.
func (s *Service) checkReferenced(referenced map[files.Ref]State, entries []files.Entry, saved inventory) {
	for _, entry := range entries {
		saved.stored[entry.Ref] = saved.stored[entry.Ref] || !entry.IsPartial
	}
	var isChanged bool
	for ref, state := range referenced {
		if saved.stored[ref] || saved.missing[ref].State.wasStored() {
			state = StateLost
		} else if !saved.stored[scanMarker] {
			state = StateUnknown
		}
		isChanged = s.ctx.Err() == nil && s.checkFile(ref, state) || isChanged
	}
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if c, now := &s.copier, time.Now().Round(0); now.Sub(c.renewedAt).Abs() >= maxScanInterval {
		for _, ref := range s.record.listRefs(0, s.record.lastNumber) {
			s.record.renewNumber(ref)
		}
		c.renewedAt, isChanged = now, true
	}
	s.copier.isUrgent = s.copier.isUrgent || isChanged
}

// markUnreferenced follows a complete scan. It keeps the mark of a file that has not yet arrived, and gives up an absent file without a reference.
func (s *Service) markUnreferenced(referenced map[files.Ref]State, entries []files.Entry) {
	c, newMark := &s.collector, makeMark(0)
	isUnreferenced := func(ref files.Ref) bool { return referenced[ref] == stateStored && !c.used[ref] }
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for ref := range c.marks {
		if referenced[ref] != stateStored {
			c.removeMark(ref)
		}
	}
	markCount := len(c.marks)
	for _, entry := range entries {
		if isUnreferenced(entry.Ref) && !c.isMarked(entry.Ref) {
			c.addMark(entry.Ref, newMark)
		}
	}
	for ref, entry := range s.record.entries {
		switch {
		case !isUnreferenced(ref):
		case entry.State != StateDamaged:
			s.record.removeEntry(ref)
			s.notify()
		case !c.isMarked(ref):
			c.addMark(ref, newMark) // Its file is gone.
		}
	}
	for _, p := range s.peers {
		if len(c.marks) > markCount && s.config.IsRelay && p.config.IsRelay {
			p.hasNewMarks = true
			p.startQueries()
		}
	}
}

// collect removes the files whose retention has ended. It keeps an intact pinned one, which still has too few copies to survive until a revert.
func (s *Service) collect() (err error) {
	c := &s.collector
	s.mutex.Lock()
	marks := maps.Clone(c.marks)
	s.mutex.Unlock()
	for ref, m := range marks {
		if ref == makeErasedRef(ref) && s.getAge(m) < erasedMarkRetention {
			continue
		}
		if s.restorePin(ref); s.pinned.IsDamaged(ref) && s.discardPin(ref, func(*pin) bool { return !c.used[ref] }) {
			s.config.Logger.Warn("removed a damaged attachment that no value refers to", "attachment", ref)
		}
		if s.getAge(m) >= s.getRetention() {
			err = errors.Join(err, s.removeMarked(ref))
		}
	}
	return errors.Join(err, s.unpinned.Sync())
}

// updateErasureDeadline takes a listing of the stores from before the collection.
func (s *Service) updateErasureDeadline(entries []files.Entry) {
	c, age := &s.collector, s.config.RetentionAge
	s.mutex.Lock()
	defer s.mutex.Unlock()
	c.overdueAt = time.Time{}
	for _, entry := range entries {
		deadline := c.marks[entry.Ref].since.Add(age + max(age/4, minErasureMargin))
		if age > 0 && c.isMarked(entry.Ref) && (c.overdueAt.IsZero() || deadline.Before(c.overdueAt)) {
			c.overdueAt = deadline
		}
	}
}

// removeMarked keeps a file that has been used meanwhile.
func (s *Service) removeMarked(ref files.Ref) error {
	s.placement.Lock()
	defer s.placement.Unlock()
	s.mutex.Lock()
	isMarked, isPinned := s.collector.isMarked(ref), s.pins[ref] != nil
	s.mutex.Unlock()
	if !isMarked || isPinned {
		return nil
	}
	// A relay's partly received file is in the directory of the pinned ones.
	err := errors.Join(s.pinned.Remove(ref), s.removeUnpinned(ref))
	if errors.Is(err, files.ErrInUse) {
		return nil
	} else if err == nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if m, isMarked := s.collector.marks[ref]; isMarked && s.config.IsRelay && s.getRetention() < maxRetention {
			s.collector.addMark(makeErasedRef(ref), m)
		}
		s.collector.removeMark(ref)
		s.record.removeEntry(ref)
	}
	return err
}

func (s *Service) removeUnpinned(ref files.Ref) error {
	wasStored := s.config.IsRelay && s.unpinned.HasBytes(ref)
	err := s.unpinned.Remove(ref)
	if err == nil {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		if s.cache.remove(ref); wasStored {
			s.growthBytes -= ref.Size
		}
	}
	return err
}
