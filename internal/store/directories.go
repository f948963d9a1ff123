package store

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/index"
	"github.com/norvane/dagkv/internal/store/layout"
	"github.com/norvane/dagkv/internal/store/mergelog"
	"github.com/norvane/dagkv/internal/store/recovery"
)

// ErrUnreadableDirectory is a damaged directory that must not be replaced without an operator.
var ErrUnreadableDirectory = errors.New("the directory is unreadable")

// derivedDirectories are the current directories of the index, the value cache and the copy files.
type derivedDirectories struct{ index, values, copies layout.Directory }

func (s *Store) replaceDamagedDirectories() error {
	names := []string{layout.ValueDirectoryName, layout.BackupDirectoryName}
	hasStarted := !s.migration.isDue.Load()
	if hasStarted && !s.mayHaveHoles() {
		names = append(names, layout.IndexDirectoryName)
	} else if _, _, err := s.OpenRetainedDirectory(layout.IndexDirectoryName, false); err != nil {
		return fmt.Errorf("the index has this node's only copy of the values of pruned blocks: %w", err)
	}
	for _, name := range names {
		if _, err := s.retryFS.OpenDisposable(name, s.options.Logger); err != nil {
			return err
		}
	}
	copies, err := s.retryFS.ReplaceIfDamaged(layout.CopyDirectoryName, s.options.Logger)
	if err == nil {
		s.rebuild.KeepReplacedCopies(copies)
	}
	return err
}

// mayHaveHoles needs no index, and holds also if the hole record is unreadable.
func (s *Store) mayHaveHoles() bool {
	found, err := s.directory.Contains(layout.HolesFileName)
	return found || err != nil
}

// checkIndexIsDisposable applies Options.KeepsUnreadableIndex to a start that has failed with cause.
func (s *Store) checkIndexIsDisposable(cause error) error {
	if !s.options.KeepsUnreadableIndex {
		return nil
	}
	isUnreadable := fileutil.IsUnreadable(errors.Join(cause, s.rebuild.GetCause()))
	if hasHoles := s.hasHoleHeadsFile() || isUnreadable && s.mayHaveHoles(); !hasHoles {
		return nil
	}
	return fmt.Errorf("the index has this node's only copy of the values of pruned blocks: %w; to start without it, create the empty file %s%s",
		index.OmitDetailCarrier(cause), s.indexDirectory.Path, recovery.ReplacedSuffix)
}

func (s *Store) findDerivedDirectories() (derivedDirectories, error) {
	tables, indexError := recovery.FindReplaceable(s.directory, layout.IndexDirectoryName)
	values, valuesError := recovery.FindReplaceable(s.directory, layout.ValueDirectoryName)
	copies, copiesError := recovery.FindReplaceable(s.directory, layout.CopyDirectoryName)
	return derivedDirectories{tables.Current, values.Current, copies.Current}, errors.Join(indexError, valuesError, copiesError)
}

// makeStartFS returns a file system whose failed reads wait for the disk, as those of Open do.
func (s *Store) makeStartFS() *recovery.RetryFS {
	retryFS := s.retryFS.Wrap(s.options.FS)
	if !s.options.Manual {
		retryFS.EnableDelays(context.Background())
	}
	return retryFS
}

// OpenDisposableDirectory returns the path that stands for the caller's subdirectory name. A new path replaces an unreadable directory.
func (s *Store) OpenDisposableDirectory(name string) (path string, err error) {
	s.disposableNames.Store(name, true)
	current, err := s.makeStartFS().OpenDisposable(name, s.options.Logger)
	return current.Path, err
}

// OpenRetainedDirectory is OpenDisposableDirectory, but never removes the replaced directories.
// Without mayReplace, an unreadable directory is ErrUnreadableDirectory.
func (s *Store) OpenRetainedDirectory(name string, mayReplace bool) (path string, replacedPaths []string, err error) {
	retryFS := s.makeStartFS()
	var found recovery.Replaceable
	if mayReplace {
		found, err = retryFS.ReplaceIfDamaged(name, s.options.Logger)
	} else if found, err = recovery.FindReplaceable(s.directory, name); err == nil {
		var isDamaged bool
		if isDamaged, err = retryFS.HasDamagedEntries(found.Current); isDamaged {
			err = fmt.Errorf("%s: %w; to start without it, create the empty file %[1]s%[3]s", found.Current.Path, ErrUnreadableDirectory, recovery.ReplacedSuffix)
		}
	}
	for _, replaced := range found.Replaced {
		replacedPaths = append(replacedPaths, replaced.Path)
	}
	return found.Current.Path, replacedPaths, err
}

// eraseReplacedDirectories removes those that may have values. It leaves copy files, and returns an error for them, until a start has salvaged them.
func (s *Store) eraseReplacedDirectories() error {
	copies, err := recovery.FindReplaceable(s.directory, layout.CopyDirectoryName)
	for _, replaced := range copies.Replaced {
		names, listError := replaced.List()
		if err = errors.Join(err, listError); slices.ContainsFunc(names, mergelog.IsCopyFile) {
			err = fmt.Errorf("%s has copy files", replaced.Path)
		}
	}
	names := []string{layout.IndexDirectoryName, layout.ValueDirectoryName, layout.BackupDirectoryName}
	for name := range s.disposableNames.Range {
		names = append(names, fmt.Sprint(name))
	}
	for _, name := range names {
		found, findError := recovery.FindReplaceable(s.directory, name)
		err = errors.Join(err, findError)
		for _, replaced := range found.Replaced {
			err = errors.Join(err, replaced.RemoveAll(), s.directory.Sync())
		}
	}
	return err
}
