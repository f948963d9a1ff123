package snapshot

import (
	"slices"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/store"
)

// check finishes the deferred work of r, and compares all that it shows with the oracle.
func (m *model) check(r *member) {
	r.finishMaintenance()
	view := r.View()
	merged := m.findViewHistory(view)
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
	if (m.hasLegacy || m.hasClones) && len(view.Holes) > 0 {
		return // It may have dropped unplaced blocks, and its count is an estimate.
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
		if !expected.contains(head) && (!view.IsInexact || !isSuspect(view, head)) || slices.Index(heads, head) != index {
			m.t.Fatalf("%s has the head %s, which has a merged child or is repeated", r.name, head.Dot)
		}
	}
}

// checkState requires every live version. Only an inexact replica may have a superseded one, and only of a suspect block.
func (m *model) checkState(r *member, view *store.View) {
	actual := r.listVersions()
	var expected []string
	for _, v := range m.listVersions(r.merged) {
		if v.isLive || view.IsInexact && isSuspect(view, v.origin) && slices.Contains(actual, v.format()) {
			expected = append(expected, v.format())
		}
	}
	slices.Sort(expected)
	requireEqualLines(m.t, r.name, actual, expected)
	if view.IsInexact && !m.hasLegacy && !m.hasClones {
		m.t.Fatalf("%s is inexact without a format 1 block or a fork", r.name)
	}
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
		if requireNoError(m.t, err); isMerged != r.merged.contains(b) && (isMerged || !isSuspect(view, b)) {
			m.t.Fatalf("IsMerged of block %s is %v on %s", b.Dot, isMerged, r.name)
		}
	}
}
