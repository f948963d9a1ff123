package document

import (
	"bytes"
	"cmp"
	"slices"
	"strconv"
	"strings"
)

// Conflict is an edit that is not part of the visible value.
type Conflict struct {
	// Path is a JSON Pointer.
	Path string
	// Time is in Unix milliseconds.
	Time uint64
	// Value is the value that was set. It is nil for a removal, a total and a truncation.
	Value []byte
	// Total is what one writer has added to a value that has since been replaced, if IsTotal.
	Total   int64
	IsTotal bool
	// IsTruncated says that this stands for conflicts at or below Path that are not kept, or not listed.
	IsTruncated bool
}

func (e *entry) getTotal() int64 {
	total, _ := strconv.ParseInt(string(e.value), 10, 64) // parseStamps has checked it.
	return total
}

// CountConflicts returns the number of entries that are not part of the visible value.
func (d *Document) CountConflicts() (count int) {
	d.ensureResolved()
	for _, member := range d.members.All() {
		count += member.countHiddenLeaves()
		member.visitBranches(func(b *branch) {
			for i := range b.entries {
				if b.entries[i].isConflict {
					count++
				}
			}
		})
	}
	return count
}

// ListConflicts returns the conflicts in the order of their paths and times. After maxBytes of them, one truncation stands for the rest.
func (d *Document) ListConflicts(maxBytes int) (conflicts []Conflict, sizeBytes int) {
	return d.selectConflicts(maxBytes, func(*entry) bool { return true })
}

// ListLostEdits returns the values and removals that the patch of the parsed version has written, and that have lost at once.
func (d *Document) ListLostEdits(maxBytes int) []Conflict {
	conflicts, _ := d.selectConflicts(maxBytes, func(e *entry) bool { return e.kind == kindSet && slices.Contains(d.lastEdits, e.dot) })
	return slices.DeleteFunc(conflicts, func(conflict Conflict) bool { return conflict.IsTruncated })
}

func (d *Document) selectConflicts(maxBytes int, isSelected func(*entry) bool) (conflicts []Conflict, sizeBytes int) {
	const conflictOverheadBytes = 128
	d.ensureResolved()
	isComplete := visitNodes(&d.members, nil, func(path []byte, n *node) bool {
		if collapsed := n.getCollapsedEntry(); n.isHidden && isSelected(&collapsed) {
			n.expandHidden()
		}
		for i := 0; n.branch != nil && i < len(n.branch.entries); i++ {
			e := &n.branch.entries[i]
			if !e.isConflict || !isSelected(e) {
				continue
			}
			if sizeBytes += len(path) + len(e.value) + conflictOverheadBytes; sizeBytes > maxBytes {
				return false
			}
			conflict := Conflict{Path: string(path), Time: cmp.Or(e.dot.time, d.origin.time), IsTotal: e.kind == kindTotal, IsTruncated: e.kind == kindTruncated}
			if conflict.IsTotal {
				conflict.Total = e.getTotal()
			} else {
				conflict.Value = bytes.Clone(e.value)
			}
			conflicts = append(conflicts, conflict)
		}
		return true
	})
	slices.SortStableFunc(conflicts, func(a, b Conflict) int { return cmp.Or(strings.Compare(a.Path, b.Path), cmp.Compare(a.Time, b.Time)) })
	if !isComplete {
		conflicts = append(conflicts, Conflict{Time: d.origin.time, IsTruncated: true})
	}
	return conflicts, sizeBytes
}

// visitNodes calls visit with each node below members and its JSON Pointer, parents first, and reports whether all calls returned true.
func visitNodes(members *memberList, parentPath []byte, visit func(path []byte, n *node) bool) bool {
	path := parentPath
	for _, member := range members.All() {
		path = appendPointer(path[:len(parentPath)], member.name)
		if !visit(path, member) || member.branch != nil && !visitNodes(&member.branch.children, path, visit) {
			return false
		}
	}
	return true
}
