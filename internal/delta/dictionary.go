package delta

import (
	"sync"
	"sync/atomic"
)

// Dictionary is a trained model of 2 MiB. It is immutable, and safe for concurrent use.
type Dictionary struct {
	model      *model
	separators separatorTable
	pool       *modelPool
}

// modelPool holds working copies of models of one size. The first survives garbage collections, which are frequent on a tablet.
type modelPool struct {
	resident atomic.Pointer[model]
	others   sync.Pool
}

var trainedPool modelPool

var getUntrainedDictionary = sync.OnceValue(func() *Dictionary {
	return &Dictionary{model: newModel(untrainedBucketCount, untrainedRunCount), pool: new(modelPool)}
})

func (d *Dictionary) acquireModel() *model {
	m := d.pool.resident.Swap(nil)
	if m == nil {
		m, _ = d.pool.others.Get().(*model)
	}
	if m == nil {
		m = &model{
			buckets: make([]bucket, len(d.model.buckets)), runs: make([]run, len(d.model.runs)),
			changedBuckets: make([]uint32, 0, maxChangeCount), changedRuns: make([]uint32, 0, maxChangeCount),
		}
	}
	m.copyFrom(d.model)
	return m
}

func (d *Dictionary) releaseModel(m *model) {
	if !d.pool.resident.CompareAndSwap(nil, m) {
		d.pool.others.Put(m)
	}
}

// maxChangeCount is the length of a list of changes from which a copy of the whole table is as fast.
const maxChangeCount = 1 << 13

// copyFrom copies only what has changed, if m is already a copy of original.
func (m *model) copyFrom(original *model) {
	m.changedBuckets = restoreTable(m.buckets, original.buckets, m.changedBuckets, m.original == original)
	m.changedRuns = restoreTable(m.runs, original.runs, m.changedRuns, m.original == original)
	m.parameters, m.original = original.parameters, original
}

func restoreTable[T any](table, original []T, changed []uint32, isCopy bool) []uint32 {
	if !isCopy || len(changed) == cap(changed) {
		copy(table, original)
		return changed[:0]
	}
	for _, index := range changed {
		table[index] = original[index]
	}
	return changed[:0]
}

func recordChange(changed *[]uint32, index uint32) {
	if len(*changed) < cap(*changed) {
		*changed = append(*changed, index)
	}
}
