package fileutil

import (
	"path/filepath"
	"strings"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// stalledDirectories maps the path prefix of each stalled directory to a channel that closes when its stall ends.
var stalledDirectories sync.Map

// SetSyncStalled makes every fsync of Disk in directory hang, or releases those that do. It injects the fault of a stalled disk.
func SetSyncStalled(directory string, isStalled bool) {
	prefix := makePathPrefix(directory)
	if isStalled {
		stalledDirectories.LoadOrStore(prefix, make(chan struct{}))
	} else if ended, found := stalledDirectories.LoadAndDelete(prefix); found {
		close(ended.(chan struct{})) //nolint:forcetypeassert // The map has no other values.
	}
}

func makePathPrefix(path string) string { return filepath.Clean(path) + string(filepath.Separator) }

// stallableFile is a file of Disk that can be synced.
type stallableFile struct {
	vfs.File
	path string
}

func makeStallable(path string, file vfs.File, err error) (vfs.File, error) {
	if err != nil {
		return nil, err
	}
	return &stallableFile{file, path}, nil
}

func (f *stallableFile) waitWhileStalled() {
	for prefix, ended := range stalledDirectories.Range {
		if strings.HasPrefix(makePathPrefix(f.path), prefix.(string)) { //nolint:forcetypeassert // The map has no other keys.
			<-ended.(chan struct{}) //nolint:forcetypeassert // The map has no other values.
		}
	}
}

func (f *stallableFile) Sync() error {
	f.waitWhileStalled()
	return f.File.Sync()
}

func (f *stallableFile) SyncData() error {
	f.waitWhileStalled()
	return f.File.SyncData()
}
