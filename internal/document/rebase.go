package document

import "bytes"

// Rebase turns d into a patch, under dot, of replaced, which is a version of another origin. It keeps the visible value, the ranks and the conflicts of d.
// A late patch of replaced then merges with d, and keeps only its own edits, where it would otherwise win whole. It changes replaced.
func (d *Document) Rebase(replaced *Document, dot Dot) error {
	d.ensureResolved()
	replaced.ensureResolved()
	r := rebaser{dot: dot}
	if replaced.revertStamp != nil && len(replaced.lastEdits) > 0 {
		r.revertDot = replaced.lastEdits[0]
	}
	r.rebaseMembers(&d.members, &replaced.members)
	for _, member := range d.members.All() {
		other := replaced.members.findMemberOrEmpty(member.name)
		member.legacyRank, member.legacyTime = other.legacyRank, other.legacyTime
	}
	d.origin, d.vector = replaced.origin, replaced.vector
	d.resolve()
	return d.recordEdit(dot)
}

// rebaser keeps the dot of an equal leaf if that is baseDot or revertDot, so that a late edit replaces that leaf without a conflict.
type rebaser struct{ dot, revertDot Dot }

func (r rebaser) rebaseMembers(members, replaced *memberList) {
	for _, member := range replaced.All() {
		members.ensureCopy(member)
	}
	for _, member := range members.All() {
		r.rebaseNode(member, replaced.findMemberOrEmpty(member.name))
	}
}

func (r rebaser) rebaseNode(n, replaced *node) {
	isDefined, canKeepDot := n.isDefined(), replaced.branch == nil && (replaced.dot == baseDot || replaced.dot == r.revertDot)
	switch {
	case canKeepDot && n.value != nil && bytes.Equal(n.value, replaced.value) && n.getRank() == replaced.rank && !n.containsEntry(func(e *entry) bool { return e.isConflict }):
		n.collapse(entry{dot: replaced.dot, value: n.value, rank: replaced.rank})
	case n.isObject() && replaced.isObject():
		b := n.expand()
		for i := range b.entries {
			b.entries[i].dot, b.entries[i].isOverridden = r.dot, b.entries[i].isOverridden || b.entries[i].isConflict
		}
		r.rebaseMembers(&b.children, &replaced.expand().children)
	default:
		n.visitBranches(func(b *branch) {
			for i := range b.entries {
				b.entries[i].isRestored = true
			}
		})
		if rewriteNode(n, r.dot); !isDefined && replaced.containsEntry(func(*entry) bool { return true }) {
			b := n.expand()
			b.entries = append(b.entries, entry{dot: r.dot})
		}
	}
}

// getRank returns the rank of the visible value of n, which is collapsed or a leaf.
func (n *node) getRank() uint32 {
	if n.branch == nil {
		return n.rank
	} else if n.branch.winner < 0 {
		return 0
	}
	return n.branch.entries[n.branch.winner].rank
}
