package snapshot

import (
	"slices"
	"strings"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
)

// check finishes the deferred work of r, and compares all that it shows with the oracle.
func (m *model) check(r *member) {
	r.finishMaintenance()
	view := r.View()
	merged := m.findViewHistory(view)
	m.recordHiddenForks(r, merged)
	if m.hasHadInexact = m.hasHadInexact || view.IsInexact(); view.IsInexact() && len(view.Forks) == 0 && !m.hasUsedOverride {
		m.t.Fatalf("%s is inexact without a fork or a forced merge", r.name)
	}
	if isMisled := m.mayBeMisled(r); isMisled || r.wasMisled {
		if !merged.unite(m.findDoubtfulBlocks()).includes(r.merged) {
			m.t.Fatalf("%s has lost merged blocks outside the branches of the hidden forks", r.name)
		}
		if r.merged, r.wasMisled = merged, isMisled; isMisled {
			r.installing = nil
			m.checkState(r, view)
			return
		}
		if !merged.includes(makeSet(m.readLog(r.Store, 0))) {
			m.t.Fatalf("%s stores blocks that are not ancestors of its heads, and so will never merge them again", r.name)
		}
	}
	if r.installing != nil && merged.includes(r.installing) {
		r.merged = r.merged.unite(r.installing)
	}
	r.installing = nil
	m.checkHistory(r, merged)
	r.merged = merged
	m.checkHeads(r, view)
	m.checkState(r, view)
	m.checkContext(r, view)
	if len(m.steps)%16 == 0 {
		result, err := r.Verify(m.t.Context())
		if requireNoError(m.t, err); result.ProblemCount > 0 {
			m.t.Fatalf("Verify of %s finds: %s", r.name, result.Problems[0])
		}
	}
}

// recordHiddenForks finds the forks of which r has seen both branches without marking them.
// That takes a count in place of hashes, and so a hole.
func (m *model) recordHiddenForks(r *member, merged *blockSet) {
	if !m.hasClones {
		return
	}
	seen := merged.unite(r.merged)
	if r.installing != nil {
		seen = seen.unite(r.installing, r.downloaded)
	}
	for _, fork := range m.findForks(seen) {
		if r.View().Forks.Includes(store.Forks{fork}) {
			continue
		}
		if len(r.View().Holes) == 0 && r.installing == nil {
			m.t.Fatalf("%s stores all its blocks, and has not marked the fork after %s", r.name, fork)
		}
		m.logf("the fork after %s is hidden from %s", fork, r.name)
		m.hiddenForks = m.hiddenForks.Add(fork)
	}
}

// mayBeMisled reports whether the state of r may take one branch of a hidden fork for the other.
// That ends once r knows the fork and is exact.
func (m *model) mayBeMisled(r *member) bool {
	view := r.View()
	return len(m.hiddenForks) > 0 && (view.IsInexact() || len(view.Holes) > 0 && !view.Forks.Includes(m.hiddenForks))
}

// findDoubtfulBlocks returns the blocks that a misled replica may lack, or show the effects of, against its heads. They are
// the branches of the hidden forks, and the ancestors that a branch has and the start of another one lacks.
func (m *model) findDoubtfulBlocks() *blockSet {
	doubtful := &blockSet{}
	for _, fork := range m.hiddenForks {
		branches, common := &blockSet{}, makeSet(m.blocks)
		for _, b := range m.blocks {
			if b.Dot.Writer == fork.Writer && b.Dot.Sequence > fork.Sequence {
				branches, common = branches.unite(b.history), common.subtract(common.subtract(b.history))
			}
		}
		doubtful = doubtful.unite(branches.subtract(common))
	}
	return doubtful
}

// dropDoubtfulKeys removes the results of formatVersion for the keys that the blocks of findDoubtfulBlocks write.
func (m *model) dropDoubtfulKeys(lines []string) []string {
	isDoubtful := make(map[string]bool)
	for _, v := range m.listVersions(m.findDoubtfulBlocks()) {
		isDoubtful[strings.Fields(v.format())[0]] = true
	}
	return slices.DeleteFunc(lines, func(line string) bool { return isDoubtful[strings.Fields(line)[0]] })
}

// isSuspect reports whether a context may fail to name b.
func isSuspect(view *store.View, b *oracleBlock) bool {
	return b.Dot.IsLegacy() || view.Forks.IsAmbiguous(b.Dot)
}

func (m *model) checkHistory(r *member, merged *blockSet) {
	view, available := r.View(), r.merged.unite(r.delivered)
	mergeable := m.findMergeable(available)
	if !merged.includes(r.merged) || !mergeable.includes(merged) {
		m.t.Fatalf("%s has lost merged blocks, or merged some above a gap", r.name)
	}
	if forks := m.findForks(merged); !view.Forks.Includes(forks) || !m.hasClones && len(view.Forks) > 0 {
		m.t.Fatalf("%s has the forks %v, expected %v", r.name, view.Forks, forks)
	}
	// A replica that was inexact may have counted a head or a version of an earlier hole as a block.
	if count := uint64(len(slices.Collect(m.iterate(merged)))); view.End < count && !view.IsInexact() || view.End > count && !m.hasHadInexact {
		m.t.Fatalf("%s counts %d merged blocks, expected %d", r.name, view.End, count)
	}
	if (m.hasLegacy || m.hasClones) && len(view.Holes) > 0 {
		return // It may have dropped blocks that it could not tell from those of a hole.
	}
	mergedCount, stagedCount := len(slices.Collect(m.iterate(mergeable))), len(slices.Collect(m.iterate(available.subtract(mergeable))))
	if !merged.includes(mergeable) || view.End != uint64(mergedCount) || view.StagedCount != uint64(stagedCount) || (stagedCount == 0) != (view.MissingCount == 0) {
		m.t.Fatalf("%s has %d merged, %d staged and %d missing blocks, expected %d merged and %d staged",
			r.name, view.End, view.StagedCount, view.MissingCount, mergedCount, stagedCount)
	}
}

func (m *model) checkHeads(r *member, view *store.View) {
	expected, heads := makeSet(m.listHeads(r.merged)), m.findBlocks(store.ListHashes(view.Heads))
	for index, head := range heads {
		if !expected.contains(head) && (!view.IsInexact() || !isSuspect(view, head)) || slices.Index(heads, head) != index {
			m.t.Fatalf("%s has the head %s, which has a merged child or is repeated", r.name, head.Dot)
		}
	}
}

// checkState requires every live version. Only an inexact replica may have a superseded one, and only of a suspect block.
func (m *model) checkState(r *member, view *store.View) {
	actual := r.listVersions()
	var expected []string
	for _, v := range m.listVersions(r.merged) {
		if v.isLive || view.IsInexact() && isSuspect(view, v.origin) && slices.Contains(actual, v.format()) {
			expected = append(expected, v.format())
		}
	}
	if slices.Sort(expected); m.mayBeMisled(r) {
		actual, expected = m.dropDoubtfulKeys(actual), m.dropDoubtfulKeys(expected)
	}
	requireEqualLines(m.t, r.name, actual, expected)
}

func (m *model) checkContext(r *member, view *store.View) {
	pin, err := r.NewPin()
	requireNoError(m.t, err)
	defer pin.Close()
	expected, isNamed := m.countWriters(r.merged), make(map[block.Writer]bool)
	for b := range m.iterate(r.merged) {
		isNamed[block.NewSingleWriter(b.link.Hash.ID().HashPrefix())] = true
	}
	requireNoError(m.t, pin.VisitContext(0, func(entry store.ContextEntry) bool {
		limit := view.Forks.FindLimit(entry.Writer)
		if !isNamed[entry.Writer] && min(entry.Count, limit) != min(expected[entry.Writer], limit) || entry.Writer.IsSingle() && !isNamed[entry.Writer] {
			m.t.Errorf("%s has the context entry %+v, expected the count %d", r.name, entry, expected[entry.Writer])
		}
		delete(expected, entry.Writer)
		return true
	}))
	for writer := range expected {
		if view.Forks.FindLimit(writer) > 0 {
			m.t.Fatalf("the context of %s lacks writer %x", r.name, writer)
		}
	}
	for range min(8, len(m.blocks)) {
		b := m.blocks[m.random.IntN(len(m.blocks))]
		if !view.Forks.Includes(m.findForks(r.merged.unite(b.history))) {
			continue
		}
		isMerged, err := r.IsMerged(b.link.Ref())
		if requireNoError(m.t, err); isMerged != r.merged.contains(b) && (isMerged || !b.Dot.IsLegacy() && !view.IsInexact()) {
			m.t.Fatalf("IsMerged of block %s is %v on %s", b.Dot, isMerged, r.name)
		}
	}
}
