package layerfile

import (
	"cmp"
	"encoding/binary"
	"slices"

	"github.com/norvane/dagkv/internal/codec"
)

const (
	maxCodeBits = 24
	// symbolCount is the size of the largest alphabet, that of the flags.
	symbolCount = 1 << flagBits
)

// code is a canonical Huffman code. A sole symbol takes no bit.
type code struct {
	// symbols are in the order of their codewords, and countByLength says how many have each length.
	symbols       []uint16
	countByLength [maxCodeBits + 1]uint16
}

// buildCode returns the optimal code for the frequency of each symbol, within maxCodeBits.
func buildCode(frequencies []uint64) (c code) {
	for symbol, frequency := range frequencies {
		if frequency > 0 {
			c.symbols = append(c.symbols, uint16(symbol))
		}
	}
	if len(c.symbols) == 0 {
		return c
	}
	slices.SortStableFunc(c.symbols, func(a, b uint16) int { return cmp.Compare(frequencies[a], frequencies[b]) })
	var depths []int
	for shift := 0; shift == 0 || slices.Max(depths) > maxCodeBits; shift++ {
		weights := make([]uint64, len(c.symbols))
		for i, symbol := range c.symbols {
			weights[i] = max(1, frequencies[symbol]>>shift)
		}
		depths = computeDepths(weights)
	}
	lengths := make([]int, len(frequencies))
	for i, symbol := range c.symbols {
		lengths[symbol] = depths[i]
		c.countByLength[depths[i]]++
	}
	slices.SortFunc(c.symbols, func(a, b uint16) int { return cmp.Or(cmp.Compare(lengths[a], lengths[b]), cmp.Compare(a, b)) })
	return c
}

// computeDepths returns the depth of each leaf in the Huffman tree of the ascending weights.
func computeDepths(weights []uint64) []int {
	leafCount := len(weights)
	parents := make([]int, 2*leafCount-1)
	for leaf, inner := 0, leafCount; len(weights) < len(parents); {
		var sum uint64
		for range 2 {
			next := &inner
			if leaf < leafCount && (inner == len(weights) || weights[leaf] <= weights[inner]) {
				next = &leaf
			}
			sum, parents[*next] = sum+weights[*next], len(weights)
			*next++
		}
		weights = append(weights, sum)
	}
	depths := make([]int, len(parents))
	for node := len(parents) - 2; node >= 0; node-- {
		depths[node] = depths[parents[node]] + 1
	}
	return depths[:leafCount]
}

// append appends, for each length in use, that length, its number of symbols and their differences.
func (c *code) append(buffer []byte) []byte {
	buffer = codec.AppendUints(buffer, uint64(len(c.symbols)))
	rest := c.symbols
	for length, count := range c.countByLength {
		if count == 0 {
			continue
		}
		buffer = codec.AppendUints(buffer, uint64(length), uint64(count))
		var previous uint16
		for _, symbol := range rest[:count] {
			buffer, previous = codec.AppendUints(buffer, uint64(symbol-previous)), symbol
		}
		rest = rest[count:]
	}
	return buffer
}

// readCode reverses code.append. It accepts an incomplete or oversubscribed code, which decodes to errors or to arbitrary symbols.
func readCode(reader *codec.Reader) (c code) {
	for remainingCount, previousLength := reader.Count(symbolCount), -1; remainingCount > 0 && reader.Err() == nil; {
		length, count := reader.Count(maxCodeBits), reader.Count(remainingCount)
		if length <= previousLength {
			reader.Failf("code length %d follows %d", length, previousLength)
			break
		}
		c.countByLength[length], remainingCount, previousLength = uint16(count), remainingCount-count, length
		symbol := 0
		for range count {
			symbol += reader.Count(symbolCount - 1 - symbol)
			c.symbols = append(c.symbols, uint16(symbol))
		}
	}
	return c
}

type codeword struct {
	bits   uint32
	length uint8
}

// listCodewords returns the codeword of each symbol.
func (c *code) listCodewords() []codeword {
	codewords, rest := make([]codeword, symbolCount), c.symbols
	var next uint32
	for length, count := range c.countByLength {
		for _, symbol := range rest[:count] {
			codewords[symbol] = codeword{next, uint8(length)}
			next++
		}
		rest, next = rest[count:], next<<1
	}
	return codewords
}

// bitWriter appends bits, the most significant first.
type bitWriter struct {
	data         []byte
	pending      uint64
	pendingCount int
}

// writeBits writes the low count bits of value, which has no others.
func (w *bitWriter) writeBits(value uint64, count int) {
	if count > 32 {
		w.writeBits(value>>32, count-32)
		value, count = value&(1<<32-1), 32
	}
	w.pending, w.pendingCount = w.pending<<count|value, w.pendingCount+count
	for w.pendingCount >= 8 {
		w.pendingCount -= 8
		w.data = append(w.data, byte(w.pending>>w.pendingCount))
	}
}

// finish pads the last byte, and returns the bytes. They are valid until the next write.
func (w *bitWriter) finish() []byte {
	w.writeBits(0, -w.pendingCount&7)
	data := w.data
	w.data = w.data[:0]
	return data
}

// lookupBits is the length of the longest codeword that one lookup decodes.
const lookupBits = 8

// decodingTable is a code with the result of findSymbol for each prefix of lookupBits.
type decodingTable struct {
	code
	matches [1 << lookupBits]symbolMatch
}

// symbolMatch is a symbol with the length of its codeword. Its zero value is no match.
type symbolMatch struct {
	symbol  uint16
	length  uint8
	isFound bool
}

func (t *decodingTable) setCode(c code) {
	t.code = c
	for prefix := range t.matches {
		t.matches[prefix] = c.findSymbol(uint64(prefix)<<(64-lookupBits), lookupBits)
	}
}

// findSymbol decodes a codeword of up to maxLength bits from the top of window.
func (c *code) findSymbol(window uint64, maxLength int) symbolMatch {
	var first, index uint64
	for length := range maxLength + 1 {
		count := uint64(c.countByLength[length])
		if rank := window>>(64-length) - first; rank < count {
			return symbolMatch{c.symbols[index+rank], uint8(length), true}
		}
		first, index = (first+count)<<1, index+count
	}
	return symbolMatch{}
}

// windowBits is the least number of bits that bitReader.peekBits returns.
const windowBits = 64 - 7

// bitReader reverses bitWriter. It reads zeros past the end, which peekBits or finishBits then reports by isInvalid.
type bitReader struct {
	data []byte
	// position counts bits.
	position  int
	isInvalid bool
}

// peekBits returns the next bits, the first one on top.
func (r *bitReader) peekBits() uint64 {
	if offset := r.position >> 3; offset+8 <= len(r.data) {
		return binary.BigEndian.Uint64(r.data[offset:]) << (r.position & 7)
	}
	return r.peekLastBits()
}

func (r *bitReader) peekLastBits() uint64 {
	var padded [8]byte
	copy(padded[:], r.data[min(r.position>>3, len(r.data)):])
	r.isInvalid = r.isInvalid || r.position > 8*len(r.data)
	return binary.BigEndian.Uint64(padded[:]) << (r.position & 7)
}

func (r *bitReader) readBits(count int) (value uint64) {
	if count > windowBits {
		value, count = r.readBits(count-32)<<32, 32
	}
	value |= r.peekBits() >> (64 - count)
	r.position += count
	return value
}

// finishBits returns the bytes after the one that has the last bit read.
func (r *bitReader) finishBits() []byte {
	r.isInvalid = r.isInvalid || r.position > 8*len(r.data)
	return r.data[min((r.position+7)>>3, len(r.data)):]
}
