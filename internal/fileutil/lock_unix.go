//go:build unix

package fileutil

import (
	"errors"
	"io"
	"os"
	"syscall"
)

// Lock takes a lock that belongs to the open file. The POSIX lock of vfs ends as soon as
// the process closes any descriptor of path, as an app does that copies its own files.
func (privateFS) Lock(path string) (io.Closer, error) {
	defer RestrictMode(path, 0o600)
	file, err := os.OpenFile(path, os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return nil, err
	}
	if err := setFileLock(file, true); err != nil {
		return nil, errors.Join(err, file.Close())
	}
	return fileLock{file}, nil
}

type fileLock struct{ file *os.File }

// Close unlocks first, since a child process shares the open file between its fork and its exec.
func (l fileLock) Close() error { return errors.Join(setFileLock(l.file, false), l.file.Close()) }

func setFlock(file *os.File, isLocked bool) error {
	if isLocked {
		return syscall.Flock(int(file.Fd()), syscall.LOCK_EX|syscall.LOCK_NB)
	}
	return syscall.Flock(int(file.Fd()), syscall.LOCK_UN)
}
