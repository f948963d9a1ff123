package delta

// Probabilities are those of a 1, in probabilityBits bits.
const (
	probabilityBits = 12
	probabilityOne  = 1 << probabilityBits
	// maxLogit bounds ln(p / (1 - p)) in units of 1/256.
	maxLogit = 2047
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

// codeBit encodes and returns bit, or returns the decoded one. probability is in (0, probabilityOne).
func (a *arithmeticCoder) codeBit(bit, probability uint32) uint32 {
	middle := a.low + uint32(uint64(a.high-a.low)*uint64(probability)>>probabilityBits)
	if a.isDecoding {
		bit = uint32((uint64(a.window)-uint64(middle)-1)>>63) & 1
	}
	mask := -bit
	a.high, a.low = middle&mask|a.high&^mask, a.low&mask|(middle+1)&^mask
	for a.low>>24 == a.high>>24 {
		if a.isDecoding {
			a.readByte()
		} else {
			a.data = append(a.data, byte(a.low>>24))
		}
		a.low, a.high = a.low<<8, a.high<<8|0xff
	}
	return bit
}

// finishEncoding adds the one byte that, padded with zeros, is between low and high.
func (a *arithmeticCoder) finishEncoding() []byte { return append(a.data, byte(a.low>>24)+1) }

// logisticTable maps a logit plus maxLogit to a probability, and logitTable is its inverse.
var logisticTable, logitTable = func() (logistic [2*maxLogit + 2]uint16, logits [probabilityOne]int16) {
	// decay is e^(-1/256) in 32 fractional bits. Floating point could differ between platforms.
	const decay = 4278222805
	odds := uint64(1 << 32)
	for logit := range maxLogit + 1 {
		probability := min((probabilityOne<<32+(1<<32+odds)/2)/(1<<32+odds), probabilityOne-1)
		logistic[maxLogit+logit], logistic[maxLogit-logit] = uint16(probability), uint16(probabilityOne-probability)
		odds = odds * decay >> 32
	}
	index := 0
	for probability := range logits {
		for index < 2*maxLogit && int(logistic[index]) < probability {
			index++
		}
		logits[probability] = int16(index - maxLogit)
	}
	logits[probabilityOne/2] = 0
	return logistic, logits
}()
