package store

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/store/layout"
)

// lastWriteFile has, for each writer, the outbox entry of its last acknowledged write. The log alone cannot tell a destroyed last record from a
// torn one, and leaves no trace of a missing last segment. The file is written after the log's fsync, so it never names a torn write.
// Batches of writes commit one after another, so it needs no lock.
type lastWriteFile struct {
	sectorFile
	// entries has one element per sector, which is zero if the sector is empty or damaged. An entry with two names fits.
	entries Outbox
}

// findSector returns the index of the sector of writer, or else of one whose writer has no unconfirmed block in outbox, or else -1.
func (l *lastWriteFile) findSector(writer block.Writer, outbox Outbox) int {
	index := slices.IndexFunc(l.entries, func(saved OutboxEntry) bool { return saved.GetWriter() == writer })
	if index < 0 {
		index = slices.IndexFunc(l.entries, func(saved OutboxEntry) bool {
			known, _ := outbox.Find(saved.GetWriter())
			return known.GetWriter() == 0 || known.IsTruncated || known.IsConfirmed(false)
		})
	}
	return index
}

// reserveSector precedes a commit, so that a disk without space for a further sector fails the write before it is saved.
func (l *lastWriteFile) reserveSector(writer block.Writer, outbox Outbox) error {
	if l.findSector(writer, outbox) >= 0 {
		return nil
	}
	size := len(l.content)
	if err := l.writeAt(make([]byte, fileSectorBytes), len(l.entries)*fileSectorBytes); err != nil {
		l.content = l.content[:size] // A confirmation can free a sector, whose overwrite must need no space.
		if vfs.IsNoSpaceError(err) || errors.Is(err, syscall.ENOSPC) {
			err = ErrDiskFull
		}
		return fmt.Errorf("extend %s: %w", layout.LastWriteFileName, err)
	}
	l.entries = append(l.entries, OutboxEntry{})
	return nil
}

// save overwrites the sector that findSector returns, or else adds one.
func (l *lastWriteFile) save(entry OutboxEntry, outbox Outbox) error {
	index := l.findSector(entry.GetWriter(), outbox)
	if index < 0 {
		index, l.entries = len(l.entries), append(l.entries, entry)
	}
	l.entries[index] = entry
	sector := make([]byte, fileSectorBytes)
	copy(sector, codec.AppendBytes(nil, encodeOutboxFile(Outbox{entry})))
	return l.writeAt(sector, index*fileSectorBytes)
}

// saveLastWrite precedes the acknowledgement of writes, which are durable in view.
func (s *Store) saveLastWrite(view *View, writes []*Write) {
	var err error
	for _, write := range slices.Backward(writes) {
		if entry, found := view.Replication.Outbox.Find(write.Dot.Writer); found && write.Err == nil {
			err = s.lastWrite.save(entry, view.Replication.Outbox)
			break
		}
	}
	for _, write := range writes {
		if err != nil && write.Err == nil {
			write.Err = s.reportFailure(fmt.Errorf("the write is saved, but %s is not: %w", layout.LastWriteFileName, err))
		}
	}
}

// clearLastWrite runs in a start, and leaves the entries to the outbox file. One would otherwise outlast a truncation of its writer.
func (s *Store) clearLastWrite() {
	if s.SaveOutbox(); bytes.Equal(s.copies.savedOutbox, encodeOutboxFile(s.View().Replication.Outbox)) {
		_ = s.lastWrite.replaceContent(nil) // Otherwise the next write or start clears the entries.
		clear(s.lastWrite.entries)
	}
}

// readLastWrite runs in a start, and returns the entries of the intact sectors.
func (s *Store) readLastWrite() (entries Outbox, err error) {
	file, err := s.loadSectorFile(layout.LastWriteFileName)
	s.lastWrite = lastWriteFile{sectorFile: file}
	for sector := range slices.Chunk(file.content, fileSectorBytes) {
		var entry OutboxEntry
		if decoded := decodeOutboxFile(codec.NewReader(sector).Bytes()); len(decoded) > 0 {
			entry, entries = decoded[0], append(entries, decoded[0])
		}
		s.lastWrite.entries = append(s.lastWrite.entries, entry)
	}
	return entries, err
}
