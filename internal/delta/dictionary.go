package delta

import (
	"bytes"
	"maps"
	"sync"
	"sync/atomic"
	"weak"
)

// model is all that a ColumnCoder has learned. Its parts refer to each other by index, so that it can be copied.
type model struct {
	modelTables
	columns                 [maxColumnCount]column
	shapes                  [maxShapeCount]shape
	columnCount, shapeCount int
	columnIndexes           map[Field]int
	shapeIndexes            map[shapeKey]int

	// origin is the dictionary's model that this one has started from. The large tables differ from it only in the changed lines.
	origin                                                weak.Pointer[model]
	changedCounters, changedFollowers, changedTextIndexes lineSet
}

// lineSet has a 1 for each changed one of the equal parts of a table.
type lineSet [1 << 12]byte

// changeElement returns the element of table for hash, which the caller may modify.
func changeElement[T any](table []T, changed *lineSet, hash uint32) *T {
	index := hash % uint32(len(table))
	changed[index/uint32(len(table)/len(changed))] = 1
	return &table[index]
}

func restoreLines[T any](table, original []T, changed *lineSet) {
	lineSize := len(table) / len(changed)
	for line := 0; ; line++ {
		distance := bytes.IndexByte(changed[line:], 1)
		if distance < 0 {
			return
		}
		line += distance
		copy(table[line*lineSize:][:lineSize], original[line*lineSize:])
	}
}

// resetTo makes m equal to original. A copy of all tables would take ten times as long as the edit of one write.
func (m *model) resetTo(original *model) {
	if m.origin.Value() == original {
		restoreLines(m.counters[:], original.counters[:], &m.changedCounters)
		restoreLines(m.followers[:], original.followers[:], &m.changedFollowers)
		restoreLines(m.textIndexes[:], original.textIndexes[:], &m.changedTextIndexes)
		m.lastNumbers, m.times, m.knownBytes = original.lastNumbers, original.times, original.knownBytes
	} else {
		m.modelTables, m.origin, m.columnIndexes, m.shapeIndexes = original.modelTables, weak.Make(original), nil, nil
	}
	m.changedCounters, m.changedFollowers, m.changedTextIndexes = lineSet{}, lineSet{}, lineSet{}
	// The maps only grow.
	if m.columnIndexes == nil || len(m.columnIndexes) != len(original.columnIndexes) {
		m.columnIndexes = maps.Clone(original.columnIndexes)
	}
	if m.shapeIndexes == nil || len(m.shapeIndexes) != len(original.shapeIndexes) {
		m.shapeIndexes = maps.Clone(original.shapeIndexes)
	}
	m.columnCount = copy(m.columns[:], original.columns[:original.columnCount])
	m.shapeCount = copy(m.shapes[:], original.shapes[:original.shapeCount])
}

// modelTables are indexed by hashes. A collision costs bits, and never correctness.
type modelTables struct {
	counters  [1 << 17]counter
	followers [1 << 16]follower
	// textIndexes has the indexes of texts in their columns. Only an encoder uses it.
	textIndexes [1 << 16][2]uint16
	lastNumbers [1 << 12]int64
	times       timeReferences
	// knownBytes is the size of the known texts and separators.
	knownBytes int
}

// residentModel survives garbage collections, which are frequent on a tablet. modelPool has the other unused models.
var (
	residentModel atomic.Pointer[model]
	modelPool     = sync.Pool{New: func() any { return new(model) }}
)

// Dictionary is the model that a ColumnCoder has learned from sample items, from which others can start.
// It takes 1.4 MB and the samples' texts. It is immutable, and safe for concurrent use. A nil Dictionary has learned nothing.
type Dictionary struct{ model *model }

// NewEncoder returns an encoder, which ends with Finish. It fails where a decoder with the same maxItemBytes would.
func (d *Dictionary) NewEncoder(maxItemBytes int) *ColumnCoder {
	m := residentModel.Swap(nil)
	if m == nil {
		m, _ = modelPool.Get().(*model)
	}
	if d == nil {
		m.modelTables, m.columnIndexes, m.shapeIndexes = modelTables{}, make(map[Field]int), make(map[shapeKey]int)
		m.columnCount, m.shapeCount, m.origin = 0, reservedShapeCount, weak.Pointer[model]{}
		for index := range reservedShapeCount {
			m.shapes[index].hash = uint32(index)
		}
	} else {
		m.resetTo(d.model)
	}
	return &ColumnCoder{arithmetic: arithmeticCoder{high: 1<<32 - 1}, model: m, remainingBytes: maxItemBytes, maxItemBytes: maxItemBytes}
}

// NewDecoder returns the decoder of an encoder's output. It fails once the items of a frame exceed maxItemBytes,
// which bounds its time, and together with maxKnownBytes its memory.
func (d *Dictionary) NewDecoder(data []byte, maxItemBytes int) *ColumnCoder {
	c := d.NewEncoder(maxItemBytes)
	c.StartFrame(data)
	return c
}

// Release lets another coder reuse the memory of c, which must not be used again.
func (c *ColumnCoder) Release() {
	clear(c.columns[:c.columnCount])
	clear(c.shapes[:c.shapeCount])
	if !residentModel.CompareAndSwap(nil, c.model) {
		modelPool.Put(c.model)
	}
	c.model = nil
}

// FinishTraining is Finish for a coder without a dictionary. An encoder and the decoder of its output return
// the same model, so that output is the wire form of the dictionary.
func (c *ColumnCoder) FinishTraining() (*Dictionary, []byte, error) {
	data, err := c.FinishFrame()
	for index := range c.columnCount {
		l := &c.columns[index]
		l.inherited, l.added, l.literals = l.added, textList{}, nil
		for textIndex := 0; c.IsDecoding() && textIndex < l.countTexts(); textIndex++ {
			c.indexText(l, l.getText(textIndex), textIndex)
		}
	}
	return &Dictionary{c.model}, data, err
}
