package document

import (
	"bytes"
	"slices"
)

// maxReplacedOrigins bounds the earlier objects whose late patches merge with an imported row. It keeps the newest ones.
const maxReplacedOrigins = 8

// replacedOrigin is an object without patches that a row of an import has replaced, or a put or a delete that a revert of that object had undone.
type replacedOrigin struct {
	origin Origin
	// changedNames are the top-level members that this row has changed, and no later one. It is never modified.
	changedNames []string
	// undoneEdits are the reverted patches of the origins that this object had undone. It is never modified.
	undoneEdits []Dot
}

// ReplaceByRow returns what an import at the time clock stores for row, in place of d. That is a put with an origin of its own,
// whose stamps let the late patches of d merge. It returns row itself if that is not a compact object, or if d has patches.
func (d *Document) ReplaceByRow(row []byte, clock int64, maxBytes int) []byte {
	var next Document
	if d.HasEditsToKeep() || next.Parse(row, uint64(min(max(clock, 1), maxTime))) != nil || !bytes.Equal(next.EncodeObject(), row) {
		return row
	}
	previous, isChanged := parseMembers(d.EncodeObject()), make(map[string]bool)
	newest := replacedOrigin{origin: Origin{time: d.origin.time, checksum: d.origin.checksum}, undoneEdits: d.vector.dots}
	for _, member := range next.members.All() {
		previous.ensureMember(member.name, member.quotedName)
	}
	for _, member := range previous.All() {
		if !areValuesEquivalent(member.value, next.members.findMemberOrEmpty(member.name).value) {
			newest.changedNames, isChanged[string(member.name)] = append(newest.changedNames, string(member.name)), true
		}
	}
	next.replacedOrigins = []replacedOrigin{newest}
	for _, undone := range d.undoneOrigins {
		next.replacedOrigins = append(next.replacedOrigins, replacedOrigin{origin: undone})
	}
	for _, earlier := range d.replacedOrigins {
		earlier.changedNames = slices.DeleteFunc(slices.Clone(earlier.changedNames), func(name string) bool { return isChanged[name] })
		next.replacedOrigins = append(next.replacedOrigins, earlier)
	}
	next.replacedOrigins = next.replacedOrigins[:min(len(next.replacedOrigins), maxReplacedOrigins)]
	stored, err := next.EncodeStored(maxBytes)
	if err != nil {
		return row
	}
	return stored
}

// HasReplacedOrigin reports whether d builds on an imported row that has replaced origin.
func (d *Document) HasReplacedOrigin(origin Origin) bool { return d.findReplacedOrigin(origin) >= 0 }

func (d *Document) findReplacedOrigin(origin Origin) int {
	if d.origin.Matches(origin) {
		return -1
	}
	return slices.IndexFunc(d.replacedOrigins, func(replaced replacedOrigin) bool { return replaced.origin.Matches(origin) })
}

// AcceptsPatchesOf reports whether the patches of origin, which is not that of d, merge with d.
func (d *Document) AcceptsPatchesOf(origin Origin) bool {
	return d.HasUndoneOrigin(origin) || d.HasReplacedOrigin(origin)
}

// AcceptsOtherOrigins reports whether AcceptsPatchesOf holds for any origin.
func (d *Document) AcceptsOtherOrigins() bool {
	return d.HasUndoneOrigins() || len(d.replacedOrigins) > 0
}

// listChangedNames returns the set of the top-level members that imported rows have changed since origin.
func (d *Document) listChangedNames(origin Origin) (isChanged map[string]bool) {
	isChanged = make(map[string]bool)
	for _, replaced := range d.replacedOrigins[:d.findReplacedOrigin(origin)+1] {
		for _, name := range replaced.changedNames {
			isChanged[name] = true
		}
	}
	return isChanged
}

// canAdoptReplaced reports whether other is a patch of an object that the row of d has replaced. No conflict of a leaf could report
// an addition to a member that a row has changed, or an edit of one that it has removed, so such a version does not merge.
func (d *Document) canAdoptReplaced(other *Document) bool {
	if !d.HasReplacedOrigin(other.origin) || !other.IsPatched() || other.hasLegacyEdits() || other.HasUndoneOrigin(d.origin) {
		return false
	}
	for name := range d.listChangedNames(other.origin) {
		isRemoved := d.members.findMemberOrEmpty([]byte(name)).isEmpty()
		if other.members.findMemberOrEmpty([]byte(name)).containsEntry(func(e *entry) bool {
			return e.kind == kindTotal || isRemoved && e.dot != baseDot && e.value != nil
		}) {
			return false
		}
	}
	return true
}

// restoreUndoneEdits adds the undoneEdits of the replaced origins to the vector. The row cannot have them there, since it would count as patched.
func (d *Document) restoreUndoneEdits() {
	for _, replaced := range d.replacedOrigins {
		for _, dot := range replaced.undoneEdits {
			d.vector.addDot(dot)
		}
	}
}

// removeBaseLeaves removes the leaves of the put from n and its descendants.
func (n *node) removeBaseLeaves() {
	if n.branch == nil {
		if n.dot == baseDot {
			n.collapse(entry{})
		}
		return
	}
	n.branch.removeEntries(func(e *entry) bool { return e.dot == baseDot })
	for _, child := range n.branch.children.All() {
		child.removeBaseLeaves()
	}
}

// appendReplacedOrigins appends a comma and a member, or nothing without origins.
func (e *stampEncoder) appendReplacedOrigins(origins []replacedOrigin) {
	e.appendSection(`,"replaced":[`, "]", func() {
		for _, replaced := range origins {
			e.startItem().appendText("[").appendOrigin(replaced.origin).appendText(",[")
			for i, name := range replaced.changedNames {
				if i > 0 {
					e.appendText(",")
				}
				e.buffer = quoteText(e.buffer, name)
			}
			e.appendText("]")
			separator := ",[["
			for _, dot := range replaced.undoneEdits {
				e.appendText(separator).appendNumber(dot.writer).appendText(",").appendNumber(dot.time).appendText("]")
				separator = ",["
			}
			if len(replaced.undoneEdits) > 0 {
				e.appendText("]")
			}
			e.appendText("]")
		}
	})
}

func (s *stampDecoder) readReplacedOrigins(array []byte) {
	s.visitElements(array, func(element []byte) {
		if d := s.document; len(d.replacedOrigins) < maxReplacedOrigins {
			tuple := s.readTuple(element)
			replaced := replacedOrigin{origin: s.readOrigin(tuple[0])}
			s.visitElements(tuple[1], func(name []byte) { replaced.changedNames = append(replaced.changedNames, string(s.readString(name))) })
			s.visitElements(tuple[2], func(element []byte) {
				pair := s.readTuple(element)
				dot := Dot{s.readNumber(pair[0], maxTime), s.readNumber(pair[1], maxTime)}
				if s.check(dot.hasWriter() && len(replaced.undoneEdits) < MaxWriters) {
					replaced.undoneEdits = append(replaced.undoneEdits, dot)
				}
			})
			d.replacedOrigins = append(d.replacedOrigins, replaced)
		}
	})
}
