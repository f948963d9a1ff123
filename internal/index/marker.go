package index

import (
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/fileutil"
)

// markerOrderingFS syncs the directory before each change of a marker file. Pebble
// creates a manifest, creates the marker that names it and removes the old marker
// with one directory sync at the end. A power loss may keep any subset of those
// three changes, and a marker without its manifest is an index that does not open.
type markerOrderingFS struct{ vfs.FS }

func (fs markerOrderingFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if err := fs.syncBeforeMarker(name); err != nil {
		return nil, err
	}
	return fs.FS.Create(name, category)
}

func (fs markerOrderingFS) Remove(name string) error {
	if err := fs.syncBeforeMarker(name); err != nil {
		return err
	}
	return fs.FS.Remove(name)
}

func (fs markerOrderingFS) syncBeforeMarker(name string) error {
	if !strings.HasPrefix(fs.PathBase(name), "marker.") {
		return nil
	}
	return fileutil.SyncDirectory(fs.FS, fs.PathDir(name))
}
