// Package document merges concurrent edits of a JSON object by top-level member. It does no I/O and reads no clock.
//
// The stored form is the object with one further member, which has the origin and the stamp of each patched member:
//
//	{"status":"completed","_dagkv":{"origin":1799000000000,"checksum":2745614148,"times":{"status":1799000360000},"ranks":{"status":5}}}
//
// Names and values keep their order and their bytes, apart from whitespace between tokens. See journal/documents.md.
package document

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"strconv"
)

const (
	// StampsName is the reserved member that holds the stamps.
	StampsName = "_dagkv"
	// MaxMergedBytes bounds the names and values of a merge, which can exceed those of each version.
	MaxMergedBytes = 4 << 20
	// maxTime is the greatest integer that every JSON parser reads exactly. Times saturate there.
	maxTime = 1<<53 - 1
)

// Errors that errors.Is tells apart.
var (
	// ErrNotDocument is a winning value that is not a JSON object, or whose stamps are malformed.
	ErrNotDocument = errors.New("the value is not a document")
	// ErrLowerRank is a patch of a member whose rank is higher than the patch's.
	ErrLowerRank = errors.New("the rank is too low")
	// ErrTooLarge is a merge that exceeds MaxMergedBytes.
	ErrTooLarge = errors.New("the merged document is too large")
)

// member is one top-level member with its stamp. An unstamped member has rank and time 0.
type member struct {
	// name is unescaped and identifies the member. quotedName is its JSON text.
	name, quotedName []byte
	// value is compact JSON. It is nil for a removed member, which keeps its stamp.
	value []byte
	time  uint64
	rank  uint32
}

// getNextTime returns the time that a patch at the time clock gives m.
func (m *member) getNextTime(clock uint64) uint64 { return min(max(clock, m.time+1), maxTime) }

func compareMembers(a, b *member) int {
	return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(a.time, b.time), bytes.Compare(a.value, b.value))
}

// Document is the merge of some versions of one key. The zero value is the document of a key without versions.
type Document struct {
	// origin is the time of the plain value or tombstone that was first patched, or 0.
	origin uint64
	// originChecksum tells apart the values and tombstones that have the same time. It is 0 if the stamps have none, and then matches any.
	originChecksum uint64
	// hasStamps says that the parsed value has the member StampsName.
	hasStamps bool
	members   memberList
	// table finds members by name, once there are more than maxUnindexedMembers.
	table []int32
}

// Reset makes d the empty document that follows a tombstone of the time origin. It keeps the memory of a small d.
func (d *Document) Reset(origin uint64) {
	head := d.members.head
	if cap(head) > 2*maxUnindexedMembers {
		head = nil
	}
	clear(head)
	d.origin, d.originChecksum, d.hasStamps, d.members, d.table = origin, 0, false, memberList{head: head[:0]}, nil
	if origin > 0 {
		d.originChecksum = computeOriginChecksum(nil)
	}
}

// computeOriginChecksum is never 0. It depends on the value and not on its version, which changes if the write is reissued.
func computeOriginChecksum(object []byte) uint64 { return uint64(crc32.ChecksumIEEE(object)) + 1 }

// Merge adds a live version that lost to the one that d was parsed from. It reports false for a conflict: a value
// of another origin, or one that is not a document. d does not alias value afterwards.
func (d *Document) Merge(value []byte, versionTime uint64) (isMerged bool, err error) {
	var other Document
	if other.Parse(value, versionTime) != nil || other.origin != d.origin {
		return false, nil //nolint:nilerr // Only the winner must be a document.
	}
	if d.originChecksum = cmp.Or(d.originChecksum, other.originChecksum); other.originChecksum != 0 && other.originChecksum != d.originChecksum {
		return false, nil
	}
	for _, candidate := range other.members.All() {
		current := d.findMember(candidate.name)
		if current == nil {
			quotedName := bytes.Clone(candidate.quotedName)
			name := quotedName[1 : len(quotedName)-1]
			if !bytes.Equal(name, candidate.name) {
				name = bytes.Clone(candidate.name)
			}
			current = d.addMember(member{name: name, quotedName: quotedName})
		}
		if compareMembers(candidate, current) > 0 {
			current.value, current.time, current.rank = bytes.Clone(candidate.value), candidate.time, candidate.rank
		}
	}
	if sizeBytes := d.countMemberBytes(); sizeBytes > MaxMergedBytes {
		return false, fmt.Errorf("%w: its concurrent versions have over %d bytes of members", ErrTooLarge, MaxMergedBytes)
	}
	return true, nil
}

// countMemberBytes bounds the size of EncodeObject's result.
func (d *Document) countMemberBytes() int {
	sizeBytes := len("{}")
	for _, current := range d.members.All() {
		sizeBytes += len(current.quotedName) + len(current.value) + len(":,")
	}
	return sizeBytes
}

// Apply sets or removes each member of patch, at the time clock in Unix milliseconds. After an error d is unchanged.
func (d *Document) Apply(patch *Patch, clock int64) error {
	for i := range patch.members {
		change := &patch.members[i]
		if current := d.findMember(change.name); current != nil && change.rank < current.rank {
			return fmt.Errorf("%w: member %.64q has rank %d, and the patch has rank %d", ErrLowerRank, change.name, current.rank, change.rank)
		}
	}
	for _, change := range patch.members {
		current := d.findMember(change.name)
		if current == nil {
			current = d.addMember(change)
		}
		current.value, current.rank = change.value, change.rank
		current.time = current.getNextTime(uint64(max(clock, 0)))
	}
	return nil
}

// GetReplacedTime returns the latest time of the origin and of the members that patch changes.
func (d *Document) GetReplacedTime(patch *Patch) uint64 {
	replacedTime := d.origin
	for i := range patch.members {
		if current := d.findMember(patch.members[i].name); current != nil {
			replacedTime = max(replacedTime, current.time)
		}
	}
	return replacedTime
}

// IsPatchOf reports whether Apply at the time clock can have turned base into d, and has dated a member at most maxLead after clock.
func (d *Document) IsPatchOf(base *Document, clock, maxLead uint64) bool {
	if d.origin != base.origin || d.originChecksum != base.originChecksum {
		return false
	}
	hasCurrentStamp, commonCount := false, 0
	for _, current := range d.members.All() {
		var previous member
		if found := base.findMember(current.name); found != nil {
			previous = *found
			commonCount++
		}
		if compareMembers(current, &previous) == 0 {
			continue
		}
		if current.rank < previous.rank || current.time != previous.getNextTime(clock) {
			return false
		}
		hasCurrentStamp = hasCurrentStamp || current.time <= clock+maxLead
	}
	return hasCurrentStamp && commonCount == base.members.count
}

// EncodeObject returns the JSON object without its stamps.
func (d *Document) EncodeObject() []byte {
	return append(d.appendMembers(make([]byte, 0, d.countMemberBytes())), '}')
}

// EncodeStored returns the JSON object with its stamps. They come last and in the order of
// the members, so that successive versions differ in few bytes, which is what sync sends.
func (d *Document) EncodeStored() []byte {
	const envelopeBytes, stampBytes = 96, 16
	sizeBytes := d.countMemberBytes() + envelopeBytes
	for _, current := range d.members.All() {
		if current.time > 0 {
			sizeBytes += len(current.quotedName) + stampBytes
		}
	}
	buffer := d.appendMembers(make([]byte, 0, sizeBytes))
	if len(buffer) > len("{") {
		buffer = append(buffer, ',')
	}
	buffer = strconv.AppendUint(append(buffer, `"`+StampsName+`":{"origin":`...), d.origin, 10)
	if d.originChecksum > 0 {
		buffer = strconv.AppendUint(append(buffer, `,"checksum":`...), d.originChecksum, 10)
	}
	buffer = d.appendStamps(buffer, `,"times":{`, func(m *member) uint64 { return m.time })
	buffer = d.appendStamps(buffer, `,"ranks":{`, func(m *member) uint64 { return uint64(m.rank) })
	return append(buffer, "}}"...)
}

// appendMembers appends the object without its closing brace to an empty buffer.
func (d *Document) appendMembers(buffer []byte) []byte {
	buffer = append(buffer, '{')
	for _, current := range d.members.All() {
		if current.value != nil {
			if len(buffer) > len("{") {
				buffer = append(buffer, ',')
			}
			buffer = append(append(append(buffer, current.quotedName...), ':'), current.value...)
		}
	}
	return buffer
}

// appendStamps appends opening and an object of the numbers that are not 0, or nothing if there is none.
func (d *Document) appendStamps(buffer []byte, opening string, getNumber func(*member) uint64) []byte {
	separator := opening
	for _, current := range d.members.All() {
		if number := getNumber(current); number > 0 {
			buffer = append(append(append(buffer, separator...), current.quotedName...), ':')
			buffer, separator = strconv.AppendUint(buffer, number, 10), ","
		}
	}
	if separator != opening {
		buffer = append(buffer, '}')
	}
	return buffer
}
