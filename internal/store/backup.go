package store

import (
	"archive/tar"
	"bufio"
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"io/fs"
	"math/rand/v2"
	"path"
	"regexp"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/fileutil"
)

// An archive is a tar of the format file, the files of archivedDirectories, and
// last a SHA-256 of all names and contents, without which tar accepts a truncation.
const (
	archiveDigestName = "SHA256"
	// backupDirectoryName holds the hard links of the backups in progress. Open removes it,
	// so its name must not be one under which an operator would keep archives.
	backupDirectoryName = "links.tmp"
	// restoringFormat is the content of the format file until a restore is complete.
	restoringFormat    = "incomplete restore\n"
	archiveBufferBytes = 256 << 10
)

var (
	archivedDirectories = []string{indexDirectoryName, logDirectoryName, orphanDirectoryName, NetworkDirectoryName}
	archivedFileName    = regexp.MustCompile(`^[0-9A-Za-z][-.0-9A-Za-z]{0,99}$`)
)

// ErrNotEmpty is a restore into a directory that holds files.
var ErrNotEmpty = errors.New("directory is not empty")

// Backup is the files of a store at one commit. It does not use the store.
type Backup struct {
	fs        vfs.FS
	directory string
	// openSegment is still growing, and ends here at openLength.
	openSegment string
	openLength  int64
}

// StartBackup links the files of the store. Commits wait only for the links of the index.
func (s *Store) StartBackup() (*Backup, error) {
	name := fmt.Sprintf("%x", rand.Uint64()) //nolint:gosec // It only has to differ between concurrent backups.
	b := &Backup{fs: s.fs, directory: s.fs.PathJoin(s.options.Directory, backupDirectoryName, name)}
	var names []string
	var unlock func()
	err := s.withCommitLock(func() (err error) {
		if err := s.Sync(); err != nil {
			return err
		}
		// No log file is removed while checkpointMutex is held.
		s.checkpointMutex.Lock()
		unlock = s.checkpointMutex.Unlock
		if s.log.file != nil {
			b.openSegment, b.openLength = path.Join(logDirectoryName, s.fs.PathBase(s.getLogPath(s.log.id))), s.log.offset
		}
		if err := s.fs.MkdirAll(b.directory, 0o700); err != nil {
			return err
		}
		names, err = s.fs.List(s.getLogDirectory())
		orphans, listError := listIfPresent(s.fs, s.getPath(orphanDirectoryName))
		return errors.Join(err, listError, s.linkFiles(b, orphanDirectoryName, orphans), s.index.Link(s.fs.PathJoin(b.directory, indexDirectoryName)))
	})
	if err == nil {
		err = s.linkFiles(b, logDirectoryName, names)
	}
	if unlock != nil {
		unlock()
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("start backup: %w", err), b.Close())
	}
	return b, nil
}

func (s *Store) linkFiles(b *Backup, directory string, names []string) error {
	err := s.fs.MkdirAll(s.fs.PathJoin(b.directory, directory), 0o700)
	for i := 0; i < len(names) && err == nil; i++ {
		err = fileutil.LinkOrCopy(s.fs, s.getPath(directory, names[i]), s.fs.PathJoin(b.directory, directory, names[i]))
	}
	return err
}

// Attach adds a file that Restore puts in NetworkDirectoryName.
func (b *Backup) Attach(name string, content []byte) error {
	directory := b.fs.PathJoin(b.directory, NetworkDirectoryName)
	if err := b.fs.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	return fileutil.WriteFile(b.fs, b.fs.PathJoin(directory, name), content)
}

// Close removes the links.
func (b *Backup) Close() error { return b.fs.RemoveAll(b.directory) }

// WriteArchive writes the backup to output.
func (b *Backup) WriteArchive(output io.Writer) error {
	buffered := bufio.NewWriterSize(output, archiveBufferBytes)
	archive := archiveWriter{tar.NewWriter(buffered), sha256.New()}
	if err := archive.addBytes(FormatFileName, makeFormatText()); err != nil {
		return err
	}
	for _, directory := range archivedDirectories {
		names, err := listIfPresent(b.fs, b.fs.PathJoin(b.directory, directory))
		for i := 0; i < len(names) && err == nil; i++ {
			if archivedFileName.MatchString(names[i]) {
				err = b.addFile(archive, directory, names[i])
			}
		}
		if err != nil {
			return fmt.Errorf("write backup: %w", err)
		}
	}
	if err := archive.addBytes(archiveDigestName, fmt.Appendf(nil, "%x\n", archive.digest.Sum(nil))); err != nil {
		return err
	}
	return errors.Join(archive.writer.Close(), buffered.Flush())
}

func (b *Backup) addFile(archive archiveWriter, directory, name string) error {
	file, err := b.fs.Open(b.fs.PathJoin(b.directory, directory, name))
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	size := info.Size()
	if name = path.Join(directory, name); name == b.openSegment {
		size = b.openLength
	}
	return archive.add(name, file, size)
}

type archiveWriter struct {
	writer *tar.Writer
	digest hash.Hash
}

func (a archiveWriter) addBytes(name string, content []byte) error {
	return a.add(name, bytes.NewReader(content), int64(len(content)))
}

func (a archiveWriter) add(name string, content io.Reader, size int64) error {
	header := &tar.Header{Name: name, Size: size, Mode: 0o600, ModTime: time.Now()}
	if err := a.writer.WriteHeader(header); err != nil {
		return err
	}
	_, err := io.CopyN(a.writer, teeEntry(header, content, a.digest), size)
	return err
}

// teeEntry adds an entry to digest as its content is read.
func teeEntry(header *tar.Header, content io.Reader, digest hash.Hash) io.Reader {
	fmt.Fprintf(digest, "%q %d\n", header.Name, header.Size)
	return io.TeeReader(content, digest)
}

// Restore unpacks an archive into an absent or empty directory. Errors in the archive match codec.ErrMalformed.
func Restore(fileSystem vfs.FS, directory string, input io.Reader) (err error) {
	if err := fileutil.MakeDirectory(fileSystem, directory); err != nil {
		return err
	}
	names, err := fileSystem.List(directory)
	if err != nil {
		return err
	}
	if slices.ContainsFunc(names, func(name string) bool { return name != "lost+found" }) {
		return ErrNotEmpty
	}
	lock, err := lockDirectory(fileSystem, directory)
	if err != nil {
		return err
	}
	formatPath := fileSystem.PathJoin(directory, FormatFileName)
	if err = fileutil.WriteFile(fileSystem, formatPath, []byte(restoringFormat)); err == nil {
		err = extractArchive(fileSystem, directory, tar.NewReader(bufio.NewReaderSize(input, archiveBufferBytes)))
	}
	if err == nil {
		err = fileutil.WriteFile(fileSystem, formatPath, makeFormatText())
	}
	if err = errors.Join(err, lock.Close()); err != nil {
		for _, name := range append(slices.Clone(archivedDirectories), FormatFileName+".tmp", FormatFileName, LockFileName) {
			err = errors.Join(err, fileSystem.RemoveAll(fileSystem.PathJoin(directory, name)))
		}
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, tar.ErrHeader) {
		err = fmt.Errorf("%w: the input is truncated, or is not a dagkv backup: %w", codec.ErrMalformed, err)
	}
	return err
}

func extractArchive(fileSystem vfs.FS, directory string, archive *tar.Reader) error {
	const maxTextBytes = 256
	for _, name := range archivedDirectories {
		if err := fileutil.MakeDirectory(fileSystem, fileSystem.PathJoin(directory, name)); err != nil {
			return err
		}
	}
	digest := sha256.New()
	for isFirst := true; ; isFirst = false {
		header, err := archive.Next()
		if err != nil {
			return err
		}
		subdirectory, name := path.Split(header.Name)
		subdirectory = subdirectory[:max(0, len(subdirectory)-1)]
		switch {
		case header.Typeflag != tar.TypeReg:
			err = fmt.Errorf("%w: archive entry %.120q is not a regular file", codec.ErrMalformed, header.Name)
		case isFirst && header.Name == FormatFileName:
			var text []byte
			if text, err = io.ReadAll(io.LimitReader(teeEntry(header, archive, digest), maxTextBytes)); err == nil && !bytes.Equal(text, makeFormatText()) {
				err = fmt.Errorf("%w: %w", codec.ErrMalformed, describeUnknownFormat("the backup", text))
			}
		case !isFirst && header.Name == archiveDigestName:
			text, err := io.ReadAll(io.LimitReader(archive, maxTextBytes))
			if err == nil && string(text) != fmt.Sprintf("%x\n", digest.Sum(nil)) {
				err = fmt.Errorf("%w: the backup does not match its SHA-256", codec.ErrMalformed)
			}
			for _, name := range archivedDirectories {
				err = errors.Join(err, fileutil.SyncDirectory(fileSystem, fileSystem.PathJoin(directory, name)))
			}
			return err
		case !isFirst && slices.Contains(archivedDirectories, subdirectory) && archivedFileName.MatchString(name):
			err = extractFile(fileSystem, fileSystem.PathJoin(directory, subdirectory, name), teeEntry(header, archive, digest))
		default:
			err = fmt.Errorf("%w: archive entry %.120q does not belong in a dagkv backup", codec.ErrMalformed, header.Name)
		}
		if err != nil {
			return err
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

// listIfPresent returns the sorted names in a directory that need not exist.
func listIfPresent(fileSystem vfs.FS, directory string) ([]string, error) {
	names, err := fileSystem.List(directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	slices.Sort(names)
	return names, err
}
