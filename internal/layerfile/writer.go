package layerfile

import (
	"bufio"
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"unicode/utf8"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/names"
)

const (
	// estimatedEntryBytes is the usual size of the fields of an entry.
	estimatedEntryBytes = 16
	// frequentUseCount is the number of versions from which a writer gets one of the first, and so shorter, indexes.
	frequentUseCount = 16
	// A record above maxSharedRecordBytes has a page of its own.
	maxSharedRecordBytes = 16 << 10
	writeBufferBytes     = 64 << 10
	maxSpooledBytes      = 4 * maxPageBytes
)

// Spool is a temporary file that is empty at first.
type Spool interface {
	io.Writer
	io.ReaderAt
}

// Writer builds a layer in two passes, since the header has the codes and the tables of the pages. Add spools the fields
// of each page and counts their symbols, and Finish encodes them. Its memory grows only with the writers and the authors.
type Writer struct {
	header      Header
	spool       Spool
	spoolBuffer *bufio.Writer
	spooled     frameWriter
	frequencies frequencies

	// writers and authors are in the order of their first use. Finish sorts them.
	writers       []usedWriter
	writerIndexes map[block.Writer]int
	authors       map[string]int
	authorUses    []uint64
	authorBytes   int
	// usedWriterCount counts the writers that a version refers to.
	usedWriterCount int

	keyCount, baseTime uint64
	lastKey, buffer    []byte

	// The rest describes the current page.
	fields   fieldList
	records  []byte
	blocks   []pageBlock
	lastTime uint64
	// pageBytes estimates its size.
	pageBytes int
}

type usedWriter struct {
	tableEntry
	isInContext, hasAuthor bool
	useCount               uint64
}

// pageBlock is what the versions of one block have in common.
type pageBlock struct {
	version     block.Version
	dot, origin block.Dot
	authorIndex int
}

// NewWriter starts a layer. It keeps the slices of header.
func NewWriter(header Header, spool Spool) *Writer {
	w := &Writer{header: header, spool: spool, writerIndexes: make(map[block.Writer]int), authors: map[string]int{"": 0}, authorUses: []uint64{0}}
	w.spoolBuffer = bufio.NewWriterSize(spool, writeBufferBytes)
	w.spooled.output = w.spoolBuffer
	for i, entry := range header.Context {
		w.writers, w.writerIndexes[entry.Writer] = append(w.writers, usedWriter{tableEntry: tableEntry{ContextEntry: entry}, isInContext: true}), i
	}
	return w
}

// Add takes the keys in ascending order. complete, unless it is nil, is called before each version is written, and may set
// its Author, Record, HasBase and Base. So only one record is in memory. An error makes the Writer unusable.
func (w *Writer) Add(key *Key, complete func(index int) error) error {
	if len(key.Key) > block.MaxKeyBytes || !utf8.Valid(key.Key) || bytes.Compare(key.Key, w.lastKey) <= 0 || !areNamesEncodable(&key.Names) {
		return fmt.Errorf("key %.64q is invalid, is out of order or has too many names", key.Key)
	}
	if max(len(key.Versions), len(key.Replaced)) > MaxKeyVersions {
		return fmt.Errorf("%w: key %.64q has %d versions and replaces %d, limit %d", block.ErrTooLarge, key.Key, len(key.Versions), len(key.Replaced), MaxKeyVersions)
	}
	w.keyCount++
	if len(key.Versions) == 0 {
		return w.addEntry(key, nil, 0)
	}
	var flags uint64
	for i := len(key.Versions) - 1; i >= 0; i, flags = i-1, flagSameKey {
		if complete != nil {
			if err := complete(i); err != nil {
				return err
			}
		}
		v := &key.Versions[i]
		if !v.isValid() || len(v.Record) > MaxRecordBytes || len(v.Author) > block.MaxAuthorBytes || flags != 0 && v.Version.Compare(key.Versions[i+1].Version) >= 0 {
			return fmt.Errorf("version %s of key %.64q is invalid or out of order", v.Version, key.Key)
		}
		if err := w.addEntry(key, v, flags); err != nil {
			return err
		}
	}
	return nil
}

// addEntry adds one version of key, or the key alone if v is nil.
func (w *Writer) addEntry(key *Key, v *Version, flags uint64) error {
	// The read of a small record must not cost that of a large one.
	if v != nil && len(v.Record) > maxSharedRecordBytes && len(w.blocks) > 0 {
		if err := w.spoolPage(); err != nil {
			return err
		}
	}
	isFirst, flagsIndex := flags&flagSameKey == 0, len(w.fields)
	w.fields.add(columnFlags, 0)
	if len(w.blocks) == 0 {
		if w.spooled.offset == 0 && v != nil {
			w.baseTime = v.Version.Time
		}
		w.fields.addText(keyColumns, key.Key, nil)
		w.lastTime = w.baseTime
	} else if isFirst {
		w.fields.addText(keyColumns, key.Key, w.lastKey)
	}
	w.lastKey = append(w.lastKey[:0], key.Key...)
	if isFirst && len(key.Replaced) > 0 {
		if len(key.Replaced) == 1 && (v == nil || !v.HasBase || v.Base == key.Replaced[0]) {
			flags |= flagOneReplaced
		} else {
			flags |= flagManyReplaced
			w.fields.add(columnRareNumber, uint64(len(key.Replaced)))
		}
		for _, check := range key.Replaced {
			w.fields.addBits(uint64(check), 32)
		}
	}
	if v == nil {
		flags, w.blocks = flags|flagNoVersion, append(w.blocks, pageBlock{})
	} else {
		flags = w.addVersion(v, flags)
	}
	if isFirst {
		flags |= w.addNames(key)
	}
	w.fields[flagsIndex].value = flags
	if w.pageBytes += max(estimatedEntryBytes, len(w.fields)-flagsIndex); w.pageBytes+len(w.records) >= targetPageBytes || len(w.blocks) == maxPageEntries {
		return w.spoolPage()
	}
	return nil
}

func countShorts(set *names.Set) (count int) {
	for _, group := range set.Groups {
		count += len(group.Shorts)
	}
	return count
}

func areNamesEncodable(set *names.Set) bool {
	return len(set.Names) <= names.KeptCount && countShorts(set) <= names.MaxGroupShorts
}

func (w *Writer) addNames(key *Key) (flag uint64) {
	switch set, start := &key.Names, len(w.records); {
	case len(set.Names) > 0 || set.Floor != names.Name{}:
		w.records = set.AppendRecord(w.records, key.GetGreatest().Time)
		w.fields.add(columnRareNumber, uint64(len(w.records)-start))
		return flagFullNames
	case len(set.Groups) > 0:
		for _, group := range set.Groups {
			w.records = names.AppendShorts(w.records, group.Shorts)
		}
		w.fields.add(columnShortCount, uint64(countShorts(set)))
		return flagShortNames
	default:
		return 0
	}
}

func selectFlag(isSet bool, flag uint64) uint64 {
	if isSet {
		return flag
	}
	return 0
}

// addVersion returns flags with those of v.
func (w *Writer) addVersion(v *Version, flags uint64) uint64 {
	flags |= selectFlag(v.IsDeleted, flagDeleted) | selectFlag(v.IsPurged, flagPurged) | selectFlag(v.IsKept, flagKept) | selectFlag(v.HasBase, flagBase)
	current := pageBlock{version: v.Version, dot: v.Dot, origin: v.Origin}
	if !v.IsKept {
		current.authorIndex = w.findAuthor(v.Author)
	}
	if index := slices.IndexFunc(w.blocks, func(earlier pageBlock) bool { return earlier.version == v.Version && earlier == current }); index >= 0 {
		flags |= flagSameBlock
		w.fields.add(columnBlockDistance, uint64(len(w.blocks)-index))
		w.blocks[index] = pageBlock{} // The next distance is then the shortest.
	} else {
		flags |= w.addBlockFields(current, v.IsKept)
	}
	w.blocks, w.lastTime = append(w.blocks, current), v.Version.Time
	if v.HasBase && flags&flagOneReplaced == 0 {
		w.fields.addBits(uint64(v.Base), 32)
	}
	if v.HasRecord() {
		w.fields.add(columnRecordSize, uint64(len(v.Record)))
		w.records = append(w.records, v.Record...)
	}
	return flags
}

func (w *Writer) addBlockFields(current pageBlock, isKept bool) (flags uint64) {
	index, isKnown := w.writerIndexes[current.dot.Writer]
	if !isKnown {
		index, w.writerIndexes[current.dot.Writer] = len(w.writers), len(w.writers)
		w.writers = append(w.writers, usedWriter{tableEntry: tableEntry{ContextEntry: ContextEntry{Writer: current.dot.Writer, Count: current.dot.Sequence}}})
	}
	writer := &w.writers[index]
	if writer.useCount++; writer.useCount == 1 {
		w.usedWriterCount++
	}
	w.fields.add(columnTime, encodeDifference(current.version.Time, w.lastTime))
	w.fields.add(columnWriterIndex, uint64(index))
	if current.dot.Sequence == writer.Count && MakeCheck(current.version) == writer.Check {
		flags |= flagLastBlock
		w.fields.addBits(current.version.HashPrefix&(1<<32-1), 32)
	} else {
		w.fields.add(columnSequence, encodeDifference(current.dot.Sequence, writer.Count))
		w.fields.addBits(current.version.HashPrefix, 64)
	}
	if !current.origin.IsLegacy() {
		flags |= flagOrigin
		w.fields.addBits(uint64(current.origin.Writer), 64)
		w.fields.add(columnRareNumber, current.origin.Sequence)
	}
	switch {
	case isKept:
	case !writer.hasAuthor:
		writer.authorIndex, writer.hasAuthor = uint32(current.authorIndex), true
	case int(writer.authorIndex) != current.authorIndex:
		flags |= flagOwnAuthor
		w.fields.add(columnAuthorIndex, uint64(current.authorIndex))
		w.authorUses[current.authorIndex]++
	}
	return flags
}

func (w *Writer) findAuthor(author []byte) int {
	index, isKnown := w.authors[string(author)]
	if !isKnown {
		index, w.authors[string(author)] = len(w.authorUses), len(w.authorUses)
		w.authorUses, w.authorBytes = append(w.authorUses, 0), w.authorBytes+len(author)
	}
	return index
}

// spoolPage writes the current page as the number of entries, the records, and each field's column and value.
func (w *Writer) spoolPage() error {
	if len(w.writers) > MaxWriterCount || len(w.authors) > maxAuthorCount || w.authorBytes > maxAuthorListBytes {
		return fmt.Errorf("%w: a layer has %d writers and %d authors, limits %d and %d", block.ErrTooLarge, len(w.writers), len(w.authors), MaxWriterCount, maxAuthorCount)
	}
	if len(w.blocks) == 0 {
		return nil
	}
	w.buffer = codec.AppendBytes(codec.AppendUints(w.buffer[:0], uint64(len(w.blocks))), w.records)
	for _, f := range w.fields {
		if w.buffer = codec.AppendUints(w.buffer, uint64(f.column), f.value); f.column != columnWriterIndex && f.column != columnAuthorIndex {
			w.frequencies.add(f, 1)
		}
	}
	w.fields, w.records, w.blocks, w.pageBytes = w.fields[:0], w.records[:0], w.blocks[:0], 0
	return w.spooled.writeFrame(w.buffer)
}

// finalIndexes map the indexes of the spooled fields to those of the sorted tables.
type finalIndexes struct{ writers, authors []uint64 }

// listTableFields sorts the tables, returns their fields, and completes the frequencies. The writers of versions come first.
func (w *Writer) listTableFields() (fields fieldList, indexes finalIndexes) {
	indexes = finalIndexes{make([]uint64, len(w.writers)), make([]uint64, len(w.authors))}
	var previous []byte
	for i, author := range slices.Sorted(maps.Keys(w.authors)) {
		fields.addText(authorColumns, []byte(author), previous)
		previous, indexes.authors[w.authors[author]] = []byte(author), uint64(i)
		w.frequencies.add(field{columnAuthorIndex, uint64(i)}, w.authorUses[w.authors[author]])
	}
	getGroup := func(writer usedWriter) uint64 {
		return min(writer.useCount, 1) + min(writer.useCount/frequentUseCount, 1)
	}
	slices.SortFunc(w.writers, func(a, b usedWriter) int {
		return cmp.Or(cmp.Compare(getGroup(b), getGroup(a)), cmp.Compare(a.Writer, b.Writer))
	})
	var previousWriter block.Writer
	for i, writer := range w.writers {
		fields.add(columnTableWriter, uint64(writer.Writer-previousWriter))
		fields.add(columnTableCount, writer.Count)
		if fields.addBits(selectFlag(writer.isInContext, 1), 1); writer.isInContext {
			fields.addBits(uint64(writer.Check), 32)
		}
		if previousWriter, indexes.writers[w.writerIndexes[writer.Writer]] = writer.Writer, uint64(i); writer.useCount > 0 {
			fields.add(columnAuthorIndex, indexes.authors[writer.authorIndex])
			w.frequencies.add(field{columnWriterIndex, uint64(i)}, writer.useCount)
		}
	}
	for _, f := range fields {
		w.frequencies.add(f, 1)
	}
	return fields, indexes
}

// GetWriterCount returns the number of writers that a version refers to.
func (w *Writer) GetWriterCount() int { return w.usedWriterCount }

// Finish writes the layer to output.
func (w *Writer) Finish(output io.Writer) error {
	if !isValidContext(w.header.Context) || len(w.header.Heads) == 0 {
		return errors.New("the header of a layer has no head, or a context that is out of order")
	}
	if err := cmp.Or(w.spoolPage(), w.spoolBuffer.Flush()); err != nil {
		return err
	}
	tableFields, indexes := w.listTableFields()
	header := codec.AppendUints(w.header.append(codec.AppendUints([]byte(magic), Format)), w.keyCount, w.baseTime)
	var encoder fieldWriter
	for i, frequencies := range w.frequencies {
		code := buildCode(frequencies)
		header, encoder.codewords[i] = code.append(header), code.listCodewords()
	}
	header = codec.AppendUints(header, uint64(len(w.authors)), uint64(w.usedWriterCount), uint64(len(w.writers)-w.usedWriterCount))
	for _, f := range tableFields {
		encoder.writeField(f)
	}
	if header = append(header, encoder.finish()...); len(header) > maxHeaderBytes {
		return fmt.Errorf("%w: the header of a layer has %d bytes, limit %d", block.ErrTooLarge, len(header), maxHeaderBytes)
	}
	buffered := bufio.NewWriterSize(output, writeBufferBytes)
	frames, spooled := frameWriter{output: buffered}, frameReader{input: w.spool, size: w.spooled.offset}
	err := frames.writeFrame(header)
	for offset := int64(0); offset < spooled.size && err == nil; {
		var payload []byte
		if payload, offset, err = spooled.readFrame(offset, maxSpooledBytes); err == nil {
			err = frames.writeFrame(encodePage(&encoder, indexes, payload))
		}
	}
	return cmp.Or(err, buffered.Flush())
}

// encodePage converts a result of spoolPage.
func encodePage(encoder *fieldWriter, indexes finalIndexes, spooled []byte) (fields, records []byte) {
	reader := codec.NewReader(spooled)
	encoder.writeBits(reader.Uint()-1, locationIndexBits)
	for records = reader.Bytes(); reader.Len() > 0; {
		f := field{column(reader.Uint()), reader.Uint()}
		switch f.column {
		case columnWriterIndex:
			f.value = indexes.writers[f.value]
		case columnAuthorIndex:
			f.value = indexes.authors[f.value]
		}
		encoder.writeField(f)
	}
	return encoder.finish(), records
}
