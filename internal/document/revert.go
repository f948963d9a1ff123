package document

import (
	"bytes"
	"cmp"
	"math/big"
	"slices"
)

// Reversion undoes selected patches of a document. Call Undo for each of them, the newest first, then Exclude, and then Finish.
// It changes the versions that it is given.
type Reversion struct {
	// Document is the merge of the current versions. It is unusable until Finish.
	Document *Document
	// isChanged says that an entry has been removed or restored.
	isChanged bool
	// formerBases has, for each undone edit that had set a leaf, the base that an addition would have had without it.
	formerBases map[undoneSet]Dot
	// digests are those of Document without the undone versions. It is nil before the first Undo.
	digests *digestStamps
	// failure is the first error of Undo, which Finish returns.
	failure error
}

type undoneSet struct {
	leaf *branch
	dot  Dot
}

// IsChanged reports whether Undo has found an edit that is still part of the document.
func (r *Reversion) IsChanged() bool { return r.isChanged }

// Undo removes the remaining entries that the version after has added to before, the merge of what it superseded, and restores those that they replaced.
func (r *Reversion) Undo(after, before *Document) {
	if r.failure = cmp.Or(r.failure, before.expandHiddenLeaves()); r.formerBases == nil {
		r.formerBases, r.digests = make(map[undoneSet]Dot), new(r.Document.digests)
	}
	if r.digests.object == after.digests.object {
		r.digests.object = before.digests.object
	}
	if r.digests.row == after.digests.row {
		r.digests.row = before.digests.row
	}
	for _, member := range before.members.All() {
		after.members.ensureMember(member.name, member.quotedName)
	}
	for _, member := range after.members.All() {
		if earlier := before.members.findMemberOrEmpty(member.name); !areCollapsedEqual(member, earlier) {
			current := r.Document.members.ensureCopy(member)
			hasLegacyEdit := member.dot.isLegacy() && member.dot != earlier.getLegacyDot() && current.containsEntry(func(e *entry) bool { return e.dot == member.dot })
			r.undoNode(current, member, earlier, undoState{restoresOmitted: hasLegacyEdit || after.getContext(member).coversNode(current)})
		}
	}
}

// HasOnlyOwnEdits reports whether a patch of a key without a value can have written d.
func (d *Document) HasOnlyOwnEdits() bool {
	for _, member := range d.members.All() {
		if member.containsEntry(func(e *entry) bool { return !e.dot.isLegacy() && !slices.Contains(d.lastEdits, e.dot) }) {
			return false
		}
	}
	return true
}

func areCollapsedEqual(a, b *node) bool {
	return a.branch == nil && b.branch == nil && a.dot == b.dot && a.rank == b.rank && bytes.Equal(a.value, b.value)
}

// undoState describes the entries of one version at, above or below a node.
type undoState struct {
	// hasWritten says that the version has added one, and hasUndone that the current document still had one of those, with the dot undone.
	hasWritten, hasUndone bool
	undone                Dot
	// restoresOmitted says that the version's edit of the top-level member is still current. What it dropped without an entry is then
	// restored too, since an earlier release replaced objects whole.
	restoresOmitted bool
}

func (s *undoState) addState(other undoState) {
	if s.hasWritten = s.hasWritten || other.hasWritten; other.hasUndone {
		s.hasUndone, s.undone = true, other.undone
	}
}

// undoNode takes the state above the node, and returns it with the node and its descendants added.
func (r *Reversion) undoNode(current, after, before *node, state undoState) undoState {
	b, afterBranch, beforeBranch := current.expand(), after.expand(), before.expand()
	for i := range afterBranch.entries {
		if written := &afterBranch.entries[i]; written.kind != kindTruncated && beforeBranch.findEntry(written, i) == nil {
			if state.hasWritten = true; b.findEntry(written, i) != nil {
				b.removeEntries(written.isSameEdit)
				state.hasUndone, state.undone, b.isReverted, r.isChanged = true, written.dot, true, true
				if written.kind == kindSet {
					r.formerBases[undoneSet{b, written.dot}] = beforeBranch.getCounterBase()
				}
			}
		}
	}
	for _, child := range beforeBranch.children.All() {
		afterBranch.children.ensureMember(child.name, child.quotedName)
	}
	above := state
	for _, child := range afterBranch.children.All() {
		if earlier := beforeBranch.children.findMemberOrEmpty(child.name); !areCollapsedEqual(child, earlier) {
			state.addState(r.undoNode(b.children.ensureCopy(child), child, earlier, above))
		}
	}
	if state.hasUndone || state.restoresOmitted && !state.hasWritten && len(b.entries) == 0 {
		r.restoreEntries(b, afterBranch, beforeBranch, state)
	}
	return state
}

func (r *Reversion) restoreEntries(current, after, before *branch, state undoState) {
	for i, e := range before.entries {
		kept, existing := after.findEntry(&e, i), current.findEntry(&e, i)
		switch {
		case e.kind == kindTruncated:
		case kept == nil && existing == nil:
			e.value, e.isRestored, e.remover = bytes.Clone(e.value), true, state.undone
			current.entries, current.isReverted, r.isChanged = append(current.entries, e), true, true
		case kept != nil && existing != nil && state.hasUndone && kept.isOverridden && !e.isOverridden:
			existing.isOverridden, existing.remover, current.isReverted = false, state.undone, true
		}
	}
}

// Exclude takes a version that is not selected. If it is concurrent with an undone edit, what it has replaced stays replaced.
func (r *Reversion) Exclude(version *Document) {
	for _, member := range r.Document.members.All() {
		if member.branch == nil {
			continue
		}
		other := version.members.findMemberOrEmpty(member.name)
		// The merge of earlier releases' stamps has dropped the loser, so only its version has it.
		legacyEdit, isLegacy := other.getCollapsedEntry(), other.branch == nil && other.dot.isLegacy()
		if excludeReplaced(member, other, version.getContext(other)) && isLegacy && !member.containsEntry(func(*entry) bool { return true }) {
			legacyEdit.value = bytes.Clone(legacyEdit.value)
			member.collapse(legacyEdit)
			member.expand().isReverted = true
			member.markRestored(member.getLegacyDot())
		}
	}
}

// markRestored makes all entries of n restored ones.
func (n *node) markRestored(remover Dot) {
	b := n.expand()
	for i := range b.entries {
		b.entries[i].isRestored, b.entries[i].remover = true, remover
	}
	for _, child := range b.children.All() {
		child.markRestored(remover)
	}
}

func excludeReplaced(current, other *node, context causalContext) (hasRemoved bool) {
	if current.branch == nil {
		return false
	}
	otherBranch, entries := other.expand(), current.branch.entries[:0]
	for i, e := range current.branch.entries {
		if !context.coversDot(e.remover) {
			common := otherBranch.findEntry(&e, i)
			if common == nil && e.isRestored && context.coversDot(e.dot) {
				hasRemoved = true
				continue
			}
			e.isOverridden = e.isOverridden || common != nil && common.isOverridden
		}
		entries = append(entries, e)
	}
	current.branch.entries = entries
	for _, child := range current.branch.children.All() {
		hasRemoved = excludeReplaced(child, otherBranch.children.findMemberOrEmpty(child.name), context) || hasRemoved
	}
	return hasRemoved
}

// Finish writes each changed member again under dot, which is from NextDot, so that no version with an undone edit can bring that back.
func (r *Reversion) Finish(dot Dot) error {
	d := r.Document
	d.resolve()
	if d.lastEdits = nil; !r.isChanged {
		return nil
	}
	if err := cmp.Or(r.failure, d.expandHiddenLeaves()); err != nil {
		return err
	}
	if r.digests.object != d.digests.object {
		d.digests.object.setDigest(r.digests.object.digest, dot)
	}
	if r.digests.row != d.digests.row {
		d.digests.row.setDigest(r.digests.row.digest, dot)
	}
	for _, member := range d.members.All() {
		r.countAdditions(member, true)
		rewriteReverted(member, dot)
	}
	d.resolve()
	return d.recordEdit(dot)
}

// countAdditions adds the totals whose base is undone to the visible values of n and its descendants, where they would have counted without that base.
func (r *Reversion) countAdditions(n *node, isTopLevel bool) {
	b := n.branch
	if b == nil {
		return
	}
	for _, child := range b.children.All() {
		r.countAdditions(child, false)
	}
	if !b.isReverted || !isInteger(n.value) && (n.isPresent() || !isTopLevel) {
		return
	}
	var sum big.Int
	if n.value != nil {
		sum.SetString(string(n.value), 10)
	}
	for i := range b.entries {
		if e := &b.entries[i]; e.kind == kindTotal && e.isConflict && !e.isOverridden && r.findFormerBase(b, e.base) == b.getCounterBase() {
			e.isConflict, n.value = false, sum.Add(&sum, big.NewInt(e.getTotal())).Append(nil, 10)
		}
	}
}

// findFormerBase follows formerBases from base. Forged stamps may form a cycle.
func (r *Reversion) findFormerBase(leaf *branch, base Dot) Dot {
	for range len(r.formerBases) {
		former, found := r.formerBases[undoneSet{leaf, base}]
		if !found {
			break
		}
		base = former
	}
	return base
}

// rewriteReverted reports whether it has rewritten n or a descendant.
func rewriteReverted(n *node, dot Dot) (isRewritten bool) {
	b := n.branch
	if b == nil {
		return false
	}
	if isRewritten = b.isReverted; n.isDefined() && !n.isObject() {
		n.visitBranches(func(descendant *branch) { isRewritten = isRewritten || descendant.isReverted })
	}
	if isRewritten {
		isDefined := n.isDefined()
		if rewriteNode(n, dot); !isDefined {
			b.entries = append(b.entries, entry{dot: dot})
		}
		return true
	}
	for _, child := range b.children.All() {
		isRewritten = rewriteReverted(child, dot) || isRewritten
	}
	for i := range b.entries {
		b.entries[i].isOverridden = b.entries[i].isOverridden || isRewritten && b.entries[i].isConflict
	}
	return isRewritten
}

// rewriteNode gives the visible leaves of n, and its restored conflicts, the dot. A counter becomes a plain value.
func rewriteNode(n *node, dot Dot) {
	b := n.branch
	if b == nil {
		if !n.isEmpty() {
			n.dot = dot
		}
		return
	}
	visible, hasVisible := entry{dot: dot, value: n.value}, n.value != nil
	if b.winner >= 0 {
		if visible.rank, hasVisible = b.entries[b.winner].rank, true; b.isObject {
			visible.value = []byte("{}")
		}
	}
	// An entry that agrees with the document only through its descendants or an ancestor stays, since it may conflict later.
	b.removeEntries(func(e *entry) bool { return hasVisible && !e.isConflict })
	for i := range b.entries {
		e := &b.entries[i]
		if e.isOverridden = true; e.isRestored {
			e.dot = dot
		}
	}
	if hasVisible {
		b.entries = append(b.entries, visible)
	}
	for _, child := range b.children.All() {
		rewriteNode(child, dot)
	}
}
