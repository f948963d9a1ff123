package dag_test

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/dag"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store"
	"github.com/norvane/dagkv/internal/store/causal"
)

type wholeContext map[block.Writer]store.ContextEntry

func (c wholeContext) Find(writer block.Writer) (store.ContextEntry, error) { return c[writer], nil }

func (c wholeContext) Visit(visit func(store.ContextEntry) error) (err error) {
	for _, writer := range slices.Sorted(maps.Keys(c)) {
		err = errors.Join(err, visit(c[writer]))
	}
	return err
}

// mergeBlocks ingests the blocks of members that s lacks.
func (s *server) mergeBlocks(t *testing.T, random *rand.Rand, g *graph, members []bool) {
	t.Helper()
	added := s.appendOrder(members)
	for batch := range slices.Chunk(added, 1+random.IntN(60)) {
		var builder pack.Builder
		for _, index := range batch {
			builder.Add(g.hashes[index], g.listLinks(g.parents[index]), g.makeContent(index))
		}
		built, err := builder.Build()
		requireNoError(t, err)
		_, err = s.Ingest(built, nil, time.Time{})
		requireNoError(t, err)
	}
	requireNoError(t, s.Sync())
}

// mergeState installs the state of members, whose blocks have no operations.
func (s *server) mergeState(t *testing.T, g *graph, members []bool) {
	t.Helper()
	context := make(wholeContext)
	snapshot := store.Snapshot{Genesis: g.hashes[0], Context: context}
	for index, isMember := range members {
		if isMember {
			context[g.dots[index].Writer] = causal.NewEntry(g.dots[index], g.hashes[index].ID().HashPrefix(), 0)
		}
	}
	for _, id := range g.describeClient(members, len(members)).Have {
		snapshot.Heads = append(snapshot.Heads, g.getLink(g.indexes[id]))
	}
	installation, err := s.StartInstallation(snapshot)
	requireNoError(t, err)
	result, err := installation.Commit()
	if requireNoError(t, err); result.SkippedCount != uint64(len(s.appendOrder(members))) {
		t.Fatalf("the log ends at position %d after a state merge, expected %d", s.View().End, len(s.order))
	}
}

// appendOrder adds the new blocks of members to s.order, and returns them. Within a hole, their order is arbitrary.
func (s *server) appendOrder(members []bool) []int {
	first, isNew := len(s.order), slices.Clone(members)
	for _, index := range s.order {
		isNew[index] = false
	}
	for index := range isNew {
		if isNew[index] {
			s.order = append(s.order, index)
		}
	}
	return s.order[first:]
}

func (s *server) prune(t *testing.T, position uint64) {
	t.Helper()
	prefix, err := s.ReadPrefix(position)
	for more := true; more && err == nil; {
		more, err = s.Prune(prefix)
	}
	requireNoError(t, err)
}

// openServerWithHoles merges growing histories as blocks or as state, and sometimes prunes.
func openServerWithHoles(t *testing.T, random *rand.Rand, g *graph) *server {
	t.Helper()
	opened, err := store.Open(store.Options{FS: vfs.NewMem(), Directory: "data", Manual: true})
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, opened.Close()) })
	s, stepCount := &server{Store: opened}, 1+random.IntN(6)
	for step := range stepCount {
		members := g.drawHistory(random, 1+(len(g.hashes)-1)*(step+1)/stepCount)
		if random.IntN(3) == 0 {
			s.mergeState(t, g, members)
		} else {
			s.mergeBlocks(t, random, g, members)
		}
		if random.IntN(4) == 0 {
			s.prune(t, random.Uint64N(s.View().End*5/4+1))
		}
	}
	return s
}

// drawHistory returns the ancestors of some of the blocks before end, mostly late ones.
func (g *graph) drawHistory(random *rand.Rand, end int) []bool {
	heads := make([]int, 1+random.IntN(40))
	for i := range heads {
		heads[i] = end - 1 - random.IntN(min(end, 1<<random.IntN(10)))
	}
	return g.findAncestors(heads...)
}

// drawClient returns a prefix of the log of s or another history, or both, sometimes with gaps.
func (s *server) drawClient(random *rand.Rand, g *graph) []bool {
	stored := make([]bool, len(g.hashes))
	if random.IntN(2) == 0 {
		stored = g.drawHistory(random, 1+random.IntN(len(g.hashes)))
	}
	prefixEnd := []int{len(s.order), int(s.View().Horizon.End), random.IntN(len(s.order) + 1)}[random.IntN(3)]
	for _, index := range s.order[:prefixEnd] {
		stored[index] = true
	}
	for range max(0, random.IntN(6)-3) {
		stored[random.IntN(len(stored))] = false
	}
	return stored
}

func TestPlanNeedsStateExactlyIfTheClientLacksABlockOfAHole(t *testing.T) {
	outcomeCounts := make(map[string]int)
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		g := generateGraph(t, random, 2+random.IntN([]int{20, 300, 1500}[seed%3]))
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			s := openServerWithHoles(t, random, g)
			for range 20 {
				stored := s.drawClient(random, g)
				request := g.describeClient(stored, []int{0, 2, 256, 256}[random.IntN(4)])
				needsState := requireExactFetch(t, g, s, stored, request)
				outcomeCounts[fmt.Sprintf("holes=%d state=%t gaps=%t", min(2, len(s.View().Holes)), needsState, len(request.Missing) > 0)]++
			}
		})
	}
	if len(outcomeCounts) < 10 {
		t.Errorf("the fetches had only the outcomes %v, expected all 10", outcomeCounts)
	}
}

// requireExactFetch requires the blocks that the client lacks, in log order: all of them, or some before ErrNeedsState.
func requireExactFetch(t *testing.T, g *graph, s *server, stored []bool, request dag.Request) (needsState bool) {
	t.Helper()
	var sent, expected []int
	for position, index := range s.order {
		if isInHole := s.View().IsInHole(uint64(position)); !stored[index] && isInHole {
			needsState = true
		} else if !stored[index] {
			expected = append(expected, index)
		}
	}
	plan, err := dag.NewPlan(s, request)
	for step := (dag.Step{}); !step.Done && err == nil; {
		step, err = plan.Next()
		for _, positions := range step.Send {
			sent = append(sent, s.order[positions.First:positions.End]...)
		}
		if len(step.Ask) > 0 {
			err = plan.Answer(g.answer(step.Ask, stored))
		}
	}
	if needsState != errors.Is(err, dag.ErrNeedsState) || !needsState && (err != nil || !slices.Equal(sent, expected)) ||
		slices.ContainsFunc(sent, func(index int) bool { return !slices.Contains(expected, index) }) {
		t.Fatalf("the fetch ends with %v, expected needsState = %t\nsent:     %v\nexpected: %v\nrequest:  %+v", err, needsState, sent, expected, request)
	}
	return needsState
}

// The client's tip becomes known by a state merge after the plan has begun. No walk from it reaches the blocks before that hole.
func TestPlanAsksAboutTheBlocksBeforeALaterHole(t *testing.T) {
	g := &graph{}
	shared := g.addChain(t, g.add(t), 20)
	tip := g.addChain(t, shared, 20)
	s, stored := openServer(t, rand.New(rand.NewPCG(1, 1)), g, g.findAncestors(shared)), g.findAncestors(tip)
	plan, err := dag.NewPlan(s, g.describeClient(stored, len(stored)))
	requireNoError(t, err)
	s.mergeState(t, g, stored)
	for step := (dag.Step{}); !step.Done; {
		step, err = plan.Next()
		if requireNoError(t, err); len(step.Send) > 0 {
			t.Fatalf("the plan sends the positions %v, expected none", step.Send)
		}
		if len(step.Ask) > 0 {
			requireNoError(t, plan.Answer(g.answer(step.Ask, stored)))
		}
	}
}
