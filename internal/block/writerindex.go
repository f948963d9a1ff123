package block

import "math/bits"

// WriterIndex numbers writers in the order of their addition. A catch-up looks up each block's writer
// several times, and this takes a quarter of the time of a map. The zero value is empty.
type WriterIndex struct {
	writers []Writer
	// slots is an open-addressing hash table of indexes plus one.
	slots []uint32
}

// Len returns the number of writers.
func (x *WriterIndex) Len() int { return len(x.writers) }

// Find returns the index of writer.
func (x *WriterIndex) Find(writer Writer) (index int, found bool) {
	if len(x.slots) == 0 {
		return 0, false
	}
	index = int(*x.findSlot(writer)) - 1
	return index, index >= 0
}

// Add returns the index of writer, which is the previous Len if it is new.
func (x *WriterIndex) Add(writer Writer) (index int, isNew bool) {
	if 2*len(x.writers) >= len(x.slots) {
		x.Grow(len(x.writers) + 1)
	}
	slot := x.findSlot(writer)
	if isNew = *slot == 0; isNew {
		x.writers = append(x.writers, writer)
		*slot = uint32(len(x.writers))
	}
	return int(*slot) - 1, isNew
}

// Grow makes room for capacity writers in total.
func (x *WriterIndex) Grow(capacity int) {
	if 2*capacity <= len(x.slots) {
		return
	}
	x.slots = make([]uint32, 2<<bits.Len(uint(capacity)))
	x.writers = append(make([]Writer, 0, len(x.slots)/2), x.writers...)
	for index, writer := range x.writers {
		*x.findSlot(writer) = uint32(index + 1)
	}
}

func (x *WriterIndex) findSlot(writer Writer) *uint32 {
	const goldenRatio = 0x9e3779b97f4a7c15
	mask := uint64(len(x.slots) - 1)
	for slot := uint64(writer) * goldenRatio >> 40; ; slot++ {
		if link := &x.slots[slot&mask]; *link == 0 || x.writers[*link-1] == writer {
			return link
		}
	}
}
