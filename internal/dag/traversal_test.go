package dag_test

import (
	"errors"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/dag"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store"
)

// listHistory returns the indexes of the stored blocks that heads do not cover, in the order of a Traversal.
func (s *server) listHistory(t *testing.T, g *graph, heads ...int) (indexes []int) {
	t.Helper()
	traversal, err := dag.NewTraversal(s.Store, block.ListRefs(g.listLinks(heads)))
	requireNoError(t, err)
	for {
		visit, err := traversal.Next(s.View().End)
		if requireNoError(t, err); visit.Hole != nil {
			traversal.EnterHole(*visit.Hole)
		} else if visit.Source == nil {
			return indexes
		}
		for _, index := range visit.Indexes {
			indexes = append(indexes, g.indexes[visit.Source.Hashes()[index].ID()])
		}
	}
}

// A count of one branch of a fork covers a block of the other, so that block's child is merged before its parent, or in the same pack.
// The fill of a later hole then takes the forked block.
func TestTraversalListsALogBlockBeforeItsFilledChild(t *testing.T) {
	const genesis, first, counted, parent, forked, child, branch = 0, 1, 2, 3, 4, 5, 6
	for name, packs := range map[string][][]int{"same pack": {{parent, child}}, "later pack": {{child}, {parent}}} {
		t.Run(name, func(t *testing.T) {
			g, random := &graph{}, rand.New(rand.NewPCG(1, 1))
			g.add(t)
			g.addWithDot(t, block.Dot{Writer: 7, Sequence: 1}, genesis)
			g.addWithDot(t, block.Dot{Writer: 7, Sequence: 2}, first)
			g.addWithDot(t, block.Dot{Writer: 8, Sequence: 1}, genesis)
			g.addWithDot(t, block.Dot{Writer: 7, Sequence: 1}, parent)
			g.addWithDot(t, block.Dot{Writer: 9, Sequence: 1}, forked)
			g.addWithDot(t, block.Dot{Writer: 10, Sequence: 1}, forked)
			s := openServer(t, random, g, g.findAncestors(genesis))
			s.mergeState(t, g, g.findAncestors(counted))
			for _, indexes := range packs {
				result, err := s.Ingest(g.buildPack(t, indexes...), nil, time.Time{})
				if requireNoError(t, errors.Join(err, s.Sync())); result.Merged != len(indexes) {
					t.Fatalf("Ingest merged %d of the blocks %v, expected all", result.Merged, indexes)
				}
				s.order = append(s.order, indexes...)
			}
			members := g.findAncestors(counted, child, branch)
			members[forked] = false // Its dot is counted already.
			s.mergeState(t, g, members)
			s.requireFill(t, g, 0, first, counted)
			storedCount, err := s.FillHole(s.View().Holes[1].Range, g.buildPack(t, forked, branch))
			if requireNoError(t, errors.Join(err, s.Sync())); storedCount != 2 {
				t.Fatalf("FillHole stored %d blocks, expected 2", storedCount)
			}
			if history, expected := s.listHistory(t, g), []int{genesis, first, counted, parent, forked, child, branch}; !slices.Equal(history, expected) {
				t.Errorf("the history is %v, expected %v", history, expected)
			}
		})
	}
}

func (g *graph) addWithDot(t *testing.T, dot block.Dot, parent int) {
	t.Helper()
	index := len(g.hashes)
	g.dots, g.parents = append(g.dots, dot), append(g.parents, []int{parent})
	hash, err := new(block.Encoder).HashWithParents(g.makeContent(index), g.listLinks(g.parents[index]))
	requireNoError(t, err)
	g.indexes[hash.ID()], g.hashes = index, append(g.hashes, hash)
}

func (g *graph) buildPack(t *testing.T, indexes ...int) *pack.Pack {
	t.Helper()
	var builder pack.Builder
	for _, index := range indexes {
		builder.Add(g.hashes[index], g.listLinks(g.parents[index]), g.makeContent(index))
	}
	built, err := builder.Build()
	requireNoError(t, err)
	return built
}

// A fill takes an ancestor of a forked block that the state lacks. The store merges it later, and then has it in the log too.
func TestTraversalListsAFilledBlockOnceAfterItIsMerged(t *testing.T) {
	const genesis, first, counted, late, forked, child = 0, 1, 2, 3, 4, 5
	g, random := &graph{}, rand.New(rand.NewPCG(1, 1))
	g.add(t)
	g.addWithDot(t, block.Dot{Writer: 7, Sequence: 1}, genesis)
	g.addWithDot(t, block.Dot{Writer: 7, Sequence: 2}, first)
	g.addWithDot(t, block.Dot{Writer: 8, Sequence: 1}, genesis)
	g.addWithDot(t, block.Dot{Writer: 7, Sequence: 1}, late)
	g.addWithDot(t, block.Dot{Writer: 9, Sequence: 1}, forked)
	s, members := openServer(t, random, g, g.findAncestors(genesis)), g.findAncestors(counted)
	members[child] = true
	s.mergeState(t, g, members)
	storedCount, err := s.FillHole(s.View().Holes[0].Range, g.buildPack(t, late, forked, child))
	if requireNoError(t, errors.Join(err, s.Sync())); storedCount != 3 {
		t.Fatalf("FillHole stored %d blocks, expected 3", storedCount)
	}
	result, err := s.Ingest(g.buildPack(t, late), nil, time.Time{})
	if requireNoError(t, errors.Join(err, s.Sync())); result.Merged != 1 {
		t.Fatalf("Ingest merged %d blocks, expected 1", result.Merged)
	}

	if history, expected := s.listHistory(t, g), []int{genesis, late, forked, child}; !slices.Equal(history, expected) {
		t.Errorf("the history is %v, expected %v", history, expected)
	}
	if history := s.listHistory(t, g, child); len(history) > 0 {
		t.Errorf("the history after block %d is %v, expected no block", child, history)
	}
}

func (s *server) requireFill(t *testing.T, g *graph, holeIndex int, indexes ...int) {
	t.Helper()
	storedCount, err := s.FillHole(s.View().Holes[holeIndex].Range, g.buildPack(t, indexes...))
	if requireNoError(t, errors.Join(err, s.Sync())); storedCount != len(indexes) {
		t.Fatalf("FillHole stored %d of the blocks %v, expected all", storedCount, indexes)
	}
}

// A store merges a block whose parent only a count covers, and then fills that hole.
func TestHistoryIsIncompleteWithoutALateParent(t *testing.T) {
	const genesis, first, counted, parent, forked, child = 0, 1, 2, 3, 4, 5
	g := &graph{}
	g.add(t)
	g.addWithDot(t, block.Dot{Writer: 7, Sequence: 1}, genesis)
	g.addWithDot(t, block.Dot{Writer: 7, Sequence: 2}, first)
	g.addWithDot(t, block.Dot{Writer: 8, Sequence: 1}, genesis)
	g.addWithDot(t, block.Dot{Writer: 7, Sequence: 1}, parent)
	g.addWithDot(t, block.Dot{Writer: 9, Sequence: 1}, forked)
	s := openServer(t, rand.New(rand.NewPCG(1, 1)), g, g.findAncestors(genesis))
	s.mergeState(t, g, g.findAncestors(counted))
	result, err := s.Ingest(g.buildPack(t, child), nil, time.Time{})
	if requireNoError(t, errors.Join(err, s.Sync())); result.Merged != 1 {
		t.Fatalf("Ingest = %+v, expected the count of the other branch to cover the parent", result)
	}
	s.requireFill(t, g, 0, first, counted)
	if isMerged, err := s.IsMerged(g.getLink(forked).Ref()); isMerged || err != nil {
		t.Fatalf("IsMerged = %t, %v, expected that no count covers a block once the hole is filled", isMerged, err)
	}

	requireNoError(t, errors.Join(s.CheckFilledHistory(), s.CheckFilledHistory()))
	if view := s.View(); view.CountUnstored() == 0 || len(view.Holes) != 2 {
		t.Fatalf("%d blocks are unstored in %d holes, expected at least 1 in 2 holes", view.CountUnstored(), len(view.Holes))
	}
	traversal, err := dag.NewTraversal(s.Store, block.ListRefs(g.listLinks([]int{counted, child})))
	if requireNoError(t, err); !traversal.HasIncompleteHole() {
		t.Error("HasIncompleteHole = false for a reader that has passed the child, expected true")
	}

	s.requireFill(t, g, 1, parent, forked)
	requireNoError(t, s.CheckFilledHistory())
	history, expected := s.listHistory(t, g), []int{genesis, first, counted, parent, forked, child}
	if !slices.Equal(history, expected) || s.View().CountUnstored() != 0 {
		t.Errorf("the history is %v with %d unstored blocks, expected %v and 0", history, s.View().CountUnstored(), expected)
	}
}

// The change feed reads each of these positions.
func TestCoveredAheadOmitsPrunedBlocksOfAStoredPack(t *testing.T) {
	const genesis, other, first, pruned, stored = 0, 1, 2, 3, 4
	g := &graph{}
	g.add(t)
	g.addWithDot(t, block.Dot{Writer: 8, Sequence: 1}, genesis)
	g.addWithDot(t, block.Dot{Writer: 7, Sequence: 1}, genesis)
	g.addWithDot(t, block.Dot{Writer: 7, Sequence: 2}, first)
	g.addWithDot(t, block.Dot{Writer: 7, Sequence: 3}, pruned)
	s := openServer(t, rand.New(rand.NewPCG(1, 1)), g, g.findAncestors(genesis))
	_, err := s.Ingest(g.buildPack(t, other, first, pruned, stored), nil, time.Time{})
	requireNoError(t, errors.Join(err, s.Sync()))
	prefix := store.Prefix{End: stored}
	for _, index := range []int{other, pruned} {
		prefix.Heads = append(prefix.Heads, store.Head{Link: g.listLinks([]int{index})[0], Position: uint64(index)})
	}
	for more := true; more; requireNoError(t, err) {
		more, err = s.Prune(prefix)
	}
	traversal, err := dag.NewTraversal(s.Store, block.ListRefs(g.listLinks([]int{stored})))
	requireNoError(t, err)
	if positions := traversal.ListCoveredAhead().ToArray(); !slices.Equal(positions, []uint64{stored}) {
		t.Errorf("ListCoveredAhead = %v, expected only the stored position %d", positions, stored)
	}
}
