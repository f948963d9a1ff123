package document

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
)

// Merge adds a live version that lost to the one that d was parsed from. It reports false for a version that stays a conflict as a whole:
// one of another origin, or one that is not a document. d does not alias value afterwards.
func (d *Document) Merge(value []byte, versionTime uint64) (isMerged bool, err error) {
	var other Document
	if other.Parse(value, versionTime) != nil || !d.origin.Matches(other.origin) {
		return false, nil //nolint:nilerr // Only the winner must be a document.
	}
	d.origin.checksum = cmp.Or(d.origin.checksum, other.origin.checksum)
	for _, member := range other.members.All() {
		d.mergeMember(&other, d.members.ensureCopy(member), member)
	}
	for _, dot := range other.vector.dots {
		d.vector.addDot(dot)
	}
	d.lastEdits = append(d.lastEdits, other.lastEdits...)
	if countBytes(&d.members) > MaxMergedBytes {
		return false, fmt.Errorf("%w: its concurrent versions have over %d bytes of members", ErrTooLarge, MaxMergedBytes)
	}
	return true, nil
}

// mergeMember merges source, a top-level member of other, into target.
func (d *Document) mergeMember(other *Document, target, source *node) {
	targetContext, sourceContext := d.getContext(target), other.getContext(source)
	if compareDots(sourceContext.legacy, targetContext.legacy) > 0 {
		target.legacyRank, target.legacyTime = source.legacyRank, source.legacyTime
	}
	if target.branch == nil && source.branch == nil && !target.dot.hasWriter() && !source.dot.hasWriter() {
		// This is the rule of earlier releases, whose stamps have no writer.
		if targetEntry, sourceEntry := target.getCollapsedEntry(), source.getCollapsedEntry(); comparePriority(&sourceEntry, &targetEntry) > 0 {
			target.copyCollapsed(source)
		}
		return
	}
	merger := memberMerger{
		target: mergeSide{targetContext, d.lastEdits, !sourceContext.coversNode(target)},
		source: mergeSide{sourceContext, other.lastEdits, !targetContext.coversNode(source)},
	}
	merger.mergeNodes(target, source)
	target.resolve(false)
}

func (n *node) copyCollapsed(source *node) {
	n.collapse(entry{dot: source.dot, value: bytes.Clone(source.value), rank: source.rank})
}

// mergeSide describes one of the two versions of a top-level member.
type mergeSide struct {
	context   causalContext
	lastEdits []Dot
	// hasNewerEdit says that it has an entry which the other side has not seen. Without one, it can lack a seen entry only if a
	// writer was cloned with its memory.
	hasNewerEdit bool
}

// hasReplaced reports whether s, which lacks the entry of dot, has replaced it.
func (s *mergeSide) hasReplaced(dot Dot) bool { return s.hasNewerEdit && s.context.coversDot(dot) }

// keepsEntry reports whether an entry of s remains although other lacks it. The last edit of a live version always does, since a
// version that had really seen it would have superseded that version. It becomes a conflict, so that a duplicate version changes no value.
func (s *mergeSide) keepsEntry(e *entry, other *mergeSide) bool {
	if !other.hasReplaced(e.dot) {
		return true
	}
	e.isOverridden = true
	return slices.Contains(s.lastEdits, e.dot)
}

// isReplacedWhole reports whether the merge drops all entries of n, a node of s, which has no dot in common with the node of other.
func (s *mergeSide) isReplacedWhole(n *node, other *mergeSide) bool {
	return n.isEmpty() || other.hasReplaced(n.dot) && !slices.Contains(s.lastEdits, n.dot)
}

type memberMerger struct{ target, source mergeSide }

func (m *memberMerger) mergeNodes(target, source *node) {
	if target.branch == nil && source.branch == nil && m.mergeCollapsed(target, source) {
		return
	}
	targetBranch, sourceBranch := target.expand(), source.expand()
	merged := make([]entry, 0, max(len(targetBranch.entries), len(sourceBranch.entries)))
	for i, e := range targetBranch.entries {
		common := sourceBranch.findEntry(&e, i)
		if e.isOverridden = e.isOverridden || common != nil && common.isOverridden; common != nil || m.target.keepsEntry(&e, &m.source) {
			merged = append(merged, e)
		}
	}
	for i, e := range sourceBranch.entries {
		if targetBranch.findEntry(&e, i) == nil && m.source.keepsEntry(&e, &m.target) {
			e.value = bytes.Clone(e.value)
			merged = append(merged, e)
		}
	}
	targetBranch.entries = merged
	for _, child := range sourceBranch.children.All() {
		targetBranch.children.ensureCopy(child)
	}
	for _, child := range targetBranch.children.All() {
		m.mergeNodes(child, sourceBranch.children.findMemberOrEmpty(child.name))
	}
}

// mergeCollapsed reports false if the result needs a branch.
func (m *memberMerger) mergeCollapsed(target, source *node) bool {
	if target.dot == source.dot && !target.isEmpty() && !source.isEmpty() {
		return target.rank == source.rank && bytes.Equal(target.value, source.value)
	}
	dropsTarget, dropsSource := m.target.isReplacedWhole(target, &m.source), m.source.isReplacedWhole(source, &m.target)
	switch {
	case dropsTarget && dropsSource:
		target.collapse(entry{})
	case dropsTarget && !m.target.hasReplaced(source.dot):
		target.copyCollapsed(source)
	default:
		return dropsSource && !m.source.hasReplaced(target.dot)
	}
	return true
}
