package identity

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"
)

// WriteSecret replaces the file at path with data, with mode 0600. After a
// crash the file has either its old or its new content.
func WriteSecret(path string, data []byte) error {
	if err := publishFile(path, data, os.Rename); err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return nil
}

// publishFile writes data to a synced temporary file with mode 0600 and calls
// publish to give it its final path.
func publishFile(path string, data []byte, publish func(temporaryPath, path string) error) error {
	directory := filepath.Dir(path)
	file, err := os.CreateTemp(directory, ".dagkv-*.tmp")
	if err != nil {
		return err
	}
	defer func() { _ = os.Remove(file.Name()) }()
	_, err = file.Write(data)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	if err := publish(file.Name(), path); err != nil {
		return err
	}
	return syncDirectory(directory)
}

func syncDirectory(path string) error {
	if runtime.GOOS == "windows" { // Windows cannot sync a directory handle.
		return nil
	}
	directory, err := os.Open(path)
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
