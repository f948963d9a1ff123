package delta

import "github.com/norvane/dagkv/internal/codec"

// The fields of an edit are these hashes, or combinations of them with that of a separator.
const (
	fieldOpcode = 0x51ed2700 + iota*0x01010101
	fieldSeparator
	fieldSeparatorText
	fieldCount
	fieldSpliceSize
	fieldKind
	fieldTimeLayout
	fieldTimeDifference
	fieldTimeSuffix
	fieldHexSize
)

// A separator's number takes one symbol below shortSeparatorCount, and else two. Number 0 precedes a new separator.
const (
	shortSeparatorCount = 240
	maxSeparatorCount   = shortSeparatorCount + (256-shortSeparatorCount)<<8 - 1
	maxSeparatorBytes   = 256
)

// separatorTable numbers the separators that have occurred, from 1. They are the schema of the values.
type separatorTable struct {
	// parent is nil, or has the first numbers and no parent.
	parent  *separatorTable
	texts   [][]byte
	numbers map[string]int
}

func (t *separatorTable) count() int {
	if t == nil {
		return 0
	}
	return t.parent.count() + len(t.texts)
}

func (t *separatorTable) findNumber(text []byte) int {
	if t == nil {
		return 0
	}
	if number := t.parent.findNumber(text); number > 0 {
		return number
	}
	return t.numbers[string(text)]
}

func (t *separatorTable) getText(number int) []byte {
	if number <= t.parent.count() {
		return t.parent.getText(number)
	}
	return t.texts[number-t.parent.count()-1]
}

// add returns the number of text, or 0 if it gets none.
func (t *separatorTable) add(text []byte) int {
	if t.count() == maxSeparatorCount || len(text) > maxSeparatorBytes {
		return 0
	}
	if t.numbers == nil {
		t.numbers = make(map[string]int)
	}
	t.texts = append(t.texts, append([]byte(nil), text...))
	t.numbers[string(text)] = t.count()
	return t.count()
}

// CodeEdit codes an edit. unixMilliseconds is when its value was written, which predicts the times in it.
// hasBase says whether the edit has one. A decoder's result is its caller's.
func (c *Coder) CodeEdit(edit Edit, hasBase bool, unixMilliseconds uint64) Edit {
	c.times.startValue(int64(unixMilliseconds))
	c.lastText, c.history = 0, [3]uint32{toBit(hasBase), toBit(hasBase), toBit(hasBase)}
	var decoded Edit
	for reader := codec.NewReader(edit); ; {
		next := readInstruction(reader)
		if c.codeInstruction(&next); next.opcode == opcodeEnd || c.err != nil {
			break
		}
		if c.IsDecoding() {
			decoded = next.appendTo(decoded)
		}
	}
	if c.IsDecoding() {
		return decoded
	}
	return edit
}

func (c *Coder) codeInstruction(next *instruction) {
	c.scratch = c.scratch[:0]
	if next.opcode = c.codeSymbol(fieldOpcode, c.history, next.opcode); next.opcode > opcodeDrop {
		c.Failf("opcode %d is unknown", next.opcode)
	}
	if next.opcode == opcodeEnd {
		return
	}
	var field uint32
	if next.hasSeparator() {
		next.separator, field = c.codeSeparator(next.opcode, next.separator)
	}
	hash := combineHash(field, uint32(next.opcode))
	c.history = [3]uint32{hash, combineHash(hash, c.history[0]), combineHash(hash, c.history[2])}
	if next.hasCount() {
		next.count = c.codeNumber(fieldCount, c.history, next.count)
	}
	if next.opcode == opcodeSplice {
		next.prefixSize, next.suffixSize = c.codeNumber(fieldSpliceSize, c.history, next.prefixSize), c.codeNumber(fieldSpliceSize+1, c.history, next.suffixSize)
	}
	if next.hasScalar() {
		next.scalar = c.codeScalar(field, next.scalar)
	}
}

// codeSeparator also returns the field of the scalar that follows: a hash of the last member name.
func (c *Coder) codeSeparator(opcode opcode, text []byte) (separator []byte, field uint32) {
	number := 0
	if !c.IsDecoding() {
		number = c.separators.findNumber(text)
	}
	first := number
	if number >= shortSeparatorCount {
		first = shortSeparatorCount + (number-shortSeparatorCount)>>8
	}
	first = int(c.codeSymbol(fieldSeparator+uint32(opcode)<<8, c.history, byte(first)))
	if first >= shortSeparatorCount {
		second := c.codeSymbol(fieldSeparator+uint32(first)<<16, c.history, byte(number-shortSeparatorCount))
		first = shortSeparatorCount + (first-shortSeparatorCount)<<8 + int(second)
	}
	switch {
	case first > c.separators.count():
		c.Failf("separator %d is not among the %d known ones", first, c.separators.count())
	case first > 0:
		text = c.separators.getText(first)
		c.copiedBytes += len(text)
		c.spend(len(text))
	default:
		if c.scratch = c.appendLiteral(c.scratch, fieldSeparatorText, text); c.IsDecoding() {
			text = c.scratch
		}
		c.separators.add(text)
	}
	return text, hashLastName(text)
}

// hashLastName hashes a separator from the start of its last member name on.
func hashLastName(separator []byte) (hash uint32) {
	quoteCount := 0
	for index := len(separator) - 1; index >= 0 && quoteCount < 2; index-- {
		hash = hash*31 + uint32(separator[index])
		quoteCount += int(toBit(separator[index] == '"'))
	}
	return combineHash(hash, 0)
}
