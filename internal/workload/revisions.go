package workload

import (
	"math/rand/v2"
	"sync"
)

// revisionSource draws any revision of any order. Its catalog takes long to build, so a process has one.
type revisionSource struct {
	mutex  sync.Mutex
	source *rand.PCG
	*orderGenerator
}

var getRevisionSource = sync.OnceValue(func() *revisionSource {
	source := rand.NewPCG(0, 5)
	return &revisionSource{source: source, orderGenerator: newOrderGenerator(rand.New(source))}
})

// generateRevision depends on its arguments alone. After its last step an order starts again.
func generateRevision(keyIndex, revision int) []byte {
	s := getRevisionSource()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.source.Seed(uint64(keyIndex), 6)
	clear(s.text.successors)
	s.pending, s.orderCount, s.lastCreation = s.pending[:0], keyIndex, StartUnixMilliseconds-historyMilliseconds
	o := s.queueOrder(historyMilliseconds / 16)
	if o.steps[len(o.steps)-1] == "delete" {
		o.steps = o.steps[:len(o.steps)-1]
	}
	for range 1 + revision%len(o.steps) {
		s.advanceOrder()
	}
	return o.formatValue()
}

// EditOrders gives g the values of Orders, for a load that chooses its own keys and deletes none. The first value
// of each key is then its revision firstRevision, which is equal in all generators, and each later one edits a few fields.
func (g *Generator) EditOrders(firstRevision int) {
	g.firstRevision, g.revisionCounts = firstRevision, make(map[int]int)
}

func (g *Generator) generateNextRevision(keyIndex int) []byte {
	revision := g.firstRevision + g.revisionCounts[keyIndex]
	g.revisionCounts[keyIndex]++
	return generateRevision(keyIndex, revision)
}
