package document

import (
	"bytes"
	"strconv"
)

// revertStampName is the member of the stamps that holds a RevertStamp. Earlier releases ignore it.
const revertStampName = "revert"

// RevertStamp describes the revert that has written one version. No patch copies it.
type RevertStamp struct {
	// Author and SinceMillis have selected the undone writes.
	Author      string
	SinceMillis uint64
	// RestoresPut says that the visible object is that of a put, without any patch.
	RestoresPut bool
	// Text, unless nil, has the exact bytes of that put, which differ from EncodeObject. It is UTF-8.
	Text []byte
}

// MayHaveRevertStamp is a quick test that holds for each value with a RevertStamp.
func MayHaveRevertStamp(value []byte) bool {
	return MayHaveStamps(value) && bytes.Contains(value, []byte(`"`+StampsName+`":{"`+revertStampName+`":`))
}

// GetRevertStamp returns the stamp of the parsed version. It is nil without one, and after a merge or a patch.
func (d *Document) GetRevertStamp() *RevertStamp { return d.revertStamp }

// SetRevertStamp sets the stamp that EncodeStored writes.
func (d *Document) SetRevertStamp(stamp *RevertStamp) { d.revertStamp = stamp }

// EncodeValue is EncodeObject, or the exact bytes of the put that a revert has restored.
func (d *Document) EncodeValue() []byte {
	if d.revertStamp != nil && d.revertStamp.Text != nil {
		return d.revertStamp.Text
	}
	return d.EncodeObject()
}

// HasEditsToKeep is IsPatched, except for the edits with which a revert has restored a put.
func (d *Document) HasEditsToKeep() bool {
	return d.IsPatched() && (d.revertStamp == nil || !d.revertStamp.RestoresPut)
}

// appendRevertStamp appends a member and a comma, or nothing for nil.
func (e *stampEncoder) appendRevertStamp(stamp *RevertStamp) {
	if stamp == nil {
		return
	}
	e.buffer = quoteText(e.appendText(`"`+revertStampName+`":{"author":`).buffer, stamp.Author)
	e.appendText(`,"since":`).appendNumber(min(stamp.SinceMillis, maxTime)).appendText(`,"put":`).appendText(strconv.FormatBool(stamp.RestoresPut))
	if stamp.Text != nil {
		e.buffer = quoteText(e.appendText(`,"text":`).buffer, stamp.Text)
	}
	e.appendText("},")
}

// readRevertStamp returns nil for an absent object.
func (s *stampDecoder) readRevertStamp(object []byte) *RevertStamp {
	if object == nil {
		return nil
	}
	stamp := new(RevertStamp)
	s.visitMembers(object, func(field node) {
		switch string(field.name) {
		case "author":
			stamp.Author = string(s.readString(field.value))
		case "since":
			stamp.SinceMillis = s.readNumber(field.value, maxTime)
		case "put":
			stamp.RestoresPut = string(field.value) == "true"
		case "text":
			stamp.Text = s.readString(field.value)
		}
	})
	return stamp
}
