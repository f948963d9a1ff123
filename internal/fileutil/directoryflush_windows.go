package fileutil

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/windows"
)

// flushedDirectory makes the names in the directory at path durable, which the Sync of Pebble's directory does not.
type flushedDirectory struct {
	vfs.File
	path string
}

func addDirectoryFlush(directory vfs.File, path string) vfs.File {
	return flushedDirectory{directory, path}
}

func (d flushedDirectory) SyncData() error { return d.Sync() }

// Sync opens the directory again, since FlushFileBuffers needs write access. It has no effect where that access or the call is refused, as on a network share.
func (d flushedDirectory) Sync() error {
	name, err := windows.UTF16PtrFromString(d.path)
	if err != nil {
		return err
	}
	const shareMode = windows.FILE_SHARE_READ | windows.FILE_SHARE_WRITE | windows.FILE_SHARE_DELETE
	handle, err := windows.CreateFile(name, windows.FILE_APPEND_DATA, shareMode, nil, windows.OPEN_EXISTING, windows.FILE_FLAG_BACKUP_SEMANTICS, 0)
	if err == nil {
		err = errors.Join(windows.FlushFileBuffers(handle), windows.CloseHandle(handle))
	}
	if IsUnreadable(err) || errors.Is(err, windows.ERROR_IO_DEVICE) || errors.Is(err, windows.ERROR_DISK_FULL) {
		return &fs.PathError{Op: "sync", Path: d.path, Err: err}
	}
	return nil
}
