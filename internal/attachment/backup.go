package attachment

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/files"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/store/layout"
)

// backupCopyTimeout is how long a relay's backup waits for the files that it can fetch from a connected relay.
const backupCopyTimeout = time.Minute

// DamageError is the files.ErrDamaged of a backup.
type DamageError struct {
	// Refs are the referenced files that are damaged or lost, at least one.
	Refs []files.Ref
}

func (e *DamageError) Error() string {
	return fmt.Sprintf("%s: the attachment %s is damaged or lost, and not yet repaired; run dagkv verify", files.ErrDamaged, e.Refs[0])
}

func (e *DamageError) Unwrap() error { return files.ErrDamaged }

// LinkCheckedFiles adds what a backup needs to the subdirectories of links: the pinned files, and on a relay all the others. It hashes each one.
// An earlier backup may have the last copy of a file. So the error wraps files.ErrDamaged while a referenced one is damaged or lost,
// and files.ErrUnavailable while a relay lacks what a connected relay has, or what it may have had on an earlier disk.
func (s *Service) LinkCheckedFiles(ctx context.Context, links layout.Directory) error {
	s.findLostPins()
	if err := s.rescanRecord(ctx); err != nil {
		return err
	}
	if err := cmp.Or(s.waitForRefill(ctx), s.checkRecord()); err != nil {
		return err
	}
	var omitted []files.Ref
	directoryNames := []string{layout.PinnedDirectoryName, layout.AttachmentDirectoryName}
	for i, store := range s.listStores() {
		if store == s.unpinned && !s.config.IsRelay {
			break
		}
		entries, err := store.List()
		entries = slices.DeleteFunc(entries, func(entry files.Entry) bool { return entry.IsPartial })
		target := links.GetChild(directoryNames[i])
		if err == nil && len(entries) > 0 {
			err = target.FS.MkdirAll(target.Path, 0o700)
		}
		for j := 0; j < len(entries) && err == nil; j++ {
			switch err = s.linkFile(store, entries[j].Ref, target); {
			case errors.Is(err, files.ErrDamaged):
				omitted, err = append(omitted, entries[j].Ref), nil
			case errors.Is(err, fs.ErrNotExist):
				err = nil // It was unpinned or removed meanwhile.
			}
			err = errors.Join(err, context.Cause(ctx))
		}
		if err != nil {
			return err
		}
	}
	if err := cmp.Or(s.refreshRecord(ctx, false), s.checkRecord()); err != nil {
		return err
	}
	return s.linkRepairedFiles(omitted, links)
}

// checkRecord fails if a referenced file is damaged or lost, or may be lost.
func (s *Service) checkRecord() error {
	var damaged, unknown []files.Ref
	for _, file := range s.copyRecord() {
		if file.State.wasStored() {
			damaged = append(damaged, file.Ref)
		} else if file.State == StateUnknown {
			unknown = append(unknown, file.Ref)
		}
	}
	if len(damaged) > 0 {
		return &DamageError{Refs: damaged}
	} else if len(unknown) == 0 {
		return nil
	}
	return fmt.Errorf("%w: this relay lacks %d of the attachments from before it was set up, restored or upgraded, such as %s. "+
		"If an earlier backup has them, copy its attachments/ and pinned/ files into the dataset's attachments/. Otherwise connect their devices, "+
		`or keep that backup and run "dagkv acknowledge-loss --attachments --dataset %s", which changes no key and lets backups omit them until they arrive`,
		files.ErrUnavailable, len(unknown), unknown[0], s.config.DatasetName)
}

// linkRepairedFiles takes the files that were damaged at their first reading. Those that still are have no reference.
func (s *Service) linkRepairedFiles(refs []files.Ref, links layout.Directory) error {
	for _, ref := range refs {
		store, target := s.findStore(ref), links.GetChild(layout.AttachmentDirectoryName)
		if store == s.pinned {
			target = links.GetChild(layout.PinnedDirectoryName)
		} else if store == nil || !s.config.IsRelay {
			continue
		}
		if err := errors.Join(target.Create(), s.linkFile(store, ref, target)); err != nil {
			return err
		}
	}
	return nil
}

func (s *Service) linkFile(store *files.Store, ref files.Ref, target layout.Directory) error {
	err := store.Verify(ref)
	if errors.Is(err, files.ErrDamaged) && store == s.pinned {
		s.restorePin(ref)
		err = store.Verify(ref)
	}
	if err == nil {
		err = fileutil.LinkOrCopy(target.FS, store.GetPath(ref), target.Join(ref.String()))
	}
	return err
}

// waitForRefill returns once a relay has each file that it lacks now, unless no connected relay has it.
func (s *Service) waitForRefill(ctx context.Context) error {
	if !s.config.IsRelay {
		return nil
	}
	var awaited []files.Ref
	for _, file := range s.copyRecord() {
		awaited = append(awaited, file.Ref)
	}
	for deadline := time.Now().Add(backupCopyTimeout); ; {
		roundContext, cancel := context.WithTimeout(ctx, holderReturnTimeout)
		var available []files.Ref
		for _, p := range s.listRelays() {
			// A relay that does not answer sends no file either.
			if stored, absent, err := p.splitStored(roundContext, awaited, queryQuestion); err == nil {
				available, awaited = append(available, stored...), absent
			}
		}
		err := s.waitUntilStored(roundContext, slices.Clone(available))
		if cancel(); err == nil || ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if awaited = available; time.Now().Before(deadline) {
			continue
		}
		if s.GetStatus().IsDiskFull {
			return fmt.Errorf("%w yet: this relay has no room for attachments that other relays have; grow its disk, or back up another relay", files.ErrUnavailable)
		}
		return fmt.Errorf("%w yet: this relay is still fetching attachments from other relays, such as %s", files.ErrUnavailable, awaited[len(awaited)-1])
	}
}
