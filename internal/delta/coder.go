package delta

import (
	"bytes"
	"fmt"
	"math/bits"

	"github.com/norvane/dagkv/internal/codec"
)

// Field names a kind of number or text, whose statistics are kept apart from those of others.
type Field uint32

// Coder encodes or decodes one sequence of items. Each Code method of an encoder takes an item and returns it, and that
// of a decoder ignores the argument and returns the next item. So one function describes a format for both directions.
// A decoder's first error is sticky, and later items are empty.
type Coder struct {
	arithmetic arithmeticCoder
	model      *model
	// dictionary is nil while training.
	dictionary *Dictionary
	// separators continues the table of dictionary.
	separators              separatorTable
	itemBytes, maxItemBytes int
	// copiedBytes is the part of itemBytes that came from the separator table.
	copiedBytes int
	err         error

	times timeReferences
	// lastText is a hash of the previous text, and history has hashes of the edit's last instruction, last two, and all.
	lastText uint32
	history  [3]uint32
	// scratch holds the texts of the instruction that is being decoded.
	scratch []byte
}

// NewEncoder returns an encoder that starts from dictionary, which may be nil. It ends with Finish.
func NewEncoder(dictionary *Dictionary) *Coder {
	if dictionary == nil {
		dictionary = getUntrainedDictionary()
	}
	c := newCoder(dictionary.acquireModel())
	c.dictionary, c.separators.parent = dictionary, &dictionary.separators
	return c
}

// NewTrainer returns an encoder that ends with FinishTraining.
func NewTrainer() *Coder { return newCoder(newModel(trainedBucketCount, trainedRunCount)) }

func newCoder(m *model) *Coder {
	return &Coder{arithmetic: arithmeticCoder{high: 1<<32 - 1}, model: m}
}

// StartDecoding turns a new encoder or trainer into the decoder of its counterpart's output.
// It fails once CountItemBytes exceeds maxItemBytes, which bounds its memory and its time.
func (c *Coder) StartDecoding(data []byte, maxItemBytes int) *Coder {
	c.arithmetic.startDecoding(data)
	c.maxItemBytes = maxItemBytes
	return c
}

// IsDecoding reports the direction.
func (c *Coder) IsDecoding() bool { return c.arithmetic.isDecoding }

// Len returns the size of an encoder's output so far.
func (c *Coder) Len() int { return len(c.arithmetic.data) }

// CountItemBytes returns the uncompressed size of the items so far, which is equal in both directions.
func (c *Coder) CountItemBytes() int { return c.itemBytes }

// CountModelledBytes returns the part of CountItemBytes that the time of coding is proportional to.
func (c *Coder) CountModelledBytes() int { return c.itemBytes - c.copiedBytes }

// Failf records an error unless one is already recorded.
func (c *Coder) Failf(format string, arguments ...any) {
	if c.err == nil {
		c.err = fmt.Errorf("%w: %s", codec.ErrMalformed, fmt.Sprintf(format, arguments...))
	}
}

// Err returns the first error.
func (c *Coder) Err() error { return c.err }

// Finish returns the output of an encoder, or the first error. A decoder must have consumed all its input.
func (c *Coder) Finish() ([]byte, error) {
	if c.dictionary != nil {
		c.dictionary.releaseModel(c.model)
	}
	c.model = nil
	if !c.IsDecoding() {
		return c.arithmetic.finishEncoding(), c.err
	}
	if size := c.arithmetic.offset - maxPaddingBytes; size != len(c.arithmetic.data) {
		c.Failf("the items take %d bytes of %d", size, len(c.arithmetic.data))
	}
	return nil, c.err
}

// FinishTraining is Finish for a result of NewTrainer. An encoder, and the decoder of its output, return equal dictionaries.
// So the output is the wire form of the dictionary.
func (c *Coder) FinishTraining() (*Dictionary, []byte, error) {
	dictionary := &Dictionary{model: c.model, separators: c.separators, pool: &trainedPool}
	data, err := c.Finish()
	return dictionary, data, err
}

// spend counts item bytes, and reports whether the coder may go on.
func (c *Coder) spend(size int) bool {
	c.itemBytes += size
	if c.IsDecoding() && (c.itemBytes > c.maxItemBytes || c.arithmetic.offset > len(c.arithmetic.data)+maxPaddingBytes) {
		c.Failf("the input is truncated, or decodes to more than %d bytes", c.maxItemBytes)
	}
	return c.err == nil
}

// codeSymbol codes a byte that is not part of a text. related has hashes of what may predict it, the most general first.
func (c *Coder) codeSymbol(field uint32, related [3]uint32, value byte) byte {
	if !c.spend(1) {
		return 0
	}
	first, second, third := combineHash(field+1, related[0]), combineHash(field+2, related[1]), combineHash(field+3, related[2])
	withText := combineHash(first, c.lastText)
	return c.model.codeByte(&c.arithmetic, &contexts{field, symbolAlphabet, [...]uint32{field, first, second}, [...]uint32{second, third, withText, first}}, value)
}

// CodeBits codes the low bitCount bits of value, which are taken to be random.
func (c *Coder) CodeBits(value uint64, bitCount int) (result uint64) {
	for shift := bitCount - 1; shift >= 0 && c.err == nil; shift-- {
		result = result<<1 | uint64(c.arithmetic.codeBit(uint32(value>>shift&1), probabilityOne/2))
	}
	return result
}

// CodeUint codes a number. related is any earlier number that helps to predict it.
func (c *Coder) CodeUint(field Field, related uint32, value uint64) uint64 {
	return c.codeNumber(combineHash(0, uint32(field)), [3]uint32{related, related, related}, value)
}

// CodeInt is CodeUint for a signed number.
func (c *Coder) CodeInt(field Field, related uint32, value int64) int64 {
	zigzag := c.CodeUint(field, related, uint64(value<<1^value>>63))
	return int64(zigzag>>1) ^ -int64(zigzag&1)
}

// CodeCount is CodeUint for a number that must not exceed limit.
func (c *Coder) CodeCount(field Field, related uint32, value, limit int) int {
	count := c.CodeUint(field, related, uint64(value))
	if limit < 0 || count > uint64(limit) {
		c.Failf("count %d exceeds limit %d", count, limit)
		return 0
	}
	return int(count)
}

// codeNumber models a number below 16 exactly, and of a larger one the length and the three leading bits.
func (c *Coder) codeNumber(field uint32, related [3]uint32, value uint64) uint64 {
	symbol := byte(value)
	if length := bits.Len64(value); value >= 16 {
		symbol = byte(16 + (length-5)<<2 + int(value>>(length-3)&3))
	}
	if symbol = c.codeSymbol(field, related, symbol); symbol < 16 {
		return uint64(symbol)
	}
	bitCount := int(symbol-16)>>2 + 2
	return uint64(4|symbol&3)<<bitCount | c.CodeBits(value, bitCount)
}

// CodeText codes any byte string, such as a key. A decoder's result is its caller's.
func (c *Coder) CodeText(field Field, text []byte) []byte {
	hash := combineHash(0, uint32(field))
	c.lastText = 0
	if decoded := c.appendLiteral(nil, hash, text); c.IsDecoding() {
		return decoded
	}
	return text
}

// A text ends with textEnd. Where it contains that byte, or escapeByte, escapeByte precedes it.
const textEnd, escapeByte = 0, 1

// appendLiteral codes text byte by byte. Only a decoder appends to buffer.
func (c *Coder) appendLiteral(buffer []byte, field uint32, text []byte) []byte {
	state := textState{field: field, prefix: field, lastText: c.lastText}
	for index := 0; c.spend(1); index++ {
		next := byte(textEnd)
		if index < len(text) {
			next = max(text[index], escapeByte)
		}
		if next = state.codeByte(c, next); next == textEnd {
			break
		}
		if next == escapeByte {
			next = state.codeByte(c, byte(toBit(bytes.HasPrefix(text[min(index, len(text)):], []byte{escapeByte}))))
		}
		if c.IsDecoding() {
			buffer = append(buffer, next)
		}
	}
	c.lastText = state.prefix
	return buffer
}

// textState has the contexts within one text.
type textState struct {
	field, lastText uint32
	// prefix, word and lastWord are hashes. recent has the last 4 bytes.
	prefix, word, lastWord, recent, offset uint32
}

func (s *textState) codeByte(c *Coder, value byte) byte {
	const maxOffset = 40
	spelling := textAlphabet
	if last := byte(s.recent); last-'0' < 10 || last == '-' || last == '.' && byte(s.recent>>8)-'0' < 10 {
		spelling = digitAlphabet
	}
	value = c.model.codeByte(&c.arithmetic, &contexts{
		s.field, spelling,
		[...]uint32{s.field + s.offset<<8 + 1, combineHash(s.field, s.recent&0xff), s.word + s.recent&0xff},
		[...]uint32{s.prefix, combineHash(s.prefix, s.lastText), combineHash(s.word+s.recent&0xff, s.lastWord), combineHash(1, s.recent&0xffffff)},
	}, value)
	s.prefix, s.recent, s.offset = combineHash(s.prefix, uint32(value)), s.recent<<8|uint32(value), min(s.offset+1, maxOffset)
	if lower := value | 0x20; lower >= 'a' && lower <= 'z' || value >= 0x80 {
		s.word = combineHash(s.word, uint32(lower))
	} else if s.word != 0 {
		s.word, s.lastWord = 0, s.word
	}
	return value
}
