package valuemodel

import (
	"bytes"
	"cmp"
	"maps"
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"
)

const (
	// minKeyCount is the number of keys that must have a text or a table entry, so that a model keeps nothing of an erased key.
	minKeyCount = 16
	// maxCensusTallies bounds the memory of the rare texts to about 60 MB.
	maxCensusTallies = 1_500_000
	// maxNamesPerContainer is the number of member names above which they are data, as in a map, and share a field.
	maxNamesPerContainer = 100
)

// keyTally counts keys, whose numbers start at 1 and do not recur after another.
type keyTally struct{ keyCount, lastKey uint32 }

func (t *keyTally) addKey(key uint32) {
	if t.lastKey != key {
		t.keyCount, t.lastKey = t.keyCount+1, key
	}
}

// fieldKey has the hash of the member's name, or else of the separator. It is 0 for the separators that have no state.
type fieldKey struct {
	location
	name uint32
}

// stateKey has an empty separator for the tokens of a container whose separator has no state.
type stateKey struct {
	separator string
	location
}

// scalarCensus describes the scalars of a state or a field.
type scalarCensus struct {
	// fieldHash is 0 for a state that is still rare.
	fieldHash uint64
	// field is the census that includes this state's, and frequentCount is how many of its scalars are frequent.
	field                *scalarCensus
	count, frequentCount int
	// textCount scalars were coded as words, with spaceCount spaces.
	textCount, spaceCount int
	scaleCounts           [maxDecimalDigits + 1]int
}

func (c *scalarCensus) addCensus(other *scalarCensus) {
	c.count, c.textCount, c.spaceCount = c.count+other.count, c.textCount+other.textCount, c.spaceCount+other.spaceCount
	for scale, count := range other.scaleCounts {
		c.scaleCounts[scale] += count
	}
	other.field = c
}

// frequentText has occurred count times since enough keys have had it. A word has no owner.
type frequentText struct {
	content string
	count   int
	owner   *scalarCensus
}

// census finds the separators and texts that enough keys have. It keeps only hashes of the others.
type census struct {
	key uint32
	// tallies has, once a text is frequent, its index in texts as lastKey.
	tallies map[uint64]keyTally
	texts   []frequentText
	// states and separators have only what is frequent.
	states     map[stateKey]*scalarCensus
	separators map[uint64]*knownSeparator
}

type knownSeparator struct {
	text  string
	names separatorNames
}

func newCensus() *census {
	return &census{tallies: make(map[uint64]keyTally), states: make(map[stateKey]*scalarCensus), separators: make(map[uint64]*knownSeparator)}
}

// The domains keep other hashes in census.tallies apart from those of texts.
const (
	domainSeparator = 1 + iota
	domainState
)

// countKey reports whether enough keys have had what hash stands for.
func (c *census) countKey(domain, hash uint64) bool {
	tally := c.tallies[hash+domain]
	tally.addKey(c.key)
	c.tallies[hash+domain] = tally
	return tally.keyCount >= minKeyCount
}

// countText is countKey for a word, or for a scalar of owner.
func (c *census) countText(owner *scalarCensus, text []byte) bool {
	if len(text) > maxTextBytes {
		return false
	}
	hash := xxhash.Sum64(text)
	if owner != nil {
		hash ^= owner.fieldHash
	}
	tally := c.tallies[hash]
	if tally.keyCount < minKeyCount {
		if tally.addKey(c.key); tally.keyCount == minKeyCount {
			tally.lastKey, c.texts = uint32(len(c.texts)), append(c.texts, frequentText{content: string(text), owner: owner})
		}
		c.tallies[hash] = tally
	}
	if tally.keyCount == minKeyCount {
		c.texts[tally.lastKey].count++
	}
	return tally.keyCount == minKeyCount
}

func (c *census) addValue(key uint32, value []byte) {
	for limit, isFull := uint32(1), len(c.tallies) > maxCensusTallies; isFull && len(c.tallies) > maxCensusTallies/2; limit *= 2 {
		maps.DeleteFunc(c.tallies, func(_ uint64, tally keyTally) bool { return tally.keyCount <= limit })
	}
	c.key = key
	var at path
	for offset, hasNext := 0, isModellable(value); hasNext; {
		next := cutToken(value, offset)
		offset, hasNext = offset+next.getSize(), len(next.scalar) > 0
		if scalars := c.addSeparator(&at, next.separator); hasNext && len(next.scalar) <= maxModelledScalarBytes {
			c.addScalar(scalars, next.scalar)
		}
	}
}

// addSeparator returns the census of the token's state, or nil while that is rare.
func (c *census) addSeparator(at *path, separator []byte) *scalarCensus {
	hash := xxhash.Sum64(separator)
	known := c.separators[hash]
	if known == nil {
		known = &knownSeparator{names: parseSeparator(separator)}
		if len(separator) <= maxTextBytes && len(c.separators) < 4*maxStateCount && c.countKey(domainSeparator, hash) {
			known.text, c.separators[hash] = string(separator), known
		} else {
			c.addWords(separator)
			hash = 0
		}
	}
	at.advance(hashText(separator), known.names)
	key := stateKey{known.text, at.location}
	scalars := c.states[key]
	if scalars == nil && len(c.states) < 8*maxStateCount && c.countKey(domainState, hash^uint64(at.container)<<32^uint64(at.position)<<8) {
		scalars = &scalarCensus{fieldHash: uint64(combineHashes(at.container+at.position, cmp.Or(known.names.member, at.separatorHash)))<<32 | 1<<8}
		c.states[key] = scalars
	}
	return scalars
}

func (c *census) addScalar(scalars *scalarCensus, scalar []byte) {
	if scalars == nil {
		scalars = &scalarCensus{}
	}
	scalars.count++
	if _, _, rest := parseTime(scalar); len(rest) < len(scalar) {
		c.addWords(rest)
		return
	}
	if number, isDecimal := parseDecimal(scalar); isDecimal {
		scalars.scaleCounts[number.scale]++
		return
	}
	text, _ := cutQuotes(scalar)
	if isNumber := len(text) > 2 && countLeading(text, len(text), isDigit) == len(text); !isNumber && (scalars.fieldHash == 0 || !c.countText(scalars, scalar)) {
		scalars.textCount, scalars.spaceCount = scalars.textCount+1, scalars.spaceCount+bytes.Count(text, []byte{' '})
		c.addWords(text)
	}
}

func (c *census) addWords(text []byte) {
	visitWords(text, func(word []byte) { c.countText(nil, word) })
}

// visitWords skips runs of digits.
func visitWords(text []byte, visit func(word []byte)) {
	for form := chooseForm(text); len(text) > 0; {
		word, digits := cutWord(text, form)
		if text = text[len(word):]; len(digits) == 0 {
			visit(word)
		}
	}
}

// sortByCount returns the keys of counts, the most frequent first.
func sortByCount[Key cmp.Ordered](counts map[Key]int) []Key {
	return slices.SortedFunc(maps.Keys(counts), func(a, b Key) int { return cmp.Or(counts[b]-counts[a], cmp.Compare(a, b)) })
}

// selectStates returns the most frequent states. Each separator also has a first one, with its most frequent location.
func (c *census) selectStates() (selected []stateKey) {
	keys := slices.SortedFunc(maps.Keys(c.states), func(a, b stateKey) int {
		return cmp.Or(c.states[b].count-c.states[a].count, cmp.Compare(a.separator, b.separator), cmp.Compare(a.container, b.container), cmp.Compare(a.position, b.position))
	})
	// The first state of all has fieldUnknown, at a location that does not occur.
	selected, stateCounts := []stateKey{{location: location{contextMask - 1, maxPosition}}}, map[string]int{"": 1}
	for _, key := range keys {
		if stateCounts[key.separator]++; len(selected) < maxStateCount && stateCounts[key.separator] <= maxStatesPerSeparator {
			selected = append(selected, key)
		}
	}
	slices.SortStableFunc(selected, func(a, b stateKey) int { return cmp.Compare(a.separator, b.separator) })
	return selected
}

// groupFields returns the states, and the census and the key of each field.
func (c *census) groupFields() (states []state, scalars []*scalarCensus, fieldKeys []fieldKey) {
	selected, names := c.selectStates(), make(map[uint32]map[uint32]bool)
	for _, key := range selected {
		added := state{separator: []byte(key.separator), location: key.location, names: parseSeparator([]byte(key.separator)), field: fieldUnknown}
		if states = append(states, added); names[key.container] == nil {
			names[key.container] = make(map[uint32]bool)
		}
		names[key.container][added.names.member] = true
	}
	indexes := make(map[fieldKey]uint32)
	for range firstTrainedField {
		scalars, fieldKeys = append(scalars, &scalarCensus{}), append(fieldKeys, fieldKey{})
	}
	for index := 1; index < len(states); index++ {
		current := &states[index]
		key := fieldKey{current.location, cmp.Or(current.names.member, hashText(current.separator))}
		if len(current.separator) == 0 || len(names[current.container]) > maxNamesPerContainer && c.states[selected[index]].count < int(c.key)/2 {
			key.name = 0
		}
		if indexes[key] == 0 {
			indexes[key], fieldKeys, scalars = uint32(len(scalars)), append(fieldKeys, key), append(scalars, &scalarCensus{})
		}
		current.field = indexes[key]
		scalars[current.field].addCensus(c.states[selected[index]])
	}
	return states, scalars, fieldKeys
}

// isEnumerated reports whether enough of a field's scalars are frequent.
func (c *scalarCensus) isEnumerated() bool {
	const minPercent = 30
	return c != nil && 100*c.frequentCount > minPercent*c.count
}

// writeStructure adds the fields, the states and the vocabulary to writer, and returns the number of fields.
func (c *census) writeStructure(writer *modelWriter) int {
	const minProseSpaces = 4
	states, scalars, fieldKeys := c.groupFields()
	for _, text := range c.texts {
		if text.owner != nil && text.owner.field != nil {
			text.owner.field.frequentCount += minKeyCount - 1 + text.count
		}
	}
	fields, nameCounts := make([]field, len(scalars)), make(map[uint32]int)
	for index, key := range fieldKeys {
		nameCounts[key.name] += scalars[index].count
	}
	names := sortByCount(nameCounts)
	for index, counted := range scalars {
		fields[index] = field{
			name: uint8(min(slices.Index(names, fieldKeys[index].name), nameCount-1)), scale: uint8(slices.Index(counted.scaleCounts[:], slices.Max(counted.scaleCounts[:]))),
			isEnumerated: counted.isEnumerated(), isProse: index == fieldUnknown || counted.spaceCount >= minProseSpaces*max(counted.textCount, 1),
		}
	}
	writer.addStructure(fields, states, c.selectTexts())
	return len(fields)
}

// selectTexts returns the vocabulary, with the words of a frequent scalar instead of it if its field is not enumerated.
func (c *census) selectTexts() []string {
	textCounts := make(map[string]int)
	for _, text := range c.texts {
		if text.owner == nil || text.owner.field.isEnumerated() {
			textCounts[text.content] += text.count
		} else {
			words, _ := cutQuotes([]byte(text.content))
			visitWords(words, func(word []byte) { textCounts[string(word)] += text.count })
		}
	}
	texts, size := sortByCount(textCounts), 0
	for index, text := range texts {
		if size += len(text); index == maxTextCount || size > maxVocabularyBytes {
			texts = texts[:index]
			break
		}
	}
	// Frequent texts share cache lines. Those of about equal frequency share prefixes in the marshalled model.
	slices.SortFunc(texts, func(a, b string) int {
		return cmp.Or(bits.Len(uint(textCounts[b]+minKeyCount))-bits.Len(uint(textCounts[a]+minKeyCount)), cmp.Compare(a, b))
	})
	return texts
}
