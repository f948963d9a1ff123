package workload

import (
	"cmp"
	"container/heap"
	"iter"
	"math/rand/v2"
	"slices"
)

// PeakOrderCount is the initial order count of GenerateOrders at which the fleet makes 250 writes a second.
const PeakOrderCount = 400_000

const (
	// historyMilliseconds is the time in which the initial orders were created.
	historyMilliseconds = 4 * 3_600_000
	// The interval between two steps of an order is log-normal.
	medianStepInterval, stepIntervalSigma, minStepInterval = 360_000, 1.1, 20_000
	maxClockOffset                                         = 500
	// maxCommitDelay is the most milliseconds from the time in a value to that of its block.
	maxCommitDelay = 16
	// cancelProbability is per order, and concurrentProbability per edit.
	cancelProbability, concurrentProbability = 0.03, 0.01
)

type orderGenerator struct {
	random       *rand.Rand
	catalog      *catalog
	text         *textModel
	clockOffsets []int64
	pending      orderQueue
	// orderCount have been queued, the last for lastCreation.
	orderCount   int
	lastCreation float64
}

func newOrderGenerator(random *rand.Rand) *orderGenerator {
	g := &orderGenerator{random: random, catalog: newCatalog(random), text: newTextModel(random), lastCreation: StartUnixMilliseconds - historyMilliseconds}
	g.clockOffsets = generateItems(technicianCount, func() int64 { return random.Int64N(2*maxClockOffset) - maxClockOffset })
	return g
}

// GenerateOrders yields the Orders workload: work orders of about 1.2 kB, which 4,000 authors write 6 to 12 times, a few
// fields at a time. It first creates about initialCount orders in the state that they have after four hours. The later
// writes have the rate that this implies, with 1% concurrent edits and a few deletes.
func GenerateOrders(seed uint64, writeCount, initialCount int) iter.Seq[Write] {
	return func(yield func(Write) bool) {
		random := rand.New(rand.NewPCG(seed, 3))
		g := newOrderGenerator(random)
		creationInterval := historyMilliseconds / float64(initialCount)
		initial := []*order{g.queueOrder(0)}
		for g.pending[0].nextTime < StartUnixMilliseconds {
			if g.pending[0].status == "" {
				initial = append(initial, g.queueOrder(creationInterval))
			}
			g.advanceOrder()
		}
		initial = slices.DeleteFunc(initial, func(o *order) bool { return o.status == "" })
		slices.SortStableFunc(initial, func(a, b *order) int { return cmp.Compare(a.lastTime, b.lastTime) })
		for index, o := range initial {
			if writeCount--; writeCount < 0 || !yield(g.makeWrite(o, false)) {
				return
			}
			initial[index] = nil
		}
		for ; writeCount > 0; writeCount-- {
			isNew := g.pending[0].status == ""
			if isNew {
				g.queueOrder(creationInterval)
			}
			if !yield(g.generateStep(isNew)) {
				return
			}
		}
	}
}

func (g *orderGenerator) queueOrder(meanInterval float64) *order {
	g.lastCreation += g.random.ExpFloat64() * meanInterval
	o := &order{keyIndex: g.orderCount, depot: selectDepot(g.orderCount), nextTime: int64(g.lastCreation)}
	o.dispatcher = o.depot + depotCount*g.random.IntN(dispatchersPerDepot)
	work := generateItems(g.random.IntN(7), func() string { return workSteps.draw(g.random) })
	o.steps = slices.Concat([]string{"create", "assign", "en_route", "on_site"}, work, []string{"complete", "close"})
	if g.lastCreation >= StartUnixMilliseconds && g.random.Float64() < cancelProbability {
		o.steps = append(o.steps[:1+g.random.IntN(3)], "delete")
	}
	g.orderCount++
	heap.Push(&g.pending, o)
	return o
}

// advanceOrder applies the earliest step.
func (g *orderGenerator) advanceOrder() {
	o := g.pending[0]
	g.applyStep(o, o.steps[0])
	o.steps = o.steps[1:]
	o.nextTime += int64(min(minStepInterval+drawLogNormal(g.random, medianStepInterval, stepIntervalSigma), historyMilliseconds))
	if len(o.steps) > 0 {
		heap.Fix(&g.pending, 0)
	} else {
		heap.Pop(&g.pending)
	}
}

func (g *orderGenerator) generateStep(isNew bool) Write {
	o := g.pending[0]
	step := o.steps[0]
	if step == "comment" {
		// The dispatcher edits the revision before the technician's last one. The order's next step discards that edit.
		stale := o.staleRevision
		stale.nextTime, o.steps, o.staleRevision = o.nextTime, o.steps[1:], nil
		o.nextTime += int64(minStepInterval + drawLogNormal(g.random, medianStepInterval, stepIntervalSigma))
		heap.Fix(&g.pending, 0)
		g.applyStep(stale, step)
		write := g.makeWrite(stale, true)
		write.IsConcurrent = true
		return write
	}
	if !isNew && len(o.steps) > 1 && g.random.Float64() < concurrentProbability {
		o.staleRevision, o.steps = new(*o), slices.Concat([]string{step, "comment"}, o.steps[1:])
	}
	g.advanceOrder()
	write := g.makeWrite(o, !isNew)
	if step == "delete" {
		write.Value, write.IsDelete = nil, true
	}
	return write
}

func (g *orderGenerator) makeWrite(o *order, isOverwrite bool) Write {
	return Write{
		KeyIndex: o.keyIndex, Key: FormatKey(o.keyIndex), Value: o.formatValue(), Overwrite: isOverwrite,
		AuthorIndex: o.author, UnixMilliseconds: o.lastTime + g.random.Int64N(maxCommitDelay),
	}
}

// orderQueue is a heap by nextTime.
type orderQueue []*order

func (q *orderQueue) Len() int           { return len(*q) }
func (q *orderQueue) Less(i, j int) bool { return (*q)[i].nextTime < (*q)[j].nextTime }
func (q *orderQueue) Swap(i, j int)      { (*q)[i], (*q)[j] = (*q)[j], (*q)[i] }
func (q *orderQueue) Push(item any)      { *q = append(*q, item.(*order)) } //nolint:forcetypeassert // Only orders are pushed.

func (q *orderQueue) Pop() any {
	*q = (*q)[:len(*q)-1]
	return nil
}
