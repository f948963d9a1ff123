package store

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/norvane/dagkv/internal/store/layout"
	"github.com/norvane/dagkv/internal/store/recovery"
)

// ErrUnreadableDirectory is a damaged directory that must not be replaced without an operator.
var ErrUnreadableDirectory = errors.New("the directory is unreadable")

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
	current, err := s.makeStartFS().OpenDisposable(s.directory, name, s.options.Logger)
	return current.Path, err
}

// OpenRetainedDirectory is OpenDisposableDirectory, but never removes the replaced directories.
// Without mayReplace, an unreadable directory is ErrUnreadableDirectory.
func (s *Store) OpenRetainedDirectory(name string, mayReplace bool) (path string, replacedPaths []string, err error) {
	retryFS := s.makeStartFS()
	var found recovery.Replaceable
	if mayReplace {
		found, err = retryFS.ReplaceIfDamaged(s.directory, name, s.options.Logger)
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

// eraseReplacedDirectories removes those that may have values.
func (s *Store) eraseReplacedDirectories() (err error) {
	parents := map[string]layout.Directory{layout.ValueDirectoryName: s.storeDirectory, layout.BackupDirectoryName: s.directory}
	for name := range s.disposableNames.Range {
		parents[fmt.Sprint(name)] = s.directory
	}
	for _, name := range slices.Sorted(maps.Keys(parents)) {
		found, findError := recovery.FindReplaceable(parents[name], name)
		err = errors.Join(err, findError)
		for _, replaced := range found.Replaced {
			err = errors.Join(err, replaced.RemoveAll(), parents[name].Sync())
		}
	}
	return err
}
