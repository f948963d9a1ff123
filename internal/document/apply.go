package document

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"strconv"
)

// maxOverriddenEntries bounds the conflicts that one leaf accumulates while nobody resolves them.
const maxOverriddenEntries = 16

// noRank is the least rank of no edits.
const noRank = math.MaxUint64

// Result describes what Apply has changed.
type Result struct {
	// HasEdits says that the dot is used.
	HasEdits bool
	// HasChangedLeaf says that a leaf which the patch sets no longer had the patch's previous value.
	HasChangedLeaf bool
	// ReplacedTime is the latest time of the origin, of the entries that the patch has replaced or competes with, of the values to which
	// it has added, and of the nested objects to which it has added a member. It is at least 1, also for a document that a patch has created.
	ReplacedTime uint64
}

// Apply makes the edits of patch under dot, which is from NextDot. After an error d is unusable.
// isConditional says that the caller has read d: it may then lower ranks, and clears the conflicts of the leaves that it sets.
func (d *Document) Apply(patch *Patch, dot Dot, isConditional bool) (Result, error) {
	if err := d.expandHiddenLeaves(); err != nil {
		return Result{}, err
	}
	d.revertStamp = nil
	a := &applier{dot: dot, isConditional: isConditional, hasPrevious: patch.previous != nil, isNewEdit: patch.IsNewEdit, Result: Result{ReplacedTime: max(d.origin.time, 1)}}
	a.yieldsToHigherRanks, a.concurrentBefore = patch.YieldsToHigherRanks && !isConditional, patch.ConcurrentBefore
	a.repeatPolicy = patch.RepeatPolicy
	for _, addition := range patch.additions {
		if err := a.addAmount(d, addition); err != nil {
			return Result{}, err
		}
	}
	root := edit{value: patch.object, previous: patch.previous, options: &patch.root, keepsNulls: patch.isWhole}
	if _, err := a.applyMembers(&d.members, root); err != nil {
		return Result{}, err
	}
	if d.lastEdits = nil; !a.HasEdits {
		return a.Result, nil
	}
	d.resolve()
	return a.Result, d.recordEdit(dot)
}

// applier decides each edit by what the last resolve has found, so it does not see the other edits of its patch.
type applier struct {
	Result
	dot                                   Dot
	isConditional, hasPrevious, isNewEdit bool
	yieldsToHigherRanks                   bool
	concurrentBefore                      uint64
	repeatPolicy                          RepeatPolicy
	// path is the JSON Pointer of the current edit.
	path []byte
}

// edit is one member of a patch, with the options that it has inherited.
type edit struct {
	// value is nil for a removal. previous is the member in the patch's previous value.
	value, previous      []byte
	options              *pathOptions
	rank                 uint32
	replaces, keepsNulls bool
	// isConcurrent says that somebody has changed the member since the previous value. The edit then replaces nothing.
	isConcurrent bool
	// isOverridden, which implies isConcurrent, says that the edit cannot win.
	isOverridden bool
}

// applyMembers applies the members of the object of parent. It returns the least rank of the edits that have replaced something.
func (a *applier) applyMembers(members *memberList, parent edit) (leastRank uint64, err error) {
	if parent.options != nil && parent.options.replaces {
		parent.replaces, parent.keepsNulls = true, true
	}
	changes, previous := parseMembers(parent.value), parseMembers(parent.previous)
	for _, member := range previous.All() {
		changes.ensureMember(member.name, member.quotedName)
	}
	for i := 0; parent.replaces && i < members.count; i++ {
		if member := members.getMember(i); member.isPresent() {
			changes.ensureMember(member.name, member.quotedName)
		}
	}
	leastRank, parentLength := noRank, len(a.path)
	for _, change := range changes.All() {
		child := parent
		if child.value, child.options = change.value, nil; parent.options != nil {
			child.options = parent.options.children[string(change.name)]
		}
		if child.options != nil && child.options.hasRank {
			child.rank = child.options.rank
		}
		if child.previous = nil; a.hasPrevious {
			child.previous = previous.findMemberOrEmpty(change.name).value
		}
		// The recursion compares the leaves of two objects. A comparison at each level would take the square of the depth.
		areObjects := isObject(child.value) && isObject(child.previous)
		if a.hasPrevious && (bytes.Equal(child.value, child.previous) || !areObjects && areValuesEquivalent(child.value, child.previous)) {
			continue
		}
		if isNull(child.value) && !child.keepsNulls {
			if child.value = nil; a.hasPrevious && child.previous == nil {
				continue
			}
		}
		a.path = appendPointer(a.path[:parentLength], change.name)
		rank, err := a.applyEdit(members.ensureMember(change.name, change.quotedName), child)
		if err != nil {
			return 0, err
		}
		leastRank = min(leastRank, rank)
	}
	a.path = a.path[:parentLength]
	return leastRank, nil
}

func (a *applier) applyEdit(n *node, change edit) (leastRank uint64, err error) {
	hasMembers := isObject(change.value) && (!isEmptyObject(change.value) || n.isObject() || isObject(change.previous))
	if a.hasPrevious && (!hasMembers || !n.isObject()) {
		isChanged := !n.hasValue(change.previous) && (n.isPresent() || !isNull(change.previous))
		a.HasChangedLeaf = a.HasChangedLeaf || isChanged
		change.isOverridden = change.isOverridden || a.repeatPolicy == YieldAllLeaves || a.repeatPolicy == YieldChangedLeaves && isChanged &&
			(change.rank == 0 || n.containsEntry(func(e *entry) bool { return e.canWin() && e.rank >= change.rank }))
		change.isConcurrent = change.isConcurrent || change.isOverridden || isChanged ||
			a.yieldsToHigherRanks && n.containsEntry(func(e *entry) bool { return e.canWin() && !e.isConflict && e.rank > change.rank })
	}
	if a.concurrentBefore > 0 && (!hasMembers || !n.isObject()) {
		change.isConcurrent = change.isConcurrent || n.containsEntry(func(e *entry) bool { return !e.isConflict && e.dot.time < a.concurrentBefore })
	}
	if !hasMembers {
		return a.setLeaf(n, change)
	}
	hidesChildren := n.isDefined() && !n.isObject()
	b := n.expand()
	for member := range splitMembers(change.value) {
		// A later patch may have replaced the object whole.
		if !b.children.findMemberOrEmpty(member.name).isDefined() {
			a.recordTimes(n)
			break
		}
	}
	if leastRank, err = a.applyMembers(&b.children, change); err != nil || leastRank == noRank {
		return leastRank, err
	}
	for i := 0; hidesChildren && i < b.children.count; i++ {
		// The entries that had lost to this member's value must not become visible.
		b.children.getMember(i).visitBranches(a.overrideEntries)
	}
	return leastRank, a.replaceEntries(b, uint32(leastRank))
}

// recordTimes raises ReplacedTime to the entries of n and of its descendants, apart from those of this patch.
func (a *applier) recordTimes(n *node) {
	n.containsEntry(func(e *entry) bool {
		if e.dot != a.dot {
			a.ReplacedTime = max(a.ReplacedTime, e.dot.time)
		}
		return false
	})
}

// hasValue reports whether the visible value of n is value, where nil means absent.
func (n *node) hasValue(value []byte) bool {
	if !n.isPresent() {
		return value == nil
	}
	return areValuesEquivalent(n.appendValue(nil), value)
}

func (a *applier) setLeaf(n *node, change edit) (rank uint64, err error) {
	written := entry{dot: a.dot, value: change.value, rank: change.rank, isOverridden: change.isOverridden}
	if change.isConcurrent {
		a.recordTimes(n)
		a.addConcurrentEntry(n, written)
		return noRank, nil
	}
	if err := a.replaceNode(n, change.rank); err != nil {
		return 0, err
	}
	if a.HasEdits = true; n.containsEntry(func(*entry) bool { return true }) {
		n.branch.entries = append(n.branch.entries, written)
	} else {
		n.collapse(written)
	}
	return uint64(change.rank), nil
}

// addConcurrentEntry adds written beside the entries of n. A repeated import adds no further one, unless it has a higher rank.
func (a *applier) addConcurrentEntry(n *node, written entry) {
	b := n.expand()
	isCovering := func(e entry) bool {
		return e.kind == kindSet && e.rank >= written.rank && areValuesEquivalent(e.value, written.value)
	}
	// An entry with the total of a counter would turn its additions into conflicts.
	isCounter := slices.ContainsFunc(b.entries, func(e entry) bool { return e.isCounted() })
	if (isCounter || b.winner < 0 || b.isObject) && n.hasValue(written.value) || !a.isNewEdit && slices.ContainsFunc(b.entries, isCovering) {
		return
	}
	if a.HasEdits = true; !isCounter && !written.isOverridden {
		b.removeEntries(func(e *entry) bool {
			return e.canWin() && compareStamps(e, &written) < 0 && areValuesEquivalent(e.value, written.value)
		})
	}
	b.entries = append(b.entries, written)
}

// replaceNode is replaceEntries for n and its descendants.
func (a *applier) replaceNode(n *node, rank uint32) error {
	if n.branch == nil {
		err := a.checkRank(n.rank, rank)
		a.ReplacedTime = max(a.ReplacedTime, n.dot.time)
		n.collapse(entry{})
		return err
	}
	for _, child := range n.branch.children.All() {
		if err := a.replaceNode(child, rank); err != nil {
			return err
		}
	}
	return a.replaceEntries(n.branch, rank)
}

// replaceEntries removes the entries that the caller could read, and keeps the others as conflicts.
func (a *applier) replaceEntries(b *branch, rank uint32) error {
	if b.winner >= 0 {
		if err := a.checkRank(b.entries[b.winner].rank, rank); err != nil {
			return err
		}
	}
	b.removeEntries(func(e *entry) bool {
		if !e.isConflict {
			a.ReplacedTime = max(a.ReplacedTime, e.dot.time)
		}
		return a.isConditional || !e.isConflict
	})
	a.overrideEntries(b)
	return nil
}

func (a *applier) checkRank(visibleRank, rank uint32) error {
	if !a.isConditional && rank < visibleRank {
		return fmt.Errorf("%w: member %.64q has rank %d, and the patch has rank %d; a lower rank needs a version condition", ErrLowerRank, a.path[1:], visibleRank, rank)
	}
	return nil
}

func (a *applier) overrideEntries(b *branch) { b.overrideEntries(a.dot) }

// overrideEntries marks the entries of other edits than dot, and replaces the least ones above maxOverriddenEntries by a truncation.
func (b *branch) overrideEntries(dot Dot) {
	var overridden []entry
	for i := range b.entries {
		if e := &b.entries[i]; e.dot != dot {
			if e.isOverridden = true; e.kind == kindSet {
				overridden = append(overridden, *e)
			}
		}
	}
	if len(overridden) <= maxOverriddenEntries {
		return
	}
	slices.SortFunc(overridden, func(a, b entry) int { return comparePriority(&b, &a) })
	b.removeEntries(func(e *entry) bool {
		return e.kind == kindTruncated || e.kind == kindSet && e.dot != dot && comparePriority(e, &overridden[maxOverriddenEntries-1]) < 0
	})
	b.entries = append(b.entries, entry{dot: dot, kind: kindTruncated})
}

func (a *applier) addAmount(d *Document, change addition) error {
	counter := d.findVisibleNode(change.names)
	switch {
	case counter == nil && len(change.names) > 1:
		return fmt.Errorf("%w: %.64q is absent, and only a top-level member counts as 0 then", ErrNotCounter, change.path)
	case counter == nil:
		counter = d.members.ensureMember([]byte(change.names[0]), nil)
	case !isInteger(counter.value):
		return fmt.Errorf("%w: %.64q is not an integer", ErrNotCounter, change.path)
	}
	b := counter.expand()
	total := entry{dot: a.dot, base: b.getCounterBase(), kind: kindTotal}
	index := slices.IndexFunc(b.entries, func(e entry) bool { return e.isCounted() && e.dot.writer == a.dot.writer })
	if index < 0 {
		index, b.entries = len(b.entries), append(b.entries, total)
	}
	previous := b.entries[index].getTotal()
	sum := previous + change.amount
	if sum < previous != (change.amount < 0) {
		return fmt.Errorf("%w: this writer's total of %.64q would exceed 64 bits", ErrNotCounter, change.path)
	}
	total.value = strconv.AppendInt(nil, sum, 10)
	b.entries[index], a.HasEdits, a.ReplacedTime = total, true, max(a.ReplacedTime, total.base.time)
	return nil
}
