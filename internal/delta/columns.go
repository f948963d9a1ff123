package delta

import (
	"cmp"
	"fmt"
	"math/bits"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/norvane/dagkv/internal/codec"
)

const textWindowBytes = 1 << 20

// Field names a kind of number or text, whose statistics are kept apart from those of others.
type Field uint32

// ColumnCoder encodes or decodes one sequence of items. It makes a few arithmetic-coded decisions per token: a text
// that has occurred in its field is coded by its index, a new one goes to that field's column, and zstd compresses the columns.
//
// Each Code method of an encoder takes an item and returns it, and that of a decoder ignores the argument and returns
// the next item. So one function describes a format for both directions. The first error is sticky.
type ColumnCoder struct {
	arithmetic arithmeticCoder
	random     bitStream
	*model
	// unreadLiterals has, in a decoder, the literals of the columns that have not occurred yet, by index.
	unreadLiterals map[int][]byte
	// hasLargeColumns says that zstd codes identifiers and URLs as well as words do, and faster. Only prose is then a phrase.
	hasLargeColumns bool
	// remainingBytes limits the further items of the frame, which has at most maxItemBytes.
	remainingBytes, maxItemBytes int
	err                          error

	// lastText identifies the previous text of the value, and lastRepeat does if that was one of its column's first.
	lastText, lastRepeat uint32
	scratch              []byte
	decodedEdit          Edit
}

// NewColumnEncoder is Dictionary.NewEncoder for one frame of about a megabyte, without a dictionary.
func NewColumnEncoder(maxItemBytes int) *ColumnCoder {
	c := (*Dictionary)(nil).NewEncoder(maxItemBytes)
	c.hasLargeColumns = true
	return c
}

// NewColumnDecoder is Dictionary.NewDecoder without a dictionary.
func NewColumnDecoder(data []byte, maxItemBytes int) *ColumnCoder {
	return (*Dictionary)(nil).NewDecoder(data, maxItemBytes)
}

var textEncoders = sync.Pool{New: func() any {
	// The options are constant and valid.
	encoder, _ := zstd.NewWriter(nil, zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false), zstd.WithWindowSize(textWindowBytes),
		zstd.WithEncoderLevel(zstd.SpeedBetterCompression), zstd.WithLowerEncoderMem(true), zstd.WithAllLitEntropyCompression(true))
	return encoder
}}

var getTextDecoder = sync.OnceValue(func() *zstd.Decoder {
	decoder, _ := zstd.NewReader(nil, zstd.WithDecoderConcurrency(2), zstd.WithDecodeAllCapLimit(true)) // The options are constant and valid.
	return decoder
})

// StartFrame gives a decoder the next result of FinishFrame. Its parts are the decisions, the random bits, the sizes of the columns that have literals,
// and those literals.
func (c *ColumnCoder) StartFrame(data []byte) {
	reader := codec.NewReader(data)
	c.arithmetic.startDecoding(reader.Bytes())
	c.random.data = reader.Bytes()
	sizes, totalSize := make([]struct{ index, size int }, reader.Count(maxColumnCount)), 0
	for i := range sizes {
		sizes[i].index, sizes[i].size = reader.Count(maxColumnCount-1), reader.Count(c.remainingBytes-totalSize)
		totalSize += sizes[i].size
	}
	literals := reader.Rest()
	var err error
	if c.err = cmp.Or(c.err, reader.Err()); len(literals) != totalSize {
		literals, err = getTextDecoder().DecodeAll(literals, make([]byte, 0, totalSize))
	}
	if err != nil || len(literals) != totalSize {
		c.Failf("the columns have %d bytes, declared %d: %v", len(literals), totalSize, err)
		return
	}
	c.unreadLiterals = make(map[int][]byte)
	for _, part := range sizes {
		if part.index < c.columnCount {
			c.columns[part.index].literals = literals[:part.size]
		} else {
			c.unreadLiterals[part.index] = literals[:part.size]
		}
		literals = literals[part.size:]
	}
}

// Finish is FinishFrame and Release.
func (c *ColumnCoder) Finish() ([]byte, error) {
	defer c.Release()
	return c.FinishFrame()
}

// FinishFrame returns the output of an encoder, or the first error. A decoder must have consumed all its input.
// The coder keeps its model, so the next frame decodes only after this one.
func (c *ColumnCoder) FinishFrame() ([]byte, error) {
	defer func() {
		c.arithmetic, c.random = arithmeticCoder{isDecoding: c.IsDecoding(), high: 1<<32 - 1}, bitStream{}
		c.remainingBytes = c.maxItemBytes
	}()
	var sizes, literals []byte
	var sizeCount uint64
	for index := range c.columnCount {
		if l := &c.columns[index]; len(l.literals) > 0 {
			sizes, sizeCount = codec.AppendUints(sizes, uint64(index), uint64(len(l.literals))), sizeCount+1
			literals, l.literals = append(literals, l.literals...), nil
		}
	}
	if c.IsDecoding() {
		if len(literals)+len(c.unreadLiterals)+len(c.random.data) > 0 || c.arithmetic.offset-maxPaddingBytes != len(c.arithmetic.data) {
			c.Failf("the items do not consume their input")
		}
		return nil, c.err
	}
	c.random.write(0, 7) // This completes the last byte.
	data := codec.AppendBytes(codec.AppendBytes(nil, c.arithmetic.finishEncoding()), c.random.data)
	return append(append(codec.AppendUints(data, sizeCount), sizes...), compressLiterals(literals)...), c.err
}

// compressLiterals returns a zstd frame if that is smaller, and else literals.
func compressLiterals(literals []byte) []byte {
	const minCompressedBytes = 96
	if len(literals) >= minCompressedBytes {
		encoder, _ := textEncoders.Get().(*zstd.Encoder)
		defer textEncoders.Put(encoder)
		if frame := encoder.EncodeAll(literals, nil); len(frame) < len(literals) {
			return frame
		}
	}
	return literals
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

// Spend counts item bytes, and reports whether the coder may go on.
func (c *ColumnCoder) Spend(size int) bool {
	c.remainingBytes -= size
	if c.remainingBytes < 0 || c.arithmetic.offset > len(c.arithmetic.data)+maxPaddingBytes {
		c.Failf("the columns are truncated, or exceed their size limit")
	}
	return c.err == nil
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
