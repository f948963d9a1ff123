package delta

import "slices"

// The model predicts a byte by logistic mixing of two kinds of contexts. A short context has a counter for each
// bit. A long one occurs too seldom for that, and has only a run: its last byte, and how often that has repeated.
const (
	shortContextCount = 3
	longContextCount  = 4
	inputCount        = shortContextCount + longContextCount

	// A trained model has 1 MiB of buckets and 1 MiB of runs. An untrained one sees a single pack.
	trainedBucketCount, trainedRunCount     = 1 << 15, 1 << 18
	untrainedBucketCount, untrainedRunCount = 1 << 12, 1 << 14

	maxRunLength = 15
	// From minTrustedRunLength on, one decision says whether the byte repeats, which saves the others.
	minTrustedRunLength = 3
	// weightSetCount is the number of sets of mixer weights that fields are hashed to.
	weightSetCount = 64
	initialWeight  = 1 << 14
	maxWeight      = 1 << 19
)

// contexts are the hashes that predict one byte.
type contexts struct {
	field    uint32
	alphabet *alphabet
	short    [shortContextCount]uint32
	long     [longContextCount]uint32
}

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

// A bucket has a check of its context, and then the counters of the binary tree of one nibble.
type bucket [16]counter

type run struct {
	check        uint16
	last, length uint8
}

// parameters is the part of a model that is not hashed.
type parameters struct {
	// weights is indexed by field, and by the stage: a trusted run, a bit that some run predicts, or another bit.
	weights [weightSetCount][3][inputCount]int32
	// runCounters is indexed by context, by length, and by what the run says; see codeRepetition and codeBits.
	runCounters [longContextCount][maxRunLength + 1][8]counter
	// repeatCounters has the probabilities, in 16 bits, that runs of maxRunLength end.
	repeatCounters [1024]uint16
}

type model struct {
	parameters
	buckets []bucket
	runs    []run
	// A working copy differs from original in changedBuckets and changedRuns, or anywhere if they are full.
	original                    *model
	changedBuckets, changedRuns []uint32
}

func newModel(bucketCount, runCount int) *model {
	m := &model{buckets: make([]bucket, bucketCount), runs: make([]run, runCount)}
	for set := range m.weights {
		for stage := range m.weights[set] {
			m.weights[set][stage] = [inputCount]int32(slices.Repeat([]int32{initialWeight}, inputCount))
		}
	}
	for index := range m.repeatCounters {
		m.repeatCounters[index] = 1 << 10
	}
	return m
}

func combineHash(hash, value uint32) uint32 {
	hash = (hash ^ value*0x2c1b3c6d + 0x7f4a7c15) * 0x9e3779b1
	return hash ^ hash>>15
}

// findBucket returns the bucket of a context. Of its two candidates, it replaces the one with fewer updates.
func (m *model) findBucket(hash uint32) *bucket {
	index, check := hash&uint32(len(m.buckets)-1), counter(hash>>16)
	first, second := &m.buckets[index], &m.buckets[index^1]
	if first[0] != check && (second[0] == check || second[1]&15 < first[1]&15) {
		index, first = index^1, second
	}
	recordChange(&m.changedBuckets, index)
	if first[0] != check {
		*first = bucket{check}
	}
	return first
}

func (m *model) findRun(hash uint32) *run {
	index, check := hash&uint32(len(m.runs)-1), uint16(hash*0x85ebca6b>>16)
	recordChange(&m.changedRuns, index)
	found := &m.runs[index]
	if found.check != check {
		*found = run{check: check}
	}
	return found
}

// codeByte encodes and returns value, or returns the decoded byte.
func (m *model) codeByte(coder *arithmeticCoder, c *contexts, value byte) byte {
	if primary := m.findRun(c.long[0]); primary.length == maxRunLength {
		// Most bytes end here, at the cost of one lookup.
		repeats := &m.repeatCounters[c.long[0]%uint32(len(m.repeatCounters))]
		bit := coder.codeBit(toBit(value == primary.last), uint32(probabilityOne-1-*repeats>>4))
		if *repeats -= *repeats >> 5; bit == 1 {
			return primary.last
		}
		*repeats += 1 << 10
	}
	var runs [longContextCount]*run
	var longest run
	for i, hash := range &c.long {
		if runs[i] = m.findRun(hash); runs[i].length > longest.length {
			longest = *runs[i]
		}
	}
	isTrusted := longest.length >= minTrustedRunLength
	if isTrusted && m.codeRepetition(coder, c, &runs, longest.last, value == longest.last) {
		value = longest.last
	} else {
		value = m.codeBits(coder, c, &runs, isTrusted, longest.last, value)
	}
	for _, r := range &runs {
		if r.last == value {
			r.length = min(r.length+1, maxRunLength)
		} else {
			r.last, r.length = value, 1
		}
	}
	return value
}

// codeRepetition codes whether the byte is expected.
func (m *model) codeRepetition(coder *arithmeticCoder, c *contexts, runs *[longContextCount]*run, expected byte, isExpected bool) bool {
	var inputs [inputCount]*counter
	for i, hash := range &c.short {
		inputs[i] = &m.findBucket(combineHash(hash, 1<<16|uint32(expected)))[1]
	}
	for i, r := range runs {
		inputs[shortContextCount+i] = &m.runCounters[i][r.length][toBit(r.last == expected)]
	}
	return mixBit(coder, &m.weights[c.field%weightSetCount][0], &inputs, toBit(isExpected)) == 1
}

// codeBits codes a byte bit by bit. If hasExcluded is set, the byte is known to differ from excluded.
func (m *model) codeBits(coder *arithmeticCoder, c *contexts, runs *[longContextCount]*run, hasExcluded bool, excluded, value byte) byte {
	var inputs [inputCount]*counter
	var buckets [shortContextCount]*bucket
	// predictions has the code of each run's byte, or 0.
	var predictions [longContextCount]uint32
	for i, r := range runs {
		if r.length > 0 && (!hasExcluded || r.last != excluded) {
			predictions[i] = uint32(c.alphabet.codes[r.last])
		}
	}
	weights := &m.weights[c.field%weightSetCount]
	code, prefix, node := uint32(c.alphabet.codes[value]), uint32(1), uint32(1)
	shift := maxCodeBits - 1
	for ; shift >= 0; shift-- {
		if shift&3 == 3 {
			if isCompleteCode(prefix) {
				break
			}
			for i, hash := range &c.short {
				buckets[i] = m.findBucket(combineHash(hash, prefix))
			}
			node = 1
		}
		for i, b := range &buckets {
			inputs[i] = &b[node&15]
		}
		stage := 2
		for i, prediction := range &predictions {
			inputs[shortContextCount+i] = &m.runCounters[i][0][2]
			if prediction >>= shift; prediction>>1 == prefix {
				inputs[shortContextCount+i], stage = &m.runCounters[i][runs[i].length&maxRunLength][4+uint32(shift>>3&1)<<1+prediction&1], 1
			}
		}
		bit := mixBit(coder, &weights[stage], &inputs, code>>shift&1)
		prefix, node = prefix<<1|bit, node<<1|bit
	}
	return c.alphabet.values[prefix<<(shift+1)&(1<<maxCodeBits-1)]
}

// mixBit codes one decision with the weighted sum of the logits of inputs, and trains both.
func mixBit(coder *arithmeticCoder, weights *[inputCount]int32, inputs *[inputCount]*counter, bit uint32) uint32 {
	// A prediction with less error than this teaches almost nothing.
	const minTrainingError = 12
	var logits [inputCount]int32
	var sum int64
	for i, input := range inputs {
		logits[i] = int32(logitTable[input.getProbability()&(probabilityOne-1)])
		sum += int64(logits[i]) * int64(weights[i])
	}
	probability := int32(logisticTable[min(max(sum>>16, -maxLogit), maxLogit)+maxLogit])
	bit = coder.codeBit(bit, uint32(probability))
	target := int32(bit) * (probabilityOne - 1)
	if difference := target - probability; difference > minTrainingError || difference < -minTrainingError {
		for i, input := range inputs {
			weights[i] = min(max(weights[i]+(logits[i]*difference+1<<10)>>11, -maxWeight), maxWeight)
			input.update(target)
		}
	}
	return bit
}

func toBit(isSet bool) uint32 {
	if isSet {
		return 1
	}
	return 0
}
