package valuemodel

import (
	"bytes"
	"slices"
	"unicode/utf8"

	"github.com/norvane/dagkv/internal/delta"
)

const (
	// maxModelledBytes bounds a whole value that the model codes, and what an edit adds to its base.
	maxModelledBytes = 64 << 10
	// maxModelledScalarBytes is the size above which a scalar is more likely an attachment than a text.
	maxModelledScalarBytes = 2 << 10
)

// encoder turns one value at a time into numbers. Its choices among equivalent encodings are not part of the format.
type encoder struct {
	numberEncoder
	predictor
	value      []byte
	vocabulary map[string]uint32
	path       path
	// lastField is that of the previous token.
	lastField uint32
	differ    differ
}

func (e *encoder) startValue(m *Model, context Context, value []byte) {
	e.predictor.startValue(m, context)
	e.tables, e.intervals, e.value, e.vocabulary, e.path, e.lastField = &m.tables, e.intervals[:0], value, m.getVocabulary(), path{}, fieldStart
}

// isModellable is a quick test that excludes large and binary values.
func isModellable(value []byte) bool {
	return len(value) <= maxModelledBytes && (delta.IsStructured(value) || len(value) <= maxModelledScalarBytes) && utf8.Valid(value)
}

// encodeValue reports whether the value suits the model.
func (e *encoder) encodeValue() bool {
	if !isModellable(e.value) {
		return false
	}
	for offset := 0; ; {
		next := cutToken(e.value, offset)
		if len(next.scalar) > maxModelledScalarBytes {
			return false
		}
		e.encodeSeparator(next.separator, offset)
		e.encodeScalar(next.scalar, offset+len(next.separator))
		if offset += next.getSize(); len(next.scalar) == 0 {
			return true
		}
	}
}

// encodeSeparator takes the offset of separator in the value, as do the following methods.
func (e *encoder) encodeSeparator(separator []byte, offset int) {
	index := e.model.findState(&e.path, separator)
	e.encodeNumber(getStateRole(e.lastField), e.getStateContexts(), uint64(index))
	if e.lastField = e.model.states[index].field; len(e.model.states[index].separator) == 0 {
		e.encodeWords(fieldSeparator, separator, offset)
	}
}

func (e *encoder) encodeKind(member *memberHistory, kind uint32) {
	e.encodeNumber(getKindRole(e.lastField), e.getKindContexts(member), uint64(kind))
}

// encodeDifference adds the sign of difference to kind.
func (e *encoder) encodeDifference(member *memberHistory, kind uint32, difference int64) {
	kind += convertToBit(difference < 0)
	e.encodeKind(member, kind)
	e.encodeNumber(getNumberRole(e.lastField), e.getNumberContexts(kind), uint64(max(difference, -difference)))
}

func (e *encoder) encodeScalar(scalar []byte, offset int) {
	member, text := e.getMember(e.lastField), span{uint32(offset), uint32(offset + len(scalar))}
	if len(scalar) == 0 {
		e.encodeKind(member, kindEnd)
		return
	}
	if milliseconds, format, rest := parseTime(scalar); len(rest) < len(scalar) {
		if e.encodeTime(member, milliseconds, format); hasTimeSuffix(format) {
			e.encodeWords(e.lastField, rest, offset+len(scalar)-len(rest))
		}
		return
	}
	if number, isDecimal := parseDecimal(scalar); isDecimal {
		e.encodeDecimal(member, number)
		return
	}
	var symbol uint32
	if e.model.fields[e.lastField].isEnumerated {
		symbol = e.vocabulary[string(scalar)]
	}
	if name := e.findCopy(member, scalar, symbol != 0); name >= 0 {
		e.encodeKind(member, firstCopyKind+uint32(name))
		e.recordText(member, text, e.members[name].lastHash)
	} else if symbol != 0 {
		e.encodeKind(member, symbol)
		e.recordText(member, text, e.model.texts[symbol-firstText].hash)
	} else {
		words, isQuoted := cutQuotes(scalar)
		e.encodeKind(member, kindWords+convertToBit(isQuoted))
		e.finishWords(member, text, e.encodeWords(e.lastField, words, offset+int(convertToBit(isQuoted))))
	}
}

// findCopy returns the name whose last scalar equals scalar, or -1. The contexts already predict a member's own enumerated texts.
func (e *encoder) findCopy(member *memberHistory, scalar []byte, isEnumerated bool) int {
	if len(scalar) <= len("false") {
		return -1
	}
	for name := range e.members {
		if other := &e.members[name]; int(other.last.end-other.last.start) == len(scalar) && (other != member || !isEnumerated) &&
			bytes.Equal(e.value[other.last.start:other.last.end], scalar) {
			return name
		}
	}
	return -1
}

// chooseReference returns the first reference, unless a later one is much closer: a rare choice costs more bits than it saves.
func chooseReference(number int64, references []int64, factor int64) (chosen uint32, difference int64) {
	difference = number - references[0]
	for index, reference := range references {
		if candidate := number - reference; max(candidate, -candidate) < (max(difference, -difference)+factor-1)/factor {
			chosen, difference = uint32(index), candidate
		}
	}
	return chosen, difference
}

func (e *encoder) encodeTime(member *memberHistory, milliseconds int64, format uint32) {
	// A distance costs more than another reference, so it must save more.
	const referenceFactor, recentFactor = 4, 256
	unit, references := uint32(0), e.times
	for int(unit) < len(timeUnits)-1 && milliseconds%timeUnits[unit+1] == 0 {
		unit++
	}
	if unit > 0 {
		for index := range references {
			references[index] /= timeUnits[unit]
		}
	}
	reference, difference := chooseReference(milliseconds/timeUnits[unit], references[:], referenceFactor)
	distance, limit := uint32(0), max(difference, -difference)/recentFactor*timeUnits[unit]
	for tried := range min(e.timeCount, recentTimeCount) {
		if recent := e.getRecentTime(tried); max(milliseconds-recent, recent-milliseconds) < limit {
			reference, distance, difference = referenceRecent, tried, milliseconds/timeUnits[unit]-recent/timeUnits[unit]
			limit = max(milliseconds-recent, recent-milliseconds)
		}
	}
	if e.encodeDifference(member, firstTimeKind+format<<7|unit<<4|reference<<1, difference); reference == referenceRecent {
		e.encodeNumber(getNumberRole(e.lastField), e.getNumberContexts(referenceRecent), uint64(distance))
	}
	e.recordTime(milliseconds)
}

func (e *encoder) encodeDecimal(member *memberHistory, number decimal) {
	const referenceFactor = 8
	// A number that lacks only the zeros at its end shares the tables of the field's usual scale.
	scale, isTrimmed := uint32(e.model.fields[e.lastField].scale), false
	if widened := (decimal{number.rescale(scale), scale}); scale > 0 && widened.trimZeros() == number {
		number, isTrimmed = widened, true
	}
	references := e.listDecimalReferences(member, number.scale)
	if references[len(references)-1] != number.mantissa {
		references[len(references)-1] = 0
	}
	reference, difference := chooseReference(number.mantissa, references[:], referenceFactor)
	e.encodeDifference(member, firstDecimalKind+reference<<7|convertToBit(isTrimmed)<<6|number.scale<<1, difference)
	member.recordDecimal(number)
}

// encodeWords returns wordHistory.firstWord.
func (e *encoder) encodeWords(fieldIndex uint32, text []byte, offset int) uint32 {
	const minKeySuffixBytes = 4
	history, form, isIdentifier := e.startWords(fieldIndex), chooseForm(text), !slices.Contains(text, ' ')
	for len(text) > 0 {
		word, digits := cutWord(text, form)
		var symbol uint32
		switch {
		case len(e.keySuffix) >= minKeySuffixBytes && text[0] == e.keySuffix[0] && bytes.HasPrefix(text, e.keySuffix):
			word, symbol = e.keySuffix, wordKeySuffix
			e.encodeNumber(getWordRole(history.field), history.contexts, wordKeySuffix)
		case len(digits) > 0:
			symbol = e.encodeDigits(&history, digits, len(word) > len(digits), form)
		default:
			symbol = e.encodeWord(&history, word, isIdentifier)
		}
		e.recordWord(&history, symbol, span{uint32(offset), uint32(offset + len(word))})
		text, offset = text[len(word):], offset+len(word)
	}
	e.encodeNumber(getWordRole(history.field), history.contexts, wordEnd)
	return history.firstWord
}

func (e *encoder) encodeDigits(history *wordHistory, digits []byte, hasSpace bool, form uint32) uint32 {
	number := parseDigits(digits)
	if form != formDecimal {
		number = alphabets[form].parseDigits(digits)
	} else if number == e.keyNumber {
		form = formKeyNumber
	}
	symbol := firstDigitsWord + form<<6 + uint32(len(digits))<<1 + convertToBit(hasSpace)
	if e.encodeNumber(getWordRole(history.field), history.contexts, uint64(symbol)); form != formKeyNumber {
		e.encodeNumber(getNumberRole(history.field), e.getNumberContexts(history.getDigitsForm(symbol)), number)
	}
	return symbol
}

// encodeWord prefers a copy for a word that the vocabulary lacks, and for one that an identifier has in lower case, as in an email address.
func (e *encoder) encodeWord(history *wordHistory, word []byte, isIdentifier bool) uint32 {
	symbol := e.vocabulary[string(word)]
	if letters, hasSpace := bytes.CutPrefix(word, []byte{' '}); len(word) >= minCopiedWordBytes && (symbol == 0 || isIdentifier) {
		for distance := range min(e.wordCount, recentWordCount-1) {
			recent := e.getRecentWord(e.value, distance)
			if len(recent) != len(letters) || !bytes.Equal(recent[1:], letters[1:]) {
				continue
			}
			if isLowered := recent[0] != letters[0]; isLowered && convertToLower(recent[0]) == letters[0] || !isLowered && symbol == 0 {
				symbol = firstCopyWord + distance<<2 + convertToBit(isLowered)<<1 + convertToBit(hasSpace)
				break
			}
		}
	}
	symbol = max(symbol, wordSpelled)
	if e.encodeNumber(getWordRole(history.field), history.contexts, uint64(symbol)); symbol == wordSpelled {
		previous := uint32(0)
		for _, character := range word {
			e.encodeNumber(roleCharacter, history.getCharacterContexts(previous), uint64(character)+1)
			previous = previous<<8 | uint32(character)
		}
		e.encodeNumber(roleCharacter, history.getCharacterContexts(previous), 0)
	}
	return symbol
}
