package dag_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/norvane/dagkv/internal/block"
	"github.com/norvane/dagkv/internal/dag"
	"github.com/norvane/dagkv/internal/pack"
	"github.com/norvane/dagkv/internal/store"
)

// graph is a DAG whose blocks are named by their index, in topological order.
type graph struct {
	hashes  []block.Hash
	parents [][]int
	dots    []block.Dot
	indexes map[block.ID]int
	counts  map[block.Writer]uint64
	// isLegacy makes add create blocks of format 1.
	isLegacy bool
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func (g *graph) makeContent(index int) *block.Block {
	return &block.Block{Dot: g.dots[index], Time: uint64(index + 1)}
}

func (g *graph) getLink(index int) block.Link {
	return block.Link{Hash: g.hashes[index], Dot: g.dots[index]}
}

func (g *graph) listLinks(indexes []int) (links []block.Link) {
	for _, index := range indexes {
		links = append(links, g.getLink(index))
	}
	return links
}

// add continues the writer of the first parent that is its writer's last block, or starts a new one.
func (g *graph) add(t *testing.T, parents ...int) int {
	t.Helper()
	if g.indexes == nil {
		g.indexes, g.counts = make(map[block.ID]int), make(map[block.Writer]uint64)
	}
	writer := block.Writer(1 + len(g.counts))
	if i := slices.IndexFunc(parents, func(parent int) bool { return g.counts[g.dots[parent].Writer] == g.dots[parent].Sequence }); i >= 0 {
		writer = g.dots[parents[i]].Writer
	}
	g.counts[writer]++
	g.dots = append(g.dots, block.Dot{Writer: writer, Sequence: g.counts[writer]})
	if g.isLegacy {
		g.dots[len(g.dots)-1] = block.Dot{}
	}
	parents = slices.Compact(slices.Sorted(slices.Values(parents)))
	hash, err := new(block.Encoder).HashWithParents(g.makeContent(len(g.hashes)), g.listLinks(parents))
	requireNoError(t, err)
	g.indexes[hash.ID()], g.hashes, g.parents = len(g.hashes), append(g.hashes, hash), append(g.parents, parents)
	return len(g.hashes) - 1
}

func (g *graph) addChain(t *testing.T, parent, length int) int {
	t.Helper()
	for range length {
		parent = g.add(t, parent)
	}
	return parent
}

// generateGraph has writers that each extend their own branch, and sometimes link those of others.
func generateGraph(t *testing.T, random *rand.Rand, blockCount int) *graph {
	t.Helper()
	g := &graph{}
	g.add(t)
	tips, linkRate := make([]int, 1+random.IntN(30)), []float64{0, 0.02, 0.3, 0.9}[random.IntN(4)]
	for range blockCount - 1 {
		writer := random.IntN(len(tips))
		parents := []int{tips[writer]}
		for random.Float64() < linkRate {
			parents = append(parents, tips[random.IntN(len(tips))])
		}
		tips[writer] = g.add(t, parents...)
	}
	return g
}

// findAncestors includes heads.
func (g *graph) findAncestors(heads ...int) []bool {
	members := make([]bool, len(g.hashes))
	for _, head := range heads {
		members[head] = true
	}
	for index, parents := range slices.Backward(g.parents) {
		for _, parent := range parents {
			members[parent] = members[parent] || members[index]
		}
	}
	return members
}

// server is a real store. order has the block at each log position.
type server struct {
	*store.Store
	order     []int
	readCount int
}

func (s *server) ReadPack(position uint64, depth store.DecodeLevel) (*store.LogPack, error) {
	s.readCount++
	return s.Store.ReadPack(position, depth)
}

// openServer merges members in a random topological order, in packs of random sizes.
func openServer(t *testing.T, random *rand.Rand, g *graph, members []bool) *server {
	t.Helper()
	opened, err := store.Open(store.Options{FS: vfs.NewMem(), Directory: "data", Manual: true, MemtableEntries: 8000})
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, opened.Close()) })
	s, times := &server{Store: opened}, make([]int, len(members))
	for index, isMember := range members {
		for _, parent := range g.parents[index] {
			times[index] = max(times[index], times[parent]+1+random.IntN(8))
		}
		if isMember {
			s.order = append(s.order, index)
		}
	}
	slices.SortStableFunc(s.order, func(a, b int) int { return times[a] - times[b] })
	for batch := range slices.Chunk(s.order, 1+len(s.order)/200+random.IntN(100)) {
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
	return s
}

// describeClient returns the request of a client that has any set of blocks, merged or staged.
func (g *graph) describeClient(stored []bool, maxHaveCount int) dag.Request {
	hasChild := make([]bool, len(stored))
	for index, parents := range g.parents {
		for _, parent := range parents {
			hasChild[parent] = hasChild[parent] || stored[index]
		}
	}
	var request dag.Request
	for index, hash := range g.hashes {
		if stored[index] && !hasChild[index] {
			request.Have = append(request.Have, hash.ID())
		} else if !stored[index] && hasChild[index] {
			request.Missing = append(request.Missing, g.getLink(index).Ref())
		}
	}
	request.Complete = len(request.Have) <= maxHaveCount
	request.Have = request.Have[:min(len(request.Have), maxHaveCount)]
	return request
}

// runFetch requires that the plan names exactly the blocks that the client lacks, in log order. It returns them.
func runFetch(t *testing.T, g *graph, s *server, stored []bool, request dag.Request) (sent []int, roundCount int) {
	t.Helper()
	plan, err := dag.NewPlan(s, request)
	requireNoError(t, err)
	for step := (dag.Step{}); !step.Done; {
		step, err = plan.Next()
		requireNoError(t, err)
		for _, positions := range step.Send {
			sent = append(sent, s.order[positions.First:positions.End]...)
		}
		if len(step.Ask) > dag.MaxSampleSize {
			t.Fatalf("a round asks about %d blocks, limit %d", len(step.Ask), dag.MaxSampleSize)
		}
		if len(step.Ask) > 0 {
			requireNoError(t, plan.Answer(g.answer(step.Ask, stored)))
			roundCount++
		}
	}
	if expected := slices.DeleteFunc(slices.Clone(s.order), func(index int) bool { return stored[index] }); !slices.Equal(sent, expected) {
		t.Fatalf("the fetch sends %d blocks, expected the %d that the client lacks\nsent:     %v\nexpected: %v", len(sent), len(expected), sent, expected)
	}
	return sent, roundCount
}

// Each fetch is from another peer, loses some blocks as gaps, and is cut at a random point.
func TestFetchSendsExactlyWhatTheClientLacks(t *testing.T) {
	const maxRounds = 3
	var roundCounts [maxRounds + 1]int
	for seed := range uint64(150) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(seed, 0))
			g := generateGraph(t, random, 2+random.IntN([]int{20, 300, 1500}[seed%3]))
			drawHistory := func() []bool {
				return g.findAncestors(random.Perm(len(g.hashes))[:1+random.IntN(min(20, len(g.hashes)))]...)
			}
			servers := []*server{openServer(t, random, g, drawHistory()), openServer(t, random, g, drawHistory()), openServer(t, random, g, drawHistory())}
			stored := make([]bool, len(g.hashes))
			if seed%2 == 0 {
				stored = drawHistory()
			}
			for range 12 {
				request := g.describeClient(stored, []int{0, 2, 256, 256}[random.IntN(4)])
				sent, roundCount := runFetch(t, g, servers[random.IntN(len(servers))], stored, request)
				if roundCount > maxRounds {
					t.Fatalf("discovery took %d rounds, limit %d", roundCount, maxRounds)
				}
				roundCounts[roundCount]++
				gapRate := []float64{0, 0.01, 0.2}[random.IntN(3)]
				for _, index := range sent[:random.IntN(len(sent)+1)] {
					stored[index] = random.Float64() >= gapRate
				}
			}
		})
	}
	t.Logf("fetches by number of discovery rounds: %v", roundCounts)
}

func TestCostFollowsTheDivergence(t *testing.T) {
	const depth = 40_000
	g := &graph{}
	common := g.addChain(t, g.add(t), depth)
	serverHead, clientHead := g.addChain(t, common, 500), g.addChain(t, common, 500)
	random := rand.New(rand.NewPCG(1, 0))
	s := openServer(t, random, g, g.findAncestors(serverHead))
	withGap := g.findAncestors(serverHead)
	withGap[depth/2] = false
	for _, test := range []struct {
		name                string
		stored              []bool
		maxRounds, maxReads int
	}{
		{"empty client", make([]bool, len(g.hashes)), 0, 0},
		{"equal client", g.findAncestors(serverHead), 0, 0},
		{"client behind", g.findAncestors(common), 0, 3},
		{"client far behind", g.findAncestors(100), 0, 3},
		{"client with its own branch", g.findAncestors(clientHead), 3, 20},
		{"deep gap", withGap, 0, 200},
	} {
		t.Run(test.name, func(t *testing.T) {
			s.readCount = 0
			if _, roundCount := runFetch(t, g, s, test.stored, g.describeClient(test.stored, 256)); roundCount > test.maxRounds || s.readCount > test.maxReads {
				t.Errorf("the fetch took %d rounds and %d pack reads, limits %d and %d", roundCount, s.readCount, test.maxRounds, test.maxReads)
			}
		})
	}
}

func TestAnswerOfAnotherLengthIsRefused(t *testing.T) {
	g := &graph{}
	s := openServer(t, rand.New(rand.NewPCG(1, 0)), g, g.findAncestors(g.addChain(t, g.add(t), 10)))
	plan, err := dag.NewPlan(s, dag.Request{})
	requireNoError(t, err)
	step, err := plan.Next()
	if requireNoError(t, err); len(step.Ask) == 0 || plan.Answer(make([]bool, len(step.Ask)+1)) == nil {
		t.Fatalf("Answer accepted %d answers to %d questions", len(step.Ask)+1, len(step.Ask))
	}
}

func TestFindAncestorsEqualsTheClosure(t *testing.T) {
	for seed := range uint64(40) {
		random := rand.New(rand.NewPCG(seed, 0))
		g := generateGraph(t, random, 1000)
		s := openServer(t, random, g, slices.Repeat([]bool{true}, len(g.hashes)))
		first, second := random.IntN(1000), random.IntN(1000)
		ancestors, err := dag.FindAncestors(s, block.ListRefs(g.listLinks([]int{first, second})))
		requireNoError(t, err)
		expected := g.findAncestors(first, second)
		for position, index := range s.order {
			if ancestors.Contains(uint64(position)) != expected[index] {
				t.Fatalf("seed %d: Contains(%d) = %v, expected the opposite", seed, position, !expected[index])
			}
		}
		if unknown, err := dag.FindAncestors(s, []block.Ref{{ID: block.ID{1}}}); err != nil || unknown.IsExact || !ancestors.IsExact {
			t.Fatalf("FindAncestors = %+v, %v for an unknown block and %+v for known ones, expected only the latter to be exact", unknown, err, ancestors)
		}
	}
}

// A connection here carries 1,500 questions, and the client ends up with more than twice as many heads.
func TestInterruptedDiscoveryOfManyHeadsMakesProgress(t *testing.T) {
	requireDiscoveryProgress(t, 1500)
}

// The peer's own discovery leaves less than one full sample.
func TestDiscoveriesInBothDirectionsShareAConnection(t *testing.T) {
	requireDiscoveryProgress(t, 900)
}

func requireDiscoveryProgress(t *testing.T, questionsPerConnection int) {
	t.Helper()
	g := &graph{}
	g.add(t)
	for range 4000 {
		g.add(t, 0)
	}
	s := openServer(t, rand.New(rand.NewPCG(1, 0)), g, slices.Repeat([]bool{true}, len(g.hashes)))
	stored := g.findAncestors(0)
	var progress *dag.Progress
	for connectionCount := 0; slices.Contains(stored, false); connectionCount++ {
		if connectionCount == 30 {
			t.Fatalf("the client still lacks block %d after 30 connections", slices.Index(stored, false))
		}
		plan, err := dag.NewPlan(s, g.describeClient(stored, 0))
		if requireNoError(t, err); progress != nil {
			plan.Resume(progress)
			plan.MaxAskCount = questionsPerConnection / 8 // The sender does this after a cut.
		}
		for remaining := questionsPerConnection; ; {
			step, err := plan.Next()
			requireNoError(t, err)
			if remaining -= len(step.Ask); step.Done || remaining < 0 {
				break
			}
			for _, positions := range step.Send {
				for _, index := range s.order[positions.First:positions.End] {
					if stored[index] {
						t.Fatalf("block %d is sent twice", index)
					}
					stored[index] = true
				}
			}
			requireNoError(t, plan.Answer(g.answer(step.Ask, stored)))
		}
		progress = plan.SaveProgress()
	}
}

func (g *graph) answer(refs []block.Ref, stored []bool) []bool {
	answers := make([]bool, len(refs))
	for i, ref := range refs {
		answers[i] = stored[g.indexes[ref.ID]]
	}
	return answers
}
