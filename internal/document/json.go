package document

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"iter"
	"strings"
	"unicode"
	"unicode/utf16"
	"unicode/utf8"

	"github.com/go-json-experiment/json/jsontext"
)

// maxDepth bounds the nesting of a document, so that JSON parsers accept it inside a batch or a line of a scan.
const maxDepth = 1000

// storedOptions admit what a put may have stored. The second one admits the escape of half a surrogate pair.
var storedOptions = []jsontext.Options{jsontext.AllowDuplicateNames(true), jsontext.AllowInvalidUTF8(true)}

var (
	pointerEscaper   = strings.NewReplacer("~", "~0", "/", "~1")
	pointerUnescaper = strings.NewReplacer("~0", "~", "~1", "/")
)

func isObject(value []byte) bool      { return len(value) > 0 && value[0] == '{' }
func isEmptyObject(value []byte) bool { return string(value) == "{}" }
func isNull(value []byte) bool        { return string(value) == "null" }

// isInteger reports whether a JSON value can be the base of a counter. The limit on its digits bounds the cost of a sum.
func isInteger(value []byte) bool {
	const maxDigits = 38
	digits := bytes.TrimPrefix(value, []byte("-"))
	return len(digits) > 0 && len(digits) <= maxDigits && len(bytes.TrimLeft(digits, "0123456789")) == 0
}

// appendPointer appends one segment of a JSON Pointer.
func appendPointer(pointer, name []byte) []byte {
	if pointer = append(pointer, '/'); bytes.IndexByte(name, '~') >= 0 || bytes.IndexByte(name, '/') >= 0 {
		return append(pointer, pointerEscaper.Replace(string(name))...)
	}
	return append(pointer, name...)
}

// unescapeSegment returns the name that one segment of a JSON Pointer stands for.
func unescapeSegment(segment []byte) []byte {
	if bytes.IndexByte(segment, '~') < 0 {
		return segment
	}
	return []byte(pointerUnescaper.Replace(string(segment)))
}

func quoteText[Text ~string | ~[]byte](buffer []byte, text Text) []byte {
	buffer, _ = jsontext.AppendQuote(buffer, text) // Names and values are valid UTF-8.
	return buffer
}

// removeByteOrderMark converts UTF-16 that has a byte order mark. It returns invalid UTF-16 unchanged.
func removeByteOrderMark(text []byte) []byte {
	var order binary.ByteOrder
	switch {
	case len(text)%2 == 0 && bytes.HasPrefix(text, []byte{0xff, 0xfe}):
		order = binary.LittleEndian
	case len(text)%2 == 0 && bytes.HasPrefix(text, []byte{0xfe, 0xff}):
		order = binary.BigEndian
	default:
		return bytes.TrimPrefix(text, []byte("\ufeff"))
	}
	converted := make([]byte, 0, len(text)/2)
	for i := 2; i < len(text); i += 2 {
		character := rune(order.Uint16(text[i:]))
		if utf16.IsSurrogate(character) {
			if i += 2; i == len(text) {
				return text
			}
			if character = utf16.DecodeRune(character, rune(order.Uint16(text[i:]))); character == unicode.ReplacementChar {
				return text
			}
		}
		converted = utf8.AppendRune(converted, character)
	}
	return converted
}

// compactObject validates text, and returns it without whitespace between tokens. The result aliases text if that has none.
func compactObject(text []byte, options ...jsontext.Options) (object []byte, memberCount int, err error) {
	switch value := jsontext.Value(text); {
	case value.Kind() != '{':
		return nil, 0, errors.New("is not a JSON object")
	case !utf8.Valid(text):
		return nil, 0, errors.New("is not UTF-8")
	case !value.IsValid(options...):
		return nil, 0, describeSyntaxError(text, options)
	}
	var compact []byte
	copiedEnd, depth := 0, 0
	for i := 0; i < len(text); i++ {
		switch text[i] {
		case '"':
			i = findStringEnd(text, i) - 1
		case ':':
			if depth == 1 {
				memberCount++
			}
		case '{', '[':
			if depth++; depth > maxDepth {
				return nil, 0, fmt.Errorf("is nested more than %d levels deep", maxDepth)
			}
		case '}', ']':
			depth--
		case ' ', '\t', '\r', '\n':
			if compact == nil {
				compact = make([]byte, 0, len(text))
			}
			compact, copiedEnd = append(compact, text[copiedEnd:i]...), i+1
		}
	}
	if compact == nil {
		return text, memberCount, nil
	}
	return append(compact, text[copiedEnd:]...), memberCount, nil
}

func describeSyntaxError(text []byte, options []jsontext.Options) error {
	_, err := jsontext.NewDecoder(bytes.NewReader(text), options...).ReadValue()
	syntaxError, isSyntaxError := errors.AsType[*jsontext.SyntacticError](err)
	switch {
	case !isSyntaxError:
		return errors.New("has data after the JSON object")
	case errors.Is(err, jsontext.ErrDuplicateName):
		return fmt.Errorf("has the member %.64q twice", syntaxError.JSONPointer.LastToken())
	}
	return fmt.Errorf("is malformed JSON: %w at byte offset %d", syntaxError.Err, syntaxError.ByteOffset)
}

// splitMembers yields the members of an object that is valid and compact.
func splitMembers(object []byte) iter.Seq[node] {
	return func(yield func(node) bool) {
		for start := 1; start < len(object)-1; {
			nameEnd := findStringEnd(object, start)
			valueEnd := findValueEnd(object, nameEnd+1)
			parsed := node{name: object[start+1 : nameEnd-1], quotedName: object[start:nameEnd], value: object[nameEnd+1 : valueEnd]}
			if bytes.IndexByte(parsed.name, '\\') >= 0 {
				parsed.name, _ = jsontext.AppendUnquote(nil, parsed.quotedName) // Half a surrogate pair becomes U+FFFD.
			}
			if !yield(parsed) {
				return
			}
			start = valueEnd + 1
		}
	}
}

// splitElements yields the elements of an array that is valid and compact.
func splitElements(array []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		for start := 1; start < len(array)-1; {
			end := findValueEnd(array, start)
			if !yield(array[start:end]) {
				return
			}
			start = end + 1
		}
	}
}

// findStringEnd returns the offset after the valid JSON string at start.
func findStringEnd(text []byte, start int) int {
	for end := start + 1; ; end++ {
		end += bytes.IndexByte(text[end:], '"')
		escapeStart := end
		for text[escapeStart-1] == '\\' {
			escapeStart--
		}
		if (end-escapeStart)%2 == 0 {
			return end + 1
		}
	}
}

// findValueEnd returns the offset of the comma or closing bracket after the member value or the element at start.
func findValueEnd(object []byte, start int) int {
	for i, depth := start, 0; ; i++ {
		switch object[i] {
		case '"':
			i = findStringEnd(object, i) - 1
		case '{', '[':
			depth++
		case '}', ']':
			if depth--; depth < 0 {
				return i
			}
		case ',':
			if depth == 0 {
				return i
			}
		}
	}
}
