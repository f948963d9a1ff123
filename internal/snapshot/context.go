package snapshot

import (
	"bufio"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/store"
)

const (
	// contextEntryWireBytes is the typical size of an entry in a chunk.
	contextEntryWireBytes = 10
	// contextRecordBytes is an entry in a file: writer, count, check and a CRC-32 of those and the record's index.
	contextRecordBytes = 24
	// maxCachedEntries limits contextFile.cache.
	maxCachedEntries = 16 << 10
)

// contextChunk has the changed context entries of the writers after after, up to and including through.
type contextChunk struct {
	after, through block.Writer
	entries        []store.ContextEntry
}

// lastWriter is the through of the last chunk of a context.
const lastWriter = ^block.Writer(0)

func (c *contextChunk) encode() []byte {
	dots := make([]block.Dot, len(c.entries))
	for i, entry := range c.entries {
		dots[i] = block.Dot{Writer: entry.Writer, Sequence: entry.Count}
	}
	encoded := appendDots(codec.AppendUints(nil, Format, kindContext, uint64(c.after), uint64(c.through)), dots)
	for _, entry := range c.entries {
		encoded = binary.BigEndian.AppendUint32(encoded, entry.Check)
	}
	return appendDigest(encoded)
}

func readContextChunk(reader *codec.Reader) *contextChunk {
	c := &contextChunk{after: block.Writer(reader.Uint()), through: block.Writer(reader.Uint())}
	for _, dot := range readDots(reader) {
		var check [4]byte
		reader.Fill(check[:])
		if dot.Writer <= c.after || dot.Writer > c.through {
			reader.Failf("writer of %s is outside its chunk", dot)
		}
		c.entries = append(c.entries, store.ContextEntry{Writer: dot.Writer, Count: dot.Sequence, Check: binary.BigEndian.Uint32(check[:])})
	}
	if c.through <= c.after {
		reader.Failf("a context chunk has no writers")
	}
	return c
}

// contextFile holds downloaded context entries as fixed-size records in order of writer, so
// that millions of them need no memory. It is a store.SnapshotContext.
type contextFile struct {
	file  vfs.File
	count int64
	cache map[block.Writer]store.ContextEntry
}

func (f *contextFile) append(entries []store.ContextEntry) error {
	records := make([]byte, 0, len(entries)*contextRecordBytes)
	for i, entry := range entries {
		start := len(records)
		records = binary.BigEndian.AppendUint32(binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(records, uint64(entry.Writer)), entry.Count), entry.Check)
		records = binary.BigEndian.AppendUint32(records, crc32.Update(uint32(f.count)+uint32(i), crc32.IEEETable, records[start:]))
	}
	if err := appendAt(f.file, records, f.count*contextRecordBytes); err != nil {
		return err
	}
	f.count += int64(len(entries))
	return nil
}

func readContextRecord(source io.Reader, index int64) (store.ContextEntry, error) {
	var record [contextRecordBytes]byte
	_, err := io.ReadFull(source, record[:])
	if err != nil && !isEnd(err) {
		return store.ContextEntry{}, classifyReadError(err)
	}
	if err != nil || binary.BigEndian.Uint32(record[20:]) != crc32.Update(uint32(index), crc32.IEEETable, record[:20]) {
		return store.ContextEntry{}, fmt.Errorf("%w: context record %d fails its checksum", ErrDamaged, index)
	}
	writer := block.Writer(binary.BigEndian.Uint64(record[:]))
	return store.ContextEntry{Writer: writer, Count: binary.BigEndian.Uint64(record[8:]), Check: binary.BigEndian.Uint32(record[16:])}, nil
}

// Find implements store.SnapshotContext.
func (f *contextFile) Find(writer block.Writer) (store.ContextEntry, error) {
	result, isCached := f.cache[writer]
	if isCached {
		return result, nil
	}
	result.Writer = writer
	for low, high := int64(0), f.count; low < high; {
		middle := (low + high) / 2
		entry, err := readContextRecord(io.NewSectionReader(f.file, middle*contextRecordBytes, contextRecordBytes), middle)
		switch {
		case err != nil:
			return entry, err
		case entry.Writer < writer:
			low = middle + 1
		case entry.Writer > writer:
			high = middle
		default:
			result, low = entry, high
		}
	}
	if f.cache == nil || len(f.cache) == maxCachedEntries {
		f.cache = make(map[block.Writer]store.ContextEntry)
	}
	f.cache[writer] = result
	return result, nil
}

// contextReader reads a contextFile in order.
type contextReader struct {
	source       *bufio.Reader
	index, count int64
	// entry is the current one. Its Writer is 0 at the end.
	entry store.ContextEntry
}

func (f *contextFile) newReader() (*contextReader, error) {
	r := &contextReader{source: bufio.NewReaderSize(io.NewSectionReader(f.file, 0, f.count*contextRecordBytes), 64<<10), count: f.count}
	return r, r.advance()
}

func (r *contextReader) advance() (err error) {
	r.entry = store.ContextEntry{}
	if r.index < r.count {
		r.entry, err = readContextRecord(r.source, r.index)
		r.index++
	}
	return err
}

// Visit implements store.SnapshotContext.
func (f *contextFile) Visit(visit func(store.ContextEntry) error) error {
	reader, err := f.newReader()
	for err == nil && reader.entry.Writer != 0 {
		if err = visit(reader.entry); err == nil {
			err = reader.advance()
		}
	}
	return err
}

// appendOverlay appends the entries of newer, and those of older that newer lacks.
func (f *contextFile) appendOverlay(older, newer *contextFile) error {
	const batchSize = 2048
	var batch []store.ContextEntry
	rest, err := older.newReader()
	add := func(entry store.ContextEntry) (err error) {
		if batch = append(batch, entry); len(batch) == batchSize {
			err, batch = f.append(batch), batch[:0]
		}
		return err
	}
	addOlder := func(through block.Writer, isOverridden bool) (err error) {
		for err == nil && rest.entry.Writer != 0 && rest.entry.Writer <= through {
			if !isOverridden || rest.entry.Writer < through {
				err = add(rest.entry)
			}
			if err == nil {
				err = rest.advance()
			}
		}
		return err
	}
	if err == nil {
		err = newer.Visit(func(entry store.ContextEntry) error {
			if err := addOlder(entry.Writer, true); err != nil {
				return err
			}
			return add(entry)
		})
	}
	if err == nil {
		err = addOlder(lastWriter, false)
	}
	if err != nil {
		return err
	}
	return f.append(batch)
}
