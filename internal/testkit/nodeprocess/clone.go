package nodeprocess

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"path/filepath"
)

// isImmutable reports whether a node never modifies the file at path, although it may delete it.
// That covers sstables and complete layer files, and the merge log and the value cache, in which each process starts a new file.
func isImmutable(path string) bool {
	extension, parent := filepath.Ext(path), filepath.Base(filepath.Dir(path))
	return extension == ".sst" || extension == ".blob" || parent == "log" || parent == "values" || (parent == "cuts" || parent == "layers") && extension == ""
}

// CloneDirectory replaces destination with a durable copy of the data directory source, which
// no process has open. With mayLink, both are on one file system and share their immutable files.
func CloneDirectory(source, destination string, mayLink bool) error {
	if err := errors.Join(os.RemoveAll(destination), os.MkdirAll(destination, 0o700)); err != nil {
		return err
	}
	entries, err := os.ReadDir(source)
	if err != nil {
		return err
	}
	for _, entry := range entries {
		sourcePath, destinationPath := filepath.Join(source, entry.Name()), filepath.Join(destination, entry.Name())
		switch {
		case entry.Type() == fs.ModeDir:
			err = CloneDirectory(sourcePath, destinationPath, mayLink)
		case mayLink && isImmutable(sourcePath):
			err = os.Link(sourcePath, destinationPath)
		default:
			err = copyFile(sourcePath, destinationPath)
		}
		if err != nil {
			return err
		}
	}
	return errors.Join(syncDirectory(destination), syncDirectory(filepath.Dir(destination)))
}

func copyFile(source, destination string) error {
	input, err := os.Open(source)
	if err != nil {
		return err
	}
	defer input.Close()
	output, err := os.OpenFile(destination, os.O_WRONLY|os.O_CREATE|os.O_EXCL, 0o600)
	if err != nil {
		return err
	}
	_, err = io.Copy(output, input)
	return errors.Join(err, output.Sync(), output.Close())
}

func syncDirectory(path string) error {
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
