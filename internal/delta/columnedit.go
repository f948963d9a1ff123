package delta

import (
	"bytes"
	"strconv"

	"github.com/norvane/dagkv/internal/codec"
)

// The fields of this package are these hashes, so that they differ from the small numbers of its callers.
const (
	fieldOpcode = 0x51ed2700 + iota*0x01010101
	fieldSeparatorText
	fieldCount
	fieldSpliceSize
	fieldTimeDifference
	fieldHexSize
	fieldKeyPrefix
	fieldWord
)

const (
	// The first two shapes precede an edit without and with a base. The third stands for all that get no index.
	otherShapeIndex, reservedShapeCount = 2, 3

	maxShapeCount     = 2048
	maxSuccessorCount = 24
	// The first maxRepeatIndex texts of a column are taken for the values of an enumeration, which predict what follows.
	maxRepeatIndex = 12
	// kindNumber is a short scalar that is mostly digits. It is a template, in which each digit is 0, and the number that the digits spell.
	kindNumber                       = kindHex + 1
	minNumberDigits, maxNumberDigits = 3, 18
)

// shapeKey is an instruction without its scalar.
type shapeKey struct {
	opcode    opcode
	separator string
	count     uint64
}

type shape struct {
	shapeKey
	// separatorBytes is the separator, which a decoder need not convert for each token.
	separatorBytes []byte
	hash           uint32
	// textsIndex is the column of the scalars that follow the separator, and templatesIndex that of their constant parts.
	textsIndex, templatesIndex int
	// successors are the indexes of the first shapes that have followed this one.
	successors     [maxSuccessorCount]uint16
	successorCount int
}

// CodeEdit codes an edit. unixMilliseconds is when its value was written, which predicts the times in it.
// hasBase says whether the edit has one. A decoder's result overwrites edit.
func (c *ColumnCoder) CodeEdit(edit Edit, hasBase bool, unixMilliseconds uint64) Edit {
	if c.IsDecoding() {
		edit, c.decodedEdit = edit[:0], c.decodedEdit[:0]
	}
	c.times.startValue(int64(unixMilliseconds))
	c.lastText, c.lastRepeat = 0, 0
	current := &c.shapes[toBit(hasBase)]
	for reader := codec.NewReader(edit); c.err == nil; {
		next := readInstruction(reader)
		if current = c.codeShape(current, &next); current.opcode == opcodeEnd {
			break
		}
		next.opcode, next.count = current.opcode, current.count
		if next.opcode == opcodeSplice {
			next.prefixSize, next.suffixSize = c.CodeUint(fieldSpliceSize, current.hash, next.prefixSize), c.CodeUint(fieldSpliceSize+1, current.hash, next.suffixSize)
		}
		if next.hasScalar() {
			next.scalar = c.codeScalar(current, next.scalar)
		}
		if c.Spend(next.countNumberBytes()+len(current.separator)+len(next.scalar)) && c.IsDecoding() {
			next.separator = current.separatorBytes
			c.decodedEdit = next.appendTo(c.decodedEdit)
		}
	}
	return append(edit, c.decodedEdit...)
}

func (c *ColumnCoder) codeShape(previous *shape, next *instruction) *shape {
	context := combineHash(previous.hash, c.lastRepeat)
	for i, index := range previous.successors[:previous.successorCount] {
		successor := &c.shapes[index]
		isNext := successor.opcode == next.opcode && successor.count == next.count && successor.separator == string(next.separator)
		if c.codeDecision(context+uint32(i), toBit(isNext)) == 1 {
			return successor
		}
	}
	separator, _ := c.codeText(c.findColumn(fieldSeparatorText), next.separator)
	key := shapeKey{opcode(c.CodeCount(fieldOpcode, 0, int(next.opcode), int(opcodeDrop))), string(separator), c.CodeUint(fieldCount, 0, next.count)}
	index, found := c.shapeIndexes[key]
	if !found {
		if index = otherShapeIndex; c.shapeCount < maxShapeCount && c.reserveKnownText(separator) {
			index, c.shapeIndexes[key] = c.shapeCount, c.shapeCount
			c.shapes[index].hash, c.shapeCount = combineHash(3, uint32(index)), index+1
		}
		added, field := &c.shapes[index], hashField(separator)
		added.shapeKey, added.separatorBytes = key, bytes.Clone(separator)
		added.textsIndex, added.templatesIndex = c.findColumnIndex(field), c.findColumnIndex(field+1)
	}
	if previous.successorCount < maxSuccessorCount && index != otherShapeIndex {
		previous.successors[previous.successorCount] = uint16(index)
		previous.successorCount++
	}
	return &c.shapes[index]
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

// hashField gives member names that differ only in their digits one field, since those are data.
func hashField(separator []byte) Field {
	template, _, _ := appendTemplate(make([]byte, 0, 64), separator)
	return Field(hashLastName(template))
}

// appendTemplate appends text with 0 for each digit. number is valid if there are at most maxNumberDigits.
func appendTemplate(buffer, text []byte) (template []byte, number int64, digitCount int) {
	for _, character := range text {
		if character >= '0' && character <= '9' {
			number, digitCount, character = 10*number+int64(character-'0'), digitCount+1, '0'
		}
		buffer = append(buffer, character)
	}
	return buffer, number, digitCount
}

// codeScalar returns scalar, or the decoded one, which is valid until the next call.
func (c *ColumnCoder) codeScalar(s *shape, scalar []byte) []byte {
	l := &c.columns[s.textsIndex]
	predicted := c.findFollower(l, c.lastText)
	index := c.codeFollowingText(l, predicted, combineHash(s.hash+1, c.lastRepeat), c.findText(l, scalar))
	if index >= 0 {
		scalar = l.getText(index)
	} else {
		var mayRepeat bool
		if scalar, mayRepeat = c.codeNewScalar(s, scalar); mayRepeat {
			index = c.addText(l, scalar)
		}
	}
	if predicted.record(index); index < 0 {
		return scalar
	}
	c.lastText, c.lastRepeat = combineHash(l.hash, uint32(index)), 0
	if index < maxRepeatIndex {
		c.lastRepeat = c.lastText
	}
	return scalar
}

func (c *ColumnCoder) codeNewScalar(s *shape, scalar []byte) (_ []byte, mayRepeat bool) {
	kind, number, size := classifyScalar(scalar)
	var template []byte
	if kind == kindText && len(scalar) <= 2*maxNumberDigits {
		var digitCount int
		template, number, digitCount = appendTemplate(c.scratch[:0], scalar)
		c.scratch = template
		if digitCount >= minNumberDigits && digitCount <= maxNumberDigits && len(scalar) <= 3*digitCount {
			kind = kindNumber
		}
	}
	buffer, templates := c.scratch[:0], &c.columns[s.templatesIndex]
	switch kind = byte(c.codeTree(s.hash, uint32(kind), 3)); kind {
	case kindText:
		buffer = c.codeNewText(buffer, &c.columns[s.textsIndex], scalar)
	case kindNumber:
		buffer = c.codeDigits(s, template, number)
	case kindTime:
		layout := c.codeTree(templates.hash+128, toBit(size == len(timePattern))|toBit(size > 0 && scalar[11] == ' ')<<1, 2)
		if number = c.codeTime(s, number); c.IsDecoding() {
			if buffer = AppendTime(buffer, number, layout&2 != 0); layout&1 == 0 {
				buffer = buffer[:secondsEnd]
			}
		}
		suffix, _ := c.codeText(templates, scalar[size:])
		buffer = append(buffer, suffix...)
	case kindUnixMilliseconds:
		buffer = strconv.AppendInt(buffer, c.codeTime(s, number), 10)
	case kindUnixSeconds:
		buffer = strconv.AppendInt(buffer, c.codeTime(s, number)/1000, 10)
	case kindUUID:
		buffer = c.codeHexDigits(append(buffer, uuidPattern...), scalar)
	case kindHex:
		digitCount := c.CodeCount(fieldHexSize, s.hash, max(len(scalar)-2, 0), c.remainingBytes)
		buffer = c.codeHexDigits(append(append(append(buffer, '"'), bytes.Repeat([]byte{'x'}, digitCount)...), '"'), scalar)
	default:
		c.Failf("scalar kind %d is unknown", kind)
	}
	c.scratch = buffer
	if c.IsDecoding() {
		scalar = buffer
	}
	return scalar, kind == kindText || kind >= kindUUID
}

// codeDigits codes the number as the difference to the last one with its template. It returns the scalar in c.scratch.
func (c *ColumnCoder) codeDigits(s *shape, template []byte, number int64) []byte {
	l := &c.columns[s.templatesIndex]
	template, index := c.codeText(l, template)
	last := &c.lastNumbers[(l.hash+uint32(index))%uint32(len(c.lastNumbers))]
	*last += c.CodeInt(fieldTimeDifference, s.hash, number-*last)
	c.scratch = append(c.scratch[:0], template...)
	fillDigits(c.scratch, uint64(*last))
	return c.scratch
}

// codeHexDigits replaces each x of pattern with the digit of scalar, or the decoded one.
func (c *ColumnCoder) codeHexDigits(pattern, scalar []byte) []byte {
	for index, expected := range pattern {
		if expected == 'x' {
			var digit byte
			if !c.IsDecoding() {
				digit = decodeHexDigit(scalar[index])
			}
			pattern[index] = hexDigits[c.CodeBits(uint64(digit), 4)]
		}
	}
	return pattern
}

func (c *ColumnCoder) codeTime(s *shape, milliseconds int64) int64 {
	field := c.columns[s.textsIndex].hash
	choice := byte(c.codeTree(s.hash+8, uint32(c.times.choose(field, milliseconds)), 4))
	reference, unitSize := c.times.getReference(field, choice)
	milliseconds = (reference + c.CodeInt(Field(fieldTimeDifference+1+uint32(choice)), s.hash, milliseconds/unitSize-reference)) * unitSize
	if !c.times.record(field, milliseconds) {
		c.Failf("time %d is out of range", milliseconds)
		return 0
	}
	return milliseconds
}
