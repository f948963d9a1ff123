package delta

import (
	"bytes"
	"strconv"

	"github.com/norvane/dagkv/internal/codec"
)

const (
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
	// texts has the scalars that follow the separator, and templates their constant parts.
	texts, templates *column
	// successors are the first shapes that have followed this one.
	successors []*shape
}

// CodeEdit codes an edit. unixMilliseconds is when its value was written, which predicts the times in it.
// hasBase says whether the edit has one. A decoder's result overwrites edit.
func (c *ColumnCoder) CodeEdit(edit Edit, hasBase bool, unixMilliseconds uint64) Edit {
	if c.IsDecoding() {
		edit = edit[:0]
	}
	c.times.startValue(int64(unixMilliseconds))
	c.lastText, c.lastRepeat = 0, 0
	current := &c.startShapes[toBit(hasBase)]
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
		if c.spend(1+len(current.separator)+len(next.scalar)) && c.IsDecoding() {
			next.separator = current.separatorBytes
			edit = next.appendTo(edit)
		}
	}
	return edit
}

func (c *ColumnCoder) codeShape(previous *shape, next *instruction) *shape {
	context := combineHash(previous.hash, c.lastRepeat)
	for i, successor := range previous.successors {
		if c.codeDecision(context+uint32(i), toBit(successor.opcode == next.opcode && successor.count == next.count && successor.separator == string(next.separator))) == 1 {
			return successor
		}
	}
	separator, _ := c.codeText(c.findColumn(fieldSeparatorText), next.separator)
	key := shapeKey{opcode(c.CodeCount(fieldOpcode, 0, int(next.opcode), int(opcodeDrop))), string(separator), c.CodeUint(fieldCount, 0, next.count)}
	found := c.shapes[key]
	if found == nil {
		field := hashField(separator)
		found = &c.otherShape
		if len(c.shapes) < maxShapeCount {
			found = &shape{hash: combineHash(3, uint32(len(c.shapes)))}
			c.shapes[key] = found
		}
		found.shapeKey, found.separatorBytes = key, bytes.Clone(separator)
		found.texts, found.templates = c.findColumn(field), c.findColumn(field+1)
	}
	if len(previous.successors) < maxSuccessorCount && found != &c.otherShape {
		previous.successors = append(previous.successors, found)
	}
	return found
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
	l, index := s.texts, c.findText(s.texts, scalar)
	check := combineHash(l.hash, c.lastText) | 1
	follower := &c.followers[check>>1%uint32(len(c.followers))]
	isPredictable := follower.check == check && int(follower.index) < len(l.knownEnds)
	if isPredictable && c.codeDecision(combineHash(s.hash+1, c.lastRepeat), toBit(index == int(follower.index))) == 1 {
		index = int(follower.index)
	} else {
		index = c.codeKnownText(l, combineHash(s.hash+2, toBit(isPredictable)), index)
	}
	if index >= 0 {
		scalar = l.getText(index)
	} else {
		var mayRepeat bool
		if scalar, mayRepeat = c.codeNewScalar(s, scalar); !mayRepeat {
			return scalar
		}
		if index = c.addText(l, scalar); index < 0 {
			return scalar
		}
	}
	follower.check, follower.index = check, uint32(index)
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
	buffer := c.scratch[:0]
	switch kind = byte(c.codeTree(s.hash, uint32(kind), 3)); kind {
	case kindText:
		buffer = c.codeLiteral(buffer, s.texts, scalar)
	case kindNumber:
		buffer = c.codeDigits(s, template, number)
	case kindTime:
		layout := c.codeTree(s.templates.hash+128, toBit(size == len(timePattern))|toBit(size > 0 && scalar[11] == ' ')<<1, 2)
		if number = c.codeTime(s, number); c.IsDecoding() {
			if buffer = appendTime(buffer, number, layout&2 != 0); layout&1 == 0 {
				buffer = buffer[:secondsEnd]
			}
		}
		suffix, _ := c.codeText(s.templates, scalar[size:])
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
	l := s.templates
	template, index := c.codeText(l, template)
	if index < 0 {
		c.Failf("a template of %d bytes is too long", len(template))
		return nil
	}
	for len(l.lastNumbers) <= index {
		l.lastNumbers = append(l.lastNumbers, 0)
	}
	l.lastNumbers[index] += c.CodeInt(fieldTimeDifference, s.hash, number-l.lastNumbers[index])
	c.scratch = append(c.scratch[:0], template...)
	scalar, digits := c.scratch, uint64(l.lastNumbers[index])
	for offset := len(scalar) - 1; offset >= 0; offset-- {
		if scalar[offset] == '0' {
			scalar[offset], digits = '0'+byte(digits%10), digits/10
		}
	}
	return scalar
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
	choice := byte(c.codeTree(s.hash+8, uint32(c.times.choose(s.texts.hash, milliseconds)), 4))
	reference, unitSize := c.times.getReference(s.texts.hash, choice)
	milliseconds = (reference + c.CodeInt(Field(fieldTimeDifference+1+uint32(choice)), s.hash, milliseconds/unitSize-reference)) * unitSize
	if !c.times.record(s.texts.hash, milliseconds) {
		c.Failf("time %d is out of range", milliseconds)
		return 0
	}
	return milliseconds
}
