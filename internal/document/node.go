package document

import (
	"bytes"
	"cmp"
	"math/big"
	"slices"
)

// entry is one edit of a leaf. A leaf is any value but an object with members.
type entry struct {
	dot Dot
	// base is, for a total, the dot of the value to which it adds.
	base Dot
	// value is compact JSON: the value that was set, or the total. It is nil for a removal.
	value []byte
	rank  uint32
	kind  entryKind
	// isOverridden says that a later patch has replaced the value to which the entry had lost, so that it cannot win any more.
	isOverridden bool
	// isConflict is set by resolve: the entry is not part of the visible value.
	isConflict bool
	// A Reversion sets the remaining fields. remover is the dot of the undone edit that had removed or overridden the entry.
	isRestored bool
	remover    Dot
}

type entryKind uint8

const (
	kindSet entryKind = iota
	// kindTotal is the sum of one writer's additions.
	kindTotal
	// kindTruncated stands for the conflicts that maxOverriddenEntries has dropped.
	kindTruncated
)

func (e *entry) canWin() bool { return e.kind == kindSet && !e.isOverridden }

func (e *entry) isCounted() bool { return e.kind == kindTotal && !e.isConflict }

func (e *entry) isSameEdit(other *entry) bool {
	return e.dot == other.dot && compareEdits(e, other) == 0
}

// compareEdits orders entries by their writers first, so that a writer's total keeps its index in the stored form.
func compareEdits(a, b *entry) int {
	if a.dot != b.dot {
		return compareDots(a.dot, b.dot)
	}
	return cmp.Or(compareDots(a.base, b.base), cmp.Compare(a.rank, b.rank), cmp.Compare(a.kind, b.kind), bytes.Compare(a.value, b.value))
}

func compareStamps(a, b *entry) int {
	return cmp.Or(cmp.Compare(a.rank, b.rank), cmp.Compare(a.dot.time, b.dot.time), cmp.Compare(a.dot.writer, b.dot.writer))
}

// comparePriority orders the entries of one leaf. The greatest wins.
func comparePriority(a, b *entry) int {
	return cmp.Or(compareStamps(a, b), bytes.Compare(a.value, b.value))
}

// node is one member. It is collapsed while all its leaves have one entry with the same dot and rank, which costs no memory per leaf.
// A node without a value, a dot and a branch has no entry.
type node struct {
	// name is unescaped and identifies the member. quotedName is its JSON text.
	name, quotedName []byte
	// value is the visible value as compact JSON. It is nil for an absent member, and for an object that has a branch.
	value []byte
	// dot and rank are those of the leaves of a collapsed node.
	dot  Dot
	rank uint32
	// legacyRank and legacyTime are the greatest stamp that an earlier release has given a top-level member.
	legacyRank uint32
	legacyTime uint64
	// isHidden is set by resolve: the node is collapsed, and its leaves are conflicts.
	isHidden bool
	branch   *branch
}

// branch has the entries of a node that is expanded. An entry and those of its descendants can exist together after concurrent edits.
type branch struct {
	entries  []entry
	children memberList
	// winner is the index of the entry that is visible, or -1.
	winner int
	// isObject says that the visible value is an object, and hasVisibleChild that an entry of a descendant has won.
	isObject, hasVisibleChild bool
	// isReverted says that a Reversion has changed entries.
	isReverted bool
}

func (n *node) getLegacyDot() Dot {
	if n.legacyRank == 0 && n.legacyTime == 0 {
		return baseDot
	}
	return Dot{legacyWriter | uint64(n.legacyRank), n.legacyTime}
}

func (n *node) isEmpty() bool { return n.branch == nil && n.value == nil && n.dot == baseDot }

func (n *node) isObject() bool {
	return !n.isHidden && isObject(n.value) || n.branch != nil && n.branch.isObject
}

func (n *node) isPresent() bool { return n.value != nil && !n.isHidden || n.isObject() }

// isDefined reports whether n is present, or has a removal as its winner.
func (n *node) isDefined() bool {
	if n.branch == nil {
		return !n.isEmpty() && !n.isHidden
	}
	return n.isPresent() || n.branch.winner >= 0
}

// getCollapsedEntry returns the entry that stands for all leaves of a collapsed node.
func (n *node) getCollapsedEntry() entry { return entry{dot: n.dot, value: n.value, rank: n.rank} }

// collapse replaces the entries of n and of its descendants by those of e. The zero entry leaves none.
func (n *node) collapse(e entry) {
	n.value, n.dot, n.rank, n.isHidden, n.branch = e.value, e.dot, e.rank, false, nil
}

// expand gives n a branch, and keeps its visible value.
func (n *node) expand() *branch {
	if n.branch != nil {
		return n.branch
	}
	b := &branch{children: parseMembers(n.value), winner: -1, isObject: isObject(n.value)}
	for _, child := range b.children.All() {
		child.dot, child.rank, b.hasVisibleChild = n.dot, n.rank, true
	}
	if !n.isEmpty() && !b.hasVisibleChild {
		b.entries, b.winner = []entry{n.getCollapsedEntry()}, 0
	}
	if n.branch, n.isHidden = b, false; b.isObject {
		n.value = nil
	}
	return b
}

// containsEntry reports whether an entry of n or of a descendant matches. A collapsed node passes for one entry.
func (n *node) containsEntry(matches func(*entry) bool) bool {
	if n.branch == nil {
		collapsed := n.getCollapsedEntry()
		return !n.isEmpty() && matches(&collapsed)
	}
	for i := range n.branch.entries {
		if matches(&n.branch.entries[i]) {
			return true
		}
	}
	return n.branch.containsDescendantEntry(matches)
}

func (b *branch) containsDescendantEntry(matches func(*entry) bool) bool {
	for _, child := range b.children.All() {
		if child.containsEntry(matches) {
			return true
		}
	}
	return false
}

// visitBranches calls visit for the branch of n and those of its descendants.
func (n *node) visitBranches(visit func(*branch)) {
	if n.branch != nil {
		visit(n.branch)
		for _, child := range n.branch.children.All() {
			child.visitBranches(visit)
		}
	}
}

// findEntry returns the entry of b for the edit e, or nil. It starts at the index hint, since versions mostly have the same order.
func (b *branch) findEntry(e *entry, hint int) *entry {
	for i := range b.entries {
		if candidate := &b.entries[(hint+i)%len(b.entries)]; candidate.isSameEdit(e) {
			return candidate
		}
	}
	return nil
}

// findBest returns the index of the greatest entry that can win, or -1.
func (b *branch) findBest(requiresObject bool) int {
	best := -1
	for i := range b.entries {
		if e := &b.entries[i]; e.canWin() && (!requiresObject || isObject(e.value)) && (best < 0 || comparePriority(e, &b.entries[best]) > 0) {
			best = i
		}
	}
	return best
}

// resolve derives the visible value and the conflicts from the entries. isHidden says that an ancestor is not an object.
func (n *node) resolve(isHidden bool) {
	b := n.branch
	if b == nil {
		n.isHidden = isHidden && !n.isEmpty()
		return
	}
	n.value, b.winner, b.isObject, b.hasVisibleChild = nil, -1, false, false
	if best := b.findBest(false); !isHidden && best >= 0 && !isObject(b.entries[best].value) {
		if !b.containsDescendantEntry(func(e *entry) bool { return e.canWin() && compareStamps(e, &b.entries[best]) >= 0 }) {
			b.winner, n.value = best, b.entries[best].value
		}
	}
	hidesChildren := isHidden || b.winner >= 0
	for _, child := range b.children.All() {
		child.resolve(hidesChildren)
		b.hasVisibleChild = b.hasVisibleChild || child.isDefined()
	}
	if !hidesChildren {
		b.winner = b.findBest(true)
		b.isObject = b.hasVisibleChild || b.winner >= 0
	}
	hasTotals := false
	for i := range b.entries {
		e := &b.entries[i]
		e.isConflict = e.kind != kindSet || b.isObject != isObject(e.value) || !b.isObject && !bytes.Equal(e.value, n.value)
		hasTotals = hasTotals || e.kind == kindTotal
	}
	if hasTotals && !isHidden && !b.isObject && (n.value == nil || isInteger(n.value)) {
		n.addTotals()
	}
}

// getCounterBase returns the dot that a total must have as its base to count.
func (b *branch) getCounterBase() Dot {
	if b.winner < 0 {
		return absentDot
	}
	return b.entries[b.winner].dot
}

// addTotals adds the last total of each writer to the visible value. Only a cloned writer has several.
func (n *node) addTotals() {
	totals, base := make(map[uint64]*entry), n.branch.getCounterBase()
	for i := range n.branch.entries {
		if e := &n.branch.entries[i]; e.kind == kindTotal && e.base == base {
			if other := totals[e.dot.writer]; other == nil || comparePriority(e, other) > 0 {
				totals[e.dot.writer] = e
			}
		}
	}
	if len(totals) == 0 {
		return
	}
	var sum, term big.Int
	if n.value != nil {
		sum.SetString(string(n.value), 10)
	}
	for _, e := range totals {
		e.isConflict = false
		sum.Add(&sum, term.SetInt64(e.getTotal()))
	}
	n.value = sum.Append(nil, 10)
}

// removeEntries leaves winner invalid until the next resolve.
func (b *branch) removeEntries(matches func(*entry) bool) {
	b.entries = slices.DeleteFunc(b.entries, func(e entry) bool { return matches(&e) })
}

// appendValue appends the visible value of a node that is present.
func (n *node) appendValue(buffer []byte) []byte {
	if n.value != nil {
		return append(buffer, n.value...)
	}
	return append(appendMembers(buffer, &n.branch.children), '}')
}

// appendMembers appends an object without its closing brace.
func appendMembers(buffer []byte, members *memberList) []byte {
	buffer = append(buffer, '{')
	start := len(buffer)
	for _, member := range members.All() {
		if member.isPresent() {
			if len(buffer) > start {
				buffer = append(buffer, ',')
			}
			buffer = member.appendValue(append(append(buffer, member.quotedName...), ':'))
		}
	}
	return buffer
}

// countBytes bounds the size of the object of members, and includes its conflicts.
func countBytes(members *memberList) int {
	// entryOverheadBytes also covers the digits that the totals can add to a counter.
	const entryOverheadBytes = 16
	sizeBytes := len("{}")
	for _, member := range members.All() {
		if sizeBytes += len(member.quotedName) + len(":,"); member.branch == nil {
			sizeBytes += len(member.value)
			continue
		}
		sizeBytes += countBytes(&member.branch.children)
		for i := range member.branch.entries {
			sizeBytes += len(member.branch.entries[i].value) + entryOverheadBytes
		}
	}
	return sizeBytes
}
