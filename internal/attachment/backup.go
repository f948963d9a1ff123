package attachment

import (
	"context"
	"errors"
	"fmt"
	"io/fs"

	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/store/layout"
)

// Verify reads each complete file, and passes each problem to report. The repair of a damaged file then begins.
func (s *Service) Verify(ctx context.Context, report func(error)) (checkedCount uint64, err error) {
	for _, store := range s.listStores() {
		entries, err := store.List()
		for i := 0; i < len(entries) && err == nil; i++ {
			if entries[i].IsPartial {
				continue
			}
			// A file may have been unpinned or removed meanwhile.
			if problem := store.Verify(entries[i].Ref); problem == nil {
				checkedCount++
			} else if !errors.Is(problem, fs.ErrNotExist) {
				report(fmt.Errorf("attachment: %w", problem))
			}
			err = context.Cause(ctx)
		}
		if err != nil {
			return checkedCount, err
		}
	}
	s.placement.RLock()
	defer s.placement.RUnlock()
	s.mutex.Lock()
	pins := s.listPins()
	s.mutex.Unlock()
	for _, ref := range pins {
		if !s.pinned.Has(ref) && !s.pinned.IsDamaged(ref) {
			report(fmt.Errorf("attachment: the pinned file %s is missing", ref))
		}
	}
	return checkedCount, nil
}

// LinkFiles adds what a backup needs to the subdirectories of links: the pinned files, and on a relay all the others.
func (s *Service) LinkFiles(links layout.Directory) error {
	directoryNames := []string{layout.PinnedDirectoryName, layout.AttachmentDirectoryName}
	for i, store := range s.listStores() {
		entries, err := store.List()
		target := links.GetChild(directoryNames[i])
		if err == nil && len(entries) > 0 {
			err = target.FS.MkdirAll(target.Path, 0o700)
		}
		for j := 0; j < len(entries) && err == nil; j++ {
			if ref := entries[j].Ref; !entries[j].IsPartial {
				// A file may have been unpinned or removed meanwhile.
				if err = fileutil.LinkOrCopy(target.FS, store.GetPath(ref), target.Join(ref.String())); errors.Is(err, fs.ErrNotExist) {
					err = nil
				}
			}
		}
		if err != nil || !s.config.IsRelay {
			return err
		}
	}
	return nil
}
