package document

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
)

// Merge adds a live version that lost to the one that d was parsed from. It reports false for a version that stays a conflict as a whole:
// one of another origin, unless one of the two has undone or replaced that of the other, or one that is not a document. d does not alias value afterwards.
func (d *Document) Merge(value []byte, versionTime uint64) (isMerged bool, err error) {
	var other Document
	if other.Parse(value, versionTime) != nil {
		return false, nil //nolint:nilerr // Only the winner must be a document.
	}
	if d.origin.Matches(other.origin) {
		d.origin.checksum, d.origin.author = cmp.Or(d.origin.checksum, other.origin.checksum), cmp.Or(d.origin.author, other.origin.author)
		if d.digests.mergeStamps(other.digests); d.replacedOrigins == nil {
			d.replacedOrigins = other.replacedOrigins
		}
	} else if !d.alignOrigins(&other, value, versionTime) {
		return false, nil
	}
	d.AddUndoneOrigins(other.undoneOrigins...)
	d.undoneTimes.addRange(other.undoneTimes)
	forkedWriters := slices.Concat(d.listCoveredWriters(other.lastEdits), other.listCoveredWriters(d.lastEdits))
	for _, member := range other.members.All() {
		d.mergeMember(&other, d.members.ensureCopy(member), member, forkedWriters)
	}
	for _, dot := range other.vector.dots {
		d.vector.addRecentEdits(dot, other.vector.recentTimes[dot.writer])
	}
	d.lastEdits, d.isResolved, d.revertStamp = append(d.lastEdits, other.lastEdits...), false, nil
	if countBytes(&d.members) > MaxMergedBytes {
		return false, fmt.Errorf("%w: its concurrent versions have over %d bytes of members", ErrTooLarge, MaxMergedBytes)
	}
	return true, nil
}

// listCoveredWriters returns the writers of the last edits of other live versions that d claims to have seen. A version that had really seen
// one would have superseded it. So that writer was cloned with its memory, or the version is a duplicate, and no vector says which of its edits were replaced.
func (d *Document) listCoveredWriters(lastEdits []Dot) (writers []uint64) {
	for _, dot := range lastEdits {
		if (causalContext{vector: &d.vector}).coversDot(dot) {
			writers = append(writers, dot.writer)
		}
	}
	return writers
}

// mergeMember merges source, a top-level member of other, into target.
func (d *Document) mergeMember(other *Document, target, source *node, forkedWriters []uint64) {
	targetContext, sourceContext := d.getContext(target), other.getContext(source)
	if compareDots(sourceContext.legacy, targetContext.legacy) > 0 {
		target.legacyRank, target.legacyTime = source.legacyRank, source.legacyTime
	}
	sourceContext.hasOtherOrigin = !d.origin.Matches(other.origin)
	if !sourceContext.hasOtherOrigin && target.branch == nil && source.branch == nil && !target.dot.hasWriter() && !source.dot.hasWriter() {
		// This is the rule of earlier releases, whose stamps have no writer.
		if targetEntry, sourceEntry := target.getCollapsedEntry(), source.getCollapsedEntry(); comparePriority(&sourceEntry, &targetEntry) > 0 {
			target.copyCollapsed(source)
		}
		return
	}
	merger := memberMerger{
		target: mergeSide{targetContext, forkedWriters, sourceContext.hasOtherOrigin || !sourceContext.coversNode(target)},
		source: mergeSide{sourceContext, forkedWriters, !targetContext.coversNode(source)},
	}
	merger.mergeNodes(target, source)
}

func (n *node) copyCollapsed(source *node) {
	n.collapse(entry{dot: source.dot, value: bytes.Clone(source.value), rank: source.rank})
}

// mergeSide describes one of the two versions of a top-level member.
type mergeSide struct {
	context       causalContext
	forkedWriters []uint64
	// hasNewerEdit says that it has an entry which the other side has not seen. Without one, it can lack a seen entry only if a
	// writer was cloned with its memory.
	hasNewerEdit bool
}

// hasReplaced reports whether s, which lacks the entry of dot, has replaced it.
func (s *mergeSide) hasReplaced(dot Dot) bool { return s.hasNewerEdit && s.context.coversDot(dot) }

// keepsEntry reports whether an entry of s remains although other lacks it. That of a forked writer always does.
// It becomes a conflict, so that a duplicate version changes no value.
func (s *mergeSide) keepsEntry(e *entry, other *mergeSide) bool {
	if !other.hasReplaced(e.dot) {
		return true
	}
	e.isOverridden = true
	return other.mayHaveMissed(e.dot)
}

// mayHaveMissed reports whether s may cover dot only by an edit of a clone of its writer.
func (s *mergeSide) mayHaveMissed(dot Dot) bool {
	return slices.Contains(s.forkedWriters, dot.writer) || s.context.vector.hasSkippedDot(dot)
}

// isReplacedWhole reports whether the merge drops all entries of n, a node of s, which has no dot in common with the node of other.
func (s *mergeSide) isReplacedWhole(n *node, other *mergeSide) bool {
	return n.isEmpty() || other.hasReplaced(n.dot) && !other.mayHaveMissed(n.dot)
}

type memberMerger struct{ target, source mergeSide }

func (m *memberMerger) mergeNodes(target, source *node) {
	if target.branch == nil && source.branch == nil && m.mergeCollapsed(target, source) {
		return
	}
	targetBranch, sourceBranch := target.expand(), source.expand()
	m.mergeEntries(targetBranch, sourceBranch.entries)
	for _, child := range sourceBranch.children.All() {
		targetBranch.children.ensureCopy(child)
	}
	for _, child := range targetBranch.children.All() {
		m.mergeNodes(child, sourceBranch.children.findMemberOrEmpty(child.name))
	}
}

// mergeEntries walks both lists in the order of compareEdits, since a counter has an entry for each of thousands of writers.
func (m *memberMerger) mergeEntries(target *branch, source []entry) {
	compare := func(a, b entry) int { return compareEdits(&a, &b) }
	slices.SortFunc(target.entries, compare)
	slices.SortFunc(source, compare)
	merged := make([]entry, 0, max(len(target.entries), len(source))+1)
	for own := target.entries; len(own)+len(source) > 0; {
		order := len(source) - len(own)
		if len(own) > 0 && len(source) > 0 {
			order = compareEdits(&own[0], &source[0])
		}
		switch {
		case order == 0:
			own[0].isOverridden = own[0].isOverridden || source[0].isOverridden
			merged = append(merged, own[0])
		case order < 0 && m.target.keepsEntry(&own[0], &m.source):
			merged = append(merged, own[0])
		case order > 0 && m.source.keepsEntry(&source[0], &m.target):
			source[0].value = bytes.Clone(source[0].value)
			merged = append(merged, source[0])
		}
		if order <= 0 {
			own = own[1:]
		}
		if order >= 0 {
			source = source[1:]
		}
	}
	target.entries = merged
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
