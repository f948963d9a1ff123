package recovery

import (
	"errors"
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/store/layout"
)

// ReplacedSuffix follows the name of a directory in that of an empty file, which says that the next of NAME, NAME.1, NAME.2
// and so on replaces it. An unreadable directory cannot be removed, and a rename may have to read it too.
const ReplacedSuffix = ".replaced"

// Replaceable is a subdirectory of a store whose content can be recomputed or fetched again.
type Replaceable struct {
	// Current need not exist.
	Current  layout.Directory
	Replaced []layout.Directory
}

// FindReplaceable returns the directories that stand and stood for the subdirectory name of root.
func FindReplaceable(root layout.Directory, name string) (Replaceable, error) {
	var result Replaceable
	for currentName := name; ; currentName = fmt.Sprint(name, ".", len(result.Replaced)) {
		result.Current = root.GetChild(currentName)
		if isReplaced, err := root.Contains(currentName + ReplacedSuffix); !isReplaced {
			return result, err
		}
		result.Replaced = append(result.Replaced, result.Current)
	}
}

// HasDamagedEntries reports whether the entries of directory are unreadable on a disk that is otherwise readable. It reads no inode of a file.
func (f *RetryFS) HasDamagedEntries(directory layout.Directory) (bool, error) {
	return f.isDamaged(directory, false)
}

func (f *RetryFS) isDamaged(directory layout.Directory, isRecursive bool) (bool, error) {
	_, err := retryRead(f, func() (struct{}, error) { return struct{}{}, probeDirectory(directory, isRecursive) })
	if errors.Is(err, fileutil.ErrReadOutage) {
		return false, err
	}
	return err != nil, nil
}

// ListEntries is directory.List, and also fails for a damaged directory block, which a listing skips on ext4.
func ListEntries(directory layout.Directory) ([]string, error) {
	names, err := directory.List()
	if _, probeError := directory.Contains("absent"); err == nil && fileutil.IsUnreadable(probeError) {
		err = probeError
	}
	return names, err
}

// probeDirectory reads the entries of directory, and with isRecursive all entries and inodes below it.
// It leaves errors other than damage to the directory's user.
func probeDirectory(directory layout.Directory, isRecursive bool) error {
	names, err := directory.List()
	if fileutil.IsUnreadable(err) {
		return err
	}
	if !isRecursive {
		names = nil
	}
	for _, name := range append(names, "absent") {
		info, err := directory.FS.Stat(directory.Join(name))
		if err == nil && info.IsDir() {
			err = probeDirectory(directory.GetChild(name), true)
		}
		if fileutil.IsUnreadable(err) {
			return err
		}
	}
	return nil
}

// ReplaceIfDamaged is FindReplaceable, after it has durably replaced a damaged directory.
func (f *RetryFS) ReplaceIfDamaged(parent layout.Directory, name string, logger *slog.Logger) (Replaceable, error) {
	found, err := FindReplaceable(parent, name)
	if err != nil {
		return found, err
	}
	isDamaged, err := f.isDamaged(found.Current, true)
	if isDamaged {
		// Without the marker, as on a full disk, the directory's user decides whether it can continue.
		if marker, createError := f.root.FS.Create(found.Current.Path+ReplacedSuffix, vfs.WriteCategoryUnspecified); createError == nil {
			logger.Error("a directory is unreadable, so an empty one replaces it", "directory", found.Current.Path)
			_ = marker.Close() // It has no content.
			found, err = FindReplaceable(parent, name)
		}
	}
	if err == nil && len(found.Replaced) > 0 {
		err = parent.Sync() // An earlier call may have ended before this fsync.
	}
	return found, err
}

// OpenDisposable is ReplaceIfDamaged for a directory whose earlier content is obsolete. It removes that once all of it is readable.
func (f *RetryFS) OpenDisposable(parent layout.Directory, name string, logger *slog.Logger) (layout.Directory, error) {
	found, err := f.ReplaceIfDamaged(parent, name, logger)
	for _, replaced := range found.Replaced {
		if err == nil && probeDirectory(replaced, true) == nil {
			_ = replaced.RemoveAll() // The next start tries again.
		}
	}
	return found.Current, err
}
