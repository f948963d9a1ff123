package valuemodel

import (
	"cmp"
	"iter"
	"math"
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"
)

const (
	// maxSampleBytes bounds the time of the training.
	maxSampleBytes = 320 << 20
	// entryBits and tableBits are about what each adds to a marshalled model.
	entryBits, tableBits = 16, 32
)

// numberKeys yields the samples within the limits, each with the number of its key. It skips a key that recurs after another, which would count twice.
func numberKeys(samples iter.Seq[Sample]) iter.Seq2[uint32, Sample] {
	return func(yield func(uint32, Sample) bool) {
		keys, sampleCount, size := make(map[uint64]uint32), 0, 0
		for sample := range samples {
			hash := xxhash.Sum64(sample.Key)
			if keys[hash] == 0 {
				keys[hash] = uint32(len(keys) + 1)
			}
			sampleCount, size = sampleCount+1, size+min(len(sample.Value), maxModelledBytes)+min(len(sample.Base), MaxValueBytes)
			if sampleCount > MaxSampleCount || size > maxSampleBytes || int(keys[hash]) == len(keys) && !yield(keys[hash], sample) {
				return
			}
		}
	}
}

// Train returns a model for a dataset of keyCount keys, which scales its size. It iterates over samples twice, and keeps none of their buffers.
// The samples of one key must be consecutive. Each text, separator and table entry of the model comes from 16 or more keys.
func Train(samples iter.Seq[Sample], keyCount int) *Model {
	var writer modelWriter
	counted := newCensus()
	for key, sample := range numberKeys(samples) {
		counted.addValue(key, sample.Value)
	}
	sampler := eventSampler{roles: make([]roleEvents, getStateRole(uint32(counted.writeStructure(&writer))))}
	untabled := writer
	for range sampler.roles {
		untabled.addRole(&[levelCount]trainedLevel{})
	}
	structure, e := untabled.buildModel(), encoder{numberEncoder: numberEncoder{sampler: &sampler}}
	for key, sample := range numberKeys(samples) {
		sampler.key = key
		e.startValue(structure, sample.Context, sample.Value)
		e.encodeValue()
		if e.startValue(structure, sample.Context, sample.Value); sample.Base != nil {
			e.encodeEdit(sample.Base)
		}
	}
	writeTables(&writer, sampler.roles, float64(max(keyCount, 1))/float64(max(sampler.key, 1)))
	return writer.buildModel()
}

// writeTables takes the number of the dataset's keys for each sampled one.
func writeTables(writer *modelWriter, roles []roleEvents, keysPerSample float64) {
	// An entry must also pay for a decoder's memory, however large the dataset.
	const maxKeysPerSample = 4
	var selector tableSelector
	// The tables of a first attempt rarely exceed a limit.
	for costFactor := 1 / min(max(keysPerSample, 1), maxKeysPerSample); ; costFactor *= 4 {
		attempt, tableCount := *writer, 0
		for index, owner := range roles {
			levels := selector.selectLevels(uint32(index), owner.events, costFactor/float64(uint64(1)<<owner.thinning))
			attempt.addRole(&levels)
			for _, added := range levels {
				tableCount += len(added.tables)
			}
		}
		if tableCount <= maxTableCount && len(attempt[columnCounts]) <= maxEntryCount {
			*writer = attempt
			return
		}
	}
}

type trainedTable struct {
	context uint32
	// symbols are sorted, and end with the escape.
	symbols []symbolCount
}

type trainedLevel struct {
	precision uint8
	// tables are sorted by context.
	tables []trainedTable
}

// symbolTally describes the events with one context and symbol.
type symbolTally struct {
	keyTally
	context, symbol uint32
	// count events cost lowerBits at the lower levels, and each costs keptBits in the table. The events in no entry pay only the escape.
	count, keptBits float32
	lowerBits       float64
	isKept          bool
}

// levelChoice is a level with one precision.
type levelChoice struct {
	precision uint8
	gainBits  float64
	tallies   []symbolTally
	// tables are runs of indexes in tallies, one for each context.
	tables [][]uint32
	// tallyIndexes has the tally of each event.
	tallyIndexes []uint32
}

// tableSelector chooses the tables of one role at a time, in reused buffers.
type tableSelector struct {
	events []event
	// costs has the bits of each event at the levels that are already chosen.
	costs []float32
	// costFactor converts the bits of the model to those of the events.
	costFactor float64
	sketch     []uint8
}

// selectLevels chooses from the last level to the first, each for its gain over those after it.
func (s *tableSelector) selectLevels(roleIndex uint32, events []event, costFactor float64) (levels [levelCount]trainedLevel) {
	// A level costs decoding time, so it must save this many bits for each event.
	const minGainBits = 0.004
	s.events, s.costs, s.costFactor = events, s.costs[:0], costFactor
	for _, coded := range events {
		length := bits.Len64(coded.getNumber())
		cost := shortLengthBits + longLengthBits*int(convertToBit(length >= longLength)) + max(length-1, 0)
		if roleIndex == roleCharacter {
			cost = characterBits
		}
		s.costs = append(s.costs, float32(cost))
	}
	precisions := []uint8{maxPrecision}
	if isNumericRole(roleIndex) {
		precisions = []uint8{1, 3, 5, 8, 11, 14, maxPrecision}
	}
	var chosen [levelCount]levelChoice
	for index := levelCount - 1; index >= 0; index-- {
		if index < levelCount-1 && !slices.ContainsFunc(events, func(other event) bool { return other.contexts[index] != events[0].contexts[index] }) {
			continue
		}
		chosen[index].gainBits = minGainBits * float64(len(events))
		for _, precision := range precisions {
			if choice := s.evaluateLevel(index, precision); choice.gainBits > chosen[index].gainBits {
				chosen[index] = choice
			}
		}
		for eventIndex, tallyIndex := range chosen[index].tallyIndexes {
			if tally := &chosen[index].tallies[tallyIndex]; tally.isKept {
				s.costs[eventIndex] = tally.keptBits
			} else {
				s.costs[eventIndex] += tally.keptBits
			}
		}
	}
	weights := slices.Repeat([]float32{1}, len(events))
	for index := range chosen {
		levels[index] = chosen[index].countSymbols(weights, isNumericRole(roleIndex))
	}
	return levels
}

// tallyEvents adds the tallies of the symbols that may be frequent. A sketch excludes most others, which saves time and memory.
func (s *tableSelector) tallyEvents(choice *levelChoice, index int) {
	sketchBits := bits.Len(uint(len(s.events)))
	s.sketch = append(s.sketch[:0], make([]uint8, 1<<sketchBits)...)
	getCounter := func(coded *event) (pair uint64, counter *uint8) {
		pair = uint64(coded.getContext(index))<<32 | uint64(quantizeNumber(coded.getNumber(), choice.precision))
		return pair, &s.sketch[pair*0x9e3779b97f4a7c15>>(64-sketchBits)]
	}
	for eventIndex := range s.events {
		_, counter := getCounter(&s.events[eventIndex])
		*counter = min(*counter+1, minKeyCount)
	}
	// The first tally is for the contexts without a frequent symbol.
	choice.tallies, choice.tallyIndexes = make([]symbolTally, 1), make([]uint32, len(s.events))
	indexes, key := make(map[uint64]uint32), uint32(0)
	for eventIndex := range s.events {
		key += s.events[eventIndex].symbol / firstOfKey
		if pair, counter := getCounter(&s.events[eventIndex]); *counter == minKeyCount {
			tallyIndex := indexes[pair]
			if tallyIndex == 0 {
				tallyIndex, choice.tallies = uint32(len(choice.tallies)), append(choice.tallies, symbolTally{context: uint32(pair >> 32), symbol: uint32(pair)})
				indexes[pair] = tallyIndex
			}
			tally := &choice.tallies[tallyIndex]
			tally.addKey(key)
			tally.count, tally.lowerBits, choice.tallyIndexes[eventIndex] = tally.count+1, tally.lowerBits+float64(s.costs[eventIndex]), tallyIndex
		}
	}
}

func (s *tableSelector) evaluateLevel(index int, precision uint8) levelChoice {
	choice := levelChoice{precision: precision}
	s.tallyEvents(&choice, index)
	// The first tally of each table is for its rare symbols.
	tableIndexes := make(map[uint32]int)
	for tallyIndex, tally := range choice.tallies[1:] {
		context := tally.context
		tableIndex, isKnown := tableIndexes[context]
		if !isKnown {
			tableIndex, tableIndexes[context] = len(choice.tables), len(choice.tables)
			choice.tables, choice.tallies = append(choice.tables, []uint32{uint32(len(choice.tallies))}), append(choice.tallies, symbolTally{context: context})
		}
		choice.tables[tableIndex] = append(choice.tables[tableIndex], uint32(1+tallyIndex))
	}
	for eventIndex, tallyIndex := range choice.tallyIndexes {
		if tallyIndex != 0 {
			continue
		}
		if tableIndex, isKnown := tableIndexes[s.events[eventIndex].getContext(index)]; isKnown {
			choice.tallyIndexes[eventIndex] = choice.tables[tableIndex][0]
			choice.tallies[choice.tables[tableIndex][0]].count++
		}
	}
	choice.tables = slices.DeleteFunc(choice.tables, func(table []uint32) bool {
		gainBits := s.selectEntries(choice.tallies, table)
		choice.gainBits += gainBits
		return gainBits == 0
	})
	return choice
}

// selectEntries sets isKept and keptBits, and returns the gain of the table, or 0 if it has none.
// An entry's gain depends on the cost of the escape, which it avoids, so the choice is repeated until that settles.
func (s *tableSelector) selectEntries(tallies []symbolTally, table []uint32) (gainBits float64) {
	const roundCount = 4
	var total float64
	for _, index := range table {
		total += float64(tallies[index].count)
	}
	escapeBits := math.Log2(total)
	for range roundCount {
		escapeCount, keptCount := total, 0
		gainBits = -tableBits * s.costFactor
		for _, index := range table {
			tally := &tallies[index]
			if tally.isKept = false; tally.keyCount < minKeyCount || keptCount == maxTableEntries-1 {
				continue
			}
			// Without its own event, each would be less likely.
			count := float64(tally.count)
			tally.keptBits = float32(math.Log2(total/(count-1)) + float64(tally.symbol&shiftMask))
			if entryGain := tally.lowerBits - count*float64(tally.keptBits) - entryBits*s.costFactor; entryGain+count*escapeBits > 0 {
				tally.isKept, gainBits, escapeCount, keptCount = true, gainBits+entryGain, escapeCount-count, keptCount+1
			}
		}
		escapeBits = math.Log2((total + 1) / (escapeCount + 1))
		gainBits -= escapeCount * escapeBits
	}
	for _, index := range table {
		if tally := &tallies[index]; gainBits <= 0 {
			tally.isKept, tally.keptBits = false, 0
		} else if !tally.isKept {
			tally.keptBits = float32(escapeBits)
		}
	}
	return max(gainBits, 0)
}

// countSymbols returns the tables for the events by their weights. It reduces the weights of those that it codes,
// since they rarely reach the next level: only in a context that the samples lack.
func (c *levelChoice) countSymbols(weights []float32, isNumeric bool) trainedLevel {
	// countScale makes fractions of an event integers. Numbers drift more than other symbols, so they need a likelier escape.
	const codedWeight, countScale, minEscapeShare, minNumericEscapeShare = 1.0 / 32, 64, 1.0 / 4096, 1.0 / 256
	counts := make([]float64, len(c.tallies))
	for eventIndex, tallyIndex := range c.tallyIndexes {
		if counts[tallyIndex] += float64(weights[eventIndex]); c.tallies[tallyIndex].isKept {
			weights[eventIndex] *= codedWeight
		}
	}
	result := trainedLevel{precision: c.precision}
	for _, table := range c.tables {
		added := trainedTable{context: c.tallies[table[0]].context}
		var total, escapeCount float64
		for _, index := range table {
			if total += counts[index]; c.tallies[index].isKept {
				added.symbols = append(added.symbols, symbolCount{c.tallies[index].symbol, uint64(counts[index] * countScale)})
			} else {
				escapeCount += counts[index]
			}
		}
		if escapeCount = max(escapeCount+0.25, total*minEscapeShare); isNumeric {
			escapeCount = max(escapeCount, total*minNumericEscapeShare)
		}
		slices.SortFunc(added.symbols, func(a, b symbolCount) int { return cmp.Compare(a.symbol, b.symbol) })
		added.symbols = append(added.symbols, symbolCount{escapeSymbol, uint64(escapeCount * countScale)})
		result.tables = append(result.tables, added)
	}
	slices.SortFunc(result.tables, func(a, b trainedTable) int { return cmp.Compare(a.context, b.context) })
	return result
}
