package valuemodel

import (
	"bytes"
	"cmp"
)

// The roles of numbers. After the fixed ones, each field has rolesPerField.
const (
	roleCharacter = iota
	roleOperation
	roleLength
	firstFieldRole
	rolesPerField = 4
)

func getStateRole(fieldIndex uint32) uint32  { return firstFieldRole + rolesPerField*fieldIndex }
func getKindRole(fieldIndex uint32) uint32   { return getStateRole(fieldIndex) + 1 }
func getNumberRole(fieldIndex uint32) uint32 { return getStateRole(fieldIndex) + 2 }
func getWordRole(fieldIndex uint32) uint32   { return getStateRole(fieldIndex) + 3 }

// isNumericRole reports whether close numbers of the role are about equally likely.
func isNumericRole(roleIndex uint32) bool {
	return roleIndex == roleLength || roleIndex >= firstFieldRole && roleIndex%rolesPerField == getNumberRole(0)%rolesPerField
}

// The kinds of a scalar.
const (
	// kindEnd is the empty scalar of the last token.
	kindEnd = iota
	kindWords
	kindQuotedWords
	// firstCopyKind plus a name repeats that name's last scalar.
	firstCopyKind = 64
	// firstDecimalKind plus reference<<7 | isTrimmed<<6 | scale<<1 | isNegative precedes the magnitude of a difference.
	firstDecimalKind = 512
	// firstTimeKind plus format<<7 | unit<<4 | reference<<1 | isNegative precedes the magnitude of a difference.
	firstTimeKind = 1024
	// firstText plus an index in the vocabulary is both a kind and a word.
	firstText = 2048
)

// The words of a text. Most include a leading space.
const (
	wordEnd = iota
	// wordSpelled precedes characters: bytes plus 1, and then 0.
	wordSpelled
	// wordKeySuffix is the last segment of the key.
	wordKeySuffix
	// firstCopyWord plus distance<<2 | isLowered<<1 | hasSpace repeats a recent word.
	firstCopyWord = 64
	// firstDigitsWord plus form<<6 | digitCount<<1 | hasSpace is a run of digits.
	firstDigitsWord = 128
	digitsWordEnd   = firstDigitsWord + formCount<<6
)

// The forms of a run of digits. A number follows all but formKeyNumber.
const (
	formDecimal = iota
	formKeyNumber
	formHex
	formBase64
	formBase64URL
	formCount
)

const (
	nameCount       = 128
	recentWordCount = 16
	recentTimeCount = 32
	// referenceRecent is the reference of a time that precedes a distance in recentTimes.
	referenceRecent = 5
	maxWordPosition = 15
	// minCopiedWordBytes is the size from which a word is remembered.
	minCopiedWordBytes = 3
)

// span locates text in the value.
type span struct{ start, end uint32 }

// memberHistory has the earlier scalars of a member name in the value.
type memberHistory struct {
	last                      span
	lastHash                  uint32
	firstDecimal, lastDecimal decimal
}

// predictor derives the contexts of a value's numbers from its key and its earlier tokens, alike for the encoder and the decoder.
type predictor struct {
	model *Model
	// keyPrefix is the hash of the key up to keySuffix, and keyNumber has the digits at its end.
	keyPrefix uint32
	keySuffix []byte
	keyNumber uint64
	// lastHash is that of the last scalar that was neither a number nor a time, or else its first word.
	lastHash uint32
	// editHash describes the current operation of an edit, and is 0 in a whole value.
	editHash uint32
	// times are the last of the value, the version's, the value's first and second, and the one before the last.
	times [referenceRecent]int64
	// recentTimes is a ring of the value's timeCount times.
	recentTimes [recentTimeCount]int64
	timeCount   uint32
	recentWords [recentWordCount]span
	wordCount   uint32
	members     []memberHistory
}

func (p *predictor) startValue(m *Model, context Context) {
	p.members = append(p.members[:0], make([]memberHistory, m.nameCount)...)
	key := context.Key
	suffixStart, numberStart := len(key), len(key)
	for suffixStart > 0 && key[suffixStart-1] != '/' && key[suffixStart-1] != ':' {
		suffixStart--
	}
	for numberStart > 0 && len(key)-numberStart < maxDecimalDigits && isDigit(key[numberStart-1]) {
		numberStart--
	}
	*p = predictor{model: m, keyPrefix: hashText(key[:suffixStart]), keySuffix: key[suffixStart:], keyNumber: parseDigits(key[numberStart:]), members: p.members}
	for index := range p.times {
		p.times[index] = int64(min(context.Time, maxMilliseconds))
	}
}

func (p *predictor) getMember(fieldIndex uint32) *memberHistory {
	return &p.members[p.model.fields[fieldIndex].name]
}

func (p *predictor) getStateContexts() contexts {
	return contexts{p.editHash, p.lastHash, p.keyPrefix, 0}
}

func (p *predictor) getKindContexts(member *memberHistory) contexts {
	return contexts{p.editHash + member.lastHash, p.lastHash, p.keyPrefix, 0}
}

// getNumberContexts takes the kind or the word that precedes the number.
func (p *predictor) getNumberContexts(form uint32) contexts {
	return contexts{combineHashes(p.editHash, form), combineHashes(p.lastHash, form), combineHashes(p.keyPrefix, form), form}
}

func (p *predictor) recordText(member *memberHistory, text span, hash uint32) {
	member.last, member.lastHash, p.lastHash = text, hash, hash
}

func (p *predictor) recordTime(milliseconds int64) {
	p.recentTimes[p.timeCount%recentTimeCount] = milliseconds
	if p.timeCount++; p.timeCount <= 2 {
		p.times[1+p.timeCount] = milliseconds
	}
	p.times[4], p.times[0] = p.times[0], milliseconds
}

func (p *predictor) getRecentTime(distance uint32) int64 {
	return p.recentTimes[(p.timeCount-1-distance)%recentTimeCount]
}

func (m *memberHistory) recordDecimal(number decimal) {
	if m.lastDecimal = number; m.firstDecimal.mantissa == 0 {
		m.firstDecimal = number
	}
}

// listDecimalReferences returns the mantissas at scale that a decimal can be a difference to.
func (p *predictor) listDecimalReferences(member *memberHistory, scale uint32) [4]int64 {
	return [4]int64{0, member.firstDecimal.rescale(scale), member.lastDecimal.rescale(scale), int64(p.keyNumber)}
}

// recordScalar makes a scalar of an edit's base predict the following ones. text is empty if the scalar is not in the value.
func (p *predictor) recordScalar(fieldIndex uint32, scalar []byte, text span) {
	member := p.getMember(fieldIndex)
	if milliseconds, _, rest := parseTime(scalar); len(rest) < len(scalar) {
		p.recordTime(milliseconds)
	} else if number, isDecimal := parseDecimal(scalar); isDecimal {
		member.recordDecimal(number)
	} else {
		p.recordText(member, text, hashText(scalar))
	}
}

// wordHistory has the contexts of the next word of a text.
type wordHistory struct {
	contexts
	field, position uint32
	// firstWord is the first symbol other than digits, or 0.
	firstWord uint32
}

// startWords gives all prose the same field, so that it shares its tables.
func (p *predictor) startWords(fieldIndex uint32) wordHistory {
	if p.model.fields[fieldIndex].isProse {
		return wordHistory{contexts: contexts{first: fieldIndex}, field: fieldProse}
	}
	return wordHistory{contexts: contexts{first: p.lastHash, second: p.keyPrefix}, field: fieldIndex}
}

// recordWord takes a word with its symbol.
func (p *predictor) recordWord(history *wordHistory, symbol uint32, word span) {
	if symbol-firstDigitsWord >= digitsWordEnd-firstDigitsWord {
		history.firstWord = cmp.Or(history.firstWord, symbol)
		p.recentWords[p.wordCount%recentWordCount] = word
		p.wordCount += convertToBit(word.end-word.start >= minCopiedWordBytes)
	}
	previous, position := history.second, min(history.position+1, maxWordPosition)
	if history.position = position; position == 1 {
		previous = 0
	}
	if history.field == fieldProse {
		position = 1
	}
	history.first, history.second, history.third = combineHashes(symbol, previous), symbol, position
}

// finishWords records a scalar that consists of words.
func (p *predictor) finishWords(member *memberHistory, text span, firstWord uint32) {
	if member.last = text; firstWord != 0 {
		member.lastHash, p.lastHash = firstWord, firstWord
	}
}

// getRecentWord returns a word without its leading space, or an empty one.
func (p *predictor) getRecentWord(value []byte, distance uint32) []byte {
	word := p.recentWords[(p.wordCount-1-distance)%recentWordCount]
	return bytes.TrimPrefix(value[word.start:word.end], []byte{' '})
}

// getCharacterContexts takes the previous characters of the word, with the last in the low byte.
func (h *wordHistory) getCharacterContexts(previous uint32) contexts {
	if previous == 0 {
		return contexts{first: (h.field<<1 | min(h.position, 1)) << 8}
	}
	return contexts{previous, previous & 0xffff, previous & 0xff, 0}
}

// getDigitsForm returns the form of the number that follows symbol, which differs from all kinds.
func (h *wordHistory) getDigitsForm(symbol uint32) uint32 {
	return (h.position+1)*firstText + symbol
}
