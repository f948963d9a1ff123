package archive

import (
	"archive/tar"
	"bufio"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"path"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/store/layout"
)

// ErrNotEmpty is a restore into a directory that holds files.
var ErrNotEmpty = errors.New("directory is not empty")

// Restore unpacks an archive into an absent or empty directory. Errors in the archive match codec.ErrMalformed.
func Restore(directory layout.Directory, input io.Reader) (err error) {
	if err := directory.Create(); err != nil {
		return err
	}
	names, err := directory.List()
	if err != nil {
		return err
	}
	if slices.ContainsFunc(names, func(name string) bool { return name != "lost+found" }) {
		return ErrNotEmpty
	}
	lock, err := directory.Lock()
	if err != nil {
		return err
	}
	var formatText []byte
	if err = directory.WriteFormat([]byte(layout.RestoringFormat)); err == nil {
		err = extractArchive(directory, bufio.NewReaderSize(input, bufferBytes), &formatText)
	}
	if err == nil {
		err = directory.WriteFormat(formatText)
	}
	if err = errors.Join(err, lock.Close()); err != nil {
		for _, name := range append(slices.Clone(archivedDirectories), layout.DatasetDirectoryName, layout.FormatFileName+".tmp", layout.FormatFileName, layout.LockFileName) {
			err = errors.Join(err, directory.GetChild(name).RemoveAll())
		}
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, tar.ErrHeader) {
		err = fmt.Errorf("%w: the input is truncated, or is not a dagkv backup: %w", codec.ErrMalformed, err)
	}
	return err
}

// extractArchive sets *formatText to the result of readFormatEntry.
func extractArchive(directory layout.Directory, input *bufio.Reader, formatText *[]byte) error {
	if err := createSubdirectories(directory); err != nil {
		return err
	}
	// The entries of a dataset follow its format file. current is its directory, and currentPrefix starts their names.
	current, currentPrefix := directory, ""
	archive, digest := tar.NewReader(input), sha256.New()
	for isFirst := true; ; isFirst = false {
		header, err := archive.Next()
		if err != nil {
			return err
		}
		prefix := datasetPrefix.FindString(header.Name)
		subdirectory, name := path.Split(header.Name[len(prefix):])
		subdirectory = subdirectory[:max(0, len(subdirectory)-1)]
		switch {
		case header.Typeflag != tar.TypeReg:
			err = fmt.Errorf("%w: archive entry %.120q is not a regular file", codec.ErrMalformed, header.Name)
		case isFirst && header.Name == layout.FormatFileName:
			*formatText, err = readFormatEntry(teeEntry(header, archive, digest))
		case !isFirst && header.Name == digestName:
			text, err := io.ReadAll(io.LimitReader(archive, maxTextBytes))
			if err == nil && string(text) != fmt.Sprintf("%x\n", digest.Sum(nil)) {
				err = fmt.Errorf("%w: the backup does not match its SHA-256", codec.ErrMalformed)
			}
			if err == nil {
				err = checkPadding(input)
			}
			return errors.Join(err, syncSubdirectories(current))
		case !isFirst && prefix != "" && header.Name == prefix+layout.FormatFileName:
			previous := current
			current, currentPrefix = directory.GetChild(layout.DatasetDirectoryName).GetChild(path.Base(prefix)), prefix
			var text []byte
			if text, err = readFormatEntry(teeEntry(header, archive, digest)); err == nil {
				err = errors.Join(syncSubdirectories(previous), createSubdirectories(current), current.WriteFormat(text))
			}
		case !isFirst && prefix == currentPrefix && slices.Contains(archivedDirectories, subdirectory) && archivedFileName.MatchString(name):
			err = extractFile(directory.FS, current.GetChild(subdirectory).Join(name), teeEntry(header, archive, digest))
		default:
			err = fmt.Errorf("%w: archive entry %.120q does not belong in a dagkv backup", codec.ErrMalformed, header.Name)
		}
		if err != nil {
			return err
		}
	}
}

// createSubdirectories also gives directory OriginBackup.
func createSubdirectories(directory layout.Directory) (err error) {
	for _, name := range archivedDirectories {
		err = errors.Join(err, directory.GetChild(name).Create())
	}
	if err != nil {
		return err
	}
	return extractFile(directory.FS, getOriginPath(directory), strings.NewReader(""))
}

func syncSubdirectories(directory layout.Directory) (err error) {
	for _, name := range archivedDirectories {
		err = errors.Join(err, directory.GetChild(name).Sync())
	}
	return err
}

// checkPadding requires that the rest of input is zero bytes, which end a tar file.
func checkPadding(input io.ByteReader) error {
	for {
		switch value, err := input.ReadByte(); {
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		case value != 0:
			return fmt.Errorf("%w: the input continues after the entry %s, as when a backup is appended to another", codec.ErrMalformed, digestName)
		}
	}
}

func extractFile(fileSystem vfs.FS, path string, content io.Reader) error {
	file, err := fileSystem.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	if _, err = io.Copy(file, content); err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// maxTextBytes limits the entries that are read into memory.
const maxTextBytes = 256

// readFormatEntry returns the content of the format file for the restored backup.
func readFormatEntry(entry io.Reader) ([]byte, error) {
	text, err := io.ReadAll(io.LimitReader(entry, maxTextBytes))
	if err != nil {
		return nil, err
	}
	if needsMigration, err := layout.CheckFormatText("the backup", text); err != nil {
		return nil, fmt.Errorf("%w: %w", codec.ErrMalformed, err)
	} else if needsMigration {
		return layout.MakeMigratingFormatText(), nil
	}
	return text, nil
}
