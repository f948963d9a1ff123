package attachment

import (
	"bytes"
	"encoding/hex"
	"iter"
	"regexp"

	"github.com/norvane/dagkv/internal/files"
)

const (
	// MaxBytes limits the content of one attachment.
	MaxBytes = 100 << 20
	// referencePrefix precedes the ID and the size. A reference is that text as a JSON string, so that a document can contain it.
	referencePrefix = "dagkv-attachment:"
	// maxEscapeDepth limits how often a backslash that is itself written as \u005c is decoded.
	maxEscapeDepth = 8
)

var (
	refPattern          = regexp.MustCompile(`^[0-9a-f]{64}-[0-9]{1,9}`)
	escapedDigitPattern = regexp.MustCompile(`^\\+u003[0-9]`)
	// utf16Prefix matches referencePrefix in either byte order.
	utf16Prefix = bytes.Join(bytes.Split([]byte(referencePrefix), nil), []byte{0})
)

// FormatReference returns the value that stands for the content ref.
func FormatReference(ref files.Ref) []byte { return []byte(`"` + referencePrefix + ref.String() + `"`) }

// ParseReference accepts only a value that is exactly one reference.
func ParseReference(value []byte) (ref files.Ref, isReference bool) {
	if bytes.HasPrefix(value, []byte(`"`+referencePrefix)) {
		for ref := range findPlainReferences(value) {
			return ref, bytes.Equal(value, FormatReference(ref))
		}
	}
	return files.Ref{}, false
}

// FindReferences yields each reference in value once: as plain text, in UTF-16, and with JSON escapes, also within JSON that is quoted as a string.
// It requires no valid encoding of value, since a false match only keeps a file and a missed one loses it.
func FindReferences(value []byte) iter.Seq[files.Ref] {
	return func(yield func(files.Ref) bool) {
		var found map[files.Ref]bool
		for text := range listDecodings(value) {
			for ref := range findPlainReferences(text) {
				if found[ref] {
					continue
				}
				if found == nil {
					found = make(map[files.Ref]bool)
				}
				if found[ref] = true; !yield(ref) {
					return
				}
			}
		}
	}
}

func findPlainReferences(text []byte) iter.Seq[files.Ref] {
	return func(yield func(files.Ref) bool) {
		for {
			var isFound bool
			if _, text, isFound = bytes.Cut(text, []byte(referencePrefix)); !isFound {
				return
			}
			match := refPattern.Find(text)
			// The size may continue in an escape, which the next decoding has replaced.
			if rest := text[len(match):]; bytes.HasPrefix(rest, []byte(`\`)) && escapedDigitPattern.Match(rest) {
				continue
			}
			if ref, err := files.ParseRef(string(match)); err == nil && ref.Size <= MaxBytes && !yield(ref) {
				return
			}
		}
	}
}

// listDecodings yields text, and the result of each step that restores ASCII characters in it.
func listDecodings(text []byte) iter.Seq[[]byte] {
	return func(yield func([]byte) bool) {
		if !yield(text) {
			return
		}
		if bytes.HasPrefix(text, []byte{0xff, 0xfe}) || bytes.HasPrefix(text, []byte{0xfe, 0xff}) || bytes.Contains(text, utf16Prefix) {
			if text = bytes.ReplaceAll(text, []byte{0}, nil); !yield(text) {
				return
			}
		}
		for range maxEscapeDepth {
			if text = decodeEscapes(text); text == nil || !yield(text) {
				return
			}
		}
	}
}

// decodeEscapes replaces each \u escape of an ASCII character, with any number of backslashes. It returns nil if text has none.
func decodeEscapes(text []byte) (decoded []byte) {
	const escapePrefix, digitCount = `\u00`, 2
	for start := 0; ; {
		index := bytes.Index(text[start:], []byte(escapePrefix))
		if start += index + len(escapePrefix); index < 0 || start+digitCount > len(text) {
			break
		}
		var character [1]byte
		if _, err := hex.Decode(character[:], text[start:start+digitCount]); err == nil && character[0] < 0x80 {
			decoded = append(append(decoded, bytes.TrimRight(text[:start-len(escapePrefix)], `\`)...), character[0])
			text, start = text[start+digitCount:], 0
		}
	}
	if decoded == nil {
		return nil
	}
	return append(decoded, text...)
}
