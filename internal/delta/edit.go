// Package delta encodes values in few bytes, as differences to the values that they replace.
//
// A Differ turns a value and an optional base into an Edit, and back. A ColumnCoder compresses edits, and the keys and
// numbers around them, with an adaptive model that can start from a trained Dictionary. Decoding needs no base,
// so bases can be read later and in batches. A wrong base may give a wrong value: the caller must verify a digest.
// Everything is integer arithmetic, and equal on all platforms. See journal/delta-encoding.md and journal/edit-coder.md.
package delta

import (
	"bytes"
	"errors"
	"math/bits"

	"github.com/norvane/dagkv/internal/codec"
)

// ErrWrongBase says that an edit does not fit the base, or exceeds the size limit with it.
var ErrWrongBase = errors.New("the edit does not apply to this base")

// Edit is a list of instructions that turn the tokens of a base into a value. The tokens that remain are copied.
type Edit []byte

type opcode = byte

const (
	// opcodeEnd occurs only in a ColumnCoder's output.
	opcodeEnd opcode = iota
	// opcodeInsert adds a token.
	opcodeInsert
	// opcodeSeek copies the base up to a token with the separator, passing count others that have it.
	// A member name is more predictable than an offset.
	opcodeSeek
	// opcodeReplace seeks, and replaces the token's scalar.
	opcodeReplace
	// opcodeSplice seeks, and replaces the token's scalar except for prefixSize and suffixSize bytes.
	opcodeSplice
	// opcodeDrop skips count tokens of the base.
	opcodeDrop
)

type instruction struct {
	token
	opcode                        opcode
	count, prefixSize, suffixSize uint64
}

func (i *instruction) hasCount() bool  { return i.opcode != opcodeInsert }
func (i *instruction) hasScalar() bool { return i.opcode != opcodeDrop && i.opcode != opcodeSeek }

func (i *instruction) appendTo(edit Edit) Edit {
	edit = codec.AppendBytes(codec.AppendBytes(append(edit, i.opcode), i.separator), i.scalar)
	if i.hasCount() {
		edit = codec.AppendUints(edit, i.count)
	}
	if i.opcode == opcodeSplice {
		edit = codec.AppendUints(edit, i.prefixSize, i.suffixSize)
	}
	return edit
}

// countNumberBytes returns about the size of the instruction without its texts.
func (i *instruction) countNumberBytes() int {
	return 3 + (bits.Len64(i.count)+bits.Len64(i.prefixSize)+bits.Len64(i.suffixSize))/7
}

// readInstruction returns opcodeEnd at the end of reader.
func readInstruction(reader *codec.Reader) (i instruction) {
	if reader.Len() == 0 {
		return i
	}
	i.opcode, i.separator, i.scalar = opcode(reader.Count(int(opcodeDrop))), reader.Bytes(), reader.Bytes()
	if i.hasCount() {
		i.count = reader.Uint()
	}
	if i.opcode == opcodeSplice {
		i.prefixSize, i.suffixSize = reader.Uint(), reader.Uint()
	}
	return i
}

// maxModelledScalarBytes is the size above which a scalar is more likely an attachment than a text.
const maxModelledScalarBytes = 2 << 10

// CountOpaqueBytes returns the size of the scalars for which a ColumnCoder is no better than a general compressor.
func (e Edit) CountOpaqueBytes() (size int) {
	for reader := codec.NewReader(e); reader.Len() > 0; {
		// Only a value that is not structured has a scalar without a separator.
		if i := readInstruction(reader); len(i.separator) == 0 || len(i.scalar) > maxModelledScalarBytes {
			size += len(i.scalar)
		}
	}
	return size
}

const (
	// maxAlignmentDistance limits the inserted and dropped tokens between two that match, and so the time per token.
	maxAlignmentDistance = 32
	// minSplicedBytes exceeds what two timestamps have in common, since those are coded as numbers.
	minSplicedBytes = 32
)

// Differ computes and applies edits in reused buffers. The zero value is ready to use.
type Differ struct {
	base, value []token
	edit        Edit
	// copiedEnd is the first token of base that edit has not consumed.
	copiedEnd int
}

// AppendEdit appends the edit that turns base, which may be empty, into value.
func (d *Differ) AppendEdit(edit Edit, base, value []byte) Edit {
	d.base, d.value, d.edit, d.copiedEnd = appendTokens(d.base[:0], base), appendTokens(d.value[:0], value), edit, 0
	if len(base) == 0 {
		d.base = d.base[:0]
	}
	index := 0
	for rest := d.value; len(rest) > 0; {
		if index < len(d.base) && bytes.Equal(d.base[index].separator, rest[0].separator) {
			d.replaceScalar(index, rest[0].scalar)
			index, rest = index+1, rest[1:]
			continue
		}
		dropCount, insertCount := align(d.base[index:], rest)
		d.dropTokens(index, dropCount)
		for _, inserted := range rest[:insertCount] {
			d.edit = (&instruction{opcode: opcodeInsert, token: inserted}).appendTo(d.edit)
		}
		index, rest = index+dropCount, rest[insertCount:]
	}
	if index < len(d.base) {
		d.dropTokens(index, len(d.base)-index)
	}
	return d.edit
}

// align returns the fewest tokens to remove from the start of base and value so that their next tokens are equal.
// The first tokens differ. Without a match it consumes only value, so that the rest of base can match later.
func align(base, value []token) (dropCount, insertCount int) {
	for distance := 1; distance <= maxAlignmentDistance && len(base) > 0; distance++ {
		for dropCount = max(0, distance+1-len(value)); dropCount <= min(distance, len(base)-1); dropCount++ {
			if base[dropCount].equals(value[distance-dropCount]) {
				return dropCount, distance - dropCount
			}
		}
	}
	if len(value) == 1 {
		return len(base), 1
	}
	return 0, 1
}

// seek returns the instruction that copies the base up to index.
func (d *Differ) seek(index int) instruction {
	next := instruction{opcode: opcodeSeek, token: token{separator: d.base[index].separator}}
	for _, passed := range d.base[d.copiedEnd:index] {
		if bytes.Equal(passed.separator, next.separator) {
			next.count++
		}
	}
	d.copiedEnd = index
	return next
}

// dropTokens copies the base up to index, and skips count tokens.
func (d *Differ) dropTokens(index, count int) {
	if index > d.copiedEnd {
		// The last token of a base is followed by no other that an instruction could seek.
		if index == len(d.base) {
			last := d.seek(index - 1)
			last.opcode, last.scalar, d.copiedEnd = opcodeReplace, d.base[index-1].scalar, index
			d.edit = last.appendTo(d.edit)
		} else {
			next := d.seek(index)
			d.edit = next.appendTo(d.edit)
		}
	}
	if count > 0 {
		d.edit, d.copiedEnd = (&instruction{opcode: opcodeDrop, count: uint64(count)}).appendTo(d.edit), index+count
	}
}

func (d *Differ) replaceScalar(index int, scalar []byte) {
	old := d.base[index].scalar
	if bytes.Equal(old, scalar) {
		return
	}
	next := d.seek(index)
	next.opcode, next.scalar, d.copiedEnd = opcodeReplace, scalar, index+1
	prefixSize, suffixSize, limit := 0, 0, min(len(old), len(scalar))
	for prefixSize < limit && old[prefixSize] == scalar[prefixSize] {
		prefixSize++
	}
	for prefixSize+suffixSize < limit && old[len(old)-1-suffixSize] == scalar[len(scalar)-1-suffixSize] {
		suffixSize++
	}
	if prefixSize+suffixSize >= minSplicedBytes {
		next.opcode, next.scalar = opcodeSplice, scalar[prefixSize:len(scalar)-suffixSize]
		next.prefixSize, next.suffixSize = uint64(prefixSize), uint64(suffixSize)
	}
	d.edit = next.appendTo(d.edit)
}

// AppendValue appends the result of edit on base. It fails if the result has more than maxSize bytes.
func (*Differ) AppendValue(buffer, base []byte, edit Edit, maxSize int) ([]byte, error) {
	cursor, limit, reader := tokenCursor{text: base, isOpaque: !IsStructured(base)}, len(buffer)+maxSize, codec.NewReader(edit)
	for reader.Len() > 0 {
		next := readInstruction(reader)
		if next.opcode == opcodeDrop {
			for range next.count {
				if cursor.isAtEnd {
					return nil, ErrWrongBase
				}
				cursor.readToken()
			}
			continue
		}
		var old []byte
		if next.opcode != opcodeInsert {
			copiedStart := cursor.offset
			if !cursor.seekSeparator(next.separator, next.count) {
				return nil, ErrWrongBase
			}
			if buffer = append(buffer, base[copiedStart:cursor.offset]...); next.opcode == opcodeSeek {
				continue
			}
			if next.opcode != opcodeEnd {
				_, old = cursor.readToken()
			}
		}
		if next.prefixSize > uint64(len(old)) || next.suffixSize > uint64(len(old))-next.prefixSize {
			return nil, ErrWrongBase
		}
		buffer = append(append(buffer, next.separator...), old[:next.prefixSize]...)
		buffer = append(append(buffer, next.scalar...), old[uint64(len(old))-next.suffixSize:]...)
	}
	// Each byte of the result is one of base or of edit, so a late check bounds the memory too.
	if buffer = append(buffer, base[cursor.offset:]...); reader.Err() != nil || len(buffer) > limit {
		return nil, ErrWrongBase
	}
	return buffer, nil
}

// tokenCursor reads the result of appendTokens one token at a time, so that the text after the last change is not split.
type tokenCursor struct {
	text              []byte
	offset            int
	isOpaque, isAtEnd bool
}

func (c *tokenCursor) readToken() (separator, scalar []byte) {
	offset, start, end := c.offset, c.offset, len(c.text)
	if !c.isOpaque {
		start, end = FindScalar(c.text, offset)
	}
	c.offset, c.isAtEnd = end, start == end
	return c.text[offset:start], c.text[start:end]
}

// seekSeparator moves to the token with separator that follows passedCount others with it, and reports whether there is one.
func (c *tokenCursor) seekSeparator(separator []byte, passedCount uint64) bool {
	for !c.isAtEnd {
		offset := c.offset
		if found, _ := c.readToken(); bytes.Equal(found, separator) {
			if passedCount == 0 {
				c.offset, c.isAtEnd = offset, false
				return true
			}
			passedCount--
		}
	}
	return false
}
