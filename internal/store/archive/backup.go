package archive

import (
	"archive/tar"
	"bufio"
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"hash"
	"io"
	"maps"
	"math/rand/v2"
	"path"
	"slices"
	"time"

	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/index"
	"github.com/norvane/dagkv/internal/store/layout"
)

// Backup is hard links to the files of a store at one commit. It does not use the store.
type Backup struct {
	// OnFailedClose, unless it is nil, takes the directory of the links that Close has left.
	OnFailedClose func(links layout.Directory)

	source, links layout.Directory
	// openSegment is still growing, and ends here at openLength.
	openSegment string
	openLength  int64
	// replacements has the unreadable pages of the log, by file name.
	replacements map[string]Pages
	// attached has the content of the files of Attach, by name.
	attached map[string][]byte
	// linked is nil before ListLinks, and then has the names of the files in each of archivedDirectories.
	linked map[string][]string
}

// NewBackup returns a backup of the store in source that has no files yet. It keeps its links below linkRoot.
func NewBackup(source, linkRoot layout.Directory) *Backup {
	name := fmt.Sprintf("%x", rand.Uint64()) //nolint:gosec // It only has to differ between concurrent backups.
	return &Backup{source: source, links: linkRoot.GetChild(name), attached: map[string][]byte{}}
}

// SetOpenSegment limits the log file name to its first length bytes.
func (b *Backup) SetOpenSegment(name string, length int64) {
	b.openSegment, b.openLength = path.Join(layout.LogDirectoryName, name), length
}

// SetReplacementPages gives the content of the unreadable pages of the log, by file name. Any other failed read fails the backup.
func (b *Backup) SetReplacementPages(replacements map[string]Pages) { b.replacements = replacements }

// LinkFiles adds files of one subdirectory of the store.
func (b *Backup) LinkFiles(directoryName string, names []string) error {
	source, target := b.source.GetChild(directoryName), b.links.GetChild(directoryName)
	err := target.FS.MkdirAll(target.Path, 0o700)
	for i := 0; i < len(names) && err == nil; i++ {
		err = fileutil.LinkOrCopy(target.FS, source.Join(names[i]), target.Join(names[i]))
	}
	return err
}

// GetLinkDirectory returns the directory whose subdirectories are archived.
func (b *Backup) GetLinkDirectory() string { return b.links.Path }

// LinkIndex adds the files of the index.
func (b *Backup) LinkIndex(indexDB *index.DB) error {
	return indexDB.Link(b.links.Join(layout.IndexDirectoryName))
}

// Attach adds a file that Restore puts in layout.NetworkDirectoryName.
func (b *Backup) Attach(name string, content []byte) { b.attached[name] = content }

// ListLinks fixes the files of the archive, so that WriteArchive fails if one is removed later. WriteArchive calls it if the caller has not.
func (b *Backup) ListLinks() error {
	if b.linked != nil {
		return nil
	}
	linked := map[string][]string{}
	for _, directory := range archivedDirectories {
		names, err := b.links.GetChild(directory).List()
		if err != nil {
			return fmt.Errorf("list the files of the backup: %w", err)
		}
		linked[directory] = slices.DeleteFunc(names, func(name string) bool { return !archivedFileName.MatchString(name) })
	}
	b.linked = linked
	return nil
}

// Close removes the links.
func (b *Backup) Close() error {
	err := b.links.RemoveAll()
	if err != nil && b.OnFailedClose != nil {
		b.OnFailedClose(b.links)
	}
	return err
}

// Dataset is the backup of a further dataset in the same data directory.
type Dataset struct {
	Name   string
	Backup *Backup
}

// WriteArchive writes the backup, and those of datasets, to output.
func (b *Backup) WriteArchive(output io.Writer, datasets ...Dataset) error {
	buffered := bufio.NewWriterSize(output, bufferBytes)
	archive := tarWriter{writer: tar.NewWriter(buffered), digest: sha256.New()}
	err := b.addFiles(archive)
	for i := 0; i < len(datasets) && err == nil; i++ {
		err = datasets[i].Backup.addFiles(tarWriter{archive.writer, archive.digest, path.Join(layout.DatasetDirectoryName, datasets[i].Name)})
	}
	if err != nil {
		return err
	}
	if err := archive.addBytes(digestName, fmt.Appendf(nil, "%x\n", archive.digest.Sum(nil))); err != nil {
		return err
	}
	return errors.Join(archive.writer.Close(), buffered.Flush())
}

func (b *Backup) addFiles(archive tarWriter) error {
	if err := b.ListLinks(); err != nil {
		return err
	}
	if err := archive.addBytes(layout.FormatFileName, layout.MakeFormatText()); err != nil {
		return err
	}
	for _, directory := range archivedDirectories {
		for _, name := range b.linked[directory] {
			if err := b.addFile(archive, directory, name); err != nil {
				return fmt.Errorf("write backup: %w", err)
			}
		}
	}
	for _, name := range slices.Sorted(maps.Keys(b.attached)) {
		if err := archive.addBytes(path.Join(layout.NetworkDirectoryName, name), b.attached[name]); err != nil {
			return fmt.Errorf("write backup: %w", err)
		}
	}
	return nil
}

func (b *Backup) addFile(archive tarWriter, directory, name string) error {
	file, err := b.links.FS.Open(b.links.GetChild(directory).Join(name))
	if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	size, content := info.Size(), io.Reader(file)
	if pages := b.replacements[name]; pages != nil && directory == layout.LogDirectoryName {
		content = &pageReader{file: file, replacements: pages}
	}
	if name = path.Join(directory, name); name == b.openSegment {
		size = b.openLength
	}
	return archive.add(name, content, size)
}

type tarWriter struct {
	writer *tar.Writer
	digest hash.Hash
	// directory precedes the name of each entry.
	directory string
}

func (a tarWriter) addBytes(name string, content []byte) error {
	return a.add(name, bytes.NewReader(content), int64(len(content)))
}

func (a tarWriter) add(name string, content io.Reader, size int64) error {
	header := &tar.Header{Name: path.Join(a.directory, name), Size: size, Mode: 0o600, ModTime: time.Now()}
	if err := a.writer.WriteHeader(header); err != nil {
		return err
	}
	_, err := io.CopyN(a.writer, teeEntry(header, content, a.digest), size)
	return err
}
