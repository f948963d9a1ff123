package delta

import (
	"bytes"
	"strconv"

	"github.com/norvane/dagkv/internal/codec"
)

// These are the fields of the second release's column coding.
const (
	legacyFieldOpcode         = 0x51ed2700
	legacyFieldSeparatorText  = legacyFieldOpcode + 2*0x01010101
	legacyFieldCount          = legacyFieldOpcode + 3*0x01010101
	legacyFieldSpliceSize     = legacyFieldOpcode + 4*0x01010101
	legacyFieldTimeDifference = legacyFieldOpcode + 7*0x01010101
	legacyFieldHexSize        = legacyFieldOpcode + 9*0x01010101
)

// legacyDecoder decodes texts and edits in the second release's column coding, which a saved snapshot download may contain.
// Numbers and decisions have the same coding as now, so coder decodes those.
type legacyDecoder struct {
	coder          *ColumnCoder
	columnsByField map[Field]*legacyColumn
	lastColumn     *legacyColumn
	// unreadLiterals has the literals of the columns that have not occurred yet.
	unreadLiterals [][]byte
	shapes         map[shapeKey]*legacyShape
	// startShapes precede an edit without and with a base. otherShape stands for all beyond maxShapeCount.
	startShapes [2]legacyShape
	otherShape  legacyShape
	// followers has the text that last followed another one.
	followers            [1 << 15]struct{ check, index uint32 }
	lastText, lastRepeat uint32
}

type legacyColumn struct {
	hash     uint32
	literals []byte
	known    [][]byte
	// lastNumbers has, in a column of templates, the last number of each known one.
	lastNumbers []int64
}

type legacyShape struct {
	shapeKey
	hash             uint32
	texts, templates *legacyColumn
	successors       []*legacyShape
}

// NewLegacyColumnDecoder is NewColumnDecoder for the output of the second release, which had no CodeKey and only one frame.
func NewLegacyColumnDecoder(data []byte, maxItemBytes int) *ColumnCoder {
	c, reader := NewColumnEncoder(maxItemBytes), codec.NewReader(data)
	d := &legacyDecoder{coder: c, columnsByField: make(map[Field]*legacyColumn), shapes: make(map[shapeKey]*legacyShape)}
	c.legacy, d.startShapes[1].hash, d.otherShape.hash = d, 1, 2
	c.arithmetic.startDecoding(reader.Bytes())
	c.random.data = reader.Bytes()
	sizes, totalSize := make([]int, reader.Count(maxColumnCount)), 0
	for i := range sizes {
		sizes[i] = reader.Count(maxItemBytes - totalSize)
		totalSize += sizes[i]
	}
	literals, err := getTextDecoder().DecodeAll(reader.Rest(), make([]byte, 0, totalSize))
	if c.err = reader.Err(); err != nil || len(literals) != totalSize {
		c.Failf("the columns have %d bytes, declared %d: %v", len(literals), totalSize, err)
		return c
	}
	for _, size := range sizes {
		d.unreadLiterals, literals = append(d.unreadLiterals, literals[:size]), literals[size:]
	}
	return c
}

func (d *legacyDecoder) findColumn(field Field) *legacyColumn {
	if found := d.columnsByField[field]; found != nil {
		return found
	}
	if len(d.columnsByField) < maxColumnCount {
		d.lastColumn = &legacyColumn{hash: combineHash(0, uint32(field))}
		d.columnsByField[field] = d.lastColumn
		if len(d.unreadLiterals) > 0 {
			d.lastColumn.literals, d.unreadLiterals = d.unreadLiterals[0], d.unreadLiterals[1:]
		}
	}
	return d.lastColumn
}

// addText returns the index that text gets in l, or -1 if it is too long. text must not be modified afterwards.
func (d *legacyDecoder) addText(l *legacyColumn, text []byte) int {
	if len(text) > maxKnownTextBytes || !d.coder.Spend(knownTextOverheadBytes) {
		return -1
	}
	l.known = append(l.known, text)
	return len(l.known) - 1
}

// decodeKnownIndex returns -1 if a new text follows.
func (d *legacyDecoder) decodeKnownIndex(l *legacyColumn, context uint32) int {
	if d.coder.codeDecision(context, 0) == 0 {
		return -1
	}
	index := d.coder.codeNumber(l.hash, 0, 6)
	if index >= uint64(len(l.known)) {
		d.coder.Failf("text %d is not among the %d known ones", index, len(l.known))
		return -1
	}
	return int(index)
}

func (d *legacyDecoder) decodeLiteral(l *legacyColumn) (text []byte) {
	if isString := d.coder.codeDecision(l.hash-1, 0) == 1; !isString {
		size := d.coder.CodeCount(legacyFieldCount, l.hash, 0, len(l.literals))
		text, l.literals = l.literals[:size:size], l.literals[size:]
		return text
	}
	content, rest, isFound := bytes.Cut(l.literals, []byte{'\n'})
	if l.literals = rest; !isFound {
		d.coder.Failf("a column ends within a string")
	}
	return append(append([]byte{'"'}, content...), '"')
}

// decodeText returns a text, which must not be modified, and its index in l or -1.
func (d *legacyDecoder) decodeText(l *legacyColumn) ([]byte, int) {
	if index := d.decodeKnownIndex(l, l.hash-2); index >= 0 {
		return l.known[index], index
	}
	text := d.decodeLiteral(l)
	return text, d.addText(l, text)
}

// decodeName implements ColumnCoder.CodeText.
func (d *legacyDecoder) decodeName(field Field) (_ []byte, number uint32) {
	text, index := d.decodeText(d.findColumn(field))
	d.coder.Spend(len(text))
	return text, uint32(index + 1)
}

// appendEdit implements ColumnCoder.CodeEdit.
func (d *legacyDecoder) appendEdit(edit Edit, hasBase bool) Edit {
	c := d.coder
	d.lastText, d.lastRepeat = 0, 0
	for current := &d.startShapes[toBit(hasBase)]; c.err == nil; {
		if current = d.decodeShape(current); current.opcode == opcodeEnd {
			break
		}
		next := instruction{opcode: current.opcode, count: current.count}
		next.separator = []byte(current.separator)
		if next.opcode == opcodeSplice {
			next.prefixSize = c.CodeUint(legacyFieldSpliceSize, current.hash, 0)
			next.suffixSize = c.CodeUint(legacyFieldSpliceSize+1, current.hash, 0)
		}
		if next.hasScalar() {
			next.scalar = d.decodeScalar(current)
		}
		if c.Spend(1 + len(next.separator) + len(next.scalar)) {
			edit = next.appendTo(edit)
		}
	}
	return edit
}

func (d *legacyDecoder) decodeShape(previous *legacyShape) *legacyShape {
	c, context := d.coder, combineHash(previous.hash, d.lastRepeat)
	for i, successor := range previous.successors {
		if c.codeDecision(context+uint32(i), 0) == 1 {
			return successor
		}
	}
	separator, _ := d.decodeText(d.findColumn(legacyFieldSeparatorText))
	key := shapeKey{opcode(c.CodeCount(legacyFieldOpcode, 0, 0, int(opcodeDrop))), string(separator), c.CodeUint(legacyFieldCount, 0, 0)}
	found := d.shapes[key]
	if found == nil {
		if found = &d.otherShape; len(d.shapes) < maxShapeCount {
			found = &legacyShape{hash: combineHash(3, uint32(len(d.shapes)))}
			d.shapes[key] = found
		}
		field := hashField(separator)
		found.shapeKey, found.texts, found.templates = key, d.findColumn(field), d.findColumn(field+1)
	}
	if len(previous.successors) < maxSuccessorCount && found != &d.otherShape {
		previous.successors = append(previous.successors, found)
	}
	return found
}

func (d *legacyDecoder) decodeScalar(s *legacyShape) (scalar []byte) {
	l := s.texts
	check := combineHash(l.hash, d.lastText) | 1
	predicted := &d.followers[check>>1%uint32(len(d.followers))]
	index := int(predicted.index)
	isPredictable := predicted.check == check && index < len(l.known)
	if !isPredictable || d.coder.codeDecision(combineHash(s.hash+1, d.lastRepeat), 0) == 0 {
		index = d.decodeKnownIndex(l, combineHash(s.hash+2, toBit(isPredictable)))
	}
	if index < 0 {
		var mayRepeat bool
		if scalar, mayRepeat = d.decodeNewScalar(s); mayRepeat {
			index = d.addText(l, scalar)
		}
		if index < 0 {
			return scalar
		}
	}
	predicted.check, predicted.index = check, uint32(index)
	d.lastText, d.lastRepeat = combineHash(l.hash, uint32(index)), 0
	if index < maxRepeatIndex {
		d.lastRepeat = d.lastText
	}
	return l.known[index]
}

func (d *legacyDecoder) decodeNewScalar(s *legacyShape) (scalar []byte, mayRepeat bool) {
	c := d.coder
	kind := c.codeTree(s.hash, 0, 3)
	switch kind {
	case kindText:
		scalar = d.decodeLiteral(s.texts)
	case kindNumber:
		scalar = d.decodeDigits(s)
	case kindTime:
		layout := c.codeTree(s.templates.hash+128, 0, 2)
		if scalar = appendTime(nil, d.decodeTime(s), layout&2 != 0); layout&1 == 0 {
			scalar = scalar[:secondsEnd]
		}
		suffix, _ := d.decodeText(s.templates)
		scalar = append(scalar, suffix...)
	case kindUnixMilliseconds:
		scalar = strconv.AppendInt(nil, d.decodeTime(s), 10)
	case kindUnixSeconds:
		scalar = strconv.AppendInt(nil, d.decodeTime(s)/1000, 10)
	case kindUUID:
		scalar = c.codeHexDigits([]byte(uuidPattern), nil)
	case kindHex:
		digitCount := c.CodeCount(legacyFieldHexSize, s.hash, 0, c.remainingBytes)
		scalar = c.codeHexDigits(append(append([]byte{'"'}, bytes.Repeat([]byte{'x'}, digitCount)...), '"'), nil)
	default:
		c.Failf("scalar kind %d is unknown", kind)
	}
	return scalar, kind == kindText || kind >= kindUUID
}

func (d *legacyDecoder) decodeDigits(s *legacyShape) []byte {
	l := s.templates
	template, index := d.decodeText(l)
	if index < 0 {
		d.coder.Failf("a template of %d bytes is too long", len(template))
		return nil
	}
	for len(l.lastNumbers) <= index {
		l.lastNumbers = append(l.lastNumbers, 0)
	}
	l.lastNumbers[index] += d.coder.CodeInt(legacyFieldTimeDifference, s.hash, 0)
	scalar := bytes.Clone(template)
	fillDigits(scalar, uint64(l.lastNumbers[index]))
	return scalar
}

func (d *legacyDecoder) decodeTime(s *legacyShape) int64 {
	c := d.coder
	choice := byte(c.codeTree(s.hash+8, 0, 4))
	reference, unitSize := c.times.getReference(s.texts.hash, choice)
	milliseconds := (reference + c.CodeInt(Field(legacyFieldTimeDifference+1+uint32(choice)), s.hash, 0)) * unitSize
	if !c.times.record(s.texts.hash, milliseconds) {
		c.Failf("time %d is out of range", milliseconds)
		return 0
	}
	return milliseconds
}
