package query

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"strconv"

	"github.com/go-json-experiment/json/jsontext"
)

// An encoded member is a tag and a body. No encoding is a prefix of another, and their bytewise order is that of the values.
const (
	tagNull byte = iota + 1 // also an absent member
	tagFalse
	tagTrue
	tagNegative
	tagZero
	tagPositive
	tagString
	tagComposite // any array or object
)

// MaxOrderedBytes is how much of a string, or of a number's digits, decides its order. A digest stands for the rest.
const MaxOrderedBytes = 256

var storedValueOptions = []jsontext.Options{jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true)}

// memberEncoder encodes the indexed members of documents.
type memberEncoder struct {
	paths   [][]string
	decoder jsontext.Decoder
}

func (e *memberEncoder) encodeMembers(object []byte) string {
	var encoded []byte
	for _, path := range e.paths {
		value := object
		for _, name := range path {
			value = e.findChild(value, name)
		}
		encoded = appendValue(encoded, value)
	}
	e.decoder.Reset(new(bytes.Buffer)) // It must not retain object.
	return string(encoded)
}

// findChild returns the member or the element name of parent, which is valid JSON, or nil. Of two members with one name the later counts.
func (e *memberEncoder) findChild(parent []byte, name string) (child []byte) {
	e.decoder.Reset(bytes.NewBuffer(parent), storedValueOptions...)
	container, err := e.decoder.ReadToken()
	kind := container.Kind()
	if err != nil || kind != '{' && kind != '[' {
		return nil
	}
	for i := 0; e.decoder.PeekKind() != '}' && e.decoder.PeekKind() != ']'; i++ {
		isMatch := kind == '[' && strconv.Itoa(i) == name
		if kind == '{' {
			token, err := e.decoder.ReadToken()
			isMatch = err == nil && token.String() == name
		}
		value, err := e.decoder.ReadValue()
		if err != nil {
			return nil
		}
		if end := int(e.decoder.InputOffset()); isMatch {
			child = parent[end-len(value) : end]
		}
	}
	return child
}

// appendValue takes valid JSON without surrounding whitespace, or nil.
func appendValue(buffer []byte, value jsontext.Value) []byte {
	switch value.Kind() {
	case 'f':
		return append(buffer, tagFalse)
	case 't':
		return append(buffer, tagTrue)
	case '0':
		return appendNumber(buffer, value)
	case '"':
		text, _ := jsontext.AppendUnquote(nil, value) // It replaces invalid UTF-8.
		return appendText(append(buffer, tagString), text)
	case '{', '[':
		return append(buffer, tagComposite)
	}
	return append(buffer, tagNull)
}

// appendText takes UTF-8, which never has the byte 0xff.
func appendText(buffer, text []byte) []byte {
	for _, character := range text[:min(len(text), MaxOrderedBytes)] {
		buffer = append(buffer, character+1)
	}
	if len(text) <= MaxOrderedBytes {
		return append(buffer, 0)
	}
	digest := sha256.Sum256(text)
	return append(append(buffer, 1), digest[:16]...)
}

// appendNumber encodes the exact decimal value, so 1.0 equals 1, and integers above 2^53 stay distinct.
func appendNumber(buffer, text []byte) []byte {
	text, isNegative := bytes.CutPrefix(text, []byte("-"))
	mantissa, exponentText, _ := bytes.Cut(bytes.ToLower(text), []byte("e"))
	exponent, _ := strconv.ParseInt(string(exponentText), 10, 31) // It is 0 if absent, and saturates.
	integer, fraction, _ := bytes.Cut(mantissa, []byte("."))
	digits := bytes.TrimLeft(append(bytes.Clone(integer), fraction...), "0")
	if len(digits) == 0 {
		return append(buffer, tagZero)
	}
	exponent += int64(len(digits) - len(fraction))
	start := len(buffer)
	buffer = appendText(binary.BigEndian.AppendUint32(append(buffer, tagPositive), uint32(exponent+1<<31)), bytes.TrimRight(digits, "0"))
	if isNegative {
		for i := start; i < len(buffer); i++ {
			buffer[i] = ^buffer[i]
		}
		buffer[start] = tagNegative
	}
	return buffer
}

// getTypeTags returns the first and the last tag of the JSON type that has tag.
func getTypeTags(tag byte) (first, last byte) {
	switch tag {
	case tagFalse, tagTrue:
		return tagFalse, tagTrue
	case tagNegative, tagZero, tagPositive:
		return tagNegative, tagPositive
	}
	return tag, tag
}
