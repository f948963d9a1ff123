package delta

import "bytes"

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
	start := 0
	for offset := 0; offset < len(value); {
		end, isScalar := offset+1, false
		switch byteClasses[value[offset]] {
		case classQuote:
			end = findStringEnd(value, end)
			next := skipClass(value, end, classSpace)
			isScalar = next == len(value) || value[next] != ':'
		case classOpening:
			// An empty array or object is a scalar, so that separators do not depend on which of them are empty.
			if isScalar = end < len(value) && value[end] == value[offset]+']'-'['; isScalar {
				end++
			}
		case classScalar:
			end, isScalar = skipClass(value, end, classScalar), true
		}
		if isScalar {
			tokens, start = append(tokens, token{value[start:offset], value[offset:end]}), end
		}
		offset = end
	}
	return append(tokens, token{separator: value[start:]})
}

// findStringEnd returns the offset after the closing quote, or len(text) if there is none.
func findStringEnd(text []byte, offset int) int {
	for ; offset < len(text); offset++ {
		switch text[offset] {
		case '"':
			return offset + 1
		case '\\':
			offset++
		}
	}
	return len(text)
}
