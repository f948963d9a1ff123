package delta

// Probabilities are those of a 1, in probabilityBits bits.
const (
	probabilityBits = 12
	probabilityOne  = 1 << probabilityBits
	// maxPaddingBytes is how far a decoder reads past the end of valid input.
	maxPaddingBytes = 3
)

// arithmeticCoder is a carryless binary range coder, for either direction.
type arithmeticCoder struct {
	isDecoding bool
	low, high  uint32
	// data is the output so far, or the input. A decoder has the 4 bytes before offset in window.
	data   []byte
	offset int
	window uint32
}

func (a *arithmeticCoder) startDecoding(data []byte) {
	a.isDecoding, a.data = true, data
	for range 4 {
		a.readByte()
	}
}

func (a *arithmeticCoder) readByte() {
	a.window <<= 8
	if a.offset < len(a.data) {
		a.window |= uint32(a.data[a.offset])
	}
	a.offset++
}

// codeDecision encodes and returns bit, or returns the decoded one. The counter of context predicts it, and learns from it.
func (c *ColumnCoder) codeDecision(context, bit uint32) uint32 {
	// A counter that has reached 0 would leave a 1 no range.
	const minProbability = 4
	a, state := &c.arithmetic, changeElement(c.counters[:], &c.changedCounters, context)
	probability := min(max(state.getProbability(), minProbability), probabilityOne-minProbability)
	middle := a.low + uint32(uint64(a.high-a.low)*uint64(probability)>>probabilityBits)
	if a.isDecoding {
		bit = uint32((uint64(a.window)-uint64(middle)-1)>>63) & 1
	}
	mask := -bit
	a.high, a.low = middle&mask|a.high&^mask, a.low&mask|(middle+1)&^mask
	state.update(int32(mask & (probabilityOne - 1)))
	if (a.low^a.high)>>24 == 0 {
		a.shiftBytes()
	}
	return bit
}

// shiftBytes writes or reads the leading bytes that low and high have in common.
func (a *arithmeticCoder) shiftBytes() {
	for a.low>>24 == a.high>>24 {
		if a.isDecoding {
			a.readByte()
		} else {
			a.data = append(a.data, byte(a.low>>24))
		}
		a.low, a.high = a.low<<8, a.high<<8|0xff
	}
}

// finishEncoding adds the one byte that, padded with zeros, is between low and high.
func (a *arithmeticCoder) finishEncoding() []byte { return append(a.data, byte(a.low>>24)+1) }

// A counter has a probability in its high 12 bits, offset so that zero is one half, and a count of updates in the rest.
type counter uint16

// updateRates is 1/(count + 1.5), and at the highest count the rate of a slowly changing source.
var updateRates = [16]int32{43690, 26214, 18724, 14563, 11915, 10082, 8738, 7710, 6898, 6241, 5698, 5242, 4681, 3971, 3196, 1800}

func (c counter) getProbability() int32 { return int32(c>>4) ^ probabilityOne/2 }

// update takes target, which is 0 or probabilityOne - 1.
func (c *counter) update(target int32) {
	count, probability := *c&15, c.getProbability()
	probability += ((target-probability)*updateRates[count] + 1<<15) >> 16
	*c = counter(probability^probabilityOne/2)<<4 | min(count+1, 15)
}

func combineHash(hash, value uint32) uint32 {
	hash = (hash ^ value*0x2c1b3c6d + 0x7f4a7c15) * 0x9e3779b1
	return hash ^ hash>>15
}

func toBit(isSet bool) uint32 {
	if isSet {
		return 1
	}
	return 0
}
