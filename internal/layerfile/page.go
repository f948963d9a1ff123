package layerfile

import (
	"bytes"
	"fmt"
	"slices"
	"unicode/utf8"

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

type pageEntry struct {
	Version
	key                   []byte
	replaced              []uint32
	names                 []byte
	recordSize, namesSize int
	flags                 uint64
}

// page is a decoded page. Its entries refer to its buffers.
type page struct {
	frames      frameReader
	offset, end int64
	entries     []pageEntry
	keys        []byte
	checks      []uint32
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
	previous := &pageEntry{Version: Version{Version: block.Version{Time: f.baseTime}}}
	for count := int(r.readBits(locationIndexBits)) + 1; len(p.entries) < count && !r.isInvalid; {
		p.entries = append(p.entries, pageEntry{})
		entry := &p.entries[len(p.entries)-1]
		p.readEntry(f, &r, entry, previous)
		previous = entry
	}
	records := codec.NewReader(payload[len(payload)-r.countUnreadBytes():])
	for i := range p.entries {
		entry := &p.entries[i]
		entry.Record, entry.names = records.Next(entry.recordSize), records.Next(entry.namesSize)
	}
	if r.isInvalid || records.Finish() != nil {
		p.entries = p.entries[:0]
		return fmt.Errorf("%w: the page at offset %d is malformed", ErrDamaged, offset)
	}
	return nil
}

// readEntry reverses Writer.addEntry. entry is the last of p.entries.
func (p *page) readEntry(f *File, r *fieldReader, entry, previous *pageEntry) {
	index, flags := len(p.entries)-1, r.read(columnFlags)
	entry.flags, entry.key, entry.Location = flags, previous.key, makeLocation(p.offset, index)
	if start := len(p.keys); flags&flagSameKey == 0 || index == 0 {
		p.keys = r.appendText(p.keys, keyColumns, previous.key, block.MaxKeyBytes)
		entry.key = p.keys[start:len(p.keys):len(p.keys)]
		r.isInvalid = r.isInvalid || bytes.Compare(entry.key, previous.key) <= 0 || !utf8.Valid(entry.key)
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
	entry.replaced, entry.Version.Version.Time = p.checks[start:], previous.Version.Version.Time
	if flags&flagNoVersion == 0 {
		p.readVersion(f, r, entry)
		if entry.HasRecord() {
			entry.recordSize = r.readCount(columnRecordSize, MaxRecordBytes)
		}
	}
	if flags&flagFullNames != 0 {
		entry.namesSize = r.readCount(columnRareNumber, maxNamesBytes)
	} else if flags&flagShortNames != 0 {
		entry.namesSize = 2 * r.readCount(columnShortCount, names.MaxGroupShorts)
	}
}

// readNames replaces set, whose slices it reuses, with the names of the key that starts with e.
func (e *pageEntry) readNames(set *names.Set) error {
	if e.flags&flagFullNames != 0 {
		reader := codec.NewReader(e.names)
		set.ReadRecord(reader, e.getGreatestTime())
		return reader.Finish()
	}
	set.Names, set.Floor, set.Groups = set.Names[:0], names.Name{}, set.Groups[:0]
	if len(e.names) > 0 {
		set.Groups = slices.Grow(set.Groups, 1)[:1]
		set.Groups[0] = names.Group{EndTime: e.getGreatestTime(), Shorts: names.ReadShorts(set.Groups[0].Shorts[:0], e.names)}
	}
	return nil
}

func (e *pageEntry) getGreatestTime() uint64 {
	if e.flags&flagNoVersion != 0 {
		return 0
	}
	return e.Version.Version.Time
}

func (p *page) readVersion(f *File, r *fieldReader, entry *pageEntry) {
	v, flags := &entry.Version, entry.flags
	v.IsDeleted, v.IsPurged, v.IsKept, v.HasBase = flags&flagDeleted != 0, flags&flagPurged != 0, flags&flagKept != 0, flags&flagBase != 0
	if index := len(p.entries) - 1; flags&flagSameBlock != 0 {
		earlier := &p.entries[index-r.readCount(columnBlockDistance, index)].Version
		v.Version, v.Dot, v.Origin, v.Author = earlier.Version, earlier.Dot, earlier.Origin, earlier.Author
	} else {
		readBlockFields(f, r, v, flags)
	}
	if v.HasBase && flags&flagOneReplaced != 0 && len(entry.replaced) == 1 {
		v.Base = entry.replaced[0]
	} else if v.HasBase {
		v.Base = uint32(r.readBits(32))
	}
	if v.IsKept {
		v.Author = nil
	}
	r.isInvalid = r.isInvalid || !v.isValid()
}

func readBlockFields(f *File, r *fieldReader, v *Version, flags uint64) {
	v.Version.Time = decodeDifference(r.read(columnTime), v.Version.Time)
	writerIndex := r.readCount(columnWriterIndex, len(f.writers)-1)
	if r.isInvalid {
		return
	}
	writer := &f.writers[writerIndex]
	v.Dot, v.Author = block.Dot{Writer: writer.Writer, Sequence: writer.Count}, f.authors[writer.authorIndex]
	if flags&flagLastBlock != 0 {
		v.Version.HashPrefix = uint64(writer.Check)<<32 | r.readBits(32)
	} else {
		v.Dot.Sequence = decodeDifference(r.read(columnSequence), writer.Count)
		v.Version.HashPrefix = r.readBits(64)
	}
	if flags&flagOrigin != 0 {
		v.Origin = block.Dot{Writer: block.Writer(r.readBits(64)), Sequence: r.read(columnRareNumber)}
	}
	if flags&flagOwnAuthor != 0 {
		v.Author = f.authors[r.readCount(columnAuthorIndex, len(f.authors)-1)]
	}
}

func (v *Version) isValid() bool {
	return v.Version.Time <= block.MaxTime && v.Version != block.Version{} && v.Dot.IsValid() && v.Origin.IsValid() &&
		(v.IsDeleted || !v.IsPurged) && (v.HasRecord() || !v.HasBase)
}
