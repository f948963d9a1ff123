package attachment

import (
	"bytes"
	"iter"

	"github.com/norvane/dagkv/internal/files"
)

const (
	// MaxBytes limits the content of one attachment.
	MaxBytes = 100 << 20
	// referencePrefix begins a reference, which is a JSON string so that a document can contain it.
	referencePrefix = `"dagkv-attachment:`
	// maxRefTextBytes exceeds the length of files.Ref.String.
	maxRefTextBytes = 80
)

// FormatReference returns the value that stands for the content ref.
func FormatReference(ref files.Ref) []byte { return []byte(referencePrefix + ref.String() + `"`) }

// ParseReference accepts only a value that is exactly one reference.
func ParseReference(value []byte) (ref files.Ref, isReference bool) {
	for ref := range FindReferences(value) {
		return ref, bytes.Equal(value, FormatReference(ref))
	}
	return files.Ref{}, false
}

// FindReferences yields the references that occur anywhere in value.
func FindReferences(value []byte) iter.Seq[files.Ref] {
	return func(yield func(files.Ref) bool) {
		for found := true; found; {
			// A search for the quote, which is the most frequent byte of JSON, would be slower.
			if _, value, found = bytes.Cut(value, []byte(referencePrefix[1:])); !found {
				return
			}
			text, _, _ := bytes.Cut(value[:min(len(value), maxRefTextBytes)], []byte{'"'})
			if ref, err := files.ParseRef(string(text)); err == nil && ref.Size <= MaxBytes && !yield(ref) {
				return
			}
		}
	}
}
