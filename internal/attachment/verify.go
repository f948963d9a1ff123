package attachment

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/files"
)

// Verify reads each complete file, and on a relay looks for each referenced one. It passes each problem to report. The repairs then begin.
func (s *Service) Verify(ctx context.Context, report func(error)) (checkedCount uint64, err error) {
	for _, ref := range s.findLostPins() {
		report(fmt.Errorf("attachment: the pinned file %s is missing", ref))
	}
	for _, store := range append(s.listStores(), s.duplicates) {
		entries, err := store.List()
		for i := 0; i < len(entries) && err == nil; i++ {
			if entries[i].IsPartial {
				continue
			}
			switch problem := store.Verify(entries[i].Ref); {
			case errors.Is(problem, fs.ErrNotExist): // It was unpinned or removed meanwhile.
			case problem != nil:
				report(fmt.Errorf("attachment: %w", problem))
			case store != s.duplicates:
				checkedCount++
			}
			err = context.Cause(ctx)
		}
		if err != nil {
			return checkedCount, err
		}
	}
	if err := s.rescanRecord(ctx); err != nil {
		return checkedCount, err
	}
	for _, file := range s.copyRecord() {
		if file.State == StateLost {
			report(fmt.Errorf("attachment: the file %s is lost: a value refers to it, and it is no longer on the disk", file.Ref))
		} else if file.isOverdue(time.Now()) {
			report(fmt.Errorf("attachment: the file %s is missing: a value refers to it, and no peer has sent it since %s", file.Ref, file.Since.UTC().Format(time.RFC3339)))
		}
	}
	return checkedCount, nil
}

// findLostPins returns the pins whose files are gone, and marks those as damaged.
func (s *Service) findLostPins() []files.Ref {
	s.mutex.Lock()
	refs := s.listPins()
	s.mutex.Unlock()
	return slices.DeleteFunc(refs, func(ref files.Ref) bool {
		s.checkPin(ref)
		_, err := s.config.Directory.FS.Stat(s.pinned.GetPath(ref))
		return !s.pinned.IsDamaged(ref) || !errors.Is(err, fs.ErrNotExist)
	})
}
