package delta

import "bytes"

// A phrase is a new text as a list of words, each of which is a known text if it has occurred before. A word is a run of
// letters, a run of other characters, or the template of a run of digits. A space before it is a decision of its own.
const (
	digitTemplate = "000000000000000000"
	// hexTemplate stands for at least minHexWordDigits lower-case hexadecimal digits, which are taken to be random.
	hexTemplate      = "11111111111111"
	minHexWordDigits = 7
)

func isDigit(character byte) bool  { return character-'0' < 10 }
func isLetter(character byte) bool { return character|0x20-'a' < 26 || character >= 0x80 }

// isPhrase excludes attachments, and binary and base64 texts, whose words do not repeat.
func isPhrase(text []byte) bool {
	if len(text) > maxModelledScalarBytes {
		return false
	}
	irregularCount, previous := 0, byte(0)
	for _, character := range text {
		irregularCount += int(toBit(character < '\t' || character-'A' < 26 && (previous-'a' < 26 || isDigit(previous))))
		previous = character
	}
	return irregularCount <= 1+len(text)/16
}

func isProse(text []byte) bool {
	const minSpaceCount, maxBytesPerSpace = 4, 10
	spaceCount := bytes.Count(text, []byte{' '})
	return spaceCount >= minSpaceCount && len(text) <= maxBytesPerSpace*spaceCount
}

// cutWord returns the first word of text, which is empty only at its end, and the number that fills a template.
func cutWord(text []byte) (word []byte, number uint64) {
	size, digitCount := 0, 0
	for ; size < min(len(text), len(hexTemplate)) && (isDigit(text[size]) || text[size]-'a' < 6); size++ {
		digitCount += int(toBit(isDigit(text[size])))
	}
	if size >= minHexWordDigits && digitCount > 0 && digitCount < size {
		for _, digit := range text[:size] {
			number = number<<4 | uint64(decodeHexDigit(digit))
		}
		return hexTemplateBytes[:size], number
	}
	for size = 0; size < min(len(text), len(digitTemplate)) && isDigit(text[size]); size++ {
		number = 10*number + uint64(text[size]-'0')
	}
	if size > 0 {
		return digitTemplateBytes[:size], number
	}
	for size < len(text) && !isDigit(text[size]) && isLetter(text[size]) == isLetter(text[0]) && (text[size] != ' ' || size == 0) {
		size++
	}
	return text[:size], 0
}

var digitTemplateBytes, hexTemplateBytes = []byte(digitTemplate), []byte(hexTemplate)

// codeNewText codes a text that is not known in l. A decoder appends it to buffer.
func (c *ColumnCoder) codeNewText(buffer []byte, l *column, text []byte) []byte {
	if c.codeDecision(l.hash-3, toBit((!c.hasLargeColumns || isProse(text)) && isPhrase(text))) == 0 {
		return c.codeLiteral(buffer, l, text)
	}
	if l.wordsIndex == 0 {
		l.wordsIndex = c.findColumnIndex(Field(l.hash))
	}
	words, previous, previousClass := &c.columns[l.wordsIndex], uint32(0), uint32(0)
	for size := 0; c.err == nil; {
		rest, hasSpace := bytes.CutPrefix(text, []byte{' '})
		if len(rest) == 0 {
			rest, hasSpace = text, false
		}
		word, number := cutWord(rest)
		text = rest[len(word):]
		word, index := c.codeWord(words, previous, previousClass, word)
		if len(word) == 0 {
			break
		}
		class := classifyWord(word)
		if c.codeDecision(combineHash(words.hash, previousClass<<8|class), toBit(hasSpace)) == 1 && c.IsDecoding() {
			buffer = append(buffer, ' ')
		}
		switch class {
		case '0':
			number = c.codeNumber(combineHash(words.hash+previous, uint32(len(word))), number, 2)
		case '1':
			number = c.CodeBits(number, 4*min(len(word), len(hexTemplate)))
		}
		if size += len(word); size > maxModelledScalarBytes {
			c.Failf("a phrase has more than %d bytes", maxModelledScalarBytes)
		}
		if c.IsDecoding() {
			buffer = appendWord(buffer, word, number)
		}
		previous, previousClass = uint32(index+2), class
	}
	return buffer
}

// classifyWord returns 'a' for letters, and else the first character.
func classifyWord(word []byte) uint32 {
	if isLetter(word[0]) {
		return 'a'
	}
	return uint32(word[0])
}

// codeWord looks for a word among those of its field, and then among those of all fields. It returns the index in words, or -1.
func (c *ColumnCoder) codeWord(words *column, previous, previousClass uint32, word []byte) ([]byte, int) {
	predicted := c.findFollower(words, previous)
	index := c.codeFollowingText(words, predicted, combineHash(words.hash+1, previousClass), c.findText(words, word))
	if index >= 0 {
		word = words.getText(index)
	} else {
		word, _ = c.codeText(c.findColumn(fieldWord), word)
		c.Spend(len(word))
		index = c.addText(words, word)
	}
	predicted.record(index)
	return word, index
}

func appendWord(buffer, word []byte, number uint64) []byte {
	buffer = append(buffer, word...)
	switch digits := buffer[len(buffer)-len(word):]; word[0] {
	case '0':
		fillDigits(digits, number)
	case '1':
		for offset := len(digits) - 1; offset >= 0; offset-- {
			digits[offset], number = hexDigits[number&15], number>>4
		}
	}
	return buffer
}

// fillDigits replaces each 0 of template with a digit of number.
func fillDigits(template []byte, number uint64) {
	for offset := len(template) - 1; offset >= 0; offset-- {
		if template[offset] == '0' {
			template[offset], number = '0'+byte(number%10), number/10
		}
	}
}
