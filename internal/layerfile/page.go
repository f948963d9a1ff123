package layerfile

import (
	"fmt"
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/codec"
	"github.com/norvane/dagkv/internal/names"
)

// A page is its number of entries less one, their fields, and their records. An entry is one version, or a key without any.
// The versions of a key descend, and may span pages. The first of them also has the key's other fields.
const (
	// targetPageBytes is the size at which a page ends.
	targetPageBytes = 3 << 10
	maxPageEntries  = 1 << locationIndexBits
	maxNamesBytes   = 1 << 10
	maxPageBytes    = 2 * MaxRecordBytes
)

// The flags of an entry.
const (
	// flagSameKey continues the previous key. The first entry of a page repeats the text of that key.
	flagSameKey = 1 << iota
	flagNoVersion
	flagDeleted
	flagPurged
	flagKept
	// flagSameBlock takes the hash prefix, the dots and the author from an earlier entry of the page.
	flagSameBlock
	// flagLastBlock takes the sequence number and the check from the writer's table entry.
	flagLastBlock
	flagOrigin
	flagOwnAuthor
	flagBase
	// flagOneReplaced and flagManyReplaced precede Key.Replaced. With flagOneReplaced, that check is also the base.
	flagOneReplaced
	flagManyReplaced
	// The names of a key follow its record: only short ones, or else a record of package names.
	flagShortNames
	flagFullNames
	flagBits = iota
)

// pageEntry has the fields of an entry as they are stored. A point read decodes all entries of a page to find one record,
// so an entry has no pointers, and its lookups in the header's tables wait for page.decodeVersion.
type pageEntry struct {
	blockFields
	// key is in page.keys, replaced in page.checks, and record, which the names follow, in page.records.
	key, replaced, record  extent
	namesSize, base, flags uint32
}

// blockFields are those that flagSameBlock shares.
type blockFields struct {
	time, hashPrefix, sequenceDifference uint64
	origin                               block.Dot
	writerIndex, authorIndex             uint32
	// hasWriter is false in an entry without a version. The others are flags of the entry that has stored the fields.
	hasWriter, hasAuthor, isLastBlock, hasOwnAuthor bool
}

type extent struct{ start, end uint32 }

func makeExtent(start, end int) extent { return extent{uint32(start), uint32(end)} }

// page is a page with its fields decoded.
type page struct {
	frames        frameReader
	offset, end   int64
	entries       []pageEntry
	keys, records []byte
	checks        []uint32
}

func (p *page) getKey(entry *pageEntry) []byte {
	return p.keys[entry.key.start:entry.key.end:entry.key.end]
}

// load decodes the page at offset, unless p has it already.
func (p *page) load(f *File, offset int64) error {
	if offset == p.offset && len(p.entries) > 0 {
		return nil
	}
	p.entries, p.keys, p.checks = p.entries[:0], p.keys[:0], p.checks[:0]
	payload, end, err := p.frames.readFrame(offset, maxPageBytes)
	if err != nil {
		return err
	}
	p.offset, p.end = offset, end
	r := fieldReader{bitReader{data: payload}, &f.codes}
	previous, count := &pageEntry{blockFields: blockFields{time: f.baseTime}}, int(r.readBits(locationIndexBits))+1
	entries := slices.Grow(p.entries, count)[:count]
	for index := 0; index < count && !r.isInvalid; index++ {
		p.readEntry(f, &r, entries[:index+1], previous)
		previous = &entries[index]
	}
	if p.records = r.finishBits(); r.isInvalid || int(previous.record.end+previous.namesSize) != len(p.records) {
		return p.makeMalformedError()
	}
	p.entries = entries
	return nil
}

func (p *page) makeMalformedError() error {
	return fmt.Errorf("%w: the page at offset %d is malformed", ErrDamaged, p.offset)
}

// readEntry reverses Writer.addEntry for the last of entries.
func (p *page) readEntry(f *File, r *fieldReader, entries []pageEntry, previous *pageEntry) {
	index, flags := len(entries)-1, r.read(columnFlags)
	entry := &entries[index]
	*entry = pageEntry{}
	entry.flags, entry.key, entry.time = uint32(flags), previous.key, previous.time
	if start := len(p.keys); flags&flagSameKey == 0 || index == 0 {
		p.keys = r.appendText(p.keys, keyColumns, p.getKey(previous), block.MaxKeyBytes)
		entry.key = makeExtent(start, len(p.keys))
	}
	replacedCount, start := 0, len(p.checks)
	if flags&flagOneReplaced != 0 {
		replacedCount = 1
	} else if flags&flagManyReplaced != 0 {
		replacedCount = r.readCount(columnRareNumber, MaxKeyVersions)
	}
	for ; replacedCount > 0 && !r.isInvalid; replacedCount-- {
		p.checks = append(p.checks, uint32(r.readBits(32)))
	}
	entry.replaced = makeExtent(start, len(p.checks))
	recordStart, recordSize := int(previous.record.end+previous.namesSize), 0
	if flags&flagNoVersion == 0 {
		if flags&flagSameBlock != 0 {
			entry.blockFields = entries[index-r.readCount(columnBlockDistance, index)].blockFields
		} else {
			entry.readFields(f, r, flags)
		}
		if flags&flagBase != 0 && flags&flagOneReplaced != 0 && len(p.checks) > start {
			entry.base = p.checks[start]
		} else if flags&flagBase != 0 {
			entry.base = uint32(r.readBits(32))
		}
		if entry.hasAuthor = entry.hasAuthor && flags&flagKept == 0; flags&(flagDeleted|flagKept) == 0 {
			recordSize = r.readCount(columnRecordSize, MaxRecordBytes)
		}
	}
	entry.record = makeExtent(recordStart, recordStart+recordSize)
	if flags&flagFullNames != 0 {
		entry.namesSize = uint32(r.readCount(columnRareNumber, maxNamesBytes))
	} else if flags&flagShortNames != 0 {
		entry.namesSize = uint32(2 * r.readCount(columnShortCount, names.MaxGroupShorts))
	}
}

// readFields takes b with the time of the previous entry.
func (b *blockFields) readFields(f *File, r *fieldReader, flags uint64) {
	b.time = decodeDifference(r.read(columnTime), b.time)
	b.writerIndex = uint32(r.readCount(columnWriterIndex, len(f.writers)-1))
	b.hasWriter, b.hasAuthor, b.isLastBlock, b.hasOwnAuthor = true, true, flags&flagLastBlock != 0, flags&flagOwnAuthor != 0
	if !b.isLastBlock {
		b.sequenceDifference = r.read(columnSequence)
		b.hashPrefix = r.readBits(32) << 32
	}
	b.hashPrefix |= r.readBits(32)
	if flags&flagOrigin != 0 {
		b.origin = block.Dot{Writer: block.Writer(r.readBits(64)), Sequence: r.read(columnRareNumber)}
	}
	if b.hasOwnAuthor {
		b.authorIndex = uint32(r.readCount(columnAuthorIndex, len(f.authors)-1))
	}
}

// decodeVersion sets v to the version of entry index, without its record.
func (p *page) decodeVersion(f *File, index int, v *Version) error {
	entry := &p.entries[index]
	flags := entry.flags
	v.Version, v.Dot, v.Origin = block.Version{Time: entry.time, HashPrefix: entry.hashPrefix}, block.Dot{}, entry.origin
	v.IsDeleted, v.IsPurged, v.IsKept, v.HasBase = flags&flagDeleted != 0, flags&flagPurged != 0, flags&flagKept != 0, flags&flagBase != 0
	v.Base, v.Author, v.Record = entry.base, nil, nil
	v.RecordBytes, v.Location = int(entry.record.end-entry.record.start), makeLocation(p.offset, index)
	if entry.hasWriter {
		writer := &f.writers[entry.writerIndex]
		if f.lastDots != nil {
			v.Dot = f.lastDots[entry.writerIndex]
			v.Dot.Sequence = decodeDifference(entry.sequenceDifference, v.Dot.Sequence)
		}
		if entry.isLastBlock {
			v.Version.HashPrefix |= uint64(writer.check) << 32
		}
		if entry.hasAuthor && entry.hasOwnAuthor {
			v.Author = f.authors[entry.authorIndex]
		} else if entry.hasAuthor {
			v.Author = f.authors[writer.authorIndex]
		}
	}
	if !v.isValid() {
		return p.makeMalformedError()
	}
	return nil
}

// readNames replaces set, whose slices it reuses, with the names of the key that starts with entry.
func (p *page) readNames(entry *pageEntry, set *names.Set) error {
	encoded, greatestTime := p.records[entry.record.end:][:entry.namesSize], entry.time
	if entry.flags&flagNoVersion != 0 {
		greatestTime = 0
	}
	if entry.flags&flagFullNames != 0 {
		reader := codec.NewReader(encoded)
		set.ReadRecord(reader, greatestTime)
		return reader.Finish()
	}
	set.Names, set.Floor, set.Groups = set.Names[:0], names.Name{}, set.Groups[:0]
	if len(encoded) > 0 {
		set.Groups = slices.Grow(set.Groups, 1)[:1]
		set.Groups[0] = names.Group{EndTime: greatestTime, Shorts: names.ReadShorts(set.Groups[0].Shorts[:0], encoded)}
	}
	return nil
}

func (v *Version) isValid() bool {
	return v.Version.Time <= block.MaxTime && v.Version != block.Version{} && v.Dot.IsValid() && v.Origin.IsValid() &&
		(v.IsDeleted || !v.IsPurged) && (v.HasRecord() || !v.HasBase)
}
