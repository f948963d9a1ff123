package state

import (
	"runtime"
	"slices"
)

// An element is a 40-bit sort key over a 24-bit index, which sorts as a plain integer.
const (
	elementKeyBytes  = 5
	elementIndexBits = 24
	elementIndexMask = 1<<elementIndexBits - 1
	// minRadixSortCount is where the radix sort overtakes the comparison sort.
	minRadixSortCount = 96
	// minYieldCount is the length from which a sort lets readers run between its passes. Go preempts only after 10 ms.
	minYieldCount = 16 << 10
	// sortYieldInterval is the number of keys, in smaller sorts, after which it does so too.
	sortYieldInterval = 2 << 10
)

// sortElements sorts elements whose indexes ascend. scratch is at least as long.
func sortElements(elements, scratch []uint64) {
	if len(elements) < minRadixSortCount {
		slices.Sort(elements)
		return
	}
	var varyingBits uint64
	for _, element := range elements {
		varyingBits |= element ^ elements[0]
	}
	source, target := elements, scratch[:len(elements)]
	for shift := elementIndexBits; shift < 64; shift += 8 {
		if byte(varyingBits>>shift) == 0 {
			continue
		}
		if len(elements) >= minYieldCount {
			runtime.Gosched()
		}
		var offsets [256]uint32
		for _, element := range source {
			offsets[byte(element>>shift)]++
		}
		var total uint32
		for digit, count := range &offsets {
			offsets[digit], total = total, total+count
		}
		for _, element := range source {
			target[offsets[byte(element>>shift)]] = element
			offsets[byte(element>>shift)]++
		}
		source, target = target, source
	}
	copy(elements, source)
}

// sortByKey returns the indexes from first up to end in the order of their UTF-8 keys. It is stable.
func sortByKey(first, end int, getKey func(index uint32) []byte) []uint32 {
	elements := make([]uint64, 2*(end-first))
	elements, scratch := elements[:end-first], elements[end-first:]
	for i := range elements {
		elements[i] = uint64(first + i)
	}
	sortSuffixes(elements, scratch, 0, getKey)
	order := make([]uint32, len(elements))
	for i, element := range elements {
		order[i] = uint32(element & elementIndexMask)
	}
	return order
}

func yieldAtInterval(index int) {
	if index%minYieldCount == minYieldCount-1 {
		runtime.Gosched()
	}
}

// sortSuffixes sorts elements whose keys share their first depth bytes.
func sortSuffixes(elements, scratch []uint64, depth int, getKey func(index uint32) []byte) {
	if len(elements) < 2 {
		return
	}
	common := getKey(uint32(elements[0] & elementIndexMask))[depth:]
	for i := 1; i < len(elements) && len(common) > 0; i++ {
		yieldAtInterval(i)
		for suffix := getKey(uint32(elements[i] & elementIndexMask))[depth:]; len(suffix) < len(common) || string(suffix[:len(common)]) != string(common); {
			common = common[:len(common)-1]
		}
	}
	depth += len(common)
	for i, element := range elements {
		yieldAtInterval(i)
		// As in keyspace.AppendKeyPrefix, adding one leaves 0 for the end of a key.
		suffix, element := getKey(uint32(element & elementIndexMask))[depth:], element&elementIndexMask
		for j, character := range suffix[:min(len(suffix), elementKeyBytes)] {
			element |= uint64(character+1) << (56 - 8*j)
		}
		elements[i] = element
	}
	sortElements(elements, scratch)
	for len(elements) > 0 {
		sortKey, count := elements[0]>>elementIndexBits, 1
		for count < len(elements) && elements[count]>>elementIndexBits == sortKey {
			count++
		}
		if byte(sortKey) != 0 {
			sortSuffixes(elements[:count], scratch, depth+elementKeyBytes, getKey)
		}
		if len(elements)/sortYieldInterval != (len(elements)-count)/sortYieldInterval {
			runtime.Gosched()
		}
		elements = elements[count:]
	}
}
