package store

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path/filepath"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/fileutil"
)

// Format is the version of the directory layout, the log records and the index keys.
const Format = 1

// The entries of a store's directory.
const (
	FormatFileName      = "FORMAT"
	LockFileName        = "LOCK"
	indexDirectoryName  = "index"
	logDirectoryName    = "log"
	orphanDirectoryName = "orphans"
	// NetworkDirectoryName belongs to the caller. A backup has only the files that Backup.Attach adds to it.
	NetworkDirectoryName = "network"
)

// ListDirectoryNames returns the subdirectories whose content a store may change or remove.
func ListDirectoryNames() []string {
	return []string{indexDirectoryName, logDirectoryName, orphanDirectoryName, salvageDirectoryName, backupDirectoryName, NetworkDirectoryName}
}

func (s *Store) getPath(elements ...string) string {
	return s.fs.PathJoin(s.options.Directory, s.fs.PathJoin(elements...))
}

// lockDirectory excludes other users of directory, in this process too. A POSIX lock
// belongs to the process, and vfs tells its own apart by path, so the path must be canonical.
func lockDirectory(fileSystem vfs.FS, directory string) (lock io.Closer, err error) {
	canonical := directory
	if fileSystem == fileutil.Disk {
		if canonical, err = filepath.Abs(directory); err == nil {
			canonical, err = filepath.EvalSymlinks(canonical)
		}
	}
	if err == nil {
		lock, err = fileSystem.Lock(fileSystem.PathJoin(canonical, LockFileName))
	}
	if err != nil {
		return nil, fmt.Errorf("lock %s, which another process may have open: %w", directory, err)
	}
	return lock, nil
}

func makeFormatText() []byte { return fmt.Appendf(nil, "dagkv store %d\n", Format) }

func describeUnknownFormat(subject string, text []byte) error {
	return fmt.Errorf("%s has format %.40q, and this release reads only %q: upgrade dagkv", subject, bytes.TrimSpace(text), bytes.TrimSpace(makeFormatText()))
}

func (s *Store) checkFormat() error {
	text, err := fileutil.ReadFile(s.fs, s.getPath(FormatFileName))
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return fileutil.WriteFile(s.fs, s.getPath(FormatFileName), makeFormatText())
	case err != nil || bytes.Equal(text, makeFormatText()):
		return err
	case string(text) == restoringFormat:
		return fmt.Errorf("%s holds an interrupted restore: delete the directory and restore again", s.options.Directory)
	default:
		return describeUnknownFormat(s.options.Directory, text)
	}
}
