package fileutil

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// maxLinkDepth is Linux's limit on a chain of symbolic links.
const maxLinkDepth = 40

// Publish durably replaces the file at path, or the target of a symbolic link there, with the output
// of produce and mode 0600. After a failure or a crash, the file has its old or its complete new content.
// Unlike WriteFile, it needs no lock on the directory.
func Publish(path string, produce func(io.Writer) error) error {
	target, err := followLinks(path)
	if err != nil {
		return err
	}
	return publishWith(target, produce, os.Rename)
}

// PublishNew is like Publish, and fails with fs.ErrExist instead of replacing anything.
func PublishNew(path string, produce func(io.Writer) error) error {
	return publishWith(path, produce, func(temporaryPath, path string) error {
		// A hard link would need no placeholder, but FAT has none.
		placeholder, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
		if err != nil {
			return err
		}
		return errors.Join(placeholder.Close(), os.Rename(temporaryPath, path))
	})
}

// ProduceBytes returns the produce function of a file whose content is data.
func ProduceBytes(data []byte) func(io.Writer) error {
	return func(output io.Writer) error {
		_, err := output.Write(data)
		return err
	}
}

func publishWith(path string, produce func(io.Writer) error, rename func(temporaryPath, path string) error) error {
	// filepath.Dir would resolve ".." without regard to links.
	directory, _ := filepath.Split(path)
	directory += "."
	file, err := os.CreateTemp(directory, ".dagkv-*.partial")
	if pathError, ok := errors.AsType[*fs.PathError](err); ok {
		return &fs.PathError{Op: "create", Path: path, Err: pathError.Err}
	} else if err != nil {
		return err
	}
	if err = produce(file); err == nil {
		err = file.Sync()
	}
	if err = errors.Join(err, file.Close()); err == nil {
		err = rename(file.Name(), path)
	}
	if err != nil {
		return errors.Join(err, os.Remove(file.Name()))
	}
	return syncForeignDirectory(Disk, directory)
}

// followLinks differs from filepath.EvalSymlinks in that the target need not exist.
func followLinks(path string) (string, error) {
	for range maxLinkDepth {
		target, err := os.Readlink(path)
		if err != nil {
			return path, nil //nolint:nilerr // path is absent or is not a link.
		}
		if directory, _ := filepath.Split(path); !filepath.IsAbs(target) {
			target = directory + target
		}
		path = target
	}
	return "", fmt.Errorf("%s is in a chain of over %d symbolic links", path, maxLinkDepth)
}
