package store

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/fileutil"
	"github.com/norvane/dagkv/internal/store/layout"
)

// lastWriteBytes is one sector, which a crash leaves written or as it was. An entry with two names fits.
const lastWriteBytes = 512

// lastWriteFile has the outbox entry of the last acknowledged write. The log alone cannot tell a destroyed last record from a
// torn one, and leaves no trace of a missing last segment. The file is written after the log's fsync, so it never names a torn write.
// Batches of writes commit one after another, so it needs no lock.
type lastWriteFile struct{ file vfs.File }

func (l *lastWriteFile) save(directory layout.Directory, entry OutboxEntry) error {
	content := codec.AppendBytes(nil, encodeOutboxFile(Outbox{entry}))
	content = append(content, make([]byte, max(0, lastWriteBytes-len(content)))...)
	if l.overwrite(directory, content) == nil {
		return nil
	}
	l.close()
	// A new file avoids a bad sector.
	return fileutil.WriteFile(directory.FS, directory.Join(layout.LastWriteFileName), content)
}

func (l *lastWriteFile) overwrite(directory layout.Directory, content []byte) error {
	if l.file == nil {
		file, err := directory.FS.OpenReadWrite(directory.Join(layout.LastWriteFileName), vfs.WriteCategoryUnspecified)
		if err == nil {
			l.file, err = file, directory.Sync()
		}
		if err != nil {
			return err
		}
	}
	// A vfs.File may modify the slice that it is given.
	if _, err := l.file.WriteAt(bytes.Clone(content), 0); err != nil {
		return err
	}
	return l.file.SyncData()
}

func (l *lastWriteFile) close() {
	if l.file != nil {
		_ = l.file.Close() // Each overwrite has its own fsync.
		l.file = nil
	}
}

// saveLastWrite precedes the acknowledgement of writes, which are durable in view.
func (s *Store) saveLastWrite(view *View, writes []*Write) {
	var err error
	for _, write := range slices.Backward(writes) {
		if entry, found := view.Replication.Outbox.Find(write.Dot.Writer); found && write.Err == nil {
			err = s.lastWrite.save(s.directory, entry)
			break
		}
	}
	for _, write := range writes {
		if err != nil && write.Err == nil {
			write.Err = s.reportFailure(fmt.Errorf("the write is saved, but %s is not: %w", layout.LastWriteFileName, err))
		}
	}
}

// clearLastWrite runs in a start, and leaves the entry to the outbox file. It would otherwise outlast a truncation of its writer.
func (s *Store) clearLastWrite() {
	if s.SaveOutbox(); bytes.Equal(s.copies.savedOutbox, encodeOutboxFile(s.View().Replication.Outbox)) {
		_ = s.lastWrite.overwrite(s.directory, make([]byte, lastWriteBytes)) // Otherwise the next write or start replaces the entry.
		s.lastWrite.close()
	}
}

// readLastWrite returns no entry if the file is absent or damaged.
func (s *Store) readLastWrite() (Outbox, error) {
	content, err := fileutil.ReadFile(s.retryFS, s.directory.Join(layout.LastWriteFileName))
	if err != nil && !errors.Is(err, fs.ErrNotExist) && !fileutil.IsUnreadable(err) {
		return nil, err
	}
	reader := codec.NewReader(content)
	return decodeOutboxFile(reader.Next(reader.Count(reader.Len()))), nil
}
