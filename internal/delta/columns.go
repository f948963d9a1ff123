package delta

import (
	"bytes"
	"fmt"
	"math/bits"
	"sync"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/zstd"

	"github.com/norvane/dagkv/internal/codec"
)

const (
	// Fields beyond maxColumnCount share columns.
	maxColumnCount = 512
	// A longer text is not looked for again.
	maxKnownTextBytes = 256
	// knownTextOverheadBytes is the memory of a known text beyond its bytes.
	knownTextOverheadBytes = 4
	textWindowBytes        = 1 << 20
)

// ColumnCoder is the counterpart of Coder for about a megabyte of whole values. It needs no dictionary and is many
// times faster, for some more bytes. It makes a few decisions per token instead of several per byte: a text that is new
// in its field goes to that field's column, and zstd compresses the columns. See journal/state-encoding.md.
//
// Its Code methods work in both directions, like those of Coder.
type ColumnCoder struct {
	arithmetic arithmeticCoder
	random     bitStream
	*columnTables
	columns        []*column
	columnsByField map[Field]*column
	// unreadTexts has, in a decoder, the texts of the columns that have not occurred yet.
	unreadTexts [][]byte
	// remainingBytes limits the further items.
	remainingBytes int
	err            error

	shapes map[shapeKey]*shape
	// startShapes precede an edit without and with a base. otherShape stands for all beyond maxShapeCount.
	startShapes [2]shape
	otherShape  shape
	times       timeReferences
	// lastText identifies the previous text of the value, and lastRepeat does if that was one of its column's first.
	lastText, lastRepeat uint32
	scratch              []byte
}

// columnTables are indexed by hashes. A collision costs bits, and never correctness.
type columnTables struct {
	counters [1 << 17]counter
	// textIndexes has the index of a text in its column. Only an encoder uses it.
	textIndexes [1 << 16]uint32
	// followers has the text that last followed another one.
	followers [1 << 15]struct{ check, index uint32 }
}

var columnTablesPool = sync.Pool{New: func() any { return new(columnTables) }}

// column has the texts of one field.
type column struct {
	hash uint32
	// literals are the new texts: the output so far, or the remaining input.
	literals []byte
	// known has the texts that have occurred, each up to its element of knownEnds.
	known     []byte
	knownEnds []uint32
	// lastNumbers has, in a column of templates, the last number of each known one.
	lastNumbers []int64
}

func (l *column) getText(index int) []byte {
	if index == 0 {
		return l.known[:l.knownEnds[0]]
	}
	return l.known[l.knownEnds[index-1]:l.knownEnds[index]]
}

// NewColumnEncoder returns an encoder, which ends with Finish. It fails where a decoder with the same maxItemBytes would.
func NewColumnEncoder(maxItemBytes int) *ColumnCoder {
	tables, _ := columnTablesPool.Get().(*columnTables)
	*tables = columnTables{}
	c := &ColumnCoder{arithmetic: arithmeticCoder{high: 1<<32 - 1}, columnTables: tables, columnsByField: make(map[Field]*column), shapes: make(map[shapeKey]*shape)}
	c.remainingBytes, c.startShapes[1].hash, c.otherShape.hash = maxItemBytes, 1, 2
	return c
}

var textEncoders = sync.Pool{New: func() any {
	// The options are constant and valid.
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false), zstd.WithWindowSize(textWindowBytes),
		zstd.WithEncoderLevel(zstd.SpeedBetterCompression), zstd.WithLowerEncoderMem(true))
	return encoder
}}

var getTextDecoder = sync.OnceValue(func() *zstd.Decoder {
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(2), zstd.WithDecodeAllCapLimit(true)) // The options are constant and valid.
	return decoder
})

// NewColumnDecoder returns the decoder of an encoder's output. It fails once the items exceed maxItemBytes, which bounds its memory and its time.
func NewColumnDecoder(data []byte, maxItemBytes int) *ColumnCoder {
	c, reader := NewColumnEncoder(maxItemBytes), codec.NewReader(data)
	c.arithmetic.startDecoding(reader.Bytes())
	c.random.data = reader.Bytes()
	sizes, totalSize := make([]int, reader.Count(maxColumnCount)), 0
	for i := range sizes {
		sizes[i] = reader.Count(maxItemBytes - totalSize)
		totalSize += sizes[i]
	}
	texts, err := getTextDecoder().DecodeAll(reader.Rest(), make([]byte, 0, totalSize))
	c.err = reader.Err()
	if err != nil || len(texts) != totalSize {
		c.Failf("the columns have %d bytes, declared %d: %v", len(texts), totalSize, err)
		return c
	}
	for _, size := range sizes {
		c.unreadTexts, texts = append(c.unreadTexts, texts[:size]), texts[size:]
	}
	return c
}

// Finish returns the output of an encoder, or the first error. A decoder must have consumed all its input.
func (c *ColumnCoder) Finish() ([]byte, error) {
	columnTablesPool.Put(c.columnTables)
	c.columnTables = nil
	var texts []byte
	for _, l := range c.columns {
		texts = append(texts, l.literals...)
	}
	if c.IsDecoding() {
		if len(texts)+len(c.unreadTexts)+len(c.random.data) > 0 || c.arithmetic.offset-maxPaddingBytes != len(c.arithmetic.data) {
			c.Failf("the items do not consume their input")
		}
		return nil, c.err
	}
	c.random.write(0, 7) // This completes the last byte.
	data := codec.AppendUints(codec.AppendBytes(codec.AppendBytes(nil, c.arithmetic.finishEncoding()), c.random.data), uint64(len(c.columns)))
	for _, l := range c.columns {
		data = codec.AppendUints(data, uint64(len(l.literals)))
	}
	encoder, _ := textEncoders.Get().(*zstd.Encoder)
	defer textEncoders.Put(encoder)
	return encoder.EncodeAll(texts, data), c.err
}

// IsDecoding reports the direction.
func (c *ColumnCoder) IsDecoding() bool { return c.arithmetic.isDecoding }

// Err returns the first error.
func (c *ColumnCoder) Err() error { return c.err }

// Failf records an error unless one is already recorded.
func (c *ColumnCoder) Failf(format string, arguments ...any) {
	if c.err == nil {
		c.err = fmt.Errorf("%w: %s", codec.ErrMalformed, fmt.Sprintf(format, arguments...))
	}
}

// spend counts item bytes, and reports whether the coder may go on.
func (c *ColumnCoder) spend(size int) bool {
	c.remainingBytes -= size
	if c.remainingBytes < 0 || c.arithmetic.offset > len(c.arithmetic.data)+maxPaddingBytes {
		c.Failf("the columns are truncated, or exceed their size limit")
	}
	return c.err == nil
}

func (c *ColumnCoder) codeDecision(context, bit uint32) uint32 {
	// A counter that has reached 0 would leave a 1 no range.
	const minProbability = 4
	state := &c.counters[context%uint32(len(c.counters))]
	bit = c.arithmetic.codeBit(bit, uint32(min(max(state.getProbability(), minProbability), probabilityOne-minProbability)))
	state.update(int32(bit) * (probabilityOne - 1))
	return bit
}

// CodeBool codes a decision. related is any earlier number that helps to predict it.
func (c *ColumnCoder) CodeBool(field Field, related uint32, value bool) bool {
	return c.codeDecision(combineHash(uint32(field), related), toBit(value)) == 1
}

// codeTree codes the low bitCount bits of value, each in the context of those above it.
func (c *ColumnCoder) codeTree(context, value uint32, bitCount int) uint32 {
	node := uint32(1)
	for shift := bitCount - 1; shift >= 0; shift-- {
		node = node<<1 | c.codeDecision(context+node, value>>shift&1)
	}
	return node - 1<<bitCount
}

// CodeBits codes the low bitCount bits of value, which are taken to be random.
func (c *ColumnCoder) CodeBits(value uint64, bitCount int) uint64 {
	if bitCount > maxStreamBits {
		return c.CodeBits(value>>maxStreamBits, bitCount-maxStreamBits)<<maxStreamBits | c.CodeBits(value, maxStreamBits)
	}
	if !c.IsDecoding() {
		value &= 1<<bitCount - 1
		c.random.write(value, bitCount)
		return value
	}
	value, isComplete := c.random.read(bitCount)
	if !isComplete {
		c.Failf("the random bits are truncated")
	}
	return value
}

// maxStreamBits limits one read or write of a bitStream.
const maxStreamBits = 56

// bitStream has the output so far, or the remaining input, in data and in the low pendingCount bits of pending.
type bitStream struct {
	data         []byte
	pending      uint64
	pendingCount int
}

func (s *bitStream) write(value uint64, bitCount int) {
	s.pending |= value << s.pendingCount
	for s.pendingCount += bitCount; s.pendingCount >= 8; s.pendingCount -= 8 {
		s.data, s.pending = append(s.data, byte(s.pending)), s.pending>>8
	}
}

func (s *bitStream) read(bitCount int) (value uint64, isComplete bool) {
	for ; s.pendingCount < bitCount; s.pendingCount += 8 {
		if len(s.data) == 0 {
			return 0, false
		}
		s.data, s.pending = s.data[1:], s.pending|uint64(s.data[0])<<s.pendingCount
	}
	value = s.pending & (1<<bitCount - 1)
	s.pending, s.pendingCount = s.pending>>bitCount, s.pendingCount-bitCount
	return value, true
}

// codeNumber models the length of value, and up to modelledCount of the bits after the leading one.
func (c *ColumnCoder) codeNumber(context uint32, value uint64, modelledCount int) uint64 {
	const shortLength = 4
	length := uint32(bits.Len64(value))
	if c.codeDecision(context, toBit(length < shortLength)) == 1 {
		length = c.codeTree(context, length, 2)
	} else {
		length = min(shortLength+c.codeTree(context+shortLength, length-shortLength, 6), 64)
	}
	if length < 2 {
		return uint64(length)
	}
	modelledCount = min(modelledCount, int(length)-1)
	rawCount := int(length) - 1 - modelledCount
	leading := 1<<modelledCount | c.codeTree(combineHash(context, length), uint32(value>>rawCount), modelledCount)
	return uint64(leading)<<rawCount | c.CodeBits(value, rawCount)
}

// CodeUint codes a number. related is any earlier number that helps to predict it.
func (c *ColumnCoder) CodeUint(field Field, related uint32, value uint64) uint64 {
	return c.codeNumber(combineHash(uint32(field), related), value, 3)
}

// CodeInt is CodeUint for a signed number.
func (c *ColumnCoder) CodeInt(field Field, related uint32, value int64) int64 {
	zigzag := c.codeNumber(combineHash(uint32(field), related), uint64(value<<1^value>>63), 1)
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

// CodeCount is CodeUint for a number that must not exceed limit.
func (c *ColumnCoder) CodeCount(field Field, related uint32, value, limit int) int {
	count := c.CodeUint(field, related, uint64(value))
	if limit < 0 || count > uint64(limit) {
		c.Failf("count %d exceeds limit %d", count, limit)
		return 0
	}
	return int(count)
}

func (c *ColumnCoder) findColumn(field Field) *column {
	found := c.columnsByField[field]
	switch {
	case found != nil:
	case len(c.columns) == maxColumnCount:
		found = c.columns[maxColumnCount-1]
	default:
		found = &column{hash: combineHash(0, uint32(field))}
		if len(c.unreadTexts) > 0 {
			found.literals, c.unreadTexts = c.unreadTexts[0], c.unreadTexts[1:]
		}
		c.columns, c.columnsByField[field] = append(c.columns, found), found
	}
	return found
}

// findText returns the index of text in l, or -1. A decoder always returns -1.
func (c *ColumnCoder) findText(l *column, text []byte) int {
	if !c.IsDecoding() && len(text) <= maxKnownTextBytes {
		if index := int(*c.getTextIndex(l, text)); index < len(l.knownEnds) && bytes.Equal(l.getText(index), text) {
			return index
		}
	}
	return -1
}

func (c *ColumnCoder) getTextIndex(l *column, text []byte) *uint32 {
	return &c.textIndexes[(uint32(xxhash.Sum64(text))^l.hash)%uint32(len(c.textIndexes))]
}

// addText returns the index that text gets in l, or -1 if it is too long.
func (c *ColumnCoder) addText(l *column, text []byte) int {
	if len(text) > maxKnownTextBytes || !c.spend(knownTextOverheadBytes) {
		return -1
	}
	if !c.IsDecoding() {
		*c.getTextIndex(l, text) = uint32(len(l.knownEnds))
	}
	l.known = append(l.known, text...)
	l.knownEnds = append(l.knownEnds, uint32(len(l.known)))
	return len(l.knownEnds) - 1
}

// codeKnownText codes the result of findText.
func (c *ColumnCoder) codeKnownText(l *column, context uint32, index int) int {
	if c.codeDecision(context, toBit(index >= 0)) == 0 {
		return -1
	}
	decoded := c.codeNumber(l.hash, uint64(index), 6)
	if decoded >= uint64(len(l.knownEnds)) {
		c.Failf("text %d is not among the %d known ones", decoded, len(l.knownEnds))
		return -1
	}
	return int(decoded)
}

// codeLiteral codes a new text. A decoder appends it to buffer.
func (c *ColumnCoder) codeLiteral(buffer []byte, l *column, text []byte) []byte {
	// A JSON string cannot contain this byte, which stands for its quotes.
	const terminator = '\n'
	isString := len(text) >= 2 && text[0] == '"' && text[len(text)-1] == '"' && bytes.IndexByte(text, terminator) < 0
	isString = c.codeDecision(l.hash-1, toBit(isString)) == 1
	switch {
	case !c.IsDecoding() && isString:
		l.literals = append(append(l.literals, text[1:len(text)-1]...), terminator)
	case !c.IsDecoding():
		c.CodeUint(fieldCount, l.hash, uint64(len(text)))
		l.literals = append(l.literals, text...)
	case isString:
		content, rest, isFound := bytes.Cut(l.literals, []byte{terminator})
		if !isFound {
			c.Failf("a column ends within a string")
		}
		buffer, l.literals = append(append(append(buffer, '"'), content...), '"'), rest
	default:
		size := c.CodeCount(fieldCount, l.hash, 0, len(l.literals))
		buffer, l.literals = append(buffer, l.literals[:size]...), l.literals[size:]
	}
	return buffer
}

// codeText returns text, or the decoded one, which must not be modified, and its index in l or -1.
func (c *ColumnCoder) codeText(l *column, text []byte) ([]byte, int) {
	index := c.codeKnownText(l, l.hash-2, c.findText(l, text))
	if index >= 0 {
		return l.getText(index), index
	}
	if decoded := c.codeLiteral(nil, l, text); c.IsDecoding() {
		text = decoded
	}
	return text, c.addText(l, text)
}

// CodeText codes any byte string that may repeat, such as an author. The result must not be modified.
// Equal texts of one field mostly get an equal number, which can predict other items. It is 0 for a long text.
func (c *ColumnCoder) CodeText(field Field, text []byte) (_ []byte, number uint32) {
	text, index := c.codeText(c.findColumn(field), text)
	c.spend(len(text))
	return text, uint32(index + 1)
}
