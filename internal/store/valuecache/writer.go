package valuecache

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/klauspost/compress/s2"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/delta"
	"github.com/norvane/dagkv/internal/pack"
)

const (
	// flushBytes is the most that a crash of the process loses.
	flushBytes = 64 << 10
	// A larger value that is not JSON is no base of an edit, and would hardly compress.
	maxOpaqueValueBytes = 256
	// filesPerTable limits the records of one file, so that removing the oldest file frees only a part of the slots.
	filesPerTable = 8
)

// writer appends to the newest file.
type writer struct {
	// file is nil if the next record starts a new one.
	file        *file
	journalFile vfs.File
	// records and journal are not yet written.
	records, journal []byte
	body, compressed []byte
}

func (w *writer) getJournalBuffer() []byte {
	const size = flushBytes / entryBytes * entryBytes
	w.compressed = slices.Grow(w.compressed[:0], size)
	return w.compressed[:size]
}

func (w *writer) appendEntry(hash uint32, size int) {
	w.journal = binary.LittleEndian.AppendUint16(binary.LittleEndian.AppendUint32(w.journal, hash), uint16(size))
}

func (w *writer) discard() {
	_ = w.journalFile.Close() // A lost entry costs only time.
	w.file, w.journalFile, w.records, w.journal = nil, nil, w.records[:0], w.journal[:0]
}

func isCacheable(author, value []byte) bool {
	if len(value) <= maxOpaqueValueBytes {
		return true
	}
	return delta.IsStructured(value) && block.VersionBytes+binary.MaxVarintLen16+len(author)+len(value) <= maxBodyBytes
}

// Append adds the values of merged, which starts at log position first, and returns the size of those that it has left out.
// It leaves out all unless merged is completely decoded. The caller appends packs in log order.
func (c *Cache) Append(merged *pack.Pack, first uint64) (skippedBytes int) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if !merged.HasValues() {
		c.markSupersededBy(merged)
		return merged.RawSize()
	}
	for index := range merged.Blocks {
		written := &merged.Blocks[index]
		for i := range written.Operations {
			operation := &written.Operations[i]
			c.markSuperseded(operation)
			// The merge may have skipped the operation of a carrier for a content that differs from that of its version.
			if written.IsCarrier() || !isCacheable(written.Author, operation.Value) {
				skippedBytes += len(operation.Value)
				continue
			}
			if !c.prepareFile(first + uint64(index)) {
				return merged.RawSize()
			}
			c.end = first + uint64(index) + 1
			// A tombstone has a record too, since its author is read.
			c.appendRecord(operation.Key, Record{Version: written.GetVersion(i, &merged.Hashes()[index]), Author: written.Author, Value: operation.Value}, operation.Deleted)
		}
	}
	return skippedBytes
}

func (c *Cache) markSupersededBy(merged *pack.Pack) {
	for index := 0; index < len(merged.Blocks) && len(c.files) > 0; index++ {
		for i := range merged.Blocks[index].Operations {
			c.markSuperseded(&merged.Blocks[index].Operations[i])
		}
	}
}

func (c *Cache) markSuperseded(operation *block.Operation) {
	for index := 0; index < len(operation.Supersedes) && len(c.files) > 0; index++ {
		hash := hashName(operation.Key, uint16(operation.Supersedes[index].HashPrefix))
		if c.table.markSuperseded(hash) && c.writer.file != nil {
			c.writer.appendEntry(hash, 0)
		}
		c.hasUncountedDeletions = c.hasUncountedDeletions || operation.Deleted
	}
}

func (c *Cache) appendRecord(key []byte, record Record, isTombstone bool) {
	w := &c.writer
	w.body = append(codec.AppendBytes(record.Version.Append(w.body[:0]), record.Author), record.Value...)
	start := len(w.records)
	offset, stored := w.file.writtenBytes+start, w.body
	if offset >= dictionaryBytes {
		w.compressed = slices.Grow(w.compressed[:0], s2.MaxEncodedLen(len(w.body)))
		stored = w.file.dictionary.Load().Encode(w.compressed[:cap(w.compressed)], w.body)
	}
	w.records = append(binary.LittleEndian.AppendUint64(w.records, computeChecksum(key, w.body)), stored...)
	hash, size := hashName(key, uint16(record.Version.HashPrefix)), len(w.records)-start
	c.table.insert(hash, makeSlot(w.file.number, offset, size, hash))
	w.appendEntry(hash, size)
	// A tombstone is no base, so it is evicted like a superseded value.
	if w.file.recordCount++; isTombstone {
		c.table.markSuperseded(hash)
		w.appendEntry(hash, 0)
	}
	if offset < dictionaryBytes && offset+size >= dictionaryBytes {
		w.file.dictionary.Store(s2.MakeDict(slices.Clone(w.records[:dictionaryBytes]), nil))
	}
	// The buffer keeps the start of the file until that has become the dictionary.
	if len(w.records)+len(w.journal) >= flushBytes && offset+size >= dictionaryBytes {
		c.flush()
	}
}

// prepareFile reports whether a file has room for a record of the block at position.
func (c *Cache) prepareFile(position uint64) bool {
	w, fileBytes := &c.writer, c.maxBytes/filesPerCache
	if w.file != nil {
		size := w.file.writtenBytes + len(w.records)
		if size < min(max(fileBytes, 2*dictionaryBytes), maxFileBytes-2*maxBodyBytes) && w.file.recordCount < len(c.table.slots)/filesPerTable {
			return true
		}
		c.sealFile()
	}
	c.removeExcessFiles(fileBytes)
	f, fileSystem := &file{number: c.nextNumber, firstPosition: position}, c.directory.FS
	path := c.directory.Join(f.getName())
	err := fileSystem.MkdirAll(c.directory.Path, 0o700)
	if err == nil {
		f.records, err = fileSystem.OpenReadWrite(path+recordSuffix, vfs.WriteCategoryUnspecified, vfs.RandomReadsOption)
	}
	if err == nil {
		w.journalFile, err = fileSystem.Create(path+journalSuffix, vfs.WriteCategoryUnspecified)
	}
	if err != nil {
		c.hasStrayFiles = f.remove(c.directory) != nil || c.hasStrayFiles
		return false
	}
	c.nextNumber, w.file = c.nextNumber+1, f
	c.addFile(f)
	return true
}

// flush removes the newest file if it cannot write to it.
func (c *Cache) flush() {
	w, f := &c.writer, c.writer.file
	_, recordError := f.records.WriteAt(w.records, int64(f.writtenBytes))
	_, journalError := w.journalFile.Write(w.journal)
	if errors.Join(recordError, journalError) != nil {
		_ = c.removeFiles(func(other *file) bool { return other == f }) // The next removal tries again.
		return
	}
	f.writtenBytes, f.journalBytes = f.writtenBytes+len(w.records), f.journalBytes+len(w.journal)
	c.sizeBytes.Add(int64(len(w.records) + len(w.journal)))
	w.records, w.journal = w.records[:0], w.journal[:0]
}

func (c *Cache) sealFile() {
	if c.writer.file != nil {
		c.flush()
	}
	if c.writer.file != nil {
		c.writer.file.dictionary.Store(nil) // This frees the encoder's table.
		c.writer.discard()
	}
}
