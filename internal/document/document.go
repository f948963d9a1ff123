// Package document merges concurrent edits of a JSON object. It does no I/O and reads no clock.
//
// Each leaf that a patch names gets an entry with a dot, and the document has a version vector. A merge drops an entry only if
// another version has seen and replaced it. Of the remaining entries of a leaf one wins, and those with another value are conflicts.
// So each edit is visible, is reported, or was replaced by a caller who could read it.
//
// Names and values keep their order and their bytes, apart from whitespace between tokens.
// docs/formats.md has the stored form, and journal/document-dots.md the reasons.
package document

import (
	"bytes"
	"errors"
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"strings"
)

const (
	// StampsName is the reserved member that holds the origin, the version vector and the dots.
	StampsName = "_dagkv"
	// MaxMergedBytes bounds the names and values of a merge, which can exceed those of each version.
	MaxMergedBytes = 4 << 20
	// spareMembers is how many members a patch can add before the list is copied.
	spareMembers = 4
)

// Errors that errors.Is tells apart.
var (
	// ErrNotDocument is a winning value that is not a JSON object, or whose stamps are malformed.
	ErrNotDocument = errors.New("the value is not a document")
	// ErrNotCounter is an addition to a member that is not an integer, or whose total would overflow.
	ErrNotCounter = errors.New("the member cannot be added to")
	// ErrLowerRank is a patch of a leaf whose rank is higher than the patch's.
	ErrLowerRank = errors.New("the rank is too low")
	// ErrTooLarge is a document that exceeds MaxMergedBytes, MaxWriters or the limit of EncodeStored.
	ErrTooLarge = errors.New("the document is too large")
)

// Origin identifies the value that was put, or the tombstone, on which the patches of a document build. It is zero if the key had no version.
type Origin struct {
	time uint64
	// checksum tells apart the values and tombstones that have the same time. It is 0 in the oldest stamps, and then matches any.
	checksum uint64
	// author is the result of computeAuthorDigest for the device that made the put, or 0 if that is unknown. Matches ignores it.
	author uint64
}

// Matches reports whether versions with the origins o and other merge.
func (o Origin) Matches(other Origin) bool {
	return o.time == other.time && (o.checksum == other.checksum || o.checksum == 0 || other.checksum == 0)
}

// computeChecksum is never 0. It depends on the value and not on its version, which changes if the write is reissued.
func computeChecksum(object []byte) uint64 { return uint64(crc32.ChecksumIEEE(object)) + 1 }

// Document is the merge of some versions of one key. The zero value is the document of a key without versions.
type Document struct {
	origin Origin
	// undoneOrigins are the reverted puts and deletes whose late patches merge too, the newest first.
	undoneOrigins []Origin
	// undoneTimes has the times of the further reverted puts and deletes, which undoneOrigins omits.
	undoneTimes timeRange
	// replacedOrigins are the earlier objects whose late patches merge with an imported row, the newest first. It is never modified.
	replacedOrigins []replacedOrigin
	members         memberList
	vector          versionVector
	// lastEdits has the dot of the patch that wrote each merged version.
	lastEdits   []Dot
	revertStamp *RevertStamp
	digests     digestStamps
	// hasStamps says that the parsed value has the member StampsName.
	hasStamps bool
	// isResolved says that the visible values and the conflicts follow from the entries. Merge leaves that to the next read.
	isResolved bool
}

// Reset makes d the empty document that follows a tombstone of the time originTime. It keeps the memory of a small d.
func (d *Document) Reset(originTime uint64) {
	head := d.members.head
	if cap(head) > 2*maxUnindexedMembers {
		head = nil
	}
	clear(head)
	*d = Document{origin: Origin{time: originTime}, members: memberList{head: head[:0]}}
	if originTime > 0 {
		d.origin.checksum = computeChecksum(nil)
	}
}

// Parse replaces d by the winning version of a key, and aliases value. A value without stamps has the origin versionTime, with its own checksum.
// Of two members with one name the later counts, as in most JSON parsers.
func (d *Document) Parse(value []byte, versionTime uint64) error {
	d.Reset(versionTime)
	object, memberCount, err := compactObject(removeByteOrderMark(value), storedOptions...)
	if err != nil {
		return fmt.Errorf("%w: it %w", ErrNotDocument, err)
	}
	var stamps []byte
	d.members.head = slices.Grow(d.members.head, memberCount+spareMembers)
	for parsed := range splitMembers(object) {
		if string(parsed.name) == StampsName {
			stamps = parsed.value
		} else {
			d.members.ensureMember(parsed.name, parsed.quotedName).value = parsed.value
		}
	}
	if d.hasStamps = stamps != nil; !d.hasStamps {
		d.origin.checksum, d.digests.object.digest = computeChecksum(object), computeDigest(object)
	} else if !d.parseStamps(stamps) {
		return fmt.Errorf("%w: its member %q is reserved for stamps, and has something else", ErrNotDocument, StampsName)
	}
	return nil
}

func (d *Document) ensureResolved() {
	if !d.isResolved {
		d.resolve()
	}
}

func (d *Document) resolve() {
	for _, member := range d.members.All() {
		member.resolve(false)
	}
	d.isResolved = true
}

// MayHaveStamps is a quick test that holds for each value that a patch has stored, and for few others.
func MayHaveStamps(value []byte) bool {
	// The stamps end with a number or an array.
	text := bytes.TrimRight(value, "}")
	if len(text) == 0 || len(value)-len(text) < len("}}") || !strings.ContainsRune("0123456789]", rune(text[len(text)-1])) {
		return false
	}
	return bytes.Contains(value, []byte(`"`+StampsName+`":{`))
}

// MayHaveConflicts is a quick test that holds for each value in which a patch has stored a conflict.
func MayHaveConflicts(value []byte) bool {
	return bytes.HasSuffix(value, []byte("}]}}")) && MayHaveStamps(value)
}

// HasStamps reports whether the parsed value has the member StampsName.
func (d *Document) HasStamps() bool { return d.hasStamps }

// IsPatched reports whether d has an edit that is not part of its origin.
func (d *Document) IsPatched() bool { return len(d.vector.dots) > 0 || d.hasLegacyEdits() }

// hasLegacyEdits reports whether d has stamps of release 47eee03.
func (d *Document) hasLegacyEdits() bool {
	for _, member := range d.members.All() {
		if member.getLegacyDot() != baseDot {
			return true
		}
	}
	return false
}

// GetLastEditTime returns the time of the patch that wrote the parsed version, as in Conflict.Time, or 0 for a value that was put.
func (d *Document) GetLastEditTime() uint64 {
	if len(d.lastEdits) == 0 {
		return 0
	}
	return d.lastEdits[0].time
}

// GetLastWriter returns the writer of the patch that wrote the parsed version, or 0 for a value that was put.
func (d *Document) GetLastWriter() uint64 {
	if len(d.lastEdits) == 0 {
		return 0
	}
	return d.lastEdits[0].writer
}

// ListWritersSince returns the set of the writers of the entries, visible or not, whose times are at least minTime.
func (d *Document) ListWritersSince(minTime uint64) map[uint64]bool {
	writers := make(map[uint64]bool)
	for _, member := range d.members.All() {
		member.containsEntry(func(e *entry) bool {
			if e.dot.writer > 0 && e.dot.time >= minTime {
				writers[e.dot.writer] = true
			}
			return false
		})
	}
	return writers
}

// GetOrigin returns the origin of d.
func (d *Document) GetOrigin() Origin { return d.origin }

// RecordOriginAuthor takes the author of the parsed version. If that is a put, a revert of another device can then tell that it has not undone it.
func (d *Document) RecordOriginAuthor(author []byte) {
	if d.origin.author == 0 && d.revertStamp == nil && !d.HasUndoneOrigins() && !d.IsPatched() {
		d.origin.author = computeAuthorDigest(author)
	}
}

// CountWriters returns the size of the version vector, which MaxWriters bounds.
func (d *Document) CountWriters() int { return len(d.vector.dots) }

// IsUnchangedBy reports whether a put of value would add nothing to d: it is the object on which the patches build, or the visible one.
// A document without patches must have its ranks too.
func (d *Document) IsUnchangedBy(value []byte) bool {
	var other Document
	if other.Parse(value, 0) != nil || !d.HasEditsToKeep() && !maps.Equal(d.ListRanks(), other.ListRanks()) {
		return false
	}
	object := other.EncodeObject()
	if other.hasStamps {
		other.origin.checksum, other.digests.object.digest = computeChecksum(object), computeDigest(object)
	}
	isBase := other.digests.object.digest == d.digests.object.digest
	if d.digests.object.digest == 0 {
		isBase = other.origin.checksum == d.origin.checksum // An earlier release has written the stamps.
	}
	return isBase && d.HasEditsToKeep() || areValuesEqual(object, d.EncodeObject())
}

// EncodeObject returns the visible JSON object, without its stamps.
func (d *Document) EncodeObject() []byte {
	d.ensureResolved()
	return append(appendMembers(make([]byte, 0, countBytes(&d.members)), &d.members), '}')
}
