package valuemodel

// decoder reverses encoder for any input. Each step appends a byte, consumes a token of the base or fails, so maxSize bounds the time.
type decoder struct {
	numberDecoder
	predictor
	value     []byte
	maxSize   int
	lastField uint32
	hasFailed bool
}

func (d *decoder) startValue(m *Model, context Context, record []byte, maxSize int) {
	d.predictor.startValue(m, context)
	d.tables, d.value, d.maxSize, d.lastField, d.hasFailed = &m.tables, d.value[:0], maxSize, fieldStart, false
	d.startDecoding(record)
}

func (d *decoder) canContinue() bool {
	d.hasFailed = d.hasFailed || len(d.value) > d.maxSize
	return !d.hasFailed
}

// getSpan returns the output from start.
func (d *decoder) getSpan(start int) span { return span{uint32(start), uint32(len(d.value))} }

func (d *decoder) decodeValue() {
	for d.canContinue() {
		if d.decodeSeparator(); !d.decodeScalar() {
			return
		}
	}
}

func (d *decoder) decodeSeparator() {
	index := d.decodeNumber(getStateRole(d.lastField), d.getStateContexts())
	if index >= uint64(len(d.model.states)) {
		d.hasFailed = true
		return
	}
	next := &d.model.states[index]
	if d.value, d.lastField = append(d.value, next.separator...), next.field; len(next.separator) == 0 {
		d.decodeWords(fieldSeparator)
	}
}

// decodeScalar reports whether another token follows.
func (d *decoder) decodeScalar() bool {
	member, start := d.getMember(d.lastField), len(d.value)
	number := d.decodeNumber(getKindRole(d.lastField), d.getKindContexts(member))
	switch kind := uint32(number); {
	case number >= uint64(firstText+len(d.model.texts)):
	case kind >= firstText:
		hash := d.appendText(kind)
		d.recordText(member, d.getSpan(start), hash)
	case kind >= firstTimeKind:
		d.decodeTime(kind)
	case kind >= firstDecimalKind:
		d.decodeDecimal(member, kind)
	case kind >= firstCopyKind && int(kind-firstCopyKind) < len(d.members):
		source := &d.members[kind-firstCopyKind]
		d.value = append(d.value, d.value[source.last.start:source.last.end]...)
		d.recordText(member, d.getSpan(start), source.lastHash)
	case kind == kindQuotedWords:
		d.value = append(d.value, '"')
		firstWord := d.decodeWords(d.lastField)
		d.value = append(d.value, '"')
		d.finishWords(member, d.getSpan(start), firstWord)
	case kind == kindWords:
		firstWord := d.decodeWords(d.lastField)
		d.finishWords(member, d.getSpan(start), firstWord)
	case kind == kindEnd:
		return false
	}
	d.hasFailed = d.hasFailed || len(d.value) == start
	return true
}

// appendText returns the text's hash.
func (d *decoder) appendText(symbol uint32) uint32 {
	known, size := &d.model.texts[symbol-firstText], len(d.value)
	if int(known.size) <= len(known.content) && cap(d.value)-size >= len(known.content) {
		*(*[len(known.content)]byte)(d.value[size : size+len(known.content)]) = known.content
		d.value = d.value[:size+int(known.size)]
	} else {
		d.value = append(d.value, d.model.getText(known)...)
	}
	return known.hash
}

func (d *decoder) decodeDifference(kind uint32) int64 {
	sign := -int64(kind & 1)
	return int64(d.decodeNumber(getNumberRole(d.lastField), d.getNumberContexts(kind))) ^ sign - sign
}

func (d *decoder) decodeTime(kind uint32) {
	format, unit, reference := kind>>7&7, int(kind>>4&7), int(kind>>1&7)
	if unit >= len(timeUnits) || reference > referenceRecent {
		return
	}
	difference, milliseconds := d.decodeDifference(kind), d.times[reference%referenceRecent]
	if reference == referenceRecent {
		milliseconds = d.getRecentTime(uint32(d.decodeNumber(getNumberRole(d.lastField), d.getNumberContexts(referenceRecent))))
	}
	if unit > 0 {
		milliseconds /= timeUnits[unit]
	}
	milliseconds = (milliseconds + difference) * timeUnits[unit]
	if uint64(milliseconds) > maxMilliseconds {
		return
	}
	d.recordTime(milliseconds)
	if d.value = appendTime(d.value, milliseconds, format); hasTimeSuffix(format) {
		d.decodeWords(d.lastField)
	}
}

func (d *decoder) decodeDecimal(member *memberHistory, kind uint32) {
	scale := kind >> 1 & 31
	if scale > maxDecimalDigits {
		return
	}
	number := decimal{d.listDecimalReferences(member, scale)[kind>>7&3] + d.decodeDifference(kind), scale}
	if member.recordDecimal(number); kind>>6&1 != 0 {
		number = number.trimZeros()
	}
	d.value = number.appendTo(d.value)
}

// decodeWords returns wordHistory.firstWord.
func (d *decoder) decodeWords(fieldIndex uint32) uint32 {
	history := d.startWords(fieldIndex)
	for d.canContinue() {
		number, start := d.decodeNumber(getWordRole(history.field), history.contexts), len(d.value)
		symbol := uint32(number)
		switch {
		case number >= uint64(firstText+len(d.model.texts)):
		case symbol >= firstText:
			d.appendText(symbol)
		case symbol == wordEnd:
			return history.firstWord
		case symbol == wordSpelled:
			d.decodeCharacters(&history)
		case symbol == wordKeySuffix:
			d.value = append(d.value, d.keySuffix...)
		case symbol >= firstCopyWord && symbol < digitsWordEnd:
			if symbol&1 != 0 {
				d.value = append(d.value, ' ')
			}
			if symbol >= firstDigitsWord {
				d.decodeDigits(&history, symbol)
			} else if word := d.getRecentWord(d.value, (symbol-firstCopyWord)>>2); len(word) > 0 && symbol&2 != 0 {
				d.value = append(append(d.value, convertToLower(word[0])), word[1:]...)
			} else {
				d.value = append(d.value, word...)
			}
		}
		if len(d.value) == start {
			d.hasFailed = true
			break
		}
		d.recordWord(&history, symbol, d.getSpan(start))
	}
	return 0
}

func (d *decoder) decodeCharacters(history *wordHistory) {
	for previous := uint32(0); d.canContinue(); {
		character := d.decodeNumber(roleCharacter, history.getCharacterContexts(previous))
		if character == 0 {
			return
		}
		d.value, previous = append(d.value, byte(character-1)), previous<<8|uint32(byte(character-1))
	}
}

func (d *decoder) decodeDigits(history *wordHistory, symbol uint32) {
	form, digitCount, number := (symbol-firstDigitsWord)>>6, int(symbol>>1&31), d.keyNumber
	if form != formKeyNumber {
		number = d.decodeNumber(getNumberRole(history.field), d.getNumberContexts(history.getDigitsForm(symbol)))
	}
	if known := alphabets[form]; known != nil {
		d.value = known.appendDigits(d.value, number, digitCount)
	} else {
		d.value = appendDigits(d.value, number, digitCount)
	}
}
