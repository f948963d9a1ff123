package valuemodel

import (
	"bytes"

	"github.com/cespare/xxhash/v2"

	"github.com/norvane/dagkv/internal/delta"
)

// token is a scalar with its separator: the punctuation, member names and white space before it. The last token of a value has no scalar.
type token struct{ separator, scalar []byte }

func (t token) getSize() int { return len(t.separator) + len(t.scalar) }

// cutToken returns the token at offset. A value that is not structured is one scalar.
func cutToken(value []byte, offset int) token {
	if offset == 0 && !delta.IsStructured(value) {
		return token{scalar: value}
	}
	start, end := delta.FindScalar(value, offset)
	return token{value[offset:start], value[start:end]}
}

// hashText reads a bounded prefix, which is longer than any text or separator of a model.
func hashText(text []byte) uint32 { return uint32(xxhash.Sum64(text[:min(len(text), maxTextBytes+1)])) }

func combineHashes(first, second uint32) uint32 {
	return uint32((uint64(first)<<32 | uint64(second)) * 0x9e3779b97f4a7c15 >> 32)
}

// separatorNames are hashes, which are 0 if the separator has no such name.
type separatorNames struct {
	// member is the last name. container is the last one before an opening bracket, or else is derived from member after a closing one.
	member, container uint32
}

func parseSeparator(separator []byte) (names separatorNames) {
	depth, separator := 0, separator[:min(len(separator), maxTextBytes)]
	for offset := 0; offset < len(separator); offset++ {
		switch separator[offset] {
		case '"':
			name, _, _ := bytes.Cut(separator[offset+1:], []byte{'"'})
			names.member, offset = hashText(name)&contextMask|1, offset+1+len(name)
		case '{', '[':
			names.container, depth = names.member, depth+1
		case '}', ']':
			depth--
		}
	}
	if names.container == 0 && depth < 0 {
		names.container = names.member ^ 2
	}
	return names
}

// location approximates the path of a token without a stack. A position counts the equal separators without a name before it, as in a tuple.
type location struct{ container, position uint32 }

const maxPosition = 3

// path follows the tokens of a value.
type path struct {
	location
	separatorHash uint32
}

func (p *path) advance(separatorHash uint32, names separatorNames) {
	if names.container != 0 {
		p.container = names.container
	}
	if p.position = min(p.position+1, maxPosition); names.member != 0 || separatorHash != p.separatorHash {
		p.position = 0
	}
	p.separatorHash = separatorHash
}

// state is a separator at a location. The first state of a separator applies at any location that has no other.
// The states with an empty separator come first, and are followed in a record by the separator's words.
type state struct {
	separator []byte
	location
	names separatorNames
	field uint32
}

// field is what the tokens of one member have in common. It has its own roles.
type field struct {
	// name selects a memberHistory.
	name uint8
	// scale is the usual number of decimal places.
	scale uint8
	// isEnumerated says that most scalars are texts of the vocabulary.
	isEnumerated bool
	// isProse says that the other scalars have many words.
	isProse bool
}

// The first fields are the start of a value, tokens in no known container, the words of separators, and those of prose.
const (
	fieldStart = iota
	fieldUnknown
	fieldSeparator
	fieldProse
	firstTrainedField
)

// findState advances p by separator, and returns the index of its state.
func (m *Model) findState(p *path, separator []byte) uint32 {
	hash := hashText(separator)
	first := m.firstStates[hash]
	if first != 0 && bytes.Equal(m.states[first].separator, separator) {
		p.advance(hash, m.states[first].names)
	} else {
		first = 0
		p.advance(hash, parseSeparator(separator))
	}
	for index := first + 1; index < m.stateEnds[first]; index++ {
		if m.states[index].location == p.location {
			return index
		}
	}
	return first
}
