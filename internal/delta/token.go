package delta

import (
	"bytes"
	"encoding/binary"
	"math/bits"
)

// A token is a scalar of a JSON text, with everything since the previous scalar: punctuation, member names and
// white space. The tokens of any byte string concatenate to that string, so nothing is validated or normalised.
type token struct{ separator, scalar []byte }

func (t token) equals(other token) bool {
	return bytes.Equal(t.scalar, other.scalar) && bytes.Equal(t.separator, other.separator)
}

// The classes of a byte outside a string.
const (
	classScalar = iota
	classSpace
	classPunctuation
	classOpening
	classQuote
)

var byteClasses = [256]uint8{
	' ': classSpace, '\t': classSpace, '\r': classSpace, '\n': classSpace, '"': classQuote,
	',': classPunctuation, ':': classPunctuation, '}': classPunctuation, ']': classPunctuation, '{': classOpening, '[': classOpening,
}

// IsStructured reports whether value starts like a JSON object or array. Any other value is a single scalar.
func IsStructured(value []byte) bool {
	start := skipClass(value, 0, classSpace)
	return start < len(value) && byteClasses[value[start]] == classOpening
}

func skipClass(text []byte, offset int, class uint8) int {
	for offset < len(text) && byteClasses[text[offset]] == class {
		offset++
	}
	return offset
}

// appendTokens splits value. The last token has no scalar, and every other one has.
func appendTokens(tokens []token, value []byte) []token {
	if len(value) > 0 && !IsStructured(value) {
		return append(tokens, token{scalar: value}, token{})
	}
	for offset := 0; ; {
		start, end := FindScalar(value, offset)
		if start == end {
			return append(tokens, token{separator: value[offset:]})
		}
		tokens, offset = append(tokens, token{value[offset:start], value[start:end]}), end
	}
}

// FindScalar returns the bounds of the next scalar of a structured value, from the end of the previous one.
// Both are len(value) if there is none. Stored edits depend on the result.
func FindScalar(value []byte, offset int) (start, end int) {
	for ; offset < len(value); offset = end {
		end = offset + 1
		switch byteClasses[value[offset]] {
		case classQuote:
			end = findStringEnd(value, end)
			if next := skipClass(value, end, classSpace); next == len(value) || value[next] != ':' {
				return offset, end
			}
		case classOpening:
			// An empty array or object is a scalar, so that separators do not depend on which of them are empty.
			if end < len(value) && value[end] == value[offset]+']'-'[' {
				return offset, end + 1
			}
		case classScalar:
			return offset, skipClass(value, end, classScalar)
		}
	}
	return len(value), len(value)
}

// findStringEnd returns the offset after the closing quote, or len(text) if there is none.
func findStringEnd(text []byte, offset int) int {
	const ones, highBits = 0x0101010101010101, 0x8080808080808080
	for ; offset < len(text); offset++ {
		// This skips up to the next quote or backslash, eight bytes at a time. The lowest set bit of matches is exact.
		for offset+8 < len(text) {
			word := binary.LittleEndian.Uint64(text[offset:])
			quotes, backslashes := word^'"'*ones, word^'\\'*ones
			if matches := ((quotes-ones)&^quotes | (backslashes-ones)&^backslashes) & highBits; matches != 0 {
				offset += bits.TrailingZeros64(matches) / 8
				break
			}
			offset += 8
		}
		switch text[offset] {
		case '"':
			return offset + 1
		case '\\':
			offset++
		}
	}
	return len(text)
}
