package attachment

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/norvane/dagkv/internal/files"
)

// duplicateDirectoryName is in the directory of the unpinned files. It has a second copy of each pinned file that was written on this node,
// so that one bad sector or one lost directory destroys no content that no peer has.
const duplicateDirectoryName = "duplicates"

// writeDuplicate returns a synced writer with content. The caller commits or aborts it.
func (s *Service) writeDuplicate(content io.Reader) (*files.Writer, error) {
	writer, err := s.duplicates.Create()
	if err != nil {
		return nil, err
	}
	if _, err = io.CopyBuffer(writer, content, make([]byte, files.ExtentBytes)); err == nil {
		err = writer.Sync()
	}
	if err != nil {
		writer.Abort()
		return nil, err
	}
	return writer, nil
}

// commitDuplicate needs placement for writing.
func (s *Service) commitDuplicate(writer *files.Writer, expected files.Ref) error {
	ref, err := writer.Commit()
	if err == nil && ref != expected {
		return errors.Join(fmt.Errorf("%w: %s was read back with other content", files.ErrDamaged, expected), s.duplicates.Remove(ref))
	}
	return err
}

// loadDuplicates needs the mutex. It pins a file of which only the duplicate is left, and returns the duplicates that have outlasted their pins.
func (s *Service) loadDuplicates(duplicates, unpinned []files.Entry, writtenCount uint64) (obsolete []files.Ref) {
	for _, p := range s.pins {
		// A restored or upgraded tablet has none. A relay has most of its pins from a peer, which keeps them.
		p.needsDuplicate = !s.config.IsRelay
	}
	for _, entry := range duplicates {
		switch p := s.pins[entry.Ref]; {
		case p != nil:
			p.needsDuplicate = false
		case slices.Contains(unpinned, entry):
			obsolete = append(obsolete, entry.Ref)
		default:
			p = s.addPin(entry.Ref)
			p.isNeeded, p.blockCount = true, writtenCount
			s.pinned.MarkDamaged(entry.Ref)
		}
	}
	return obsolete
}

// checkPin marks a pinned file as damaged if it is gone or has a wrong size.
func (s *Service) checkPin(ref files.Ref) {
	s.placement.RLock()
	defer s.placement.RUnlock()
	s.mutex.Lock()
	isPinned := s.pins[ref] != nil
	s.mutex.Unlock()
	if isPinned && !s.pinned.Has(ref) {
		s.pinned.MarkDamaged(ref)
	}
}

// restorePin replaces a damaged pinned file by its duplicate, if that is intact. It needs no free space.
func (s *Service) restorePin(ref files.Ref) {
	if !s.pinned.IsDamaged(ref) || !s.duplicates.Has(ref) || s.duplicates.Verify(ref) != nil {
		return
	}
	s.placement.Lock()
	defer s.placement.Unlock()
	if !s.pinned.IsDamaged(ref) || s.duplicates.Move(ref, s.pinned) != nil {
		return // The next pass tries again.
	}
	s.config.Logger.Warn("replaced a damaged attachment by its second copy", "attachment", ref)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if p := s.pins[ref]; p != nil {
		p.needsDuplicate = true
	}
	s.recordStored(ref)
	s.notify()
}

// repairDuplicates replaces each of the two copies of a pin that is damaged or absent by the other one.
func (s *Service) repairDuplicates() {
	for _, ref := range s.pinned.ListDamaged() {
		s.restorePin(ref)
	}
	refs := s.duplicates.ListDamaged()
	s.mutex.Lock()
	for ref, p := range s.pins {
		if p.needsDuplicate {
			refs = append(refs, ref)
		}
	}
	s.mutex.Unlock()
	for _, ref := range refs {
		if s.ctx.Err() != nil || s.pinned.IsDamaged(ref) || s.host.AdmitBytes(ref.GetStoredSize(), false) != nil {
			continue
		}
		if err := s.duplicatePin(ref); err != nil {
			s.config.Logger.Debug("cannot write the second copy of an attachment yet", "attachment", ref, "error", err)
		}
	}
}

func (s *Service) duplicatePin(ref files.Ref) error {
	file, err := s.pinned.Open(ref)
	if err != nil {
		return err
	}
	writer, err := s.writeDuplicate(file.NewReader())
	if _ = file.Close(); err != nil { // It was only read.
		return err
	}
	defer writer.Abort()
	s.placement.Lock()
	defer s.placement.Unlock()
	s.mutex.Lock()
	p := s.pins[ref]
	s.mutex.Unlock()
	if p == nil {
		return nil
	}
	err = s.commitDuplicate(writer, ref)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	p.needsDuplicate = err != nil
	return err
}
