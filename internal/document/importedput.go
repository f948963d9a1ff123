package document

import (
	"bytes"
	"slices"
	"unicode/utf8"
)

const (
	// maxReplacedWriters is how many writers without a remaining edit ReplaceObject keeps, since each import adds one.
	// An offline patch that has an edit of an older one shows that as a conflict.
	maxReplacedWriters = 8
	// maxImportStampBytes bounds what ReplaceObject stores beyond three times the value. Removed members would otherwise accumulate.
	maxImportStampBytes = 4 << 10
)

// IsImportedPut reports whether ReplaceObject has written the parsed version.
func (d *Document) IsImportedPut() bool { return d.revertStamp != nil && d.revertStamp.Author == "" }

// ReplaceObject returns a version of d that reads as value, byte for byte, and that has edits only of the leaves which differ.
// Unlike a put it keeps the origin, so that concurrent patches merge with it. d is unusable afterwards.
// It returns nil if value needs a put: it is no UTF-8 object with unique names, either has ranks, or the result exceeds maxBytes.
// writer, from NewWriter, is used unless d has it. One for all rows of an import compresses, where one for each would take 6 bytes.
func (d *Document) ReplaceObject(value []byte, writer uint64, clock int64, maxBytes int) []byte {
	object, err := parseCallerObject(value)
	if err != nil || !utf8.Valid(value) || len(d.ListRanks()) > 0 {
		return nil
	}
	if !d.hasStamps && len(d.lastEdits) == 0 {
		d.origin = d.origin.shortenChecksum() // The checksum is all that does not compress when the stamps are first sent.
	}
	dot := d.NextDot(Dot{}, clock)
	if d.vector.findWriter(writer) < 0 {
		dot.writer = writer
	}
	if _, err := d.Apply(&Patch{object: object, previous: d.EncodeObject(), isWhole: true, comparesText: true}, dot, true); err != nil {
		return nil
	}
	if orderMembers(&d.members, object); !bytes.Equal(d.EncodeObject(), object) {
		return nil
	}
	d.removeReplacedWriters()
	d.digests.object.setDigest(computeDigest(object), dot)
	d.RecordImportedRow(new(Patch), dot)
	if d.revertStamp = (&RevertStamp{RestoresPut: true}); !bytes.Equal(value, object) {
		d.revertStamp.Text = value
	}
	stored, _ := d.EncodeStored(min(maxBytes, 3*len(value)+maxImportStampBytes)) // It is nil after an error.
	return stored
}

// RestoreOrder undoes the order of members that ReplaceObject has set, if value has the visible members of d.
func (d *Document) RestoreOrder(value []byte) {
	if object, err := parseCallerObject(value); err == nil && areValuesEqual(object, d.EncodeObject()) {
		orderMembers(&d.members, object)
	}
}

// orderMembers gives members, and their descendants, the order and the quoted names that they have in object. Absent ones come last.
func orderMembers(members *memberList, object []byte) {
	var ordered memberList
	for template := range splitMembers(object) {
		member := ordered.addMember(template.name, template.quotedName)
		*member = *members.findMemberOrEmpty(template.name)
		if member.name, member.quotedName = template.name, template.quotedName; member.branch != nil && isObject(template.value) {
			orderMembers(&member.branch.children, template.value)
		}
	}
	for _, member := range members.All() {
		if ordered.findMember(member.name) == nil {
			*ordered.addMember(member.name, member.quotedName) = *member
		}
	}
	*members = ordered
}

// removeReplacedWriters applies maxReplacedWriters to the version vector.
func (d *Document) removeReplacedWriters() {
	if len(d.vector.dots) <= maxReplacedWriters {
		return
	}
	isUsed := d.ListWritersSince(0)
	for _, member := range d.members.All() {
		member.containsEntry(func(e *entry) bool {
			isUsed[e.base.writer] = true
			return false
		})
	}
	replaced := slices.DeleteFunc(slices.Clone(d.vector.dots), func(dot Dot) bool { return isUsed[dot.writer] || slices.Contains(d.lastEdits, dot) })
	removed := replaced[:max(len(replaced)-maxReplacedWriters, 0)]
	var vector versionVector
	for _, dot := range d.vector.dots {
		if !slices.Contains(removed, dot) {
			vector.addRecentEdits(dot, d.vector.recentTimes[dot.writer])
		}
	}
	d.vector = vector
}
