// Package layout names the entries of a store's directory, and checks its format and its lock.
package layout

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/fileutil"
)

// The entries of a store's directory.
const (
	FormatFileName       = "FORMAT"
	LockFileName         = "LOCK"
	LossFileName         = "LOSS"
	FleetFileName        = "FLEET"
	HolesFileName        = "HOLES"
	RollbackFileName     = "ROLLBACK"
	IndexDirectoryName   = "index"
	LogDirectoryName     = "log"
	JournalDirectoryName = "journal"
	OrphanDirectoryName  = "orphans"
	CopyDirectoryName    = "copies"
	SalvageDirectoryName = "salvage"
	ValueDirectoryName   = "values"
	// LayerDirectoryName holds the layer files that the store has adopted, and the downloads of the store's caller.
	LayerDirectoryName = "layers"
	// OwnStagedDirectoryName holds a second copy of this device's staged writes.
	OwnStagedDirectoryName = "own-staged"
	// StoreDirectoryPrefix and a number name the directory of a store that has replaced a retired one.
	StoreDirectoryPrefix = "store-"
	// StagedCopyDirectoryName holds this device's staged blocks during a rebuild of the index.
	StagedCopyDirectoryName = "staged-copy"
	// UnreadableDirectoryName holds the files that a salvage could not read completely.
	UnreadableDirectoryName = "unreadable"
	// BackupDirectoryName holds the hard links of the backups in progress. Opening a store removes it,
	// so its name must not be one under which an operator would keep archives.
	BackupDirectoryName = "links.tmp"
	// PinnedDirectoryName holds the attachments that await their copies on relays, and AttachmentDirectoryName the others. Both belong to the store's caller.
	PinnedDirectoryName     = "pinned"
	AttachmentDirectoryName = "attachments"
	// NetworkDirectoryName belongs to the store's caller. A backup has only the files that are attached to it.
	NetworkDirectoryName = "network"
	// DatasetDirectoryName belongs to the store's caller too. It has a directory of this layout for each further dataset.
	DatasetDirectoryName = "datasets"
)

// HoleHeadsFileName is a file in the directory of an index of store format 3 that has a hole.
const HoleHeadsFileName = "HEADS"

// ReleasedFileName is a file in the directory of an index. It describes the log files that were removed before their hole was committed.
const ReleasedFileName = "RELEASED"

// ListDirectoryNames returns the subdirectories whose content a store may change or remove.
func ListDirectoryNames() []string {
	return []string{
		IndexDirectoryName, LogDirectoryName, OrphanDirectoryName, CopyDirectoryName, SalvageDirectoryName, ValueDirectoryName,
		UnreadableDirectoryName, BackupDirectoryName, NetworkDirectoryName, StagedCopyDirectoryName, JournalDirectoryName, OwnStagedDirectoryName,
		LayerDirectoryName,
	}
}

// ListFileNames returns the files that a store may change or remove, besides its format and its lock.
func ListFileNames() []string {
	return []string{LossFileName, FleetFileName, HolesFileName, RollbackFileName}
}

// Directory is a directory on a real or simulated file system. It need not exist.
type Directory struct {
	FS   vfs.FS
	Path string
}

// Join returns the path of the entry name.
func (d Directory) Join(name string) string { return d.FS.PathJoin(d.Path, name) }

// GetChild returns the subdirectory name.
func (d Directory) GetChild(name string) Directory { return Directory{d.FS, d.Join(name)} }

// Create durably creates the directory and its parents.
func (d Directory) Create() error { return fileutil.MakeDirectory(d.FS, d.Path) }

// Sync makes the creation, renaming and removal of entries durable.
func (d Directory) Sync() error { return fileutil.SyncDirectory(d.FS, d.Path) }

// RemoveAll removes the directory and its content.
func (d Directory) RemoveAll() error { return d.FS.RemoveAll(d.Path) }

// List returns the sorted names of the entries, or none if the directory does not exist.
func (d Directory) List() ([]string, error) {
	names, err := d.FS.List(d.Path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	slices.Sort(names)
	return names, err
}

// MeasureFiles returns the total and the largest size of the files that it can list and inspect.
func (d Directory) MeasureFiles() (totalBytes, largestBytes int64) {
	names, _ := d.List()
	for _, name := range names {
		if info, err := d.FS.Stat(d.Join(name)); err == nil {
			totalBytes, largestBytes = totalBytes+info.Size(), max(largestBytes, info.Size())
		}
	}
	return totalBytes, largestBytes
}

// Contains reports whether the entry name exists.
func (d Directory) Contains(name string) (bool, error) {
	_, err := d.FS.Stat(d.Join(name))
	if errors.Is(err, fs.ErrNotExist) {
		return false, nil
	}
	return err == nil, err
}

// Lock excludes other users of the directory, in this process too. A POSIX lock
// belongs to the process, and vfs tells its own apart by path, so the path must be canonical.
func (d Directory) Lock() (lock io.Closer, err error) {
	canonical := d.Path
	if d.FS == fileutil.Disk {
		if canonical, err = filepath.Abs(d.Path); err == nil {
			canonical, err = filepath.EvalSymlinks(canonical)
		}
	}
	if err == nil {
		lock, err = d.FS.Lock(d.FS.PathJoin(canonical, LockFileName))
	}
	if err != nil {
		return nil, fmt.Errorf("lock %s, which another process may have open: %w", d.Path, err)
	}
	return lock, nil
}
