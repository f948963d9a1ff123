package valuemodel

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
)

// This file codes numbers with rANS. A number has a role and a context for each level. The coder tries the role's table for the
// context at each level in turn: a table either has the number's leading bits, or escapes to the next. After the last comes a fixed code.
const (
	levelCount      = 4
	contextMask     = 1<<24 - 1
	probabilityBits = 16
	// maxTableEntries leaves half of the probability range to be shared by count.
	maxTableEntries = 1 << (probabilityBits - 1)
	// The rANS state is in [minState, minState<<32), except while the record has no more bytes.
	minState    = 1 << 24
	maxBitCount = 24
	// A symbol is the leading bits of a number, followed by the count of its other bits in shiftBits.
	shiftBits    = 6
	shiftMask    = 1<<shiftBits - 1
	maxPrecision = 24
	escapeSymbol = math.MaxUint32
)

// contexts has one for each level. Unlike an array, a struct is passed in registers.
type contexts struct{ first, second, third, last uint32 }

// quantizeNumber returns the symbol that has up to precision leading bits of number.
func quantizeNumber(number uint64, precision uint8) uint32 {
	shift := max(bits.Len64(number)-int(precision), 0)
	return uint32(number>>shift)<<shiftBits | uint32(shift)
}

// tableEntry is a symbol whose probability interval ends at the next entry's start, modulo 1<<probabilityBits.
// The entries of a table are sorted by symbol, so the escape is last.
type tableEntry struct {
	start uint16
	// lookup belongs to the table: of its n entries, entry i has the index of the one at i/n of the probability range.
	lookup uint16
	symbol uint32
}

// tableSlot is 0, or has a table's context, entry count and first entry. A decoder mostly waits for memory, so it is small.
type tableSlot uint64

func (s tableSlot) getContext() uint32 { return uint32(s >> 40) }
func (s tableSlot) countEntries() int  { return int(uint16(s >> 24)) }
func (s tableSlot) getFirstEntry() int { return int(s & (1<<24 - 1)) }

// level is a hash table with open addressing, and 1<<(32-hashShift) slots.
type level struct {
	slots                       []tableSlot
	index, precision, hashShift uint8
}

// role has the levels with any table.
type role struct {
	levels     [levelCount]level
	levelCount uint8
	// likelyNumber is a shortcut: most numbers equal it if their first and last contexts are 0. likelySize is 0 if there is none.
	likelyStart, likelySize uint16
	likelyNumber            uint32
}

type tableSet struct {
	roles []role
	// entries ends with one that belongs to no table.
	entries []tableEntry
}

func (s *tableSet) getSize(index int) uint16 {
	return s.entries[index+1].start - s.entries[index].start
}

// maxProbeCount bounds a search, whatever the contexts are. The rare table that would need more is left out.
const maxProbeCount = 32

func (l *level) getSlot(context uint32, probe int) *tableSlot {
	return &l.slots[(int(context*0x9e3779b1>>(l.hashShift&31))+probe)&(len(l.slots)-1)]
}

// findTable returns 0 if context has none.
func (l *level) findTable(context uint32) tableSlot {
	context &= contextMask
	for probe := range maxProbeCount {
		if slot := *l.getSlot(context, probe); slot.getContext() == context || slot == 0 {
			return slot
		}
	}
	return 0
}

// addLevel reserves the slots of tableCount tables. Most searches fail, which is quick only while few slots are taken.
func (r *role) addLevel(index int, precision uint8, tableCount int) *level {
	slotBits := bits.Len(uint(3 * tableCount))
	r.levels[r.levelCount] = level{make([]tableSlot, 1<<slotBits), uint8(index), precision, uint8(32 - slotBits)}
	r.levelCount++
	return &r.levels[r.levelCount-1]
}

type symbolCount struct {
	symbol uint32
	count  uint64
}

// addTable takes from 2 to maxTableEntries symbols in ascending order, with counts from 1 to 1<<32.
func (s *tableSet) addTable(in *level, context uint32, symbols []symbolCount) {
	first, total, cumulative := len(s.entries)-1, uint64(0), uint64(0)
	for _, counted := range symbols {
		total += counted.count
	}
	s.entries = s.entries[:first]
	for index, counted := range symbols {
		start := cumulative*uint64(1<<probabilityBits-len(symbols))/total + uint64(index)
		s.entries, cumulative = append(s.entries, tableEntry{start: uint16(start), symbol: counted.symbol}), cumulative+counted.count
	}
	entries, index := s.entries[first:], 0
	for part := range entries {
		for index+1 < len(entries) && int(entries[index+1].start)*len(entries) <= part<<probabilityBits {
			index++
		}
		entries[part].lookup = uint16(index)
	}
	s.entries = append(s.entries, tableEntry{})
	for probe := range maxProbeCount {
		if slot := in.getSlot(context, probe); *slot == 0 {
			*slot = tableSlot(context)<<40 | tableSlot(len(entries))<<24 | tableSlot(first)
			return
		}
	}
}

// setLikelyNumber finds the shortcut of a role whose other contexts select no table.
func (s *tableSet) setLikelyNumber(owner *role) {
	for _, tried := range owner.levels[:owner.levelCount] {
		if tried.index != 0 && tried.index != levelCount-1 {
			return
		}
		if slot := tried.findTable(0); slot != 0 {
			for index := slot.getFirstEntry(); s.entries[index].symbol != escapeSymbol; index++ {
				if entry, size := s.entries[index], s.getSize(index); size > 3<<probabilityBits/4 && entry.symbol&shiftMask == 0 {
					owner.likelyStart, owner.likelySize, owner.likelyNumber = entry.start, size, entry.symbol>>shiftBits
				}
			}
			return
		}
	}
}

// findEntry returns the index of the entry of symbol, or of the escape.
func (s *tableSet) findEntry(slot tableSlot, symbol uint32) int {
	// This binary search has no unpredictable branch, unlike that of package slices.
	index := slot.getFirstEntry()
	for count := slot.countEntries(); count > 1; count -= count / 2 {
		index += count / 2 & -int(convertToBit(s.entries[index+count/2].symbol <= symbol))
	}
	if s.entries[index].symbol != symbol {
		return slot.getFirstEntry() + slot.countEntries() - 1
	}
	return index
}

// The fixed code has the bit length of a number, and then its other bits. A character has characterBits instead.
const (
	shortLengthBits, longLengthBits = 3, 6
	longLength                      = 1<<shortLengthBits - 1
	characterBits                   = 9
)

type interval struct {
	start    uint32
	size     uint16
	bitCount uint8
}

// numberEncoder collects intervals, since rANS encodes them in reverse. With a sampler, it only passes its numbers to that.
type numberEncoder struct {
	tables    *tableSet
	sampler   *eventSampler
	intervals []interval
	words     []uint32
}

// encodeNumber takes a number below 1<<63.
func (e *numberEncoder) encodeNumber(roleIndex uint32, related contexts, number uint64) {
	var byLevel [levelCount]uint32
	if byLevel[0], byLevel[1], byLevel[2], byLevel[3] = related.first, related.second, related.third, related.last; e.sampler != nil {
		e.sampler.addEvent(roleIndex, &byLevel, number)
		return
	}
	owner := &e.tables.roles[roleIndex]
	for index := range owner.levelCount {
		tried := &owner.levels[index]
		if slot := tried.findTable(byLevel[tried.index]); slot != 0 {
			entryIndex := e.tables.findEntry(slot, quantizeNumber(number, tried.precision))
			entry := e.tables.entries[entryIndex]
			e.intervals = append(e.intervals, interval{uint32(entry.start), e.tables.getSize(entryIndex), probabilityBits})
			if entry.symbol != escapeSymbol {
				e.encodeBits(number, int(entry.symbol&shiftMask))
				return
			}
		}
	}
	if roleIndex == roleCharacter {
		e.encodeBits(number, characterBits)
		return
	}
	length := bits.Len64(number)
	if e.encodeBits(uint64(min(length, longLength)), shortLengthBits); length >= longLength {
		e.encodeBits(uint64(length), longLengthBits)
	}
	e.encodeBits(number, length-1)
}

func (e *numberEncoder) encodeBits(number uint64, bitCount int) {
	for bitCount > 0 {
		count := min(bitCount, maxBitCount)
		bitCount -= count
		e.intervals = append(e.intervals, interval{uint32(number>>bitCount) & (1<<count - 1), 1, uint8(count)})
	}
}

// appendEncoded appends the state without leading zeros, and then words of 4 bytes. The decoder ends with finalState, from 1 to minState.
func (e *numberEncoder) appendEncoded(buffer []byte, finalState uint64) []byte {
	state, words := finalState, e.words[:0]
	for _, coded := range slices.Backward(e.intervals) {
		size := uint64(coded.size)
		if state >= size*(minState<<32>>coded.bitCount) {
			words, state = append(words, uint32(state)), state>>32
		}
		state = state/size<<coded.bitCount + state%size + uint64(coded.start)
	}
	for shift := (bits.Len64(state) - 1) &^ 7; shift >= 0; shift -= 8 {
		buffer = append(buffer, byte(state>>shift))
	}
	for _, word := range slices.Backward(words) {
		buffer = binary.BigEndian.AppendUint32(buffer, word)
	}
	e.words = words
	return buffer
}

// numberDecoder decodes any bytes to some numbers.
type numberDecoder struct {
	tables *tableSet
	state  uint64
	rest   []byte
}

func (d *numberDecoder) startDecoding(record []byte) {
	stateSize := min(len(record), 4+len(record)%4)
	d.state, d.rest = 0, record[stateSize:]
	for _, digit := range record[:stateSize] {
		d.state = d.state<<8 | uint64(digit)
	}
}

func (d *numberDecoder) hasEndedWith(finalState uint64) bool {
	return d.state == finalState && len(d.rest) == 0
}

func (d *numberDecoder) setState(state uint64) {
	if state < minState && len(d.rest) >= 4 {
		state, d.rest = state<<32|uint64(binary.BigEndian.Uint32(d.rest)), d.rest[4:]
	}
	d.state = state
}

func (d *numberDecoder) decodeNumber(roleIndex uint32, related contexts) uint64 {
	s := d.tables
	owner := &s.roles[roleIndex]
	if offset := uint16(d.state) - owner.likelyStart; offset < owner.likelySize && related.first|related.last == 0 {
		d.setState(uint64(owner.likelySize)*(d.state>>probabilityBits) + uint64(offset))
		return uint64(owner.likelyNumber)
	}
	var byLevel [levelCount]uint32
	byLevel[0], byLevel[1], byLevel[2], byLevel[3] = related.first, related.second, related.third, related.last
	for index := range owner.levelCount {
		tried := &owner.levels[index%levelCount]
		slot := tried.findTable(byLevel[tried.index%levelCount])
		if slot == 0 {
			continue
		}
		position, entryIndex := uint16(d.state), slot.getFirstEntry()
		entryIndex += int(s.entries[entryIndex+int(position)*slot.countEntries()>>probabilityBits].lookup)
		for position-s.entries[entryIndex].start >= s.getSize(entryIndex) {
			entryIndex++
		}
		entry := s.entries[entryIndex]
		d.setState(uint64(s.getSize(entryIndex))*(d.state>>probabilityBits) + uint64(position-entry.start))
		if shift := entry.symbol & shiftMask; shift == 0 {
			return uint64(entry.symbol >> shiftBits)
		} else if entry.symbol != escapeSymbol {
			return d.decodeBits(uint64(entry.symbol>>shiftBits), int(shift))
		}
	}
	if roleIndex == roleCharacter {
		return d.decodeBits(0, characterBits)
	}
	length := d.decodeBits(0, shortLengthBits)
	if length == longLength {
		length = d.decodeBits(0, longLengthBits)
	}
	return d.decodeBits(min(length, 1), int(length)-1)
}

// decodeBits appends bitCount bits to number.
func (d *numberDecoder) decodeBits(number uint64, bitCount int) uint64 {
	for bitCount > 0 {
		count := uint(min(bitCount, maxBitCount)) & 31
		number, bitCount = number<<count|d.state&(1<<count-1), bitCount-int(count)
		d.setState(d.state >> count)
	}
	return number
}
